#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "models/store/stored_model.h"

namespace spotps::models {

using TextSink = absl::FunctionRef<Status(std::string_view)>;

// Passes one line "table, key, values..." for each row to sink, in the order of the parts. Floats
// have the fewest digits that parse back to the same float32. Formats in parallel.
Status export_tsv(const StoredModel& model, TextSink sink);

// Like export_tsv, but only for the rows that old_model lacks or has with other values. Then passes
// one line "table, key" for each row of old_model that model lacks. Tables are matched by name.
Status export_tsv_delta(const StoredModel& model, const StoredModel& old_model, TextSink sink);

}  // namespace spotps::models
