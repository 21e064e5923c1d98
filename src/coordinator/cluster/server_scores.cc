#include "coordinator/cluster/server_scores.h"

#include <algorithm>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

// The averaging times. The normal rates almost stand still while a server is under suspicion.
const double kRecentSeconds = base::to_seconds(2 * rpc::kHeartbeatInterval);
const double kNormalSeconds = base::to_seconds(rpc::kReassignmentDeadline / 2);
const double kSuspiciousNormalSeconds = 10 * kNormalSeconds;
// Workers notice an intermittent fault only for a part of the time that it costs.
const double kBlameSeconds = base::to_seconds(2 * rpc::kWorkerHeartbeatInterval);
// While the job progresses, a score falls by kScoreLeak each second, and decays exponentially.
constexpr double kScoreLeak = 0.1;
constexpr double kDecaySeconds = 4;
// A disk may be hung although the others have stalled too, so they excuse at most this much.
const double kMaxMedianSeconds = base::to_seconds(rpc::kMaxTimeoutExtension);

double compute_progress(double rate, double normal_rate) {
  return rate > 0 ? std::min(rate / std::max(normal_rate, 1e-9), 1.0) : 0;
}

}  // namespace

ServerScores::ServerScores(const pb::HealthCheckpoint& checkpoint)
    : normal_units_(checkpoint.normal_units_per_second()),
      normal_bytes_(checkpoint.normal_bytes_per_second()) {
  for (const auto& server : checkpoint.servers())
    servers_.push_back({.score_seconds = server.score_ms() / 1e3});
}

void ServerScores::update(const pb::ShardMap& map, std::span<const ServerActivity> activities,
                          double unit_count, base::Duration duration) {
  const double seconds = base::to_seconds(duration);
  servers_.resize(activities.size());
  recent_units_.add_sample(unit_count, seconds, kRecentSeconds);
  double total_bytes = 0;
  double scored_count = 0;
  for (protocol::ServerId server_id = 0; server_id < activities.size(); ++server_id) {
    const ServerActivity& activity = activities[server_id];
    if (!activity.is_scored) continue;
    Server& server = servers_[server_id];
    const double previous_score = server.score_seconds;
    update_score(server, activity, seconds);
    server.peak_score.add_sample(server.score_seconds > previous_score ? server.score_seconds : 0,
                                 duration);
    total_bytes += activity.transferred_bytes;
    ++scored_count;
  }
  compare_scores(map, activities);
  const double averaging_seconds =
      get_max_excess() > base::Duration::zero() ? kSuspiciousNormalSeconds : kNormalSeconds;
  normal_units_.add_sample(unit_count, seconds, averaging_seconds);
  if (scored_count > 0)
    normal_bytes_.add_sample(total_bytes / scored_count, seconds, averaging_seconds);
}

void ServerScores::update_score(Server& server, const ServerActivity& activity,
                                double seconds) const {
  server.recent_bytes.add_sample(activity.transferred_bytes, seconds, kRecentSeconds);
  server.blame = std::max(std::min(2 * activity.waiting_fraction, 1.0),
                          server.blame - seconds / kBlameSeconds);
  const double job_progress = compute_progress(get_recent_rate(), get_normal_rate());
  // A server with a hung disk still receives stages.
  const double byte_progress =
      activity.is_disk_stalled
          ? 0
          : compute_progress(server.recent_bytes.get_rate(), normal_bytes_.get_rate());
  const double progress = std::max(job_progress, byte_progress);
  const double shortfall =
      progress < activity.tolerated_progress ? 1 - progress / activity.tolerated_progress : 0;
  // Workers blame no server while most disks stall.
  const double weight = activity.is_disk_stalled ? std::max(server.blame, shortfall) : server.blame;
  const double cost = std::max(weight * shortfall, server.blame * activity.min_cost);
  const double decay = kScoreLeak * std::max(job_progress, 1 - weight) +
                       job_progress * server.score_seconds / kDecaySeconds;
  server.score_seconds += seconds * (cost - decay);
  server.waited_seconds += seconds * weight;
  server.lost_seconds += seconds * weight * shortfall;
  if (server.score_seconds <= 0)
    server.score_seconds = server.waited_seconds = server.lost_seconds = 0;
}

void ServerScores::compare_scores(const pb::ShardMap& map,
                                  std::span<const ServerActivity> activities) {
  std::vector<std::optional<double>> scores(servers_.size());
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    const Server& server = servers_[server_id];
    if (activities[server_id].is_scored)
      scores[server_id] = std::max(server.score_seconds, server.peak_score.get_seconds());
  }
  const double median = compute_machine_median(map, scores);
  const double surplus = std::max(median - kMaxMedianSeconds, 0.0);
  for (protocol::ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    Server& server = servers_[server_id];
    server.score_seconds = std::max(server.score_seconds - surplus, 0.0);
    const ServerActivity& activity = activities[server_id];
    const double common_seconds = activity.is_intermittent ? 0 : 2 * (median - surplus);
    server.excess_seconds =
        activity.is_scored ? std::max(server.score_seconds - common_seconds, 0.0) : 0;
  }
}

base::Duration ServerScores::get_max_excess() const {
  double seconds = 0;
  for (const Server& server : servers_) seconds = std::max(seconds, server.excess_seconds);
  return base::from_seconds(seconds);
}

double ServerScores::get_severity(protocol::ServerId server_id) const {
  return servers_[server_id].lost_seconds / std::max(servers_[server_id].waited_seconds, 1e-9);
}

void ServerScores::fill_checkpoint(pb::HealthCheckpoint& checkpoint) const {
  checkpoint.set_normal_units_per_second(static_cast<float>(get_normal_rate()));
  checkpoint.set_normal_bytes_per_second(static_cast<float>(normal_bytes_.get_rate()));
  for (int server_id = 0; server_id < std::ssize(servers_); ++server_id) {
    checkpoint.mutable_servers(server_id)->set_score_ms(
        static_cast<uint32_t>(1e3 * servers_[server_id].score_seconds));
  }
}

}  // namespace spotps::coordinator
