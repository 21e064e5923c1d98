#include "models/unit_reader.h"

#include "models/model.h"

namespace spotps::models {
namespace {

// Bounds the memory of an attempt, and keeps its requests below kMaxRequestBytes.
constexpr size_t kMaxRunValueCount = 40 << 20;
constexpr size_t kValuesPerKey = 4;  // Besides those of its row.

class BuiltinRunBuilder final : public input::RunBuilder {
 public:
  BuiltinRunBuilder(const pb::JobSpec& spec, const pb::Workload& workload)
      : model_(workload.model()), collector_(spec, workload) {}

  void start_run(uint64_t expected_entry_count) override {
    examples_ = std::make_shared<EncodedRun>();
    collector_.start_examples(*examples_, expected_entry_count);
  }

  void append_batch(const data::ExampleBatch& batch) override {
    collector_.append_batch(batch, *examples_);
  }

  Result<input::PreparedRun> finish_run(input::UnitRange units) override {
    const std::shared_ptr<EncodedRun> examples = std::move(examples_);
    examples->first_unit_index = units.begin;
    examples->unit_count = units.get_length();
    RETURN_IF_ERROR(collector_.finish_examples(*examples));
    return input::PreparedRun{examples, examples->get_byte_count(),
                              examples->key_slices.get_key_count() > get_max_run_key_count(model_)};
  }

 private:
  const pb::ModelSettings& model_;
  RunCollector collector_;
  std::shared_ptr<EncodedRun> examples_;
};

}  // namespace

uint64_t get_max_run_key_count(const pb::ModelSettings& model) {
  return kMaxRunValueCount / (kValuesPerKey + get_model(model.kind()).get_row_dimension(model));
}

std::unique_ptr<input::RunBuilder> make_builtin_run_builder(const pb::JobSpec& spec,
                                                            const pb::Workload& workload) {
  return std::make_unique<BuiltinRunBuilder>(spec, workload);
}

UnitReader::UnitReader(const pb::JobSpec& spec, const pb::Workload& workload)
    : partition_count_(spec.partition_count()),
      input_(workload.manifest(), workload.layout()),
      builder_(make_builtin_run_builder(spec, workload)) {
  SPOTPS_CHECK(input_.get_units().end == uint64_t{partition_count_} * spec.clock_count());
}

Status UnitReader::read_units(uint32_t first_partition, uint32_t unit_count, int64_t clock,
                              EncodedRun& examples) {
  const uint64_t first_unit = clock * partition_count_ + first_partition;
  const input::UnitRange units = {first_unit, first_unit + unit_count};
  ASSIGN_OR_RETURN(input::UnitSource source,
                   input::UnitSource::open(input_, units, {.thread_count = 1}));
  builder_->start_run(input_.get_mean_entry_count() * unit_count);
  for (uint64_t unit = units.begin; unit < units.end; ++unit) {
    RETURN_IF_ERROR(source.read_unit(unit, [&](const data::ExampleBatch& batch) {
      builder_->append_batch(batch);
      return Status();
    }));
  }
  ASSIGN_OR_RETURN(const input::PreparedRun run, builder_->finish_run(units));
  examples = std::move(*static_cast<EncodedRun*>(run.examples.get()));
  return {};
}

}  // namespace spotps::models
