#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "object_store/directory.h"
#include "protocol/message_json.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// The --output of `predict`: a local directory or an S3 prefix, whose predictions.tsv is absent or
// complete. _predictions.json precedes that file, and has the settings of its job. In a bucket, it
// also excludes other jobs from publishing, for as long as its own job has parts. A local
// directory is locked by the command.
class PredictionOutput {
 public:
  // Performs no I/O.
  static Result<PredictionOutput> open(const SubmitterOptions& options);

  std::string locate_predictions() const;

  // Returns the absolute path or the URL to which workers write.
  const std::string& get_part_location() const { return part_location_; }

  // Returns kFailedPrecondition if other predictions than spec's exist or are being published.
  Result<bool> has_predictions(const pb::JobSpec& spec) const;

  // Also finds missing permissions before the job starts.
  Status create_part_directory() const;

  // Concatenates the named parts, which must have line_count lines. The result is durable,
  // and appears only if confirm succeeds after the last part.
  Status publish_parts(const pb::JobSpec& spec, std::span<const std::string> part_names,
                       uint64_t line_count, absl::FunctionRef<Status()> confirm) const;

  // Both log an error. The second requires that the predictions are published.
  void remove_job_parts(uint64_t job_id) const;
  void remove_all_parts() const;

 private:
  explicit PredictionOutput(const SubmitterOptions& options) : options_(options) {}

  bool is_local() const { return options_.output_url.empty(); }

  // Returns a value other than an object if the record is absent or malformed.
  Result<protocol::Json> read_record() const;

  // Returns kFailedPrecondition if record has other settings than spec, and its job still has
  // parts.
  Status check_no_other_publication(const protocol::Json& record, const pb::JobSpec& spec) const;

  // Returns kFailedPrecondition if a job with other settings has written its record first.
  Status write_record(const pb::JobSpec& spec, const std::string& contents) const;

  Result<std::vector<std::string>> list_parts(std::string_view name_prefix) const;
  void remove_parts(std::string_view name_prefix) const;

  const SubmitterOptions& options_;
  object_store::RetryPolicy retry_;
  std::string part_location_;
  std::unique_ptr<object_store::Directory> directory_;
  std::unique_ptr<object_store::Directory> part_directory_;
};

}  // namespace spotps::submit
