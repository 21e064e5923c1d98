#include "client/row_copy.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bfloat16.h"
#include "base/prefetch.h"
#include "base/vectorize.h"

namespace spotps::client {
namespace {

// Calls copy_rows(copy_row), where copy_row(target, source) takes a few moves instead of a call to
// memcpy if row_bytes is in [2, 128). Two overlapping moves cover the sizes between powers.
template <size_t kMoveBytes = 2, typename CopyRows>
void dispatch_row_size(size_t row_bytes, CopyRows copy_rows) {
  if constexpr (kMoveBytes > 64) {
    copy_rows([=](std::byte* target, const std::byte* source) {
      std::memcpy(target, source, row_bytes);
    });
  } else if (row_bytes == kMoveBytes) {
    copy_rows([](std::byte* target, const std::byte* source) {
      std::memcpy(target, source, kMoveBytes);
    });
  } else if (row_bytes > kMoveBytes && row_bytes < 2 * kMoveBytes) {
    copy_rows([offset = row_bytes - kMoveBytes](std::byte* target, const std::byte* source) {
      std::memcpy(target, source, kMoveBytes);
      std::memcpy(target + offset, source + offset, kMoveBytes);
    });
  } else {
    dispatch_row_size<2 * kMoveBytes>(row_bytes, copy_rows);
  }
}

// Calls process_row(i) for each i in turn, and prefetches row indexes[i] of array ahead of that.
// An array of narrow rows is small, and prefetching gains nothing.
template <typename ProcessRow>
void for_each_row(const std::byte* array, std::span<const uint32_t> indexes, size_t row_bytes,
                  ProcessRow process_row) {
  constexpr size_t kPrefetchDistance = 32;
  constexpr size_t kMinPrefetchedRowBytes = 16;
  size_t row = 0;
  if (row_bytes >= kMinPrefetchedRowBytes) {
    for (size_t prefetched_row = 0; prefetched_row < indexes.size(); ++prefetched_row) {
      const std::byte* address = array + indexes[prefetched_row] * row_bytes;
      base::prefetch_line(address);
      base::prefetch_line(address + std::min(row_bytes - 1, base::kCacheLineBytes));
      if (prefetched_row >= kPrefetchDistance) process_row(row++);
    }
  }
  for (; row < indexes.size(); ++row) process_row(row);
}

// Calls process_batch(index of its first row, its rows) for the rows indexes[i] of array.
template <typename Float, typename ProcessBatch>
void for_each_batch(const protocol::QuantizedRows& format, Float* array,
                    std::span<const uint32_t> indexes, ProcessBatch process_batch) {
  const size_t stride = format.value_count + (format.has_count ? 1 : 0);
  std::array<Float*, 16> rows;
  for_each_row(reinterpret_cast<const std::byte*>(array), indexes, stride * sizeof(float),
               [&](size_t row) {
                 const size_t offset = row % rows.size();
                 rows[offset] = array + indexes[row] * stride;
                 if (offset + 1 == rows.size() || row + 1 == indexes.size())
                   process_batch(row - offset, std::span(rows).first(offset + 1));
               });
}

SPOTPS_VECTORIZED
void encode_bfloat16_values(std::span<const float> values, uint16_t* target) {
  for (size_t index = 0; index < values.size(); ++index) {
    target[index] = base::encode_bfloat16(values[index]);
  }
}

SPOTPS_VECTORIZED
void decode_bfloat16_values(const uint16_t* source, std::span<float> values) {
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = base::decode_bfloat16(source[index]);
  }
}

}  // namespace

void RowCopier::gather_rows(const std::byte* array, std::span<const uint32_t> indexes,
                            std::byte* wire_rows) {
  const std::span<float> floats = reserve_floats(indexes.size());
  std::byte* target = is_bfloat16_ ? std::as_writable_bytes(floats).data() : wire_rows;
  dispatch_row_size(array_row_bytes_, [=, row_bytes = array_row_bytes_](auto copy_row) {
    for_each_row(array, indexes, row_bytes, [=](size_t row) {
      copy_row(target + row * row_bytes, array + indexes[row] * row_bytes);
    });
  });
  if (is_bfloat16_) encode_bfloat16_values(floats, reinterpret_cast<uint16_t*>(wire_rows));
}

void RowCopier::scatter_rows(const std::byte* wire_rows, std::span<const uint32_t> indexes,
                             std::byte* array) {
  const std::span<float> floats = reserve_floats(indexes.size());
  if (is_bfloat16_) decode_bfloat16_values(reinterpret_cast<const uint16_t*>(wire_rows), floats);
  const std::byte* source = is_bfloat16_ ? std::as_bytes(floats).data() : wire_rows;
  dispatch_row_size(array_row_bytes_, [=, row_bytes = array_row_bytes_](auto copy_row) {
    for_each_row(array, indexes, row_bytes, [=](size_t row) {
      copy_row(array + indexes[row] * row_bytes, source + row * row_bytes);
    });
  });
}

std::span<float> RowCopier::reserve_floats(size_t row_count) {
  const size_t value_count = is_bfloat16_ ? row_count * array_row_bytes_ / sizeof(float) : 0;
  if (floats_.size() < value_count) floats_.resize(value_count);
  return std::span(floats_).first(value_count);
}

void gather_quantized_rows(const protocol::QuantizedRows& format, const float* array,
                           std::span<const uint32_t> indexes, uint64_t first_seed,
                           std::byte* wire_rows) {
  const size_t row_bytes = format.get_row_bytes();
  for_each_batch(format, array, indexes, [&](size_t first_row, std::span<const float*> rows) {
    format.encode_rows(rows, first_seed + first_row, wire_rows + first_row * row_bytes);
  });
}

void scatter_quantized_rows(const protocol::QuantizedRows& format, const std::byte* wire_rows,
                            std::span<const uint32_t> indexes, uint64_t first_seed, float* array) {
  const size_t row_bytes = format.get_row_bytes();
  for_each_batch(format, array, indexes, [&](size_t first_row, std::span<float*> rows) {
    format.decode_rows(wire_rows + first_row * row_bytes, rows, first_seed + first_row);
  });
}

}  // namespace spotps::client
