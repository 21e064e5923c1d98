#pragma once

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "models/store/stored_model.h"
#include "protocol/table_spec.h"
#include "table/part_format.h"
#include "table/shard_writer.h"
#include "unit/server/test_helpers.h"

namespace spotps::models {

// Returns a record whose row is zero except for its leading values.
template <typename Value>
std::vector<std::byte> make_record(const pb::TableSpec& spec, uint64_t key,
                                   const std::vector<Value>& values) {
  std::vector<std::byte> record(table::get_record_bytes(protocol::make_row_layout(spec)));
  std::memcpy(record.data(), &key, table::kKeyBytes);
  std::memcpy(record.data() + table::kKeyBytes, values.data(), values.size() * sizeof(Value));
  return record;
}

class ModelTest : public DirectoryTest {
 protected:
  // Writes a model of one table in directory_.
  template <typename Value>
  void write_model(const std::string& table_text, uint32_t shard_count,
                   const std::map<uint64_t, std::vector<Value>>& rows) {
    const auto directory = *object_store::open_directory(directory_);
    table::ShardWriter::TableSpecs specs;
    *specs.Add() = *protocol::parse_table_spec(table_text);
    std::vector<std::vector<std::byte>> shard_records(shard_count);
    for (const auto& [key, values] : rows) {
      std::ranges::copy(make_record(specs[0], key, values),
                        std::back_inserter(shard_records[protocol::get_shard(key, shard_count)]));
    }
    pb::ModelMetadata metadata;
    metadata.set_shard_count(shard_count);
    pb::ModelTable& table = *metadata.add_tables();
    *table.mutable_spec() = specs[0];
    table.set_row_count(rows.size());
    for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
      table::ShardWriter writer(*directory, specs, shard);
      ASSERT_TRUE(writer.append_records(0, shard_records[shard]).ok());
      const pb::ModelPart part = writer.finish()->front();
      if (part.row_count() > 0) *table.add_parts() = part;
    }
    ASSERT_TRUE(directory->write_file(kManifestName, format_model_metadata(metadata)).ok());
  }
};

}  // namespace spotps::models
