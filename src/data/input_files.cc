#include "data/input_files.h"

#include <algorithm>

#include "base/ordered_tasks.h"
#include "object_store/content_fingerprint.h"
#include "object_store/read_buffer.h"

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

int count_listing_threads(const std::vector<std::string>& locations) {
  return std::ranges::any_of(locations, object_store::is_url)
             ? object_store::kMaxConcurrentRequestCount
             : base::kIoThreadCount;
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

Result<std::unique_ptr<object_store::ByteSource>> open_input_file(
    const pb::InputFile& file, object_store::ReadBuffer* buffer) {
  if (buffer != nullptr) return buffer->open_source(make_file_info(file));
  return object_store::ReadBuffer::get_shared_buffer()->open_source(make_file_info(file));
}

}  // namespace spotps::data
