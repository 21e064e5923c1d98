#include "client/commit_metrics.h"

namespace spotps::client {
namespace {

pb::WeightedMetrics make_weighted_metrics(const UnitMetrics& metrics) {
  pb::WeightedMetrics weighted;
  if (metrics.has_loss == false) return weighted;
  if (!metrics.has_loss.has_value() && metrics.loss_sum == 0) {
    weighted.set_default_loss_example_count(metrics.example_count);
  }
  weighted.set_example_count(metrics.example_count);
  weighted.set_weight_sum(metrics.mean_weight * static_cast<double>(metrics.example_count));
  weighted.set_loss_sum(metrics.mean_weight * metrics.loss_sum);
  weighted.set_label_sum(metrics.mean_weight * metrics.label_sum);
  return weighted;
}

}  // namespace

pb::UnitMetrics make_commit_metrics(const UnitMetrics& metrics, bool is_validation) {
  pb::UnitMetrics commit_metrics;
  if (!metrics.encoded_quality.empty() &&
      !commit_metrics.mutable_quality()->ParseFromString(metrics.encoded_quality)) {
    commit_metrics.clear_quality();
  }
  commit_metrics.set_example_count(metrics.example_count);
  commit_metrics.set_loss_sum(metrics.loss_sum);
  commit_metrics.set_label_sum(metrics.label_sum);
  commit_metrics.set_bad_row_count(metrics.bad_row_count);
  commit_metrics.set_zero_weight_example_count(metrics.zero_weight_example_count);
  commit_metrics.set_zero_weight_label_sum(metrics.zero_weight_label_sum);
  if (is_validation) {
    *commit_metrics.mutable_weighted() = make_weighted_metrics(metrics);
  }
  return commit_metrics;
}

}  // namespace spotps::client
