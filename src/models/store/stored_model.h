#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "models/store/model.pb.h"

namespace spotps::models {

constexpr uint32_t kModelFormatVersion = 1;

// Writes model.json durably. The parts must already be durable.
Status write_model_metadata(const std::string& directory, pb::ModelMetadata metadata);

// Reads and validates model.json only.
Result<pb::ModelMetadata> read_model_metadata(const std::string& directory);

struct MappedPart {
  std::shared_ptr<const std::byte> mapping;
  std::span<const std::byte> records;
};

// Maps a part into memory and verifies its header, size and checksum. Errors name the file.
Result<MappedPart> map_part(const std::string& directory, const pb::TableSpec& spec,
                            const pb::ModelPart& part);

// An exported model whose parts are mapped into memory. Immutable and thread-safe.
class StoredModel {
 public:
  // Verifies every part's header, size and checksum, in parallel. Errors name the file.
  static Result<StoredModel> open(const std::string& directory);

  const pb::ModelMetadata& get_metadata() const { return metadata_; }

  // Returns tables(table_index).parts(part_index), whose records are packed (part_format.h).
  const MappedPart& get_part(size_t table_index, size_t part_index) const {
    return parts_[table_index][part_index];
  }

 private:
  pb::ModelMetadata metadata_;
  std::vector<std::vector<MappedPart>> parts_;
};

}  // namespace spotps::models
