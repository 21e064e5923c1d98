#pragma once

#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// An HTTP URL's query may select its contents, or be a signature of an unknown scheme. The size and
// the ETag cannot tell, because an ETag is unique only among the versions of one URL.
namespace spotps::submit {

using UrlHashes = std::map<std::string, uint64_t>;

// Downloads the HTTP files, and sets each one's url_content_hash to a nonzero hash of its version
// and all its bytes. A file without a version also gets url_segment_hashes.
Status add_url_content_hashes(const std::vector<pb::InputFile*>& files,
                              const std::stop_token& stop_token);

// Returns the url_content_hash of what file's URL answers now. Concurrent calls for files of
// total_byte_count divide base::kIoThreadCount additional threads by file size.
Result<uint64_t> hash_url_contents(pb::InputFile file, uint64_t total_byte_count,
                                   const std::stop_token& stop_token);

// Logs the start of a download of byte_count bytes for hashing, unless byte_count is 0.
void log_url_hashing(uint64_t byte_count);

// Returns the url_content_hash of each of urls, or of none if one of them cannot be read.
UrlHashes hash_readable_urls(const std::vector<std::string>& urls,
                             const std::stop_token& stop_token);

}  // namespace spotps::submit
