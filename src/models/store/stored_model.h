#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/errors.h"
#include "models/store/model.pb.h"
#include "object_store/directory.h"

namespace spotps::models {

class TableIndex;

// Version 2 adds the parts' block_checksums, and version 4 the list checks of input_schema.
constexpr uint32_t kModelFormatVersion = 4;

constexpr const char* kManifestName = "model.json";

// Returns the contents of model.json.
std::string format_model_metadata(pb::ModelMetadata metadata);

struct ModelFiles {
  std::unique_ptr<object_store::Directory> directory;
  pb::ModelMetadata metadata;
};

// Both read and validate the manifest only. A model's location is a local path or an s3:// URL, of
// its directory or of its manifest.
Result<ModelFiles> find_model_files(const std::string& location,
                                    const object_store::RetryPolicy& retry = {});
Result<pb::ModelMetadata> read_model_metadata(const std::string& location);

uint64_t get_part_file_size(const pb::TableSpec& spec, const pb::ModelPart& part);

struct MappedPart {
  std::shared_ptr<const std::byte> mapping;
  std::span<const std::byte> records;
};

// Copies one part, as StoredModel copies all of them.
Result<MappedPart> map_part(object_store::Directory& directory, const pb::TableSpec& spec,
                            const pb::ModelPart& part);

// Reads and verifies the records of part.block_checksums(block_index). Errors name the file.
Result<base::Buffer> read_part_block(object_store::Directory& directory, const pb::TableSpec& spec,
                                     const pb::ModelPart& part, int block_index);

// A private copy of an exported model, which no later change of its files or its path affects. The
// copy is in memory, or in an unnamed file if it exceeds half of the free memory. Thread-safe.
class StoredModel {
 public:
  // Fills file with the contents of part.file(). Called concurrently.
  using PartReader =
      absl::FunctionRef<Status(const pb::ModelPart& part, std::span<std::byte> file)>;

  // All three verify the copy of every part against the manifest. Errors name the file.
  static Result<StoredModel> open(const std::string& location,
                                  const object_store::RetryPolicy& retry = {});
  static Result<StoredModel> open(const ModelFiles& files);
  static Result<StoredModel> copy_parts(const pb::ModelMetadata& metadata,
                                        const std::string& location, PartReader read_part);

  const pb::ModelMetadata& get_metadata() const { return metadata_; }

  // Returns tables(table_index).parts(part_index), whose records are packed (part_format.h).
  const MappedPart& get_part(size_t table_index, size_t part_index) const {
    return parts_[table_index][part_index];
  }

  // Builds the index at the first call. Copies of the model share it.
  const std::shared_ptr<const TableIndex>& get_index(size_t table_index) const;

 private:
  struct LazyIndex {
    std::once_flag flag;
    std::shared_ptr<const TableIndex> index;
  };

  pb::ModelMetadata metadata_;
  std::vector<std::vector<MappedPart>> parts_;
  std::vector<std::shared_ptr<LazyIndex>> indexes_;
};

}  // namespace spotps::models
