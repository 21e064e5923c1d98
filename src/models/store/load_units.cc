#include "models/store/load_units.h"

#include "base/hash.h"
#include "table/part_format.h"

namespace spotps::models {

std::string identify_model(const pb::ModelMetadata& metadata) {
  uint64_t fingerprint = base::mix64(base::mix64(metadata.job_id() ^ table::kPartBlockBytes) ^
                                     metadata.format_version());
  for (const pb::ModelTable& table : metadata.tables()) {
    for (const pb::ModelPart& part : table.parts()) {
      fingerprint = base::mix64(fingerprint ^ part.checksum());
      for (const uint64_t checksum : part.block_checksums()) {
        fingerprint = base::mix64(fingerprint ^ checksum);
      }
    }
  }
  return fmt::format("the model with fingerprint {:016x}", fingerprint);
}

size_t count_load_units(const pb::ModelMetadata& metadata) {
  if (!has_block_checksums(metadata)) return count_record_blocks(metadata, table::kPartBlockBytes);
  size_t unit_count = 0;
  for (const pb::ModelTable& table : metadata.tables()) {
    for (const pb::ModelPart& part : table.parts()) unit_count += part.block_checksums_size();
  }
  return unit_count;
}

Status check_is_init_model(const pb::ModelMetadata& metadata, const std::string& location,
                           const pb::JobSpec& spec) {
  const auto setting = spec.settings().find(kInitModelSetting);
  if (setting != spec.settings().end() && setting->second == identify_model(metadata) &&
      (spec.has_restore() || count_load_units(metadata) == spec.load_unit_count())) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition, "{} is not the model that job {} continues",
                    location, spec.job_id());
}

std::string get_load_location(const pb::JobSpec& spec) {
  return spec.has_restore()
             ? object_store::join_location(spec.restore().location(), kAllRowsManifestName)
             : spec.init_model_location();
}

Result<LoadUnits> LoadUnits::open(const std::string& location, const pb::JobSpec& spec,
                                  const object_store::RetryPolicy& retry) {
  ASSIGN_OR_RETURN(ModelFiles files, find_model_files(location, retry));
  RETURN_IF_ERROR(check_is_init_model(files.metadata, location, spec));
  return open(std::move(files));
}

Result<LoadUnits> LoadUnits::open_for_load(const std::string& location, const pb::JobSpec& spec,
                                           const object_store::RetryPolicy& retry) {
  if (!spec.has_restore()) return open(location, spec, retry);
  ASSIGN_OR_RETURN(ModelFiles files, find_model_files(location, retry));
  if (identify_model(files.metadata) != spec.restore().rows_identity() ||
      count_load_units(files.metadata) != spec.load_unit_count()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is not the snapshot that job {} continues", location, spec.job_id());
  }
  return open(std::move(files));
}

Result<LoadUnits> LoadUnits::open(ModelFiles files) {
  LoadUnits units;
  units.files_ = std::move(files);
  const pb::ModelMetadata& metadata = units.get_metadata();
  for (int table_index = 0; table_index < metadata.tables_size(); ++table_index) {
    const auto& parts = metadata.tables(table_index).parts();
    for (int part_index = 0; part_index < parts.size(); ++part_index) {
      for (int index = 0; index < parts[part_index].block_checksums_size(); ++index) {
        units.addresses_.push_back({table_index, part_index, index});
      }
    }
  }
  if (!has_block_checksums(metadata)) {
    ASSIGN_OR_RETURN(StoredModel model, StoredModel::open(units.files_));
    units.whole_model_blocks_ =
        cut_record_blocks(units.whole_model_.emplace(std::move(model)), table::kPartBlockBytes);
  }
  // A part holds one shard, so units in the order of the parts would occupy two servers at a time.
  // Not std::shuffle: a resumed job needs the same order from every standard library.
  const size_t unit_count = count_load_units(metadata);
  for (size_t index = 0; index < unit_count; ++index) {
    units.block_indexes_.push_back(index);
    std::swap(units.block_indexes_.back(), units.block_indexes_[base::mix64(index) % (index + 1)]);
  }
  return units;
}

Result<RecordBlock> LoadUnits::read_unit(size_t unit_index) const {
  SPOTPS_CHECK(unit_index < get_unit_count());
  if (whole_model_) return whole_model_blocks_[block_indexes_[unit_index]];
  const BlockAddress& address = addresses_[block_indexes_[unit_index]];
  const pb::ModelTable& table = get_metadata().tables(address.table_index);
  ASSIGN_OR_RETURN(const base::Buffer records,
                   read_part_block(*files_.directory, table.spec(), table.parts(address.part_index),
                                   address.block_index));
  const size_t record_bytes = table::get_part_record_bytes(table.spec());
  return RecordBlock{.table_index = static_cast<size_t>(address.table_index),
                     .row_count = records.size() / record_bytes,
                     .ranges = {records.span()},
                     .storage = records};
}

}  // namespace spotps::models
