#include "server/storage/disk_budget.h"

#include <algorithm>
#include <utility>

namespace spotps::server {
namespace {

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

void DiskBudget::start_measurement() {
  next_measured_bytes_ = admitted_bytes_ - unfinished_wal_bytes_;
  for (const auto& [shard, growth_bytes] : checkpoint_growths_)
    next_measured_bytes_ -= growth_bytes;
}

void DiskBudget::finish_measurement(uint64_t free_bytes, uint32_t server_count) {
  // For the records' padding and the WAL's markers, which are not counted.
  constexpr uint64_t kMarginBytes = uint64_t{1} << 20;
  free_bytes_ =
      server_count > 1 ? subtract_saturating(free_bytes / server_count, kMarginBytes) : UINT64_MAX;
  measured_bytes_ = next_measured_bytes_;
  is_exhausted_ = std::exchange(has_refused_write_, false) && !has_written_;
  has_written_ = unfinished_wal_bytes_ > 0 || !checkpoint_growths_.empty();
}

void DiskBudget::set_shard_sizes(const std::map<protocol::ShardId, uint64_t>& shard_bytes) {
  reserved_bytes_ = 0;
  uint64_t max_shard_bytes = 0;
  for (const auto& [shard, byte_count] : shard_bytes) {
    const auto file = file_sizes_.find(shard);
    reserved_bytes_ +=
        subtract_saturating(byte_count, file == file_sizes_.end() ? 0 : file->second);
    max_shard_bytes = std::max(max_shard_bytes, byte_count);
  }
  reserved_bytes_ += compute_checkpoint_growth(max_shard_bytes);
}

bool DiskBudget::try_start_wal_write(uint64_t byte_count) {
  // Another server can use the parts of two measurements between two of this server's.
  const uint64_t required_bytes =
      2 * (admitted_bytes_ - measured_bytes_ + byte_count) + reserved_bytes_;
  if (!try_admit_write(required_bytes)) return false;
  admitted_bytes_ += byte_count;
  unfinished_wal_bytes_ += byte_count;
  return true;
}

bool DiskBudget::try_start_checkpoint(protocol::ShardId shard, uint64_t byte_count) {
  const uint64_t growth_bytes = compute_checkpoint_growth(byte_count);
  const uint64_t required_bytes = admitted_bytes_ - measured_bytes_ + growth_bytes;
  if (!try_admit_write(required_bytes)) return false;
  admitted_bytes_ += growth_bytes;
  checkpoint_growths_[shard] = growth_bytes;
  if (!spare_file_sizes_.empty()) spare_file_sizes_.pop_back();
  return true;
}

void DiskBudget::record_checkpoint_file(protocol::ShardId shard, uint64_t byte_count) {
  const auto [file, is_first] = file_sizes_.try_emplace(shard, byte_count);
  if (!is_first) spare_file_sizes_.push_back(std::exchange(file->second, byte_count));
}

uint64_t DiskBudget::compute_checkpoint_growth(uint64_t byte_count) const {
  return subtract_saturating(byte_count, spare_file_sizes_.empty() ? 0 : spare_file_sizes_.back());
}

bool DiskBudget::try_admit_write(uint64_t required_bytes) {
  const bool is_admitted = required_bytes <= free_bytes_;
  (is_admitted ? has_written_ : has_refused_write_) = true;
  return is_admitted;
}

}  // namespace spotps::server
