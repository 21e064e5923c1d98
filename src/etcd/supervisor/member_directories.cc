#include "etcd/supervisor/member_directories.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "etcd/supervisor/cluster_identity.h"
#include "etcd/value_checksum.h"

namespace spotps::etcd {
namespace {

constexpr std::string_view kDirectoryPrefix = "member-";
constexpr std::string_view kDirectorySuffix = "-v2";
constexpr const char* kVoterFile = "voter";
constexpr const char* kPromotionFile = "promotion";
constexpr const char* kBootstrapTermFile = "/seed-term-v1";

Result<MemberDirectory> read_member_directory(base::FileSystem& file_system, std::string path) {
  MemberDirectory directory{.path = std::move(path)};
  directory.is_legacy = !directory.path.ends_with(kDirectorySuffix);
  const auto names = file_system.list_directory(directory.path);
  if (!names.ok()) {
    // A regular file has no voter file.
    if (!file_system.read_file(directory.path).ok()) return names.status();
    return directory;
  }
  directory.is_voter = std::ranges::count(*names, kVoterFile) > 0;
  directory.is_promoted = std::ranges::count(*names, kPromotionFile) > 0;
  const Result<std::string> value = file_system.read_file(
      directory.path + '/' + (directory.is_voter ? kVoterFile : kPromotionFile));
  directory.has_empty_voter_file = directory.is_voter && value.ok() && value->empty();
  pb::MembershipRecords identity;
  if (value.ok() && parse_with_checksum(*value, identity)) directory.identity = std::move(identity);
  return directory;
}

// Returns the paths of the files at or below path.
std::vector<std::string> list_files(base::FileSystem& file_system, const std::string& path) {
  const auto names = file_system.list_directory(path);
  if (!names.ok()) return {path};
  std::vector<std::string> paths;
  for (const std::string& name : *names) {
    std::ranges::move(list_files(file_system, fmt::format("{}/{}", path, name)),
                      std::back_inserter(paths));
  }
  return paths;
}

// Within one bootstrap, Raft guarantees that a voter has every committed write of an earlier one.
bool has_all_writes(const pb::MembershipRecords& identity, const pb::MembershipRecords& other) {
  if (!continues_history(identity, other) || identity.branches_size() != other.branches_size())
    return false;
  if (identity.bootstrap_nonce() != 0 && identity.bootstrap_nonce() == other.bootstrap_nonce())
    return true;
  return other.has_inspected_write_count() &&
         count_missing_writes(identity, other, other.inspected_write_count()) == 0;
}

}  // namespace

Result<std::vector<MemberDirectory>> list_member_directories(base::FileSystem& file_system,
                                                             const std::string& root) {
  RETURN_IF_ERROR(file_system.create_directories(root));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(root));
  std::vector<MemberDirectory> directories;
  for (const std::string& name : names) {
    if (!name.starts_with(kDirectoryPrefix)) continue;
    ASSIGN_OR_RETURN(directories.emplace_back(),
                     read_member_directory(file_system, fmt::format("{}/{}", root, name)));
  }
  return directories;
}

Result<std::string> create_member_directory(base::FileSystem& file_system,
                                            const std::string& root) {
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(file_system, root));
  RETURN_IF_ERROR(file_system.remove_path(get_scratch_directory(root)));
  const size_t number_offset = root.size() + 1 + kDirectoryPrefix.size();
  uint64_t last_number = 0;
  for (const MemberDirectory& directory : directories) {
    last_number = std::strtoull(&directory.path[number_offset], nullptr, 10);
    if (directory.is_voter) continue;
    RETURN_IF_ERROR(file_system.remove_path(directory.path));
  }
  const std::string path =
      fmt::format("{}/{}{:08}{}", root, kDirectoryPrefix, last_number + 1, kDirectorySuffix);
  RETURN_IF_ERROR(file_system.create_directories(path));
  return path;
}

std::string get_scratch_directory(const std::string& root) { return root + "/scratch"; }

uint64_t measure_directory_size(base::FileSystem& file_system, const std::string& directory) {
  uint64_t byte_count = 0;
  for (const std::string& path : list_files(file_system, directory)) {
    const auto file = file_system.open_file(path, base::OpenMode::kRead);
    const Result<uint64_t> size = file.ok() ? (*file)->get_size() : file.status();
    if (size.ok()) byte_count += *size;
  }
  return byte_count;
}

Status sync_member_directory(base::FileSystem& file_system, const std::string& directory) {
  for (const std::string& path : list_files(file_system, directory)) {
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, base::OpenMode::kUpdate));
    RETURN_IF_ERROR(file->sync());
  }
  return {};
}

Status mark_as_promoted(base::FileSystem& file_system, const std::string& directory,
                        const pb::MembershipRecords& identity) {
  return file_system.write_file_atomically(directory + '/' + kPromotionFile,
                                           serialize_with_checksum(identity));
}

Status mark_as_voter(base::FileSystem& file_system, const std::string& directory,
                     const pb::MembershipRecords& identity) {
  return file_system.write_file_atomically(directory + '/' + kVoterFile,
                                           serialize_with_checksum(identity));
}

Status remove_replaced_directories(base::FileSystem& file_system, const std::string& root,
                                   const std::string& directory,
                                   const pb::MembershipRecords& identity) {
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(file_system, root));
  for (const MemberDirectory& other : directories) {
    if (other.path == directory) continue;
    if (!other.is_voter || (other.identity && has_all_writes(identity, *other.identity))) {
      RETURN_IF_ERROR(file_system.remove_path(other.path));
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
    RETURN_IF_ERROR(file_system.rename_path(other.path, retained_path));
  }
  return {};
}

Result<uint64_t> read_bootstrap_term(base::FileSystem& file_system, const std::string& root) {
  const Result<std::string> text = file_system.read_file(root + kBootstrapTermFile);
  if (text.status().code() == ErrorCode::kNotFound) return 0;
  RETURN_IF_ERROR(text.status());
  uint64_t term = 0;
  if (absl::SimpleAtoi(*text, &term)) return term;
  // The peers' copies cover this, as they cover an empty disk.
  spdlog::warn("ignoring {}{}, which is not an integer", root, kBootstrapTermFile);
  return 0;
}

Status write_bootstrap_term(base::FileSystem& file_system, const std::string& root, uint64_t term) {
  RETURN_IF_ERROR(file_system.create_directories(root));
  return file_system.write_file_atomically(root + kBootstrapTermFile, fmt::format("{}\n", term));
}

}  // namespace spotps::etcd
