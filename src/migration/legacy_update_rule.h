#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/update_rules.h"
#include "table/row_kernel.h"
#include "table/window_optimizer.h"

namespace spotps::migration {

// Removes the options of release 0.1.0's update rule. The stored rows do not depend on them.
void clear_legacy_options(pb::TableSpec& table);

// Removes the options that had another meaning under the update rule of release 0.1.0.
void remove_legacy_rate_settings(google::protobuf::Map<std::string, std::string>& settings);

// Applies one table's pushed rows with the same bits as releases 0.1.0 and 0.2.0. Immutable.
class LegacyUpdateRule {
 public:
  // table is table number table_index of job, as the earlier release defined it.
  LegacyUpdateRule(const pb::JobSpec& job, const pb::TableSpec& table, uint32_t table_index);

  const table::RowKernel& get_kernel() const { return *kernel_; }
  const std::optional<table::WindowOptimizer>& get_window_optimizer() const {
    return window_optimizer_;
  }
  size_t get_update_bytes() const;

  // Requires an initialized row, and get_update_bytes() at update.
  void apply_update(std::byte* row, const std::byte* update, float staleness_fraction) const;

 private:
  // Returns the number of pushed values between the columns' updates and the occurrence count.
  size_t count_extra_values() const;

  template <typename Updates>
  void apply_extended_update(std::byte* row, Updates updates, float staleness_fraction) const;
  template <typename Updates>
  void blend_row(float* row, Updates updates) const;
  template <typename Updates>
  void apply_gradients(float* row, Updates updates, float staleness_fraction) const;

  pb::TableSpec table_;
  std::unique_ptr<table::RowKernel> kernel_;
  std::optional<table::WindowOptimizer> window_optimizer_;
  std::vector<protocol::ColumnGroupParameters> groups_;
};

}  // namespace spotps::migration
