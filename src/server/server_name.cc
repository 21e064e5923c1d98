#include "server/server_name.h"

#include <algorithm>

#include "server/job_directories.h"

namespace spotps::server {
namespace {

constexpr const char* kServerNameFileName = "server-name";

std::string get_name_path(const std::string& data_directory) {
  return data_directory + "/" + kServerNameFileName;
}

}  // namespace

Status remove_temporary_files(base::FileSystem& file_system, const std::string& data_directory) {
  ASSIGN_OR_RETURN(const auto entries, file_system.list_directory(data_directory));
  for (const std::string file_name : {kServerNameFileName, kEndedJobsName}) {
    const std::string entry = file_name + ".tmp";  // See write_file_atomically.
    if (std::ranges::count(entries, entry) > 0)
      RETURN_IF_ERROR(file_system.remove_path(fmt::format("{}/{}", data_directory, entry)));
  }
  return {};
}

Result<ServerName> resolve_server_name(base::FileSystem& file_system,
                                       const std::string& data_directory,
                                       const std::string& requested_name,
                                       const std::string& default_name) {
  ASSIGN_OR_RETURN(const auto entries, file_system.list_directory(data_directory));
  std::vector<uint64_t> job_ids;
  for (const std::string& entry : entries) {
    if (const std::optional<uint64_t> job_id = parse_job_id(entry)) job_ids.push_back(*job_id);
  }
  const bool has_job_files = !job_ids.empty();
  const std::string path = get_name_path(data_directory);
  Result<std::string> recorded_name = file_system.read_file(path);
  if (recorded_name.status().code() == ErrorCode::kNotFound) {
    const std::string& name = requested_name.empty() ? default_name : requested_name;
    if (!has_job_files) RETURN_IF_ERROR(record_server_name(file_system, data_directory, name));
    return ServerName{name, !has_job_files, job_ids};
  }
  ASSIGN_OR_RETURN(std::string name, std::move(recorded_name));
  if (name.ends_with('\n')) name.pop_back();
  if (name.empty()) {
    return make_error(ErrorCode::kDataLoss, "{} is empty; expected the server's name", path);
  }
  if (requested_name.empty() || requested_name == name) return ServerName{name, true, job_ids};
  return make_error(ErrorCode::kFailedPrecondition,
                    "--name is \"{}\", but {} belongs to server \"{}\". Pass that name or another "
                    "--data-directory; to rename the server between jobs, delete {}",
                    requested_name, data_directory, name, path);
}

Status record_server_name(base::FileSystem& file_system, const std::string& data_directory,
                          const std::string& name) {
  return file_system.write_file_atomically(get_name_path(data_directory), name + '\n');
}

}  // namespace spotps::server
