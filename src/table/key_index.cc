#include "table/key_index.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/hash.h"
#include "base/vectorize.h"

namespace spotps::table {
namespace {

using protocol::RowId;

constexpr uint32_t kCoordinateBits = 32;

template <typename Value>
using BatchArray = std::array<Value, KeyIndex::kMaxBatchSize>;

// Maps the hash's high half u in [0, 1) to (2u + u^2) / 3. Keys are twice as dense at one end as at
// the other, so segments split at a steady rate and the load factor stays near 0.61, instead of all
// splitting at once from 0.88 to 0.44.
inline uint64_t get_coordinate(uint64_t hash) {
  const uint64_t fraction = hash >> 32;
  return ((2 * fraction + (fraction * fraction >> 32)) * 0x55555555) >> 32;
}

// Computes the leading depth bits of each key's coordinate, and the low half of its hash, which
// gives the bucket and the tag.
SPOTPS_VECTORIZED void hash_keys(std::span<const uint64_t> keys, uint64_t salt, uint32_t depth,
                                 uint32_t* __restrict prefixes, uint32_t* __restrict hashes) {
  for (size_t index = 0; index < keys.size(); ++index) {
    const uint64_t hash = base::mix64(keys[index] ^ salt);
    prefixes[index] = get_coordinate(hash) >> (kCoordinateBits - depth);
    hashes[index] = hash;
  }
}

// Returns a mask above row_id. Segments take the next bit up to an eighth early, so that they are
// not all rewritten at once when the row count reaches a power of two.
uint32_t compute_id_mask(uint64_t row_id, uint32_t segment_index) {
  const uint64_t max_slot_value = row_id + row_id * (segment_index % 64) / 512 + 1;
  return std::min<uint64_t>(UINT64_MAX >> std::countl_zero(max_slot_value), UINT32_MAX);
}

}  // namespace

// Slots fill in order, and 0 marks an empty one. Each loop becomes a few vector instructions.
struct alignas(base::kCacheLineBytes) KeyIndex::Bucket {
  std::array<uint32_t, kBucketSlotCount> slots;

  bool is_full() const { return slots.back() != 0; }

  [[gnu::always_inline]] uint32_t count_used_slots() const {
    uint32_t count = 0;
#pragma GCC unroll 1
    for (const uint32_t slot : slots) count += uint32_t{slot != 0};
    return count;
  }

  // Returns the lowest row ID from min_row_id on that has the tag of hash, or kNoRowId. Empty slots
  // and lower IDs wrap around to large distances.
  [[gnu::always_inline]] RowId find_candidate(uint32_t hash, uint32_t id_mask,
                                              RowId min_row_id) const {
    const uint32_t min_slot = (hash & ~id_mask) + min_row_id + 1;
    uint32_t distance = UINT32_MAX;
#pragma GCC unroll 1
    for (const uint32_t slot : slots) distance = std::min(distance, slot - min_slot);
    return (min_row_id + distance) | -uint32_t{distance >= id_mask - min_row_id};
  }
};

// The state of the lookups of one batch.
struct KeyIndex::Probes {
  uint32_t used_bytes;
  RowId* row_ids;
  const std::byte** rows;
  BatchArray<uint32_t> directory_indexes;
  BatchArray<uint32_t> hashes;
  BatchArray<uint32_t> id_masks;
  BatchArray<const Bucket*> buckets;
  BatchArray<RowId> min_row_ids;  // The bucket's lower candidates have other keys.
  BatchArray<uint16_t> unresolved_indexes;
};

// Tests one candidate for each key get_index(i) with i < probe_count, and returns how many keys
// remain unresolved. The cache misses of each loop overlap, because no branch depends on them.
template <typename GetIndex>
SPOTPS_VECTORIZED [[gnu::flatten]] size_t KeyIndex::advance_probes(const uint64_t* keys,
                                                                   size_t probe_count,
                                                                   GetIndex get_index,
                                                                   Probes& probes) const {
  const RowArray::View view = rows_.get_view();
  const size_t prefetched_bytes = RowArray::kKeyBytes + probes.used_bytes;
  RowId* const row_ids = probes.row_ids;
  const std::byte** const rows = probes.rows;
  BatchArray<uint16_t> full_bucket_flags;  // The rows may evict the buckets from the L1 cache.
  for (size_t probe = 0; probe < probe_count; ++probe) {
    const size_t index = get_index(probe);
    row_ids[index] = probes.buckets[index]->find_candidate(
        probes.hashes[index], probes.id_masks[index], probes.min_row_ids[index]);
    full_bucket_flags[probe] = probes.buckets[index]->is_full();
  }
  for (size_t probe = 0; probe < probe_count; ++probe) {
    const size_t index = get_index(probe);
    const RowId row_id = row_ids[index];
    rows[index] = view.get_packed_row(row_id & -RowId{row_id != protocol::kNoRowId});
    RowArray::prefetch_row(rows[index], prefetched_bytes);
  }
  size_t unresolved_count = 0;
  for (size_t probe = 0; probe < probe_count; ++probe) {
    const size_t index = get_index(probe);
    const uintptr_t has_candidate = row_ids[index] != protocol::kNoRowId;
    const uintptr_t is_found =
        has_candidate & uintptr_t{RowArray::load_key(rows[index]) == keys[index]};
    rows[index] = std::bit_cast<const std::byte*>(
        std::bit_cast<uintptr_t>(rows[index] + RowArray::kKeyBytes) & -is_found);
    probes.unresolved_indexes[unresolved_count] = index;
    unresolved_count += (has_candidate | full_bucket_flags[probe]) - is_found;
  }
  return unresolved_count;
}

[[gnu::noinline]] void KeyIndex::find_keys(std::span<const uint64_t> keys, uint32_t used_bytes,
                                           RowId* row_ids, const std::byte** rows) const {
  if (directory_.empty()) {
    std::fill_n(row_ids, keys.size(), protocol::kNoRowId);
    std::fill_n(rows, keys.size(), nullptr);
    return;
  }
  Probes probes;
  probes.used_bytes = used_bytes;
  probes.row_ids = row_ids;
  probes.rows = rows;
  hash_keys(keys, salt_, depth_, probes.directory_indexes.data(), probes.hashes.data());
  const DirectoryEntry* const directory = directory_.data();
  const uint32_t bucket_mask = bucket_mask_;
  for (size_t index = 0; index < keys.size(); ++index) {
    const DirectoryEntry& entry = directory[probes.directory_indexes[index]];
    probes.id_masks[index] = entry.id_mask;
    probes.buckets[index] = entry.buckets + (probes.hashes[index] & bucket_mask);
    base::prefetch_line(probes.buckets[index]);
  }
  std::fill_n(probes.min_row_ids.begin(), keys.size(), 0);
  size_t count = advance_probes(keys.data(), keys.size(), std::identity(), probes);
  while (count > 0) {
    for (const uint16_t index : std::span(probes.unresolved_indexes).first(count)) {
      probes.min_row_ids[index] = row_ids[index] + 1;  // Wraps to 0 for the next bucket.
      if (row_ids[index] != protocol::kNoRowId) continue;
      const Bucket* const buckets = directory[probes.directory_indexes[index]].buckets;
      const size_t bucket_index = probes.buckets[index] - buckets + 1;
      probes.buckets[index] = buckets + (bucket_index & bucket_mask);
      base::prefetch_line(probes.buckets[index]);
      base::prefetch_line(buckets + ((bucket_index + 1) & bucket_mask));
      base::prefetch_line(buckets + ((bucket_index + 2) & bucket_mask));
    }
    const auto get_index = [&](size_t probe) { return probes.unresolved_indexes[probe]; };
    count = advance_probes(keys.data(), count, get_index, probes);
  }
}

// Requires that no row below min_row_id has key.
[[gnu::always_inline]] inline RowId KeyIndex::insert_key(uint64_t key, RowId min_row_id) {
  if (directory_.empty()) {
    directory_.resize(1);
    segments_.push_back({pool_.allocate_bytes(get_segment_bytes())});
    register_segment(0, compute_id_mask(0, 0));
  }
  const uint64_t hash = base::mix64(key ^ salt_);
  const auto get_entry = [&] {
    return directory_[get_coordinate(hash) >> (kCoordinateBits - depth_)];
  };
  while (segments_[get_entry().segment_index].key_count >= get_max_key_count()) {
    grow_segment(get_entry());
  }
  const DirectoryEntry entry = get_entry();
  const RowId new_row_id = rows_.get_row_count();
  const uint32_t id_mask = entry.id_mask | compute_id_mask(new_row_id, entry.segment_index);
  if (id_mask != entry.id_mask) widen_row_ids(entry.segment_index, entry.id_mask, id_mask);

  for (uint32_t bucket_index = hash;; ++bucket_index) {
    Bucket& bucket = entry.buckets[bucket_index & bucket_mask_];
    for (RowId row_id = bucket.find_candidate(hash, id_mask, min_row_id);
         row_id != protocol::kNoRowId; row_id = bucket.find_candidate(hash, id_mask, row_id + 1)) {
      if (RowArray::load_key(rows_.get_view().get_packed_row(row_id)) == key) return row_id;
    }
    if (bucket.is_full()) continue;
    bucket.slots[bucket.count_used_slots()] = (hash & ~id_mask) | (new_row_id + 1);
    ++segments_[entry.segment_index].key_count;
    rows_.append_row(key);
    return new_row_id;
  }
}

SPOTPS_VECTORIZED [[gnu::flatten]] void KeyIndex::find_or_insert_keys(
    std::span<const uint64_t> keys, RowId* row_ids) {
  BatchArray<const std::byte*> rows;
  find_keys(keys, /*used_bytes=*/0, row_ids, rows.data());
  BatchArray<uint16_t> absent_indexes;
  size_t absent_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    absent_indexes[absent_count] = index;
    absent_count += size_t{row_ids[index] == protocol::kNoRowId};
  }
  const RowId first_new_row_id = rows_.get_row_count();  // The batch may repeat a key.
  for (const uint16_t index : std::span(absent_indexes).first(absent_count)) {
    row_ids[index] = insert_key(keys[index], first_new_row_id);
  }
}

[[gnu::noinline]] void KeyIndex::widen_row_ids(uint32_t segment_index, uint32_t previous_id_mask,
                                               uint32_t id_mask) {
  auto* const buckets = reinterpret_cast<Bucket*>(segments_[segment_index].memory.get());
  for (Bucket& bucket : std::span(buckets, bucket_mask_ + 1)) {
    for (uint32_t& slot : bucket.slots) slot &= ~id_mask | previous_id_mask;
  }
  register_segment(segment_index, id_mask);
}

// Replaces a segment by one of twice the size or, if it fills an extent, by two.
[[gnu::noinline]] void KeyIndex::grow_segment(DirectoryEntry entry) {
  const Segment parent = std::move(segments_[entry.segment_index]);
  const std::span<const Bucket> parent_buckets(entry.buckets, bucket_mask_ + 1);
  std::vector<Segment> children;
  if (get_segment_bytes() < pool_.get_extent_bytes()) {
    bucket_mask_ = 2 * bucket_mask_ + 1;
    children.push_back({pool_.allocate_bytes(get_segment_bytes())});
  } else {
    SPOTPS_CHECK(parent.depth < kCoordinateBits);
    if (parent.depth == depth_) double_directory();
    for (const uint32_t prefix : {2 * parent.prefix, 2 * parent.prefix + 1}) {
      children.push_back({pool_.allocate_bytes(get_segment_bytes()), parent.depth + 1, prefix});
    }
  }

  std::vector<uint8_t> used_slot_counts(2 * parent_buckets.size());
  const size_t step = std::min(parent_buckets.size(), kMaxBatchSize / kBucketSlotCount);
  for (size_t first_index = 0; first_index < parent_buckets.size(); first_index += step) {
    BatchArray<RowId> row_ids;
    size_t count = 0;
    for (const Bucket& bucket : parent_buckets.subspan(first_index, step)) {
      for (size_t slot = 0; slot < kBucketSlotCount; ++slot) {
        row_ids[count + slot] = (bucket.slots[slot] & entry.id_mask) - 1;
      }
      count += bucket.count_used_slots();
    }
    insert_rows({row_ids.data(), count}, entry.id_mask, children, used_slot_counts);
  }

  segments_[entry.segment_index] = std::move(children[0]);
  register_segment(entry.segment_index, entry.id_mask);
  if (children.size() == 1) return;
  segments_.push_back(std::move(children[1]));
  register_segment(segments_.size() - 1, entry.id_mask);
}

// Distributes rows over the one or two new segments of grow_segment.
void KeyIndex::insert_rows(std::span<const RowId> row_ids, uint32_t id_mask,
                           std::span<Segment> targets, std::span<uint8_t> used_slot_counts) const {
  const RowArray::View view = rows_.get_view();
  BatchArray<const std::byte*> packed_rows;
  for (size_t index = 0; index < row_ids.size(); ++index) {
    packed_rows[index] = view.get_packed_row(row_ids[index]);
    base::prefetch_line(packed_rows[index]);
  }
  BatchArray<uint64_t> keys;
  for (size_t index = 0; index < row_ids.size(); ++index) {
    keys[index] = RowArray::load_key(packed_rows[index]);
  }
  BatchArray<uint32_t> prefixes;
  BatchArray<uint32_t> hashes;
  hash_keys({keys.data(), row_ids.size()}, salt_, targets[0].depth, prefixes.data(), hashes.data());

  const std::array buckets = {reinterpret_cast<Bucket*>(targets.front().memory.get()),
                              reinterpret_cast<Bucket*>(targets.back().memory.get())};
  const uint32_t bucket_mask = bucket_mask_;
  uint32_t second_key_count = 0;
  for (size_t index = 0; index < row_ids.size(); ++index) {
    const uint32_t target = prefixes[index] & 1;
    uint8_t* const counts = used_slot_counts.data() + size_t{target} * (bucket_mask + 1);
    uint32_t bucket_index = hashes[index] & bucket_mask;
    while (counts[bucket_index] == kBucketSlotCount) {
      bucket_index = (bucket_index + 1) & bucket_mask;
    }
    buckets[target][bucket_index].slots[counts[bucket_index]++] =
        (hashes[index] & ~id_mask) | (row_ids[index] + 1);
    second_key_count += target;
  }
  targets.front().key_count += row_ids.size() - second_key_count;
  targets.back().key_count += second_key_count;
}

void KeyIndex::double_directory() {
  directory_.resize(2 * directory_.size());
  for (size_t index = directory_.size() - 1; index > 0; --index) {
    directory_[index] = directory_[index / 2];
  }
  ++depth_;
}

void KeyIndex::register_segment(uint32_t segment_index, uint32_t id_mask) {
  const Segment& segment = segments_[segment_index];
  const size_t entry_count = size_t{1} << (depth_ - segment.depth);
  std::fill_n(
      &directory_[segment.prefix * entry_count], entry_count,
      DirectoryEntry{reinterpret_cast<Bucket*>(segment.memory.get()), id_mask, segment_index});
}

}  // namespace spotps::table
