#pragma once

#include <memory>

#include "data/file_reader.h"

namespace spotps::data {

// Reads an uncompressed file with one row per line.
std::unique_ptr<FileReader> make_text_reader(OpenFile file);

}  // namespace spotps::data
