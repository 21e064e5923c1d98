#include "data/input_files.h"

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/url_segments.h"
#include "object_store/content_fingerprint.h"
#include "object_store/local_files.h"
#include "object_store/read_buffer.h"

namespace spotps::data {
namespace {

object_store::FileInfo make_file_info(const pb::InputFile& file) {
  return {.location = file.location(),
          .byte_count = file.byte_count(),
          .version = file.version(),
          .fingerprint = {file.content_hash(),
                          file.sample_time_ms(),
                          {file.segment_hashes().begin(), file.segment_hashes().end()},
                          file.status_change_delay_ns()}};
}

// The size and the time guard against a file system that reuses inode numbers, as FUSE may.
std::string get_file_identity(const pb::InputFile& file) {
  if (object_store::is_url(file.location())) return file.location();
  struct stat attributes {};
  if (::stat(file.location().c_str(), &attributes) != 0 || attributes.st_ino == 0)
    return file.location();
  return fmt::format("{} {} {} {}", attributes.st_dev, attributes.st_ino, file.byte_count(),
                     file.version());
}

// Returns the length of the common suffix of the file's path and its canonical path.
size_t measure_canonical_suffix(const pb::InputFile& file) {
  std::error_code error;
  const std::string canonical_path = std::filesystem::canonical(file.location(), error);
  const std::string path = std::filesystem::path(file.location()).lexically_normal();
  if (error) return 0;
  if (path == canonical_path) return SIZE_MAX;
  return std::mismatch(path.rbegin(), path.rend(), canonical_path.rbegin(), canonical_path.rend())
             .first -
         path.rbegin();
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
    file.set_unlisted_table_root(std::move(listed_file.unlisted_table_root));
  }
  return files;
}

void remove_duplicate_files(std::vector<pb::InputFile>& files) {
  absl::flat_hash_map<std::string, pb::InputFile*> kept_files;
  for (pb::InputFile& file : files) {
    const auto [entry, is_new] = kept_files.try_emplace(get_file_identity(file), &file);
    if (is_new) continue;
    const bool is_better =
        measure_canonical_suffix(file) > measure_canonical_suffix(*entry->second);
    (is_better ? std::exchange(entry->second, &file) : &file)->clear_location();
  }
  std::erase_if(files, [](const pb::InputFile& file) { return file.location().empty(); });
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
    const object_store::ContentFingerprint& fingerprint = files[index].fingerprint;
    entries[index]->set_content_hash(fingerprint.hash);
    entries[index]->set_sample_time_ms(fingerprint.sample_time_ms);
    entries[index]->mutable_segment_hashes()->Assign(fingerprint.segment_hashes.begin(),
                                                     fingerprint.segment_hashes.end());
    entries[index]->set_status_change_delay_ns(fingerprint.status_change_delay_ns);
  }
  return {};
}

Result<uint64_t> hash_local_files(const std::vector<pb::InputFile>& files,
                                  const pb::Manifest& manifest, const std::stop_token& stop_token) {
  absl::flat_hash_map<std::string, const pb::InputFile*> hashed_files;
  for (const pb::InputFile& file : manifest.files()) {
    hashed_files[get_source_file(file).location()] = &get_source_file(file);
  }
  std::vector<object_store::FileInfo> descriptions;
  for (const pb::InputFile& file : files) {
    const auto entry = hashed_files.find(file.location());
    descriptions.push_back(make_file_info(entry == hashed_files.end() ? file : *entry->second));
  }
  RETURN_IF_ERROR(object_store::complete_fingerprints(descriptions, stop_token));
  uint64_t hash = 0;
  for (const object_store::FileInfo& file : descriptions) {
    hash = base::mix64(hash ^ file.fingerprint.hash);
    for (const uint64_t segment_hash : file.fingerprint.segment_hashes) {
      hash = base::mix64(hash ^ segment_hash);
    }
  }
  return hash;
}

Status check_local_file(const pb::InputFile& file) {
  return object_store::check_local_range(make_file_info(file), {0, file.byte_count()});
}

Result<std::unique_ptr<object_store::ByteSource>> open_input_file(
    const pb::InputFile& file, object_store::ReadBuffer* buffer) {
  if (file.has_copy()) {
    auto source = open_input_file(file.copy(), buffer);
    char first_byte = 0;
    if (source.ok() && (*source)->read_at(0, {&first_byte, 1}).ok()) return source;
  }
  const object_store::FileInfo info = make_file_info(file);
  ASSIGN_OR_RETURN(auto source,
                   buffer != nullptr
                       ? buffer->open_source(info)
                       : object_store::ReadBuffer::get_shared_buffer()->open_source(info));
  return make_verifying_source(file, std::move(source));
}

}  // namespace spotps::data
