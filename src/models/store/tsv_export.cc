#include "models/store/tsv_export.h"

#include <charconv>
#include <functional>

#include "base/buffer.h"
#include "base/ordered_tasks.h"
#include "models/store/record_blocks.h"
#include "models/store/table_index.h"
#include "table/part_format.h"

namespace spotps::models {
namespace {

constexpr size_t kBlockBytes = size_t{256} << 10;
// Of a separator and any 64-bit integer or float.
constexpr size_t kMaxFieldBytes = 21;

template <typename Value>
char* append_fields(const std::byte* values, size_t value_count, char* output) {
  for (size_t index = 0; index < value_count; ++index) {
    *output = '\t';
    const auto value = table::load_unaligned<Value>(values + index * sizeof(Value));
    output = std::to_chars(output + 1, output + kMaxFieldBytes, value).ptr;
  }
  return output;
}

using Records = std::vector<const std::byte*>;

// Selects among the records of one table by removing the others. Called concurrently.
using RecordFilter = std::function<void(size_t table_index, Records& records)>;

enum class LineContents { kKeyAndValues, kKey };

// Returns the size of the result of read_record_values.
size_t get_value_bytes(const pb::TableSpec& spec) {
  return protocol::make_row_layout(spec).state_offset;
}

Records list_records(const pb::TableSpec& spec, const RecordBlock& block) {
  const size_t record_bytes = table::get_part_record_bytes(spec);
  Records records;
  records.reserve(block.row_count);
  for (const auto range : block.ranges) {
    for (size_t offset = 0; offset < range.size(); offset += record_bytes) {
      records.push_back(&range[offset]);
    }
  }
  return records;
}

base::Buffer format_records(const pb::TableSpec& spec, const Records& records,
                            LineContents contents) {
  const size_t value_count = contents == LineContents::kKey ? 0 : spec.dimension();
  const size_t max_line_bytes = spec.name().size() + (value_count + 1) * kMaxFieldBytes + 1;
  const auto append_values = spec.value_type() == pb::INT64 ? append_fields<int64_t>  //
                                                            : append_fields<float>;
  const base::Buffer text(records.size() * max_line_bytes);
  char* const begin = reinterpret_cast<char*>(text.data());
  char* output = begin;
  const protocol::RowLayout layout = table::make_part_layout(spec);
  std::vector<std::byte> values(get_value_bytes(spec));
  for (const std::byte* record : records) {
    output = std::copy(spec.name().begin(), spec.name().end(), output);
    output = append_fields<uint64_t>(record, 1, output);
    table::read_record_values(layout, record, values.data());
    output = append_values(values.data(), value_count, output);
    *output++ = '\n';
  }
  return text.slice(0, output - begin);
}

Status export_records(const StoredModel& model, LineContents contents,
                      const RecordFilter& filter_records, TextSink sink) {
  const std::vector<RecordBlock> blocks = cut_record_blocks(model, kBlockBytes);
  return base::run_ordered_tasks(
      blocks.size(), base::get_cpu_count(), [&](uint64_t block_index, int) {
        const RecordBlock& block = blocks[block_index];
        const pb::TableSpec& spec = model.get_metadata().tables(block.table_index).spec();
        Records records = list_records(spec, block);
        if (filter_records) filter_records(block.table_index, records);
        return base::Completion(
            [sink, text = format_records(spec, records, contents)] { return sink(text.view()); });
      });
}

// The table of another model that has the same name as a given table.
struct MatchingTable {
  TableIndex index;  // Without rows if the model has no such table.
  bool has_same_value_format = false;
  protocol::RowLayout layout;
};

MatchingTable index_matching_table(const StoredModel& model, const pb::TableSpec& spec) {
  for (int table_index = 0; table_index < model.get_metadata().tables_size(); ++table_index) {
    const pb::TableSpec& candidate = model.get_metadata().tables(table_index).spec();
    if (candidate.name() != spec.name()) continue;
    return {
        TableIndex(model, table_index),
        candidate.value_type() == spec.value_type() && candidate.dimension() == spec.dimension(),
        table::make_part_layout(candidate)};
  }
  return {TableIndex(spec, /*shard_count=*/1)};
}

// Exports the lines of model that an export of other_model with the same contents would lack.
Status export_difference(const StoredModel& model, const StoredModel& other_model,
                         LineContents contents, TextSink sink) {
  std::vector<MatchingTable> other_tables;
  for (const pb::ModelTable& table : model.get_metadata().tables()) {
    other_tables.push_back(index_matching_table(other_model, table.spec()));
  }
  const auto remove_common_records = [&](size_t table_index, Records& records) {
    const MatchingTable& other_table = other_tables[table_index];
    const pb::TableSpec& spec = model.get_metadata().tables(table_index).spec();
    const protocol::RowLayout layout = table::make_part_layout(spec);
    std::vector<uint64_t> keys(records.size());
    std::ranges::transform(records, keys.begin(), table::load_unaligned<uint64_t>);
    Records other_records(records.size());
    other_table.index.find_records(keys, other_records);
    std::vector<std::byte> values(get_value_bytes(spec));
    std::vector<std::byte> other_values(values.size());
    const auto have_same_values = [&](size_t index) {
      table::read_record_values(layout, records[index], values.data());
      table::read_record_values(other_table.layout, other_records[index], other_values.data());
      return values == other_values;
    };
    for (size_t index = 0; index < records.size(); ++index) {
      if (other_records[index] == nullptr) continue;
      if (contents == LineContents::kKey ||
          (other_table.has_same_value_format && have_same_values(index))) {
        records[index] = nullptr;
      }
    }
    std::erase(records, nullptr);
  };
  return export_records(model, contents, remove_common_records, sink);
}

}  // namespace

Status export_tsv(const StoredModel& model, TextSink sink) {
  return export_records(model, LineContents::kKeyAndValues, nullptr, sink);
}

Status export_tsv_delta(const StoredModel& model, const StoredModel& old_model, TextSink sink) {
  RETURN_IF_ERROR(export_difference(model, old_model, LineContents::kKeyAndValues, sink));
  return export_difference(old_model, model, LineContents::kKey, sink);
}

}  // namespace spotps::models
