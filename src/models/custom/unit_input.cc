// The parts of the public API that read input, on which src/client does not depend.

#include "client/runtime/unit_state.h"
#include "models/custom/examples_builder.h"
#include "models/custom/init_model_rows.h"
#include "models/model_loader.h"
#include "models/worker_input.h"
#include "models/workload_packing.h"

namespace spotps {
namespace {

// A long file list is read from storage, once, and only until the worker drains.
Status unpack_job_workload(client::WorkerRuntime& runtime) {
  pb::Workload workload;
  if (!workload.ParseFromString(runtime.get_layout().info.workload) || !workload.has_packed()) {
    return {};
  }
  const std::stop_token stop_token = runtime.get_drain_token();
  Result<std::string> unpacked =
      models::unpack_workload(workload.packed(), {.stop_token = stop_token});
  if (!unpacked.ok() && stop_token.stop_requested()) {
    RETURN_IF_ERROR(runtime.finish());
    return {ErrorCode::kAborted,
            "the job ended, or the worker was drained, before the worker had read the file list"};
  }
  RETURN_IF_ERROR(unpacked.status());
  runtime.set_workload(*std::move(unpacked));
  return {};
}

}  // namespace

// NOLINTNEXTLINE(performance-unnecessary-value-param): the signature is public.
Result<Worker> Worker::connect(WorkerOptions options) {
  ASSIGN_OR_RETURN(auto runtime, client::WorkerRuntime::connect(options));
  Worker worker(runtime);
  if (!options.is_loader) {
    worker.loader_ = models::start_worker_loader(runtime);
    // As after a pause, the next job may be one that this worker can run.
    if (const Status error = unpack_job_workload(*runtime); !error.ok()) {
      if (error.code() == ErrorCode::kAborted) return error;
      return Status(ErrorCode::kFailedPrecondition, error.message());
    }
    runtime->set_init_model(models::make_init_model_rows(runtime->get_layout().info));
  }
  ASSIGN_OR_RETURN(worker.input_, models::start_worker_input(std::move(runtime), options));
  return worker;
}

Result<std::shared_ptr<const Examples>> Unit::read_examples() {
  if (state_->examples) return state_->examples;
  const auto run = std::static_pointer_cast<const models::CustomRun>(get_prepared_run());
  if (!run || state_->runtime->get_layout().info.model != "custom") {
    Status error(ErrorCode::kFailedPrecondition, "a unit has examples only in a job with --data");
    fail(error);
    return error;
  }
  state_->examples = {run, &run->examples};
  state_->slice_values = run->slice_values;
  state_->skipped_row_count = run->bad_row_count;
  RETURN_IF_ERROR(set_loss(0));
  state_->metrics.has_loss = false;
  return state_->examples;
}

}  // namespace spotps
