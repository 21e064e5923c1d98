#include "submit/planning/initial_rows.h"

#include <absl/container/flat_hash_map.h>

#include "models/store/model_scorer.h"
#include "models/store/stored_model.h"
#include "models/training/wire_row_codec.h"
#include "protocol/row_layout.h"
#include "table/part_format.h"

namespace spotps::submit {
namespace {

void append_row(const pb::TableSpec& table, const pb::TrainingSettings& training,
                const std::byte* row, float key_scale, InitialRows& rows) {
  const auto get_float = [row](size_t index) {
    return table::load_unaligned<float>(row + index * sizeof(float));
  };
  size_t column = 0;
  size_t state_index = table.dimension();
  for (int index = 0; index < table.column_groups_size(); ++index) {
    const pb::ColumnGroup& group = table.column_groups(index);
    const float multiplier = key_scale / models::get_label_scale(training, index);
    for (const size_t end = column + group.column_count(); column < end; ++column) {
      rows.values.push_back(get_float(column) * multiplier);
    }
    const uint32_t state_count = protocol::count_state_values(table.optimizer(), group);
    rows.accumulators.push_back(state_count > 0 ? get_float(state_index) / key_scale / key_scale
                                                : 0);
    state_index += state_count;
  }
}

}  // namespace

Result<InitialRows> read_initial_rows(const std::string& location, const pb::Workload& workload,
                                      std::span<const uint64_t> keys,
                                      std::span<const float> key_scales) {
  ASSIGN_OR_RETURN(const models::ModelFiles files, models::find_model_files(location));
  RETURN_IF_ERROR(models::check_predictive(files.metadata));
  const pb::ModelTable& table = files.metadata.tables(0);
  const pb::TableSpec& spec = table.spec();
  if (spec.dimension() != 1 + workload.model().factor_count() || spec.column_groups_size() != 2 ||
      spec.column_groups(0).column_count() != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "its table has dimension {} in {} column groups; expected {} in 2",
                      spec.dimension(), spec.column_groups_size(),
                      1 + workload.model().factor_count());
  }
  absl::flat_hash_map<uint64_t, uint32_t> key_indexes;
  for (uint32_t index = 0; index < keys.size(); ++index) key_indexes.emplace(keys[index], index);
  const size_t record_bytes = table::get_record_bytes(protocol::make_row_layout(spec));
  InitialRows rows;
  for (const pb::ModelPart& part : table.parts()) {
    ASSIGN_OR_RETURN(const models::MappedPart mapped,
                     models::map_part(*files.directory, spec, part));
    for (size_t offset = 0; offset < mapped.records.size(); offset += record_bytes) {
      const std::byte* const record = &mapped.records[offset];
      const auto entry = key_indexes.find(table::load_unaligned<uint64_t>(record));
      if (entry == key_indexes.end()) continue;
      rows.key_indexes.push_back(entry->second);
      append_row(spec, workload.training(), record + table::kKeyBytes,
                 key_scales.empty() ? 1 : key_scales[entry->second], rows);
    }
  }
  return rows;
}

}  // namespace spotps::submit
