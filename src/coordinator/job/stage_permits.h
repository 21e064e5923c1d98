#pragma once

#include <absl/functional/function_ref.h>
#include <absl/types/span.h>

#include <map>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "protocol/identifiers.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

// A stage that one server has no memory to receive, although no other is being sent.
struct OversizedStage {
  protocol::ServerId server_id = 0;
  uint64_t payload_bytes = 0;
};

struct ReportedBudget {
  pb::StageBudget budget;
  protocol::LogIndex log_index = 0;  // The last that the server had received.
};

// Decides when computed updates may be sent, because a server allocates a payload as it arrives.
// Half of each server's budget is for updates that are small enough to need no permit. The others
// share the second half, oldest attempt first. One order for all servers prevents two attempts from
// each holding space that the other waits for. Performs no I/O. See journal/admission.md.
class StagePermits {
 public:
  // By server ID; nullopt if a server's budget is unknown. It then gets one permit at a time.
  void set_budgets(std::vector<std::optional<ReportedBudget>> budgets);

  // Returns WorkerUpdate.max_unannounced_stage_bytes if attempt_count attempts may push at once.
  uint64_t get_max_unannounced_bytes(size_t attempt_count) const;

  // A repeated request replaces the sizes, which depend on the shard map, or repeats the permit.
  // A push that needs one of unresponsive_ids gets no permit. One that it has ends its reservation
  // after a few seconds, because it must not block its own backup; until then it may just be slow.
  void handle_report(const pb::WorkerReport::Attempt& attempt,
                     absl::Span<const protocol::ServerId> unresponsive_ids, base::TimePoint now);

  // An ended attempt keeps its reservation until the servers have reported budgets from after
  // durable_index, which account for its stages.
  void end_attempts(absl::FunctionRef<bool(protocol::AttemptId)> has_ended,
                    protocol::LogIndex durable_index);

  void clear_attempts();

  // Returns the attempts that may now send their stages.
  std::vector<protocol::AttemptId> take_permits();

  // Both describe the last take_permits.
  size_t get_waiting_count() const { return requests_.size(); }
  std::optional<OversizedStage> get_oversized_stage() const { return oversized_stage_; }

  bool has_waiting_stage() const;

 private:
  using Sizes = std::vector<pb::StageSize>;

  struct Permit {
    Sizes sizes;
    bool is_reserved = true;
    std::optional<base::TimePoint> unanswered_since;
    std::optional<protocol::LogIndex> end_index;  // Precedes the record that decides its attempt.
  };

  bool is_in_budgets(const Permit& permit) const;
  bool has_space(const Sizes& sizes, const Sizes& reserved_sizes);

  std::vector<std::optional<ReportedBudget>> budgets_;
  uint64_t min_budget_bytes_ = UINT64_MAX;
  std::map<protocol::AttemptId, Sizes> requests_;
  std::map<protocol::AttemptId, Permit> permits_;
  std::optional<OversizedStage> oversized_stage_;
};

}  // namespace spotps::coordinator
