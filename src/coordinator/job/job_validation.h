#pragma once

#include "base/errors.h"
#include "protocol/messages.pb.h"

// The limits that keep the job's state within one etcd transaction. Each function returns
// kInvalidArgument, naming the field and its value.

namespace spotps::coordinator {

constexpr size_t kMaxJobSpecBytes = size_t{768} << 10;

Status validate_job_spec(const pb::JobSpec& spec);

// For a new job only: an earlier release's job may exceed these limits. Requires a valid spec.
Status validate_history_size(const pb::JobSpec& spec);

// map is the shard map that the server would join.
Status validate_server_hello(const pb::ServerHello& hello, const pb::ShardMap& map);

}  // namespace spotps::coordinator
