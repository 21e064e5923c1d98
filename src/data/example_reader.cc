#include "data/example_reader.h"

#include <algorithm>

#include "data/binary/binary_reader.h"
#include "data/parquet/parquet_reader.h"
#include "data/prefetch_queue.h"
#include "data/synthetic/synthetic_reader.h"
#include "data/text/compressed_reader.h"
#include "data/text/text_reader.h"

namespace spotps::data {
namespace {

Result<std::unique_ptr<FileReader>> open_file_reader(const pb::Manifest& manifest,
                                                     const pb::InputFile& file,
                                                     ReaderOptions options) {
  if (file.format() == pb::FORMAT_PARQUET) return open_parquet_reader(manifest, file, options);
  if (file.is_compressed()) return open_compressed_reader(manifest, file, options);
  if (file.format() != pb::FORMAT_BINARY) return open_text_reader(manifest, file, options);
  auto reader = open_binary_reader(manifest, file, options);
  if (!file.is_converted() || reader.status().code() != ErrorCode::kNotFound) return reader;
  return make_error(ErrorCode::kNotFound,
                    "{}; this file was converted from compressed or multiline text when the job "
                    "was submitted, so "
                    "--output must be on a file system that the workers share, or the input must "
                    "be converted with `spotps convert` first",
                    reader.status().message());
}

class MultiFileReader final : public ExampleReader {
 public:
  MultiFileReader(const pb::Manifest& manifest, ReaderOptions options)
      : manifest_(manifest), options_(options) {}

  Status read_range(uint64_t begin, uint64_t end, BatchCallback callback) override {
    uint64_t bad_row_budget = manifest_.max_bad_row_count();
    end = std::min(end, manifest_.position_count());
    while (begin < end) {
      const FileRange part = locate_file_range(manifest_, {begin, end});
      if (open_file_ != part.file) prefetch_queue_.advance_to(part, nullptr);
      RETURN_IF_ERROR(select_file(*part.file));
      prefetch_queue_.advance_to(part, file_reader_.get());
      Status status = file_reader_->read_range(part.begin, part.end, bad_row_budget, callback);
      if (!status.ok()) {
        open_file_ = nullptr;  // A retry starts with a new descriptor and empty buffers.
        return status;
      }
      begin = part.first_position + part.end;
    }
    return {};
  }

  void prefetch_ranges(std::span<const PositionRange> ranges) override {
    prefetch_queue_ = PrefetchQueue(manifest_, ranges);
  }

 private:
  Status select_file(const pb::InputFile& file) {
    if (open_file_ == &file) return {};
    open_file_ = nullptr;
    file_reader_.reset();
    ASSIGN_OR_RETURN(file_reader_, open_file_reader(manifest_, file, options_));
    open_file_ = &file;
    return {};
  }

  const pb::Manifest& manifest_;
  ReaderOptions options_;
  const pb::InputFile* open_file_ = nullptr;
  std::unique_ptr<FileReader> file_reader_;
  PrefetchQueue prefetch_queue_;
};

// Gives each non-click the weight of the non-clicks that it stands for.
class NegativeWeightingReader final : public ExampleReader {
 public:
  NegativeWeightingReader(std::unique_ptr<ExampleReader> reader, double sampling_rate)
      : reader_(std::move(reader)), negative_weight_(1 / sampling_rate) {}

  Status read_range(uint64_t begin, uint64_t end, BatchCallback callback) override {
    return reader_->read_range(begin, end, [&](ExampleBatch batch) {
      weights_.resize(batch.get_row_count());
      for (size_t row = 0; row < weights_.size(); ++row) {
        weights_[row] = batch.get_weight(row) * (batch.labels[row] == 0 ? negative_weight_ : 1);
      }
      batch.weights = weights_;
      return callback(batch);
    });
  }

  void prefetch_ranges(std::span<const PositionRange> ranges) override {
    reader_->prefetch_ranges(ranges);
  }

 private:
  std::unique_ptr<ExampleReader> reader_;
  float negative_weight_;
  std::vector<float> weights_;
};

}  // namespace

std::unique_ptr<ExampleReader> make_example_reader(const pb::Manifest& manifest,
                                                   ReaderOptions options) {
  std::unique_ptr<ExampleReader> reader =
      manifest.has_synthetic() ? make_synthetic_reader(manifest.synthetic(), options)
                               : std::make_unique<MultiFileReader>(manifest, options);
  const double rate = manifest.schema().negative_sampling_rate();
  if (rate == 0 || rate == 1) return reader;
  return std::make_unique<NegativeWeightingReader>(std::move(reader), rate);
}

}  // namespace spotps::data
