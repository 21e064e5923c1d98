#include "net/framing.h"

#include <gmock/gmock.h>

#include <random>

namespace spotps::net {
namespace {

using DecodedFrames = std::vector<std::pair<std::string, std::string>>;

Result<DecodedFrames> decode_in_chunks(std::string_view stream, size_t max_chunk_size) {
  FrameDecoder decoder;
  DecodedFrames frames;
  while (!stream.empty()) {
    const std::span<std::byte> space = decoder.get_free_space();
    const size_t size = std::min({space.size(), stream.size(), max_chunk_size});
    std::memcpy(space.data(), stream.data(), size);
    stream.remove_prefix(size);
    RETURN_IF_ERROR(decoder.consume(size, [&frames](const Frame& frame) {
      EXPECT_EQ(reinterpret_cast<uintptr_t>(frame.payload.data()) % 8, 0);
      frames.emplace_back(frame.header, frame.payload.view());
    }));
  }
  return frames;
}

std::string encode_frames(const DecodedFrames& frames) {
  std::string stream;
  for (const auto& [header, payload] : frames) {
    stream += encode_frame_start(header, payload.size())->view();
    stream += payload;
  }
  return stream;
}

TEST(FrameDecoderTest, DecodesAStreamCutAtAnyPoint) {
  const DecodedFrames frames = {{"", ""},
                                {"abc", ""},
                                {"", "payload"},
                                {std::string(5001, 'h'), "p"},
                                {"header", std::string(100'000, 'p')},
                                {"last", "frame"}};
  for (const size_t max_chunk_size : {1, 2, 7, 13, 4095, 1 << 20}) {
    SCOPED_TRACE(max_chunk_size);
    EXPECT_EQ(*decode_in_chunks(encode_frames(frames), max_chunk_size), frames);
  }
}

TEST(FrameDecoderTest, RefusesAnOversizedFrameFromItsPrefix) {
  const FramePrefix prefix{.payload_size = kMaxFramePayloadBytes + 1};
  const auto frames = decode_in_chunks({reinterpret_cast<const char*>(&prefix), sizeof(prefix)}, 5);
  EXPECT_THAT(frames.status().message(), testing::HasSubstr("268435457"));
}

TEST(FrameDecoderTest, KeepsTheFramesBeforeACorruptedByte) {
  const DecodedFrames frames(20, {"header", std::string(700, 'p')});
  const std::string stream = encode_frames(frames);
  const size_t frame_size = stream.size() / frames.size();
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 2000; ++iteration) {
    std::string corrupted = stream;
    const size_t frame_index = random() % frames.size();
    corrupted[frame_index * frame_size + random() % sizeof(FramePrefix)] ^= 1 << (random() % 8);
    const auto decoded = decode_in_chunks(corrupted, 1 + random() % 5000);
    if (!decoded.ok()) continue;
    ASSERT_GE(decoded->size(), frame_index);
    EXPECT_TRUE(std::equal(frames.begin(), frames.begin() + frame_index, decoded->begin()));
  }
}

}  // namespace
}  // namespace spotps::net
