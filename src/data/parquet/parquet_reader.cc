#include "data/parquet/parquet_reader.h"

#include "data/parquet/column_features.h"
#include "data/parquet/hive_partitions.h"
#include "data/parquet/parquet_table.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// The features of this many rows stay in the L2 cache until they are transposed.
constexpr uint64_t kRowsPerStep = 256;

// As many as the longest text row can have.
constexpr size_t kMaxRowFeatureCount = 8 << 20;

class ParquetReader final : public FileReader {
 public:
  ParquetReader(const pb::Manifest& manifest, const pb::InputFile& file,
                std::unique_ptr<ParquetTable> table, ReaderOptions options)
      : file_(file),
        positions_per_row_(manifest.positions_per_binary_row()),
        table_(std::move(table)),
        encoder_(manifest.schema(),
                 make_columns(manifest.schema(), manifest.layouts(file.layout_index())),
                 manifest.label_type()),
        builder_(options) {}

  Status select_columns() {
    const std::vector<ParquetColumn>& stored_columns = table_->get_columns();
    std::vector<int> indexes;
    for (size_t index = 0; index < encoder_.get_columns().size(); ++index) {
      const Column& column = encoder_.get_columns()[index];
      if (column.type == ColumnType::kIgnored) continue;
      if (index >= stored_columns.size()) {
        RETURN_IF_ERROR(add_partition_column(index));
        continue;
      }
      const ParquetColumn& stored = stored_columns[index];
      if (stored.is_map || (stored.is_list && !column.is_feature())) {
        return make_error(ErrorCode::kInvalidArgument, "{}: column {} is a {}", get_location(),
                          quote_text(column.name),
                          stored.is_map ? "map, which is not supported; name it in --ignore-columns"
                                        : "list; expected one number in each row");
      }
      indexes.push_back(index);
      columns_.emplace_back(encoder_, index, stored.is_list);
    }
    table_->select_columns(std::move(indexes));
    return {};
  }

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    for (uint64_t row = get_row(begin), group_end_row = row; row < get_row(end);) {
      if (row == group_end_row) {
        ASSIGN_OR_RETURN(const uint64_t group_row_count, seek_rows(row, get_row(end)));
        group_end_row += group_row_count;
      }
      const uint64_t row_count = std::min(kRowsPerStep, group_end_row - row);
      RETURN_IF_ERROR(read_rows(row, row_count, bad_row_budget, callback));
      row += row_count;
    }
    return builder_.flush(callback);
  }

  void prefetch_range(uint64_t begin, uint64_t end) override {
    table_->announce_rows(get_row(begin), get_row(end));
  }

 private:
  struct PartitionColumn {
    size_t column_index;
    std::vector<Feature> features;
  };

  uint64_t get_row(uint64_t position) const {
    return std::min((position + positions_per_row_ - 1) / positions_per_row_,
                    table_->get_row_count());
  }

  std::string get_location() const { return object_store::redact_location(file_.location()); }

  Status add_partition_column(size_t index) {
    const std::string value =
        find_partition_value(file_.location(), encoder_.get_columns()[index].name);
    partition_columns_.push_back({index, {}});
    const Status status = encoder_.encode_cell(index, value, partition_columns_.back().features);
    return status.ok() ? status
                       : make_error(status.code(), "{}: {}", get_location(), status.message());
  }

  Result<uint64_t> seek_rows(uint64_t begin_row, uint64_t end_row) {
    const int previous_group_index = table_->get_group_index();
    const Result<uint64_t> row_count = table_->seek_rows(begin_row, end_row);
    if (!row_count.ok()) return table_->explain_error(row_count.status());
    if (table_->get_group_index() != previous_group_index) {
      for (ColumnFeatures& column : columns_) column.clear_dictionary();
    }
    return *row_count;
  }

  Status read_rows(uint64_t first_row, uint64_t row_count, uint64_t& bad_row_budget,
                   BatchCallback callback) {
    RowErrors errors;
    for (size_t index = 0; index < columns_.size(); ++index) {
      RETURN_IF_ERROR(table_->explain_error(
          columns_[index].read_rows(table_->get_cursors()[index], row_count, errors)));
    }
    for (size_t row = 0; row < row_count; ++row) {
      if (builder_.is_full()) RETURN_IF_ERROR(builder_.flush(callback));
      const Status status = errors.contains(row) ? errors[row] : add_row(row);
      if (status.ok()) continue;
      if (bad_row_budget == 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{}: row {}: {} (raise --max-bad-rows to skip malformed rows)",
                          get_location(), first_row + row + 1, status.message());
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
    for (const ColumnFeatures& column : columns_) {
      if (!column.has_single_keys()) {
        encoder_.add_features(column.get_column_index(), column.get_features(row), builder_);
        continue;
      }
      // Without a branch, because nulls are unpredictable.
      const uint64_t key = *builder_.reserve_keys(1) = column.get_key(row);
      builder_.commit_keys(key != ColumnFeatures::kNoKey);
      builder_.assign_field(encoder_.get_columns()[column.get_column_index()].field_index);
    }
    for (const PartitionColumn& column : partition_columns_) {
      encoder_.add_features(column.column_index, column.features, builder_);
    }
    const size_t feature_count = builder_.get_key_count() - first_key_index;
    if (feature_count <= kMaxRowFeatureCount) return encoder_.finish_row(builder_);
    return make_error(ErrorCode::kInvalidArgument, "found {} features; expected at most {}",
                      feature_count, kMaxRowFeatureCount);
  }

  const pb::InputFile& file_;
  uint64_t positions_per_row_;
  std::unique_ptr<ParquetTable> table_;
  FeatureEncoder encoder_;
  BatchBuilder builder_;
  std::vector<ColumnFeatures> columns_;  // Parallel to the table's cursors.
  std::vector<PartitionColumn> partition_columns_;
};

}  // namespace

Result<std::unique_ptr<FileReader>> open_parquet_reader(const pb::Manifest& manifest,
                                                        const pb::InputFile& file,
                                                        ReaderOptions options) {
  ASSIGN_OR_RETURN(auto table, ParquetTable::open(file));
  auto reader = std::make_unique<ParquetReader>(manifest, file, std::move(table), options);
  RETURN_IF_ERROR(reader->select_columns());
  return reader;
}

}  // namespace spotps::data
