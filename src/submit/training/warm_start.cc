#include "submit/training/warm_start.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "models/model_loader.h"
#include "models/workload.h"
#include "submit/planning/plan_job.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

// Enough to fill a link despite the latency of a store.
constexpr uint32_t kLoaderPipelineDepth = 16;
constexpr uint32_t kLoaderNetworkThreadCount = 4;

}  // namespace

Status plan_warm_start(const pb::ModelMetadata& metadata, pb::JobSpec& spec) {
  if (metadata.model() != spec.model() && spec.model() != models::kScoringModelName) {
    return make_error(ErrorCode::kInvalidArgument, "its model is {}, but --model is {}",
                      metadata.model(), spec.model());
  }
  for (const pb::ModelTable& table : metadata.tables()) {
    RETURN_IF_ERROR(models::find_continued_table(spec, table.spec()).status());
    (*spec.mutable_initial_row_counts())[table.spec().name()] = table.row_count();
  }
  spec.set_load_unit_count(models::count_load_units(metadata));
  adapt_to_warm_start(metadata.example_count(), spec);
  (*spec.mutable_settings())[models::kInitModelSetting] = models::identify_model(metadata);
  return {};
}

Status load_warm_start(const SubmitterOptions& options, const pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const std::string location, spec.has_restore()
                                                   ? models::get_load_location(spec)
                                                   : locate_planned_init_model(options, spec));
  spdlog::info("no worker is loading {}, so it passes through this machine", location);
  ASSIGN_OR_RETURN(
      models::LoadUnits units,
      models::LoadUnits::open_for_load(location, spec, {.stop_token = options.stop_token}));
  const WorkerOptions worker_options = {
      .coordinators = fmt::to_string(fmt::join(options.cluster.coordinators, ",")),
      .credentials_directory = options.cluster.credentials_directory,
      .name = "loader",
      .pipeline_depth = kLoaderPipelineDepth,
      .is_loader = true,
      .drain_on_sigterm = false,
      .coordinator_timeout =
          std::chrono::duration_cast<std::chrono::milliseconds>(options.outage_timeout),
      .compute_time = std::chrono::milliseconds(0),
      .check_interrupt = [&] { return options.check_interrupt(); },
      .network_thread_count = kLoaderNetworkThreadCount};
  auto worker = Worker::connect(worker_options);
  // Workers may finish the load before this session joins.
  if (worker.status().code() == ErrorCode::kAborted) return options.check_interrupt();
  RETURN_IF_ERROR(worker.status());
  if (worker->get_job().job_id != spec.job_id()) {
    return make_error(ErrorCode::kAborted, "another job has replaced job {}", spec.job_id());
  }
  Status load_status;
  {
    const models::ModelLoader loader(worker->get_runtime(), spec, std::move(units),
                                     [&](const Status& error) {
                                       load_status = error;
                                       worker->drain();
                                     });
    SPOTPS_CHECK(!worker->next_unit());  // It waits for the end of the session.
  }
  RETURN_IF_ERROR(load_status);
  return worker->finish();
}

}  // namespace spotps::submit
