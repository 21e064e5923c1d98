#pragma once

#include <span>

#include "data/features/column_resolution.h"

namespace spotps::data {

// Adds to options.schema.unused_columns each column of headers that has no role and is not to be a
// feature. The features are those of --feature-columns; else on a warm start the model's and those
// to which an option gives a type; else all.
void mark_unused_columns(std::span<const TableHeader> headers, InputOptions& options);

}  // namespace spotps::data
