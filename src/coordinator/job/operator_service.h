#pragma once

#include "coordinator/callback_guard.h"
#include "coordinator/job/job_queue.h"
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

 private:
  void submit_job(net::ConnectionId connection, const pb::Message& request);
  void answer_queued_job(net::ConnectionId connection, const pb::Message& request);
  Status control_job(uint64_t job_id, const pb::ControlRequest& request);
  Status resume_job(const pb::ControlRequest& request);
  Status start_snapshot(const pb::SnapshotStarted& snapshot);
  void start_publishing();
  Status end_job(const pb::ControlRequest& request);
  void send_history(net::ConnectionId connection, const pb::Message& request);
  void read_history_page(net::ConnectionId connection, const pb::Message& reply,
                         uint64_t unit_index, base::TimePoint start_time);
  void send_history_page(net::ConnectionId connection, pb::Message reply, uint64_t first_unit_index,
                         pb::HistoryReply units);
  void reply_when_durable(net::ConnectionId connection, const pb::Message& request,
                          const Status& status);
  void send_reply(net::ConnectionId connection, const pb::Message& reply);

  CoordinatorContext& context_;
  LogWriter& log_;
  const Callbacks callbacks_;
  JobQueue queue_{context_.get_running_time()};
  CallbackGuard guard_;
};

}  // namespace spotps::coordinator
