#pragma once

#include "protocol/log.pb.h"

namespace spotps::protocol {

// ln(2), the log-loss of a model that knows nothing. A lower loss counts as this, because the
// ratios of small losses are mostly sampling noise.
inline constexpr double kMinTrendLoss = 0.6931;

// Adds the next committed unit.
void update_loss_trend(const pb::UnitMetrics& metrics, pb::LossTrend& trend);

// The mean loss of the first units.
double get_initial_loss(const pb::LossTrend& trend);

// A geometric mean over the last few units, so that a single outlier has little effect.
double get_recent_loss(const pb::LossTrend& trend);

}  // namespace spotps::protocol
