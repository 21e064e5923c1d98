#include "table/sweep.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>

#include "base/prefetch.h"

namespace spotps::table {
namespace {

// The keys of an average block in one step. Fewer would not hide the latency of memory.
constexpr uint64_t kStepKeyCount = 256;
// These take about 50 us.
constexpr uint64_t kYieldKeyCount = 512;
// The rows of this many keys stay in the L2 cache from their lookup until their update.
constexpr uint64_t kMaxLookupKeyCount = 8192;
// Consecutive hashes fill several pages of the table with one call.
constexpr size_t kAssignmentBatchSize = size_t{1} << 16;

}  // namespace

// A slice was received a while ago, and its parts are too short for the hardware prefetcher.
void Sweep::BlockOperation::prefetch_input(size_t key_count) const {
  constexpr size_t kMaxValueBytes = 2048;
  key_count = std::min(key_count, RowTable::kMaxBatchSize);
  decoder.prefetch_hashes(key_count);
  base::prefetch_bytes(block->get_values().subspan(decoder.get_index() * block->row_bytes),
                       std::min(key_count * block->row_bytes, kMaxValueBytes));
}

void Sweep::add_read(const protocol::Slice& slice, std::byte* output) {
  for (const protocol::Block& block : slice.blocks) {
    add_operation({&block, block.make_decoder(), output});
    output += block.key_count * rows_.get_schema().get_reply_bytes(block);
  }
}

void Sweep::add_update(const protocol::Slice& slice, float staleness_fraction,
                       uint8_t admission_epoch, uint64_t rounding_seed) {
  for (const protocol::Block& block : slice.blocks) {
    add_operation({&block, block.make_decoder(), nullptr, staleness_fraction, admission_epoch,
                   rounding_seed});
  }
  if (!yield_ || key_count_ < kYieldKeyCount || !rows_.get_schema().has_windowed_table()) return;
  finish();
  yield_();
}

void Sweep::add_operation(const BlockOperation& operation) {
  const protocol::Block& block = *operation.block;
  if (deferred_step_count_ > 0 &&
      rows_.get_schema().find_window_optimizer(block.table) != nullptr) {
    deferred_->push_back([operation](ShardRows& rows) {
      Sweep sweep(rows);
      sweep.add_operation(operation);
      sweep.finish();
      return true;
    });
  } else if (protocol::is_assignment(block.operation)) {
    assign_rows(block, operation.rounding_seed);
  } else {
    operations_.push_back(operation);
    key_count_ += block.key_count;
  }
}

void Sweep::close_window(int64_t previous_window_number, int64_t window_number,
                         double reported_example_count) {
  if (!rows_.has_windowed_table()) return;
  if (deferred_step_count_ == 0) {
    const auto is_windowed = [&](const BlockOperation& operation) {
      return rows_.get_schema().find_window_optimizer(operation.block->table) != nullptr;
    };
    if (std::ranges::any_of(operations_, is_windowed)) finish();
    if (!rows_.has_open_window()) return;
  }
  if (deferred_ == nullptr)
    return rows_.close_window(previous_window_number, window_number, reported_example_count);
  lock_rows();
  ++deferred_step_count_;
  deferred_->push_back([=](ShardRows& rows) {
    return rows.advance_step(previous_window_number, window_number, reported_example_count);
  });
}

void Sweep::stop_deferring() {
  lock_rows();
  deferred_step_count_ = 0;
  finish();
}

void Sweep::finish() {
  run_operations();
  if (write_lock_.owns_lock()) write_lock_.unlock();
}

void Sweep::lock_rows() {
  if (write_lock_.mutex() != nullptr && !write_lock_.owns_lock()) write_lock_.lock();
}

void Sweep::run_operations() {
  const auto is_read = [](const BlockOperation& operation) {
    return protocol::is_read(operation.block->operation);
  };
  if (std::ranges::all_of(operations_, is_read)) {
    run_interleaved_operations();
  } else if (yield_ && rows_.has_windowed_table() && key_count_ <= kMaxLookupKeyCount &&
             std::ranges::none_of(operations_, is_read)) {
    run_operations_after_lookups();
  } else {
    lock_rows();
    run_interleaved_operations();
  }
  operations_.clear();
  key_count_ = 0;
}

// The lookups take most of the time, and other threads can read meanwhile.
void Sweep::run_operations_after_lookups() {
  absl::FixedArray<uint64_t, 2 * kYieldKeyCount> hashes(key_count_);
  absl::FixedArray<std::byte*, 2 * kYieldKeyCount> found_rows(key_count_);
  absl::FixedArray<RowHashes> targets(operations_.size());
  for (const BlockOperation& operation : operations_)
    operation.prefetch_input(operation.block->key_count);
  size_t offset = 0;
  for (size_t index = 0; index < operations_.size(); ++index) {
    const protocol::Block& block = *operations_[index].block;
    targets[index] = rows_.find_rows_to_write(
        block.table,
        operations_[index].decoder.decode_hashes({hashes.data() + offset, block.key_count}),
        found_rows.data() + offset);
    offset += block.key_count;
  }
  lock_rows();
  for (size_t index = 0; index < operations_.size(); ++index) {
    const BlockOperation& operation = operations_[index];
    if (targets[index].hashes.empty()) continue;
    rows_.write_rows(*operation.block, 0, targets[index], operation.staleness_fraction,
                     operation.admission_epoch, operation.rounding_seed);
  }
}

void Sweep::run_interleaved_operations() {
  const uint64_t step_count =
      operations_.size() <= 1 ? 1 : key_count_ / operations_.size() / kStepKeyCount + 1;
  for (uint64_t step = 1; step <= step_count; ++step) {
    const uint64_t max_hash = step == step_count ? UINT64_MAX : UINT64_MAX / step_count * step;
    for (size_t index = 0; index < operations_.size(); ++index) {
      const BlockOperation& next = operations_[index + 1 == operations_.size() ? 0 : index + 1];
      next.prefetch_input(next.block->key_count / step_count);
      advance_operation(operations_[index], max_hash);
    }
  }
}

void Sweep::advance_operation(BlockOperation& operation, uint64_t max_hash) {
  const protocol::Block& block = *operation.block;
  std::array<uint64_t, RowTable::kMaxBatchSize> buffer;
  for (size_t count = buffer.size(); count == buffer.size();) {
    const size_t first_index = operation.decoder.get_index();
    const std::span<const uint64_t> hashes = operation.decoder.decode_hashes(buffer, max_hash);
    count = hashes.size();
    if (hashes.empty()) return;
    if (count == buffer.size()) operation.prefetch_input(count);
    if (protocol::is_read(block.operation)) {
      rows_.read_rows(block, first_index, hashes, operation.reply);
    } else {
      rows_.write_rows(block, first_index, {hashes}, operation.staleness_fraction,
                       operation.admission_epoch, operation.rounding_seed);
    }
  }
}

void Sweep::assign_rows(const protocol::Block& block, uint64_t rounding_seed) {
  run_operations();
  lock_rows();
  std::vector<uint64_t> buffer(std::min<size_t>(block.key_count, kAssignmentBatchSize));
  for (protocol::HashDecoder decoder = block.make_decoder(); !decoder.is_finished();) {
    const size_t first_index = decoder.get_index();
    rows_.write_rows(block, first_index, {decoder.decode_hashes(buffer)}, /*staleness_fraction=*/0,
                     /*admission_epoch=*/0, rounding_seed);
  }
}

}  // namespace spotps::table
