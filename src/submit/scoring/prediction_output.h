#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>

#include "object_store/directory.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// The --output of `predict`: a local directory or an S3 prefix, whose predictions.tsv is absent or
// complete. _predictions.json precedes that file, and has the settings of its job.
class PredictionOutput {
 public:
  // Performs no I/O.
  static Result<PredictionOutput> open(const SubmitterOptions& options);

  std::string locate_predictions() const;

  // Returns the absolute path or the URL to which workers write.
  const std::string& get_part_location() const { return part_location_; }

  // Returns kFailedPrecondition if the predictions exist, but spec would write others.
  Result<bool> has_predictions(const pb::JobSpec& spec) const;

  // Also finds missing permissions before the job starts.
  Status create_part_directory() const;

  // Concatenates the named parts, which must have line_count lines. The result is durable,
  // and appears only if confirm succeeds after the last part.
  Status publish_parts(const pb::JobSpec& spec, std::span<const std::string> part_names,
                       uint64_t line_count, absl::FunctionRef<Status()> confirm) const;

  // Removes the parts of every job, and logs an error.
  void remove_parts() const;

 private:
  explicit PredictionOutput(const SubmitterOptions& options) : options_(options) {}

  bool is_local() const { return options_.output_url.empty(); }

  const SubmitterOptions& options_;
  std::string part_location_;
  std::unique_ptr<object_store::Directory> directory_;
  std::unique_ptr<object_store::Directory> part_directory_;
};

}  // namespace spotps::submit
