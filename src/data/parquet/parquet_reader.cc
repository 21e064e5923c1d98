#include "data/parquet/parquet_reader.h"

#include "data/features/kept_cells.h"
#include "data/parquet/column_features.h"
#include "data/parquet/hive_partitions.h"
#include "data/parquet/parquet_table.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// As many as the longest text row can have.
constexpr size_t kMaxRowFeatureCount = 8 << 20;

class ParquetReader final : public FileReader {
 public:
  explicit ParquetReader(OpenFile file)
      : file_(std::move(file)),
        encoder_(file_.manifest.schema(), make_columns(file_.manifest.schema(), file_.layout),
                 file_.manifest.label_type()),
        builder_(file_.options) {}

  Status open_table() {
    ASSIGN_OR_RETURN(table_, ParquetTable::open(file_.entry, *file_.source));
    const std::vector<ParquetColumn>& stored_columns = table_->get_columns();
    const std::vector<uint32_t> duration_units =
        std::ranges::any_of(encoder_.get_columns(), &Column::duration_unit_ns)
            ? table_->list_duration_units()
            : std::vector<uint32_t>(stored_columns.size());
    std::vector<int> indexes;
    for (size_t index = 0; index < encoder_.get_columns().size(); ++index) {
      const Column& column = encoder_.get_columns()[index];
      if (column.type == ColumnType::kIgnored) continue;
      if (index >= stored_columns.size()) {
        RETURN_IF_ERROR(add_partition_column(index));
        continue;
      }
      const ParquetColumn& stored = stored_columns[index];
      if (!stored.unsupported_type.empty() || (stored.is_list && !column.is_feature())) {
        return make_error(ErrorCode::kInvalidArgument, "{}: column {} is a {}",
                          file_.get_redacted_location(), quote_text(column.name),
                          stored.unsupported_type.empty()
                              ? "list; expected one number in each row"
                              : stored.unsupported_type +
                                    ", which is not supported; name it in --ignore-columns");
      }
      has_lists_ |= stored.is_list || column.is_list;
      indexes.push_back(index);
      columns_.emplace_back(encoder_, index, stored, duration_units[index]);
    }
    ASSIGN_OR_RETURN(kept_indexes_, find_kept_columns(file_.manifest.schema(), file_.layout));
    for (const size_t index : kept_indexes_) {
      if (index >= stored_columns.size()) continue;
      const ParquetColumn& stored = stored_columns[index];
      if (stored.is_list || !stored.unsupported_type.empty()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{}: column {} is a {}; expected one value in each row for "
                          "--keep-columns or --slice-by",
                          file_.get_redacted_location(), quote_text(stored.name),
                          stored.is_list ? "list" : stored.unsupported_type);
      }
      indexes.push_back(index);
    }
    table_->select_columns(std::move(indexes));
    return {};
  }

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    const uint64_t end_row = get_row(end);
    for (uint64_t row = get_row(begin); row < end_row; row = step_.end) {
      if (row < step_.begin || row >= step_.end)
        RETURN_IF_ERROR(table_->explain_error(decode_step(row)));
      RETURN_IF_ERROR(add_rows({row, std::min(end_row, step_.end)}, bad_row_budget, callback));
    }
    return builder_.flush(callback);
  }

  Status prefetch_ranges(std::span<const PositionRange> ranges) override {
    std::vector<PositionRange> rows;
    for (const auto [begin, end] : ranges) rows.push_back({get_row(begin), get_row(end)});
    return table_->explain_error(table_->prefetch_rows(rows));
  }

  Result<std::vector<StoredRange>> list_stored_ranges() override {
    std::vector<StoredRange> ranges;
    if (!has_lists_) return ranges;
    const uint64_t count = std::max(file_.entry.segment_count(), 1U);
    for (uint64_t index = 0; index < count; ++index) {
      ASSIGN_OR_RETURN(const uint64_t byte_count,
                       table_->sum_chunk_sizes(
                           {find_segment_row(index, count), find_segment_row(index + 1, count)}));
      ranges.push_back({{get_part_offset(file_.position_count, index, count),
                         get_part_offset(file_.position_count, index + 1, count)},
                        byte_count});
    }
    return ranges;
  }

  SeekHint get_seek_hint(uint64_t position) const override {
    return table_->get_seek_hint(get_row(position));
  }

  void set_seek_hint(const SeekHint& hint) override { table_->set_seek_hint(hint); }

 private:
  struct PartitionColumn {
    size_t column_index;
    std::vector<Feature> features;
  };

  // See InputFile.segment_count.
  uint64_t get_row(uint64_t position) const {
    if (position == file_.position_count) return table_->get_row_count();
    const uint64_t count = std::max(file_.entry.segment_count(), 1U);
    const uint64_t index = find_part_index(file_.position_count, position, count);
    const uint64_t begin = get_part_offset(file_.position_count, index, count);
    const uint64_t end = get_part_offset(file_.position_count, index + 1, count);
    const uint64_t first_row = find_segment_row(index, count);
    return first_row + find_first_item(end - begin, position - begin,
                                       find_segment_row(index + 1, count) - first_row);
  }

  uint64_t find_segment_row(uint64_t index, uint64_t segment_count) const {
    const uint64_t row = get_part_offset(table_->get_row_count(), index, segment_count);
    const auto group = std::ranges::lower_bound(table_->get_group_offsets(), row);
    return *group == row || *group - row <= row - group[-1] ? *group : group[-1];
  }

  Status add_partition_column(size_t index) {
    const Column& column = encoder_.get_columns()[index];
    std::string value =
        find_partition_value(file_.entry.location(), column.name, encoder_.get_reading_version());
    if (column.ignores_partition_zeros) value = std::string(remove_leading_zeros(value));
    partition_columns_.push_back({index, {}});
    const Status status = encoder_.encode_cell(index, value, partition_columns_.back().features);
    return status.ok() ? status
                       : make_error(status.code(), "{}: {}", file_.get_redacted_location(),
                                    status.message());
  }

  Status decode_step(uint64_t first_row) {
    const int previous_group_index = table_->get_group_index();
    ASSIGN_OR_RETURN(
        const uint64_t row_count,
        table_->seek_rows(first_row, std::min(first_row + kRowsPerStep, table_->get_row_count())));
    step_ = {first_row, first_row + row_count};
    errors_.clear();
    single_keys_.clear();
    for (size_t index = 0; index < columns_.size(); ++index) {
      if (table_->get_group_index() != previous_group_index) columns_[index].clear_dictionary();
      RETURN_IF_ERROR(columns_[index].read_rows(table_->get_cursors()[index], row_count, errors_));
      single_keys_.push_back(columns_[index].get_single_keys());
    }
    single_key_ends_.assign(columns_.size() + 1, columns_.size());
    for (size_t index = columns_.size(); index-- > 0;) {
      single_key_ends_[index] = single_keys_[index] ? single_key_ends_[index + 1] : index;
    }
    return kept_indexes_.empty() ? Status() : decode_kept_texts(row_count);
  }

  Status decode_kept_texts(size_t row_count) {
    kept_texts_.assign(row_count, "");
    size_t cursor_index = columns_.size();
    const uint32_t version = encoder_.get_reading_version();
    for (const size_t index : kept_indexes_) {
      if (index < table_->get_columns().size()) {
        ColumnCursor& cursor = table_->get_cursors()[cursor_index++];
        RETURN_IF_ERROR(cursor.read_rows(row_count, [&](size_t row, size_t value_index) {
          append_kept_cell(cursor.get_chunk().get_value(value_index, version), kept_texts_[row]);
        }));
      } else {
        const std::string value = find_partition_value(file_.entry.location(),
                                                       encoder_.get_columns()[index].name, version);
        for (std::string& text : kept_texts_) append_kept_cell(std::string_view(value), text);
      }
      for (std::string& text : kept_texts_) text += '\t';
    }
    for (std::string& text : kept_texts_) text.pop_back();
    return {};
  }

  Status add_rows(PositionRange rows, uint64_t& bad_row_budget, BatchCallback callback) {
    for (size_t row = rows.begin - step_.begin; row < rows.end - step_.begin; ++row) {
      if (builder_.is_full()) RETURN_IF_ERROR(builder_.flush(callback));
      const Status status = errors_.contains(row) ? errors_[row] : add_row(row);
      if (status.ok() && !kept_texts_.empty()) builder_.add_kept_text(kept_texts_[row]);
      if (status.ok()) continue;
      if (bad_row_budget == 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{}: row {}: {} (raise --max-bad-rows to skip malformed rows)",
                          file_.get_redacted_location(), step_.begin + row + 1, status.message());
      }
      --bad_row_budget;
      builder_.discard_row();
      RETURN_IF_ERROR(builder_.flush(callback, 1));
    }
    return {};
  }

  Status add_row(size_t row) {
    const size_t first_key_index = builder_.get_key_count();
    encoder_.start_row();
    for (size_t index = 0; index < columns_.size();) {
      const ColumnFeatures& column = columns_[index];
      if (single_keys_[index] == nullptr) {
        encoder_.add_features(column.get_column_index(), column.get_features(row), builder_);
        ++index;
      } else if (builder_.includes_fields()) {
        if (const uint64_t key = single_keys_[index++][row]; key != ColumnFeatures::kNoKey)
          builder_.add_feature(key);
        builder_.assign_field(encoder_.get_columns()[column.get_column_index()].field_index);
      } else {
        index = add_single_keys(index, row);
      }
    }
    for (const PartitionColumn& column : partition_columns_) {
      encoder_.add_features(column.column_index, column.features, builder_);
    }
    const size_t feature_count = builder_.get_key_count() - first_key_index;
    if (feature_count <= kMaxRowFeatureCount) return encoder_.finish_row(builder_);
    return make_error(ErrorCode::kInvalidArgument, "found {} features; expected at most {}",
                      feature_count, kMaxRowFeatureCount);
  }

  // Adds the consecutive columns with single keys from first_index, and returns the next index.
  size_t add_single_keys(size_t first_index, size_t row) {
    uint64_t* next_key = builder_.reserve_keys(columns_.size());
    const size_t end_index = single_key_ends_[first_index];
#pragma GCC unroll 8
    for (const uint64_t* keys : std::span(single_keys_).first(end_index).subspan(first_index)) {
      // Without a branch, because nulls are unpredictable.
      const uint64_t key = *next_key = keys[row];
      next_key += key != ColumnFeatures::kNoKey;
    }
    builder_.commit_keys_through(next_key);
    return end_index;
  }

  const OpenFile file_;
  std::unique_ptr<ParquetTable> table_;
  FeatureEncoder encoder_;
  BatchBuilder builder_;
  std::vector<ColumnFeatures> columns_;  // Parallel to the table's first cursors.
  std::vector<size_t> kept_indexes_;     // Each that is stored has a further cursor.
  std::vector<PartitionColumn> partition_columns_;
  bool has_lists_ = false;

  // The rows that columns_ hold.
  PositionRange step_;
  RowErrors errors_;
  std::vector<std::string> kept_texts_;
  std::vector<const uint64_t*> single_keys_;  // Of each column.
  std::vector<size_t> single_key_ends_;       // From each column, the first without single keys.
};

}  // namespace

Result<std::unique_ptr<FileReader>> open_parquet_reader(OpenFile file) {
  auto reader = std::make_unique<ParquetReader>(std::move(file));
  RETURN_IF_ERROR(reader->open_table());
  return reader;
}

}  // namespace spotps::data
