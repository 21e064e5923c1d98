#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/executor.h"
#include "object_store/directory.h"
#include "protocol/export.pb.h"
#include "protocol/identifiers.h"
#include "protocol/row_layout.h"

namespace spotps::table {

// A verdict on the model, so no store or peer may produce it. It never leaves its process.
inline constexpr ErrorCode kValueNotFinite{110};

// part_index is an index into the result of ShardWriter::finish.
std::string make_part_name(size_t part_index, size_t table_count, protocol::ShardId shard,
                           std::string_view name_suffix);

// Returns a name_suffix that no other write uses, so that a delayed writer cannot replace a part.
std::string make_part_suffix(uint64_t job_id, std::string_view writer_name, uint64_t nonce);

// Servers write a local model's parts to a directory that the submitter has just created under a
// random name. A server that finds it therefore shares the submitter's file system.
inline constexpr std::string_view kStagingDirectoryPrefix = ".spotps-staging-";
std::string make_staging_directory_name(uint64_t nonce);

// Whether file_name is that of a part with a suffix for job_id.
bool is_part_of_job(const std::string& file_name, uint64_t job_id);

// Moves the packed records that are admitted and have not expired to the front, and returns them.
// Appends the others to omitted_records, if given.
std::span<std::byte> keep_exported_records(const pb::TableSpec& spec,
                                           const protocol::RowLayout& layout,
                                           std::span<std::byte> records,
                                           std::vector<std::byte>* omitted_records = nullptr);

// The limit on the keys of one LookupRequest.
size_t get_max_lookup_key_count(const pb::TableSpec& spec);

// Writes the parts of one shard, one for each table that has rows there. Destruction before
// finish removes the files, so that the shard can be written again from another replica.
class ShardWriter {
 public:
  using TableSpecs = google::protobuf::RepeatedPtrField<pb::TableSpec>;

  struct Totals {
    uint64_t byte_count = 0;
    base::Duration storage_time{};  // In the calls that write the files.
  };

  // directory and tables must outlive the writer. With keeps_all_rows, the records that a model
  // omits are written to parts of their own.
  ShardWriter(object_store::Directory& directory, const TableSpecs& tables, protocol::ShardId shard,
              std::string name_suffix = "", bool keeps_all_rows = false);
  ~ShardWriter();

  // Appends a part's records, without those that are not admitted or have expired; it overwrites
  // records. Returns kDataLoss for an unknown table_index or a partial record, and
  // kValueNotFinite, naming table and key, for a value that is not finite.
  Status append_records(uint32_t table_index, std::span<std::byte> records);

  // Finishes the files of the earlier tables, which frees their buffers. They take no more records.
  Status finish_tables_before(uint32_t table_index);

  // Makes the files durable and returns one part for each table, followed with keeps_all_rows by
  // one more for each table. A part without rows has no file.
  Result<std::vector<pb::ModelPart>> finish();

  // Calls FileWriter::abort_upload for the unfinished files.
  void abort_uploads();

  const Totals& get_totals() const { return totals_; }

 private:
  class PartWriter;

  Status append_to_part(uint32_t part_index, std::span<const std::byte> records);

  object_store::Directory& directory_;
  const TableSpecs& tables_;
  const protocol::ShardId shard_;
  const std::string name_suffix_;
  const bool keeps_all_rows_;
  Totals totals_;
  uint32_t finished_table_count_ = 0;
  std::map<uint32_t, std::unique_ptr<PartWriter>> parts_;  // Those that have records.
};

}  // namespace spotps::table
