#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "data/manifest.pb.h"

namespace spotps::data {

using Listings = std::map<std::string, std::vector<pb::InputFile>>;  // By location.
using ListingFilter = std::function<void(const std::string& location, std::vector<pb::InputFile>&)>;

struct InputOptions {
  // Files, directories, glob patterns or URLs; or one "synthetic:name=value,..." specification.
  std::vector<std::string> locations;
  pb::InputSchema schema;
  pb::LabelType label_type = pb::LABEL_BINARY;
  uint64_t max_bad_row_count = 0;
  // The schema of a model whose keys the input must have. It supplies what schema leaves unset.
  std::optional<pb::InputSchema> model_schema;
  // The input is only scored: columns that the model lacks are ignored rather than added.
  bool is_scoring = false;
  // Remote files are not converted, and only a sample of them is inspected. A single process is
  // faster if it converts.
  bool is_read_by_workers = false;
  // The model depends on the field indexes, so a binary file must have those of model_schema.
  bool uses_field_indexes = false;
  // If not null, it caches the files of each location, so that every pass reads the same ones.
  std::shared_ptr<Listings> listings = nullptr;
  // Otherwise locations in text order, as a shell expands a pattern, are read in name order.
  bool keeps_location_order = false;
  // If not null, it removes the files that are no input from each location's listing.
  ListingFilter listing_filter = nullptr;
  // Otherwise the first binary file's inferred types apply, as in releases before 0.4.0.
  bool merges_binary_types = true;
  std::vector<std::string> kept_columns = {};  // As in InputSchema.
  // If not null, it receives the schema that a job without a model and without --schema infers.
  std::function<void(const pb::InputSchema&)> report_schema = nullptr;
};

// Lists the input and samples rows across it. Equal options and files give an equal manifest.
//
// Unless is_read_by_workers applies, compressed text and CSV with quoted newlines are converted to
// the binary format in scratch_directory, which is created if needed and which every reader must be
// able to access. A finished conversion found there is reused. The caller removes the directory.
//
// Fails if a location matches no file, if there are no rows, or if the sampled rows include more
// than max_bad_row_count malformed ones.
Result<pb::Manifest> make_manifest(const InputOptions& options,
                                   const std::string& scratch_directory);

}  // namespace spotps::data
