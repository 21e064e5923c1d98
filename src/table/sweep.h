#pragma once

#include <absl/functional/any_invocable.h>

#include <mutex>
#include <vector>

#include "base/shared_mutex.h"
#include "table/shard_rows.h"

namespace spotps::table {

// Takes several validated slices through a shard's rows together, one range of hashes at a time,
// so that they share cache and TLB misses. Every key sees its operations in the order in which they
// were added, so results do not depend on how slices are grouped into sweeps.
//
// Slices and outputs must stay valid, and the rows must not be used otherwise, until finish.
class Sweep {
 public:
  // Takes the rows with the windowed tables. It is called until it returns true.
  using DeferredOperation = absl::AnyInvocable<bool(ShardRows&)>;

  // If deferred is set, a window's step and all later operations on windowed tables are appended to
  // it, until stop_deferring. Their slices and outputs must stay valid until they have run.
  // If yield is set and the job has windows, add_update finishes the sweep and calls it after every
  // few hundred keys. It may read the rows, which then have only whole slices.
  // If write_mutex is set, the sweep holds it from a change of the rows until they have only whole
  // slices again. With a shared lock, other threads may call get_deferred_step_count, and read the
  // rows if it is 0.
  explicit Sweep(ShardRows& rows, std::vector<DeferredOperation>* deferred = nullptr,
                 absl::AnyInvocable<void()> yield = nullptr,
                 base::SharedMutex* write_mutex = nullptr)
      : rows_(rows), deferred_(deferred), yield_(std::move(yield)) {
    if (write_mutex != nullptr) write_lock_ = std::unique_lock(*write_mutex, std::defer_lock);
  }

  void add_read(const protocol::Slice& slice, std::byte* output);
  // rounding_seed differs between commits, and decides how narrow rows are rounded.
  void add_update(const protocol::Slice& slice, float staleness_fraction,
                  uint8_t admission_epoch = 0, uint64_t rounding_seed = 0);
  void close_window(int64_t previous_window_number, int64_t window_number,
                    double reported_example_count = 0);

  // Completes the added operations. More may be added afterwards.
  void finish();

  // Returns the number of steps since the last stop_deferring.
  size_t get_deferred_step_count() const { return deferred_step_count_; }
  // Requires that all deferred operations have run.
  void stop_deferring();

 private:
  struct BlockOperation {
    void prefetch_input(size_t key_count) const;

    const protocol::Block* block = nullptr;
    protocol::HashDecoder decoder;
    std::byte* reply = nullptr;
    float staleness_fraction = 0;
    uint8_t admission_epoch = 0;
    uint64_t rounding_seed = 0;
  };

  void add_operation(const BlockOperation& operation);
  void assign_rows(const protocol::Block& block, uint64_t rounding_seed);
  void lock_rows();
  // Completes the added operations, and keeps write_lock_.
  void run_operations();
  void run_interleaved_operations();
  // Requires that all are updates.
  void run_operations_after_lookups();
  void advance_operation(BlockOperation& operation, uint64_t max_hash);

  ShardRows& rows_;
  std::vector<DeferredOperation>* const deferred_;
  absl::AnyInvocable<void()> yield_;
  std::unique_lock<base::SharedMutex> write_lock_;
  size_t deferred_step_count_ = 0;
  std::vector<BlockOperation> operations_;
  uint64_t key_count_ = 0;
};

}  // namespace spotps::table
