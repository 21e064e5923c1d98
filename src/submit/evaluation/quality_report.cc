#include "submit/evaluation/quality_report.h"

#include <cmath>

#include "data/features/label_columns.h"

namespace spotps::submit {
namespace {

using protocol::Json;

Json make_optional_number(bool is_present, double value) {
  return is_present ? Json(value) : Json();
}

Json describe_label(const protocol::LabelAccumulator& label, bool has_real_labels) {
  const pb::LabelQuality& totals = label.get_totals();
  const bool has_weight = totals.weight_sum() > 0;
  const double mean_label = totals.label_sum() / totals.weight_sum();
  Json fields = {{"example_count", totals.example_count()},
                 {"mean_label", make_optional_number(has_weight, mean_label)},
                 {"mean_prediction",
                  make_optional_number(has_weight, totals.prediction_sum() / totals.weight_sum())}};
  if (has_real_labels) {
    fields["rmse"] =
        make_optional_number(has_weight, std::sqrt(totals.loss_sum() / totals.weight_sum()));
    return fields;
  }
  fields.update(describe_figures(label.compute_figures()));
  fields["base_log_loss"] = make_optional_number(has_weight, compute_entropy(mean_label));
  return fields;
}

Json describe_labels(const protocol::QualityAccumulator::Labels& labels,
                     const pb::InputSchema& schema, bool has_real_labels) {
  const std::vector<std::string> names = data::list_label_names(schema);
  Json fields = describe_label(labels.front(), has_real_labels);
  Json fields_by_name = Json::object();
  for (size_t index = 0; index < std::min(labels.size(), names.size()); ++index) {
    fields_by_name[names[index]] = describe_label(labels[index], has_real_labels);
  }
  fields["labels"] = std::move(fields_by_name);
  return fields;
}

Json describe_deciles(const protocol::LabelAccumulator& label) {
  Json table = Json::array();
  for (const protocol::PredictionBin& group : label.list_deciles()) {
    table.push_back({{"example_count", group.example_count},
                     {"mean_prediction", group.prediction_sum / group.get_weight()},
                     {"mean_label", group.positive_weight / group.get_weight()}});
  }
  return table;
}

}  // namespace

double compute_entropy(double rate) {
  if (rate <= 0 || rate >= 1) return 0;
  return -rate * std::log(rate) - (1 - rate) * std::log1p(-rate);
}

Json describe_figures(const pb::QualityFigures& figures) {
  return {{"example_count", figures.example_count()},
          {"log_loss", make_optional_number(figures.has_log_loss(), figures.log_loss())},
          {"auc", make_optional_number(figures.has_auc(), figures.auc())},
          {"calibration", make_optional_number(figures.has_calibration(), figures.calibration())}};
}

Json describe_quality(const protocol::QualityAccumulator& quality, const pb::InputSchema& schema,
                      bool has_real_labels) {
  Json fields = describe_labels(quality.get_labels(), schema, has_real_labels);
  if (!has_real_labels)
    fields["calibration_deciles"] = describe_deciles(quality.get_labels().front());
  // The object is a vector, in which operator[] would search for every value.
  Json::object_t slices;
  slices.reserve(quality.get_slices().size());
  for (const auto& [value, labels] : quality.get_slices()) {
    if (!labels.empty())
      slices.emplace_back(value, describe_labels(labels, schema, has_real_labels));
  }
  fields["slices"] = std::move(slices);
  return fields;
}

void describe_weighting(const protocol::LabelMoments& moments, const pb::InputSchema& schema,
                        Json& fields) {
  if (schema.weight_column().empty()) return;
  const auto has_only_weight = [](const protocol::LabelMoments::WeightSums& sums, double weight) {
    constexpr double kTolerance = 1e-6;  // Weights are float32.
    return std::abs(sums.sum / weight - sums.count) <= kTolerance * sums.count &&
           std::abs(sums.square_sum / (weight * weight) - sums.count) <= kTolerance * sums.count;
  };
  const auto& [negative_sums, positive_sums] = moments.label_weights;
  const double rate = schema.negative_sampling_rate();
  fields["is_weighted"] =
      negative_sums.count + positive_sums.count != static_cast<double>(moments.row_count) ||
      !has_only_weight(positive_sums, 1) ||
      !has_only_weight(negative_sums, rate > 0 ? 1 / rate : 1);
}

Json add_name_prefix(const std::string& prefix, const Json& fields) {
  Json prefixed_fields = Json::object();
  for (const auto& [name, value] : fields.items()) prefixed_fields[prefix + name] = value;
  return prefixed_fields;
}

}  // namespace spotps::submit
