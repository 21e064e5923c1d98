#include "server/replication/apply_rate_meter.h"

#include <mutex>
#include <utility>

#include "base/rate_average.h"

namespace spotps::server {
namespace {

// A prime, so that the replicas take turns.
constexpr uint64_t kRoundsPerSample = 61;
// Both are CPU time of sampled rounds.
constexpr double kMinSampledSeconds = 0.02;
constexpr double kAveragingSeconds = 0.2;

}  // namespace

struct ApplyRateMeter::Samples {
  std::function<double()> measure_thread_seconds;
  std::mutex mutex;  // Guards the members below.
  base::RateAverage rate;
  double total_seconds = 0;
};

// It shares its sweep with no other task, so that pulls are not counted.
class ApplyRateMeter::TimedRound final : public SweepTask {
 public:
  TimedRound(std::shared_ptr<ApplyRound> round, std::shared_ptr<Samples> samples)
      : round_(std::move(round)), samples_(std::move(samples)) {}

  void add_to_sweep(size_t shard, table::Sweep& sweep) override {
    sweep.finish();
    const double start_seconds = samples_->measure_thread_seconds();
    round_->add_to_sweep(shard, sweep);
    sweep.finish();
    const double seconds = samples_->measure_thread_seconds() - start_seconds;
    const std::scoped_lock lock(samples_->mutex);
    samples_->rate.add_sample(static_cast<double>(round_->get_shard_bytes()), seconds,
                              kAveragingSeconds);
    samples_->total_seconds += seconds;
  }
  void finish_part() override { round_->finish_part(); }
  std::optional<AppliedPrefix> get_end_prefix() const override { return round_->get_end_prefix(); }

 private:
  const std::shared_ptr<ApplyRound> round_;
  const std::shared_ptr<Samples> samples_;
};

ApplyRateMeter::ApplyRateMeter(std::function<double()> measure_thread_seconds)
    : samples_(std::make_shared<Samples>()) {
  samples_->measure_thread_seconds = std::move(measure_thread_seconds);
}

std::shared_ptr<SweepTask> ApplyRateMeter::sample_round(const std::shared_ptr<ApplyRound>& round) {
  if (!round->has_commits() || ++round_count_ % kRoundsPerSample != 0) return round;
  return std::make_shared<TimedRound>(round, samples_);
}

std::optional<double> ApplyRateMeter::get_bytes_per_second() const {
  const std::scoped_lock lock(samples_->mutex);
  if (samples_->total_seconds < kMinSampledSeconds) return std::nullopt;
  return samples_->rate.get_rate();
}

}  // namespace spotps::server
