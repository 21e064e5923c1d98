#include "submit/training/divergence.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace spotps::submit {
namespace {

// Training may recover from a loss that exceeds the final limit by less than this factor.
constexpr double kStopFactor = 30;
// With labels of 0 and 1, a higher initial loss is already a divergence.
constexpr double kMaxInitialBinaryLoss = 5;
// The loss of a density may settle below 0, so a negative loss may grow by this further factor.
constexpr double kNegativeLossFactor = 100;

bool has_weight_column(const pb::Manifest& manifest) {
  return !manifest.schema().weight_column().empty() ||
         std::ranges::any_of(manifest.layouts(), &pb::TextLayout::has_label_weights);
}

// A job that reads its own input reveals only the sum of its labels.
bool has_unweighted_binary_labels(const pb::Workload& workload, const pb::UnitMetrics& totals) {
  if (const pb::Manifest& manifest = workload.manifest(); workload.has_manifest()) {
    return manifest.label_type() == pb::LABEL_BINARY && !has_weight_column(manifest) &&
           manifest.schema().negative_sampling_rate() == 0;
  }
  return totals.label_sum() > 0 && totals.label_sum() < totals.example_count() &&
         totals.label_sum() == std::floor(totals.label_sum());
}

std::string describe_divergence(double max_growth, const pb::Workload& workload,
                                const pb::JobStatus& status) {
  const double initial_loss = status.initial_loss();
  const pb::TrainingSettings& training = workload.training();
  const double label_variance = workload.manifest().label_type() == pb::LABEL_REAL
                                    ? std::pow(training.label_stddev(), 2)
                                    : training.label_mean() * (1 - training.label_mean());
  const double reference_loss = has_unweighted_binary_labels(workload, status.totals())
                                    ? std::min(initial_loss, kMaxInitialBinaryLoss)
                                    : std::max(initial_loss, label_variance);
  const pb::UnitMetrics& totals = status.totals();
  const double min_loss = -kNegativeLossFactor * max_growth * reference_loss;
  if (totals.example_count() > 0 && totals.loss_sum() / totals.example_count() < min_loss) {
    return fmt::format(
        "training diverged: after {} units the mean reported loss is {:.4g}; expected at least "
        "{:.4g} (see --max-loss-growth); check the sign of the loss and the labels",
        status.committed_unit_count(), totals.loss_sum() / totals.example_count(), min_loss);
  }
  const double recent_loss = status.smoothed_loss();
  if (recent_loss <= max_growth * reference_loss) return "";
  return fmt::format(
      "training diverged: after {} units the reported loss is {:.4g}; expected at most {:.4g} "
      "(see --max-loss-growth); {}",
      status.committed_unit_count(), recent_loss, max_growth * reference_loss,
      describe_remedy(workload));
}

}  // namespace

std::string find_stop_reason(const QualityLimits& limits, const pb::Workload& workload,
                             const pb::JobStatus& status) {
  // The reported loss also grows with the row weights.
  if (has_weight_column(workload.manifest())) return "";
  return describe_divergence(kStopFactor * limits.max_loss_growth, workload, status);
}

std::string find_final_divergence(const QualityLimits& limits, const pb::Workload& workload,
                                  const pb::JobStatus& status) {
  return describe_divergence(limits.max_loss_growth, workload, status);
}

std::string describe_remedy(const pb::Workload& workload) {
  if (workload.model().kind() == pb::MODEL_CUSTOM) return "lower the learning rates";
  return "use the default optimizer and learning rate";
}

}  // namespace spotps::submit
