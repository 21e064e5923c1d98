#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "protocol/slice.h"

namespace spotps::protocol {

inline std::vector<uint64_t> list_keys(const Block& block) {
  std::vector<uint64_t> keys;
  std::array<uint64_t, 3> buffer;
  while (keys.size() < block.key_count) {
    std::ranges::copy(block.unpack_keys(keys.size(), buffer, keys.empty() ? 0 : keys.back()),
                      std::back_inserter(keys));
  }
  return keys;
}

}  // namespace spotps::protocol
