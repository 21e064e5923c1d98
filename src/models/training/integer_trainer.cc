#include "models/training/integer_trainer.h"

#include <algorithm>
#include <numeric>

#include "base/hash.h"
#include "client/runtime/encoded_access.h"
#include "protocol/quantized_rows.h"

namespace spotps::models {
namespace {

// A unit's keys, which may repeat, and its updates follow from its partition and clock.
class FormulaTrainer final : public UnitTrainer {
 public:
  explicit FormulaTrainer(const pb::IntegerFormula& formula)
      : formula_(formula),
        dense_keys_(formula.dense_row_count()),
        dense_rows_(dense_keys_.size() * kIntegerDenseDimension) {
    std::iota(dense_keys_.begin(), dense_keys_.end(), 0);
  }

  Result<UnitMetrics> update_unit(Unit& unit, const WorkerCores& /*cores*/) override {
    keys_.resize(size_t{formula_.keys_per_unit()} * unit.get_run_length());
    visit_hashes(unit, [&](size_t index, uint64_t hash) {
      keys_[index] = (hash % formula_.key_count()) >> (hash >> 60);
    });
    rows_.resize(keys_.size() * kIntegerDimension);
    RETURN_IF_ERROR(unit.pull(kModelTable, keys_, rows_));
    const uint64_t attempt_id = unit.get_attempt_id();
    visit_hashes(unit, [&](size_t index, uint64_t hash) {
      rows_[index * kIntegerDimension] = static_cast<int32_t>(base::mix64(hash));
      rows_[index * kIntegerDimension + 1] = static_cast<int32_t>(base::mix64(hash ^ attempt_id));
    });
    RETURN_IF_ERROR(unit.update(kModelTable, keys_, rows_));
    if (!dense_keys_.empty()) RETURN_IF_ERROR(update_dense_rows(unit));
    return UnitMetrics();
  }

 private:
  static uint64_t hash_unit(const Unit& unit, uint32_t offset) {
    return base::mix64(base::mix64(unit.get_partition() + offset) + unit.get_clock());
  }

  // The first value of each group is the largest code, which makes the group's scale 1.
  Status update_dense_rows(Unit& unit) {
    constexpr int kMaxCode = protocol::get_max_quantized_code(kIntegerDenseBitCount);
    const TableKeys request = {kDenseTable, dense_keys_, protocol::kMaxQuantizedBitCount};
    ASSIGN_OR_RETURN(const std::vector<PendingPull> pulls, unit.start_pulls({&request, 1}));
    RETURN_IF_ERROR(pulls.front().wait(dense_rows_));
    for (uint32_t offset = 0; offset < unit.get_run_length(); ++offset) {
      const uint64_t seed = base::mix64(hash_unit(unit, offset) ^ unit.get_attempt_id());
      for (size_t index = 0; index < dense_rows_.size(); ++index) {
        const int code =
            static_cast<int>(base::mix64(seed + index) % (2 * kMaxCode + 1)) - kMaxCode;
        dense_rows_[index] = index % protocol::kQuantizedGroupSize == 0 ? kMaxCode : code;
      }
      // The sum of several units' codes does not fit their bits.
      RETURN_IF_ERROR(unit.get_run_length() > 1
                          ? unit.update(kDenseTable, dense_keys_, dense_rows_)
                          : unit.update_quantized(kDenseTable, dense_keys_, dense_rows_,
                                                  kIntegerDenseBitCount));
    }
    return {};
  }

  // Calls visit(index, hash) for each key of each unit of the run.
  template <typename Visitor>
  void visit_hashes(const Unit& unit, Visitor visit) const {
    const size_t key_count = formula_.keys_per_unit();
    for (uint32_t offset = 0; offset < unit.get_run_length(); ++offset) {
      const uint64_t unit_hash = hash_unit(unit, offset);
      for (size_t index = 0; index < key_count; ++index) {
        visit(offset * key_count + index, base::mix64(unit_hash + index));
      }
    }
  }

  const pb::IntegerFormula& formula_;
  std::vector<uint64_t> dense_keys_;
  std::vector<float> dense_rows_;
  std::vector<uint64_t> keys_;
  std::vector<int64_t> rows_;
};

// Counts the occurrences of each feature in all rows and in clicked rows.
class CountingTrainer final : public UnitTrainer {
 public:
  Result<UnitMetrics> update_unit(Unit& unit, const WorkerCores& /*cores*/) override {
    const auto& examples = *static_cast<const EncodedRun*>(unit.get_prepared_run().get());
    if (examples.list_key_indexes.empty()) return examples.make_metrics(0);
    RETURN_IF_ERROR(client::EncodedAccess::pull(unit, examples.key_slices).status());
    rows_.assign(examples.keys.size() * kIntegerDimension, 0);
    size_t row = 0;
    examples.visit_features([&](size_t offset, size_t key_index) {
      while (offset == examples.row_offsets[row + 1]) ++row;
      int64_t* const counts = &rows_[key_index * kIntegerDimension];
      counts[0] += 1;
      counts[1] += examples.labels[row] > 0 ? 1 : 0;
    });
    const client::BlockFormat format = {protocol::Operation::kUpdate,
                                        kIntegerDimension * sizeof(int64_t)};
    const auto copy_rows = [&](client::RowRange<std::byte> range) {
      for (size_t index = 0; index < range.key_count; ++index) {
        const size_t key_index = examples.list_key_indexes[range.first_key_index + index];
        std::memcpy(range.rows + index * format.row_bytes, &rows_[key_index * kIntegerDimension],
                    kIntegerDimension * sizeof(int64_t));
      }
    };
    RETURN_IF_ERROR(client::EncodedAccess::update(
        unit, kModelTable, examples.key_slices.encode_writes({&format, 1}, copy_rows)));
    return examples.make_metrics(0);
  }

 private:
  std::vector<int64_t> rows_;
};

}  // namespace

std::unique_ptr<UnitTrainer> make_integer_trainer(const pb::Workload& workload) {
  if (workload.has_manifest()) return std::make_unique<CountingTrainer>();
  return std::make_unique<FormulaTrainer>(workload.integer_formula());
}

}  // namespace spotps::models
