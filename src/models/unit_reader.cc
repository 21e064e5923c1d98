#include "models/unit_reader.h"

#include "models/model.h"

namespace spotps::models {
namespace {

// Bounds the memory of an attempt, and keeps its requests below kMaxRequestBytes.
constexpr size_t kMaxRunValueCount = 40 << 20;
constexpr size_t kValuesPerKey = 5;  // Without factors.

class BuiltinRunBuilder final : public RunBuilder {
 public:
  explicit BuiltinRunBuilder(const pb::Workload& workload) : model_(workload.model()) {}

  void start_run() override {
    examples_ = std::make_shared<UnitExamples>();
    collector_.start_examples(*examples_);
  }

  void append_batch(const data::ExampleBatch& batch) override {
    collector_.append_batch(batch, *examples_);
  }

  Result<PreparedRun> finish_run(UnitRange units) override {
    const std::shared_ptr<UnitExamples> examples = std::move(examples_);
    examples->first_unit_index = units.begin;
    examples->unit_count = units.get_length();
    RETURN_IF_ERROR(
        collector_.finish_examples(get_model(model_.kind()).is_predictive(), *examples));
    const size_t value_count = examples->keys.size() * (kValuesPerKey + model_.factor_count());
    return PreparedRun{examples, examples->get_byte_count(), value_count > kMaxRunValueCount};
  }

 private:
  const pb::ModelSettings& model_;
  ExampleCollector collector_;
  std::shared_ptr<UnitExamples> examples_;
};

}  // namespace

std::unique_ptr<RunBuilder> make_builtin_run_builder(const pb::Workload& workload) {
  return std::make_unique<BuiltinRunBuilder>(workload);
}

UnitReader::UnitReader(const pb::Workload& workload, uint32_t partition_count, int64_t clock_count)
    : partition_count_(partition_count),
      input_(workload.manifest(), workload.layout()),
      builder_(make_builtin_run_builder(workload)) {
  SPOTPS_CHECK(input_.get_units().end == uint64_t{partition_count} * clock_count);
}

Status UnitReader::read_units(uint32_t first_partition, uint32_t unit_count, int64_t clock,
                              UnitExamples& examples) {
  const uint64_t first_unit = clock * partition_count_ + first_partition;
  const UnitRange units = {first_unit, first_unit + unit_count};
  ASSIGN_OR_RETURN(UnitSource source, UnitSource::open(input_, units, {.thread_count = 1}));
  builder_->start_run();
  for (uint64_t unit = units.begin; unit < units.end; ++unit) {
    RETURN_IF_ERROR(source.read_unit(unit, [&](const data::ExampleBatch& batch) {
      builder_->append_batch(batch);
      return Status();
    }));
  }
  ASSIGN_OR_RETURN(const PreparedRun run, builder_->finish_run(units));
  examples = std::move(*static_cast<UnitExamples*>(run.examples.get()));
  return {};
}

}  // namespace spotps::models
