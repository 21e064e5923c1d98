#include "table/table_snapshot.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

namespace spotps::table {

TableSnapshot::TableSnapshot(RowTable& table, size_t chunk_bytes)
    : table_(table),
      packed_row_bytes_(sizeof(uint64_t) + table.row_bytes_),
      chunk_row_count_(std::max<size_t>(1, chunk_bytes / packed_row_bytes_)),
      segment_word_count_(table.get_slot_count() / kWordSlotCount),
      word_count_(table.segments_.size() * segment_word_count_),
      extent_word_bits_(std::countr_zero(table.pool_.get_extent_bytes() / sizeof(uint64_t))),
      uncopied_row_count_(table.get_row_count()) {
  while (visited_extents_.size() << extent_word_bits_ < word_count_) {
    visited_extents_.push_back(table.pool_.allocate_extent());
  }
  table_.snapshots_.push_back(this);
  if (table_.has_zero_key_) copy_row(0, table_.get_row(&table_.zero_key_payload_));
}

TableSnapshot::~TableSnapshot() { std::erase(table_.snapshots_, this); }

base::Buffer TableSnapshot::read_chunk() {
  while (full_chunks_.empty()) {
    SPOTPS_CHECK(next_word_index_ < word_count_);
    copy_word(next_word_index_++);
  }
  base::Buffer chunk = std::move(full_chunks_.back());
  full_chunks_.pop_back();
  return chunk;
}

void TableSnapshot::copy_row(uint64_t key, const std::byte* row) {
  if (open_chunk_offset_ == 0) {
    SPOTPS_CHECK(uncopied_row_count_ > 0);
    open_chunk_ = base::Buffer(std::min(chunk_row_count_, uncopied_row_count_) * packed_row_bytes_);
  }
  std::byte* const output = open_chunk_.data() + open_chunk_offset_;
  std::memcpy(output, &key, sizeof(key));
  if (packed_row_bytes_ == 2 * sizeof(key)) {
    std::memcpy(output + sizeof(key), row, sizeof(key));  // Inlined, unlike the general copy.
  } else {
    std::memcpy(output + sizeof(key), row, packed_row_bytes_ - sizeof(key));
  }
  --uncopied_row_count_;
  open_chunk_offset_ += packed_row_bytes_;
  if (open_chunk_offset_ == open_chunk_.size()) {
    full_chunks_.push_back(std::exchange(open_chunk_, {}));
    open_chunk_offset_ = 0;
  }
}

void TableSnapshot::copy_word(size_t word_index) {
  constexpr uint32_t kSlotCount = RowTable::kBucketSlotCount;
  const uint64_t unvisited = ~std::exchange(get_visited_word(word_index), ~uint64_t{0});
  if (unvisited == 0) return;
  const RowTable::Bucket* const buckets =
      table_.segments_[word_index / segment_word_count_].get_buckets() +
      word_index % segment_word_count_ * (kWordSlotCount / kSlotCount);
  // A slot that is empty or visited is overwritten by the next one, so that no branch depends on
  // it.
  struct Slot {
    uint64_t key;
    std::byte* payload;
  };
  std::array<Slot, kWordSlotCount> buffer;
  size_t count = 0;
#pragma GCC unroll 64
  for (uint32_t index = 0; index < kWordSlotCount; ++index) {
    const RowTable::Bucket& bucket = buckets[index / kSlotCount];
    const uint64_t key = bucket.keys[index % kSlotCount];
    buffer[count] = {key, bucket.payloads[index % kSlotCount]};
    count += uint64_t{key != 0} & (unvisited >> index);
  }
  const std::span<const Slot> slots(buffer.data(), count);
  // Slots with an inline row of 8 bytes are packed rows already.
  if (packed_row_bytes_ == sizeof(Slot) &&
      open_chunk_offset_ + slots.size_bytes() < open_chunk_.size()) {
    std::memcpy(open_chunk_.data() + open_chunk_offset_, slots.data(), slots.size_bytes());
    open_chunk_offset_ += slots.size_bytes();
    uncopied_row_count_ -= count;
    return;
  }
  if (table_.has_wide_rows_) {
    for (const Slot& slot : slots) RowTable::prefetch_row(slot.payload, table_.row_bytes_);
  }
  for (const Slot& slot : slots) copy_row(slot.key, table_.get_row(&slot.payload));
}

void TableSnapshot::copy_segment(uint32_t segment_index) {
  const size_t end = std::min((segment_index + 1) * segment_word_count_, word_count_);
  for (size_t index = segment_index * segment_word_count_; index < end; ++index) copy_word(index);
}

}  // namespace spotps::table
