#include "simulation/membership/raft_model.h"

#include <cstring>

namespace spotps::simulation {
namespace {

constexpr base::Duration kTickInterval = 100ms;
constexpr base::Duration kElectionTimeout = 500ms;

// The contents of a member's WAL file.
struct StoredMember {
  uint64_t cluster_id;
  uint64_t id;
  uint64_t term;
  uint64_t last_number;
  uint64_t commit_number;
};

std::string make_wal_path(const std::string& directory) { return directory + "/wal"; }

}  // namespace

bool RaftEntry::descends_from(const RaftEntry& other) const {
  const RaftEntry* entry = this;
  while (entry->index > other.index) entry = entry->previous;
  return entry == &other;
}

RaftModel::RaftModel(Simulator& simulator, MachineNetwork& network,
                     std::vector<std::string> peer_urls)
    : simulator_(simulator), network_(network), peer_urls_(std::move(peer_urls)) {
  entries_.push_back({.state = std::make_shared<EtcdState>()});
}

RaftModel::MemberPointer RaftModel::find_member(int machine) const {
  return members_[machine] && members_[machine]->is_running ? members_[machine] : nullptr;
}

void RaftModel::stop_member(int machine) {
  if (members_[machine]) members_[machine]->is_running = false;
}

int RaftModel::find_machine(const etcd_pb::Member& peer) const {
  return static_cast<int>(std::ranges::find(peer_urls_, peer.peer_urls(0)) - peer_urls_.begin());
}

RaftModel::MemberPointer RaftModel::find_peer(uint64_t cluster_id,
                                              const etcd_pb::Member& peer) const {
  MemberPointer member = find_member(find_machine(peer));
  return member && member->cluster_id == cluster_id && member->id == peer.id() ? member : nullptr;
}

RaftModel::MemberPointer RaftModel::load_member(base::FileSystem& disk,
                                                const std::string& directory) const {
  const Result<std::string> bytes = disk.read_file(make_wal_path(directory));
  StoredMember stored{};
  if (!bytes.ok() || bytes->size() != sizeof stored) return nullptr;
  std::memcpy(&stored, bytes->data(), sizeof stored);
  auto member = std::make_shared<RaftMember>();
  member->is_running = false;
  member->cluster_id = stored.cluster_id;
  member->id = stored.id;
  member->term = stored.term;
  member->last = &entries_.at(stored.last_number);
  member->commit = &entries_.at(stored.commit_number);
  return member;
}

void RaftModel::store_state(RaftMember& member, bool is_synced) {
  if (!member.is_running) return;
  const StoredMember stored{member.cluster_id, member.id, member.term, member.last->number,
                            member.commit->number};
  if (!member.wal->write_at(0, std::as_bytes(std::span(&stored, 1))).ok() ||
      (is_synced && !member.wal->sync().ok())) {
    member.is_running = false;
  } else if (is_synced) {
    stored_indexes_[member.id] = member.last->index;
  }
}

RaftModel::MemberPointer RaftModel::start_member(int machine, base::FileSystem& disk,
                                                 const std::string& directory) {
  MemberPointer member = load_member(disk, directory);
  if (!member) {
    member = std::make_shared<RaftMember>();
    member->last = member->commit = &entries_.front();
  }
  const std::string path = make_wal_path(directory);
  auto wal = disk.open_file(path, member->id ? base::OpenMode::kUpdate : base::OpenMode::kCreate);
  member->is_running = wal.ok() && disk.sync_directory(directory).ok();
  if (wal.ok()) member->wal = *std::move(wal);
  member->machine = machine;
  member->leader_contact_time = simulator_.now();
  member->election_timeout = simulator_.draw_duration(kElectionTimeout, 2 * kElectionTimeout);
  members_[machine] = member;
  ++change_count_;
  simulator_.schedule(kTickInterval, [this, member] { run_tick(member); });
  if (member->id != 0) check_voter(*member);
  return member;
}

RaftModel::MemberPointer RaftModel::start_new_cluster(int machine, base::FileSystem& disk,
                                                      const std::string& directory) {
  MemberPointer member = start_member(machine, disk, directory);
  if (member->id != 0) return member;
  member->cluster_id = simulator_.generate_random();
  member->id = simulator_.generate_random();
  auto state = std::make_shared<EtcdState>();
  state->members[member->id].set_id(member->id);
  state->members[member->id].add_peer_urls(peer_urls_[machine]);
  entries_.push_back({entries_.size(), member->last, /*term=*/0, /*index=*/1, std::move(state)});
  member->last = member->commit = commits_[member->cluster_id] = &entries_.back();
  run_election(*member);
  return member;
}

RaftModel::MemberPointer RaftModel::start_joining_member(
    int machine, base::FileSystem& disk, const std::string& directory,
    const std::vector<std::string>& peer_urls) {
  MemberPointer member = start_member(machine, disk, directory);
  if (member->id != 0) return member;
  for (int other = 0; other < kMachineCount; ++other) {
    const MemberPointer peer = find_member(other);
    if (other == machine || !peer || std::ranges::count(peer_urls, peer_urls_[other]) == 0 ||
        !network_.are_connected(machine, other)) {
      continue;
    }
    std::vector<std::string> member_urls;
    for (const auto& [id, entry] : peer->get_state().members) {
      member_urls.push_back(entry.peer_urls(0));
      if (find_machine(entry) == machine) member->id = id;
    }
    if (!std::ranges::is_permutation(member_urls, peer_urls)) break;
    member->cluster_id = peer->cluster_id;
    check_voter(*member);
    store_state(*member, /*is_synced=*/true);
    return member;
  }
  member->is_running = false;
  return member;
}

void RaftModel::check_voter(const RaftMember& member) {
  if (!commits_.at(member.cluster_id)->state->is_voter(member.id) ||
      member.last->index >= stored_indexes_[member.id]) {
    return;
  }
  simulator_.report_violation(fmt::format(
      "machine {} can vote with a log of {} entries, although its identity has stored {}",
      member.machine, member.last->index, stored_indexes_[member.id]));
}

bool RaftModel::has_quorum(const RaftMember& member,
                           const std::function<bool(const etcd_pb::Member&)>& is_counted) const {
  int balance = 0;
  for (const auto& [id, peer] : member.get_state().members) {
    if (!peer.is_learner()) balance += id == member.id || is_counted(peer) ? 1 : -1;
  }
  return balance > 0;
}

bool RaftModel::confirm_leadership(const RaftMember& leader) const {
  return leader.commit->term == leader.term && has_quorum(leader, [&](const auto& entry) {
           const MemberPointer peer = find_peer(leader.cluster_id, entry);
           return peer && peer->term == leader.term &&
                  network_.are_connected(leader.machine, peer->machine);
         });
}

void RaftModel::run_tick(const MemberPointer& member) {
  if (!member->is_running) return;
  const base::Duration pause = network_.get_remaining_pause(member->machine);
  simulator_.schedule(pause + kTickInterval, [this, member] { run_tick(member); });
  if (pause > 0s) return;
  const base::TimePoint now = simulator_.now();
  if (!member->is_leader) {
    if (now >= member->leader_contact_time + member->election_timeout) run_election(*member);
  } else if (now < member->leader_contact_time + kElectionTimeout ||
             has_quorum(*member, [&](const auto& peer) {
               return now < member->followers[peer.id()].reply_time + kElectionTimeout;
             })) {
    send_entries(*member);
  } else {
    follow_term(*member, member->term);
  }
}

void RaftModel::follow_term(RaftMember& member, uint64_t term) {
  member.is_leader = false;
  member.leader.reset();
  member.leader_contact_time = simulator_.now();
  member.election_timeout = simulator_.draw_duration(kElectionTimeout, 2 * kElectionTimeout);
  if (std::exchange(member.term, term) != term) store_state(member, /*is_synced=*/true);
}

void RaftModel::run_election(RaftMember& candidate) {
  std::vector<MemberPointer> supporters;
  uint64_t highest_term = candidate.term;
  const bool has_won = has_quorum(candidate, [&](const etcd_pb::Member& entry) {
    const MemberPointer peer = find_peer(candidate.cluster_id, entry);
    if (!peer || !network_.are_connected(candidate.machine, peer->machine)) return false;
    if (peer->get_state().removed_ids.contains(candidate.id)) candidate.is_running = false;
    highest_term = std::max(highest_term, peer->term);
    const bool has_leader =
        peer->is_leader || (!peer->leader.expired() &&
                            simulator_.now() < peer->leader_contact_time + kElectionTimeout);
    if (has_leader || std::pair(peer->last->term, peer->last->index) >
                          std::pair(candidate.last->term, candidate.last->index)) {
      return false;
    }
    supporters.push_back(peer);
    return true;
  });
  if (!has_won || !candidate.get_state().is_voter(candidate.id))
    return follow_term(candidate, candidate.term);
  supporters.push_back(candidate.shared_from_this());
  for (const MemberPointer& member : supporters) {
    follow_term(*member, highest_term + 1);
    if (!member->is_running) return;
  }
  simulator_.trace(fmt::format("machine {} leads term {}", candidate.machine, candidate.term));
  candidate.is_leader = true;
  candidate.leader = candidate.weak_from_this();
  candidate.followers.clear();
  candidate.pending_change_index = candidate.last->index;
  append_entry(candidate, *candidate.last->state);
}

const RaftEntry& RaftModel::append_entry(RaftMember& leader, EtcdState state) {
  const RaftEntry& entry = entries_.emplace_back(
      RaftEntry{entries_.size(), leader.last, leader.term, leader.last->index + 1,
                std::make_shared<EtcdState>(std::move(state))});
  if (entry.index == leader.pending_change_index ||
      entry.state->values.size() > leader.last->state->values.size()) {
    ++change_count_;
  }
  leader.last = &entry;
  store_state(leader, /*is_synced=*/true);
  send_entries(leader);
  advance_commit(leader);
  return entry;
}

void RaftModel::send_entries(RaftMember& leader) {
  for (const auto& [id, peer] : leader.get_state().members) {
    if (id == leader.id || !leader.is_running) continue;
    const MemberPointer follower = find_peer(leader.cluster_id, peer);
    if (!follower) continue;
    network_.send(
        leader.machine, follower->machine,
        [this, follower, sender = leader.shared_from_this(), term = leader.term, last = leader.last,
         commit = leader.commit] { receive_entries(*follower, sender, term, *last, *commit); });
  }
}

void RaftModel::receive_entries(RaftMember& follower, const MemberPointer& leader, uint64_t term,
                                const RaftEntry& last, const RaftEntry& commit) {
  if (!follower.is_running) return;
  if (term >= follower.term) {
    follow_term(follower, term);
    follower.leader = leader;
    const bool has_new_entries = !follower.last->descends_from(last);
    if (has_new_entries) follower.last = &last;
    apply_entries(follower, commit);
    if (has_new_entries) store_state(follower, /*is_synced=*/true);
  }
  if (!follower.is_running) return;
  network_.send(follower.machine, leader->machine,
                [this, leader, term, id = follower.id, reply_term = follower.term, &last] {
                  if (!leader->is_running || !leader->is_leader || leader->term != term) return;
                  if (reply_term > term) return follow_term(*leader, reply_term);
                  RaftMember::Progress& progress = leader->followers[id];
                  progress = {std::max(progress.match_index, last.index), simulator_.now()};
                  advance_commit(*leader);
                });
}

void RaftModel::advance_commit(RaftMember& leader) {
  const RaftEntry* entry = leader.last;
  for (; leader.is_running && entry != leader.commit && entry->term == leader.term;
       entry = entry->previous) {
    if (!has_quorum(leader, [&](const auto& peer) {
          return leader.followers[peer.id()].match_index >= entry->index;
        })) {
      continue;
    }
    apply_entries(leader, *entry);
    send_entries(leader);
    return advance_commit(leader);  // The quorum may have changed.
  }
}

void RaftModel::apply_entries(RaftMember& member, const RaftEntry& commit) {
  if (commit.index <= member.commit->index) return;
  const RaftEntry*& latest = commits_.at(member.cluster_id);
  if (commit.descends_from(*latest)) {
    latest = &commit;
  } else if (!latest->descends_from(commit)) {
    simulator_.report_violation("one etcd cluster has committed two histories");
  }
  for (const auto& [id, peer] : commit.state->members) {
    if (peer.is_learner() || stored_indexes_[id] > 0) continue;
    simulator_.report_violation(
        fmt::format("machine {} can vote before it has caught up", find_machine(peer)));
  }
  member.commit = &commit;
  store_state(member, /*is_synced=*/false);
  if (member.get_state().removed_ids.contains(member.id)) member.is_running = false;
  if (member.is_running)
    std::erase_if(member.commit_callbacks, [](const auto& callback) { return callback(); });
}

}  // namespace spotps::simulation
