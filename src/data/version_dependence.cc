#include "data/version_dependence.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file_system.h"
#include "base/hash.h"
#include "data/features/column_inheritance.h"
#include "data/features/columns.h"
#include "data/parallel_scan.h"

namespace spotps::data {
namespace {

Result<FieldChecksums> scan_checksums(const InputOptions& options,
                                      const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(const pb::Manifest manifest, make_manifest(options, scratch_directory));
  FieldChecksums totals;
  const auto scan_chunk = [&](ChunkReader read_chunk) -> Result<base::Completion> {
    FieldChecksums checksums;
    RETURN_IF_ERROR(read_chunk([&](const ExampleBatch& batch) {
      checksums.add_batch(batch);
      return Status();
    }));
    return base::Completion([&totals, checksums = std::move(checksums)] {
      totals.add_checksums(checksums);
      return Status();
    });
  };
  const Status status =
      scan_chunks(manifest, base::get_cpu_count(), scan_chunk, {.includes_fields = true}).status();
  return status.ok() ? Result<FieldChecksums>(totals) : status;
}

}  // namespace

void FieldChecksums::add_batch(const ExampleBatch& batch) {
  for (size_t index = 0; index < batch.fields.size(); ++index) {
    const uint32_t field_index = batch.fields[index];
    if (field_index >= sums_.size()) sums_.resize(field_index + 1);
    sums_[field_index] += base::mix64(batch.keys[index]);
  }
}

void FieldChecksums::add_checksums(const FieldChecksums& other) {
  sums_.resize(std::max(sums_.size(), other.sums_.size()));
  for (size_t index = 0; index < other.sums_.size(); ++index) sums_[index] += other.sums_[index];
}

bool may_depend_on_reading_version(const pb::InputSchema& schema) {
  return schema.format() == pb::FORMAT_CSV || schema.format() == pb::FORMAT_CRITEO;
}

Status mark_version_dependent_columns(InputOptions options, const FieldChecksums& checksums,
                                      const std::string& scratch_directory,
                                      pb::InputSchema& schema) {
  options.is_scoring = true;
  // A mark of a version also refuses the models of all earlier versions.
  if (std::ranges::any_of(schema.profiles(), &pb::ColumnProfile::has_version_3_keys)) return {};
  const bool has_version_2_keys =
      std::ranges::any_of(schema.profiles(), &pb::ColumnProfile::has_version_2_keys);
  for (uint32_t version = has_version_2_keys ? 2 : 1; version < schema.reading_version();
       ++version) {
    spdlog::info("comparing the keys with those of reading version {}", version);
    options.model_schema = schema;
    options.model_schema->set_reading_version(version);
    RETURN_IF_ERROR(base::get_posix_file_system().remove_path(scratch_directory));
    const Result<FieldChecksums> older_checksums = scan_checksums(options, scratch_directory);
    // Input that the earlier version refuses has none of its keys.
    if (older_checksums.status().code() != ErrorCode::kInvalidArgument) {
      RETURN_IF_ERROR(older_checksums.status());
    }
    bool has_same_keys = true;
    for (const Column& column : make_feature_columns(schema)) {
      if (older_checksums.ok() && older_checksums->get_checksum(column.field_index) ==
                                      checksums.get_checksum(column.field_index)) {
        continue;
      }
      has_same_keys = false;
      pb::ColumnProfile& profile = find_or_add_profile(column.name, schema);
      version == 1 ? profile.set_has_version_2_keys(true) : profile.set_has_version_3_keys(true);
    }
    // No version restores the keys of an earlier one.
    if (has_same_keys) break;
  }
  return {};
}

}  // namespace spotps::data
