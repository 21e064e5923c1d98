#include "data/text/compressed_reader.h"

#include <spdlog/spdlog.h>

#include <optional>
#include <utility>

#include "data/binary/binary_reader.h"
#include "data/stored_batch.h"
#include "data/text/chunk_stream.h"
#include "data/text/seek_point.h"
#include "data/text/text_header.h"

namespace spotps::data {
namespace {

constexpr uint64_t kEndOfFile = UINT64_MAX;  // As a row index.
// Part of the manifest's format; see InputFile.estimated_row_count.
constexpr uint64_t kTailDivisor = 20;

// The positions of the result are the file's rows.
Result<std::unique_ptr<FileReader>> open_seekable_copy(const OpenFile& file) {
  const pb::InputFile& copy = file.entry.seekable_copy();
  ASSIGN_OR_RETURN(auto source, open_input_file(copy, file.buffer));
  prefetch_file_header(copy, *source);
  return open_binary_reader({.manifest = file.manifest,
                             .entry = copy,
                             .layout = {},
                             .position_count = copy.end_position(),
                             .source = std::move(source),
                             .options = file.options});
}

// Row indexes count the bad rows too.
class CompressedReader final : public FileReader {
 public:
  explicit CompressedReader(OpenFile file)
      : file_(std::move(file)),
        delimiter_(make_row_delimiter(file_.manifest.schema(), file_.get_text_header())),
        decoder_(file_.manifest.schema(), file_.layout, file_.manifest.label_type(), delimiter_,
                 file_.options) {
    if (file_.entry.seekable_copy().end_position() == 0) return;
    row_count_ = file_.entry.seekable_copy().end_position();
    Result<std::unique_ptr<FileReader>> copy = open_seekable_copy(file_);
    if (copy.ok()) {
      copy_ = *std::move(copy);
    } else {
      abandon_copy(copy.status());
    }
  }

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    ASSIGN_OR_RETURN(uint64_t row, find_row(begin));
    ASSIGN_OR_RETURN(const uint64_t end_row, find_row(end));
    if (copy_) RETURN_IF_ERROR(read_copied_rows(row, end_row, bad_row_budget, callback));
    if (copy_) return {};
    // Even an empty range positions the stream, so that a caller can wait for its bytes.
    if (!pass_.stream) RETURN_IF_ERROR(find_batch(row).status());
    while (row < end_row) {
      ASSIGN_OR_RETURN(const DecodedBatch* decoded, find_batch(row));
      if (decoded == nullptr) break;
      const uint64_t next_row = std::min(end_row, decoded->rows.end);
      const ExampleBatch batch = decoded->batch.get_rows(
          row - decoded->rows.begin, next_row - decoded->rows.begin, row_offsets_);
      if (batch.bad_row_count > bad_row_budget) {
        return describe_bad_row(row, decoded->earlier_bad_row_count + bad_row_budget);
      }
      bad_row_budget -= batch.bad_row_count;
      RETURN_IF_ERROR(callback(batch));
      row = next_row;
    }
    return {};
  }

  Status prefetch_ranges(std::span<const PositionRange> ranges) override {
    if (ranges.empty()) return {};
    if (file_.entry.estimated_row_count() > 0) {
      prefetch_end_ =
          get_part_offset(file_.entry.byte_count(), ranges.back().end, file_.position_count);
      prefetch_end_ += prefetch_end_ / kTailDivisor;
    }
    if (copy_) {
      std::vector<PositionRange> row_ranges;
      for (const PositionRange& range : ranges) {
        ASSIGN_OR_RETURN(const uint64_t row, find_row(range.begin));
        ASSIGN_OR_RETURN(const uint64_t end_row, find_row(range.end));
        row_ranges.push_back(clamp_to_copy({row, end_row}));
      }
      if (const Status status = copy_->prefetch_ranges(row_ranges); !status.ok())
        abandon_copy(status);
    }
    if (copy_) return {};
    uint64_t first_row = 0;
    if (hinted_point_) {
      ASSIGN_OR_RETURN(first_row, find_row(ranges.front().begin));
    }
    prefetch_from(find_point(first_row));
    return {};
  }

  SeekHint get_seek_hint(uint64_t /*position*/) const override { return pass_.seek_hint; }

  // A file whose rows are counted is small, and needs no point.
  void set_seek_hint(const SeekHint& hint) override {
    if (file_.entry.estimated_row_count() > 0) hinted_point_ = decode_seek_point(file_.entry, hint);
  }

 private:
  struct DecodedBatch {
    StoredBatch batch;
    PositionRange rows;
    uint64_t earlier_bad_row_count;
  };

  // One pass over the file.
  struct Pass {
    std::unique_ptr<ChunkStream> stream;
    bool is_finished = false;
    uint64_t row_count = 0;
    uint64_t bad_row_count = 0;
    uint64_t byte_count = 0;            // Of all decoded batches.
    std::vector<DecodedBatch> batches;  // The latest ones.
    SeekHint seek_hint = {};            // The last point that this pass has recorded.
    uint64_t text_size = 0;             // Decoded since that point.
    std::chrono::steady_clock::duration read_time{0};  // Of that text.
  };

  PositionRange clamp_to_copy(PositionRange rows) const {
    const uint64_t row_count = file_.entry.seekable_copy().end_position();
    return {std::min(rows.begin, row_count), std::min(rows.end, row_count)};
  }

  // Advances row past the rows that callback has received. Returns only the errors of callback:
  // after one of the copy, the stream supplies the remaining rows.
  Status read_copied_rows(uint64_t& row, uint64_t end_row, uint64_t& bad_row_budget,
                          BatchCallback callback) {
    const auto [begin, end] = clamp_to_copy({row, end_row});
    Status callback_status;
    const Status status =
        copy_->read_range(begin, end, bad_row_budget, [&](const ExampleBatch& batch) {
          row += batch.get_row_count() + batch.bad_row_count;
          return callback_status = callback(batch);
        });
    if (!status.ok() && callback_status.ok()) abandon_copy(status);
    return callback_status;
  }

  void abandon_copy(const Status& error) {
    copy_.reset();
    if (error.code() == ErrorCode::kAborted) return;  // The stream's reads are cancelled too.
    spdlog::warn("decoding {} from its start, because its copy in --output is unusable: {}",
                 file_.get_redacted_location(), error.message());
  }

  Result<uint64_t> find_row(uint64_t position) {
    const uint64_t position_count = file_.position_count;
    if (position == 0) return 0;
    if (position == position_count) return kEndOfFile;
    if (const uint64_t estimate = file_.entry.estimated_row_count(); estimate > 0) {
      const uint64_t tail_length = position_count / kTailDivisor;
      const uint64_t distance = position_count - position;
      __uint128_t offset = position;
      if (distance < tail_length) {
        offset =
            position_count - 2 * tail_length + __uint128_t{tail_length} * tail_length / distance;
      }
      return static_cast<uint64_t>(
          std::min<__uint128_t>(offset * estimate / position_count, kEndOfFile - 1));
    }
    if (!row_count_) {
      if (!pass_.stream) RETURN_IF_ERROR(start_pass(0));
      while (!pass_.is_finished) RETURN_IF_ERROR(decode_chunk(UINT64_MAX));
      row_count_ = pass_.row_count;
    }
    return get_part_offset(*row_count_, position, position_count);
  }

  // Returns null if the file ends before row.
  Result<const DecodedBatch*> find_batch(uint64_t row) {
    const uint64_t first_row =
        pass_.batches.empty() ? pass_.row_count : pass_.batches[0].rows.begin;
    if (!pass_.stream || row < first_row) RETURN_IF_ERROR(start_pass(row));
    while (row >= pass_.row_count) {
      if (pass_.is_finished) return static_cast<const DecodedBatch*>(nullptr);
      RETURN_IF_ERROR(decode_chunk(UINT64_MAX));
    }
    return &*std::ranges::partition_point(
        pass_.batches, [&](const DecodedBatch& decoded) { return decoded.rows.end <= row; });
  }

  // Decodes the batch of row again, as far as the file's bad row that follows skipped_count others.
  Status describe_bad_row(uint64_t row, uint64_t skipped_count) {
    RETURN_IF_ERROR(start_pass(row));
    while (true) {
      SPOTPS_CHECK(!pass_.is_finished);
      RETURN_IF_ERROR(decode_chunk(skipped_count - pass_.bad_row_count));
    }
  }

  // Returns the point from which a pass reaches row, or null for the file's start.
  const pb::SeekPoint* find_point(uint64_t row) const {
    return hinted_point_ && hinted_point_->row_index() <= row ? &*hinted_point_ : nullptr;
  }

  void prefetch_from(const pb::SeekPoint* point) {
    const uint64_t offset = point != nullptr ? point->stream().stored_offset() : 0;
    // prefetch_end_ is an estimate, which is too low where rows are longer than the mean.
    if (offset > prefetch_end_) prefetch_end_ = UINT64_MAX;
    file_.source->prefetch_ranges({{offset, prefetch_end_}});
  }

  Status start_pass(uint64_t row) {
    const pb::SeekPoint* point = find_point(row);
    prefetch_from(point);
    pass_ = {};
    if (point == nullptr) {
      ASSIGN_OR_RETURN(pass_.stream, ChunkStream::open(file_.entry, *file_.source,
                                                       file_.entry.data_offset(), delimiter_));
      return {};
    }
    pass_.row_count = point->row_index();
    pass_.bad_row_count = point->bad_row_count();
    ASSIGN_OR_RETURN(pass_.stream,
                     ChunkStream::resume(file_.entry, *file_.source, *point, delimiter_));
    return {};
  }

  void record_point() {
    pb::SeekPoint point = pass_.stream->save_point();
    point.set_row_index(pass_.row_count);
    point.set_bad_row_count(pass_.bad_row_count);
    pass_.seek_hint = encode_seek_point(file_.entry, std::move(point));
    pass_.text_size = 0;
    pass_.read_time = {};
  }

  Status decode_chunk(uint64_t bad_row_budget) {
    if (file_.entry.estimated_row_count() > 0 || pass_.byte_count > kMaxRetainedRowBytes) {
      pass_.batches.clear();
    }
    if (pass_.text_size >= kSeekPointInterval ||
        (pass_.read_time >= kMaxSeekPointReadTime && file_.entry.estimated_row_count() > 0)) {
      record_point();
    }
    const auto start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const TextChunk chunk, pass_.stream->read_chunk());
    pass_.read_time += std::chrono::steady_clock::now() - start_time;
    pass_.text_size += chunk.get_text().size();
    pass_.is_finished = chunk.get_text().empty();
    const auto store_batch = [&](const ExampleBatch& batch) {
      const uint64_t first_row = pass_.row_count;
      pass_.row_count += batch.get_row_count() + batch.bad_row_count;
      pass_.batches.push_back(
          {StoredBatch(batch), {first_row, pass_.row_count}, pass_.bad_row_count});
      pass_.bad_row_count += batch.bad_row_count;
      pass_.byte_count += pass_.batches.back().batch.get_byte_count();
      return Status();
    };
    return decoder_.decode_rows(
        chunk.get_text(), bad_row_budget,
        [&](size_t index) { return chunk.locate_row(file_.get_redacted_location(), index); },
        store_batch);
  }

  const OpenFile file_;
  const RowDelimiter delimiter_;
  TextDecoder decoder_;
  std::unique_ptr<FileReader> copy_;
  uint64_t prefetch_end_ = UINT64_MAX;  // Of the stored bytes that the announced ranges need.
  std::optional<pb::SeekPoint> hinted_point_;
  Pass pass_;
  std::optional<uint64_t> row_count_;
  std::vector<uint32_t> row_offsets_;
};

}  // namespace

std::unique_ptr<FileReader> make_compressed_reader(OpenFile file) {
  return std::make_unique<CompressedReader>(std::move(file));
}

}  // namespace spotps::data
