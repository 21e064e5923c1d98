#pragma once

#include <string>

#include "base/errors.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// Each identity of a coordinator's etcd member has its own directory, member-N, below one root.

struct StoredLog {
  std::string directory;  // Empty if there is no intact log of a voter.
  pb::RaftLogPosition position;
  bool is_corrupt = false;
};

// Returns the log of the latest identity that was a voter. Deletes the later directories, whose
// members were never promoted and so never acknowledged a write.
Result<StoredLog> find_voter_log(const std::string& root);

Result<std::string> create_member_directory(const std::string& root);

// Records that the member of directory is a voter, and deletes the directories that it replaces.
Status mark_as_voter(const std::string& root, const std::string& directory);

// The seed term (see MemberReport) outlives the directories. It is 0 until it is first written.
Result<uint64_t> read_seed_term(const std::string& root);
Status write_seed_term(const std::string& root, uint64_t term);

}  // namespace spotps::etcd
