#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/identifiers.h"
#include "protocol/job.pb.h"
#include "protocol/row_layout.h"
#include "protocol/window_state.h"

namespace spotps::table {

// Muon and Adam on one table's rows. A push only adds to a row's gradient sum; the values change
// when the window closes. All state is in the rows, and results have the same bits on every
// instruction set. Immutable and thread-safe. See journal/dense-optimizer.md.
class WindowOptimizer {
 public:
  // Requires a valid table with a windowed optimizer.
  WindowOptimizer(const pb::JobSpec& job, const pb::TableSpec& table);

  // Adds one key's pushed wire values to its row.
  void add_gradient(std::byte* row, const std::byte* wire_values) const;
  void add_quantized_gradient(std::byte* row, const protocol::Block& block, size_t key_index) const;

  // Closes the row's window. A matrix, or its bias or its other columns, whose gradient sum is zero
  // stays as it is, with its momentum. reported_example_count is the job's total, as extrapolated
  // from its commits so far, or 0 if they report none.
  void take_step(std::byte* row, int64_t previous_window_number, int64_t window_number,
                 double reported_example_count = 0) const;

 private:
  std::span<float> get_gradient_sums(std::byte* row) const;
  // Returns one window's share of the examples of this job and all earlier ones.
  double compute_window_fraction(double reported_example_count) const;

  protocol::RowLayout layout_;
  uint32_t rule_version_;
  pb::OptimizerKind optimizer_;
  float learning_rate_;
  float weight_decay_;
  int64_t window_count_;
  double estimated_example_count_;  // 0 in a job without input.
  double initial_example_count_;
};

}  // namespace spotps::table
