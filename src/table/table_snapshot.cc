#include "table/table_snapshot.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace spotps::table {
namespace {

void copy_words(void* target, const void* source, size_t word_count) {
  if (word_count == 2) {
    std::memcpy(target, source, 2 * sizeof(uint32_t));  // Inlined, unlike the general copy.
  } else {
    std::memcpy(target, source, word_count * sizeof(uint32_t));
  }
}

}  // namespace

TableSnapshot::TableSnapshot(RowTable& table, size_t chunk_bytes)
    : table_(table),
      row_word_count_(table.get_kernel().get_layout().row_bytes / sizeof(uint32_t)),
      chunk_row_count_(std::max<size_t>(1, chunk_bytes / table.rows_.get_packed_row_bytes())),
      row_count_(table.get_row_count()),
      saved_row_bits_(row_count_ / 64 + 1),
      saved_rows_(row_count_ / chunk_row_count_ + 1) {
  table_.snapshots_.push_back(this);
}

TableSnapshot::~TableSnapshot() { std::erase(table_.snapshots_, this); }

base::Buffer TableSnapshot::read_chunk() {
  const size_t packed_row_bytes = table_.rows_.get_packed_row_bytes();
  const uint32_t row_count = std::min(chunk_row_count_, row_count_ - next_row_id_);
  base::Buffer chunk(row_count * packed_row_bytes);
  table_.rows_.copy_packed_rows(next_row_id_, chunk.span());
  const std::vector<uint32_t> words = std::move(saved_rows_[next_row_id_ / chunk_row_count_]);
  for (size_t index = 0; index < words.size(); index += 1 + row_word_count_) {
    std::byte* const packed_row = chunk.data() + (words[index] - next_row_id_) * packed_row_bytes;
    copy_words(packed_row + RowArray::kKeyBytes, &words[index + 1], row_word_count_);
  }
  next_row_id_ += row_count;
  return chunk;
}

void TableSnapshot::preserve_rows(std::span<const protocol::RowId> row_ids,
                                  std::byte* const* rows) {
  // The two selections have no branch, because they would be unpredictable.
  std::array<uint16_t, RowTable::kMaxBatchSize> indexes;
  size_t unread_count = 0;
  for (size_t index = 0; index < row_ids.size(); ++index) {
    indexes[unread_count] = index;
    unread_count += size_t{row_ids[index] - next_row_id_ < row_count_ - next_row_id_};
  }
  size_t unsaved_count = 0;
  for (const uint16_t index : std::span(indexes).first(unread_count)) {
    uint64_t& bits = saved_row_bits_[row_ids[index] / 64];
    const uint64_t bit = uint64_t{1} << (row_ids[index] % 64);
    indexes[unsaved_count] = index;
    unsaved_count += size_t{(bits & bit) == 0};
    bits |= bit;
  }
  for (const uint16_t index : std::span(indexes).first(unsaved_count)) {
    std::vector<uint32_t>& words = saved_rows_[row_ids[index] / chunk_row_count_];
    const size_t offset = words.size();
    words.resize(offset + 1 + row_word_count_);
    words[offset] = row_ids[index];
    copy_words(&words[offset + 1], rows[index], row_word_count_);
  }
}

}  // namespace spotps::table
