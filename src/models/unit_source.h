#pragma once

#include <memory>

#include "data/example_reader.h"
#include "models/unit_layout.h"

namespace spotps::models {

class ReadAheadCache;

// Passes the rows of units to a callback. If seeks in the input are slow, background threads read
// the next clocks of the partitions that this process has read, into a bounded cache that all its
// sources for one job share. Not thread-safe.
class UnitSource {
 public:
  // workload must have a manifest and outlive the source.
  UnitSource(const pb::Workload& workload, uint32_t partition_count, int64_t clock_count,
             data::ReaderOptions options = {});

  // Reads unit_count consecutive partitions. Fails as ExampleReader::read_range does.
  Status read_units(uint32_t first_partition, uint32_t unit_count, int64_t clock,
                    data::BatchCallback callback);

 private:
  UnitLocator locator_;
  std::unique_ptr<data::ExampleReader> reader_;
  std::shared_ptr<ReadAheadCache> cache_;  // Null if seeks are fast.
};

}  // namespace spotps::models
