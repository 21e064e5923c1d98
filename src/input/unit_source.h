#pragma once

#include <memory>
#include <vector>

#include "data/range_scan.h"
#include "input/packed_batches.h"
#include "input/unit_layout.h"

namespace spotps::input {

// An input, and the units of a job that read it. Immutable.
class UnitInput {
 public:
  // The layout's first unit is first_unit of the job. manifest must outlive the object.
  UnitInput(const pb::Manifest& manifest, const pb::UnitLayout& layout, uint64_t first_unit = 0,
            data::ReaderOptions reader_options = {});

  const pb::Manifest& get_manifest() const { return manifest_; }
  data::ReaderOptions get_reader_options() const { return reader_options_; }
  UnitRange get_units() const { return {first_unit_, first_unit_ + locator_.get_unit_count()}; }
  bool is_shuffled() const { return is_shuffled_; }
  bool has_compressed_file() const { return has_compressed_file_; }

  // As UnitLocator::list_ranges.
  std::vector<PositionRange> list_ranges(UnitRange units) const {
    return locator_.list_ranges({units.begin - first_unit_, units.end - first_unit_});
  }

  UnitRange find_split(uint64_t unit) const {
    const auto [begin, end] = locator_.find_section(unit - first_unit_);
    return {first_unit_ + begin, first_unit_ + end};
  }

  // Returns the expected number of features and rows in a unit, at least 1.
  double get_mean_entry_count() const { return mean_entry_count_; }

 private:
  const pb::Manifest& manifest_;
  UnitLocator locator_;
  uint64_t first_unit_;
  data::ReaderOptions reader_options_;
  bool is_shuffled_;
  bool has_compressed_file_;
  double mean_entry_count_;
};

// The rows of consecutive units, each of which is read once. Not thread-safe.
//
// In time order, they are streamed. A shuffled unit has hundreds of short ranges, so those of all
// units are read in one ascending scan, and mixed in memory.
class UnitSource {
 public:
  // Blocks until the first rows are fetched, or shuffled units are scanned. input must outlive the
  // source. The same scan reads further_ranges, which are disjoint and require shuffled input.
  static Result<UnitSource> open(const UnitInput& input, UnitRange units,
                                 data::RangeScanOptions options = {},
                                 const data::SeekHint& seek_hint = {},
                                 std::vector<UnitRange> further_ranges = {});

  // Frees the rows of a shuffled unit. Fails as ExampleReader::read_range does.
  Status read_unit(uint64_t unit, data::BatchCallback callback);

  // Returns a hint for the units after the last that was read.
  data::SeekHint get_seek_hint() const {
    return reader_ ? reader_->get_seek_hint(end_position_) : data::SeekHint();
  }

  // Returns a source with which another thread can read other units. Requires shuffled input.
  UnitSource share_rows() const;

 private:
  UnitSource(const UnitInput& input, UnitRange units) : input_(&input), units_(units) {}

  const UnitInput* input_;
  UnitRange units_;
  uint64_t end_position_ = 0;  // Of the last range that reader_ has read.
  // One of these two is set.
  std::unique_ptr<data::ExampleReader> reader_;
  std::shared_ptr<std::vector<PackedBatches>> batches_by_unit_;
};

}  // namespace spotps::input
