#include "table/row_table.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/bit_positions.h"
#include "base/hash.h"
#include "base/vectorize.h"
#include "table/table_snapshot.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace spotps::table {
namespace {

constexpr uint32_t kCoordinateBits = 32;
constexpr size_t kPrefetchDistance = 128;

constexpr uint32_t kMaxWindow = 16;

// Maps the hash's high half u in [0, 1) to (2u + u^2) / 3. Keys are twice as dense at one end as at
// the other, so segments split at a steady rate and the load factor stays near 0.56, instead of all
// splitting at once from 0.81 to 0.41.
inline uint64_t get_coordinate(uint64_t hash) {
  const uint64_t fraction = hash >> 32;
  return ((2 * fraction + (fraction * fraction >> 32)) * 0x55555555) >> 32;
}

// Computes each key's coordinate, shifted right, and the index of its first bucket in a segment.
SPOTPS_VECTORIZED void hash_keys(std::span<const uint64_t> keys, uint64_t salt, uint32_t shift,
                                 uint32_t bucket_mask, uint32_t* __restrict prefixes,
                                 uint32_t* __restrict bucket_indexes) {
  for (size_t index = 0; index < keys.size(); ++index) {
    const uint64_t hash = base::mix64(keys[index] ^ salt);
    prefixes[index] = get_coordinate(hash) >> shift;
    bucket_indexes[index] = hash & bucket_mask;
  }
}

// Returns a mask with bit i set if stored_keys[i] equals key. stored_keys is aligned to 16 bytes.
inline uint32_t match_key(const std::array<uint64_t, 4>& stored_keys, uint64_t key) {
#ifdef __SSE2__
  // NOLINTBEGIN(portability-simd-intrinsics)
  const auto* const pairs = reinterpret_cast<const __m128i*>(stored_keys.data());
  const __m128i repeated_key = _mm_set1_epi64x(static_cast<int64_t>(key));
  const __m128i equal_halves = _mm_packs_epi32(_mm_cmpeq_epi32(pairs[0], repeated_key),
                                               _mm_cmpeq_epi32(pairs[1], repeated_key));
  return _mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(equal_halves, _mm_set1_epi32(-1))));
  // NOLINTEND(portability-simd-intrinsics)
#else
  uint32_t mask = 0;
  for (uint32_t slot = 0; slot < 4; ++slot) mask |= uint32_t{stored_keys[slot] == key} << slot;
  return mask;
#endif
}

// A bucket is four keys and then four payloads. Returns the address of the payload that a mask of
// one bit selects, or 0 for an empty mask.
inline uintptr_t select_payload(uintptr_t bucket, uint64_t mask) {
  const uint64_t slot = (mask >> 1) - (mask >> 3);
  return (bucket + 32 + 8 * slot) & -uint64_t{mask != 0};
}

// Added to a mask of match_key if the bucket has no empty slot.
constexpr uint32_t kFullBucketBit = 16;

// Stores the address of each key's payload in its first bucket, or 0, and flags the keys that need
// more: those that may have overflowed, and key 0.
SPOTPS_VECTORIZED void select_payloads(std::span<const uint64_t> keys,
                                       const uintptr_t* __restrict buckets,
                                       const uint32_t* __restrict masks,
                                       std::byte** __restrict payloads, uint8_t* __restrict flags) {
  for (size_t index = 0; index < keys.size(); ++index) {
    const uintptr_t payload = select_payload(buckets[index], masks[index] % kFullBucketBit);
    std::memcpy(&payloads[index], &payload, sizeof(payload));
    flags[index] = uint8_t{masks[index] == kFullBucketBit} | uint8_t{keys[index] == 0};
  }
}

SPOTPS_VECTORIZED void flag_absent_rows(std::span<std::byte* const> rows,
                                        uint8_t* __restrict flags) {
  for (size_t index = 0; index < rows.size(); ++index) flags[index] = rows[index] == nullptr;
}

// Calls prefetch(index) and, kPrefetchDistance indexes later, visit(index), for each index below
// count.
template <typename Prefetch, typename Visit>
void run_with_prefetch(size_t count, Prefetch prefetch, Visit visit) {
  const size_t distance = std::min(count, kPrefetchDistance);
  for (size_t index = 0; index < distance; ++index) prefetch(index);
  for (size_t index = distance; index < count; ++index) {
    prefetch(index);
    visit(index - kPrefetchDistance);
  }
  for (size_t index = count - distance; index < count; ++index) visit(index);
}

// Calls visit(index) for each index below count whose flag is 1. Reads flags up to a multiple of 8.
template <typename Visit>
void for_each_flagged(const uint8_t* flags, size_t count, Visit visit) {
  for (size_t first_index = 0; first_index < count; first_index += 64) {
    const size_t flag_count = std::min<size_t>(64, count - first_index);
    uint64_t bits = 0;
    for (size_t offset = 0; offset < flag_count; offset += 8) {
      bits |= base::pack_flags(flags + first_index + offset) << offset;
    }
    for (; bits != 0; bits &= bits - 1) visit(first_index + std::countr_zero(bits));
  }
}

}  // namespace

struct RowTable::Batch {
  std::array<uint32_t, kMaxBatchSize> directory_indexes;
  std::array<uint32_t, kMaxBatchSize> bucket_indexes;  // Where each key's probing has stopped.
  std::array<uint8_t, kMaxBatchSize + 8> flags;
  std::array<uint16_t, kMaxBatchSize> unresolved;
  size_t unresolved_count;
};

RowTable::RowTable(const RowKernel& kernel, MemoryPool& pool, uint64_t salt)
    : kernel_(kernel),
      pool_(pool),
      salt_(salt),
      row_bytes_(kernel.get_layout().row_bytes),
      has_wide_rows_(row_bytes_ > sizeof(std::byte*)),
      has_zero_initial_rows_(kernel.has_zero_initial_rows()),
      bucket_mask_(pool.get_extent_bytes() / sizeof(Bucket) - 1),
      split_row_count_(get_slot_count() / 16 * 13),
      // A segment is split between batches, so it must have capacity for one more batch.
      batch_size_(std::min<size_t>(kMaxBatchSize, get_slot_count() / 8)),
      directory_buckets_(1),
      directory_segments_(1) {
  segments_.push_back({pool_.allocate_extent()});
  register_segment(0);
}

uint64_t RowTable::get_memory_bytes() const {
  return (segments_.size() + row_extents_.size()) * pool_.get_extent_bytes() +
         oversized_rows_.size() * row_bytes_;
}

void RowTable::find_payloads(std::span<const uint64_t> keys, Batch& batch,
                             std::byte** payloads) const {
  hash_keys(keys, salt_, kCoordinateBits - depth_, bucket_mask_, batch.directory_indexes.data(),
            batch.bucket_indexes.data());
  std::array<uintptr_t, kMaxBatchSize> buckets;
  std::array<uint32_t, kMaxBatchSize> masks;
  Bucket* const* const directory = directory_buckets_.data();
  // The cache misses overlap, because no branch or store address depends on a bucket.
  run_with_prefetch(
      keys.size(),
      [&](size_t index) {
        const Bucket* bucket =
            directory[batch.directory_indexes[index]] + batch.bucket_indexes[index];
        base::prefetch_line(bucket);
        buckets[index] = reinterpret_cast<uintptr_t>(bucket);
      },
      [&](size_t index) {
        const auto& stored_keys = std::bit_cast<const Bucket*>(buckets[index])->keys;
        masks[index] = match_key(stored_keys, keys[index]) +
                       kFullBucketBit * uint32_t{stored_keys.back() != 0};
      });
  select_payloads(keys, buckets.data(), masks.data(), payloads, batch.flags.data());
  std::fill_n(&batch.flags[keys.size()], 8, 0);

  batch.unresolved_count = 0;
  for_each_flagged(batch.flags.data(), keys.size(), [&](size_t index) {
    if (keys[index] != 0) {
      batch.unresolved[batch.unresolved_count++] = index;
    } else {
      payloads[index] = has_zero_key_ ? reinterpret_cast<std::byte*>(&zero_key_payload_) : nullptr;
    }
  });
  // Each round waits for memory once. Few keys reach the later rounds, so those can read far ahead.
  for (uint32_t window = 1; batch.unresolved_count > 0; window = std::min(2 * window, kMaxWindow)) {
    probe_next_buckets(keys, window, batch, payloads);
  }
}

void RowTable::probe_next_buckets(std::span<const uint64_t> keys, uint32_t window, Batch& batch,
                                  std::byte** payloads) const {
  const std::span unresolved(batch.unresolved.data(), batch.unresolved_count);
  size_t unresolved_count = 0;
  for (const uint16_t index : unresolved) {
    const Bucket* const buckets = directory_buckets_[batch.directory_indexes[index]];
    for (uint32_t step = 1; step <= window; ++step) {
      base::prefetch_line(buckets + ((batch.bucket_indexes[index] + step) & bucket_mask_));
    }
  }
  for (const uint16_t index : unresolved) {
    Bucket* const buckets = directory_buckets_[batch.directory_indexes[index]];
    const uint64_t key = keys[index];
    const uint32_t start_index = batch.bucket_indexes[index];
    // No branch depends on a bucket. A key occurs once, so a match anywhere in the window is valid.
    uintptr_t payload = 0;
    uint32_t are_all_full = 1;
    uint32_t step_count = 0;
    for (uint32_t step = 1; step <= window; ++step) {
      const Bucket& bucket = buckets[(start_index + step) & bucket_mask_];
      payload |= select_payload(reinterpret_cast<uintptr_t>(&bucket), match_key(bucket.keys, key));
      step_count += are_all_full;
      are_all_full &= uint32_t{bucket.keys.back() != 0};
    }
    payloads[index] = std::bit_cast<std::byte*>(payload);
    batch.bucket_indexes[index] = (start_index + step_count) & bucket_mask_;
    batch.unresolved[unresolved_count] = index;
    unresolved_count += are_all_full & uint32_t{payload == 0};
  }
  batch.unresolved_count = unresolved_count;
}

void RowTable::find_rows(std::span<const uint64_t> keys, const std::byte** rows) const {
  Batch batch;
  find_payloads(keys, batch, const_cast<std::byte**>(rows));
  if (has_wide_rows_) resolve_wide_rows({rows, keys.size()}, kernel_.get_layout().state_offset);
}

void RowTable::find_or_insert_rows(std::span<const uint64_t> keys, std::byte** rows) {
  while (!full_segments_.empty()) {
    const uint32_t segment_index = full_segments_.back();
    full_segments_.pop_back();
    split_segment(segment_index);
  }
  Batch batch;
  find_payloads(keys, batch, rows);
  flag_absent_rows({rows, keys.size()}, batch.flags.data());
  std::fill_n(&batch.flags[keys.size()], 8, 0);
  for_each_flagged(batch.flags.data(), keys.size(), [&](size_t index) {
    rows[index] = reinterpret_cast<std::byte*>(
        insert_key(keys[index], batch.directory_indexes[index], batch.bucket_indexes[index]));
  });
  for (TableSnapshot* snapshot : snapshots_) preserve_rows(keys, batch, rows, *snapshot);
  if (has_wide_rows_)
    resolve_wide_rows({const_cast<const std::byte**>(rows), keys.size()}, row_bytes_);
}

// An earlier key of the batch may have filled the bucket, or may be the same key.
std::byte** RowTable::insert_key(uint64_t key, uint32_t directory_index, uint32_t bucket_index) {
  if (key == 0) {
    if (!std::exchange(has_zero_key_, true)) initialize_row(key, &zero_key_payload_);
    return &zero_key_payload_;
  }
  for (;; bucket_index = (bucket_index + 1) & bucket_mask_) {
    Bucket& bucket = directory_buckets_[directory_index][bucket_index];
    const uint32_t mask = match_key(bucket.keys, key) | match_key(bucket.keys, 0);
    if (mask == 0) continue;
    const uint32_t slot = std::countr_zero(mask);
    if (bucket.keys[slot] == key) return &bucket.payloads[slot];
    bucket.keys[slot] = key;
    std::byte** const payload = &bucket.payloads[slot];
    initialize_row(key, payload);
    const uint32_t segment_index = directory_segments_[directory_index];
    if (++segments_[segment_index].row_count == split_row_count_) {
      full_segments_.push_back(segment_index);
    }
    for (TableSnapshot* snapshot : snapshots_) {
      snapshot->visit_slot(get_slot_number(directory_index, payload));
    }
    return payload;
  }
}

void RowTable::initialize_row(uint64_t key, std::byte** payload) {
  ++row_count_;
  if (has_wide_rows_) *payload = allocate_wide_row();
  if (!has_zero_initial_rows_) kernel_.initialize_row(key, get_row(payload));
}

uint64_t RowTable::get_slot_number(uint32_t directory_index, std::byte* const* payload) const {
  const size_t offset = reinterpret_cast<uintptr_t>(payload) -
                        reinterpret_cast<uintptr_t>(&directory_buckets_[directory_index]->payloads);
  return uint64_t{directory_segments_[directory_index]} * get_slot_count() +
         offset / sizeof(Bucket) * kBucketSlotCount + offset % sizeof(Bucket) / sizeof(std::byte*);
}

void RowTable::preserve_rows(std::span<const uint64_t> keys, Batch& batch,
                             std::byte* const* payloads, TableSnapshot& snapshot) const {
  const auto get_payload = [payloads](size_t index) {
    return reinterpret_cast<std::byte* const*>(payloads[index]);
  };
  std::array<uint64_t, kMaxBatchSize> slots;
  run_with_prefetch(
      keys.size(),
      [&](size_t index) {
        slots[index] = get_slot_number(batch.directory_indexes[index], get_payload(index));
        snapshot.prefetch_slot(slots[index]);
      },
      [&](size_t index) {
        batch.flags[index] = keys[index] != 0 && snapshot.visit_slot(slots[index]);
      });
  if (has_wide_rows_) {
    for_each_flagged(batch.flags.data(), keys.size(),
                     [&](size_t index) { prefetch_row(*get_payload(index), row_bytes_); });
  }
  for_each_flagged(batch.flags.data(), keys.size(), [&](size_t index) {
    snapshot.copy_row(keys[index], get_row(get_payload(index)));
  });
}

void RowTable::resolve_wide_rows(std::span<const std::byte*> rows, uint32_t used_bytes) const {
  for (const std::byte*& row : rows) {
    if (row == nullptr) continue;
    row = *reinterpret_cast<const std::byte* const*>(row);
    prefetch_row(row, used_bytes);
  }
}

std::byte* RowTable::allocate_wide_row() {
  if (row_bytes_ > pool_.get_extent_bytes() / 8) {
    return oversized_rows_.emplace_back(row_bytes_).data();
  }
  if (unused_row_memory_.size() < row_bytes_) {
    row_extents_.push_back(pool_.allocate_extent());
    unused_row_memory_ = {row_extents_.back().get(), pool_.get_extent_bytes()};
  }
  std::byte* const row = unused_row_memory_.data();
  unused_row_memory_ = unused_row_memory_.subspan(row_bytes_);
  return row;
}

void RowTable::split_segment(uint32_t segment_index) {
  for (TableSnapshot* snapshot : snapshots_) snapshot->copy_segment(segment_index);
  const Segment parent = std::move(segments_[segment_index]);
  SPOTPS_CHECK(parent.depth < kCoordinateBits);
  if (parent.depth == depth_) double_directory();

  const uint32_t depth = parent.depth + 1;
  std::array<Segment, 2> children = {
      Segment{pool_.allocate_extent(), depth, 2 * parent.prefix},
      Segment{pool_.allocate_extent(), depth, 2 * parent.prefix + 1}};
  std::vector<uint8_t> used_slot_counts(2 * size_t{bucket_mask_ + 1});
  const std::span<const Bucket> buckets(parent.get_buckets(), bucket_mask_ + 1);
  const size_t step = std::min(buckets.size(), kMaxBatchSize / kBucketSlotCount);
  for (size_t first_index = 0; first_index < buckets.size(); first_index += step) {
    move_rows(buckets.subspan(first_index, step), children, used_slot_counts);
  }
  segments_[segment_index] = std::move(children[0]);
  segments_.push_back(std::move(children[1]));
  register_segment(segment_index);
  register_segment(segments_.size() - 1);
}

void RowTable::move_rows(std::span<const Bucket> sources, std::array<Segment, 2>& children,
                         std::span<uint8_t> used_slot_counts) const {
  std::array<uint64_t, kMaxBatchSize> keys;
  std::array<std::byte*, kMaxBatchSize> payloads;
  size_t count = 0;
  for (const Bucket& source : sources) {
    std::memcpy(&keys[count], &source.keys, sizeof(source.keys));
    std::memcpy(&payloads[count], &source.payloads, sizeof(source.payloads));
    for (const uint64_t key : source.keys) count += size_t{key != 0};
  }
  Batch batch;
  hash_keys({keys.data(), count}, salt_, kCoordinateBits - children[0].depth, bucket_mask_,
            batch.directory_indexes.data(), batch.bucket_indexes.data());
  const std::array<Bucket*, 2> targets = {children[0].get_buckets(), children[1].get_buckets()};
  uint32_t second_child_count = 0;
  for (size_t index = 0; index < count; ++index) {
    const uint32_t side = batch.directory_indexes[index] & 1;
    uint32_t bucket_index = batch.bucket_indexes[index];
    while (used_slot_counts[2 * bucket_index + side] == kBucketSlotCount) {
      bucket_index = (bucket_index + 1) & bucket_mask_;
    }
    const uint8_t slot = used_slot_counts[2 * bucket_index + side]++;
    targets[side][bucket_index].keys[slot] = keys[index];
    targets[side][bucket_index].payloads[slot] = payloads[index];
    second_child_count += side;
  }
  children[0].row_count += count - second_child_count;
  children[1].row_count += second_child_count;
}

void RowTable::double_directory() {
  const size_t size = directory_buckets_.size();
  directory_buckets_.resize(2 * size);
  directory_segments_.resize(2 * size);
  for (size_t index = 2 * size - 1; index > 0; --index) {
    directory_buckets_[index] = directory_buckets_[index / 2];
    directory_segments_[index] = directory_segments_[index / 2];
  }
  ++depth_;
}

void RowTable::register_segment(uint32_t segment_index) {
  const Segment& segment = segments_[segment_index];
  const size_t entry_count = size_t{1} << (depth_ - segment.depth);
  const size_t first_entry = segment.prefix * entry_count;
  std::fill_n(&directory_buckets_[first_entry], entry_count, segment.get_buckets());
  std::fill_n(&directory_segments_[first_entry], entry_count, segment_index);
  if (segment.row_count >= split_row_count_) full_segments_.push_back(segment_index);
}

}  // namespace spotps::table
