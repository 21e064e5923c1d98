#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "protocol/row_layout.h"
#include "protocol/spec_version.h"
#include "protocol/update_rules.h"

namespace spotps::table {

// The arithmetic on one table's rows. Immutable and thread-safe. Results have the same bits on
// every instruction set and for every division of a slice into batches.
//
// Rows are get_layout().row_bytes long and aligned to value_bytes. Wire values may be unaligned.
// The caller prefetches the rows; batches of 32 to 256 rows amortize the call.
class RowKernel {
 public:
  virtual ~RowKernel() = default;

  const protocol::RowLayout& get_layout() const { return layout_; }

  // True if key's initial row is all zero bytes, so that initialize_row need not be called on
  // zeroed memory.
  virtual bool has_zero_initial_row(uint64_t key) const = 0;

  // Writes every byte of key's initial row, a function of (seed, table_index, key).
  virtual void initialize_row(uint64_t key, std::byte* row) const = 0;

  // Writes pull_bytes to wire_values for each of rows. Where rows[i] is nullptr it writes the
  // initial values of keys[i]. Requires keys.size() == rows.size().
  virtual void read_rows(std::span<const uint64_t> keys, std::span<const std::byte* const> rows,
                         std::byte* wire_values) const = 0;

  // Applies push_bytes of wire_values to each of rows, in order; a row may occur repeatedly.
  // Requires initialized rows, are_updates_finite(wire_values) and staleness_fraction in [0, 1].
  virtual void apply_updates(std::span<std::byte* const> rows, const std::byte* wire_values,
                             float staleness_fraction, uint8_t admission_epoch) const = 0;

  // Checks the pushed wire values of any number of keys. Always true for an int64 table.
  virtual bool are_updates_finite(std::span<const std::byte> wire_values) const = 0;

  // Checks the values and state of one whole, possibly unaligned, row of a load unit.
  virtual bool is_row_finite(const std::byte* row) const = 0;

 protected:
  explicit RowKernel(const protocol::RowLayout& layout) : layout_(layout) {}

 private:
  protocol::RowLayout layout_;
};

// Returns at least one group. Requires validate_table_spec(spec).
std::vector<protocol::ColumnGroupParameters> make_group_parameters(const pb::TableSpec& spec);

// Requires validate_table_spec(spec). table_index is its index in JobSpec.tables.
std::unique_ptr<RowKernel> make_row_kernel(const pb::TableSpec& spec, uint64_t seed,
                                           uint32_t table_index,
                                           uint32_t rule_version = protocol::kRuleVersion);

}  // namespace spotps::table
