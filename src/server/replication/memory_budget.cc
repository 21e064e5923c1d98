#include "server/replication/memory_budget.h"

#include <algorithm>
#include <utility>

#include "base/saturating.h"

namespace spotps::server {
namespace {

constexpr size_t kMaxPendingSlabCount = 4;
constexpr uint64_t kMinReserveBytes = uint64_t{96} << 20;
constexpr uint64_t kMaxReserveBytes = uint64_t{1} << 30;

}  // namespace

bool ReplyBudget::try_allocate(uint64_t byte_count) {
  uint64_t used_bytes = used_bytes_;
  while (has_space(used_bytes, byte_count)) {
    if (used_bytes_.compare_exchange_weak(used_bytes, used_bytes + byte_count)) return true;
  }
  return false;
}

void MemoryBudget::measure_free_memory(uint64_t required_bytes) {
  if (std::exchange(is_measuring_, true)) return;
  const auto limit_bytes = std::make_shared<uint64_t>();
  context_.run_in_background(
      [&options = context_.get_options(), pool = pool_, limit_bytes,
       is_low = get_grantable_buffer_bytes() < 2 * get_reserve_bytes() + required_bytes] {
        *limit_bytes = pool->get_total_bytes();
        *limit_bytes += options.measure_free_memory(/*trims_heap=*/is_low);
        return Status();
      },
      [this, limit_bytes] {
        limit_bytes_ = *limit_bytes;
        is_measuring_ = false;
        on_measured_();
      });
}

void MemoryBudget::renew_reply_budget(uint64_t reserved_bytes) {
  const uint64_t free_bytes =
      base::subtract_saturating(get_grantable_buffer_bytes(), reserved_bytes);
  // A large reply also leaves the room that their admission has allowed for copies.
  reply_budget_->reset(free_bytes / 4, base::subtract_saturating(free_bytes, reserved_bytes) +
                                           get_reserve_bytes() / 4);
}

void MemoryBudget::replenish_pool() {
  const size_t slab_count = std::min(pool_->count_missing_slabs(), kMaxPendingSlabCount);
  if (slab_count == 0 || pool_->get_total_bytes() + 2 * get_reserve_bytes() > get_limit_bytes())
    return;
  for (; pending_slab_count_ < slab_count; ++pending_slab_count_) {
    context_.run_in_background(
        [pool = pool_] {
          pool->add_slab();
          return Status();
        },
        [this] {
          --pending_slab_count_;
          replenish_pool();
        });
  }
}

uint64_t MemoryBudget::get_free_bytes() const {
  return base::subtract_saturating(get_limit_bytes(), pool_->get_used_bytes());
}

uint64_t MemoryBudget::get_grantable_bytes() const {
  return base::subtract_saturating(get_free_bytes(), get_reserve_bytes());
}

uint64_t MemoryBudget::get_grantable_buffer_bytes() const {
  return base::subtract_saturating(get_limit_bytes(),
                                   pool_->get_total_bytes() + get_reserve_bytes() / 4);
}

uint64_t MemoryBudget::compute_capacity_bytes(uint64_t staged_bytes) const {
  return base::subtract_saturating(get_limit_bytes() + staged_bytes, get_reserve_bytes());
}

uint64_t MemoryBudget::compute_catch_up_budget(uint64_t staged_bytes,
                                               uint64_t unloaded_bytes) const {
  const uint64_t available_bytes = get_free_bytes() + staged_bytes;
  return std::max(available_bytes - std::min(available_bytes, unloaded_bytes),
                  get_reserve_bytes()) /
         4;
}

uint64_t MemoryBudget::get_reserve_bytes() const {
  return std::clamp(get_limit_bytes() / 16, kMinReserveBytes, kMaxReserveBytes);
}

}  // namespace spotps::server
