#pragma once

#include <string>

#include "client/operator_client.h"

namespace spotps::submit {

// Durably replaces path with one line "partition, clock, attempt ID" for each committed unit of
// the sealed job, in log order. Returns kDataLoss unless there are expected_unit_count.
Status write_commit_history(client::OperatorClient& client, uint64_t job_id,
                            uint64_t expected_unit_count, base::Duration timeout,
                            const std::string& path);

}  // namespace spotps::submit
