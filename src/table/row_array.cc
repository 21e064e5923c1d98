#include "table/row_array.h"

namespace spotps::table {

RowArray::RowArray(MemoryPool& pool, uint32_t row_bytes)
    : pool_(pool),
      packed_row_bytes_(kKeyBytes + row_bytes),
      // A row that could leave over an eighth of an extent unused is a block by itself.
      block_bytes_(packed_row_bytes_ > pool.get_extent_bytes() / 8 ? packed_row_bytes_
                                                                   : pool.get_extent_bytes()),
      block_row_count_(block_bytes_ / packed_row_bytes_),
      reciprocal_(UINT64_MAX / block_row_count_) {}

void RowArray::add_capacity() {
  if (capacity_ >= block_row_count_) {
    capacity_ += block_row_count_;
    const bool has_enough_row_ids = capacity_ <= protocol::kNoRowId;
    SPOTPS_CHECK(has_enough_row_ids);
    allocations_.push_back(pool_.allocate_bytes(block_bytes_));
    blocks_.push_back(allocations_.back().get());
    return;
  }
  capacity_ = std::clamp<uint64_t>(2 * capacity_, 1, block_row_count_);
  MemoryPool::Allocation block = pool_.allocate_bytes(
      capacity_ == block_row_count_ ? block_bytes_ : capacity_ * packed_row_bytes_);
  copy_packed_rows(0, {block.get(), row_count_ * packed_row_bytes_});
  blocks_ = {block.get()};
  allocations_.clear();
  allocations_.push_back(std::move(block));
}

void RowArray::copy_packed_rows(protocol::RowId first_row_id, std::span<std::byte> output) const {
  for (uint64_t row_id = first_row_id; !output.empty();) {
    const uint64_t row_count = block_row_count_ - row_id % block_row_count_;
    const size_t size = std::min(output.size(), row_count * packed_row_bytes_);
    std::memcpy(output.data(), get_view().get_packed_row(row_id), size);
    output = output.subspan(size);
    row_id += row_count;
  }
}

}  // namespace spotps::table
