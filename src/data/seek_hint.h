#pragma once

#include <cstdint>
#include <vector>

namespace spotps::data {

// Where a reader found some row. With it, a reader of the same job in any process reaches later
// rows without fetching the bytes before that row. It never changes which rows are read, and is
// empty if the format has no use for it.
using SeekHint = std::vector<uint64_t>;

}  // namespace spotps::data
