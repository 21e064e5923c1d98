#pragma once

#include <string>
#include <vector>

#include "base/errors.h"
#include "data/features/cell.h"
#include "data/manifest.pb.h"

// A row's kept text is its cells of InputSchema.kept_columns, joined by tabs. A cell's tabs, line
// breaks and backslashes are escaped as in C, and a null is empty.
namespace spotps::data {

// Returns the index in a row of each kept column. Returns kInvalidArgument if the file lacks one.
Result<std::vector<size_t>> find_kept_columns(const pb::InputSchema& schema,
                                              const pb::TextLayout& layout);

// The same for a converted file: the index of each among the cells of the file's kept texts.
Result<std::vector<size_t>> find_stored_columns(const pb::InputSchema& schema,
                                                const pb::InputSchema& file_schema);

void append_kept_cell(const Cell& cell, std::string& text);

}  // namespace spotps::data
