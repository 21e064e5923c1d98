#include "submit/url_contents.h"

#include <algorithm>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/input_files.h"
#include "object_store/remote_files.h"

namespace spotps::submit {
namespace {

constexpr uint64_t kSampleBytes = 16 << 10;  // Stored jobs and models depend on it.

Result<uint64_t> list_and_hash_url(const std::string& url) {
  ASSIGN_OR_RETURN(const std::vector<pb::InputFile> files, data::list_input_files(url));
  if (files.size() != 1) return Status(ErrorCode::kNotFound, "the URL is not that of a file");
  return hash_url_sample(files.front());
}

}  // namespace

Result<uint64_t> hash_url_sample(const pb::InputFile& file) {
  const uint64_t byte_count = file.byte_count();
  const auto source = object_store::open_remote_file({file.location(), byte_count, file.version()});
  uint64_t hash = base::hash_bytes(file.version(), byte_count);
  const uint64_t head_end = std::min(byte_count, kSampleBytes);
  const uint64_t tail_begin = std::max(head_end, byte_count - head_end);
  for (const auto [begin, end] : {object_store::ByteRange{0, head_end}, {tail_begin, byte_count}}) {
    if (begin == end) continue;
    std::string bytes(end - begin, '\0');
    RETURN_IF_ERROR(source->read_at(begin, bytes));
    hash = base::hash_bytes(bytes, hash);
  }
  return hash | 1;
}

std::map<std::string, uint64_t> hash_url_samples(const std::vector<std::string>& urls) {
  std::map<std::string, uint64_t> hashes;
  if (urls.empty()) return hashes;
  const auto hash_url = [&](uint64_t index, int) -> Result<base::Completion> {
    return base::Completion([&, index, hash = list_and_hash_url(urls[index])] {
      if (hash.ok()) hashes[urls[index]] = *hash;
      return Status();
    });
  };
  const int thread_count = std::min<size_t>(urls.size(), data::count_listing_threads(urls));
  SPOTPS_CHECK(base::run_ordered_tasks(urls.size(), thread_count, hash_url).ok());
  return hashes;
}

}  // namespace spotps::submit
