#include "submit/preparation/input_copies.h"

#include <absl/functional/function_ref.h>
#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <filesystem>

#include "base/file_system.h"
#include "base/ordered_tasks.h"
#include "data/seekable_copy.h"
#include "models/workload.h"
#include "object_store/byte_source.h"
#include "object_store/directory.h"
#include "submit/evaluation/validation_copy.h"

namespace spotps::submit {
namespace {

// A copy of click logs takes up to this many times the size of the compressed file.
constexpr uint64_t kMaxSizeRatio = 2;

std::string locate_copy(const std::string& directory, const pb::Manifest& manifest, int index) {
  return object_store::join_location(directory, data::make_seekable_copy_name(manifest, index));
}

Status remove_copy(const std::filesystem::path& location) {
  ASSIGN_OR_RETURN(const auto directory, object_store::open_directory(location.parent_path()));
  return directory->remove_file(location.filename());
}

// What a copy must share with the one that the job has recorded, if any. The footer of a copy
// from 0.5.0 cannot tell the versions of its source apart.
enum class CopyMatch { kNone, kSize, kVersion };

bool matches_recorded_copy(const pb::InputFile& copy, const pb::InputFile& recorded_copy,
                           CopyMatch match) {
  if (match == CopyMatch::kNone || recorded_copy.location().empty()) return true;
  return copy.byte_count() == recorded_copy.byte_count() &&
         copy.end_position() == recorded_copy.end_position() &&
         (match == CopyMatch::kSize || copy.version() == recorded_copy.version());
}

// Records the copies that exist at locate_file(index), and returns the indexes of the other files.
std::vector<int> record_copies(absl::FunctionRef<std::string(int)> locate_file, CopyMatch match,
                               std::vector<int> indexes, pb::Manifest& manifest) {
  std::vector<char> is_recorded(manifest.files_size(), false);
  const auto record_copy = [&](uint64_t task_index) {
    pb::InputFile& file = *manifest.mutable_files(indexes[task_index]);
    const std::string location = locate_file(indexes[task_index]);
    if (location.empty()) return Status();
    Result<pb::InputFile> copy = data::find_seekable_copy(file, location);
    if (!copy.ok() || !matches_recorded_copy(*copy, file.seekable_copy(), match)) return Status();
    *file.mutable_seekable_copy() = *std::move(copy);
    is_recorded[indexes[task_index]] = true;
    return Status();
  };
  SPOTPS_CHECK(base::run_parallel_tasks(indexes.size(), base::kIoThreadCount, record_copy).ok());
  std::erase_if(indexes, [&](int index) { return is_recorded[index]; });
  return indexes;
}

Status check_disk_space(const std::string& directory, uint64_t byte_count) {
  base::FileSystem& file_system = base::get_posix_file_system();
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const base::DiskSpace space, file_system.measure_disk_space(directory));
  if (space.free_bytes >= byte_count) return {};
  return make_error(ErrorCode::kIoError, "{} has {} MiB free; expected at least {} MiB", directory,
                    space.free_bytes >> 20, byte_count >> 20);
}

Status write_copies(const SubmitterOptions& options, const std::string& directory,
                    const std::vector<int>& indexes, const pb::Manifest& manifest) {
  uint64_t byte_count = 0;
  for (const int index : indexes) byte_count += manifest.files(index).byte_count();
  const bool is_local = !object_store::is_url(directory);
  if (is_local) RETURN_IF_ERROR(check_disk_space(directory, kMaxSizeRatio * byte_count));
  spdlog::info(
      "converting {} MiB of long compressed or multiline files to {}; a worker that can read them "
      "there takes over a lost unit without decoding its file from the start",
      byte_count >> 20, directory);
  Status status = data::write_seekable_copies(manifest, indexes, directory, options.stop_token);
  if (status.ok() || !is_local || options.stop_token.stop_requested()) return status;
  // They may have filled the disk that the model needs.
  for (const int index : indexes)
    static_cast<void>(remove_copy(locate_copy(directory, manifest, index)));
  return status;
}

}  // namespace

Result<bool> add_input_copies(const SubmitterOptions& options, pb::Workload& workload) {
  const std::vector<int> indexes =
      data::list_files_to_copy(workload.manifest(), workload.layout().shuffle_block_size() > 0);
  if (indexes.empty()) return false;
  pb::Manifest manifest = workload.manifest();
  const std::string directory = get_copy_directory(options);
  const auto locate_new_copy = [&](int index) {
    return locate_copy(directory, workload.manifest(), index);
  };
  // The job may have been submitted with another --output, which is the last resort.
  const auto locate_recorded_copy = [&](int index) {
    return workload.manifest().files(index).seekable_copy().location();
  };
  const auto locate_present_copy = [&](int index) {
    const std::string location = locate_recorded_copy(index);
    return location.starts_with(directory) ? location : locate_new_copy(index);
  };
  std::vector<int> missing =
      record_copies(locate_present_copy, CopyMatch::kVersion, indexes, manifest);
  if (!missing.empty()) {
    const Status status = write_copies(options, directory, missing, manifest);
    RETURN_IF_ERROR(options.check_interrupt());
    if (!status.ok()) {
      spdlog::warn(
          "cannot convert the input: {}. Workers stream it instead, so a lost unit can wait for "
          "over 10 s",
          status.message());
    }
    // Without a conversion, a copy that was only moved or touched may be all that has the rows.
    missing = record_copies(locate_new_copy, status.ok() ? CopyMatch::kNone : CopyMatch::kSize,
                            missing, manifest);
    // An empty copy tells the readers that the file needs seek points.
    for (const int index : record_copies(locate_recorded_copy, CopyMatch::kSize, missing, manifest))
      manifest.mutable_files(index)->mutable_seekable_copy()->Clear();
  }
  workload.mutable_manifest()->Swap(&manifest);
  return !google::protobuf::util::MessageDifferencer::Equals(manifest, workload.manifest());
}

Status remove_input_copies(const SubmitterOptions& options, const pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  const auto& files = workload.manifest().files();
  const std::string directory = get_copy_directory(options);
  std::vector<std::string> locations;
  for (const pb::InputFile& file : files) {
    const std::string& location = file.seekable_copy().location();
    if (object_store::is_url(location) && location.starts_with(directory))
      locations.push_back(location);
  }
  return base::run_parallel_tasks(locations.size(), base::kIoThreadCount,
                                  [&](uint64_t index) { return remove_copy(locations[index]); });
}

}  // namespace spotps::submit
