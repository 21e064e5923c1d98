#pragma once

#include <optional>
#include <string>
#include <vector>

#include "models/store/record_blocks.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// The entry of JobSpec.settings that holds the result of identify_model.
inline constexpr const char* kInitModelSetting = "init-model";

// In a snapshot: a manifest like model.json, with a second entry for each table that has the rows
// which a model omits.
inline constexpr const char* kAllRowsManifestName = "all-rows.json";

// Returns where workers look for the rows of the job's load units; "" if only the submitter can.
std::string get_load_location(const pb::JobSpec& spec);

// Identifies the model's contents and its load units, wherever it is stored.
std::string identify_model(const pb::ModelMetadata& metadata);

// Returns whether a load unit can be verified without the rest of the model.
inline bool has_block_checksums(const pb::ModelMetadata& metadata) {
  return metadata.format_version() > 1;
}

size_t count_load_units(const pb::ModelMetadata& metadata);

// Returns kFailedPrecondition unless metadata is of the model that the job continues.
Status check_is_init_model(const pb::ModelMetadata& metadata, const std::string& location,
                           const pb::JobSpec& spec);

// The records that each unit of clock -1 assigns. They depend on the manifest alone, and unfinished
// jobs rely on them. Thread-safe.
class LoadUnits {
 public:
  // Reads the manifest, or the whole model if it has no block checksums. Returns
  // kFailedPrecondition unless spec was planned with this model.
  static Result<LoadUnits> open(const std::string& location, const pb::JobSpec& spec,
                                const object_store::RetryPolicy& retry);

  // As open, but for a restored job, location is that of get_load_location.
  static Result<LoadUnits> open_for_load(const std::string& location, const pb::JobSpec& spec,
                                         const object_store::RetryPolicy& retry);

  // Checks nothing against a job.
  static Result<LoadUnits> open(ModelFiles files);

  const pb::ModelMetadata& get_metadata() const { return files_.metadata; }
  size_t get_unit_count() const { return block_indexes_.size(); }

  // Verifies the records, whose rows have make_part_layout. Errors name the file.
  Result<RecordBlock> read_unit(size_t unit_index) const;

 private:
  struct BlockAddress {
    int table_index;
    int part_index;
    int block_index;  // In the part.
  };

  ModelFiles files_;
  std::vector<size_t> block_indexes_;  // For each unit.
  std::vector<BlockAddress> addresses_;
  // These two replace addresses_ for a model without block checksums.
  std::optional<StoredModel> whole_model_;
  std::vector<RecordBlock> whole_model_blocks_;
};

}  // namespace spotps::models
