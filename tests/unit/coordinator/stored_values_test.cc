#include "coordinator/log/stored_values.h"

#include <gtest/gtest.h>

#include <set>

#include "base/hash.h"
#include "coordinator/log/history.h"
#include "etcd/value_checksum.h"

namespace spotps::coordinator {
namespace {

constexpr uint64_t kWriteCount = 9;

// A running job with a base state at batch 4, one history page and two batches.
std::vector<etcd::KeyValue> make_entries(const StoreKeys& keys, bool has_checksums) {
  const auto serialize_value = [has_checksums](const google::protobuf::MessageLite& message) {
    return has_checksums ? etcd::serialize_with_checksum(message) : message.SerializeAsString();
  };
  pb::EncodedJobState base;
  base.set_log_index(4);
  base.set_log_hash(77);
  base.set_phase(pb::PHASE_RUNNING);
  base.set_min_clock(1);
  base.set_committed_unit_count(1);
  pb::HistoryPage page;
  page.add_partition_deltas(0);
  page.add_clock_deltas(0);
  page.add_attempt_id_deltas(5);
  std::vector<etcd::KeyValue> entries = {{keys.get_base_key(), serialize_value(base)},
                                         {keys.get_history_key(1), serialize_value(page)}};
  pb::LogTail tail;
  tail.set_format_version(has_checksums ? kStoreFormatVersion : 3);
  tail.set_base_index(4);
  tail.set_log_hash(base.log_hash());
  tail.set_write_count(kWriteCount);
  for (const protocol::LogIndex index : {5, 6}) {
    pb::LogBatch batch;
    batch.set_index(index);
    batch.set_previous_hash(tail.log_hash());
    batch.add_records()->mutable_unit_committed()->set_attempt_id(index + 1);
    entries.push_back({keys.get_batch_key(index), batch.SerializeAsString()});
    tail.set_log_index(index);
    tail.set_log_hash(base::hash_bytes(entries.back().value));
  }
  entries.push_back({keys.get_tail_key(), serialize_value(tail)});
  return entries;
}

TEST(VerifyStoredLogTest, AcceptsEmptyCurrentAndReleasedLogs) {
  const StoreKeys keys("spotps/");
  EXPECT_TRUE(verify_stored_log(keys, {}).ok());
  for (const bool has_checksums : {true, false}) {
    const Result<uint64_t> write_count = verify_stored_log(keys, make_entries(keys, has_checksums));
    ASSERT_TRUE(write_count.ok()) << write_count.status().message();
    EXPECT_EQ(*write_count, kWriteCount);
  }
}

TEST(VerifyStoredLogTest, DetectsEveryMissingKey) {
  const StoreKeys keys("spotps/");
  const std::vector<etcd::KeyValue> entries = make_entries(keys, /*has_checksums=*/true);
  for (int index = 0; index < std::ssize(entries); ++index) {
    std::vector<etcd::KeyValue> remaining_entries = entries;
    remaining_entries.erase(remaining_entries.begin() + index);
    EXPECT_FALSE(verify_stored_log(keys, remaining_entries).ok()) << entries[index].key;
  }
}

TEST(VerifyStoredLogTest, DetectsEveryFlippedBit) {
  const StoreKeys keys("spotps/");
  std::vector<etcd::KeyValue> entries = make_entries(keys, /*has_checksums=*/true);
  for (auto& [key, value] : entries) {
    for (size_t bit = 0; bit < 8 * value.size(); ++bit) {
      // A flip in the checksum's tag can leave an intact message with an unknown field.
      const size_t suffix_size = value.size() - bit / 8;
      if (!key.starts_with("spotps/log/") && (suffix_size == 9 || suffix_size == 10)) continue;
      const char original_byte = value[bit / 8];
      value[bit / 8] = static_cast<char>(original_byte ^ (1 << bit % 8));
      EXPECT_FALSE(verify_stored_log(keys, entries).ok()) << key << ", bit " << bit;
      value[bit / 8] = original_byte;
    }
  }
}

}  // namespace
}  // namespace spotps::coordinator
