#pragma once

// Matrices as blocks of integers, in the layout that integer_product.h multiplies.
//
// The depth of a product is the dimension that it sums over. Along the depth, each row of the left
// matrix and each column of the right one is cut into vectors of at most kDepth values, each with
// its own scale. Where sums could overflow, the scale also bounds the vector's Euclidean norm, and
// so by the Cauchy-Schwarz inequality every dot product. A vector with a value that is not finite
// gets such a scale.
//
// An instruction adds the products of a group of kGroupSize values at once. In a vector of n
// groups, group i has the values i, i + n, and so on.

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/aligned_buffer.h"
#include "base/errors.h"
#include "base/scratch_array.h"
#include "models/dcn/matrix_product.h"

namespace spotps::models::dcn {

enum class IntegerKernel { kAvx2, kAvx512Vnni };

// The registers of a kernel.
template <IntegerKernel kIntegerKernel>
struct KernelFormat {
  static constexpr IntegerKernel kKernel = kIntegerKernel;
  static constexpr size_t kLaneCount = kKernel == IntegerKernel::kAvx2 ? 8 : 16;  // Of 32 bits.
  // In a row of a tile.
  static constexpr size_t kVectorCount = kKernel == IntegerKernel::kAvx2 ? 2 : 4;
};

// 16-bit values with 32-bit sums. A product's relative error is about 2e-4.
struct Avx2Int16Format : KernelFormat<IntegerKernel::kAvx2> {
  static constexpr size_t kDepth = 256;
  static constexpr size_t kGroupSize = 2;
  static constexpr size_t kSumsPerWord = 1;
  static constexpr uint32_t kLeftOffset = 0;
  static constexpr float kMaxLeftValue = 32000;
  static constexpr float kMaxRightValue = 32000;
  static constexpr float kMaxNorm = 46000;
};

// 8-bit values with 16-bit sums, which are twice as fast. A product's relative error is about 2%.
struct Avx2Int8Format : KernelFormat<IntegerKernel::kAvx2> {
  static constexpr size_t kDepth = 64;
  static constexpr size_t kGroupSize = 2;
  static constexpr size_t kSumsPerWord = 2;
  // vpmaddubsw needs unsigned left values, and saturates the sum of two products.
  static constexpr uint32_t kLeftOffset = 128;
  static constexpr float kMaxLeftValue = 126;
  static constexpr float kMaxRightValue = 63;
  static constexpr float kMaxNorm = 174;  // Rounding adds at most 8 on the left and 4 on the right.
};

// 8-bit values with 32-bit sums, which cannot overflow. A product's relative error is about 1%.
template <size_t kBlockDepth>
struct VnniInt8Format : KernelFormat<IntegerKernel::kAvx512Vnni> {
  static constexpr size_t kDepth = kBlockDepth;
  static constexpr size_t kGroupSize = 4;
  static constexpr size_t kSumsPerWord = 1;
  static constexpr uint32_t kLeftOffset = 128;  // vpdpbusd needs unsigned left values.
  static constexpr float kMaxLeftValue = 126;
  static constexpr float kMaxRightValue = 127;
  static constexpr float kMaxNorm = std::numeric_limits<float>::infinity();
};

// The formats of a layer's three products: its outputs, and the gradients of its inputs and
// weights. See journal/dcn-vnni.md.
struct Avx2Formats {
  using Outputs = Avx2Int16Format;  // Errors of 2% would switch too many ReLUs.
  using InputGradients = Avx2Int8Format;
  using WeightGradients = Avx2Int8Format;
};

struct VnniFormats {
  using Outputs = VnniInt8Format<64>;  // More scales give a lower error.
  using InputGradients = VnniInt8Format<256>;
  using WeightGradients = VnniInt8Format<64>;  // Its depth is a batch's rows.
};

// Returns the number of groups in a block with this many values along the depth.
template <typename Format>
constexpr size_t count_groups(size_t depth) {
  return base::round_up(depth, Format::kGroupSize * Format::kLaneCount) / Format::kGroupSize;
}

enum class LeftLayout { kRowMajor, kGroupMajor };

constexpr size_t kLeftBlockWidth = 16;  // In rows.

// A word is one row's group, repeated to 32 bits.
template <typename Format, LeftLayout kLayout>
struct alignas(64) LeftBlock {
  static constexpr size_t kDepth = Format::kDepth;
  static constexpr size_t kWidth = kLeftBlockWidth;
  static constexpr size_t kGroupCount = count_groups<Format>(kDepth);
  static constexpr size_t kRowStride = kLayout == LeftLayout::kRowMajor ? kGroupCount : 1;
  static constexpr size_t kGroupStride = kLayout == LeftLayout::kRowMajor ? 1 : kWidth;

  float scales[kWidth];
  uint32_t words[kWidth * kGroupCount];
};

// Word i has the group of column i and, with two sums per word, that of column i + kWordCount in
// its upper half.
template <typename Format>
struct alignas(64) RightBlock {
  static constexpr size_t kDepth = Format::kDepth;
  static constexpr size_t kWordCount = Format::kVectorCount * Format::kLaneCount;
  static constexpr size_t kWidth = kWordCount * Format::kSumsPerWord;  // In columns.

  float scales[kWidth];               // For a sum in the top bits of a word.
  uint32_t initial_sums[kWordCount];  // They cancel kLeftOffset.
  uint32_t words[count_groups<Format>(kDepth)][kWordCount];
};

// One operand of a product. A panel is the blocks of Block::kWidth rows or columns.
template <typename Block>
class BlockMatrix {
 public:
  // Makes the depth 0.
  void reset(size_t width, size_t max_depth) {
    width_ = width;
    depth_ = 0;
    blocks_per_panel_ = (max_depth + Block::kDepth - 1) / Block::kDepth;
    blocks_.reset((width + Block::kWidth - 1) / Block::kWidth * blocks_per_panel_);
  }

  // Returns the previous depth, which must be a multiple of Block::kDepth.
  size_t extend_depth(size_t added_depth) {
    SPOTPS_CHECK(depth_ % Block::kDepth == 0 &&
                 depth_ + added_depth <= blocks_per_panel_ * Block::kDepth);
    return std::exchange(depth_, depth_ + added_depth);
  }

  size_t get_width() const { return width_; }
  size_t get_depth() const { return depth_; }

  // Returns the block with this row or column. The later blocks of its panel follow it.
  Block* find_block(size_t index, size_t depth) const {
    return &blocks_[index / Block::kWidth * blocks_per_panel_ + depth / Block::kDepth];
  }

 private:
  base::ScratchArray<Block> blocks_;
  size_t width_ = 0;
  size_t depth_ = 0;
  size_t blocks_per_panel_ = 0;
};

template <typename Format, LeftLayout kLayout>
using LeftMatrix = BlockMatrix<LeftBlock<Format, kLayout>>;
template <typename Format>
using RightMatrix = BlockMatrix<RightBlock<Format>>;

// These extend the depth of the last argument by that of matrix.

// matrix must not be transposed.
template <typename Format>
void append_left_blocks(MatrixView<float> matrix, LeftMatrix<Format, LeftLayout::kRowMajor>& left);

// matrix must be transposed. Rounds stochastically, so that values far below the largest of their
// vector still count on average. Advances random_state.
template <typename Format>
void append_left_blocks(MatrixView<float> matrix, uint64_t& random_state,
                        LeftMatrix<Format, LeftLayout::kGroupMajor>& left);

template <typename Format>
void append_right_blocks(MatrixView<float> matrix, RightMatrix<Format>& right);

}  // namespace spotps::models::dcn
