#pragma once

#include <atomic>
#include <optional>

#include "server/node_context.h"
#include "table/memory_pool.h"

namespace spotps::server {

// Limits the pull replies that are allocated between two measurements of the memory. Thread-safe.
class ReplyBudget {
 public:
  void reset(uint64_t limit_bytes, uint64_t max_first_bytes) {
    limit_bytes_ = limit_bytes;
    max_first_bytes_ = max_first_bytes;
    used_bytes_ = 0;
  }

  // The first reply after a reset may exceed limit_bytes, up to max_first_bytes.
  bool has_space(uint64_t byte_count) const { return has_space(used_bytes_, byte_count); }
  bool try_allocate(uint64_t byte_count);

 private:
  bool has_space(uint64_t used_bytes, uint64_t byte_count) const {
    return (used_bytes == 0 && byte_count <= max_first_bytes_) ||
           used_bytes + byte_count <= limit_bytes_;
  }

  std::atomic<uint64_t> limit_bytes_ = INT64_MAX;
  std::atomic<uint64_t> max_first_bytes_ = INT64_MAX;
  std::atomic<uint64_t> used_bytes_ = 0;
};

// Tracks how much memory is left for rows, and keeps the pool's spare slabs within it. A part of
// the process's memory is reserved for the work that is already granted when the rest runs out.
class MemoryBudget {
 public:
  MemoryBudget(NodeContext& context, std::shared_ptr<table::MemoryPool> pool)
      : context_(context), pool_(std::move(pool)) {}

  // Starts a measurement, unless one is running. Call it periodically. If required_bytes may be
  // missing, the heap first returns its free pages.
  void measure_free_memory(uint64_t required_bytes);
  // The handler is called after each measurement.
  void set_measurement_handler(base::Task handler) { on_measured_ = std::move(handler); }
  bool has_measurement() const { return limit_bytes_.has_value(); }

  // Has the pool allocate its missing spare slabs in the background.
  void replenish_pool();

  // The reserve and the pool's unused extents are included.
  uint64_t get_free_bytes() const;

  // Returns how much memory rows could occupy once staged_bytes are released.
  uint64_t compute_capacity_bytes(uint64_t staged_bytes) const;

  // Returns how much memory staged slices may take while replicas lack their rows, of which
  // unloaded_bytes are known to come.
  uint64_t compute_catch_up_budget(uint64_t staged_bytes, uint64_t unloaded_bytes) const;

  // While true, the server asks for no more work.
  bool is_exhausted() const { return get_free_bytes() < get_reserve_bytes(); }

  // What attempts that are still to be granted may take.
  uint64_t get_grantable_bytes() const;
  // The same for their buffers alone, which cannot use the pool's unused extents. They may use most
  // of the reserve, because the pool keeps its size after replicas have moved away.
  uint64_t get_grantable_buffer_bytes() const;

  // Call it after each measurement. The rows of admitted stages may add reserved_bytes.
  void renew_reply_budget(uint64_t reserved_bytes);
  const std::shared_ptr<ReplyBudget>& get_reply_budget() const { return reply_budget_; }

  // Work that is granted, and catching up, which releases staged slices, may use most of the
  // reserve.
  bool can_allocate(uint64_t byte_count) const {
    return get_free_bytes() >= byte_count + get_reserve_bytes() / 4;
  }

 private:
  uint64_t get_limit_bytes() const { return limit_bytes_.value_or(INT64_MAX); }
  uint64_t get_reserve_bytes() const;

  NodeContext& context_;
  const std::shared_ptr<table::MemoryPool> pool_;
  const std::shared_ptr<ReplyBudget> reply_budget_ = std::make_shared<ReplyBudget>();
  base::Task on_measured_ = [] {};
  std::optional<uint64_t> limit_bytes_;  // The size to which the pool could grow.
  bool is_measuring_ = false;
  size_t pending_slab_count_ = 0;
};

}  // namespace spotps::server
