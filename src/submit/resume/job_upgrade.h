#pragma once

#include "client/operator_client.h"
#include "protocol/interval_set.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// As migration::convert_job_spec. A new update rule is tuned on a sample of the input, which
// may fail if is_sealed.
Result<pb::JobSpec> upgrade_spec(const SubmitterOptions& options, const pb::JobSpec& legacy_spec,
                                 const protocol::IntervalSet& committed_units, bool is_sealed);

// Returns the converted form of requested_spec, with an unpacked workload. requested_spec is the
// spec that an earlier release made for the unfinished job, with the command's revisions. The
// cluster may have converted it already. May replace job with a later reply.
Result<pb::JobSpec> upgrade_resumed_spec(const SubmitterOptions& options,
                                         const pb::JobSpec& requested_spec,
                                         client::OperatorClient& client, pb::JobReply& job);

}  // namespace spotps::submit
