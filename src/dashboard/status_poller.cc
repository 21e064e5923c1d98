#include "dashboard/status_poller.h"

namespace spotps::dashboard {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kPollInterval = 1s;
constexpr base::Duration kPollTimeout = 3s;

}  // namespace

void StatusHistory::add_sample(double time_seconds, const pb::JobStatus& status) {
  if (status.job_id() != job_id_) {
    *this = {};
    job_id_ = status.job_id();
  }
  if (status.phase() != pb::PHASE_RUNNING || offered_count_++ % stride_ != 0) return;
  if (samples_.empty()) start_seconds_ = time_seconds;
  if (samples_.size() == kMaxSampleCount) {
    for (size_t index = 0; index < kMaxSampleCount / 2; ++index)
      samples_[index] = samples_[2 * index];
    samples_.resize(kMaxSampleCount / 2);
    stride_ *= 2;
  }
  samples_.push_back({.seconds = time_seconds - start_seconds_,
                      .examples_per_second = status.examples_per_second(),
                      .units_per_second = status.units_per_second(),
                      .loss = status.recent_loss(),
                      .worker_count = status.worker_count(),
                      .revocation_count = status.counters().revocation_count()});
}

protocol::Json StatusHistory::convert_to_json() const {
  const auto make_column = [this](auto member) {
    protocol::Json column = protocol::Json::array();
    for (const Sample& sample : samples_) column.push_back(sample.*member);
    return column;
  };
  return {{"seconds", make_column(&Sample::seconds)},
          {"examples_per_second", make_column(&Sample::examples_per_second)},
          {"units_per_second", make_column(&Sample::units_per_second)},
          {"loss", make_column(&Sample::loss)},
          {"worker_count", make_column(&Sample::worker_count)},
          {"revocation_count", make_column(&Sample::revocation_count)}};
}

StatusPoller::StatusPoller(client::ClusterAccess cluster)
    : status_(Status(ErrorCode::kUnavailable, "no active coordinator has answered yet")),
      thread_([this, cluster = std::move(cluster)](const std::stop_token& stop_token) {
        poll_until_stopped(stop_token, cluster);
      }) {}

Result<pb::JobStatus> StatusPoller::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

protocol::Json StatusPoller::get_history() const {
  const std::lock_guard lock(mutex_);
  return history_.convert_to_json();
}

void StatusPoller::poll_until_stopped(const std::stop_token& stop_token,
                                      const client::ClusterAccess& cluster) {
  const auto client = client::OperatorClient::create(cluster, stop_token);
  if (!client.ok()) return record_status(client.status());
  do {
    record_status((*client)->fetch_status(/*detailed=*/true, kPollTimeout));
  } while ((*client)->sleep_for(kPollInterval).ok());
}

void StatusPoller::record_status(Result<pb::JobStatus> status) {
  const std::lock_guard lock(mutex_);
  status_ = std::move(status);
  if (!status_.ok()) return;
  history_.add_sample(base::to_seconds(std::chrono::steady_clock::now().time_since_epoch()),
                      *status_);
}

}  // namespace spotps::dashboard
