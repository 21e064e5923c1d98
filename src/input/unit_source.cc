#include "input/unit_source.h"

#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>

namespace spotps::input {
namespace {

// A custom worker's scan trims the heap after every so many features.
constexpr uint64_t kTrimInterval = 1 << 21;

}  // namespace

UnitInput::UnitInput(const pb::Manifest& manifest, const pb::UnitLayout& layout,
                     uint64_t first_unit, data::ReaderOptions reader_options)
    : manifest_(manifest),
      locator_(layout, manifest.position_count()),
      first_unit_(first_unit),
      reader_options_(reader_options),
      is_shuffled_(layout.shuffle_block_size() > 0),
      has_compressed_file_(std::ranges::any_of(manifest.files(), &pb::InputFile::is_compressed)),
      mean_entry_count_(std::max((manifest.mean_feature_count() + 1) *
                                     manifest.estimated_row_count() * layout.epoch_count() /
                                     locator_.get_unit_count(),
                                 1.0)) {}

Result<UnitSource> UnitSource::open(const UnitInput& input, UnitRange units,
                                    data::RangeScanOptions options, const data::SeekHint& seek_hint,
                                    std::vector<UnitRange> further_ranges) {
  std::vector<UnitRange> unit_ranges = std::move(further_ranges);
  unit_ranges.push_back(units);
  for (const UnitRange range : unit_ranges)
    units = {std::min(units.begin, range.begin), std::max(units.end, range.end)};
  UnitSource source(input, units);
  options.reader.includes_fields = input.get_reader_options().includes_fields;
  if (!input.is_shuffled()) {
    source.reader_ =
        data::make_example_reader(input.get_manifest(), options.reader, options.buffer);
    std::vector<PositionRange> ranges = input.list_ranges(units);
    std::ranges::sort(ranges, {}, &PositionRange::begin);
    source.reader_->set_seek_hint(seek_hint);
    source.reader_->prefetch_ranges(ranges);
    if (ranges.empty() || !options.buffer) return source;
    const auto ignore_batch = [](const data::ExampleBatch&) { return Status(); };
    RETURN_IF_ERROR(source.reader_->read_range(ranges[0].begin, ranges[0].begin + 1, ignore_batch));
    return source;
  }
  std::vector<std::pair<PositionRange, size_t>> parts;  // With the index of the unit.
  for (const auto [begin, end] : unit_ranges) {
    for (uint64_t unit = begin; unit < end; ++unit) {
      for (const PositionRange& range : input.list_ranges({unit, unit + 1})) {
        parts.emplace_back(range, unit - units.begin);
      }
    }
  }
  std::ranges::sort(parts, {}, [](const auto& part) { return part.first.begin; });
  std::vector<PositionRange> ranges;
  ranges.reserve(parts.size());
  std::vector<uint32_t> unit_indexes;
  unit_indexes.reserve(parts.size());
  for (const auto& [range, unit_index] : std::exchange(parts, {})) {
    ranges.push_back(range);
    unit_indexes.push_back(unit_index);
  }
  source.batches_by_unit_ = std::make_shared<std::vector<PackedBatches>>(units.get_length());
  std::vector<std::mutex> mutexes(units.get_length());
  std::atomic<uint64_t> feature_count = 0;
  const auto store_batch = [&](size_t index, const data::ExampleBatch& batch) {
    const std::lock_guard lock(mutexes[unit_indexes[index]]);
    PackedBatches& batches = (*source.batches_by_unit_)[unit_indexes[index]];
    batches.add_batch(index, batch);
    // Only custom workers read fields. Their threads have separate arenas, which would retain the
    // memory of earlier sources and runs beside that of this source.
    if (!options.reader.includes_fields) return;
    batches.move_to_mapping();
    if ((feature_count += batch.keys.size()) % kTrimInterval < batch.keys.size()) ::malloc_trim(0);
  };
  RETURN_IF_ERROR(data::visit_sorted_ranges(input.get_manifest(), ranges, options, store_batch));
  return source;
}

Status UnitSource::read_unit(uint64_t unit, data::BatchCallback callback) {
  if (reader_) {
    for (const PositionRange& range : input_->list_ranges({unit, unit + 1})) {
      RETURN_IF_ERROR(reader_->read_range(range.begin, range.end, callback));
      end_position_ = range.end;
    }
    return {};
  }
  return std::exchange(batches_by_unit_->at(unit - units_.begin), {}).read_batches(callback);
}

UnitSource UnitSource::share_rows() const {
  SPOTPS_CHECK(batches_by_unit_);
  UnitSource source(*input_, units_);
  source.batches_by_unit_ = batches_by_unit_;
  return source;
}

}  // namespace spotps::input
