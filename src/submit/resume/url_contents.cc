#include "submit/resume/url_contents.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/url_segments.h"
#include "object_store/remote_files.h"

namespace spotps::submit {
namespace {

constexpr uint64_t kSegmentBytes = 4 << 20;  // Stored jobs and models depend on it.

struct Segment {
  pb::InputFile* file;
  uint64_t offset;
};

Status hash_files(const std::vector<pb::InputFile*>& files, int thread_count,
                  const std::stop_token& stop_token) {
  std::vector<Segment> segments;
  for (pb::InputFile* file : files) {
    file->set_url_content_hash(base::hash_bytes(file->version(), file->byte_count()) | 1);
    for (uint64_t offset = 0; offset < file->byte_count(); offset += kSegmentBytes) {
      segments.push_back({file, offset});
    }
  }
  if (segments.empty()) return {};
  const auto hash_segment = [&](uint64_t index, int) -> Result<base::Completion> {
    pb::InputFile* file = segments[index].file;
    const uint64_t offset = segments[index].offset;
    std::string bytes(std::min(kSegmentBytes, file->byte_count() - offset), '\0');
    const auto source = object_store::open_remote_file(
        {file->location(), file->byte_count(), file->version()}, {.stop_token = stop_token});
    RETURN_IF_ERROR(source->read_at(offset, bytes));
    return base::Completion([file, offset, hash = base::hash_bytes(bytes),
                             block_hashes = data::hash_url_blocks(offset, bytes)] {
      data::add_url_block_hashes(offset, block_hashes, *file);
      file->set_url_content_hash(base::mix64(file->url_content_hash() ^ hash) | 1);
      return Status();
    });
  };
  return base::run_ordered_tasks(segments.size(), thread_count, hash_segment);
}

}  // namespace

void log_url_hashing(uint64_t byte_count) {
  if (byte_count == 0) return;
  spdlog::info("hashing {} bytes of URLs that have a query or no version", byte_count);
}

Status add_url_content_hashes(const std::vector<pb::InputFile*>& files,
                              const std::stop_token& stop_token) {
  uint64_t byte_count = 0;
  for (const pb::InputFile* file : files) byte_count += file->byte_count();
  log_url_hashing(byte_count);
  data::plan_url_segments(files);
  return hash_files(files, base::kIoThreadCount, stop_token);
}

Result<uint64_t> hash_url_contents(pb::InputFile file, uint64_t total_byte_count,
                                   const std::stop_token& stop_token) {
  const int thread_count = 1 + base::kIoThreadCount * file.byte_count() / (total_byte_count + 1);
  RETURN_IF_ERROR(hash_files({&file}, thread_count, stop_token));
  return file.url_content_hash();
}

UrlHashes hash_readable_urls(const std::vector<std::string>& urls,
                             const std::stop_token& stop_token) {
  if (urls.empty()) return {};
  std::vector<pb::InputFile> files(urls.size());
  std::vector<pb::InputFile*> entries(urls.size());
  const auto describe_url = [&](uint64_t index) -> Status {
    ASSIGN_OR_RETURN(const object_store::FileInfo file,
                     object_store::describe_remote_file(urls[index], {.stop_token = stop_token}));
    files[index].set_location(file.location);
    files[index].set_byte_count(file.byte_count);
    files[index].set_version(file.version);
    entries[index] = &files[index];
    return {};
  };
  if (!base::run_parallel_tasks(urls.size(), base::kIoThreadCount, describe_url).ok() ||
      !add_url_content_hashes(entries, stop_token).ok()) {
    return {};
  }
  UrlHashes hashes;
  for (const pb::InputFile& file : files) hashes[file.location()] = file.url_content_hash();
  return hashes;
}

}  // namespace spotps::submit
