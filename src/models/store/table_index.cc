#include "models/store/table_index.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/ordered_tasks.h"
#include "table/part_format.h"

namespace spotps::models {
namespace {

// Keys whose cache misses overlap.
constexpr size_t kBlockKeyCount = 64;

// Keeps the load factor at 2/3, and one slot empty.
size_t get_slot_count(uint64_t row_count) { return row_count + row_count / 2 + 1; }

}  // namespace

TableIndex::TableIndex(const pb::TableSpec& spec, uint32_t shard_count)
    : layout_(table::make_part_layout(spec)),
      record_bytes_(table::get_record_bytes(layout_)),
      read_row_bytes_(layout_.dimension * std::max<size_t>(layout_.value_bytes, sizeof(float))),
      shards_(shard_count),
      shard_memory_(shard_count) {}

TableIndex::TableIndex(const StoredModel& model, size_t table_index)
    : TableIndex(model.get_metadata().tables(table_index).spec(),
                 model.get_metadata().shard_count()) {
  const auto& parts = model.get_metadata().tables(table_index).parts();
  const Status status =
      base::run_parallel_tasks(parts.size(), base::get_cpu_count(), [&](uint64_t index) {
        add_part(parts[index].shard(), model.get_part(table_index, index));
        return Status();
      });
  SPOTPS_CHECK(status.ok());
}

void TableIndex::add_part(protocol::ShardId shard, MappedPart part) {
  const size_t row_count = part.records.size() / record_bytes_;
  const size_t slot_count = get_slot_count(row_count);
  base::AlignedBuffer memory = base::allocate_for_random_access(slot_count * sizeof(uint32_t));
  auto* const slots = reinterpret_cast<uint32_t*>(memory.data());
  std::fill_n(slots, slot_count, 0);
  shards_[shard] = {part.records.data(),
                    {slots, slot_count},
                    static_cast<uint32_t>(std::bit_ceil(row_count + 1) - 1)};
  insert_rows(shards_[shard], row_count, slots);
  shard_memory_[shard] = {std::move(part), std::move(memory)};
}

// The shard takes the high bits of the hash, so the slot takes the low half. The tag is the high
// half with its least significant bits on top.
TableIndex::Probe TableIndex::start_probe(const ShardIndex& shard, uint64_t key) const {
  const uint64_t hash = base::mix64(key);
  const size_t slot_index = ((hash & 0xffffffff) * shard.slots.size()) >> 32;
  __builtin_prefetch(&shard.slots[slot_index]);
  return {&shard, slot_index, __builtin_bswap32(hash >> 32) & ~shard.row_mask};
}

// Returns the next record whose tag matches, or nullptr at the end of the probe sequence.
const std::byte* TableIndex::find_next_candidate(Probe& probe) const {
  const ShardIndex& shard = *probe.shard;
  while (const uint32_t slot = shard.slots[probe.slot_index]) {
    if (++probe.slot_index == shard.slots.size()) probe.slot_index = 0;
    if ((slot & ~shard.row_mask) == probe.tag) {
      return shard.records + ((slot & shard.row_mask) - 1) * record_bytes_;
    }
  }
  return nullptr;
}

void TableIndex::insert_rows(const ShardIndex& shard, size_t row_count, uint32_t* slots) const {
  std::array<Probe, kBlockKeyCount> probes;
  for (size_t first_row = 0; first_row < row_count; first_row += kBlockKeyCount) {
    const size_t key_count = std::min(kBlockKeyCount, row_count - first_row);
    for (size_t index = 0; index < key_count; ++index) {
      const std::byte* record = shard.records + (first_row + index) * record_bytes_;
      probes[index] = start_probe(shard, table::load_unaligned<uint64_t>(record));
    }
    for (size_t index = 0; index < key_count; ++index) {
      while (find_next_candidate(probes[index]) != nullptr) continue;
      slots[probes[index].slot_index] = probes[index].tag | (first_row + index + 1);
    }
  }
}

void TableIndex::read_value_bytes(std::span<const uint64_t> keys,
                                  std::span<std::byte> values) const {
  SPOTPS_CHECK(values.size() == keys.size() * read_row_bytes_);
  for (size_t offset = 0; offset < keys.size(); offset += kBlockKeyCount) {
    read_block(keys.subspan(offset, std::min(kBlockKeyCount, keys.size() - offset)),
               &values[offset * read_row_bytes_]);
  }
}

bool TableIndex::has_key(uint64_t key) const {
  const std::byte* record = nullptr;
  find_block({&key, 1}, &record);
  return record != nullptr;
}

void TableIndex::find_records(std::span<const uint64_t> keys,
                              std::span<const std::byte*> records) const {
  SPOTPS_CHECK(records.size() == keys.size());
  for (size_t offset = 0; offset < keys.size(); offset += kBlockKeyCount) {
    find_block(keys.subspan(offset, std::min(kBlockKeyCount, keys.size() - offset)),
               &records[offset]);
  }
}

void TableIndex::find_block(std::span<const uint64_t> keys, const std::byte** records) const {
  std::array<Probe, kBlockKeyCount> probes;
  for (size_t index = 0; index < keys.size(); ++index) {
    probes[index] =
        start_probe(shards_[protocol::get_shard(keys[index], shards_.size())], keys[index]);
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    records[index] = find_next_candidate(probes[index]);
    __builtin_prefetch(records[index]);
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    const std::byte*& record = records[index];
    while (record != nullptr && table::load_unaligned<uint64_t>(record) != keys[index]) {
      record = find_next_candidate(probes[index]);
    }
  }
}

void TableIndex::read_block(std::span<const uint64_t> keys, std::byte* values) const {
  std::array<const std::byte*, kBlockKeyCount> records;
  find_block(keys, records.data());
  const size_t row_bytes = read_row_bytes_;
  const bool is_one_float = row_bytes == sizeof(float) && !layout_.is_narrow;
  for (size_t index = 0; index < keys.size(); ++index, values += row_bytes) {
    const std::byte* record = records[index];
    if (record == nullptr) {
      std::memset(values, 0, row_bytes);
    } else if (is_one_float) {
      std::memcpy(values, record + table::kKeyBytes, sizeof(float));
    } else {
      table::read_record_values(layout_, record, values);
    }
  }
}

}  // namespace spotps::models
