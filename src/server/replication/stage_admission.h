#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "protocol/messages.pb.h"
#include "server/replication/memory_budget.h"
#include "server/replication/staged_updates.h"
#include "server/storage/disk_budget.h"
#include "table/table_schema.h"

namespace spotps::server {

// The values of pb::ServerResources::exhausted_resource and scarce_resource.
constexpr std::string_view kMemoryResource = "memory";
constexpr std::string_view kDiskResource = "disk space";

// The most that one stage can take.
struct StageCost {
  uint64_t payload_bytes = 0;
  uint64_t growth_bytes = 0;  // Of the rows, if every key is new.
};

StageCost compute_stage_cost(const Stage& stage, const table::TableSchema& schema);

// Reserves the memory and disk space of a stage before it is written, because a committed stage
// cannot be refused. It also tells how much fits at once, so that the coordinator delays
// pushes before any stage has to wait. See journal/admission.md.
class StageAdmission {
 public:
  StageAdmission(NodeContext& context, MemoryBudget& memory, DiskBudget& disk)
      : context_(context), memory_(memory), disk_(disk) {}

  // Returns a reservation, which lasts until any thread destroys it, or null. In that case the
  // stage counts as waiting until the next admission or end_wait.
  std::shared_ptr<void> try_admit_stage(StageCost cost);
  void end_wait() { awaited_resource_ = {}; }
  // Call it once an admitted stage is in the WAL.
  void finish_write(StageCost cost);

  // Empty unless a stage waits.
  std::string_view get_awaited_resource() const { return awaited_resource_; }
  // Returns for how long no stage has been admitted although one waits.
  base::Duration get_wait_duration() const;

  // Returns what the admitted stages that are not applied yet may add to the checkpoints.
  uint64_t get_reserved_disk_bytes() const { return add_padding(reserved_->growth_bytes); }

  // Returns the memory that one attempt like the largest recent ones takes.
  uint64_t estimate_attempt_bytes() const;

  // What the rows of the admitted stages may add.
  uint64_t get_reserved_growth_bytes() const { return reserved_->growth_bytes; }
  // Returns the stages that fit into the free memory and into wal_bytes.
  pb::StageBudget get_budget(uint64_t wal_bytes) const;

 private:
  struct ReservedBytes {
    std::atomic<uint64_t> payload_bytes = 0;
    std::atomic<uint64_t> growth_bytes = 0;
  };

  uint64_t add_padding(uint64_t row_bytes) const;
  std::shared_ptr<void> start_wait(std::string_view resource);

  NodeContext& context_;
  MemoryBudget& memory_;
  DiskBudget& disk_;
  const std::shared_ptr<ReservedBytes> reserved_ = std::make_shared<ReservedBytes>();
  StageCost recent_cost_;  // A maximum that decays with each admission.
  std::string_view awaited_resource_;
  base::TimePoint wait_start_time_;
};

}  // namespace spotps::server
