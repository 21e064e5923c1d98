#include "data/text/compressed_reader.h"

#include "data/stored_batch.h"
#include "data/text/chunk_stream.h"
#include "data/text/text_header.h"

namespace spotps::data {
namespace {

constexpr uint64_t kMaxTextSize = uint64_t{2} << 30;

class CompressedReader final : public FileReader {
 public:
  CompressedReader(const pb::Manifest& manifest, const pb::InputFile& file, ReaderOptions options)
      : manifest_(manifest), file_(file), options_(options) {}

  Status load_rows() {
    return decode_file(UINT64_MAX, [&](const ExampleBatch& batch) {
      batches_.emplace_back(batch);
      first_rows_.push_back(first_rows_.back() + batch.get_row_count() + batch.bad_row_count);
      return Status();
    });
  }

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    const uint64_t initial_budget = bad_row_budget;
    return visit_rows(begin, end, [&](const ExampleBatch& batch) {
      if (batch.bad_row_count > bad_row_budget) return describe_bad_row(begin, initial_budget);
      bad_row_budget -= batch.bad_row_count;
      return callback(batch);
    });
  }

 private:
  Status visit_rows(uint64_t begin, uint64_t end, BatchCallback callback) {
    const uint64_t end_row = end * first_rows_.back() / file_.byte_count();
    for (uint64_t row = begin * first_rows_.back() / file_.byte_count(); row < end_row;) {
      const size_t index = std::ranges::upper_bound(first_rows_, row) - first_rows_.begin() - 1;
      const uint64_t next_row = std::min(end_row, first_rows_[index + 1]);
      RETURN_IF_ERROR(callback(batches_[index].get_rows(
          row - first_rows_[index], next_row - first_rows_[index], row_offsets_)));
      row = next_row;
    }
    return {};
  }

  // Decodes the file again, as far as the first bad row from begin that exceeds bad_row_budget.
  Status describe_bad_row(uint64_t begin, uint64_t bad_row_budget) {
    RETURN_IF_ERROR(visit_rows(0, begin, [&](const ExampleBatch& batch) {
      bad_row_budget += batch.bad_row_count;
      return Status();
    }));
    Status status = decode_file(bad_row_budget, [](const ExampleBatch&) { return Status(); });
    SPOTPS_CHECK(!status.ok());
    return status;
  }

  Status decode_file(uint64_t bad_row_budget, BatchCallback callback) const {
    TextHeader header;
    header.layout = manifest_.layouts(file_.layout_index());
    header.has_multiline_rows = file_.has_multiline_rows();
    const RowDelimiter delimiter = make_row_delimiter(manifest_.schema(), header);
    TextDecoder decoder(manifest_.schema(), header.layout, manifest_.label_type(), delimiter,
                        options_);
    const std::string location = object_store::redact_location(file_.location());
    prefetch_input_bytes(file_, 0, file_.byte_count());
    ASSIGN_OR_RETURN(const auto stream, ChunkStream::open(file_, file_.data_offset(), delimiter));
    for (uint64_t text_size = 0; text_size <= kMaxTextSize;) {
      ASSIGN_OR_RETURN(const TextChunk chunk, stream->read_chunk());
      const std::string_view text = chunk.get_text();
      if (text.empty()) return {};
      RETURN_IF_ERROR(decoder.decode_rows(
          text, bad_row_budget, [&](size_t index) { return chunk.locate_row(location, index); },
          callback));
      text_size += text.size();
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "{} expands to more than {} bytes; run `spotps convert` on a local copy",
                      location, kMaxTextSize);
  }

  const pb::Manifest& manifest_;
  const pb::InputFile& file_;
  ReaderOptions options_;
  std::vector<StoredBatch> batches_;
  std::vector<uint64_t> first_rows_ = {0};  // Of each batch, then the row count. Bad rows count.
  std::vector<uint32_t> row_offsets_;
};

}  // namespace

Result<std::unique_ptr<FileReader>> open_compressed_reader(const pb::Manifest& manifest,
                                                           const pb::InputFile& file,
                                                           ReaderOptions options) {
  auto reader = std::make_unique<CompressedReader>(manifest, file, options);
  RETURN_IF_ERROR(reader->load_rows());
  return reader;
}

}  // namespace spotps::data
