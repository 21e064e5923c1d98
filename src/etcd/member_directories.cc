#include "etcd/member_directories.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_system.h"
#include "etcd/cluster_identity.h"
#include "etcd/value_checksum.h"

namespace spotps::etcd {
namespace {

constexpr std::string_view kDirectoryPrefix = "member-";
constexpr std::string_view kDirectorySuffix = "-v2";
constexpr const char* kVoterFile = "/voter";
constexpr const char* kBootstrapTermFile = "/seed-term-v1";
constexpr uint64_t kPreallocatedBytes = uint64_t{128} << 20;

Status create_private_directory(const std::string& path) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(path));
  return ::chmod(path.c_str(), S_IRWXU) == 0 ? Status() : make_errno_error("chmod", path);
}

Status copy_sparse_file(const std::string& source_path, const std::string& target_path) {
  const int source = ::open(source_path.c_str(), O_RDONLY | O_CLOEXEC);
  if (source < 0) return make_errno_error("open", source_path);
  const absl::Cleanup close_source = [source] { ::close(source); };
  const int target = ::open(target_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (target < 0) return make_errno_error("create", target_path);
  const absl::Cleanup close_target = [target] { ::close(target); };
  for (off_t offset = 0; (offset = ::lseek(source, offset, SEEK_DATA)) >= 0;) {
    const off_t end = ::lseek(source, offset, SEEK_HOLE);
    if (end < 0 || ::lseek(target, offset, SEEK_SET) < 0 ||
        ::sendfile(target, source, &offset, end - offset) <= 0) {
      return make_errno_error("copy", source_path);
    }
  }
  if (errno == ENXIO && ::ftruncate(target, ::lseek(source, 0, SEEK_END)) == 0) return {};
  return make_errno_error("copy", source_path);
}

std::optional<pb::MembershipRecords> read_identity(const std::string& directory) {
  const Result<std::string> value = base::get_posix_file_system().read_file(directory + kVoterFile);
  pb::MembershipRecords identity;
  if (!value.ok() || value->empty() || !parse_with_checksum(*value, identity)) return std::nullopt;
  return identity;
}

}  // namespace

Result<std::vector<MemberDirectory>> list_member_directories(const std::string& root) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(root));
  ASSIGN_OR_RETURN(const auto names, base::get_posix_file_system().list_directory(root));
  std::vector<MemberDirectory> directories;
  for (const std::string& name : names) {
    if (!name.starts_with(kDirectoryPrefix)) continue;
    const std::string path = fmt::format("{}/{}", root, name);
    std::error_code error;
    directories.push_back({path, std::filesystem::exists(path + kVoterFile, error),
                           !name.ends_with(kDirectorySuffix), read_identity(path)});
    if (error) return make_errno_error("stat", path + kVoterFile);
  }
  return directories;
}

Result<std::string> create_member_directory(const std::string& root) {
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(root));
  RETURN_IF_ERROR(base::get_posix_file_system().remove_path(get_scratch_directory(root)));
  const size_t number_offset = root.size() + 1 + kDirectoryPrefix.size();
  uint64_t last_number = 0;
  for (const MemberDirectory& directory : directories) {
    last_number = std::strtoull(&directory.path[number_offset], nullptr, 10);
    if (directory.is_voter) continue;
    RETURN_IF_ERROR(base::get_posix_file_system().remove_path(directory.path));
  }
  const std::string path =
      fmt::format("{}/{}{:08}{}", root, kDirectoryPrefix, last_number + 1, kDirectorySuffix);
  RETURN_IF_ERROR(create_private_directory(path));
  return path;
}

std::string get_scratch_directory(const std::string& root) { return root + "/scratch"; }

Status copy_directory(const std::string& source, const std::string& target) {
  if (::mkdir(target.c_str(), S_IRWXU) != 0) return make_errno_error("create", target);
  ASSIGN_OR_RETURN(const auto names, base::get_posix_file_system().list_directory(source));
  for (const std::string& name : names) {
    const std::string source_path = fmt::format("{}/{}", source, name);
    const std::string target_path = fmt::format("{}/{}", target, name);
    std::error_code error;
    RETURN_IF_ERROR(std::filesystem::is_directory(source_path, error)
                        ? copy_directory(source_path, target_path)
                        : copy_sparse_file(source_path, target_path));
  }
  return {};
}

Status check_free_space(const std::string& root) {
  ASSIGN_OR_RETURN(const auto space, base::get_posix_file_system().measure_disk_space(root));
  if (space.free_bytes >= kPreallocatedBytes) return {};
  return make_error(ErrorCode::kIoError, "{} has {} MiB of free space; etcd needs {} MiB", root,
                    space.free_bytes >> 20, kPreallocatedBytes >> 20);
}

Status mark_as_voter(const std::string& directory, const pb::MembershipRecords& identity) {
  return base::get_posix_file_system().write_file_atomically(directory + kVoterFile,
                                                             serialize_with_checksum(identity));
}

Status remove_replaced_directories(const std::string& root, const std::string& directory,
                                   const pb::MembershipRecords& identity) {
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(root));
  for (const MemberDirectory& other : directories) {
    if (other.path == directory) continue;
    if (!other.is_voter || (other.identity && continues_history(identity, *other.identity) &&
                            identity.branches_size() == other.identity->branches_size())) {
      RETURN_IF_ERROR(base::get_posix_file_system().remove_path(other.path));
      continue;
    }
    const std::string retained_path =
        fmt::format("{}/retained-{}-{:x}", root, other.path.substr(root.size() + 1),
                    identity.bootstrap_nonce());
    spdlog::warn(
        "keeping the etcd log of {} as {}, because this member now belongs to {}, which may lack "
        "its commits",
        other.identity ? describe_history(*other.identity) : "an unknown cluster", retained_path,
        describe_history(identity));
    RETURN_IF_ERROR(base::get_posix_file_system().rename_path(other.path, retained_path));
  }
  return {};
}

Result<uint64_t> read_bootstrap_term(const std::string& root) {
  const Result<std::string> text =
      base::get_posix_file_system().read_file(root + kBootstrapTermFile);
  if (text.status().code() == ErrorCode::kNotFound) return 0;
  RETURN_IF_ERROR(text.status());
  uint64_t term = 0;
  if (absl::SimpleAtoi(*text, &term)) return term;
  // The peers' copies cover this, as they cover an empty disk.
  spdlog::warn("ignoring {}{}, which is not an integer", root, kBootstrapTermFile);
  return 0;
}

Status write_bootstrap_term(const std::string& root, uint64_t term) {
  RETURN_IF_ERROR(base::get_posix_file_system().create_directories(root));
  return base::get_posix_file_system().write_file_atomically(root + kBootstrapTermFile,
                                                             fmt::format("{}\n", term));
}

}  // namespace spotps::etcd
