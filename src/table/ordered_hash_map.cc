#include "table/ordered_hash_map.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

#include "base/errors.h"
#include "base/hash.h"
#include "base/prefetch.h"

namespace spotps::table {
namespace {

// It is above every stored hash, so a search ends at an empty slot. A page's last slot is empty.
constexpr uint64_t kEmptyHash = UINT64_MAX;
// Home slots are multiples of this. Four records of logistic regression fill a cache line.
constexpr size_t kBucketSlotCount = 4;
// Zen 3 drops prefetches while about this many cache misses are outstanding.
constexpr size_t kPrefetchDistance = 24;
// Lookups with this many hashes for each entry of the directory find each page only once.
constexpr size_t kMinDenseRangeHashCount = 8;
constexpr int kMaxProbePassCount = 3;
constexpr size_t kMaxLoadPercent = 80;
constexpr size_t kMaxInitialLoadPercent = 70;
// A group is split when it has twice as many.
constexpr size_t kMinGroupPageCount = 3;
constexpr size_t kMaxInsertionCount = 128;
// With uniform hashes, few insertions pass this many buckets.
constexpr size_t kMaxShiftedBucketCount = 64;
// Merging this many records into a group is faster than shifting a page for each of them.
constexpr size_t kMinMergedRecordCount = 32;

template <size_t kPayloadBytes>
struct [[gnu::packed, gnu::may_alias]] PackedRecord {
  uint64_t hash;
  std::byte payload[kPayloadBytes];
};

// Calls visit with a record of record_bytes, so that every copy has a constant size.
template <typename Visitor>
auto visit_record_type(size_t record_bytes, Visitor visit) {
  switch (record_bytes - OrderedHashMap::kHashBytes) {
    case 4:
      return visit(PackedRecord<4>());
    case 8:
      return visit(PackedRecord<8>());
    case 12:
      return visit(PackedRecord<12>());
    default:
      return visit(PackedRecord<OrderedHashMap::kMaxPayloadBytes>());
  }
}

// Returns bound < hash ? pointer : alternative. GCC would use a branch, which is unpredictable.
template <typename Value>
Value* select_if_below(Value* pointer, Value* alternative, uint64_t bound, uint64_t hash) {
#ifdef __x86_64__
  asm("cmp %3, %2; cmovb %1, %0" : "+r"(alternative) : "r"(pointer), "rm"(bound), "r"(hash));
  return alternative;
#else
  return bound < hash ? pointer : alternative;
#endif
}

// Skips count slots if all of them are below hash.
template <typename Record>
Record* skip_lower_slots(Record* slot, size_t count, uint64_t hash) {
  return select_if_below(slot + count, slot, slot[count - 1].hash, hash);
}

uint64_t multiply_high(uint64_t left, uint64_t right) {
  return static_cast<uint64_t>(__uint128_t{left} * right >> 64);
}

// Returns the first slot of bucket whose hash is at least hash, or else the last slot.
template <typename Record>
Record* search_bucket(Record* bucket, uint64_t hash) {
  return skip_lower_slots(skip_lower_slots(bucket, 2, hash), 1, hash);
}

template <typename Record>
void prefetch_bucket(const Record* bucket) {
  base::prefetch_line(bucket);
  if (sizeof(Record) * kBucketSlotCount != base::kCacheLineBytes) {
    base::prefetch_line(reinterpret_cast<const std::byte*>(bucket + kBucketSlotCount) - 1);
  }
}

// Returns nullptr unless slot has hash.
template <typename Record>
std::byte* get_matching_payload(Record* slot, uint64_t hash) {
  return std::bit_cast<std::byte*>(std::bit_cast<uintptr_t>(&slot->payload) &
                                   -uintptr_t{slot->hash == hash});
}

#ifdef __x86_64__
struct Avx2Matcher {
  [[gnu::target("avx2")]] std::byte* operator()(PackedRecord<8>* bucket, uint64_t hash) const {
    // By the mask of matching lanes, which are slots 0, 2, 1 and 3.
    static constexpr uintptr_t kPayloadOffsets[16] = {0, 8, 40, 0, 24, 0, 0, 0, 56};
    static constexpr intptr_t kAddressMasks[16] = {0, -1, -1, 0, -1, 0, 0, 0, -1};
    const auto* const halves = reinterpret_cast<const __m256i_u*>(bucket);
    const __m256i hashes =
        _mm256_unpacklo_epi64(_mm256_loadu_si256(halves), _mm256_loadu_si256(halves + 1));
    const __m256i matches = _mm256_cmpeq_epi64(hashes, _mm256_set1_epi64x(hash));
    const uint32_t mask = _mm256_movemask_pd(_mm256_castsi256_pd(matches));
    return std::bit_cast<std::byte*>((std::bit_cast<uintptr_t>(bucket) & kAddressMasks[mask]) +
                                     kPayloadOffsets[mask]);
  }

  template <typename Probe>
  [[gnu::target("avx2"), gnu::flatten]] static void run_probe(Probe probe) {
    probe(Avx2Matcher());
  }
};
#endif

// Calls probe with the fastest function for Record on this processor that takes a bucket and a
// hash, and returns its payload there or nullptr.
template <typename Record, typename Probe>
void visit_matcher(Probe probe) {
#ifdef __x86_64__
  if constexpr (std::is_same_v<Record, PackedRecord<8>>) {
    if (__builtin_cpu_supports("avx2")) return Avx2Matcher::run_probe(probe);
  }
#endif
  probe([](Record* bucket, uint64_t hash) {
    return get_matching_payload(search_bucket(bucket, hash), hash);
  });
}

// Searches for each hashes[i] from buckets[i] on. Returns how many are beyond kMaxProbePassCount
// buckets, with their indexes in indexes and their next buckets in buckets. A pass takes each
// unfinished search one bucket further, without an unpredictable branch.
template <typename Record, typename MatchBucket>
size_t probe_buckets(std::span<const uint64_t> hashes, Record** __restrict buckets,
                     std::byte** __restrict payloads, uint32_t* __restrict indexes,
                     MatchBucket match_bucket) {
  size_t count = 0;
  const auto probe_bucket = [&](size_t index) {
    const bool continues = buckets[index][kBucketSlotCount - 1].hash < hashes[index];
    payloads[index] = match_bucket(buckets[index], hashes[index]);
    prefetch_bucket(buckets[index] + continues * kBucketSlotCount);
    indexes[count] = index;
    count += size_t{continues};
  };
  size_t index = 0;
  for (; index + kPrefetchDistance < hashes.size(); ++index) {
    prefetch_bucket(buckets[index + kPrefetchDistance]);
    probe_bucket(index);
  }
  for (; index < hashes.size(); ++index) probe_bucket(index);
  for (int pass_count = 1; count > 0; ++pass_count) {
    const std::span unfinished_indexes(indexes, count);
    for (const size_t index : unfinished_indexes) buckets[index] += kBucketSlotCount;
    if (pass_count == kMaxProbePassCount) break;
    count = 0;
    for (const size_t index : unfinished_indexes) probe_bucket(index);
  }
  return count;
}

// Returns the first slot in [slot, end) whose hash is at least hash. Requires that slot is at or
// after the home slot, which makes that condition monotone.
template <typename Record>
Record* find_lower_bound(Record* slot, Record* end, uint64_t hash) {
  constexpr int kLinearSlotCount = 32;
  for (int count = 0; count < kLinearSlotCount; ++count, ++slot) {
    if (slot->hash >= hash) return slot;
  }
  return std::partition_point(slot, end, [=](const Record& record) { return record.hash < hash; });
}

template <typename Record>
struct Insertion {
  Record* bucket;
  Record* last_bucket;  // Of the page.
  Record record;
};

// Keeps the lowest of bucket's records and added in bucket, and stores the highest in displaced,
// which may alias added.
template <typename Record>
void insert_into_bucket(Record* bucket, const Record& added, Record& displaced) {
  const uint64_t hash = added.hash;
  // GCC would split a Record into two stores, which cannot be forwarded to one load.
  const auto bytes = std::bit_cast<std::array<std::byte, sizeof(Record)>>(added);
  displaced = bucket[kBucketSlotCount - 1];
  const uint64_t last_hash = bucket[kBucketSlotCount - 1].hash;
  size_t slot_index = 0;
  for (size_t index = kBucketSlotCount - 1; index > 0; --index) {
    const size_t is_lower = bucket[index - 1].hash < hash;
    bucket[index] = bucket[index - 1 + is_lower];
    slot_index += is_lower;
  }
  std::memcpy(select_if_below(&displaced, bucket + slot_index, last_hash, hash), &bytes,
              sizeof(bytes));
}

// A pass takes each insertion one bucket further, without an unpredictable branch; their order does
// not affect the result. Returns those whose records need a rebuilt page.
template <typename Record>
std::span<Insertion<Record>> finish_insertions(std::span<Insertion<Record>> insertions) {
  for (size_t pass_count = 0; !insertions.empty(); ++pass_count) {
    if (pass_count == kMaxShiftedBucketCount && insertions.size() >= kMinMergedRecordCount) break;
    size_t count = 0;
    size_t blocked_count = 0;
    for (const Insertion<Record>& insertion : insertions) {
      Record* const bucket = insertion.bucket;
      if (bucket == insertion.last_bucket && bucket[kBucketSlotCount - 2].hash != kEmptyHash)
          [[unlikely]] {
        insertions[count++] = insertion;
        ++blocked_count;
        continue;
      }
      const size_t is_full = bucket[kBucketSlotCount - 1].hash != kEmptyHash;
      prefetch_bucket(bucket + is_full * 3 * kBucketSlotCount);
      Insertion<Record>& next = insertions[count];
      next.bucket = bucket + kBucketSlotCount;
      next.last_bucket = insertion.last_bucket;
      insert_into_bucket(bucket, insertion.record, next.record);
      count += is_full;
    }
    insertions = insertions.first(count);
    if (blocked_count == count) break;
  }
  return insertions;
}

// Returns the end of the output, and may overwrite the record there.
template <typename Record>
Record* copy_occupied_slots(const Record* slots, size_t slot_count, Record* output) {
  for (const Record& slot : std::span(slots, slot_count)) {
    // The hardware prefetcher stops at each boundary of a small page.
    base::prefetch_line(reinterpret_cast<const std::byte*>(&slot) + base::kPageBytes / 2);
    const bool is_occupied = slot.hash != kEmptyHash;
    *output = slot;
    output += is_occupied;
  }
  return output;
}

template <typename Record>
size_t count_records_up_to(std::span<const Record> records, uint64_t max_hash) {
  const auto is_included = [=](const Record& record) { return record.hash <= max_hash; };
  return std::ranges::partition_point(records, is_included) - records.begin();
}

}  // namespace

OrderedHashMap::OrderedHashMap(MemoryPool& pool, size_t payload_bytes, uint64_t salt)
    : pool_(pool), record_bytes_(kHashBytes + payload_bytes), salt_(salt) {
  SPOTPS_CHECK(payload_bytes > 0 && payload_bytes <= kMaxPayloadBytes && payload_bytes % 4 == 0);
}

inline size_t OrderedHashMap::PageView::get_home_slot(uint64_t hash) const {
  return multiply_high(hash - min_hash, scale) * kBucketSlotCount;
}

inline const OrderedHashMap::PageView& OrderedHashMap::find_page(uint64_t hash) const {
  const PageView* view = &directory_[multiply_high(hash, range_count_)];
  view = select_if_below(view + 1, view, view->max_hash, hash);
  if (hash >= view->min_hash) [[likely]] {
    return *view;
  }
  return pages_.lower_bound(hash)->second.view;
}

void OrderedHashMap::find_payloads(std::span<const uint64_t> hashes, std::byte** payloads) const {
  if (pages_.empty() || hashes.empty()) {
    std::fill_n(payloads, hashes.size(), nullptr);
    return;
  }
  visit_record_type(record_bytes_, [&]<typename Record>(Record) {
    find_typed_payloads<Record>(hashes, payloads);
  });
}

// The fewer instructions are between two prefetches, the more page walks overlap. probe_buckets
// repeats the prefetches, in case the processor has dropped them.
template <typename Record>
bool OrderedHashMap::prefetch_home_buckets(std::span<const uint64_t> hashes,
                                           Record** __restrict buckets) const {
  const auto get_bucket = [](const PageView& view, uint64_t hash) {
    return reinterpret_cast<Record*>(view.slots) + view.get_home_slot(hash);
  };
  bool includes_last_page = false;
  const size_t range_count = multiply_high(hashes.back() - hashes.front(), range_count_);
  if (hashes.size() < range_count * kMinDenseRangeHashCount) {
    // The end of a page's hashes would be an unpredictable branch.
    for (size_t index = 0; index < hashes.size(); ++index) {
      const PageView& view = find_page(hashes[index]);
      includes_last_page |= view.max_hash == kEmptyHash;
      buckets[index] = get_bucket(view, hashes[index]);
    }
    for (const Record* bucket : std::span(buckets, hashes.size())) prefetch_bucket(bucket);
    return includes_last_page;
  }
  for (size_t index = 0; index < hashes.size();) {
    const PageView view = find_page(hashes[index]);
    includes_last_page |= view.max_hash == kEmptyHash;
    do {
      buckets[index] = get_bucket(view, hashes[index]);
      prefetch_bucket(buckets[index]);
    } while (++index < hashes.size() && view.contains_hash(hashes[index]));
  }
  return includes_last_page;
}

template <typename Record>
[[gnu::flatten]] void OrderedHashMap::find_typed_payloads(std::span<const uint64_t> hashes,
                                                          std::byte** __restrict payloads) const {
  std::array<Record*, kMaxBatchSize> buckets;
  const bool includes_last_page = prefetch_home_buckets(hashes, buckets.data());
  std::array<uint32_t, kMaxBatchSize> indexes;
  size_t unfinished_count = 0;
  visit_matcher<Record>([&](auto match_bucket) {
    unfinished_count =
        probe_buckets(hashes, buckets.data(), payloads, indexes.data(), match_bucket);
  });
  for (const size_t index : std::span(indexes).first(unfinished_count)) {
    const uint64_t hash = hashes[index];
    auto* const end = reinterpret_cast<Record*>(find_page(hash).slots) + page_slot_count_;
    payloads[index] = get_matching_payload(find_lower_bound(buckets[index], end, hash), hash);
  }
  for (size_t index = 0; includes_last_page && index < hashes.size(); ++index) {
    if (hashes[index] != kEmptyHash) continue;
    payloads[index] = has_last_hash_ ? &last_hash_record_[kHashBytes] : nullptr;
  }
}

void OrderedHashMap::insert_records(std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  visit_record_type(record_bytes_, [&]<typename Record>(Record) {
    std::span records(reinterpret_cast<const Record*>(bytes.data()), bytes.size() / sizeof(Record));
    if (pages_.empty()) {
      build_groups<Record>({}, 0, UINT64_MAX);
    }
    record_count_ += records.size();
    if (records.back().hash == kEmptyHash) {
      has_last_hash_ = true;
      std::memcpy(last_hash_record_.data(), &records.back(), sizeof(Record));
      records = records.first(records.size() - 1);
    }
    insert_typed_records(records);
  });
}

template <typename Record>
void OrderedHashMap::insert_typed_records(std::span<const Record> records) {
  std::array<Insertion<Record>, kMaxInsertionCount> insertions;
  std::vector<Record> remaining_records;
  while (!records.empty()) {
    const size_t max_page_record_count = page_slot_count_ * kMaxLoadPercent / 100;
    const size_t max_count = std::min(records.size(), insertions.size());
    size_t count = 0;
    for (; count < max_count; ++count) {
      const PageView& view = find_page(records[count].hash);
      // A page that these records would overfill is rebuilt at once.
      const size_t excess_index = count + max_page_record_count -
                                  std::min<size_t>(view.page->record_count, max_page_record_count);
      if (excess_index < records.size() && records[excess_index].hash <= view.max_hash) break;
      ++view.page->record_count;
      auto* const slots = reinterpret_cast<Record*>(view.slots);
      insertions[count] = {slots + view.get_home_slot(records[count].hash),
                           slots + page_slot_count_ - kBucketSlotCount, records[count]};
    }
    records = records.subspan(count);
    const std::span unfinished = finish_insertions(std::span(insertions).first(count));
    if (unfinished.empty() && count == max_count) continue;
    if (!unfinished.empty()) {
      std::vector<Record> merged(records.begin(), records.end());
      for (const Insertion<Record>& insertion : unfinished) {
        --find_page(insertion.record.hash).page->record_count;
        merged.push_back(insertion.record);
      }
      const auto get_hash = [](const Record& record) { return record.hash; };
      const auto middle = merged.begin() + records.size();
      std::ranges::sort(middle, merged.end(), {}, get_hash);
      std::ranges::inplace_merge(merged, middle, {}, get_hash);
      records = remaining_records = std::move(merged);
    }
    records = records.subspan(rebuild_group(records));
  }
}

void OrderedHashMap::prefetch_insertion(uint64_t hash) const {
  if (pages_.empty()) return;
  const PageView& view = find_page(hash);
  base::prefetch_line(view.page);
  const std::byte* const home = view.slots + view.get_home_slot(hash) * record_bytes_;
  for (const size_t line : {1, 2}) base::prefetch_line(home + line * base::kCacheLineBytes);
}

// Rebuilds the group of added_records[0] with those that belong to it, and returns their number.
template <typename Record>
size_t OrderedHashMap::rebuild_group(std::span<const Record> added_records) {
  auto first = pages_.lower_bound(uint64_t{added_records[0].hash});
  while (!first->second.starts_group) --first;
  const auto end = std::find_if(std::next(first), pages_.end(),
                                [](const auto& entry) { return entry.second.starts_group; });
  const uint64_t min_hash = first->second.view.min_hash;
  const uint64_t max_hash = std::prev(end)->first;
  added_records = added_records.first(count_records_up_to(added_records, max_hash));

  size_t count = added_records.size();
  for (auto entry = first; entry != end; ++entry) count += entry->second.record_count;
  const auto records = std::make_unique_for_overwrite<Record[]>(count + 1);
  Record* stored = &records[added_records.size()];
  Record* output = stored;
  for (auto entry = first; entry != end; ++entry) {
    output = copy_occupied_slots(reinterpret_cast<const Record*>(entry->second.view.slots),
                                 page_slot_count_, output);
  }
  // The last page's empty slot has been copied to records[count], and ends the inner loop.
  output = records.get();
  for (const Record& added : added_records) {
    while (stored->hash < added.hash) *output++ = *stored++;
    *output++ = added;
  }
  pages_.erase(first, end);
  build_groups<Record>({records.get(), count}, min_hash, max_hash);
  return added_records.size();
}

// Adds the pages of [min_hash, max_hash], which has records.
template <typename Record>
void OrderedHashMap::build_groups(std::span<const Record> records, uint64_t min_hash,
                                  uint64_t max_hash) {
  const auto get_max_initial_count = [&] {
    return page_slot_count_ * kMaxInitialLoadPercent / 100;
  };
  while (page_bytes_ < pool_.get_extent_bytes() && records.size() >= get_max_initial_count()) {
    constexpr size_t kBucketBytes = kBucketSlotCount * sizeof(Record);
    page_bytes_ = std::clamp(2 * page_bytes_, kBucketBytes, pool_.get_extent_bytes());
    page_slot_count_ = page_bytes_ / kBucketBytes * kBucketSlotCount;
  }
  uint64_t next_hash = min_hash;
  for (size_t page_count = records.size() / get_max_initial_count() + 1; page_count > 0;) {
    size_t group_page_count = page_count;
    size_t group_record_count = records.size();
    if (page_count >= 2 * kMinGroupPageCount) {
      // Equal groups would all grow at the same time. This one gets 92% to 108% of its share.
      group_page_count = kMinGroupPageCount;
      const size_t percent = 92 + base::mix64(salt_ + records[0].hash + record_count_) % 17;
      group_record_count = records.size() * group_page_count / page_count * percent / 100;
    }
    for (size_t index = 0; index < group_page_count; ++index) {
      const size_t count = group_record_count / (group_page_count - index);
      const uint64_t last_hash = --page_count == 0 ? max_hash : records[count].hash - 1;
      build_page(records.first(count), next_hash, last_hash).starts_group = index == 0;
      records = records.subspan(count);
      group_record_count -= count;
      next_hash = last_hash + 1;
    }
    // Rounding and smaller shares must not add up in the last group.
    if (page_count > kMinGroupPageCount) {
      page_count = std::max(page_count, records.size() / get_max_initial_count() + 1);
    }
  }
  update_directory(min_hash, max_hash);
}

template <typename Record>
OrderedHashMap::Page& OrderedHashMap::build_page(std::span<const Record> records, uint64_t min_hash,
                                                 uint64_t max_hash) {
  Page& page = pages_[max_hash];
  page.record_count = records.size();
  page.memory = pool_.allocate_bytes(page_bytes_);
  // The last slots are no record's home, and take the overflow of the buckets before them.
  const size_t overflow_slot_count = std::min<size_t>(page_slot_count_ / 8, 32);
  const size_t usable_slot_count = page_slot_count_ - 1 - overflow_slot_count / 2;
  const __uint128_t bucket_count = (page_slot_count_ - overflow_slot_count) / kBucketSlotCount;
  const __uint128_t scale = (bucket_count << 64) / (__uint128_t{max_hash - min_hash} + 1);
  PageView view{min_hash, max_hash, static_cast<uint64_t>(std::min<__uint128_t>(scale, UINT64_MAX)),
                page.memory.get(), &page};
  const auto write_records = [&] {
    std::memset(view.slots, 0xff, page_bytes_);
    size_t slot = 0;
    for (const Record& record : records) {
      slot = std::max(slot, view.get_home_slot(record.hash));
      if (slot >= usable_slot_count) return false;
      reinterpret_cast<Record*>(view.slots)[slot++] = record;
    }
    return true;
  };
  // Records that cluster at the end of the range need earlier home slots. Scale 0 always fits.
  SPOTPS_CHECK(records.size() <= usable_slot_count);
  while (!write_records()) view.scale = view.scale / 4 * 3;
  page.view = view;
  return page;
}

void OrderedHashMap::update_directory(uint64_t min_hash, uint64_t max_hash) {
  // An entry's range should be narrower than a page's, so that it overlaps at most two pages.
  if (2 * directory_.size() < 3 * pages_.size()) {
    directory_.resize(2 * pages_.size());
    range_count_ = directory_.size() - 1;
    min_hash = 0;
    max_hash = UINT64_MAX;
  }
  size_t index = min_hash == 0 ? 0 : multiply_high(min_hash - 1, range_count_) + 1;
  const auto end = pages_.upper_bound(max_hash);
  for (auto entry = pages_.lower_bound(min_hash); entry != end; ++entry) {
    const size_t last_index = multiply_high(entry->first, range_count_);
    for (; index <= last_index; ++index) directory_[index] = entry->second.view;
  }
  directory_.back() = pages_.rbegin()->second.view;
}

size_t OrderedHashMap::copy_records(uint64_t min_hash, uint64_t max_hash,
                                    std::span<std::byte> output) const {
  return visit_record_type(record_bytes_, [&]<typename Record>(Record) {
    auto* const records = reinterpret_cast<Record*>(output.data());
    const size_t max_count = output.size() / sizeof(Record);
    size_t count = 0;
    for (auto entry = pages_.lower_bound(min_hash);
         count < max_count && entry != pages_.end() && entry->second.view.min_hash <= max_hash;
         ++entry) {
      const PageView& view = entry->second.view;
      const auto* slot = reinterpret_cast<const Record*>(view.slots);
      const Record* const end = slot + page_slot_count_;
      if (min_hash > view.min_hash) {
        slot = find_lower_bound(slot + view.get_home_slot(min_hash), end, min_hash);
      }
      while (slot < end && count < max_count) {
        const size_t slot_count = std::min<size_t>(end - slot, max_count - count);
        count = copy_occupied_slots(slot, slot_count, records + count) - records;
        slot += slot_count;
      }
    }
    if (has_last_hash_ && count < max_count) {
      std::memcpy(&records[count++], last_hash_record_.data(), sizeof(Record));
    }
    return count_records_up_to<Record>({records, count}, max_hash);
  });
}

}  // namespace spotps::table
