#include "models/dcn/integer_product.h"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <cstring>

#include "base/prefetch.h"
#include "models/dcn/onednn_library.h"

namespace spotps::models::dcn {
namespace {

#if defined(__x86_64__)

// A right panel of this depth stays in the L1 cache, and the left blocks of these rows in L2.
constexpr size_t kChunkDepth = 256;
constexpr size_t kChunkRowCount = 128;

// The arguments of a tile: a few left rows times one right panel.
template <typename Format, LeftLayout kLayout>
struct Tile {
  const LeftBlock<Format, kLayout>* left;
  size_t first_row;  // In each left block.
  const RightBlock<Format>* right;
  size_t depth;
  float* product;
  size_t stride;
  ProductMode mode;
};

// Vectors are passed by reference, because the callers have the baseline's calling convention
// until they are inlined.
template <typename Kernel, typename Format, LeftLayout kLayout>
void compute_tile(Tile<Format, kLayout> tile) {
  using Words = typename Kernel::Words;
  using Floats = typename Kernel::Floats;
  using Left = LeftBlock<Format, kLayout>;
  constexpr size_t kLaneCount = sizeof(Words) / sizeof(uint32_t);
  constexpr size_t kVectorCount = kBlockWordCount / kLaneCount;
  constexpr size_t kUnrolledPairCount = 4;
  for (size_t depth = 0; depth < tile.depth; depth += Format::kDepth, ++tile.left, ++tile.right) {
    Words sums[Kernel::kRowCount][kVectorCount];
#pragma GCC unroll 16
    for (auto& row_sums : sums) {
#pragma GCC unroll 2
      for (size_t vector = 0; vector < kVectorCount; ++vector)
        std::memcpy(&row_sums[vector], &tile.right->initial_sums[vector * kLaneCount],
                    sizeof(Words));
    }
    const uint32_t* left_words = tile.left->words + tile.first_row * Left::kRowStride;
    const auto* right_words = tile.right->words;
    const auto* const end = right_words + count_pairs(std::min(Format::kDepth, tile.depth - depth));
    do {
#pragma GCC unroll 4
      for (size_t pair = 0; pair < kUnrolledPairCount; ++pair) {
        Words columns[kVectorCount];
#pragma GCC unroll 2
        for (size_t vector = 0; vector < kVectorCount; ++vector)
          std::memcpy(&columns[vector], &right_words[pair][vector * kLaneCount], sizeof(Words));
#pragma GCC unroll 16
        for (size_t row = 0; row < Kernel::kRowCount; ++row) {
          Kernel::add_products(Format(),
                               left_words[row * Left::kRowStride + pair * Left::kPairStride],
                               columns, sums[row]);
        }
      }
      left_words += kUnrolledPairCount * Left::kPairStride;
      right_words += kUnrolledPairCount;
    } while (right_words != end);

    const auto store_sums = [&](auto mode) {
#pragma GCC unroll 16
      for (size_t row = 0; row < Kernel::kRowCount; ++row) {
        const float row_scale = tile.left->scales[tile.first_row + row];
#pragma GCC unroll 4
        for (size_t part = 0; part < kVectorCount * Format::kSumsPerWord; ++part) {
          Words words = sums[row][part % kVectorCount];
          if constexpr (Format::kSumsPerWord == 2)
            words = part < kVectorCount ? words << 16 : words & 0xffff0000;
          Floats scales;
          std::memcpy(&scales, &tile.right->scales[part * kLaneCount], sizeof(scales));
          Floats values =
              __builtin_convertvector(reinterpret_cast<typename Kernel::Integers>(words), Floats) *
              scales * row_scale;
          float* const target = tile.product + row * tile.stride + part * kLaneCount;
          if constexpr (mode == ProductMode::kAdd) {
            Floats previous_values;
            std::memcpy(&previous_values, target, sizeof(previous_values));
            values += previous_values;
          }
          std::memcpy(target, &values, sizeof(values));
        }
      }
    };
    if (std::exchange(tile.mode, ProductMode::kAdd) == ProductMode::kAdd) {
      store_sums(std::integral_constant<ProductMode, ProductMode::kAdd>());
    } else {
      store_sums(std::integral_constant<ProductMode, ProductMode::kAssign>());
    }
  }
}

// The kernels use assembly, since GCC 12 reassociates the unrolled sums, and then spills them.

struct Avx2Kernel {
  using Words [[gnu::vector_size(32)]] = uint32_t;
  using Integers [[gnu::vector_size(32)]] = int32_t;
  using Floats [[gnu::vector_size(32)]] = float;
  static constexpr size_t kRowCount = 4;

  template <typename Format>
  [[gnu::target("avx2,fma")]] static void add_products(Format /*format*/, const uint32_t& left_word,
                                                       const Words (&columns)[2],
                                                       Words (&sums)[2]) {
    Words left;
    asm("vbroadcastss %1, %0" : "=x"(left) : "m"(left_word));
#pragma GCC unroll 2
    for (size_t vector = 0; vector < 2; ++vector) {
      Words products;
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

  template <typename Arguments>
  [[gnu::target("avx2,fma"), gnu::flatten]] static void multiply_tile(const Arguments& tile) {
    compute_tile<Avx2Kernel>(tile);
  }
};

struct Avx512VnniKernel {
  using Words [[gnu::vector_size(64)]] = uint32_t;
  using Integers [[gnu::vector_size(64)]] = int32_t;
  using Floats [[gnu::vector_size(64)]] = float;
  static constexpr size_t kRowCount = 16;

  template <typename Format>
  [[gnu::target("avx512bw,avx512vnni")]] static void add_products(Format /*format*/,
                                                                  const uint32_t& left_word,
                                                                  const Words (&columns)[1],
                                                                  Words (&sums)[1]) {
    if constexpr (Format::kSumsPerWord == 1) {
      asm("vpdpwssd %1%{1to16%}, %2, %0" : "+v"(sums[0]) : "m"(left_word), "v"(columns[0]));
    } else {
      Words products;
      asm("vbroadcastss %2, %1; vpmaddubsw %3, %1, %1; vpaddw %1, %0, %0"
          : "+v"(sums[0]), "=&v"(products)
          : "m"(left_word), "v"(columns[0]));
    }
  }

  template <typename Arguments>
  [[gnu::target("avx512bw,avx512vnni"), gnu::flatten]] static void multiply_tile(
      const Arguments& tile) {
    compute_tile<Avx512VnniKernel>(tile);
  }
};

// For a tile of which the product has only row_count rows and column_count columns.
template <typename Kernel, typename Format, LeftLayout kLayout>
void multiply_partial_tile(Tile<Format, kLayout> tile, size_t row_count, size_t column_count) {
  constexpr size_t kWidth = RightBlock<Format>::kWidth;
  alignas(64) float values[Kernel::kRowCount * kWidth];
  Kernel::multiply_tile(Tile<Format, kLayout>{tile.left, tile.first_row, tile.right, tile.depth,
                                              values, kWidth, ProductMode::kAssign});
  for (size_t row = 0; row < row_count; ++row) {
    float* const target = tile.product + row * tile.stride;
    for (size_t column = 0; column < column_count; ++column) {
      const float value = values[row * kWidth + column];
      target[column] = tile.mode == ProductMode::kAdd ? target[column] + value : value;
    }
  }
}

template <typename Kernel, typename Format, LeftLayout kLayout>
void multiply_tiles(const LeftMatrix<Format, kLayout>& left, const RightMatrix<Format>& right,
                    float* product, ProductMode mode) {
  constexpr size_t kWidth = RightBlock<Format>::kWidth;
  constexpr size_t kFloatsPerLine = base::kCacheLineBytes / sizeof(float);
  const size_t stride = right.get_width();
  for (size_t depth = 0; depth < left.get_depth(); depth += kChunkDepth, mode = ProductMode::kAdd) {
    const size_t chunk_depth = std::min(kChunkDepth, left.get_depth() - depth);
    for (size_t first_row = 0; first_row < left.get_width(); first_row += kChunkRowCount) {
      const size_t end_row = std::min(first_row + kChunkRowCount, left.get_width());
      for (size_t column = 0; column < stride; column += kWidth) {
        for (size_t row = first_row; row < end_row; row += Kernel::kRowCount) {
          const Tile<Format, kLayout> tile = {left.find_block(row, depth),
                                              row % kBlockWordCount,
                                              right.find_block(column, depth),
                                              chunk_depth,
                                              product + row * stride + column,
                                              stride,
                                              mode};
          // For the next panel. The hardware does not prefetch that many streams.
          for (size_t index = 0; index < Kernel::kRowCount; ++index) {
            for (size_t offset = kWidth; offset < 2 * kWidth; offset += kFloatsPerLine)
              __builtin_prefetch(tile.product + index * stride + offset, 0, 2);
          }
          if (row + Kernel::kRowCount <= end_row && column + kWidth <= stride) {
            Kernel::multiply_tile(tile);
          } else {
            multiply_partial_tile<Kernel>(tile, std::min(Kernel::kRowCount, end_row - row),
                                          std::min(kWidth, stride - column));
          }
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
void multiply_blocks(IntegerKernel kernel, const LeftMatrix<Format, kLayout>& left,
                     const RightMatrix<Format>& right, float* product, ProductMode mode) {
  SPOTPS_CHECK(left.get_depth() == right.get_depth() && left.get_depth() > 0);
#if defined(__x86_64__)
  if (kernel == IntegerKernel::kAvx2) return multiply_tiles<Avx2Kernel>(left, right, product, mode);
  multiply_tiles<Avx512VnniKernel>(left, right, product, mode);
#endif
}

template void multiply_blocks(IntegerKernel, const LeftMatrix<Int16Format, LeftLayout::kRowMajor>&,
                              const RightMatrix<Int16Format>&, float*, ProductMode);
template void multiply_blocks(IntegerKernel, const LeftMatrix<Int8Format, LeftLayout::kRowMajor>&,
                              const RightMatrix<Int8Format>&, float*, ProductMode);
template void multiply_blocks(IntegerKernel, const LeftMatrix<Int8Format, LeftLayout::kPairMajor>&,
                              const RightMatrix<Int8Format>&, float*, ProductMode);

}  // namespace spotps::models::dcn
