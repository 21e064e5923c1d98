#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "models/store/stored_model.h"

namespace spotps::models {

using TextSink = absl::FunctionRef<Status(std::string_view)>;

// Passes one line "table, key, values..." for each row to sink, in the order of the parts. Floats
// have the fewest digits that parse back to the same float32. Formats in parallel.
Status export_tsv(const StoredModel& model, TextSink sink);

}  // namespace spotps::models
