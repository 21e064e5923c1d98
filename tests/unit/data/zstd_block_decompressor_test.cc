#include "data/zstd_block_decompressor.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <zstd.h>

#include <random>

namespace spotps::data {
namespace {

constexpr size_t kTextSize = 2 << 20;

// Sections of these kinds yield raw, RLE and compressed blocks, repeated tables, and repeated
// offsets that last for many blocks.
std::string make_text(std::mt19937_64& generator) {
  std::string text;
  while (text.size() < kTextSize) {
    const uint64_t kind = generator() % 6;
    for (const size_t end = text.size() + generator() % 600'000; text.size() < end;) {
      const uint64_t value = generator();
      if (kind == 0) {
        text.append(reinterpret_cast<const char*>(&value), sizeof(value));
      } else if (kind == 1) {
        text.append(1000, 'x');
      } else if (kind == 2) {
        text += fmt::format("1 a constant part of a row with a fixed width {:02}\n", value % 100);
      } else {
        text += fmt::format("{},site{},{:x}\n", value % 2, value % 997, value >> 10 * kind);
      }
    }
  }
  return text;
}

// Ends a block after about block_size bytes.
std::string compress_frame(std::string_view text, int level, int window_log, bool has_checksum,
                           size_t block_size = SIZE_MAX) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, window_log);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, has_checksum);
  std::string frame(2 * text.size() + 100, '\0');
  ZSTD_outBuffer target = {frame.data(), frame.size(), 0};
  do {
    ZSTD_inBuffer source = {text.data(), std::min(text.size(), block_size), 0};
    text.remove_prefix(source.size);
    EXPECT_EQ(ZSTD_compressStream2(context.get(), &target, &source,
                                   text.empty() ? ZSTD_e_end : ZSTD_e_flush),
              0);
  } while (!text.empty());
  frame.resize(target.pos);
  return frame;
}

struct Decompression {
  std::string text;
  std::string error;
  int resumption_count = 0;  // Inside a frame.
};

// After each piece of the output, continues with a new decompressor from the saved state.
Decompression decompress_with_resumptions(std::string_view stored, std::mt19937_64& generator) {
  Decompression result;
  std::unique_ptr<Decompressor> decompressor = make_zstd_block_decompressor();
  for (size_t offset = 0, skipped_size = 0;;) {
    std::string piece(skipped_size + 1 + generator() % 400'000, '\0');
    std::span<char> output = piece;
    while (!output.empty()) {
      std::string_view input = stored.substr(offset, 1 + generator() % 50'000);
      const size_t input_size = input.size();
      const size_t output_size = output.size();
      if (const char* message = decompressor->decompress(input, output)) {
        result.error = message;
        return result;
      }
      offset += input_size - input.size();
      if (input_size == 0 && output.size() == output_size) break;
    }
    result.text.append(piece, skipped_size, piece.size() - output.size() - skipped_size);
    if (!output.empty()) break;
    pb::ByteStreamState state;
    state.set_stored_offset(offset);
    decompressor->save_state(state);
    offset = state.stored_offset();
    skipped_size = state.skipped_byte_count();
    result.resumption_count += state.has_zstd_frame() && skipped_size == 0;
    decompressor = state.has_zstd_frame() ? resume_zstd_frame(state.zstd_frame())
                                          : make_zstd_block_decompressor();
  }
  if (!decompressor->is_at_frame_end) result.error = "truncated";
  return result;
}

TEST(ZstdBlockDecompressorTest, ResumptionsInsideAFrameDoNotChangeTheText) {
  std::mt19937_64 generator(1);
  for (const int level : {-5, 1, 3, 7, 13}) {
    int resumption_count = 0;
    for (const int window_log : {10, 17, 18}) {
      for (const size_t block_size : {size_t{3000}, SIZE_MAX}) {
        SCOPED_TRACE(fmt::format("{} {} {}", level, window_log, block_size));
        const std::string text = make_text(generator);
        const Decompression result = decompress_with_resumptions(
            compress_frame(text, level, window_log, generator() % 2 == 0, block_size), generator);
        EXPECT_EQ(result.error, "");
        EXPECT_TRUE(result.text == text);
        resumption_count += result.resumption_count;
      }
    }
    EXPECT_GE(resumption_count, 6) << level;
  }
}

TEST(ZstdBlockDecompressorTest, ReadsEveryKindOfFrame) {
  std::mt19937_64 generator(2);
  const std::string text = make_text(generator);
  const std::string skippable_frames("\x50\x2a\x4d\x18\0\0\0\0\x5f\x2a\x4d\x18\x03\0\0\0xyz", 19);
  const Decompression result = decompress_with_resumptions(
      skippable_frames + compress_frame(text, 1, 17, true) + compress_frame("", 1, 17, true) +
          compress_frame(text, 1, 24, true) + compress_frame(text, 1, 24, false, 1 << 20) +
          compress_frame(text, 1, 17, false) + skippable_frames,
      generator);
  EXPECT_EQ(result.error, "");
  EXPECT_TRUE(result.text == text + text + text + text);
}

TEST(ZstdBlockDecompressorTest, DetectsDamageAfterAResumption) {
  std::mt19937_64 generator(3);
  std::string frame = compress_frame(make_text(generator), 1, 17, true);
  EXPECT_EQ(decompress_with_resumptions(frame.substr(0, frame.size() - 1), generator).error,
            "truncated");
  EXPECT_NE(decompress_with_resumptions(frame + "garbage text", generator).error, "");
  frame.back() ^= 1;
  const Decompression result = decompress_with_resumptions(frame, generator);
  EXPECT_GT(result.resumption_count, 0);
  EXPECT_EQ(result.error, "incorrect checksum");
}

TEST(ZstdBlockDecompressorTest, RefusesAnInvalidState) {
  pb::ZstdFrameState state;
  state.set_window_descriptor(UINT8_MAX);
  EXPECT_EQ(resume_zstd_frame(state), nullptr);
  state.set_window_descriptor(7 << 3);
  state.set_history("not a frame");
  EXPECT_EQ(resume_zstd_frame(state), nullptr);
}

}  // namespace
}  // namespace spotps::data
