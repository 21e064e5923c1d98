#pragma once

#include <cstdint>

#include "base/scratch_array.h"
#include "models/training/frequent_keys.h"

namespace spotps::models {

// The key number of each feature of a run, in 2 bytes if its key is a frequent one. A number that
// is not negative is a key index, and any other marks a singleton.
struct PackedFeatures {
  // This many more elements of ids and rare_numbers are readable.
  static constexpr size_t kPadding = 192;
  // Has the number -1.
  static constexpr FrequentKeys::Id kSingletonId = UINT16_MAX;

  static constexpr bool is_rare(FrequentKeys::Id id) {
    return static_cast<int16_t>(id) >= int{FrequentKeys::kMaxKeyCount};
  }

  // Returns the number of a feature, and advances rare_number past it. Has no branch.
  static int32_t read_number(FrequentKeys::Id id, const int32_t*& rare_number) {
    const int32_t number = static_cast<int16_t>(id);
    const int32_t difference = (number ^ *rare_number) & -int32_t{is_rare(id)};
    rare_number += is_rare(id);
    return number ^ difference;
  }

  // Calls visit_number(feature offset, number) for each feature.
  template <typename Visitor>
  void visit_numbers(Visitor visit_number) const {
    const int32_t* rare_number = rare_numbers.data();
    for (size_t offset = 0; offset < ids.size(); ++offset) {
      visit_number(offset, read_number(ids[offset], rare_number));
    }
  }

  base::ScratchArray<FrequentKeys::Id> ids;   // Of each feature. It is the number unless is_rare.
  base::ScratchArray<int32_t> rare_numbers;   // Of each rare feature.
  base::ScratchArray<uint32_t> rare_offsets;  // Of each row, in rare_numbers.
};

}  // namespace spotps::models
