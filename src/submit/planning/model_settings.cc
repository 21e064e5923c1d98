#include "submit/planning/model_settings.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "migration/legacy_update_rule.h"
#include "models/model.h"

namespace spotps::submit {
namespace {

constexpr const char* kInheritedSetting = "inherited";

// Calls visit(name in the job's settings, optional value) for each option that a model passes on.
template <typename Visitor>
void visit_model_options(JobOptions& options, Visitor visit) {
  visit("optimizer", options.optimizer);
  if (options.optimizer.value_or("ftrl") == "ftrl") {
    visit("l1", options.l1);
    visit("l2", options.l2);
  }
  visit("learning-rate", options.learning_rate);
  visit("damping", options.damping);
  visit("admission-count", options.admission_count);
  visit("expiry-runs", options.expiry_run_count);
  visit("factors", options.factor_count);
  visit("factor-learning-rate", options.factor_learning_rate);
  visit("factor-decay", options.factor_decay);
  visit("dense-learning-rate", options.dense_learning_rate);
  if (!options.input.locations.empty()) visit("label-type", options.label_type);
}

bool parse_setting(const std::string& text, uint32_t& value) {
  return absl::SimpleAtoi(text, &value);
}
bool parse_setting(const std::string& text, float& value) { return absl::SimpleAtof(text, &value); }
bool parse_setting(const std::string& text, pb::LabelType& value) {
  return pb::LabelType_Parse(text, &value);
}
bool parse_setting(const std::string& text, std::string& value) {
  value = text;
  return true;
}

}  // namespace

Status inherit_model_settings(const pb::ModelMetadata& model, JobOptions& options) {
  auto settings = model.job_settings();
  if (!models::get_model(model.model_settings().kind()).has_network() &&
      (model.tables().empty() || !model.tables(0).spec().blends_updates())) {
    migration::remove_legacy_rate_settings(settings);
  }
  if (!model.tables().empty()) {
    options.initial_model = {model.tables(0).spec(), model.example_count(), model.shard_count()};
    options.initial_model->value_ranges = model.model_settings().value_ranges();
    if (float ratio = 0; parse_setting(settings[kUncappedScaleRatioSetting], ratio) && ratio > 1) {
      options.initial_model->uncapped_scale_ratio = ratio;
    }
  }
  Status status;
  std::string description;
  visit_model_options(options, [&](const char* name, auto& value) {
    const auto entry = settings.find(name);
    if (value || entry == settings.end()) return;
    description += fmt::format(" --{} {}", name, entry->second);
    if (parse_setting(entry->second, value.emplace())) return;
    status = make_error(ErrorCode::kDataLoss, "the model's job_settings has the invalid {} \"{}\"",
                        name, entry->second);
  });
  if (status.ok() && !description.empty()) spdlog::info("keeping the model's{}", description);
  return status;
}

void mark_inherited_settings(JobOptions given_options, pb::JobSpec& spec) {
  visit_model_options(given_options, [&](const char* name, const auto& value) {
    if (value || !spec.settings().contains(name)) return;
    std::string& names = (*spec.mutable_settings())[kInheritedSetting];
    names.append(names.empty() ? "" : " ").append(name);
  });
}

void add_inherited_settings(const pb::JobSpec& stored_spec,
                            google::protobuf::Map<std::string, std::string>& settings) {
  const auto names = stored_spec.settings().find(kInheritedSetting);
  if (names == stored_spec.settings().end()) return;
  settings.insert(*names);
  for (const absl::string_view name : absl::StrSplit(names->second, ' ')) {
    const auto entry = stored_spec.settings().find(std::string(name));
    if (entry != stored_spec.settings().end()) settings.insert(*entry);
  }
}

}  // namespace spotps::submit
