#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "client/operator_client.h"
#include "protocol/identifiers.h"

namespace spotps::submit {

// Calls visit for each committed unit of clocks >= 0, in log order, and returns their number. Stops
// after the page that exceeds max_unit_count.
Result<uint64_t> visit_commit_history(
    client::OperatorClient& client, uint64_t job_id, uint64_t max_unit_count,
    base::Duration timeout, absl::FunctionRef<void(protocol::UnitId, protocol::AttemptId)> visit);

// Returns one line "partition, clock, attempt ID" for each committed unit of
// the sealed job, in log order. Returns kDataLoss unless there are expected_unit_count.
Result<std::string> fetch_commit_history(client::OperatorClient& client, uint64_t job_id,
                                         uint64_t expected_unit_count, base::Duration timeout);

}  // namespace spotps::submit
