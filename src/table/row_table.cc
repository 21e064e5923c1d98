#include "table/row_table.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "table/part_format.h"

namespace spotps::table {
namespace {

constexpr size_t kHashBytes = OrderedHashMap::kHashBytes;
constexpr size_t kMaxRecordBytes = kHashBytes + OrderedHashMap::kMaxPayloadBytes;

// Intel's processors keep more of these in flight than of prefetches into the L1 cache.
void prefetch_to_l2(const std::byte* address) {
  __builtin_prefetch(address, /*rw=*/0, /*locality=*/2);
  asm volatile("");  // As in base::prefetch_line.
}

// The hardware prefetches the rest of a longer row.
void prefetch_row(const std::byte* row, size_t row_bytes) {
  const size_t last_offset = std::min(row_bytes, 4 * base::kCacheLineBytes) - 1;
  for (size_t offset = 0; offset < last_offset; offset += base::kCacheLineBytes) {
    prefetch_to_l2(row + offset);
  }
  prefetch_to_l2(row + last_offset);
}

// The fewer instructions are between two prefetches, the more page walks overlap.
void prefetch_rows(std::span<const std::byte* const> rows, size_t row_bytes) {
  if (row_bytes > base::kCacheLineBytes) {
    for (const std::byte* const row : rows) prefetch_row(row, row_bytes);
    return;
  }
#pragma GCC unroll 2
  for (const std::byte* const row : rows) {
    prefetch_to_l2(row);
    prefetch_to_l2(row + row_bytes - 1);
  }
}

// A branch on absent rows would be unpredictable.
const std::byte* replace_null(const std::byte* pointer, const void* replacement) {
  return std::bit_cast<const std::byte*>(
      std::bit_cast<uintptr_t>(pointer) |
      (std::bit_cast<uintptr_t>(replacement) & -uintptr_t{pointer == nullptr}));
}

// Stores the index of each nullptr in rows, and returns their number.
size_t list_absent_rows(std::span<std::byte* const> rows, uint16_t* indexes) {
  size_t absent_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    indexes[absent_count] = index;
    absent_count += size_t{rows[index] == nullptr};
  }
  return absent_count;
}

}  // namespace

RowTable::RowTable(MemoryPool& pool, size_t row_bytes, uint64_t salt)
    : pool_(pool),
      row_bytes_(row_bytes),
      map_(pool, has_wide_rows() ? sizeof(std::byte*) : row_bytes, salt) {}

void RowTable::find_rows(std::span<const uint64_t> hashes, std::byte** rows) const {
  map_.find_payloads(hashes, rows);
  if (!has_wide_rows()) return;
  static constexpr std::array<std::byte, 4 * base::kCacheLineBytes> kZeros = {};
  const size_t row_bytes = row_bytes_;
  std::array<const std::byte*, kMaxBatchSize> address_storage;
  const std::span addresses = std::span(address_storage).first(hashes.size());
  for (size_t index = 0; index < addresses.size(); ++index) {
    rows[index] = load_unaligned<std::byte*>(replace_null(rows[index], &kZeros));
    addresses[index] = replace_null(rows[index], &kZeros);
  }
  prefetch_rows(addresses, row_bytes);
  // Zen 3 drops most of those prefetches. Their misses overlap in the loop below, but not in a
  // kernel's longer one. Zen 5 keeps them, and would lose 2 ns for each row.
  if (base::has_avx512()) return;
  const size_t last_offset = std::min(row_bytes, kZeros.size()) - 1;
  for (const std::byte* const row : addresses) {
    asm volatile("" : : "r"(row[0]), "r"(row[last_offset / 2]), "r"(row[last_offset]));
  }
}

void RowTable::restore_found_rows(std::span<const uint64_t> hashes, std::byte* const* found_rows,
                                  std::byte** rows) const {
  std::copy_n(found_rows, hashes.size(), rows);
  std::array<uint16_t, kMaxBatchSize> indexes;
  const size_t absent_count = list_absent_rows({rows, hashes.size()}, indexes.data());
  std::array<uint64_t, kMaxBatchSize> absent_hashes;
  for (size_t index = 0; index < absent_count; ++index)
    absent_hashes[index] = hashes[indexes[index]];
  std::array<std::byte*, kMaxBatchSize> later_rows;
  find_rows({absent_hashes.data(), absent_count}, later_rows.data());
  for (size_t index = 0; index < absent_count; ++index) rows[indexes[index]] = later_rows[index];
}

// New rows are modified first and inserted afterwards, because an insertion moves other rows.
void RowTable::modify_rows(RowHashes target,
                           absl::FunctionRef<void(const RowBatch&)> modify_batch) {
  const auto [hashes, found_rows] = target;
  const size_t record_bytes = map_.get_record_bytes();
  constexpr size_t kRecordWordCount = kMaxRecordBytes / sizeof(uint64_t);
  absl::FixedArray<uint64_t, kMaxBatchSize * kRecordWordCount> record_words(hashes.size() *
                                                                            kRecordWordCount);
  auto* const new_records = reinterpret_cast<std::byte*>(record_words.data());
  std::byte* next_record = new_records;
  std::byte* last_new_row = nullptr;
  std::array<std::byte*, kMaxBatchSize> rows;
  std::array<uint16_t, kMaxBatchSize> indexes;
  // The lookups of a load in order of hash would all search the same cluster.
  const bool fills_empty_range =
      found_rows == nullptr && hashes.size() > kMaxBatchSize &&
      map_.copy_records(hashes.front(), hashes.back(), {new_records, record_bytes}) == 0;
  for (size_t first_index = 0; first_index < hashes.size(); first_index += kMaxBatchSize) {
    const std::span<const uint64_t> batch =
        hashes.subspan(first_index, std::min(kMaxBatchSize, hashes.size() - first_index));
    if (found_rows != nullptr) {
      restore_found_rows(batch, found_rows + first_index, rows.data());
    } else {
      fills_empty_range ? rows.fill(nullptr) : find_rows(batch, rows.data());
    }
    const size_t absent_count = list_absent_rows({rows.data(), batch.size()}, indexes.data());
    size_t new_count = 0;
    for (const size_t index : std::span(indexes).first(absent_count)) {
      if (last_new_row == nullptr || hashes[first_index + index - 1] != batch[index]) {
        last_new_row = create_row(batch[index], next_record);
        next_record += record_bytes;
        indexes[new_count++] = index;
        if (!fills_empty_range) map_.prefetch_insertion(batch[index]);
      }
      rows[index] = last_new_row;
    }
    modify_batch({first_index, batch, {rows.data(), batch.size()}, {indexes.data(), new_count}});
  }
  map_.insert_records({new_records, next_record});
}

inline std::byte* RowTable::create_row(uint64_t hash, std::byte* record) {
  std::memcpy(record, &hash, kHashBytes);
  std::memset(record + kHashBytes, 0, OrderedHashMap::kMaxPayloadBytes);
  if (!has_wide_rows()) return record + kHashBytes;
  if (unused_arena_.size() < row_bytes_) extend_arena();
  std::byte* const row = unused_arena_.data();
  unused_arena_ = unused_arena_.subspan(row_bytes_);
  std::memset(row, 0, row_bytes_);
  std::memcpy(record + kHashBytes, &row, sizeof(row));
  return row;
}

// Blocks double up to an extent. A row that could leave an eighth of one unused has its own block.
void RowTable::extend_arena() {
  const size_t extent_bytes = pool_.get_extent_bytes();
  const size_t block_bytes = row_bytes_ > extent_bytes / 8
                                 ? row_bytes_
                                 : std::clamp<size_t>(arena_bytes_, row_bytes_, extent_bytes);
  unused_arena_ = {arena_blocks_.emplace_back(pool_.allocate_bytes(block_bytes)).get(),
                   block_bytes};
  arena_bytes_ += block_bytes;
}

std::span<std::byte> RowTable::copy_rows(uint64_t min_hash, uint64_t max_hash,
                                         std::span<std::byte> output) const {
  const size_t packed_row_bytes = get_packed_row_bytes();
  if (!has_wide_rows()) {
    return output.first(map_.copy_records(min_hash, max_hash, output) * packed_row_bytes);
  }
  struct WideRecord {
    uint64_t hash;
    const std::byte* row;
  };
  constexpr size_t kPrefetchDistance = 32;
  std::vector<WideRecord> records(output.size() / packed_row_bytes);
  records.resize(map_.copy_records(min_hash, max_hash, std::as_writable_bytes(std::span(records))));
  for (size_t index = 0; index < records.size(); ++index) {
    prefetch_row(records[std::min(index + kPrefetchDistance, records.size() - 1)].row, row_bytes_);
    std::memcpy(&output[index * packed_row_bytes], &records[index].hash, kHashBytes);
    std::memcpy(&output[index * packed_row_bytes + kHashBytes], records[index].row, row_bytes_);
  }
  return output.first(records.size() * packed_row_bytes);
}

}  // namespace spotps::table
