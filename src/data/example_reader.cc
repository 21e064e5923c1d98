#include "data/example_reader.h"

#include <algorithm>
#include <map>
#include <optional>

#include "data/file_reader.h"
#include "data/input_files.h"
#include "data/input_segments.h"
#include "data/synthetic/synthetic_reader.h"

namespace spotps::data {
namespace {

// Announced remote files are opened ahead, so that their round trips overlap with each other and
// with decoding, up to these limits. Headers are requested twice as far ahead.
constexpr size_t kMaxOpenFileCount = 128;
constexpr uint64_t kMaxOpenByteCount = 32 << 20;

class MultiFileReader final : public ExampleReader {
 public:
  MultiFileReader(const pb::Manifest& manifest, ReaderOptions options,
                  std::shared_ptr<object_store::ReadBuffer> buffer)
      : manifest_(manifest), options_(options), buffer_(std::move(buffer)) {}

  Status read_range(uint64_t begin, uint64_t end, BatchCallback callback) override {
    uint64_t bad_row_budget = manifest_.max_bad_row_count();
    Status status = visit_files({begin, end}, [&](int file_index, PositionRange range) -> Status {
      RETURN_IF_ERROR(select_file(file_index));
      return file_reader_->read_range(range.begin, range.end, bad_row_budget, callback);
    });
    if (!status.ok()) file_reader_.reset();  // A retry starts with a new descriptor.
    return status;
  }

  void prefetch_ranges(std::span<const PositionRange> ranges) override {
    announced_files_.clear();
    const auto announce_range = [&](int file_index, PositionRange range) -> Status {
      if (!object_store::is_url(manifest_.files(file_index).location())) return {};
      std::vector<PositionRange>& merged = announced_files_[file_index].ranges;
      if (merged.empty() || range.begin > merged.back().end) merged.push_back(range);
      merged.back().end = std::max(merged.back().end, range.end);
      return {};
    };
    for (const PositionRange& range : ranges) SPOTPS_CHECK(visit_files(range, announce_range).ok());
    if (!announced_files_.empty()) file_reader_.reset();
  }

  SeekHint get_seek_hint(uint64_t position) const override {
    if (!file_reader_) return {};
    const auto [begin, end] = get_file_range(manifest_, file_index_);
    return file_reader_->get_seek_hint(std::clamp(position, begin, end) - begin);
  }

  void set_seek_hint(const SeekHint& hint) override { seek_hint_ = hint; }

 private:
  using Source = Result<std::unique_ptr<object_store::ByteSource>>;

  struct AnnouncedFile {
    std::vector<PositionRange> ranges;
    std::optional<Source> source;  // Moves to reader.
    std::optional<Result<std::unique_ptr<FileReader>>> reader;
  };
  using AnnouncedFiles = std::map<int, AnnouncedFile>;  // By file index.

  // Calls visit for each non-empty part of range, counted from its file's first position.
  Status visit_files(PositionRange range,
                     absl::FunctionRef<Status(int, PositionRange)> visit) const {
    while (range.begin < std::min(range.end, manifest_.position_count())) {
      const int file_index = find_file_index(manifest_, range.begin);
      const auto [begin, end] = get_file_range(manifest_, file_index);
      RETURN_IF_ERROR(visit(file_index, {range.begin - begin, std::min(range.end, end) - begin}));
      range.begin = end;
    }
    return {};
  }

  Status select_file(int file_index) {
    if (file_reader_ && file_index_ == file_index) return {};
    file_reader_.reset();
    file_index_ = file_index;
    const auto announced = announced_files_.find(file_index);
    if (announced == announced_files_.end()) {
      ASSIGN_OR_RETURN(file_reader_, open_reader(file_index, open_source(file_index), {}));
      return {};
    }
    open_announced_files(announced);
    AnnouncedFile file = std::move(announced_files_.extract(announced).mapped());
    SPOTPS_CHECK(file.reader);
    ASSIGN_OR_RETURN(file_reader_, *std::move(file.reader));
    return {};
  }

  // Returns the end of the files from entry that may be open together.
  AnnouncedFiles::iterator find_lookahead_end(AnnouncedFiles::iterator entry) const {
    // Headers that exceed the buffer would be evicted before their use.
    const uint64_t max_byte_count =
        std::min(kMaxOpenByteCount, buffer_ ? 2 * buffer_->get_prefetch_capacity() : UINT64_MAX);
    uint64_t byte_count = 0;
    for (size_t count = 0; entry != announced_files_.end() && count < kMaxOpenFileCount &&
                           byte_count < max_byte_count;
         ++entry, ++count) {
      const std::vector<PositionRange>& ranges = entry->second.ranges;
      // An open Parquet file holds its footer, which grows with the file.
      const pb::InputFile& file = manifest_.files(entry->first);
      byte_count += is_text_file(file) ? ranges.back().end - ranges[0].begin : file.byte_count();
    }
    return entry;
  }

  void open_announced_files(AnnouncedFiles::iterator first) {
    const auto reader_end = find_lookahead_end(std::next(first));
    for (auto entry = first, end = find_lookahead_end(reader_end); entry != end; ++entry) {
      auto& [file_index, file] = *entry;
      if (!file.source) file.source = open_source(file_index);
    }
    for (auto entry = first; entry != reader_end; ++entry) {
      auto& [file_index, file] = *entry;
      // Opening a reader waits for the header, in order to request the rest.
      if (entry != first && is_fetched_with_header(manifest_.files(file_index))) continue;
      SPOTPS_CHECK(file.source);
      if (!file.reader) file.reader = open_reader(file_index, *std::move(file.source), file.ranges);
      if (!file.reader->ok()) break;
    }
  }

  Source open_source(int file_index) const {
    const pb::InputFile& file = manifest_.files(file_index);
    Source source = open_input_file(file, buffer_.get());
    if (source.ok()) prefetch_file_header(file, **source);
    if (!file.is_converted() || source.status().code() != ErrorCode::kNotFound) return source;
    return make_error(ErrorCode::kNotFound,
                      "{}; this file was converted from compressed or multiline text when the job "
                      "was submitted, so --output must be on a file system that the workers share, "
                      "or the input must be converted with `spotps convert` first",
                      source.status().message());
  }

  Result<std::unique_ptr<FileReader>> open_reader(int file_index, Source source,
                                                  std::span<const PositionRange> ranges) const {
    RETURN_IF_ERROR(source.status());
    ASSIGN_OR_RETURN(auto reader, open_file_reader(manifest_, file_index, *std::move(source),
                                                   options_, buffer_.get()));
    reader->set_seek_hint(seek_hint_);
    if (!ranges.empty()) RETURN_IF_ERROR(reader->prefetch_ranges(ranges));
    return reader;
  }

  const pb::Manifest& manifest_;
  const ReaderOptions options_;
  const std::shared_ptr<object_store::ReadBuffer> buffer_;
  SeekHint seek_hint_;
  int file_index_ = 0;
  std::unique_ptr<FileReader> file_reader_;
  AnnouncedFiles announced_files_;
};

// Gives each row whose first label is 0 the weight of the non-clicks that it stands for.
class NegativeWeightingReader final : public ExampleReader {
 public:
  NegativeWeightingReader(std::unique_ptr<ExampleReader> reader, double sampling_rate)
      : reader_(std::move(reader)), negative_weight_(1 / sampling_rate) {}

  Status read_range(uint64_t begin, uint64_t end, BatchCallback callback) override {
    return reader_->read_range(begin, end, [&](ExampleBatch batch) {
      const std::span<const float> labels = batch.get_all_labels();
      const size_t label_count = batch.get_label_count();
      weights_.resize(batch.get_row_count());
      for (size_t row = 0; row < weights_.size(); ++row) {
        weights_[row] =
            batch.get_weight(row) * (labels[row * label_count] == 0 ? negative_weight_ : 1);
      }
      batch.weights = weights_;
      return callback(batch);
    });
  }

  void prefetch_ranges(std::span<const PositionRange> ranges) override {
    reader_->prefetch_ranges(ranges);
  }

  SeekHint get_seek_hint(uint64_t position) const override {
    return reader_->get_seek_hint(position);
  }

  void set_seek_hint(const SeekHint& hint) override { reader_->set_seek_hint(hint); }

 private:
  std::unique_ptr<ExampleReader> reader_;
  float negative_weight_;
  std::vector<float> weights_;
};

}  // namespace

std::unique_ptr<ExampleReader> make_example_reader(
    const pb::Manifest& manifest, ReaderOptions options,
    std::shared_ptr<object_store::ReadBuffer> buffer) {
  std::unique_ptr<ExampleReader> reader =
      manifest.has_synthetic()
          ? make_synthetic_reader(manifest.synthetic(), options)
          : std::make_unique<MultiFileReader>(manifest, options, std::move(buffer));
  const double rate = manifest.schema().negative_sampling_rate();
  if (rate == 0 || rate == 1) return reader;
  return std::make_unique<NegativeWeightingReader>(std::move(reader), rate);
}

}  // namespace spotps::data
