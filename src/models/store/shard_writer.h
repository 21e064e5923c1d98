#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "models/store/model.pb.h"
#include "protocol/identifiers.h"

namespace spotps::models {

// Writes the parts of one shard, one for each table that has rows there. Destruction before
// finish removes the files, so that the shard can be written again from another replica.
class ShardWriter {
 public:
  using TableSpecs = google::protobuf::RepeatedPtrField<pb::TableSpec>;

  // tables must outlive the writer.
  ShardWriter(const std::string& directory, const TableSpecs& tables, protocol::ShardId shard);
  ~ShardWriter();

  // Appends packed records, without those that are not admitted or have expired; it overwrites
  // records. Returns kDataLoss for an unknown table_index or a partial record, and
  // kFailedPrecondition, naming table and key, for a value that is not finite.
  Status append_records(uint32_t table_index, std::span<std::byte> records);

  // Makes the files durable and returns one part for each table; a part without rows has no file.
  Result<std::vector<pb::ModelPart>> finish();

 private:
  class PartWriter;

  std::vector<std::unique_ptr<PartWriter>> parts_;
};

}  // namespace spotps::models
