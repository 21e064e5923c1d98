#include "data/binary/binary_reader.h"

#include <algorithm>
#include <cmath>

#include "data/binary/binary_format.h"
#include "data/binary/block_codec.h"
#include "data/features/columns.h"
#include "data/features/converted_roles.h"
#include "data/features/kept_cells.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// Keeps positions far from overflow.
constexpr uint64_t kMaxRowCount = uint64_t{1} << 40;

Status make_corruption_error(const pb::InputFile& file, std::string_view part, uint64_t offset) {
  return make_error(ErrorCode::kDataLoss, "{} is corrupt or truncated: invalid {} at byte {}",
                    object_store::redact_location(file.location()), part, offset);
}

Result<std::string> read_bytes(object_store::ByteSource& source, uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(source.read_at(offset, bytes));
  return bytes;
}

bool parse_record(std::string_view record, google::protobuf::MessageLite& message) {
  const std::optional<std::string_view> payload = get_record_payload(record);
  return payload && message.ParseFromArray(payload->data(), payload->size());
}

// Rows and offsets must ascend, and every extent must lie within the file.
bool is_valid_index(const pb::BinaryIndex& index, const pb::InputFile& file) {
  uint64_t row = index.first_row();
  uint64_t offset = kBinaryHeaderSize;
  for (const pb::BinaryExtent& extent : index.extents()) {
    if (extent.end_row() <= row || extent.offset() < offset ||
        extent.offset() > file.byte_count() ||
        extent.byte_count() > std::min(kMaxRecordSize, file.byte_count() - extent.offset())) {
      return false;
    }
    row = extent.end_row();
    offset = extent.offset() + extent.byte_count();
  }
  return row <= kMaxRowCount;
}

// Returns the index of the extent that contains row, or of the last extent.
int find_extent(const pb::BinaryIndex& index, uint64_t row) {
  const auto& extents = index.extents();
  return std::partition_point(extents.begin(), extents.end() - 1,
                              [&](const auto& extent) { return extent.end_row() <= row; }) -
         extents.begin();
}

uint64_t get_first_row(const pb::BinaryIndex& index, int extent_index) {
  return extent_index == 0 ? index.first_row() : index.extents(extent_index - 1).end_row();
}

Status check_format_version(const pb::InputFile& file, object_store::ByteSource& source) {
  uint32_t version = 0;
  RETURN_IF_ERROR(
      source.read_at(kBinaryMagic.size(), {reinterpret_cast<char*>(&version), sizeof(version)}));
  if (version >= 1 && version <= kBinaryVersion) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} has binary format version {}; expected 1 to {}",
                    object_store::redact_location(file.location()), version, kBinaryVersion);
}

Result<pb::BinaryFooter> read_footer(const pb::InputFile& file, object_store::ByteSource& source) {
  const uint64_t trailer_offset = file.byte_count() - kBinaryTrailerSize;
  ASSIGN_OR_RETURN(const std::string trailer,
                   read_bytes(source, trailer_offset, kBinaryTrailerSize));
  std::string_view magic = trailer;
  uint32_t size = 0;
  base::take_scalar(magic, size);
  if (magic != kBinaryMagic || size > std::min(trailer_offset, kMaxRecordSize)) {
    return make_corruption_error(file, "trailer", trailer_offset);
  }
  ASSIGN_OR_RETURN(const std::string record, read_bytes(source, trailer_offset - size, size));
  pb::BinaryFooter footer;
  if (!parse_record(record, footer) || footer.pages().first_row() != 0 ||
      !is_valid_index(footer.pages(), file) || count_labels(footer.schema()) > kMaxLabelCount) {
    return make_corruption_error(file, "footer", trailer_offset - size);
  }
  return footer;
}

// Returns the index in schema of each field of file_schema, or nothing if no index differs.
// A field that schema lacks keeps its index.
std::vector<uint32_t> map_stored_fields(const pb::InputSchema& file_schema,
                                        const pb::InputSchema& schema) {
  if (file_schema.format() != pb::FORMAT_CSV || schema.format() != pb::FORMAT_CSV) return {};
  const auto indexes_by_name = map_field_indexes(schema);
  std::vector<uint32_t> indexes;
  bool has_other_index = false;
  for (const std::string& name : list_field_names(file_schema)) {
    const uint32_t stored_index = indexes.size();
    const auto entry = indexes_by_name.find(convert_to_lowercase(name));
    indexes.push_back(entry == indexes_by_name.end() ? stored_index : entry->second);
    has_other_index |= indexes.back() != stored_index;
  }
  if (!has_other_index) indexes.clear();
  return indexes;
}

// The features of a batch without its dropped fields.
struct FilteredFeatures {
  std::vector<uint32_t> row_offsets = {0};
  std::vector<uint64_t> keys;
  std::vector<float> values;
  std::vector<uint32_t> fields;
};

class BinaryReader final : public FileReader {
 public:
  BinaryReader(OpenFile file, pb::BinaryFooter footer, std::vector<size_t> kept_indexes)
      : file_(std::move(file)),
        footer_(std::move(footer)),
        is_dropped_field_(find_dropped_fields(footer_.schema(), file_.manifest.schema())),
        decoder_(std::max(footer_.version(), 1U),
                 {.includes_fields = file_.options.includes_fields || !is_dropped_field_.empty()},
                 std::move(kept_indexes), count_labels(footer_.schema())) {
    if (file_.options.includes_fields)
      field_indexes_ = map_stored_fields(footer_.schema(), file_.manifest.schema());
  }

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    const uint64_t end_row = get_row(end);
    for (uint64_t row = get_row(begin); row < end_row;) {
      if (row < block_first_row_ || row >= block_end_row_)
        RETURN_IF_ERROR(load_block(row, end_row));
      ASSIGN_OR_RETURN(
          const uint64_t row_count,
          deliver_rows(row - block_first_row_, std::min(end_row, block_end_row_) - block_first_row_,
                       bad_row_budget, callback));
      row += row_count;
    }
    return {};
  }

  Status prefetch_ranges(std::span<const PositionRange> ranges) override {
    for (const PositionRange& range : ranges) {
      const int last_index = find_extent(footer_.pages(), get_row(range.end));
      for (int index = find_extent(footer_.pages(), get_row(range.begin)); index <= last_index;
           ++index) {
        prefetch_extents(footer_.pages().extents(index), footer_.pages().extents(index));
      }
    }
    for (const PositionRange& range : ranges) {
      const uint64_t end_row = get_row(range.end);
      for (uint64_t row = get_row(range.begin); row < end_row; row = get_end_row(page_)) {
        RETURN_IF_ERROR(load_page(row));
        prefetch_extents(page_.extents(find_extent(page_, row)),
                         page_.extents(find_extent(page_, end_row - 1)));
      }
    }
    return {};
  }

  Result<std::vector<StoredRange>> list_stored_ranges() override {
    const uint64_t row_count = get_end_row(footer_.pages());
    std::vector<StoredRange> ranges;
    for (uint64_t row = 0; row < row_count;) {
      RETURN_IF_ERROR(load_page(row));
      for (const pb::BinaryExtent& block : page_.extents()) {
        ranges.push_back({{get_part_offset(file_.position_count, row, row_count),
                           get_part_offset(file_.position_count, block.end_row(), row_count)},
                          block.byte_count()});
        row = block.end_row();
      }
    }
    return ranges;
  }

 private:
  uint64_t get_row(uint64_t position) const {
    return find_first_item(file_.position_count, position, get_end_row(footer_.pages()));
  }

  void prefetch_extents(const pb::BinaryExtent& first, const pb::BinaryExtent& last) {
    file_.source->prefetch_ranges({{first.offset(), last.offset() + last.byte_count()}});
  }

  std::string get_source_location() const {
    return footer_.source_location().empty() ? file_.get_redacted_location()
                                             : footer_.source_location();
  }

  // Returns the row count if there is none. Only LIBSVM can have that key.
  size_t find_row_with_reserved_key(const ExampleBatch& batch) const {
    if (!file_.manifest.schema().reserves_intercept_key() ||
        footer_.schema().format() != pb::FORMAT_LIBSVM || batch.keys.empty()) {
      return batch.get_row_count();
    }
    const uint32_t key_index = std::ranges::find(batch.keys, UINT64_MAX) - batch.keys.begin();
    return std::ranges::upper_bound(batch.row_offsets, key_index) - batch.row_offsets.begin() - 1;
  }

  Status remove_dropped_fields(ExampleBatch& batch) {
    if (is_dropped_field_.empty() || batch.get_row_count() == 0) return {};
    if (batch.fields.size() != batch.keys.size()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "{} has a feature that the model has dropped, and no field indexes; convert "
          "it again with `spotps convert --model`",
          file_.get_redacted_location());
    }
    filtered_ = {};
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      for (size_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
        const uint32_t field_index = batch.fields[index];
        if (field_index < is_dropped_field_.size() && is_dropped_field_[field_index]) continue;
        filtered_.keys.push_back(batch.keys[index]);
        if (!batch.values.empty()) filtered_.values.push_back(batch.values[index]);
        if (file_.options.includes_fields) filtered_.fields.push_back(field_index);
      }
      filtered_.row_offsets.push_back(filtered_.keys.size());
    }
    batch.row_offsets = filtered_.row_offsets;
    batch.keys = filtered_.keys;
    batch.values = filtered_.values;
    batch.fields = filtered_.fields;
    return {};
  }

  void renumber_fields(ExampleBatch& batch) {
    if (field_indexes_.empty()) return;
    fields_.clear();
    for (const uint32_t index : batch.fields)
      fields_.push_back(index < field_indexes_.size() ? field_indexes_[index] : index);
    batch.fields = fields_;
  }

  // Fills labels_ and all_labels_ up to the first row with an invalid label, and returns that
  // label.
  std::optional<float> convert_labels(const ExampleBatch& batch) {
    const pb::LabelType label_type = file_.manifest.label_type();
    std::optional<float> invalid_label;
    all_labels_.clear();
    for (const float number : batch.all_labels) {
      const std::optional<float> label =
          std::isnan(number) ? number : convert_label(number, label_type);
      if (!label) {
        invalid_label = number;
        break;
      }
      all_labels_.push_back(*label);
    }
    labels_.clear();
    for (const float number :
         batch.labels.first(invalid_label ? all_labels_.size() / batch.get_label_count()
                                          : batch.get_row_count())) {
      const std::optional<float> label = convert_label(number, label_type);
      if (!label) return number;
      labels_.push_back(*label);
    }
    return invalid_label;
  }

  // Delivers the rows from begin to end, or to the first with an invalid label or key, a bad row.
  // Returns their number. begin and end count from the start of the loaded block.
  Result<uint64_t> deliver_rows(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                                BatchCallback callback) {
    const uint64_t stored_count = decoder_.get_header().row_count;
    ExampleBatch batch =
        decoder_.get_rows(std::min(begin, stored_count), std::min(end, stored_count));
    const std::optional<float> invalid_label = convert_labels(batch);
    const size_t reserved_row = find_row_with_reserved_key(batch);
    if (reserved_row < labels_.size()) {
      labels_.resize(reserved_row);
      if (bad_row_budget == 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{}: row {} has feature index {}, which is reserved for the intercept "
                          "(raise --max-bad-rows to skip malformed rows)",
                          get_source_location(), block_first_row_ + begin + reserved_row + 1,
                          UINT64_MAX);
      }
    }
    if (labels_.size() < batch.labels.size()) {
      end = begin + labels_.size() + 1;
      if (bad_row_budget == 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{}: row {} has label {}; expected 0, 1 or -1 (raise --max-bad-rows to "
                          "skip malformed rows)",
                          get_source_location(), block_first_row_ + end, invalid_label.value_or(0));
      }
      batch = decoder_.get_rows(begin, end - 1);
    }
    batch.bad_row_count = end - begin - batch.get_row_count();
    if (batch.bad_row_count > bad_row_budget) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: row {} is malformed (raise --max-bad-rows to skip malformed rows)",
                        get_source_location(),
                        block_first_row_ + std::max(begin, stored_count) + 1);
    }
    bad_row_budget -= batch.bad_row_count;
    batch.labels = labels_;
    const bool has_all_labels = file_.manifest.label_type() != pb::LABEL_IGNORED;
    batch.all_labels = std::span(all_labels_).first(has_all_labels ? batch.all_labels.size() : 0);
    RETURN_IF_ERROR(remove_dropped_fields(batch));
    renumber_fields(batch);
    RETURN_IF_ERROR(callback(batch));
    return end - begin;
  }

  Status load_page(uint64_t row) {
    if (row >= page_.first_row() && row < get_end_row(page_)) return {};
    const int page_index = find_extent(footer_.pages(), row);
    const pb::BinaryExtent& extent = footer_.pages().extents(page_index);
    ASSIGN_OR_RETURN(const auto record,
                     read_bytes(*file_.source, extent.offset(), extent.byte_count()));
    if (parse_record(record, page_) && is_valid_index(page_, file_.entry) &&
        page_.first_row() == get_first_row(footer_.pages(), page_index) &&
        get_end_row(page_) == extent.end_row()) {
      return {};
    }
    page_.Clear();
    return make_corruption_error(file_.entry, "index page", extent.offset());
  }

  // Also reads the following blocks of the page, as far as end_row needs them.
  Status fill_buffer(const pb::BinaryExtent& extent, uint64_t end_row) {
    const pb::BinaryExtent& last_extent = page_.extents(find_extent(page_, end_row - 1));
    prefetch_extents(extent, last_extent);
    const uint64_t needed_size = last_extent.offset() + last_extent.byte_count() - extent.offset();
    buffer_.resize(std::max<uint64_t>(
        extent.byte_count(), std::min(needed_size, file_.source->get_preferred_read_size())));
    buffer_offset_ = extent.offset();
    return file_.source->read_at(buffer_offset_, buffer_);
  }

  Status load_block(uint64_t row, uint64_t end_row) {
    RETURN_IF_ERROR(load_page(row));
    const int block_index = find_extent(page_, row);
    const pb::BinaryExtent& extent = page_.extents(block_index);
    if (extent.offset() < buffer_offset_ ||
        extent.offset() + extent.byte_count() > buffer_offset_ + buffer_.size()) {
      RETURN_IF_ERROR(fill_buffer(extent, end_row));
    }
    block_first_row_ = get_first_row(page_, block_index);
    block_end_row_ = extent.end_row();
    const std::optional<std::string_view> payload = get_record_payload(
        std::string_view(buffer_).substr(extent.offset() - buffer_offset_, extent.byte_count()));
    const BlockHeader& header = decoder_.get_header();
    if (payload && decoder_.decode_block(*payload) &&
        uint64_t{header.row_count} + header.bad_row_count == block_end_row_ - block_first_row_) {
      return {};
    }
    return make_corruption_error(file_.entry, "block", extent.offset());
  }

  const OpenFile file_;
  pb::BinaryFooter footer_;
  const std::vector<bool> is_dropped_field_;  // From find_dropped_fields.
  pb::BinaryIndex page_;
  std::string buffer_;
  uint64_t buffer_offset_ = 0;
  BlockDecoder decoder_;
  uint64_t block_first_row_ = 0;
  uint64_t block_end_row_ = 0;
  std::vector<float> labels_;
  std::vector<float> all_labels_;
  std::vector<uint32_t> field_indexes_;  // From map_stored_fields.
  std::vector<uint32_t> fields_;
  FilteredFeatures filtered_;
};

}  // namespace

Result<pb::BinaryFooter> read_binary_footer(const pb::InputFile& file,
                                            object_store::ByteSource& source) {
  if (file.byte_count() < kBinaryHeaderSize + kBinaryTrailerSize) {
    return make_corruption_error(file, "header", 0);
  }
  RETURN_IF_ERROR(check_format_version(file, source));
  return read_footer(file, source);
}

uint64_t get_end_row(const pb::BinaryIndex& index) {
  return get_first_row(index, index.extents_size());
}

Result<std::unique_ptr<FileReader>> open_binary_reader(OpenFile file) {
  ASSIGN_OR_RETURN(pb::BinaryFooter footer, read_footer(file.entry, *file.source));
  if (file.manifest.label_type() != pb::LABEL_IGNORED) {
    if (const Status status = check_same_labels(file.manifest.schema(), footer.schema());
        !status.ok()) {
      return make_error(status.code(), "{}: {}", file.get_redacted_location(), status.message());
    }
  }
  Result<std::vector<size_t>> kept_indexes =
      find_stored_columns(file.manifest.schema(), footer.schema());
  if (!kept_indexes.ok()) {
    return make_error(kept_indexes.status().code(), "{}: {}",
                      object_store::redact_location(file.entry.location()),
                      kept_indexes.status().message());
  }
  return std::make_unique<BinaryReader>(std::move(file), std::move(footer),
                                        *std::move(kept_indexes));
}

}  // namespace spotps::data
