#include "models/dcn/integer_product.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <cstring>

#include "base/prefetch.h"
#include "models/dcn/onednn_library.h"
#include "models/dcn/vector_types.h"

namespace spotps::models::dcn {
namespace {

#if defined(__x86_64__)

// A right panel of this depth stays in the L1 cache, and the left blocks of these rows in L2.
constexpr size_t kChunkDepth = 256;
constexpr size_t kChunkRowCount = 128;
constexpr size_t kRegisterRowCount = 4;  // Their sums are in registers together.

// The arguments of a tile: a left panel times a right one.
template <typename Format, LeftLayout kLayout>
struct Tile {
  const LeftBlock<Format, kLayout>* left;
  const RightBlock<Format>* right;
  size_t depth;
  float* product;
  size_t stride;
  ProductMode mode;
  const char* later_blocks;  // The tile prefetches a cache line from here for each of its groups.
};

void prefetch_to_l2(const void* address) { __builtin_prefetch(address, /*rw=*/0, /*locality=*/2); }

// Computes kRegisterRowCount rows, with the first kVectorCount vectors of the right words.
// Advances later_blocks. Vectors are passed by reference, because the callers have the baseline's
// calling convention until they are inlined.
template <typename Kernel, size_t kVectorCount, typename Format, LeftLayout kLayout>
void compute_rows(Tile<Format, kLayout> tile, size_t first_row, const char*& later_blocks) {
  using Left = LeftBlock<Format, kLayout>;
  constexpr size_t kLaneCount = Format::kLaneCount;
  constexpr size_t kUnrolledGroupCount = 4;
  constexpr size_t kPartCount = kVectorCount * Format::kSumsPerWord;
  tile.product += first_row * tile.stride;
  Floats<kLaneCount> totals[kRegisterRowCount][kPartCount];
#pragma GCC unroll 16
  for (size_t index = 0; index < kRegisterRowCount * kPartCount; ++index)
    totals[index / kPartCount][index % kPartCount] = Floats<kLaneCount>{};
  size_t depth = 0;
  do {
    Words<kLaneCount> sums[kRegisterRowCount][kVectorCount];
#pragma GCC unroll 16
    for (auto& row_sums : sums) {
#pragma GCC unroll 4
      for (size_t vector = 0; vector < kVectorCount; ++vector)
        std::memcpy(&row_sums[vector], &tile.right->initial_sums[vector * kLaneCount],
                    sizeof(row_sums[vector]));
    }
    const uint32_t* left_words = tile.left->words + first_row * Left::kRowStride;
    const auto* right_words = tile.right->words;
    const auto* const end =
        right_words + count_groups<Format>(std::min(Format::kDepth, tile.depth - depth));
    do {
#pragma GCC unroll 4
      for (size_t group = 0; group < kUnrolledGroupCount; ++group) {
        Words<kLaneCount> columns[kVectorCount];
#pragma GCC unroll 4
        for (size_t vector = 0; vector < kVectorCount; ++vector) {
          std::memcpy(&columns[vector], &right_words[group][vector * kLaneCount],
                      sizeof(columns[vector]));
        }
#pragma GCC unroll 16
        for (size_t row = 0; row < kRegisterRowCount; ++row) {
          Kernel::add_products(Format(),
                               left_words[row * Left::kRowStride + group * Left::kGroupStride],
                               columns, sums[row]);
        }
      }
      prefetch_to_l2(std::exchange(later_blocks, later_blocks + base::kCacheLineBytes));
      left_words += kUnrolledGroupCount * Left::kGroupStride;
      right_words += kUnrolledGroupCount;
    } while (right_words != end);

    // The product's next panel, a part after each block. The hardware does not follow that many
    // streams.
    constexpr size_t kWidth = RightBlock<Format>::kWidth;
    constexpr size_t kPartWidth = kWidth * Format::kDepth / kChunkDepth;
#pragma GCC unroll 4
    for (size_t row = 0; row < kRegisterRowCount; ++row) {
#pragma GCC unroll 4
      for (size_t column = 0; column < kPartWidth; column += base::kCacheLineBytes / sizeof(float))
        prefetch_to_l2(tile.product + row * tile.stride + kWidth +
                       depth / Format::kDepth * kPartWidth + column);
    }

#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      Floats<kLaneCount> scales;
      std::memcpy(&scales, &tile.right->scales[part * kLaneCount], sizeof(scales));
#pragma GCC unroll 4
      for (size_t row = 0; row < kRegisterRowCount; ++row) {
        Words<kLaneCount> words = sums[row][part % kVectorCount];
        if constexpr (Format::kSumsPerWord == 2)
          words = part < kVectorCount ? words << 16 : words & 0xffff0000;
        totals[row][part] += __builtin_convertvector(reinterpret_cast<Integers<kLaneCount>>(words),
                                                     Floats<kLaneCount>) *
                             scales * tile.left->scales[first_row + row];
      }
    }
    ++tile.left;
    ++tile.right;
    depth += Format::kDepth;
  } while (Format::kDepth < kChunkDepth && depth < tile.depth);
#pragma GCC unroll 4
  for (size_t row = 0; row < kRegisterRowCount; ++row) {
#pragma GCC unroll 4
    for (size_t part = 0; part < kPartCount; ++part) {
      float* const target = tile.product + row * tile.stride + part * kLaneCount;
      Floats<kLaneCount> values = {};
      if (tile.mode == ProductMode::kAdd) std::memcpy(&values, target, sizeof(values));
      values += totals[row][part];
      std::memcpy(target, &values, sizeof(values));
    }
  }
}

template <typename Kernel, size_t kVectorCount, typename Format, LeftLayout kLayout>
void compute_tile(const Tile<Format, kLayout>& tile) {
  const char* later_blocks = tile.later_blocks;
  for (size_t row = 0; row < kLeftBlockWidth; row += kRegisterRowCount)
    compute_rows<Kernel, kVectorCount>(tile, row, later_blocks);
}

// The kernels use assembly, since GCC 12 reassociates the unrolled sums, and then spills them.

struct Avx2Kernel {
  template <typename Format>
  [[gnu::target("avx2,fma")]] static void add_products(Format /*format*/, const uint32_t& left_word,
                                                       const Words<8> (&columns)[2],
                                                       Words<8> (&sums)[2]) {
    Words<8> left;
    asm("vbroadcastss %1, %0" : "=x"(left) : "m"(left_word));
#pragma GCC unroll 2
    for (size_t vector = 0; vector < 2; ++vector) {
      Words<8> products;
      if constexpr (Format::kSumsPerWord == 1) {
        asm("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0"
            : "+x"(sums[vector]), "=&x"(products)
            : "x"(left), "x"(columns[vector]));
      } else {
        asm("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0"
            : "+x"(sums[vector]), "=&x"(products)
            : "x"(left), "x"(columns[vector]));
      }
    }
  }

  template <size_t kVectorCount, typename Arguments>
  [[gnu::target("avx2,fma"), gnu::flatten]] static void multiply_tile(const Arguments& tile) {
    compute_tile<Avx2Kernel, kVectorCount>(tile);
  }
};

struct Avx512VnniKernel {
  template <typename Format, size_t kVectorCount>
  [[gnu::target("avx512bw,avx512vnni")]] static void add_products(
      Format /*format*/, const uint32_t& left_word, const Words<16> (&columns)[kVectorCount],
      Words<16> (&sums)[kVectorCount]) {
    Words<16> left;
    asm("vbroadcastss %1, %0" : "=v"(left) : "m"(left_word));
#pragma GCC unroll 4
    for (size_t vector = 0; vector < kVectorCount; ++vector)
      asm("vpdpbusd %2, %1, %0" : "+v"(sums[vector]) : "v"(left), "v"(columns[vector]));
  }

  template <size_t kVectorCount, typename Arguments>
  [[gnu::target("avx512bw,avx512vnni"), gnu::flatten]] static void multiply_tile(
      const Arguments& tile) {
    compute_tile<Avx512VnniKernel, kVectorCount>(tile);
  }
};

// The product has only row_count rows and column_count columns of the tile.
template <typename Format, LeftLayout kLayout>
void multiply_tile(const Tile<Format, kLayout>& tile, size_t row_count, size_t column_count) {
  using Kernel =
      std::conditional_t<Format::kKernel == IntegerKernel::kAvx2, Avx2Kernel, Avx512VnniKernel>;
  constexpr size_t kWidth = RightBlock<Format>::kWidth;
  if (row_count == kLeftBlockWidth) {
    if (column_count == kWidth) return Kernel::template multiply_tile<Format::kVectorCount>(tile);
    if constexpr (Format::kKernel == IntegerKernel::kAvx512Vnni) {
      if (column_count == 48) return Kernel::template multiply_tile<3>(tile);
      if (column_count == 32) return Kernel::template multiply_tile<2>(tile);
      if (column_count == 16) return Kernel::template multiply_tile<1>(tile);
    }
  }
  alignas(64) float values[kLeftBlockWidth * kWidth];
  Kernel::template multiply_tile<Format::kVectorCount>(Tile<Format, kLayout>{
      tile.left, tile.right, tile.depth, values, kWidth, ProductMode::kAssign, tile.later_blocks});
  for (size_t row = 0; row < row_count; ++row) {
    float* const target = tile.product + row * tile.stride;
    for (size_t column = 0; column < column_count; ++column) {
      const float value = values[row * kWidth + column];
      target[column] = tile.mode == ProductMode::kAdd ? target[column] + value : value;
    }
  }
}

template <typename Format, LeftLayout kLayout>
void multiply_tiles(const LeftMatrix<Format, kLayout>& left, const RightMatrix<Format>& right,
                    float* product, ProductMode mode) {
  constexpr size_t kWidth = RightBlock<Format>::kWidth;
  const size_t stride = right.get_width();
  for (size_t first_row = 0; first_row < left.get_width(); first_row += kChunkRowCount) {
    const size_t end_row = std::min(first_row + kChunkRowCount, left.get_width());
    for (size_t column = 0; column < stride; column += kWidth) {
      for (size_t depth = 0; depth < left.get_depth(); depth += kChunkDepth) {
        const size_t chunk_depth = std::min(kChunkDepth, left.get_depth() - depth);
        const auto* later_blocks =
            reinterpret_cast<const char*>(right.find_block(column, depth + chunk_depth - 1) + 1);
        for (size_t row = first_row; row < end_row; row += kLeftBlockWidth) {
          const Tile<Format, kLayout> tile = {left.find_block(row, depth),
                                              right.find_block(column, depth),
                                              chunk_depth,
                                              product + row * stride + column,
                                              stride,
                                              depth == 0 ? mode : ProductMode::kAdd,
                                              later_blocks};
          multiply_tile(tile, std::min(kLeftBlockWidth, end_row - row),
                        std::min(kWidth, stride - column));
          later_blocks += count_groups<Format>(chunk_depth) * base::kCacheLineBytes;
        }
      }
    }
  }
}

#endif

}  // namespace

std::vector<IntegerKernel> list_integer_kernels() {
  std::vector<IntegerKernel> kernels;
#if defined(__x86_64__)
  const auto is_allowed = [allowed = get_onednn().get_effective_cpu_isa()](dnnl_cpu_isa_t isa) {
    return (allowed & isa) == isa;
  };
  if (is_allowed(dnnl_cpu_isa_avx2) && __builtin_cpu_supports("fma"))
    kernels.push_back(IntegerKernel::kAvx2);
  if (is_allowed(dnnl_cpu_isa_avx512_core_vnni)) kernels.push_back(IntegerKernel::kAvx512Vnni);
#endif
  return kernels;
}

template <typename Format, LeftLayout kLayout>
void multiply_blocks(const LeftMatrix<Format, kLayout>& left, const RightMatrix<Format>& right,
                     float* product, ProductMode mode) {
  SPOTPS_CHECK(left.get_depth() == right.get_depth() && left.get_depth() > 0);
#if defined(__x86_64__)
  multiply_tiles(left, right, product, mode);
#endif
}

template void multiply_blocks(const LeftMatrix<Avx2Int16Format, LeftLayout::kRowMajor>&,
                              const RightMatrix<Avx2Int16Format>&, float*, ProductMode);
template void multiply_blocks(const LeftMatrix<Avx2Int8Format, LeftLayout::kRowMajor>&,
                              const RightMatrix<Avx2Int8Format>&, float*, ProductMode);
template void multiply_blocks(const LeftMatrix<Avx2Int8Format, LeftLayout::kGroupMajor>&,
                              const RightMatrix<Avx2Int8Format>&, float*, ProductMode);
template void multiply_blocks(const LeftMatrix<VnniInt8Format<256>, LeftLayout::kRowMajor>&,
                              const RightMatrix<VnniInt8Format<256>>&, float*, ProductMode);
template void multiply_blocks(const LeftMatrix<VnniInt8Format<64>, LeftLayout::kRowMajor>&,
                              const RightMatrix<VnniInt8Format<64>>&, float*, ProductMode);
template void multiply_blocks(const LeftMatrix<VnniInt8Format<64>, LeftLayout::kGroupMajor>&,
                              const RightMatrix<VnniInt8Format<64>>&, float*, ProductMode);

}  // namespace spotps::models::dcn
