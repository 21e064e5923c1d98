#include "data/text/compressed_reader.h"

#include <optional>
#include <utility>

#include "data/paced_source.h"
#include "data/seek_index.h"
#include "data/standby_decoder.h"
#include "data/stored_batch.h"
#include "data/text/chunk_stream.h"
#include "data/text/text_header.h"

namespace spotps::data {
namespace {

constexpr uint64_t kEndOfFile = UINT64_MAX;  // As a row index.
// Part of the manifest's format; see InputFile.estimated_row_count.
constexpr uint64_t kTailDivisor = 20;
// A pass from a seek point requests this much at a time, once it has used the estimated bytes.
constexpr uint64_t kReadAheadSize = 2 << 20;
constexpr uint64_t kMinPacedFileSize = 32 << 20;
// Of reading time, in time order. The next reader repeats what was read after the last point.
constexpr std::chrono::seconds kFramePointInterval(1);
// Of stored bytes in a paced pass. Unlike those of gzip, zstd's points hold no decoder state.
constexpr uint64_t kZstdPointDistance = 1 << 20;

RowDelimiter make_file_delimiter(const OpenFile& file) {
  return make_row_delimiter(
      file.manifest.schema(),
      {.has_multiline_rows = file.entry.has_multiline_rows(), .layout = file.layout});
}

// Row indexes count the bad rows too.
class CompressedReader final : public FileReader {
 public:
  explicit CompressedReader(OpenFile file)
      : file_(std::move(file)),
        file_hash_(hash_file(file_.entry)),
        delimiter_(make_file_delimiter(file_)),
        decoder_(file_.manifest.schema(), file_.layout, file_.manifest.label_type(), delimiter_,
                 file_.options) {}

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    ASSIGN_OR_RETURN(uint64_t row, find_row(begin));
    ASSIGN_OR_RETURN(const uint64_t end_row, find_row(end));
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
    const uint64_t size = file_.entry.byte_count();
    const uint64_t row_count = file_.entry.estimated_row_count();
    if (row_count > 0) byte_ranges_.clear();
    for (const PositionRange& range : ranges.first(row_count > 0 ? ranges.size() : 0)) {
      object_store::ByteRange bytes = {0, get_part_offset(size, range.end, file_.position_count)};
      ASSIGN_OR_RETURN(const uint64_t row, find_row(range.begin));
      if (const SeekIndex::Point point = find_point(row);
          point && point->stream().stored_offset() > 0) {
        ASSIGN_OR_RETURN(const uint64_t end_row, find_row(range.end));
        bytes.begin = point->stream().stored_offset();
        bytes.end =
            bytes.begin +
            get_part_offset(size, std::min(end_row - point->row_index(), row_count), row_count);
      }
      bytes.end += (bytes.end - bytes.begin) / kTailDivisor;
      if (byte_ranges_.empty() || bytes.begin > byte_ranges_.back().end + kReadAheadSize)
        byte_ranges_.push_back(bytes);
      byte_ranges_.back().end = std::max(byte_ranges_.back().end, bytes.end);
    }
    SeekIndex::Point first_point;
    if (row_count > 0 && !ranges.empty()) {
      ASSIGN_OR_RETURN(const uint64_t row, find_row(ranges[0].begin));
      first_point = find_point(row);
    }
    start_prefetch(first_point);
    return {};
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
    bool is_resumed = false;
    SeekIndex::Point point;  // The last one before batches.
    bool is_point_used = false;
    uint64_t text_size = 0;  // Decoded since point.
    std::chrono::steady_clock::duration point_frame_time{0};
    std::chrono::steady_clock::duration read_time{0};  // Since point.
    uint64_t stored_size = 0;                          // Consumed since point.
  };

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
    if (!pass_.stream || row < first_row) {
      RETURN_IF_ERROR(start_pass(row));
    } else if (row > pass_.row_count) {
      const SeekIndex::Point point = find_point(row);
      if (point && point->stream().stored_offset() > pass_.stream->get_stored_offset())
        RETURN_IF_ERROR(resume_pass(point));
    }
    while (row >= pass_.row_count) {
      if (pass_.is_finished) return static_cast<const DecodedBatch*>(nullptr);
      RETURN_IF_ERROR(decode_chunk(UINT64_MAX));
    }
    if (pass_.point && !std::exchange(pass_.is_point_used, true))
      file_.options.seek_index->add_used_point(pass_.point);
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

  // A file whose rows are counted is small, and has no seek points.
  bool has_seek_points() const {
    return file_.options.seek_index != nullptr && file_.entry.estimated_row_count() > 0;
  }

  SeekIndex::Point find_point(uint64_t row) const {
    return has_seek_points() ? file_.options.seek_index->find_point(file_hash_, row) : nullptr;
  }

  bool is_point_due() const {
    return pass_.text_size >= kSeekPointInterval ||
           (is_paced_ && pass_.read_time >= kFramePointInterval) ||
           (is_paced_ && pass_.stream->is_zstd() && pass_.stored_size >= kZstdPointDistance) ||
           (file_.options.seek_index->allows_standby_decoder() && pass_.stream->is_zstd() &&
            pass_.stream->get_frame_time() / kFramePointInterval !=
                pass_.point_frame_time / kFramePointInterval);
  }

  void record_point() {
    auto point = std::make_shared<pb::SeekPoint>(pass_.stream->save_point());
    point->set_file_hash(file_hash_);
    point->set_row_index(pass_.row_count);
    point->set_bad_row_count(pass_.bad_row_count);
    if (paced_source_) paced_source_->set_has_standby(point->stream().is_slow_to_resume());
    pass_.point = std::move(point);
    pass_.is_point_used = false;
    pass_.text_size = pass_.stored_size = 0;
    pass_.read_time = {};
    pass_.point_frame_time = pass_.stream->get_frame_time();
  }

  // Returns the first stored byte that a pass from point needs, which may be null. Takes over a
  // standby's stream for that pass.
  uint64_t claim_start_offset(const SeekIndex::Point& point) {
    if (standby_stream_ && !(point && standby_stream_->precedes(point->stream())))
      standby_stream_.reset();
    if (!point) return 0;
    if (!standby_stream_ && file_.options.standby_decoder != nullptr)
      standby_stream_ = file_.options.standby_decoder->take_stream(file_.entry, point->stream());
    return standby_stream_ ? standby_stream_->get_stored_offset() : point->stream().stored_offset();
  }

  // Paces a pass from point, which may be null, over a large file in time order.
  void start_prefetch(const SeekIndex::Point& point) {
    const uint64_t offset = claim_start_offset(point);
    is_paced_ = has_seek_points() && file_.options.seek_index->allows_standby_decoder() &&
                file_.entry.byte_count() >= kMinPacedFileSize && byte_ranges_.size() == 1;
    if (!is_paced_) return prefetch_bytes(offset);
    pass_ = {};
    paced_source_.emplace(*file_.source, object_store::ByteRange{offset, byte_ranges_[0].end});
    paced_source_->prefetch_from(offset);
  }

  object_store::ByteSource& get_source() {
    return is_paced_ && paced_source_ ? *paced_source_ : *file_.source;
  }

  void prefetch_bytes(uint64_t min_offset) {
    for (const auto [begin, end] : byte_ranges_)
      file_.source->prefetch_ranges({{std::max(begin, min_offset), end}});
  }

  Status resume_pass(const SeekIndex::Point& point) {
    pass_ = {.row_count = point->row_index(),
             .bad_row_count = point->bad_row_count(),
             .is_resumed = true,
             .point = point};
    prefetch_next_bytes(claim_start_offset(point));
    ASSIGN_OR_RETURN(pass_.stream, ChunkStream::resume(file_.entry, get_source(), *point,
                                                       delimiter_, std::move(standby_stream_)));
    return {};
  }

  void prefetch_next_bytes(uint64_t offset) {
    file_.source->prefetch_ranges({{offset, (offset / kReadAheadSize + 2) * kReadAheadSize}});
  }

  // Starts at the last seek point before row, or else at the file's start.
  Status start_pass(uint64_t row) {
    const SeekIndex::Point point = find_point(row);
    start_prefetch(point);
    if (point) return resume_pass(point);
    pass_ = {};
    ASSIGN_OR_RETURN(pass_.stream, ChunkStream::open(file_.entry, get_source(),
                                                     file_.entry.data_offset(), delimiter_));
    return {};
  }

  Status decode_chunk(uint64_t bad_row_budget) {
    if (file_.entry.estimated_row_count() > 0 || pass_.byte_count > kMaxRetainedRowBytes) {
      pass_.batches.clear();
    }
    if (has_seek_points() && pass_.stream->is_zstd() &&
        file_.entry.byte_count() >= kMinPacedFileSize)
      file_.options.seek_index->record_large_zstd_file();
    if (has_seek_points() && is_point_due()) record_point();
    if (pass_.is_resumed) prefetch_next_bytes(pass_.stream->get_stored_offset());
    const uint64_t start_offset = pass_.stream->get_stored_offset();
    const auto start_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const TextChunk chunk, pass_.stream->read_chunk());
    pass_.read_time += std::chrono::steady_clock::now() - start_time;
    if (is_paced_) file_.options.seek_index->add_wait_time(paced_source_->take_wait_time());
    pass_.stored_size += pass_.stream->get_stored_offset() - start_offset;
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
  const uint64_t file_hash_;
  const RowDelimiter delimiter_;
  TextDecoder decoder_;
  std::vector<object_store::ByteRange> byte_ranges_ = {{0, UINT64_MAX}};  // To be prefetched.
  std::unique_ptr<ByteStream> standby_stream_;  // Until the next pass starts.
  std::optional<PacedSource> paced_source_;
  bool is_paced_ = false;  // Of the next pass.
  Pass pass_;
  std::optional<uint64_t> row_count_;
  std::vector<uint32_t> row_offsets_;
};

}  // namespace

std::unique_ptr<FileReader> make_compressed_reader(OpenFile file) {
  return std::make_unique<CompressedReader>(std::move(file));
}

}  // namespace spotps::data
