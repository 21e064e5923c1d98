#include "arrow_module/hybrid_decoder.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "arrow_module/thrift_reader.h"

namespace spotps::arrow_module {
namespace {

constexpr size_t kMaxBitWidth = 32;
constexpr size_t kGroupSize = 8;  // So a group of packed values has bit_width bytes.
using Group = std::array<uint32_t, kGroupSize>;
static_assert(PaddedBuffer::kPadding >= kMaxBitWidth + sizeof(uint64_t));

uint32_t load_bits(const uint8_t* bytes, size_t bit_offset, size_t bit_width) {
  uint64_t word = 0;
  std::memcpy(&word, bytes + bit_offset / 8, sizeof(word));
  return word >> bit_offset % 8 & ((uint64_t{1} << bit_width) - 1);
}

constexpr auto kBitsByByte = [] {
  std::array<Group, 256> groups{};
  for (uint32_t byte = 0; byte < groups.size(); ++byte) {
    for (size_t index = 0; index < kGroupSize; ++index) groups[byte][index] = byte >> index & 1;
  }
  return groups;
}();

// Stores whole groups, until it has stored at least count values.
template <size_t kBitWidth>
void unpack_groups(const uint8_t* __restrict bytes, uint32_t* __restrict values, size_t count) {
  for (const uint32_t* end = values + count; values < end;
       values += kGroupSize, bytes += kBitWidth) {
    if constexpr (kBitWidth == 1) {
      std::memcpy(values, &kBitsByByte[*bytes], sizeof(Group));
    } else {
#pragma GCC unroll 8
      for (size_t index = 0; index < kGroupSize; ++index) {
        values[index] = load_bits(bytes, index * kBitWidth, kBitWidth);
      }
    }
  }
}

constexpr auto kUnpackFunctions = []<size_t... kBitWidths>(std::index_sequence<kBitWidths...>) {
  return std::array{unpack_groups<kBitWidths>...};
}
(std::make_index_sequence<kMaxBitWidth + 1>());

}  // namespace

HybridDecoder::HybridDecoder(Bytes bytes, uint32_t bit_width, bool requires_all_groups)
    : bytes_(bytes), bit_width_(bit_width), requires_all_groups_(requires_all_groups) {
  if (bit_width > kMaxBitWidth) {
    throw parquet::ParquetException("a page has the bit width ", bit_width, "; expected at most ",
                                    kMaxBitWidth);
  }
}

void HybridDecoder::start_final_packed_run() {
  run_length_ = 8 * bytes_.size() / bit_width_;
  packed_bytes_ = take_bytes(bytes_, bytes_.size()).data();
}

inline void HybridDecoder::start_run() {
  const uint64_t header = take_varint(bytes_);
  run_index_ = 0;
  run_length_ = header >> 1;
  if (run_length_ == 0 || run_length_ > INT32_MAX) {
    throw parquet::ParquetException("a page has a run of length ", run_length_);
  }
  if (header % 2 == 0) {
    packed_bytes_ = nullptr;
    const size_t size = (bit_width_ + 7) / 8;
    repeated_value_ = load_bits(take_bytes(bytes_, size).data(), 0, 8 * size);
  } else if (run_length_ * bit_width_ <= bytes_.size()) {
    packed_bytes_ = take_bytes(bytes_, run_length_ * bit_width_).data();
    run_length_ *= kGroupSize;
  } else if (requires_all_groups_ && (run_length_ - 1) * bit_width_ > bytes_.size()) {
    throw TruncationError();
  } else {
    start_final_packed_run();  // Some writers omit the padding of the last group.
  }
}

void HybridDecoder::decode_values(uint32_t* __restrict values, size_t count) {
  const auto unpack = kUnpackFunctions[bit_width_];
  while (count > 0) {
    if (run_index_ == run_length_) start_run();
    size_t length = std::min(count, run_length_ - run_index_);
    if (packed_bytes_ == nullptr) {
      // Most runs are short, and then take one iteration, which is predictable.
      for (size_t index = 0; index < length; index += kOutputPadding) {
        std::fill_n(values + index, kOutputPadding, repeated_value_);
      }
    } else {
      const uint8_t* const bytes = packed_bytes_ + run_index_ / kGroupSize * bit_width_;
      if (const size_t first_index = run_index_ % kGroupSize; first_index == 0) {
        unpack(bytes, values, length);
      } else {
        length = std::min(length, kGroupSize - first_index);
        for (size_t index = 0; index < length; ++index) {
          values[index] = load_bits(bytes, (first_index + index) * bit_width_, bit_width_);
        }
      }
    }
    run_index_ += length;
    values += length;
    count -= length;
  }
}

}  // namespace spotps::arrow_module
