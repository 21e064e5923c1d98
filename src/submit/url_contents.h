#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// An HTTP URL's query may select its contents, or be a signature of an unknown scheme. The size and
// the ETag cannot tell, because an ETag is unique only among the versions of one URL.
namespace spotps::submit {

// Returns a nonzero hash of the size, the version, and the first and last bytes of an HTTP file.
Result<uint64_t> hash_url_sample(const pb::InputFile& file);

// Returns hash_url_sample by URL, for each of urls that answers.
std::map<std::string, uint64_t> hash_url_samples(const std::vector<std::string>& urls);

}  // namespace spotps::submit
