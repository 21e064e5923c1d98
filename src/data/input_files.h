#pragma once

#include <memory>
#include <string>
#include <vector>

#include "data/manifest.pb.h"
#include "object_store/byte_source.h"

namespace spotps::data {

// Returns the files that location names, sorted, with location, byte_count and version set.
Result<std::vector<pb::InputFile>> list_input_files(const std::string& location);

// Lets readers of manifest accept copies of its local files that have other modification times.
Status add_fingerprints(pb::Manifest& manifest);

// Opens the version of the file that the manifest records.
Result<std::unique_ptr<object_store::ByteSource>> open_input_file(const pb::InputFile& file);

// Starts to fetch the bytes [begin, end) of a remote file. A later read reports any error.
void prefetch_input_bytes(const pb::InputFile& file, uint64_t begin, uint64_t end);

inline bool is_text_file(const pb::InputFile& file) {
  return file.format() != pb::FORMAT_BINARY && file.format() != pb::FORMAT_PARQUET;
}

// Returns the number of threads that should read small samples of manifest.
int choose_sampling_thread_count(const pb::Manifest& manifest);

}  // namespace spotps::data
