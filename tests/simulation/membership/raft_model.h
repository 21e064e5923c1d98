#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/file_system.h"
#include "simulation/membership/etcd_state.h"
#include "simulation/membership/machine_network.h"

namespace spotps::simulation {

// An entry stands for the log that ends with it.
struct RaftEntry {
  bool descends_from(const RaftEntry& other) const;

  uint64_t number = 0;  // Among the entries of all clusters.
  const RaftEntry* previous = nullptr;
  uint64_t term = 0;
  uint64_t index = 0;
  std::shared_ptr<const EtcdState> state;  // After this entry.
};

// One etcd process.
struct RaftMember : std::enable_shared_from_this<RaftMember> {
  const EtcdState& get_state() const { return *commit->state; }

  int machine = 0;
  bool is_running = true;
  std::unique_ptr<base::File> wal;
  uint64_t cluster_id = 0;
  uint64_t id = 0;
  uint64_t term = 0;
  const RaftEntry* last = nullptr;
  const RaftEntry* commit = nullptr;  // Entries are applied as soon as they are committed.

  std::weak_ptr<RaftMember> leader;
  bool is_leader = false;
  base::TimePoint leader_contact_time;
  base::Duration election_timeout{};
  // Each is called after every commit, until it returns true.
  std::vector<std::function<bool()>> commit_callbacks;

  // Of a leader.
  struct Progress {
    uint64_t match_index = 0;
    base::TimePoint reply_time;
  };
  std::map<uint64_t, Progress> followers;
  uint64_t pending_change_index = 0;
};

// The etcd processes of the coordinators' machines. It has the properties that the supervisor must
// cope with: a member votes with whatever its disk has, the commit index is synced only with later
// entries, and a member uses the membership of its commit index. An election is one atomic step.
//
// Reports a violation if a voter lacks entries that it has stored before, or has never caught up,
// and if one cluster commits two histories.
class RaftModel {
 public:
  using MemberPointer = std::shared_ptr<RaftMember>;

  RaftModel(Simulator& simulator, MachineNetwork& network, std::vector<std::string> peer_urls);

  // Null unless a process runs.
  MemberPointer find_member(int machine) const;
  void stop_member(int machine);

  // As etcd does, these ignore their arguments and resume a WAL if directory has one. A joining
  // member takes its ID from a peer, and exits unless that has the members peer_urls.
  MemberPointer start_new_cluster(int machine, base::FileSystem& disk,
                                  const std::string& directory);
  MemberPointer start_joining_member(int machine, base::FileSystem& disk,
                                     const std::string& directory,
                                     const std::vector<std::string>& peer_urls);

  // Returns a member, not running, with the contents of directory; null if it has no intact WAL.
  MemberPointer load_member(base::FileSystem& disk, const std::string& directory) const;

  // Counts the starts of members, the changes of membership, and the writes of new keys.
  uint64_t get_change_count() const { return change_count_; }

  // Appends an entry that leads to state.
  const RaftEntry& append_entry(RaftMember& leader, EtcdState state);

  // Returns whether leader may serve a linearizable read at its commit index.
  bool confirm_leadership(const RaftMember& leader) const;

 private:
  MemberPointer start_member(int machine, base::FileSystem& disk, const std::string& directory);
  void store_state(RaftMember& member, bool is_synced);
  void check_voter(const RaftMember& member);
  MemberPointer find_peer(uint64_t cluster_id, const etcd_pb::Member& peer) const;
  int find_machine(const etcd_pb::Member& peer) const;
  bool has_quorum(const RaftMember& member,
                  const std::function<bool(const etcd_pb::Member&)>& is_counted) const;

  void run_tick(const MemberPointer& member);
  void run_election(RaftMember& candidate);
  void follow_term(RaftMember& member, uint64_t term);
  void send_entries(RaftMember& leader);
  void receive_entries(RaftMember& follower, const MemberPointer& leader, uint64_t term,
                       const RaftEntry& last, const RaftEntry& commit);
  void advance_commit(RaftMember& leader);
  void apply_entries(RaftMember& member, const RaftEntry& commit);

  Simulator& simulator_;
  MachineNetwork& network_;
  const std::vector<std::string> peer_urls_;
  uint64_t change_count_ = 0;
  std::array<MemberPointer, kMachineCount> members_;
  std::deque<RaftEntry> entries_;                 // The first is the empty log.
  std::map<uint64_t, const RaftEntry*> commits_;  // The latest, by cluster ID.
  std::map<uint64_t, uint64_t> stored_indexes_;   // Of the last synced log, by member ID.
};

}  // namespace spotps::simulation
