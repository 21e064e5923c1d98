#include "models/training/integer_trainer.h"

#include <algorithm>

#include "base/hash.h"

namespace spotps::models {
namespace {

// A unit's keys, which may repeat, and its updates follow from its partition and clock.
class FormulaTrainer final : public UnitTrainer {
 public:
  explicit FormulaTrainer(const pb::IntegerFormula& formula) : formula_(formula) {}

  Status read_unit(const Unit& unit, UnitExamples& examples) override {
    examples.keys.resize(size_t{formula_.keys_per_unit()} * unit.get_run_length());
    visit_hashes(unit, [&](size_t index, uint64_t hash) {
      examples.keys[index] = (hash % formula_.key_count()) >> (hash >> 60);
    });
    return {};
  }

  Result<double> update_unit(UnitExamples& examples, const PendingPull& pull, Unit& unit) override {
    rows_.resize(examples.keys.size() * kIntegerDimension);
    RETURN_IF_ERROR(pull.wait(rows_));
    const uint64_t attempt_id = unit.get_attempt_id();
    visit_hashes(unit, [&](size_t index, uint64_t hash) {
      rows_[index * kIntegerDimension] = static_cast<int32_t>(base::mix64(hash));
      rows_[index * kIntegerDimension + 1] = static_cast<int32_t>(base::mix64(hash ^ attempt_id));
    });
    RETURN_IF_ERROR(unit.update(kModelTable, examples.keys, rows_));
    return 0.0;
  }

 private:
  // Calls visit(index, hash) for each key of each unit of the run.
  template <typename Visitor>
  void visit_hashes(const Unit& unit, Visitor visit) const {
    const size_t key_count = formula_.keys_per_unit();
    for (uint32_t offset = 0; offset < unit.get_run_length(); ++offset) {
      const uint64_t unit_hash =
          base::mix64(base::mix64(unit.get_partition() + offset) + unit.get_clock());
      for (size_t index = 0; index < key_count; ++index) {
        visit(offset * key_count + index, base::mix64(unit_hash + index));
      }
    }
  }

  const pb::IntegerFormula& formula_;
  std::vector<int64_t> rows_;
};

// Counts the occurrences of each feature in all rows and in clicked rows.
class CountingTrainer final : public UnitTrainer {
 public:
  CountingTrainer(const pb::JobSpec& spec, const pb::Workload& workload)
      : reader_(workload, spec.partition_count(), spec.clock_count()) {}

  Status read_unit(const Unit& unit, UnitExamples& examples) override {
    return reader_.read_units(unit.get_partition(), unit.get_run_length(), unit.get_clock(),
                              examples);
  }

  Result<double> update_unit(UnitExamples& examples, const PendingPull& pull, Unit& unit) override {
    rows_.resize(examples.keys.size() * kIntegerDimension);
    RETURN_IF_ERROR(pull.wait(rows_));
    std::ranges::fill(rows_, 0);
    for (size_t row = 0; row < examples.get_row_count(); ++row) {
      const int64_t click_count = examples.labels[row] > 0 ? 1 : 0;
      for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
           ++offset) {
        int64_t* const counts = &rows_[examples.key_indexes[offset] * kIntegerDimension];
        counts[0] += 1;
        counts[1] += click_count;
      }
    }
    RETURN_IF_ERROR(unit.update_pulled(pull, rows_));
    return 0.0;
  }

 private:
  UnitReader reader_;
  std::vector<int64_t> rows_;
};

}  // namespace

std::unique_ptr<UnitTrainer> make_integer_trainer(const pb::JobSpec& spec,
                                                  const pb::Workload& workload) {
  if (workload.has_manifest()) return std::make_unique<CountingTrainer>(spec, workload);
  return std::make_unique<FormulaTrainer>(workload.integer_formula());
}

}  // namespace spotps::models
