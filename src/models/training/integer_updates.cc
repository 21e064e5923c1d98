#include "models/training/integer_updates.h"

#include "base/hash.h"

namespace spotps::models {

void generate_integer_updates(const pb::IntegerFormula& formula, uint32_t partition, int64_t clock,
                              uint64_t attempt_id, std::vector<uint64_t>& keys,
                              std::vector<int64_t>& updates) {
  keys.resize(formula.keys_per_unit());
  updates.resize(keys.size() * kIntegerDimension);
  const uint64_t unit_hash = base::mix64(base::mix64(partition) + clock);
  for (size_t index = 0; index < keys.size(); ++index) {
    const uint64_t hash = base::mix64(unit_hash + index);
    keys[index] = (hash % formula.key_count()) >> (hash >> 60);
    updates[index * kIntegerDimension] = static_cast<int32_t>(base::mix64(hash));
    updates[index * kIntegerDimension + 1] = static_cast<int32_t>(base::mix64(hash ^ attempt_id));
  }
}

void count_feature_occurrences(const UnitExamples& examples, std::vector<int64_t>& updates) {
  updates.assign(examples.keys.size() * kIntegerDimension, 0);
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    const int64_t click_count = examples.labels[row] > 0 ? 1 : 0;
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      int64_t* const counts = &updates[examples.key_indexes[offset] * kIntegerDimension];
      counts[0] += 1;
      counts[1] += click_count;
    }
  }
}

}  // namespace spotps::models
