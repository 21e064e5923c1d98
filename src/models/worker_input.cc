#include "models/worker_input.h"

#include "input/input_pipeline.h"
#include "models/model.h"
#include "models/scoring/run_scorer.h"
#include "models/workload.h"
#include "object_store/range_request.h"

namespace spotps::models {
namespace {

// Load units have negative indexes, and no input.
input::UnitRange convert_range(protocol::UnitRange units) {
  return {static_cast<uint64_t>(std::max<protocol::UnitIndex>(units.begin, 0)),
          static_cast<uint64_t>(std::max<protocol::UnitIndex>(units.end, 0))};
}

protocol::UnitRange convert_range(input::UnitRange units) {
  return {static_cast<protocol::UnitIndex>(units.begin),
          static_cast<protocol::UnitIndex>(units.end)};
}

std::vector<input::UnitInput> list_inputs(const JobInfo& job, const pb::Workload& workload) {
  const data::ReaderOptions options = get_model(workload.model().kind()).get_reader_options();
  std::vector<input::UnitInput> inputs;
  inputs.emplace_back(workload.manifest(), workload.layout(), 0, options);
  if (job.validation_clock_count == 0) return inputs;
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(job.serialized_spec));
  const int pass_count = spec.validates_init_model() ? 2 : 1;
  pb::UnitLayout layout;
  layout.set_epoch_count(1);
  layout.add_section_unit_counts(job.validation_clock_count / pass_count * job.partition_count);
  layout.add_section_lengths(workload.validation_manifest().position_count());
  for (int pass = 0; pass < pass_count; ++pass) {
    const uint64_t first_unit = inputs.back().get_units().end;
    inputs.emplace_back(workload.validation_manifest(), layout, first_unit, options);
  }
  return inputs;
}

// Connects an InputPipeline to the runtime.
class WorkerInput {
 public:
  WorkerInput(std::shared_ptr<client::WorkerRuntime> runtime, const WorkerOptions& options,
              pb::Workload workload)
      : runtime_(std::move(runtime)),
        workload_(std::move(workload)),
        pipeline_(make_pipeline_options(options)) {
    runtime_->start_input(
        {// One split is downloaded while each thread decodes another.
         .read_depth = options.core_count + 1,
         .on_assigned =
             [this](const client::Assignment& assignment) {
               if (!assignment.urgent_units.empty()) {
                 pipeline_.prioritize_units(convert_range(assignment.urgent_units));
               }
               pipeline_.add_split(convert_range(assignment.units), assignment.run_length,
                                   assignment.seek_hint);
             },
         .on_revoked =
             [this](protocol::UnitRange units) { pipeline_.remove_units(convert_range(units)); },
         .get_progress = [this] { return get_progress(); }});
  }

  WorkerInput(const WorkerInput&) = delete;
  WorkerInput& operator=(const WorkerInput&) = delete;
  ~WorkerInput() { runtime_->stop_input(); }

 private:
  client::InputProgress get_progress() const {
    client::InputProgress progress{pipeline_.get_progress_count(),
                                   pipeline_.is_waiting_for_memory()};
    progress.link_limited_time = object_store::get_link_limited_time();
    for (const input::UnitRange units : pipeline_.list_fetched_ranges()) {
      progress.fetched_ranges.push_back(convert_range(units));
    }
    return progress;
  }

  input::PipelineOptions make_pipeline_options(const WorkerOptions& worker_options) {
    const JobInfo& job = runtime_->get_layout().info;
    input::PipelineOptions options = {.inputs = list_inputs(job, workload_),
                                      .partition_count = job.partition_count,
                                      .thread_count = std::max(worker_options.core_count, 1U),
                                      .memory_byte_count = worker_options.input_memory_bytes};
    options.make_builder = [this]() -> std::unique_ptr<input::RunBuilder> {
      if (workload_.has_scoring()) return make_scoring_run_builder(workload_.model());
      pb::JobSpec spec;
      SPOTPS_CHECK(spec.ParseFromString(runtime_->get_layout().info.serialized_spec));
      return get_model(workload_.model().kind()).make_run_builder(spec, workload_);
    };
    options.on_ready = [this](input::UnitRange units, std::shared_ptr<void> examples) {
      runtime_->add_ready_run(convert_range(units), std::move(examples));
    };
    options.on_failure = [this](uint64_t unit, const Status& error) {
      runtime_->fail_read(static_cast<protocol::UnitIndex>(unit), error);
    };
    options.on_seek_hint = [this](uint64_t unit, data::SeekHint hint) {
      runtime_->add_seek_hint(static_cast<protocol::UnitIndex>(unit), std::move(hint));
    };
    options.on_activity = [this](bool is_active) {
      client::ActivityMeter& meter = runtime_->get_activity_meter();
      is_active ? meter.set_activity(client::Activity::kInput) : meter.remove_thread();
    };
    return options;
  }

  const std::shared_ptr<client::WorkerRuntime> runtime_;
  const pb::Workload workload_;
  input::InputPipeline pipeline_;
};

}  // namespace

Result<std::shared_ptr<void>> start_worker_input(std::shared_ptr<client::WorkerRuntime> runtime,
                                                 const WorkerOptions& options) {
  if (options.is_loader) return std::shared_ptr<void>();
  ASSIGN_OR_RETURN(pb::Workload workload, parse_workload(runtime->get_layout().info.workload));
  if (!workload.has_manifest()) return std::shared_ptr<void>();
  return std::shared_ptr<void>(
      std::make_shared<WorkerInput>(std::move(runtime), options, std::move(workload)));
}

}  // namespace spotps::models
