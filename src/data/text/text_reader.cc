#include "data/text/text_reader.h"

#include <algorithm>
#include <cstring>

#include "data/input_files.h"
#include "data/text/text_decoder.h"

namespace spotps::data {
namespace {

// Read beyond a range's end, so that its last row rarely needs another read.
constexpr size_t kLookaheadSize = 2048;

// A line number costs a read of the whole prefix. Beyond these offsets an error gives the offset.
constexpr uint64_t kMaxLocalLineCountOffset = uint64_t{16} << 30;
constexpr uint64_t kMaxRemoteLineCountOffset = uint64_t{512} << 20;

class TextReader final : public FileReader {
 public:
  TextReader(const pb::Manifest& manifest, const pb::InputFile& file,
             std::unique_ptr<object_store::ByteSource> source, ReaderOptions options)
      : file_(file),
        source_(std::move(source)),
        decoder_(manifest.schema(), manifest.layouts(file.layout_index()), manifest.label_type(),
                 RowDelimiter(), options) {}

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    const uint64_t end_offset = file_.data_offset() + end;
    window_ = {};
    window_offset_ = file_.data_offset() + begin;
    if (begin > 0) RETURN_IF_ERROR(skip_to_row_start(end_offset));
    while (window_offset_ < end_offset) {
      const size_t size = get_decodable_size(end_offset);
      if (size == 0) {
        if (window_.size() > kMaxRowBytes) return make_long_row_error(locate_row(window_offset_));
        RETURN_IF_ERROR(extend_window(end_offset));
        continue;
      }
      RETURN_IF_ERROR(decoder_.decode_rows(
          window_.substr(0, size), bad_row_budget,
          [&](size_t index) { return locate_row(window_offset_ + index); }, callback));
      advance_window(size);
    }
    return {};
  }

 private:
  // A row starts after a newline, so the search begins one byte before the range.
  Status skip_to_row_start(uint64_t end_offset) {
    --window_offset_;
    while (window_offset_ < end_offset) {
      RETURN_IF_ERROR(extend_window(end_offset));
      const size_t newline_index = window_.find('\n');
      const bool is_found = newline_index != std::string_view::npos;
      advance_window(is_found ? newline_index + 1 : window_.size());
      if (is_found) break;
    }
    return {};
  }

  // Returns the size of the window's complete rows that start before end_offset.
  size_t get_decodable_size(uint64_t end_offset) const {
    const size_t last_row_end = window_.find('\n', end_offset - window_offset_ - 1);
    if (last_row_end != std::string_view::npos) return last_row_end + 1;
    if (window_offset_ + window_.size() == file_.byte_count()) return window_.size();
    return window_.rfind('\n') + 1;
  }

  void advance_window(size_t size) {
    window_.remove_prefix(size);
    window_offset_ += size;
  }

  // Reads at least the window's size, so that a long row costs linear time.
  Status extend_window(uint64_t end_offset) {
    const size_t kept_size = window_.size();
    const uint64_t read_offset = window_offset_ + kept_size;
    const uint64_t range_remainder = end_offset - std::min(end_offset, read_offset);
    uint64_t read_size = std::min(range_remainder, source_->get_preferred_read_size());
    read_size = std::max(read_size + kLookaheadSize, kept_size);
    read_size = std::min(read_size, file_.byte_count() - read_offset);
    if (kept_size > 0) std::memmove(buffer_.data(), window_.data(), kept_size);
    buffer_.resize(std::max(buffer_.size(), kept_size + read_size + kTextPadding));
    window_ = {buffer_.data(), kept_size + read_size};
    return source_->read_at(read_offset, {buffer_.data() + kept_size, read_size});
  }

  std::string locate_row(uint64_t row_offset) {
    const Result<uint64_t> newline_count = count_newlines(row_offset);
    if (newline_count.ok())
      return fmt::format("{}:{}", object_store::redact_location(file_.location()),
                         *newline_count + 1);
    return fmt::format("{}, line at byte offset {}",
                       object_store::redact_location(file_.location()), row_offset);
  }

  Result<uint64_t> count_newlines(uint64_t end_offset) {
    const bool is_remote = object_store::is_url(file_.location());
    if (end_offset > (is_remote ? kMaxRemoteLineCountOffset : kMaxLocalLineCountOffset)) {
      return make_error(ErrorCode::kAborted, "offset {} is too large to count lines", end_offset);
    }
    uint64_t count = 0;
    std::string text;
    for (uint64_t offset = 0; offset < end_offset; offset += text.size()) {
      text.resize(std::min(end_offset - offset, source_->get_preferred_read_size()));
      RETURN_IF_ERROR(source_->read_at(offset, text));
      count += count_lines(text);
    }
    return count;
  }

  const pb::InputFile& file_;
  std::unique_ptr<object_store::ByteSource> source_;
  TextDecoder decoder_;
  std::vector<char> buffer_;
  std::string_view window_;     // The bytes of buffer_ that are read and not yet decoded.
  uint64_t window_offset_ = 0;  // The file offset of window_.
};

}  // namespace

Result<std::unique_ptr<FileReader>> open_text_reader(const pb::Manifest& manifest,
                                                     const pb::InputFile& file,
                                                     ReaderOptions options) {
  ASSIGN_OR_RETURN(auto source, open_input_file(file));
  return std::make_unique<TextReader>(manifest, file, std::move(source), options);
}

}  // namespace spotps::data
