#pragma once

#include "client/operator_client.h"

namespace spotps::submit {

// Returns the converted form of requested_spec, with an unpacked workload. requested_spec is the
// spec that an earlier release made for the unfinished job, with the command's revisions. The
// cluster may have converted it already. May replace job with a later reply.
Result<pb::JobSpec> upgrade_resumed_spec(const pb::JobSpec& requested_spec,
                                         client::OperatorClient& client, base::Duration timeout,
                                         pb::JobReply& job);

}  // namespace spotps::submit
