#pragma once

#include <string>

#include "client/operator_client.h"

namespace spotps::submit {

// Returns one line "partition, clock, attempt ID" for each committed unit of
// the sealed job, in log order. Returns kDataLoss unless there are expected_unit_count.
Result<std::string> fetch_commit_history(client::OperatorClient& client, uint64_t job_id,
                                         uint64_t expected_unit_count, base::Duration timeout);

}  // namespace spotps::submit
