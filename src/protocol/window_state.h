#pragma once

// The stored state of a row whose optimizer is windowed. It follows the values, as float32:
//
//   kMaxRowMatrixCount RowMatrix descriptors
//   the sum of the open window's gradients, and the momentum: `dimension` values each
//   adam only: `dimension` second moments, and 1 - beta^step_count for each of its two betas.
//     That count is the row's, and serves a row without descriptors or of rule_version 2 or less.

#include <cstdint>

#include "protocol/table.pb.h"

namespace spotps::protocol {

constexpr uint32_t kMaxRowMatrixCount = 8;

// Muon adds a window's pushes to a matrix with this step_scale, so its workers choose the steps.
constexpr float kAdditiveStepScale = -1;

// A row's values are consecutive row-major matrices. The list ends at the first descriptor whose
// shape is empty or does not fit. A row without descriptors is one vector with scales of 1 and
// no bias.
struct RowMatrix {
  float row_count = 0;
  float column_count = 0;
  // Multiplies muon's learning rate. adam replaces it with the sign bit, a zero bit, and 15 bits
  // each for the step counts of the weights and of the bias.
  float step_scale = 0;
  // Its magnitude multiplies muon's weight_decay. If it is positive, the last column is a bias: a
  // parameter of its own, which may be frozen while the other columns are trained, or the reverse.
  float decay_scale = 0;
};

constexpr uint32_t kRowMatrixValueCount = kMaxRowMatrixCount * sizeof(RowMatrix) / sizeof(float);

constexpr bool is_windowed(pb::OptimizerKind optimizer) {
  return optimizer == pb::OPTIMIZER_MUON || optimizer == pb::OPTIMIZER_ADAM ||
         optimizer == pb::OPTIMIZER_WINDOWED_ADD;
}

constexpr uint32_t count_window_state_values(pb::OptimizerKind optimizer, uint32_t dimension) {
  return kRowMatrixValueCount + 2 * dimension +
         (optimizer == pb::OPTIMIZER_ADAM ? dimension + 2 : 0);
}

// A built-in model's dense rows have the keys from 0, and those of spotps.torch.Dense from this.
constexpr uint64_t kFirstCustomDenseKey = uint64_t{1} << 32;

// The fewest windows for which muon's learning rate is meant. A job with input has at least this
// many, and a shorter job without input takes steps of the same size.
constexpr int64_t kMinWindowCount = 250;

}  // namespace spotps::protocol
