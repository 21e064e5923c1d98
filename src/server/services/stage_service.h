#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <utility>

#include "server/replication/replica_set.h"
#include "server/replication/stage_admission.h"
#include "server/services/request.h"
#include "server/services/retained_pulls.h"

namespace spotps::server {

// Validates staged updates, writes each once it is admitted, and acknowledges it after its
// fdatasync.
class StageService {
 public:
  StageService(NodeContext& context, net::Transport& transport, ReplicaSet& replicas,
               RetainedPulls& retained_pulls, StageAdmission& admission, WriteAheadLog& wal);

  // Returns an error, without replying, if the request contradicts a pending one. Invalid contents
  // are refused later. Requires that the server's map is at least as new as the request's.
  Status handle_request(const Request& request);

  // Call it periodically.
  void run_maintenance();

  // Writes the waiting stages for which there is memory and disk space.
  void admit_stages();

  // Returns the size of the stages that wait for admission.
  uint64_t count_waiting_bytes() const;

 private:
  struct Requester {
    net::ConnectionId connection = 0;
    uint64_t request_id = 0;
  };
  using StageKey = std::pair<protocol::AttemptId, uint64_t>;  // With the map version.

  struct PendingStage {
    base::Buffer payload;  // As received. Empty if it omits keys and had to wait.
    bool omits_keys = false;
    absl::InlinedVector<Requester, 1> requesters;
    // Repeats with the omitted keys, which cannot be compared with payload.
    std::vector<Request> deferred_requests;
    int unwritten_part_count = 0;
  };

  struct OmittedKeys {
    std::vector<uint32_t> blocks;  // StageRequest.keyless_blocks.
    std::vector<protocol::Slice> pulled_slices;
  };

  struct ValidStage {
    base::Buffer payload;  // With all keys.
    std::shared_ptr<Stage> stage;
    StageCost cost;
  };

  static Result<ValidStage> decode_stage(base::Buffer payload, const OmittedKeys& omitted,
                                         const table::TableSchema& schema,
                                         const std::vector<protocol::ShardId>& expected_shards);
  // Returns the reply to a stage that no commit can use, or nullopt.
  std::optional<pb::StageReply::Outcome> find_obsolete_outcome(StageKey key) const;
  void start_validation(StageKey key, base::Buffer payload, OmittedKeys omitted);
  void write_stage(StageKey key, const ValidStage& valid);
  void finish_write(StageKey key, DurableStage part, StageCost cost);
  void finish_stage(StageKey key, Result<pb::StageReply::Outcome> outcome);
  void send_outcome(Requester requester, const Result<pb::StageReply::Outcome>& outcome);

  NodeContext& context_;
  net::Transport& transport_;
  ReplicaSet& replicas_;
  RetainedPulls& retained_pulls_;
  StageAdmission& admission_;
  WriteAheadLog& wal_;
  // Stages that are being validated, admitted or written. A repeat waits for the same write.
  absl::flat_hash_map<StageKey, PendingStage> pending_stages_;
  // All servers admit the oldest attempt first, so that it can commit and release its space.
  std::map<StageKey, ValidStage> waiting_stages_;
  // Stages that were acknowledged. A repeat follows a timeout, so writing one again would add load
  // to a saturated disk, and put its push behind later ones.
  absl::flat_hash_set<StageKey> durable_stages_;
};

}  // namespace spotps::server
