#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace spotps::client {

// Keeps the first occurrence of each key, in order, and adds the rows of later occurrences to its
// row. values has a row of `dimension` for each key. Value is float, or int64_t, whose sums wrap.
// Requires fewer than 2^32 keys.
template <typename Value>
void sum_duplicate_keys(std::vector<uint64_t>& keys, std::vector<Value>& values, size_t dimension);

}  // namespace spotps::client
