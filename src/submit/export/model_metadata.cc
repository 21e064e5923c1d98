#include "submit/export/model_metadata.h"

#include "migration/legacy_update_rule.h"
#include "models/custom/custom_manifest.h"
#include "models/model.h"
#include "models/store/model_input.h"
#include "submit/planning/model_settings.h"

namespace spotps::submit {

pb::ModelMetadata make_model_metadata(const pb::JobReply& job, const pb::Workload& workload,
                                      const pb::UnitMetrics& totals,
                                      const std::vector<pb::ModelTable>& tables) {
  const pb::JobSpec& spec = job.spec();
  pb::ModelMetadata metadata;
  metadata.set_job_id(spec.job_id());
  metadata.set_model(spec.model());
  metadata.set_example_count(spec.initial_example_count() + totals.example_count());
  *metadata.mutable_model_settings() = workload.model();
  *metadata.mutable_input_schema() = models::get_model_schema(workload);
  *metadata.mutable_job_settings() = spec.settings();
  if (const float ratio = workload.training().uncapped_scale_ratio(); ratio > 0) {
    (*metadata.mutable_job_settings())[kUncappedScaleRatioSetting] = fmt::to_string(ratio);
  }
  // The conversion of the job has replaced them, so a warm start must not inherit them.
  if (!spec.legacy_tables().empty())
    migration::remove_legacy_rate_settings(*metadata.mutable_job_settings());
  models::store_detected_label_type(workload, metadata);
  metadata.set_shard_count(job.shard_map().shards_size());
  metadata.mutable_tables()->Assign(tables.begin(), tables.end());
  return metadata;
}

}  // namespace spotps::submit
