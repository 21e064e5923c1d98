// Usage: dump_examples LOCATION SCRATCH_DIRECTORY
//
// Writes the rows of any --data location to standard output, for examples.py. Each chunk has its
// row count and field count (uint64), the labels (float32), and one key for each row and field
// (uint64, all ones if the field is empty).

#include <cstdio>
#include <vector>

#include "data/manifest.h"
#include "data/parallel_scan.h"

namespace spotps {
namespace {

struct Chunk {
  std::vector<float> labels;
  std::vector<uint64_t> keys;
  bool is_supported = true;
};

void append_batch(const data::ExampleBatch& batch, size_t field_count, Chunk& chunk) {
  chunk.is_supported &=
      batch.values.empty() && batch.weights.empty() && batch.fields.size() == batch.keys.size();
  for (size_t row = 0; row < batch.get_row_count() && chunk.is_supported; ++row) {
    chunk.labels.push_back(batch.labels[row]);
    const size_t row_offset = chunk.keys.size();
    chunk.keys.resize(row_offset + field_count, UINT64_MAX);
    for (uint32_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
      const uint32_t field = batch.fields[index];
      chunk.is_supported &= field < field_count && chunk.keys[row_offset + field] == UINT64_MAX;
      if (chunk.is_supported) chunk.keys[row_offset + field] = batch.keys[index];
    }
  }
}

template <typename Value>
bool write_values(const std::vector<Value>& values) {
  return std::fwrite(values.data(), sizeof(Value), values.size(), stdout) == values.size();
}

Status dump_examples(const std::string& location, const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(const pb::Manifest manifest,
                   data::make_manifest({.locations = {location}}, scratch_directory));
  const auto write_chunk = [&](const Chunk& chunk) -> Status {
    if (!chunk.is_supported) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} has row weights, real values or several keys in a field", location);
    }
    const bool is_written = write_values<uint64_t>({chunk.labels.size(), manifest.field_count()}) &&
                            write_values(chunk.labels) && write_values(chunk.keys);
    return is_written ? Status() : Status(ErrorCode::kIoError, "cannot write to standard output");
  };
  const auto process_chunk = [&](data::ChunkReader read_chunk) -> Result<base::Completion> {
    Chunk chunk;
    RETURN_IF_ERROR(read_chunk([&](const data::ExampleBatch& batch) {
      append_batch(batch, manifest.field_count(), chunk);
      return Status();
    }));
    return base::Completion([&, chunk = std::move(chunk)] { return write_chunk(chunk); });
  };
  return data::scan_chunks(manifest, base::get_cpu_count(), process_chunk,
                           {.includes_fields = true})
      .status();
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  const spotps::Status status =
      argc == 3 ? spotps::dump_examples(argv[1], argv[2])
                : spotps::Status(spotps::ErrorCode::kInvalidArgument,
                                 "usage: dump_examples LOCATION SCRATCH_DIRECTORY");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
