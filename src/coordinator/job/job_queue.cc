#include "coordinator/job/job_queue.h"

#include <algorithm>
#include <cmath>

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

// A submitter that had a silent coordinator needs a few seconds to find the next.
constexpr base::Duration kSilenceTimeout = 5s;
constexpr size_t kMaxJobCount = 256;
constexpr size_t kMaxOutputSize = 1024;

}  // namespace

uint32_t JobQueue::renew_job(const pb::QueuedJob& job, base::TimePoint now) {
  std::erase_if(entries_,
                [&](const auto& pair) { return now - pair.second.last_time > kSilenceTimeout; });
  if (!std::isfinite(job.waited_seconds())) return 0;
  if (entries_.size() == kMaxJobCount && !entries_.contains(job.ticket())) return 0;
  // A request that was delayed understates the wait.
  Entry& entry = entries_.try_emplace(job.ticket(), Entry{job, now}).first->second;
  entry.job.set_waited_seconds(std::max(job.waited_seconds(), entry.get_waited_seconds(now)));
  entry.last_time = now;
  if (job.output().size() > kMaxOutputSize) entry.job.clear_output();
  if (now - start_time_ < kSilenceTimeout) return 0;
  const std::vector<pb::QueuedJob> jobs = list_jobs(now);
  return std::ranges::find(jobs, job.ticket(), &pb::QueuedJob::ticket) - jobs.begin() + 1;
}

std::vector<pb::QueuedJob> JobQueue::list_jobs(base::TimePoint now) const {
  std::vector<pb::QueuedJob> jobs;
  for (const auto& [ticket, entry] : entries_) {
    if (now - entry.last_time > kSilenceTimeout) continue;
    jobs.push_back(entry.job);
    jobs.back().set_waited_seconds(entry.get_waited_seconds(now));
  }
  std::ranges::stable_sort(jobs, std::greater(), &pb::QueuedJob::waited_seconds);
  return jobs;
}

void JobQueue::fill_status(base::TimePoint now, pb::JobStatus& status) const {
  for (pb::QueuedJob& job : list_jobs(now)) *status.add_queued_jobs() = std::move(job);
  const bool is_blocked = status.phase() == pb::PHASE_RUNNING || status.phase() == pb::PHASE_PAUSED;
  if (status.queued_jobs().empty() || is_blocked) return;
  status.set_useful_worker_count(std::max(status.worker_count(), 1U));
}

}  // namespace spotps::coordinator
