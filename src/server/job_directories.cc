#include "server/job_directories.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace spotps::server {
namespace {

constexpr const char* kNamePrefix = "job-";

}  // namespace

std::optional<uint64_t> parse_job_id(const std::string& directory_name) {
  absl::string_view name = directory_name;
  uint64_t job_id = 0;
  if (!absl::ConsumePrefix(&name, kNamePrefix) || !absl::SimpleAtoi(name, &job_id)) return {};
  return job_id;
}

Status check_job_not_ended(base::FileSystem& file_system, const std::string& data_directory,
                           uint64_t job_id) {
  const Result<std::string> text = file_system.read_file(data_directory + "/" + kEndedJobsName);
  if (!text.ok() || ("\n" + *text).find(fmt::format("\n{}\n", job_id)) == std::string::npos) {
    return {};
  }
  return make_error(ErrorCode::kAborted,
                    "job {} has ended before, and its files in {} are deleted: etcd was rolled "
                    "back or replaced; cancel the job",
                    job_id, data_directory);
}

std::string JobDirectories::get_path(uint64_t job_id) const {
  return fmt::format("{}/{}{}", context_.get_options().data_directory, kNamePrefix, job_id);
}

void JobDirectories::remove_ended_jobs(const protocol::JobState& state) {
  const std::pair job(state.get_spec().job_id(), state.get_phase());
  if (is_removing_ || std::exchange(checked_job_, job) == job) return;
  is_removing_ = true;
  context_.run_in_background(
      [this,
       job_ids = std::set(state.get_ended_job_ids().begin(), state.get_ended_job_ids().end())] {
        if (const Status error = remove_directories(job_ids); !error.ok()) {
          spdlog::warn("cannot delete the files of an ended job: {}", error.message());
        }
        context_.get_options().release_free_memory();
        return Status();
      },
      [this] { is_removing_ = false; });
}

Status JobDirectories::remove_directories(const std::set<uint64_t>& job_ids) const {
  base::FileSystem& file_system = context_.get_file_system();
  ASSIGN_OR_RETURN(const auto names,
                   file_system.list_directory(context_.get_options().data_directory));
  for (const std::string& name : names) {
    const std::optional<uint64_t> job_id = parse_job_id(name);
    if (!job_id || !job_ids.contains(*job_id)) continue;
    RETURN_IF_ERROR(file_system.remove_path(get_path(*job_id)));
    // After the deletion, because the disk may be full.
    RETURN_IF_ERROR(file_system.write_file_atomically(
        context_.get_options().data_directory + "/" + kEndedJobsName,
        fmt::format("{}\n", fmt::join(job_ids, "\n"))));
  }
  return {};
}

}  // namespace spotps::server
