#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "client/key_slices.h"
#include "spotps/unit.h"

namespace spotps::client {

// The operations of a unit that only the library's own models use.
struct EncodedAccess {
  // Unit::pull and Unit::update_pulled for a caller that has already encoded its keys, and that
  // reads and writes its rows in wire format.
  static Result<PulledValues> pull(Unit& unit, const KeySlices& keys);

  // slices is a result of KeySlices::encode_writes.
  static Status update(Unit& unit, TableId table, std::vector<base::Buffer> slices);

  // See UpdateBatch::check_updates.
  static Status check_update(const Unit& unit, TableId table, size_t key_count,
                             std::span<const float> values, uint32_t bit_count);

  // Lets the unit's later pulls and updates convert quantized rows on these threads, which must
  // outlive those calls and the waits for the pulls.
  static void set_parallelism(Unit& unit, base::Parallelism parallelism);

  // See UpdateBatch::add_value_assignments.
  static Status assign_values(Unit& unit, TableId table, std::span<const uint64_t> keys,
                              std::span<const float> values);

  // See UpdateBatch::add_initial_rows.
  static Status initialize_rows(Unit& unit, TableId table, std::span<const uint64_t> keys,
                                std::span<const float> prefixes);

  // See UpdateBatch::add_renewals. If counts is empty, keys are counted as in Unit::update.
  static Status renew_rows(Unit& unit, TableId table, std::span<const uint64_t> keys,
                           std::span<const float> counts);

  // Whether set_predictions would measure any row. See protocol::is_quality_sampled.
  static bool is_quality_sampled(const Unit& unit);

  // Reports the predictions of binary labels: all of a validation unit, and the sampled units'
  // shares of a training run. Each row has label_count labels, and get_probability takes an index
  // of labels. weights may be empty.
  static void set_predictions(Unit& unit, absl::FunctionRef<float(size_t)> get_probability,
                              std::span<const float> labels, std::span<const float> weights,
                              size_t label_count);

  // See WorkerSession::require_observed_commits.
  static void require_observed_commits(const Unit& unit);
};

}  // namespace spotps::client
