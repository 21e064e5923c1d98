#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "data/example_batch.h"
#include "data/manifest.h"

// Finds the columns whose keys depend on the reading version, in all rows and not only in a sample.
namespace spotps::data {

// A checksum of each field's keys that does not depend on their order.
class FieldChecksums {
 public:
  // Ignores a batch without fields.
  void add_batch(const ExampleBatch& batch);
  void add_checksums(const FieldChecksums& other);

  uint64_t get_checksum(uint32_t field_index) const {
    return field_index < sums_.size() ? sums_[field_index] : 0;
  }

 private:
  std::vector<uint64_t> sums_;
};

// Whether the reading version can affect the keys of schema.
bool may_depend_on_reading_version(const pb::InputSchema& schema);

// Reads the input of options again as earlier reading versions do, and sets has_version_2_keys and
// has_version_3_keys in the profiles of schema, with which the input had checksums. Replaces the
// contents of scratch_directory.
Status mark_version_dependent_columns(InputOptions options, const FieldChecksums& checksums,
                                      const std::string& scratch_directory,
                                      pb::InputSchema& schema);

}  // namespace spotps::data
