// The part of the public Unit that reads input, on which src/client does not depend.

#include "client/runtime/unit_state.h"
#include "models/custom/examples_builder.h"
#include "models/unit_source.h"
#include "models/workload.h"
#include "object_store/byte_source.h"

namespace spotps {
namespace {

// Reads the units of one job.
class JobInput {
 public:
  JobInput(const JobInfo& job, pb::Workload workload)
      : workload_(std::move(workload)),
        partition_count_(job.partition_count),
        training_clock_count_(job.clock_count - job.validation_clock_count),
        validation_unit_count_(job.validation_clock_count * job.partition_count),
        source_(workload_, job.partition_count, training_clock_count_, {.includes_fields = true}),
        training_builder_(workload_.manifest(), workload_.model().field_count()) {}

  Result<Examples> read_unit(protocol::UnitId unit, uint64_t& bad_row_count) {
    if (unit.clock < training_clock_count_) {
      return training_builder_.collect_examples(
          [&](data::BatchCallback callback) {
            return source_.read_units(unit.partition, 1, unit.clock, callback);
          },
          bad_row_count);
    }
    const pb::Manifest& manifest = workload_.validation_manifest();
    if (!validation_builder_)
      validation_builder_.emplace(manifest, workload_.model().field_count());
    const uint64_t index = (unit.clock - training_clock_count_) * partition_count_ + unit.partition;
    const models::PositionRange range = {
        models::get_part_offset(manifest.position_count(), index, validation_unit_count_),
        models::get_part_offset(manifest.position_count(), index + 1, validation_unit_count_)};
    return validation_builder_->read_ranges({&range, range.begin < range.end ? 1U : 0U},
                                            bad_row_count);
  }

 private:
  const pb::Workload workload_;
  const uint32_t partition_count_;
  const int64_t training_clock_count_;
  const uint64_t validation_unit_count_;
  models::UnitSource source_;
  models::ExamplesBuilder training_builder_;
  std::optional<models::ExamplesBuilder> validation_builder_;
};

Status read_unit_examples(client::UnitState& state) {
  // Each thread keeps the readers of the worker that it served last.
  thread_local std::weak_ptr<client::WorkerRuntime> runtime;
  thread_local std::unique_ptr<JobInput> input;
  if (runtime.lock() != state.runtime) {
    const JobInfo& job = state.runtime->get_layout().info;
    ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(job.workload));
    if (!workload.has_manifest()) {
      return {ErrorCode::kFailedPrecondition, "a unit has examples only in a job with --data"};
    }
    input = std::make_unique<JobInput>(job, std::move(workload));
    runtime = state.runtime;
  }
  const object_store::ShortRetryScope retry_scope;
  ASSIGN_OR_RETURN(Examples examples,
                   input->read_unit(state.attempt->grant.unit, state.skipped_row_count));
  state.examples = std::make_shared<const Examples>(std::move(examples));
  return {};
}

}  // namespace

Result<std::shared_ptr<const Examples>> Unit::read_examples() {
  if (state_->examples) return state_->examples;
  if (const Status status = read_unit_examples(*state_); !status.ok()) {
    fail(status);
    return status;
  }
  RETURN_IF_ERROR(set_loss(0));
  return state_->examples;
}

}  // namespace spotps
