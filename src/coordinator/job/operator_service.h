#pragma once

#include <optional>

#include "coordinator/callback_guard.h"
#include "coordinator/log/log_writer.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

// Answers the submitter and the operator's commands.
class OperatorService {
 public:
  struct Callbacks {
    std::function<pb::JobStatus(bool detailed)> get_status;
    // Called only while the job is open.
    std::function<Status(const std::string& name)> drain_server;
  };

  OperatorService(CoordinatorContext& context, LogWriter& log, Callbacks callbacks)
      : context_(context), log_(log), callbacks_(std::move(callbacks)) {}

  // Requires that request is a SubmitRequest, or that its job_id is 0 or the durable job's.
  void handle_request(net::ConnectionId connection, const pb::Message& request);
  void handle_close(net::ConnectionId connection);

  // Returns whether the submitter has been told the job's outcome, and has since disconnected or
  // has had the time to ask again.
  bool is_submitter_informed() const;

 private:
  void submit_job(net::ConnectionId connection, const pb::Message& request);
  Status control_job(uint64_t job_id, const pb::ControlRequest& request);
  Status resume_job(const pb::ControlRequest& request);
  Status end_job(const pb::ControlRequest& request);
  void send_history(net::ConnectionId connection, const pb::Message& request);
  void send_history_page(net::ConnectionId connection, pb::Message reply, uint64_t first_unit_index,
                         pb::HistoryReply units);
  void reply_when_durable(net::ConnectionId connection, const pb::Message& request,
                          const Status& status);
  void record_outcome_sent(net::ConnectionId connection);
  void send_reply(net::ConnectionId connection, const pb::Message& reply);

  CoordinatorContext& context_;
  LogWriter& log_;
  const Callbacks callbacks_;
  net::ConnectionId submitter_connection_ = 0;
  std::optional<base::TimePoint> outcome_time_;
  CallbackGuard guard_;
};

}  // namespace spotps::coordinator
