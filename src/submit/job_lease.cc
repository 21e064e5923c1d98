#include "submit/job_lease.h"

#include "base/hash.h"
#include "rpc/timing.h"
#include "submit/job_command.h"
#include "submit/job_errors.h"

namespace spotps::submit {
namespace {

constexpr base::Duration kLeaseRequestInterval = std::chrono::milliseconds(250);

pb::Message make_lease_request(const RunOptions& options, const pb::JobSpec& spec) {
  pb::Message request;
  request.set_job_id(spec.job_id());
  pb::LeaseRequest& lease = *request.mutable_lease_request();
  lease.set_output_hash(base::hash_bytes(normalize_location(options.get_output_location())));
  lease.set_is_own_command(options.owns_cluster ||
                           spec.command_fingerprint() ==
                               options.command_identity.command_fingerprint);
  return request;
}

}  // namespace

Status wait_for_job_lease(const RunOptions& options, client::OperatorClient& client,
                          const pb::JobSpec& spec, base::Duration request_timeout) {
  if (options.owns_cluster) return {};
  pb::Message request = make_lease_request(options, spec);
  request.mutable_lease_request()->clear_is_own_command();
  const base::TimePoint deadline = std::chrono::steady_clock::now() + rpc::kJobLeaseDuration;
  uint64_t previous_renewal_count = UINT64_MAX;
  while (true) {
    ASSIGN_OR_RETURN(const pb::Message reply,
                     client.call_coordinator(request, pb::Message::kLeaseReply, request_timeout));
    const pb::LeaseReply& lease = reply.lease_reply();
    if (lease.is_granted()) return {};
    if (lease.phase() == pb::PHASE_EXPORTED) {
      return make_error(kOtherJobUnfinished, "a command with another --output has exported job {}",
                        spec.job_id());
    }
    // A failover extends the lease of a lost submitter, so only a renewal shows that it runs.
    if (lease.renewal_count() > previous_renewal_count &&
        std::chrono::steady_clock::now() > deadline) {
      return make_error(kOtherJobUnfinished,
                        "a command with another --output is attached to job {}; wait for its end, "
                        "or stop it and repeat this command",
                        spec.job_id());
    }
    previous_renewal_count = lease.renewal_count();
    RETURN_IF_ERROR(client.sleep_for(kLeaseRequestInterval));
  }
}

Status acquire_job_lease(const RunOptions& options, client::OperatorClient& client,
                         const pb::JobSpec& spec) {
  if (make_lease_request(options, spec).lease_request().is_own_command()) return {};
  return wait_for_job_lease(options, client, spec, options.outage_timeout);
}

Status renew_job_lease(const RunOptions& options, const pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  const pb::Message request = make_lease_request(options, spec);
  while (true) {
    // The command's other requests report an outage.
    static_cast<void>(
        client->call_coordinator(request, pb::Message::kLeaseReply, rpc::kWarningInterval));
    RETURN_IF_ERROR(client->sleep_for(kLeaseRequestInterval));
  }
}

}  // namespace spotps::submit
