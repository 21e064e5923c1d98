#include "coordinator/cluster/zone_scores.h"

#include <algorithm>

#include "coordinator/cluster/peer_comparison.h"

namespace spotps::coordinator {

void ZoneScores::update(const pb::ShardMap& map, std::span<const std::optional<double>> blames,
                        double progress, base::Duration duration) {
  const double seconds = base::to_seconds(duration);
  for (const pb::ShardMap::Server& server : map.servers()) zones_.try_emplace(server.zone());
  const double decay_factor = 1 / (1 + seconds * progress / kScoreDecaySeconds);
  for (auto& [name, zone] : zones_) {
    std::vector<std::optional<double>> zone_blames(blames.size());
    double max_blame = 0;
    for (int server_id = 0; server_id < std::ssize(blames); ++server_id) {
      if (map.servers(server_id).zone() != name) continue;
      zone_blames[server_id] = blames[server_id];
      max_blame = std::max(max_blame, blames[server_id].value_or(0));
    }
    const auto add_loss = [&](double& loss_seconds, double blame) {
      const double leak = kScoreLeak * std::max(progress, 1 - blame);
      loss_seconds =
          std::max(decay_factor * loss_seconds + seconds * (blame * (1 - progress) - leak), 0.0);
    };
    zone.is_blamed = max_blame > 0;
    add_loss(zone.score_seconds, max_blame);
    add_loss(zone.majority_seconds, compute_machine_median(map, zone_blames));
    zone.waited_seconds = decay_factor * zone.waited_seconds + seconds * max_blame;
    zone.progress_seconds = decay_factor * zone.progress_seconds + seconds * max_blame * progress;
    if (zone.score_seconds == 0) zone = {};
  }
}

base::Duration ZoneScores::get_excess(const std::string& zone) const {
  double other_seconds = 0;
  for (const auto& [name, other] : zones_) {
    if (name != zone) other_seconds = std::max(other_seconds, other.score_seconds);
  }
  return base::from_seconds(std::max(get_zone(zone).score_seconds - 2 * other_seconds, 0.0));
}

base::Duration ZoneScores::get_majority_loss(const std::string& zone) const {
  return base::from_seconds(get_zone(zone).majority_seconds);
}

double ZoneScores::get_progress(const std::string& zone) const {
  const Zone scores = get_zone(zone);
  return scores.waited_seconds > 0 ? scores.progress_seconds / scores.waited_seconds : 1;
}

std::vector<std::string> ZoneScores::list_suspects() const {
  std::vector<std::string> names;
  for (const auto& [name, zone] : zones_) {
    if (!name.empty() && zone.is_blamed && zone.majority_seconds > 0 &&
        get_excess(name) > base::Duration::zero()) {
      names.push_back(name);
    }
  }
  return names;
}

ZoneScores::Zone ZoneScores::get_zone(const std::string& zone) const {
  const auto entry = zones_.find(zone);
  return entry == zones_.end() ? Zone() : entry->second;
}

}  // namespace spotps::coordinator
