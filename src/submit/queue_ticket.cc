#include "submit/queue_ticket.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "base/text_format.h"
#include "object_store/byte_source.h"
#include "protocol/job_state.h"
#include "protocol/messaging.h"
#include "rpc/timing.h"

namespace spotps::submit {
namespace {

constexpr base::Duration kPollInterval = std::chrono::milliseconds(250);
// A job becomes the command's own once a changed input file is restored. A check may hash the
// input.
constexpr base::Duration kMinCheckInterval = std::chrono::seconds(1);
constexpr base::Duration kMaxCheckInterval = std::chrono::seconds(60);

}  // namespace

QueueTicket::QueueTicket(const SubmitterOptions& options)
    : options_(options), task_(options, std::bind_front(&QueueTicket::renew_position, this)) {}

Status QueueTicket::wait_for_turn(absl::FunctionRef<bool(const pb::JobReply&)> may_resume) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options_.cluster, options_.stop_token));
  uint64_t other_job_id = 0;
  base::Duration check_interval = kMinCheckInterval;
  base::TimePoint next_check_time;
  uint32_t logged_position = 0;
  while (true) {
    // A job leaves the queue after its submission, so this order cannot miss it in both.
    const uint32_t position = position_;
    ASSIGN_OR_RETURN(const pb::JobReply job, client->fetch_job(0, options_.outage_timeout));
    if (task_.has_value()) return task_.take_value();
    const bool is_idle = !protocol::is_unfinished(job.phase());
    if (is_idle && position == 1) return {};
    const bool is_new_job = std::exchange(other_job_id, job.spec().job_id()) != job.spec().job_id();
    if (!is_idle && (is_new_job || std::chrono::steady_clock::now() >= next_check_time)) {
      if (may_resume(job)) return {};
      check_interval =
          is_new_job ? kMinCheckInterval : std::min(2 * check_interval, kMaxCheckInterval);
      next_check_time = std::chrono::steady_clock::now() + check_interval;
    }
    if (position != 0 && std::exchange(logged_position, position) != position) {
      spdlog::info("waiting for the cluster, at position {} of the queue", position);
    }
    RETURN_IF_ERROR(client->sleep_for(kPollInterval));
  }
}

Status QueueTicket::renew_position(const SubmitterOptions& options) {
  // It has no stop token, because it must still send the last request after the stop.
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(options.cluster));
  pb::Message request;
  pb::QueuedJob& job = *request.mutable_job_request()->mutable_queued_job();
  job.set_ticket(base::generate_system_random());
  job.set_output(protocol::sanitize_failure_reason(
      base::escape_for_terminal(object_store::redact_location(options.get_output_location()))));
  while (true) {
    const bool leaves_queue = options.stop_token.stop_requested();
    request.mutable_job_request()->set_leaves_queue(leaves_queue);
    job.set_waited_seconds(base::to_seconds(std::chrono::steady_clock::now() - options.start_time));
    const auto reply =
        client->call_coordinator(request, pb::Message::kJobReply, rpc::kReplyTimeout);
    if (leaves_queue) return {ErrorCode::kAborted, "interrupted"};
    if (reply.status().code() == ErrorCode::kPermissionDenied) return reply.status();
    position_ = reply.ok() ? reply->job_reply().queue_position() : 0;
    RETURN_IF_ERROR(client->sleep_for(kPollInterval));
  }
}

}  // namespace spotps::submit
