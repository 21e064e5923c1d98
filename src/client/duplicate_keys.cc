#include "client/duplicate_keys.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "base/hash.h"

namespace spotps::client {
namespace {

float add_values(float left, float right) { return left + right; }

int64_t add_values(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

}  // namespace

template <typename Value>
void sum_duplicate_keys(std::vector<uint64_t>& keys, std::vector<Value>& values, size_t dimension) {
  if (std::ranges::adjacent_find(keys, std::greater_equal()) == keys.end()) return;

  // Open addressing; a slot holds 1 + the index of a kept key, or 0. A load of at most a quarter
  // keeps the probe's branch predictable.
  std::vector<uint32_t> slots(std::bit_ceil(4 * keys.size()));
  const size_t slot_mask = slots.size() - 1;
  uint32_t kept_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    const uint64_t key = keys[index];
    size_t slot = base::mix64(key) & slot_mask;
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) slot = (slot + 1) & slot_mask;
    const Value* row = values.data() + index * dimension;
    if (slots[slot] != 0) {
      Value* sum = values.data() + (slots[slot] - 1) * dimension;
      for (size_t column = 0; column < dimension; ++column) {
        sum[column] = add_values(sum[column], row[column]);
      }
      continue;
    }
    if (kept_count != index) {
      keys[kept_count] = key;
      std::copy_n(row, dimension, values.data() + kept_count * dimension);
    }
    slots[slot] = ++kept_count;
  }
  keys.resize(kept_count);
  values.resize(kept_count * dimension);
}

template void sum_duplicate_keys(std::vector<uint64_t>&, std::vector<float>&, size_t);
template void sum_duplicate_keys(std::vector<uint64_t>&, std::vector<int64_t>&, size_t);

}  // namespace spotps::client
