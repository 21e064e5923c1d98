#include "etcd/member_directories.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/file_system.h"
#include "etcd/raft_wal.h"

namespace spotps::etcd {
namespace {

constexpr std::string_view kDirectoryPrefix = "member-";
constexpr const char* kVoterFile = "/voter";
constexpr const char* kSeedTermFile = "/seed-term-v1";

// Returns the paths, oldest first.
Result<std::vector<std::string>> list_member_directories(const std::string& root) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(root));
  ASSIGN_OR_RETURN(const auto names, base::get_posix_file_system().list_directory(root));
  std::vector<std::string> paths;
  for (const std::string& name : names) {
    if (name.starts_with(kDirectoryPrefix)) paths.push_back(fmt::format("{}/{}", root, name));
  }
  return paths;
}

}  // namespace

Result<StoredLog> find_voter_log(const std::string& root) {
  ASSIGN_OR_RETURN(auto directories, list_member_directories(root));
  for (; !directories.empty(); directories.pop_back()) {
    const std::string& directory = directories.back();
    std::error_code error;
    const bool is_marked = std::filesystem::exists(directory + kVoterFile, error);
    if (error) return make_errno_error("stat", directory + kVoterFile);
    const Result<RaftWalSummary> wal = read_raft_wal(directory);
    if (wal.ok() && (is_marked || wal->has_promotion)) return StoredLog{directory, wal->position};
    if (wal.status().code() == ErrorCode::kIoError) return wal.status();
    if (is_marked) {
      spdlog::warn("the etcd log is unusable: {}", wal.status().message());
      return StoredLog{.is_corrupt = true};
    }
    RETURN_IF_ERROR(base::get_posix_file_system().remove_path(directory));
  }
  return StoredLog();
}

Result<std::string> create_member_directory(const std::string& root) {
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(root));
  const size_t number_offset = root.size() + 1 + kDirectoryPrefix.size();
  const uint64_t last_number =
      directories.empty() ? 0 : std::strtoull(&directories.back()[number_offset], nullptr, 10);
  const std::string path = fmt::format("{}/{}{:08}", root, kDirectoryPrefix, last_number + 1);
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(path));
  if (::chmod(path.c_str(), S_IRWXU) != 0) return make_errno_error("chmod", path);
  return path;
}

Status mark_as_voter(const std::string& root, const std::string& directory) {
  RETURN_IF_ERROR(base::get_posix_file_system().write_file_atomically(directory + kVoterFile, ""));
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(root));
  for (const std::string& path : directories) {
    if (path != directory) RETURN_IF_ERROR(base::get_posix_file_system().remove_path(path));
  }
  return {};
}

Result<uint64_t> read_seed_term(const std::string& root) {
  const Result<std::string> text = base::get_posix_file_system().read_file(root + kSeedTermFile);
  if (text.status().code() == ErrorCode::kNotFound) return 0;
  RETURN_IF_ERROR(text.status());
  uint64_t term = 0;
  if (absl::SimpleAtoi(*text, &term)) return term;
  // The peers' copies cover this, as they cover an empty disk.
  spdlog::warn("ignoring {}{}, which is not an integer", root, kSeedTermFile);
  return 0;
}

Status write_seed_term(const std::string& root, uint64_t term) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(root));
  return base::get_posix_file_system().write_file_atomically(root + kSeedTermFile,
                                                             fmt::format("{}\n", term));
}

}  // namespace spotps::etcd
