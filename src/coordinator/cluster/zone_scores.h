#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/executor.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// Gives each zone the time that the job has recently lost while it waited for any of that zone's
// machines, and the part of it in which it waited for most of them.
//
// The servers' own scores miss a zone whose links still carry about half of their normal bytes.
// After the first seconds the whole queue is at its busiest machine, so the others look healthy.
// See journal/bugs/slow-zone-is-missed-after-other-faults.md. Performs no I/O.
class ZoneScores {
 public:
  // blames matches map.servers(). Each is in [0, 1], and unset for a server that does not count.
  // progress is the commit rate within duration over the reference rate.
  void update(const pb::ShardMap& map, std::span<const std::optional<double>> blames,
              double progress, base::Duration duration);

  // Returns the lost time less twice that of any other zone, or 0.
  base::Duration get_excess(const std::string& zone) const;

  // Returns the time lost in waits for most of the zone's machines at once.
  base::Duration get_majority_loss(const std::string& zone) const;

  // Returns the mean progress during the waits for the zone.
  double get_progress(const std::string& zone) const;

  // Returns the zones that workers wait for, and that have both an excess and a majority loss.
  std::vector<std::string> list_suspects() const;

  // A verdict against one machine explains its zone's score, unless the zone has a majority loss.
  void record_machine_verdict(const std::string& zone) {
    if (zones_[zone].majority_seconds == 0) zones_.erase(zone);
  }

  void reset() { zones_.clear(); }

 private:
  struct Zone {
    bool is_blamed = false;
    double score_seconds = 0;
    double majority_seconds = 0;
    // Since the score was last 0. The second is the first weighted by the progress.
    double waited_seconds = 0;
    double progress_seconds = 0;
  };

  Zone get_zone(const std::string& zone) const;

  std::map<std::string, Zone> zones_;
};

}  // namespace spotps::coordinator
