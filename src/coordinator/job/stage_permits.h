#pragma once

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

// Decides when computed updates may be sent, because a server allocates a payload as it arrives.
// Half of each server's budget is for updates that are small enough to need no permit. The others
// share the second half, oldest attempt first. One order for all servers prevents two attempts from
// each holding space that the other waits for. Performs no I/O. See journal/admission.md.
class StagePermits {
 public:
  // By server ID; nullopt if a server's budget is unknown, which limits nothing.
  void set_budgets(std::vector<std::optional<pb::StageBudget>> budgets);

  // Returns WorkerUpdate.max_unannounced_stage_bytes if attempt_count attempts may push at once.
  uint64_t get_max_unannounced_bytes(size_t attempt_count) const;

  // A repeated request replaces the sizes, which depend on the shard map, or repeats the permit.
  void add_request(protocol::AttemptId attempt_id,
                   const google::protobuf::RepeatedPtrField<pb::StageSize>& sizes);

  // Forgets the attempts for which has_ended returns true.
  template <typename Predicate>
  void remove_attempts(Predicate has_ended) {
    const auto matches = [&](const auto& entry) { return has_ended(entry.first); };
    std::erase_if(requests_, matches);
    std::erase_if(permits_, matches);
    if (requests_.empty()) oversized_stage_.reset();
  }

  // Returns the attempts that may now send their stages.
  std::vector<protocol::AttemptId> take_permits(base::TimePoint now);

  // Both describe the last take_permits.
  size_t get_waiting_count() const { return requests_.size(); }
  std::optional<OversizedStage> get_oversized_stage() const { return oversized_stage_; }

  bool has_waiting_stage() const;

 private:
  using Sizes = std::vector<pb::StageSize>;

  struct Permit {
    Sizes sizes;
    base::TimePoint start_time;
  };

  bool has_space(const Sizes& sizes, const Sizes& reserved_sizes);

  std::vector<std::optional<pb::StageBudget>> budgets_;
  uint64_t min_budget_bytes_ = UINT64_MAX;
  std::map<protocol::AttemptId, Sizes> requests_;
  std::map<protocol::AttemptId, Permit> permits_;
  std::optional<OversizedStage> oversized_stage_;
};

}  // namespace spotps::coordinator
