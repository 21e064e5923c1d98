#pragma once

#include <string>

#include "base/errors.h"
#include "data/manifest.pb.h"

namespace spotps::data {

// Writes the rows of spec as text that parses to the same labels, keys and values. With a
// file_count of 0 path is a file, or "-" for standard output; otherwise it is a directory that
// receives that many parts. FORMAT_DETECT selects Criteo if it can represent the rows, else LIBSVM.
Status export_synthetic_text(const pb::SyntheticSpec& spec, pb::InputFormat format,
                             const std::string& path, uint32_t file_count);

}  // namespace spotps::data
