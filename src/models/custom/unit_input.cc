// The parts of the public API that read input, on which src/client does not depend.

#include "client/runtime/unit_state.h"
#include "models/custom/examples_builder.h"
#include "models/model_loader.h"
#include "models/worker_input.h"

namespace spotps {

// NOLINTNEXTLINE(performance-unnecessary-value-param): the signature is public.
Result<Worker> Worker::connect(WorkerOptions options) {
  ASSIGN_OR_RETURN(auto runtime, client::WorkerRuntime::connect(options));
  Worker worker(runtime);
  if (!options.is_loader) worker.loader_ = models::start_worker_loader(runtime);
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
  state_->skipped_row_count = run->bad_row_count;
  RETURN_IF_ERROR(set_loss(0));
  return state_->examples;
}

}  // namespace spotps
