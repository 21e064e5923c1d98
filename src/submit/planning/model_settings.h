#pragma once

#include "models/store/model.pb.h"
#include "submit/planning/plan_job.h"

// On a warm start, the model's settings hold unless an option changes them.
namespace spotps::submit {

// In a model's job_settings if its last job had TrainingSettings.uncapped_scale_ratio. Releases
// before 0.4.0 capped no weights.
inline constexpr const char* kUncappedScaleRatioSetting = "uncapped-scale-ratio";

// Sets each model option that options leaves unset to the value that the model was trained with.
// The options of one job, such as --epochs and --order, are not inherited, and neither are the
// legacy rates of a model without a table that blends updates. Also sets options.initial_model.
Status inherit_model_settings(const pb::ModelMetadata& model, JobOptions& options);

// Records which of spec's settings given_options left to the model.
void mark_inherited_settings(JobOptions given_options, pb::JobSpec& spec);

// Adds the settings that stored_spec inherited to those that a repeated command leaves unset. The
// model may have been deleted since.
void add_inherited_settings(const pb::JobSpec& stored_spec,
                            google::protobuf::Map<std::string, std::string>& settings);

}  // namespace spotps::submit
