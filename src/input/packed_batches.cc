#include "input/packed_batches.h"

#include <algorithm>
#include <utility>

namespace spotps::input {
namespace {

constexpr size_t kMinMappedSize = 16 << 10;

// A record has the varints rank and bad_row_count, and then each array's length and elements. It
// omits the first and the last of row_offsets. Its fields are in narrow_fields if each fits in a
// byte.
struct Record {
  uint64_t rank = 0;
  uint32_t bad_row_count = 0;
  std::vector<float> labels;
  std::vector<float> all_labels;
  std::vector<uint32_t> row_offsets;
  std::vector<uint64_t> keys;
  std::vector<float> values;
  std::vector<float> weights;
  std::vector<uint32_t> fields;
  std::vector<uint8_t> narrow_fields;
};

// Grows bytes by an eighth, because spare capacity is not counted against the input memory.
void append_bytes(const char* data, size_t size, std::vector<char>& bytes) {
  if (bytes.size() + size > bytes.capacity()) bytes.reserve((bytes.size() + size) * 9 / 8 + 32);
  bytes.insert(bytes.end(), data, data + size);
}

void append_varint(uint64_t value, std::vector<char>& bytes) {
  for (bool has_more = true; has_more; value >>= 7) {
    has_more = value > 127;
    const auto byte = static_cast<char>((value & 127) | (has_more ? 128 : 0));
    append_bytes(&byte, 1, bytes);
  }
}

template <typename Value>
void append_array(std::span<const Value> values, std::vector<char>& bytes) {
  append_varint(values.size(), bytes);
  append_bytes(reinterpret_cast<const char*>(values.data()), values.size_bytes(), bytes);
}

uint64_t read_varint(const char*& cursor) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(*cursor++);
    value |= (byte & 127) << shift;
    if (byte < 128) return value;
  }
}

template <typename Value>
void read_array(const char*& cursor, std::vector<Value>& values) {
  values.resize(read_varint(cursor));
  std::copy_n(cursor, values.size() * sizeof(Value), reinterpret_cast<char*>(values.data()));
  cursor += values.size() * sizeof(Value);
}

// Returns the start of the next record.
const char* read_record(const char* cursor, Record& record) {
  record.rank = read_varint(cursor);
  record.bad_row_count = read_varint(cursor);
  read_array(cursor, record.labels);
  read_array(cursor, record.all_labels);
  read_array(cursor, record.row_offsets);
  read_array(cursor, record.keys);
  read_array(cursor, record.values);
  read_array(cursor, record.weights);
  read_array(cursor, record.narrow_fields);
  if (record.narrow_fields.empty()) {
    read_array(cursor, record.fields);
  } else {
    record.fields.assign(record.narrow_fields.begin(), record.narrow_fields.end());
  }
  record.row_offsets.insert(record.row_offsets.begin(), 0);
  if (!record.labels.empty()) record.row_offsets.push_back(record.keys.size());
  return cursor;
}

}  // namespace

void PackedBatches::add_batch(uint64_t rank, const data::ExampleBatch& batch) {
  append_varint(rank, bytes_);
  append_varint(batch.bad_row_count, bytes_);
  append_array(batch.labels, bytes_);
  append_array(batch.all_labels, bytes_);
  append_array(batch.labels.empty() ? std::span<const uint32_t>()
                                    : batch.row_offsets.subspan(1, batch.get_row_count() - 1),
               bytes_);
  append_array(batch.keys, bytes_);
  append_array(batch.values, bytes_);
  append_array(batch.weights, bytes_);
  std::vector<uint8_t> narrow_fields;
  if (!batch.fields.empty() && std::ranges::max(batch.fields) <= UINT8_MAX) {
    narrow_fields.assign(batch.fields.begin(), batch.fields.end());
  }
  append_array<uint8_t>(narrow_fields, bytes_);
  if (narrow_fields.empty()) append_array(batch.fields, bytes_);
}

void PackedBatches::move_to_mapping() {
  if (bytes_.size() >= kMinMappedSize && mapped_bytes_.try_append(bytes_)) {
    bytes_ = std::vector<char>();
  }
}

Status PackedBatches::read_batches(data::BatchCallback callback) const {
  Record record;
  std::vector<std::pair<uint64_t, const char*>> starts;  // With the rank.
  for (const std::span<const char> bytes : {mapped_bytes_.get_bytes(), std::span(bytes_)}) {
    for (const char* cursor = bytes.data(); cursor != bytes.data() + bytes.size();) {
      const char* const start = std::exchange(cursor, read_record(cursor, record));
      starts.emplace_back(record.rank, start);
    }
  }
  std::ranges::stable_sort(starts, {}, [](const auto& start) { return start.first; });
  for (const auto& [rank, start] : starts) {
    read_record(start, record);
    RETURN_IF_ERROR(callback({record.labels,
                              record.row_offsets,
                              record.keys,
                              record.values,
                              record.bad_row_count,
                              record.weights,
                              record.fields,
                              {},
                              record.all_labels}));
  }
  return {};
}

}  // namespace spotps::input
