#include "data/input_files.h"

#include <algorithm>

#include "base/ordered_tasks.h"
#include "object_store/content_fingerprint.h"

namespace spotps::data {
namespace {

object_store::FileInfo make_file_info(const pb::InputFile& file) {
  return {.location = file.location(),
          .byte_count = file.byte_count(),
          .version = file.version(),
          .fingerprint = {file.content_hash(), file.sample_time_ms()}};
}

}  // namespace

Result<std::vector<pb::InputFile>> list_input_files(const std::string& location) {
  ASSIGN_OR_RETURN(std::vector<object_store::FileInfo> listed_files,
                   object_store::list_files(location));
  std::vector<pb::InputFile> files;
  files.reserve(listed_files.size());
  for (object_store::FileInfo& listed_file : listed_files) {
    pb::InputFile& file = files.emplace_back();
    file.set_location(std::move(listed_file.location));
    file.set_byte_count(listed_file.byte_count);
    file.set_version(std::move(listed_file.version));
  }
  return files;
}

Status add_fingerprints(pb::Manifest& manifest) {
  std::vector<pb::InputFile*> entries;
  for (pb::InputFile& file : *manifest.mutable_files()) {
    entries.push_back(&file);
    if (file.has_source()) entries.push_back(file.mutable_source());
  }
  std::vector<object_store::FileInfo> files;
  files.reserve(entries.size());
  for (const pb::InputFile* entry : entries) files.push_back(make_file_info(*entry));
  RETURN_IF_ERROR(object_store::add_fingerprints(files));
  for (size_t index = 0; index < entries.size(); ++index) {
    entries[index]->set_content_hash(files[index].fingerprint.hash);
    entries[index]->set_sample_time_ms(files[index].fingerprint.sample_time_ms);
  }
  return {};
}

Result<std::unique_ptr<object_store::ByteSource>> open_input_file(const pb::InputFile& file) {
  return object_store::open_byte_source(make_file_info(file));
}

void prefetch_input_bytes(const pb::InputFile& file, uint64_t begin, uint64_t end) {
  if (const auto source = open_input_file(file); source.ok()) {
    (*source)->prefetch_ranges({{.begin = begin, .end = end}});
  }
}

int choose_sampling_thread_count(const pb::Manifest& manifest) {
  // The reader of a larger Parquet or compressed file takes too much memory.
  constexpr uint64_t kMaxDecodedFileSize = 1 << 20;
  const bool is_latency_bound = std::ranges::all_of(manifest.files(), [](const auto& file) {
    const bool is_decoded = file.is_compressed() || file.format() == pb::FORMAT_PARQUET;
    return object_store::is_url(file.location()) &&
           (!is_decoded || file.byte_count() <= kMaxDecodedFileSize);
  });
  return is_latency_bound && !manifest.files().empty() ? object_store::kMaxConcurrentRequestCount
                                                       : base::kIoThreadCount;
}

}  // namespace spotps::data
