#pragma once

#include "protocol/log.pb.h"

namespace spotps::protocol {

// Returns the weighted sums of a validation unit or of their totals. Releases up to 0.3.0 logged
// neither weights nor whether a loss of 0 was reported.
inline pb::WeightedMetrics get_weighted_metrics(const pb::UnitMetrics& metrics) {
  pb::WeightedMetrics weighted = metrics.weighted();
  if (metrics.has_weighted() || metrics.loss_sum() == 0) return weighted;
  weighted.set_example_count(metrics.example_count());
  weighted.set_weight_sum(static_cast<double>(metrics.example_count()));
  weighted.set_loss_sum(metrics.loss_sum());
  weighted.set_label_sum(metrics.label_sum());
  return weighted;
}

// Call it before the other fields of metrics are added to totals.
inline void add_weighted_metrics(const pb::UnitMetrics& metrics, pb::UnitMetrics& totals) {
  if (!metrics.has_weighted() && !totals.has_weighted()) return;
  const pb::WeightedMetrics added = get_weighted_metrics(metrics);
  pb::WeightedMetrics sums = get_weighted_metrics(totals);
  sums.set_example_count(sums.example_count() + added.example_count());
  sums.set_weight_sum(sums.weight_sum() + added.weight_sum());
  sums.set_loss_sum(sums.loss_sum() + added.loss_sum());
  sums.set_label_sum(sums.label_sum() + added.label_sum());
  sums.set_default_loss_example_count(sums.default_loss_example_count() +
                                      added.default_loss_example_count());
  *totals.mutable_weighted() = sums;
}

}  // namespace spotps::protocol
