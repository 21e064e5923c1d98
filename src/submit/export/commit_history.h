#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "client/operator_client.h"
#include "protocol/identifiers.h"
#include "protocol/interval_set.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Calls visit for each committed unit of clocks >= 0, in log order, and returns their number.
// Omits restored units. Stops after the page that exceeds max_unit_count.
Result<uint64_t> visit_commit_history(
    client::OperatorClient& client, uint64_t job_id, uint64_t max_unit_count,
    base::Duration timeout, absl::FunctionRef<void(protocol::UnitId, protocol::AttemptId)> visit);

// Checks that a history has every unit exactly once, from the job's specification alone.
class HistoryChecker {
 public:
  explicit HistoryChecker(const pb::JobSpec& spec)
      : partition_count_(spec.partition_count()), clock_count_(spec.clock_count()) {}

  void add_unit(protocol::UnitId unit);
  const protocol::IntervalSet& get_unit_numbers() const { return unit_numbers_; }

  // Returns kDataLoss if a unit was repeated or unknown, or is missing and must_be_complete is set.
  Status check_units(bool must_be_complete) const;

 private:
  const uint64_t partition_count_;
  const protocol::Clock clock_count_;
  protocol::IntervalSet unit_numbers_;
  uint64_t unit_count_ = 0;
  Status error_;
};

// Returns one line "partition, clock, attempt ID" for each of the job's first unit_count committed
// units, in log order. Those of restored units come from a snapshot. Returns kDataLoss unless they
// pass HistoryChecker.
Result<std::string> fetch_commit_history(const SubmitterOptions& options,
                                         client::OperatorClient& client, const pb::JobSpec& spec,
                                         uint64_t unit_count, bool must_be_complete);

// Returns clock * partition_count + partition of each line of fetch_commit_history, or kDataLoss.
Result<protocol::IntervalSet> parse_commit_history(const pb::JobSpec& spec, std::string_view text);

}  // namespace spotps::submit
