#pragma once

#include <vector>

#include "client/key_slices.h"
#include "spotps/unit.h"

namespace spotps::client {

// Unit::pull and Unit::update_pulled for a caller that has already encoded its keys, and that reads
// and writes its rows in wire format.
struct EncodedAccess {
  static Result<PulledValues> pull(Unit& unit, const KeySlices& keys);

  // slices is a result of KeySlices::encode_writes.
  static Status update(Unit& unit, TableId table, std::vector<base::Buffer> slices);
};

}  // namespace spotps::client
