#include "protocol/worker_usage.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace spotps::protocol {
namespace {

constexpr double kBucketsPerDoubling = 8;
constexpr double kFirstBucketSeconds = 1e-3;
constexpr int kMaxBucketCount = 200;  // Up to 9 hours.

void add_latency_count(int bucket, uint64_t count, pb::WorkerUsage& usage) {
  bucket = std::min(bucket, kMaxBucketCount - 1);
  if (bucket >= usage.latency_counts_size()) usage.mutable_latency_counts()->Resize(bucket + 1, 0);
  usage.set_latency_counts(bucket, usage.latency_counts(bucket) + count);
}

}  // namespace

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
  for (int bucket = 0; bucket < added.latency_counts_size(); ++bucket) {
    add_latency_count(bucket, std::llround(factor * added.latency_counts(bucket)), totals);
  }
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

void add_latency(std::chrono::duration<double> latency, pb::WorkerUsage& usage) {
  const double ratio = std::max(latency.count() / kFirstBucketSeconds, 1.0);
  add_latency_count(static_cast<int>(kBucketsPerDoubling * std::log2(ratio)), 1, usage);
}

std::optional<double> find_latency_seconds(const pb::WorkerUsage& usage, double fraction) {
  const auto& counts = usage.latency_counts();
  double remaining_count = fraction * std::accumulate(counts.begin(), counts.end(), 0.0);
  for (int bucket = 0; bucket < counts.size(); ++bucket) {
    remaining_count -= static_cast<double>(counts[bucket]);
    if (counts[bucket] > 0 && remaining_count <= 0)
      return kFirstBucketSeconds * std::exp2((bucket + 0.5) / kBucketsPerDoubling);
  }
  return std::nullopt;
}

}  // namespace spotps::protocol
