#include "models/store/tsv_export.h"

#include <charconv>

#include "base/buffer.h"
#include "base/ordered_tasks.h"
#include "models/store/record_blocks.h"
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

base::Buffer format_block(const StoredModel& model, const RecordBlock& block) {
  const pb::TableSpec& spec = model.get_metadata().tables(block.table_index).spec();
  const size_t record_bytes = table::get_record_bytes(protocol::make_row_layout(spec));
  const size_t max_line_bytes = spec.name().size() + (spec.dimension() + 1) * kMaxFieldBytes + 1;
  const auto append_values = spec.value_type() == pb::INT64 ? append_fields<int64_t>  //
                                                            : append_fields<float>;
  const base::Buffer text(block.row_count * max_line_bytes);
  char* const begin = reinterpret_cast<char*>(text.data());
  char* output = begin;
  for (const auto records : block.ranges) {
    for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
      output = std::copy(spec.name().begin(), spec.name().end(), output);
      output = append_fields<uint64_t>(&records[offset], 1, output);
      output = append_values(&records[offset + table::kKeyBytes], spec.dimension(), output);
      *output++ = '\n';
    }
  }
  return text.slice(0, output - begin);
}

}  // namespace

Status export_tsv(const StoredModel& model, TextSink sink) {
  const std::vector<RecordBlock> blocks = cut_record_blocks(model, kBlockBytes);
  return base::run_ordered_tasks(
      blocks.size(), base::get_cpu_count(), [&](uint64_t block_index, int) {
        return base::Completion(
            [sink, text = format_block(model, blocks[block_index])] { return sink(text.view()); });
      });
}

}  // namespace spotps::models
