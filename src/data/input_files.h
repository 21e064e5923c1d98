#pragma once

#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "data/manifest.pb.h"
#include "object_store/byte_source.h"
#include "object_store/read_buffer.h"

namespace spotps::data {

// Returns the files that location names, sorted, with location, byte_count and version set.
Result<std::vector<pb::InputFile>> list_input_files(const std::string& location);

// Keeps one entry of each file. Of a local file's paths, it keeps the first with the fewest links,
// since that has the file's own position in name order and its own partitions.
void remove_duplicate_files(std::vector<pb::InputFile>& files);

// Returns the number of threads that should list or inspect locations.
int count_listing_threads(const std::vector<std::string>& locations);

// Lets readers of manifest verify copies of its local files.
Status add_fingerprints(pb::Manifest& manifest);

// Returns a hash of all bytes of the local files. Reads those whose fingerprints manifest lacks.
Result<uint64_t> hash_local_files(const std::vector<pb::InputFile>& files,
                                  const pb::Manifest& manifest, const std::stop_token& stop_token);

// Returns kFailedPrecondition if any byte of the local file has changed.
Status check_local_file(const pb::InputFile& file);

// Opens the version of the file that the manifest records, or its copy if that is readable. A null
// buffer selects the shared one.
Result<std::unique_ptr<object_store::ByteSource>> open_input_file(
    const pb::InputFile& file, object_store::ReadBuffer* buffer = nullptr);

inline bool is_text_file(const pb::InputFile& file) {
  return file.format() != pb::FORMAT_BINARY && file.format() != pb::FORMAT_PARQUET;
}

// Returns whether file is an HTTP URL whose server sends no version, or an ETag without a value.
inline bool lacks_version(const pb::InputFile& file) {
  const std::string& version = file.version();
  return file.location().starts_with("http") &&
         (version.empty() || version == R"("")" || version == R"(W/"")");
}

// Returns the file that the user has named: file itself, unless that is a converted copy.
inline const pb::InputFile& get_source_file(const pb::InputFile& file) {
  return file.has_source() ? file.source() : file;
}

}  // namespace spotps::data
