#include "coordinator/scheduler/host_queues.h"

namespace spotps::coordinator {
namespace {

constexpr int kSampleSpan = 4;
constexpr double kMaxShareRatio = 1.5;
constexpr int kMaxLatencyRatio = 2;

}  // namespace

HostQueues::HostQueues(const pb::SchedulingSpec& spec)
    : host_ids_(spec.split_host_ids().begin(), spec.split_host_ids().end()) {
  for (const uint32_t host_id : host_ids_) hosts_.try_emplace(host_id);
}

void HostQueues::add_fetch(size_t split_index, base::TimePoint now) {
  if (split_index >= host_ids_.size()) return;
  Host& host = hosts_.at(host_ids_[split_index]);
  if (host.fetch_count++ == 0) host.waiting_since = now;
}

void HostQueues::add_sample(size_t split_index, base::Duration latency, base::TimePoint now) {
  if (split_index >= host_ids_.size()) return;
  Host& host = hosts_.at(host_ids_[split_index]);
  host.service_time += (latency / host.fetch_count - host.service_time) /
                       (host.service_time == base::Duration{0} ? 1 : kSampleSpan);
  host.waiting_since = now;
}

void HostQueues::remove_fetch(size_t split_index) {
  if (split_index < host_ids_.size()) --hosts_.at(host_ids_[split_index]).fetch_count;
}

bool HostQueues::is_slow(size_t split_index, const ConcurrencyLimit& limit,
                         base::TimePoint now) const {
  if (split_index >= host_ids_.size()) return false;
  const Host& host = hosts_.at(host_ids_[split_index]);
  return std::max(host.fetch_count * host.service_time, now - host.waiting_since) >
         kMaxLatencyRatio * limit.get_unloaded_latency();
}

bool HostQueues::is_congested(size_t split_index, const ConcurrencyLimit& limit,
                              base::TimePoint now) const {
  return is_slow(split_index, limit, now) &&
         static_cast<double>(hosts_.at(host_ids_[split_index]).fetch_count * std::ssize(hosts_)) >=
             kMaxShareRatio * limit.get_limit();
}

}  // namespace spotps::coordinator
