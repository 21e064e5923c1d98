#include "server/storage/disk_budget.h"

#include <algorithm>
#include <utility>

#include "base/saturating.h"

namespace spotps::server {

using base::subtract_saturating;

void DiskBudget::finish_measurement(uint64_t free_bytes, uint32_t server_count) {
  free_bytes_ = subtract_saturating(free_bytes / server_count, margin_bytes_);
  is_shared_ = server_count > 1;
  measured_bytes_ = next_measured_bytes_;
  is_exhausted_ = std::exchange(has_refused_write_, false) && !has_written_;
  has_written_ = unfinished_wal_bytes_ > 0 || !checkpoint_writes_.empty();
}

void DiskBudget::set_shard_sizes(std::map<protocol::ShardId, uint64_t> shard_bytes,
                                 uint64_t growth_bytes) {
  shard_bytes_ = std::move(shard_bytes);
  growth_bytes_ = growth_bytes;
  max_shard_bytes_ = missing_bytes_ = 0;
  for (const auto& [shard, byte_count] : shard_bytes_) {
    max_shard_bytes_ = std::max(max_shard_bytes_, byte_count);
    missing_bytes_ += subtract_saturating(byte_count, get_file_bytes(shard));
  }
  update_checkpoint_bytes();
}

bool DiskBudget::try_start_wal_write(uint64_t byte_count, uint64_t growth_bytes) {
  const uint64_t unmeasured_bytes =
      written_bytes_ - measured_bytes_ + unfinished_wal_bytes_ + byte_count;
  // Another server can use the parts of two measurements between two of this server's.
  if (!try_admit_write((is_shared_ ? 2 : 1) * unmeasured_bytes + unwritten_checkpoint_bytes_ +
                       reserved_bytes_ + growth_bytes_ + growth_bytes)) {
    return false;
  }
  unfinished_wal_bytes_ += byte_count;
  growth_bytes_ += growth_bytes;
  return true;
}

uint64_t DiskBudget::count_pending_bytes() const {
  return written_bytes_ - measured_bytes_ + unfinished_wal_bytes_ + unwritten_checkpoint_bytes_;
}

bool DiskBudget::try_start_delta(protocol::ShardId shard, uint64_t max_bytes) {
  const uint64_t required_bytes =
      count_pending_bytes() + max_bytes + reserved_bytes_ + growth_bytes_;
  if (required_bytes > free_bytes_.value_or(0)) return false;
  has_written_ = true;
  checkpoint_writes_[shard] = {.final_bytes = max_bytes, .is_delta = true};
  update_checkpoint_bytes();
  return true;
}

bool DiskBudget::try_start_base(protocol::ShardId shard, uint64_t byte_count) {
  const uint64_t spare_bytes = get_spare_bytes();
  // A shard's first file replaces none, so it must leave the space in which files are replaced.
  if (!try_admit_write(count_pending_bytes() + subtract_saturating(byte_count, spare_bytes) +
                       (file_sizes_.contains(shard) ? 0 : scratch_bytes_ + growth_bytes_))) {
    return false;
  }
  checkpoint_writes_[shard] = {byte_count, spare_bytes};
  if (!spare_file_sizes_.empty()) spare_file_sizes_.pop_back();
  update_checkpoint_bytes();
  return true;
}

void DiskBudget::finish_wal_write(uint64_t byte_count) {
  unfinished_wal_bytes_ -= byte_count;
  written_bytes_ += byte_count;
}

void DiskBudget::record_checkpoint_progress(protocol::ShardId shard, uint64_t offset) {
  CheckpointWrite& write = checkpoint_writes_.at(shard);
  const uint64_t added_bytes = subtract_saturating(offset, write.file_bytes);
  unwritten_checkpoint_bytes_ -=
      std::min(added_bytes, subtract_saturating(write.final_bytes, write.file_bytes));
  write.file_bytes += added_bytes;
  written_bytes_ += added_bytes;
}

void DiskBudget::finish_checkpoint(protocol::ShardId shard) {
  checkpoint_writes_.erase(shard);
  update_checkpoint_bytes();
}

void DiskBudget::record_base_file(protocol::ShardId shard, uint64_t byte_count, bool keeps_spare) {
  const FileSizes previous = std::exchange(file_sizes_[shard], {byte_count});
  update_missing_bytes(shard, previous.base_bytes + previous.delta_bytes);
  if (keeps_spare && previous.base_bytes > 0) spare_file_sizes_.push_back(previous.base_bytes);
}

void DiskBudget::record_delta_file(protocol::ShardId shard, uint64_t byte_count) {
  const uint64_t previous_file_bytes = get_file_bytes(shard);
  file_sizes_.at(shard).delta_bytes += byte_count;
  update_missing_bytes(shard, previous_file_bytes);
}

void DiskBudget::remove_checkpoint_files(protocol::ShardId shard) {
  const uint64_t previous_file_bytes = get_file_bytes(shard);
  file_sizes_.erase(shard);
  update_missing_bytes(shard, previous_file_bytes);
}

uint64_t DiskBudget::count_missing_bytes(protocol::ShardId shard, uint64_t file_bytes) const {
  const auto entry = shard_bytes_.find(shard);
  return entry == shard_bytes_.end() ? 0 : subtract_saturating(entry->second, file_bytes);
}

void DiskBudget::update_missing_bytes(protocol::ShardId shard, uint64_t previous_file_bytes) {
  missing_bytes_ -= count_missing_bytes(shard, previous_file_bytes);
  missing_bytes_ += count_missing_bytes(shard, get_file_bytes(shard));
}

uint64_t DiskBudget::get_file_bytes(protocol::ShardId shard) const {
  const auto files = file_sizes_.find(shard);
  return files == file_sizes_.end() ? 0 : files->second.base_bytes + files->second.delta_bytes;
}

uint64_t DiskBudget::get_delta_bytes(protocol::ShardId shard) const {
  const auto files = file_sizes_.find(shard);
  return files == file_sizes_.end() ? 0 : files->second.delta_bytes;
}

uint64_t DiskBudget::get_spare_bytes() const {
  return spare_file_sizes_.empty() ? 0 : spare_file_sizes_.back();
}

void DiskBudget::update_checkpoint_bytes() {
  unwritten_checkpoint_bytes_ = 0;
  uint64_t reusable_bytes = get_spare_bytes();
  reserved_bytes_ = missing_bytes_;
  for (const auto& [shard, write] : checkpoint_writes_) {
    unwritten_checkpoint_bytes_ += subtract_saturating(write.final_bytes, write.file_bytes);
    if (write.is_delta) continue;
    reusable_bytes = std::max(reusable_bytes, get_file_bytes(shard));
    reserved_bytes_ -= count_missing_bytes(shard, get_file_bytes(shard));
    reserved_bytes_ += count_missing_bytes(shard, write.final_bytes);
  }
  scratch_bytes_ = subtract_saturating(max_shard_bytes_, reusable_bytes);
  reserved_bytes_ += scratch_bytes_;
}

bool DiskBudget::try_admit_write(uint64_t required_bytes) {
  if (!free_bytes_) return false;
  const bool is_admitted = required_bytes <= *free_bytes_;
  (is_admitted ? has_written_ : has_refused_write_) = true;
  return is_admitted;
}

}  // namespace spotps::server
