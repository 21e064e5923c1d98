#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/file_system.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// Each identity of a coordinator's etcd member has its own directory, member-N-v2, below one
// root.

struct MemberDirectory {
  std::string path;
  bool is_voter = false;   // If false, the start was interrupted, and the member may have voted.
  bool is_legacy = false;  // Created by spotps 0.1.0 or 0.2.0, which named it member-N.
  // Unset if the record is damaged, or a release up to 0.3.0 wrote it and it is not yet inspected.
  std::optional<pb::MembershipRecords> identity;
};

// Returns the directories, oldest first.
Result<std::vector<MemberDirectory>> list_member_directories(base::FileSystem& file_system,
                                                             const std::string& root);

// Also deletes the directories of interrupted starts. Requires that they have been inspected, or
// that the other members have a quorum.
Result<std::string> create_member_directory(base::FileSystem& file_system, const std::string& root);

// Returns the directory of a TemporaryMember.
std::string get_scratch_directory(const std::string& root);

// Records that the member of directory is a voter of the cluster with this identity.
Status mark_as_voter(base::FileSystem& file_system, const std::string& directory,
                     const pb::MembershipRecords& identity);

// Deletes the other directories if the log in directory, which must be intact, continues their
// history without a recovery from a single disk. Renames the rest to retained-member-*, which is
// never read or deleted.
Status remove_replaced_directories(base::FileSystem& file_system, const std::string& root,
                                   const std::string& directory,
                                   const pb::MembershipRecords& identity);

// The bootstrap term (see MemberReport) outlives the directories. It is 0 until it is first
// written.
Result<uint64_t> read_bootstrap_term(base::FileSystem& file_system, const std::string& root);
Status write_bootstrap_term(base::FileSystem& file_system, const std::string& root, uint64_t term);

}  // namespace spotps::etcd
