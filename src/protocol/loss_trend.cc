#include "protocol/loss_trend.h"

#include <algorithm>
#include <cmath>

namespace spotps::protocol {
namespace {

constexpr uint64_t kMinInitialExampleCount = 64;
constexpr double kRecentUnitCount = 8;

}  // namespace

void update_loss_trend(const pb::UnitMetrics& metrics, pb::LossTrend& trend) {
  if (metrics.example_count() == 0) return;
  if (trend.initial_example_count() >= kMinInitialExampleCount) {
    const double loss = std::max(metrics.loss_sum() / metrics.example_count(), kMinTrendLoss);
    trend.set_recent_loss_logarithm(
        std::lerp(trend.recent_loss_logarithm(), std::log(loss), 1 / kRecentUnitCount));
  } else if (metrics.loss_sum() != 0) {
    trend.set_initial_example_count(trend.initial_example_count() + metrics.example_count());
    trend.set_initial_loss_sum(trend.initial_loss_sum() + std::abs(metrics.loss_sum()));
    trend.set_recent_loss_logarithm(std::log(get_initial_loss(trend)));
  }
}

double get_initial_loss(const pb::LossTrend& trend) {
  return std::max(trend.initial_loss_sum() / std::max<uint64_t>(trend.initial_example_count(), 1),
                  kMinTrendLoss);
}

double get_recent_loss(const pb::LossTrend& trend) {
  return trend.initial_example_count() == 0 ? kMinTrendLoss
                                            : std::exp(trend.recent_loss_logarithm());
}

}  // namespace spotps::protocol
