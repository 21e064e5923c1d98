#include "data/text/seek_point.h"

#include <gtest/gtest.h>

namespace spotps::data {
namespace {

TEST(SeekPointTest, IgnoresACorruptHintAnotherFilesHintAndAnotherLibrarysState) {
  pb::InputFile file;
  file.set_location("clicks.gz");
  pb::SeekPoint point;
  point.set_row_index(5);
  SeekHint hint = encode_seek_point(file, point);
  EXPECT_EQ(decode_seek_point(file, hint).value_or(pb::SeekPoint()).row_index(), 5);

  pb::InputFile other_file = file;
  other_file.set_version("rewritten");
  EXPECT_FALSE(decode_seek_point(other_file, hint));

  hint.back() ^= 1;
  EXPECT_FALSE(decode_seek_point(file, hint));

  // Its inflate_layout_hash is not that of this process's library.
  point.mutable_stream()->set_compression(pb::ByteStreamState::GZIP);
  EXPECT_FALSE(decode_seek_point(file, encode_seek_point(file, point)));
}

}  // namespace
}  // namespace spotps::data
