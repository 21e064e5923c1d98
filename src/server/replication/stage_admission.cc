#include "server/replication/stage_admission.h"

#include <algorithm>
#include <utility>

#include "base/saturating.h"
#include "server/storage/checkpoint_directory.h"
#include "table/row_table.h"

namespace spotps::server {
namespace {

// The recent cost falls by 1 / e over this many smaller stages.
constexpr uint64_t kDecayStageCount = 64;

// With the headers and padding of its two records, and the markers that may follow.
uint64_t get_wal_bytes(StageCost cost) { return cost.payload_bytes + 6 * base::kPageBytes; }

// A running scan keeps a second copy of each row that changes. A stage with
// restored keys exists beside the received one.
constexpr uint64_t kCopyCount = 2;

}  // namespace

StageCost compute_stage_cost(const Stage& stage, const table::TableSchema& schema) {
  StageCost cost{.payload_bytes = stage.byte_count};
  for (const protocol::Slice& slice : stage.slices) {
    for (const protocol::Block& block : slice.blocks) {
      const size_t row_bytes = schema.get_kernel(block.table).get_layout().server_row_bytes;
      cost.growth_bytes += block.key_count * table::RowTable::estimate_row_memory(row_bytes);
    }
  }
  return cost;
}

std::shared_ptr<void> StageAdmission::try_admit_stage(StageCost cost) {
  recent_cost_ = {std::max(recent_cost_.payload_bytes, cost.payload_bytes),
                  std::max(recent_cost_.growth_bytes, cost.growth_bytes)};
  // The last measurement of the memory may lack the payloads, unless they are older than it.
  const bool are_payloads_measured = get_wait_duration() >= 2 * rpc::kHeartbeatInterval;
  if (!memory_.can_allocate(
          (are_payloads_measured ? 0 : reserved_->payload_bytes + cost.payload_bytes) +
          kCopyCount * (reserved_->growth_bytes + cost.growth_bytes))) {
    return start_wait(kMemoryResource);
  }
  if (!disk_.try_start_wal_write(get_wal_bytes(cost), add_padding(cost.growth_bytes)))
    return start_wait(kDiskResource);
  end_wait();
  recent_cost_.payload_bytes -= recent_cost_.payload_bytes / kDecayStageCount;
  recent_cost_.growth_bytes -= recent_cost_.growth_bytes / kDecayStageCount;
  reserved_->payload_bytes += cost.payload_bytes;
  reserved_->growth_bytes += cost.growth_bytes;
  return {reserved_.get(), [reserved = reserved_, cost](void*) {
            reserved->payload_bytes -= cost.payload_bytes;
            reserved->growth_bytes -= cost.growth_bytes;
          }};
}

uint64_t StageAdmission::add_padding(uint64_t row_bytes) const {
  return add_chunk_padding(row_bytes, context_.get_options().scan_chunk_bytes);
}

std::shared_ptr<void> StageAdmission::start_wait(std::string_view resource) {
  if (std::exchange(awaited_resource_, resource).empty()) wait_start_time_ = context_.now();
  return nullptr;
}

void StageAdmission::finish_write(StageCost cost) { disk_.finish_wal_write(get_wal_bytes(cost)); }

base::Duration StageAdmission::get_wait_duration() const {
  return awaited_resource_.empty() ? base::Duration() : context_.now() - wait_start_time_;
}

uint64_t StageAdmission::estimate_attempt_bytes() const {
  return kCopyCount * (recent_cost_.payload_bytes + recent_cost_.growth_bytes);
}

pb::StageBudget StageAdmission::get_budget(uint64_t wal_bytes) const {
  pb::StageBudget budget;
  // The last measurement may lack the admitted payloads, and lacks the rows that they will add.
  const uint64_t reserved_bytes = reserved_->payload_bytes + reserved_->growth_bytes;
  budget.set_payload_bytes(
      base::subtract_saturating(memory_.get_grantable_buffer_bytes(), reserved_bytes) / kCopyCount);
  budget.set_total_bytes(std::min(memory_.get_grantable_bytes() / kCopyCount, wal_bytes));
  budget.set_has_waiting_stage(!awaited_resource_.empty());
  return budget;
}

}  // namespace spotps::server
