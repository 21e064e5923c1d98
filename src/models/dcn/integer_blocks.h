#pragma once

// Matrices as blocks of integers, in the layout that integer_product.h multiplies.
//
// The depth of a product is the dimension that it sums over. Along the depth, each row of the left
// matrix and each column of the right one is cut into vectors of at most kDepth values, each with
// its own scale. The scale bounds the vector's Euclidean norm, so by the Cauchy-Schwarz inequality
// no dot product overflows. A vector with a value that is not finite gets such a scale.
//
// The instructions add two products at once. In a vector of 2n values, i is paired with i + n.

#include <algorithm>
#include <cstdint>

#include "base/aligned_buffer.h"
#include "base/errors.h"
#include "base/scratch_array.h"
#include "models/dcn/matrix_product.h"

namespace spotps::models::dcn {

// 16-bit values with 32-bit sums. A product's relative error is about 2e-4.
struct Int16Format {
  static constexpr size_t kDepth = 256;
  static constexpr size_t kSumsPerWord = 1;
  static constexpr float kMaxLeftValue = 32000;
  static constexpr float kMaxRightValue = 32000;
  static constexpr float kMaxNorm = 46000;
};

// 8-bit values with 16-bit sums, which are twice as fast. A product's relative error is about 2%.
struct Int8Format {
  static constexpr size_t kDepth = 64;
  static constexpr size_t kSumsPerWord = 2;
  // vpmaddubsw needs unsigned left values, and saturates the sum of two products.
  static constexpr uint32_t kLeftOffset = 128;
  static constexpr float kMaxLeftValue = 126;
  static constexpr float kMaxRightValue = 63;
  static constexpr float kMaxNorm = 174;  // Rounding adds at most 8 on the left and 4 on the right.
};

constexpr size_t kBlockWordCount = 16;  // For each pair of a block.

// Returns the number of pairs in a block with this many values along the depth.
constexpr size_t count_pairs(size_t depth) { return base::round_up(depth, 16) / 2; }

enum class LeftLayout { kRowMajor, kPairMajor };

// A word is one row's pair, repeated to 32 bits.
template <typename Format, LeftLayout kLayout>
struct alignas(64) LeftBlock {
  static constexpr size_t kDepth = Format::kDepth;
  static constexpr size_t kWidth = kBlockWordCount;  // In rows.
  static constexpr size_t kRowStride = kLayout == LeftLayout::kRowMajor ? kDepth / 2 : 1;
  static constexpr size_t kPairStride = kLayout == LeftLayout::kRowMajor ? 1 : kWidth;

  float scales[kWidth];
  uint32_t words[kWidth * kDepth / 2];
};

// Word i has the pair of column i and, with 8 bits, that of column i + 16 in its upper half.
template <typename Format>
struct alignas(64) RightBlock {
  static constexpr size_t kDepth = Format::kDepth;
  static constexpr size_t kWidth = kBlockWordCount * Format::kSumsPerWord;  // In columns.

  float scales[kWidth];                    // For a sum in the top bits of a word.
  uint32_t initial_sums[kBlockWordCount];  // They cancel kLeftOffset.
  uint32_t words[kDepth / 2][kBlockWordCount];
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
                        LeftMatrix<Format, LeftLayout::kPairMajor>& left);

template <typename Format>
void append_right_blocks(MatrixView<float> matrix, RightMatrix<Format>& right);

}  // namespace spotps::models::dcn
