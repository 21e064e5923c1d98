#pragma once

#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "client/operator_client.h"
#include "protocol/message_json.h"

namespace spotps::dashboard {

// A time series of one job's status, in bounded memory: when it is full, it drops every second
// sample and halves its rate.
class StatusHistory {
 public:
  static constexpr size_t kMaxSampleCount = 600;

  // A status of another job starts a new series.
  void add_sample(double time_seconds, const pb::JobStatus& status);

  // Returns an object of parallel arrays; "seconds" counts from the first sample.
  protocol::Json convert_to_json() const;

 private:
  struct Sample {
    double seconds;
    double examples_per_second;
    double units_per_second;
    double loss;
    uint32_t worker_count;
    uint64_t revocation_count;
  };

  uint64_t job_id_ = 0;
  double start_seconds_ = 0;
  uint64_t offered_count_ = 0;
  uint64_t stride_ = 1;
  std::vector<Sample> samples_;
};

// Polls the active coordinator on its own thread, so that the number of viewers does not affect
// the coordinator's load. Thread-safe.
class StatusPoller {
 public:
  explicit StatusPoller(client::ClusterAccess cluster);

  // Returns the result of the latest poll.
  Result<pb::JobStatus> get_status() const;
  protocol::Json get_history() const;

 private:
  void poll_until_stopped(const std::stop_token& stop_token, const client::ClusterAccess& cluster);
  void record_status(Result<pb::JobStatus> status);

  mutable std::mutex mutex_;
  Result<pb::JobStatus> status_;
  StatusHistory history_;
  std::jthread thread_;
};

}  // namespace spotps::dashboard
