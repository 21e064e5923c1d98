#pragma once

#include <memory>
#include <string>

#include "models/store/model.pb.h"
#include "object_store/directory.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

inline constexpr const char* kCommitHistoryName = "commits.tsv";

// Directories beside model/ in a local output.
inline constexpr const char* kPartialModelName = "model.partial";
inline constexpr const char* kRejectedModelName = "rejected-model";

// The contents of the files that describe a model.
struct JobReports {
  uint64_t job_id = 0;
  std::string commit_history;
  std::string report;
};

// The value of --output: a local directory or an S3 prefix, whose model is absent or complete.
class JobOutput {
 public:
  // Performs no I/O.
  static Result<std::unique_ptr<JobOutput>> open(const SubmitterOptions& options);

  virtual ~JobOutput() = default;

  // For report.json and commits.tsv.
  object_store::Directory& get_directory() { return *directory_; }
  object_store::Directory& get_part_directory() { return *part_directory_; }
  std::string get_model_location() const { return directory_->locate_file("model"); }

  virtual Result<bool> has_model() = 0;

  // Finds missing permissions before the training instead of after it.
  virtual Status check_is_writable() = 0;

  // Precedes the writing of parts.
  virtual Status begin_export() = 0;

  // Writes commits.tsv and report.json, unless a model exists. Precedes the two functions below.
  virtual Status write_reports(const JobReports& reports) = 0;

  // Each verifies the durable parts that metadata names, makes them into a model, atomically, and
  // returns its location. The first never replaces a model.
  virtual Result<std::string> publish_model(const pb::ModelMetadata& metadata) = 0;
  virtual Result<std::string> keep_rejected_model(const pb::ModelMetadata& metadata) = 0;

  // Completes a publication that was interrupted while the output had another job's reports.
  virtual Status restore_reports(uint64_t /*published_job_id*/) { return {}; }

 private:
  std::unique_ptr<object_store::Directory> directory_;
  std::unique_ptr<object_store::Directory> part_directory_;
};

// Fails unless directory has every part of the model, with its size.
Status check_parts_exist(object_store::Directory& directory, const pb::ModelMetadata& metadata);

Result<bool> check_path_exists(const std::string& path);

// Returns whether the output holds a model, which implies commits.tsv and report.json. If it does
// not, checks that one can be written.
Result<bool> inspect_output(const SubmitterOptions& options);

// If options.output_directory is a URL, moves it to output_url and chooses the local directory. The
// default depends only on the URL and its endpoint, so that the same command resumes a job.
Status resolve_output(SubmitterOptions& options);

}  // namespace spotps::submit
