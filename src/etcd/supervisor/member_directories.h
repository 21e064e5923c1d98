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
  bool is_voter = false;     // If false, the start was interrupted, and the member may have voted.
  bool is_promoted = false;  // See mark_as_promoted. Releases up to 0.5.0 did not record it.
  bool is_legacy = false;    // Created by spotps 0.1.0 or 0.2.0, which named it member-N.
  // A release up to 0.3.0 wrote the voter file, and the log is not yet inspected.
  bool has_empty_voter_file = false;
  // From the voter file, or else from mark_as_promoted. Unset if that record is empty or damaged.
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

// Returns the total size of the files below directory, which a running member may be changing.
uint64_t measure_directory_size(base::FileSystem& file_system, const std::string& directory);

// Makes the files below the directory of a stopped member durable.
Status sync_member_directory(base::FileSystem& file_system, const std::string& directory);

// Records that the log in directory is complete, and that its member may vote from now on.
Status mark_as_promoted(base::FileSystem& file_system, const std::string& directory,
                        const pb::MembershipRecords& identity);

// Records that the member of directory is a voter of the cluster with this identity.
Status mark_as_voter(base::FileSystem& file_system, const std::string& directory,
                     const pb::MembershipRecords& identity);

// Deletes the other directories if the log in directory, which must be intact, is known to have all
// of their writes. Renames the rest to retained-member-*, which is never read or deleted.
Status remove_replaced_directories(base::FileSystem& file_system, const std::string& root,
                                   const std::string& directory,
                                   const pb::MembershipRecords& identity);

// The bootstrap term (see MemberReport) outlives the directories. It is 0 until it is first
// written.
Result<uint64_t> read_bootstrap_term(base::FileSystem& file_system, const std::string& root);
Status write_bootstrap_term(base::FileSystem& file_system, const std::string& root, uint64_t term);

}  // namespace spotps::etcd
