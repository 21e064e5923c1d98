#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "client/coordinator_link.h"
#include "client/server_channels.h"
#include "client/shard_read.h"
#include "protocol/slice.h"
#include "spotps/unit.h"

namespace spotps::client {

// Of all of a worker's pushes: kStaging if any is staging.
enum class PushPhase { kNone, kStaging, kCommitting };

// Takes each push through stage and commit, across map changes and coordinator failovers.
//
// A push restages only after the coordinator has answered STALE_MAP, so no commit request of a
// staging push can still succeed.
class PushTracker {
 public:
  // log_index is set with kSaved. An error is a server's refusal; the push is then never applied.
  using OutcomeHandler =
      absl::AnyInvocable<void(protocol::AttemptId attempt_id, const Result<PushOutcome>& outcome,
                              protocol::LogIndex log_index)>;

  PushTracker(base::Executor& executor, ServerChannels& channels, CoordinatorLink& link,
              OutcomeHandler outcome_handler);

  // slices has one checksummed slice for each shard. The map_version of commit is ignored.
  void start_push(pb::CommitRequest commit, std::vector<base::Buffer> slices,
                  std::vector<RetainedRead> retained_reads, bool is_revoked);

  // Stops staging the attempt. Ignores one that is not being pushed.
  void revoke_push(protocol::AttemptId attempt_id);

  // Restages the pushes that are staging under an older map.
  void handle_map_change();
  void handle_commit_reply(RequestId request_id, const pb::CommitReply& reply);

  // Repeats the commit requests that have been unanswered for at least min_age.
  void repeat_commits(base::Duration min_age);

  // Ends every push: as kUnknown if its commit may have been accepted, else as kRejected.
  void abort_pushes();

  bool has_pushes() const { return !pushes_.empty(); }

  // handler is called synchronously when the PushPhase changes.
  void set_phase_handler(std::function<void(PushPhase)> handler) {
    phase_handler_ = std::move(handler);
  }

  // handler is called when all servers have acknowledged an attempt's stage.
  void set_staged_handler(std::function<void(protocol::AttemptId)> handler) {
    staged_handler_ = std::move(handler);
  }

 private:
  struct Push {
    pb::CommitRequest commit;
    std::vector<base::Buffer> slices;
    std::vector<RetainedRead> retained_reads;  // For the first stage only.
    bool is_revoked = false;
    // The servers that have not acknowledged the stage under commit.map_version.
    std::map<protocol::ServerId, RequestId> stage_requests;
    RequestId commit_request_id = 0;  // 0 while staging.
    base::TimePoint commit_time;
  };

  using Stage = protocol::AbridgedPayload;  // One server's part of a push.

  void stage_push(Push& push);
  void send_stage(Push& push, protocol::ServerId server_id, Stage stage, uint32_t retry_count);
  void handle_stage_reply(protocol::AttemptId attempt_id, protocol::ServerId server_id,
                          uint32_t retry_count, const Status& status, const pb::StageReply& reply);
  std::vector<Stage> group_slices_by_server(const Push& push) const;
  void cancel_stages(Push& push);
  void start_commit(Push& push);
  void send_commit(Push& push);
  void finish_push(protocol::AttemptId attempt_id, const Result<PushOutcome>& outcome,
                   protocol::LogIndex log_index = 0);
  bool has_newer_map(const Push& push) const;
  void notify_phase();

  base::Executor& executor_;
  ServerChannels& channels_;
  CoordinatorLink& link_;
  OutcomeHandler outcome_handler_;
  std::function<void(PushPhase)> phase_handler_;
  std::function<void(protocol::AttemptId)> staged_handler_;
  PushPhase phase_ = PushPhase::kNone;
  std::map<protocol::AttemptId, Push> pushes_;
  RequestId next_commit_request_id_ = 1;
};

}  // namespace spotps::client
