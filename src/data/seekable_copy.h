#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

// A compressed or multiline text file can be decoded only from its start, so a unit that moves to
// another worker costs all earlier rows of its file. Where that cost is too high, readers get the
// same rows from InputFile.seekable_copy. See journal/bounded-rereads.md.
namespace spotps::data {

// Returns the indexes of the files that are too long to be decoded again for a lost unit.
std::vector<int> list_files_to_copy(const pb::Manifest& manifest, bool is_shuffled);

// Returns the name of the file's copy, which is a hash of all that determines the copy's contents.
std::string make_seekable_copy_name(const pb::Manifest& manifest, int file_index);

// Returns the value of InputFile.seekable_copy for the copy at location, or an error unless that is
// complete and was converted from file.
Result<pb::InputFile> find_seekable_copy(const pb::InputFile& file, const std::string& location);

// Writes the copies of the files to directory, a path or an s3:// URL, on all cores. A copy appears
// only when it is complete. Stops at the first error. Omits an uninspected file that turns out to
// be splittable.
Status write_seekable_copies(const pb::Manifest& manifest, const std::vector<int>& file_indexes,
                             const std::string& directory, const std::stop_token& stop_token);

}  // namespace spotps::data
