#include "protocol/worker_usage.h"

#include <cmath>

namespace spotps::protocol {

void add_usage(const pb::WorkerUsage& added, pb::WorkerUsage& totals, double factor) {
  totals.set_input_seconds(totals.input_seconds() + factor * added.input_seconds());
  totals.set_compute_seconds(totals.compute_seconds() + factor * added.compute_seconds());
  totals.set_pull_seconds(totals.pull_seconds() + factor * added.pull_seconds());
  totals.set_push_seconds(totals.push_seconds() + factor * added.push_seconds());
  totals.set_commit_seconds(totals.commit_seconds() + factor * added.commit_seconds());
  totals.set_waiting_seconds(totals.waiting_seconds() + factor * added.waiting_seconds());
  totals.set_cpu_seconds(totals.cpu_seconds() + factor * added.cpu_seconds());
  totals.set_busy_seconds(totals.busy_seconds() + factor * added.busy_seconds());
  totals.set_sent_bytes(totals.sent_bytes() + std::llround(factor * added.sent_bytes()));
  totals.set_received_bytes(totals.received_bytes() +
                            std::llround(factor * added.received_bytes()));
  totals.set_cross_zone_bytes(totals.cross_zone_bytes() +
                              std::llround(factor * added.cross_zone_bytes()));
}

std::array<std::pair<const char*, double>, 6> list_activity_seconds(const pb::WorkerUsage& usage) {
  return {{{"input", usage.input_seconds()},
           {"compute", usage.compute_seconds()},
           {"pull", usage.pull_seconds()},
           {"push", usage.push_seconds()},
           {"commit", usage.commit_seconds()},
           {"waiting", usage.waiting_seconds()}}};
}

double sum_activity_seconds(const pb::WorkerUsage& usage) {
  double total_seconds = 0;
  for (const auto& [name, seconds] : list_activity_seconds(usage)) total_seconds += seconds;
  return total_seconds;
}

}  // namespace spotps::protocol
