#include "data/text/text_reader.h"

#include <algorithm>
#include <cstring>

#include "data/text/text_decoder.h"

namespace spotps::data {
namespace {

// Read beyond a range's end, so that its last row rarely needs another read.
constexpr size_t kLookaheadSize = 2048;

// Announced ranges with a shorter gap share a request.
constexpr uint64_t kMaxPrefetchedGap = 256 << 10;

// A line number costs a read of the whole prefix. Beyond these offsets an error gives the offset.
constexpr uint64_t kMaxLocalLineCountOffset = uint64_t{16} << 30;
constexpr uint64_t kMaxRemoteLineCountOffset = uint64_t{512} << 20;

class TextReader final : public FileReader {
 public:
  explicit TextReader(OpenFile file)
      : file_(std::move(file)),
        decoder_(file_.manifest.schema(), file_.layout, file_.manifest.label_type(), RowDelimiter(),
                 file_.options) {}

  Status read_range(uint64_t begin, uint64_t end, uint64_t& bad_row_budget,
                    BatchCallback callback) override {
    const uint64_t end_offset = get_offset(end);
    pending_text_ = {};
    pending_offset_ = get_offset(begin);
    if (end_offset - pending_offset_ > file_.source->get_preferred_read_size()) {
      prefetch_rows(pending_offset_, end_offset);
    }
    if (pending_offset_ > file_.entry.data_offset()) RETURN_IF_ERROR(skip_to_row_start(end_offset));
    while (pending_offset_ < end_offset) {
      const size_t size = get_decodable_size(end_offset);
      if (size == 0) {
        if (pending_text_.size() > kMaxRowBytes)
          return make_long_row_error(locate_row(pending_offset_));
        RETURN_IF_ERROR(extend_pending_text(end_offset));
        continue;
      }
      RETURN_IF_ERROR(decoder_.decode_rows(
          pending_text_.substr(0, size), bad_row_budget,
          [&](size_t index) { return locate_row(pending_offset_ + index); }, callback,
          pending_text_.size() - size));
      advance_pending_text(size);
    }
    return {};
  }

  Status prefetch_ranges(std::span<const PositionRange> ranges) override {
    for (size_t index = 0; index < ranges.size();) {
      const uint64_t begin_offset = get_offset(ranges[index].begin);
      uint64_t end_offset = begin_offset;
      while (index < ranges.size() &&
             get_offset(ranges[index].begin) <= end_offset + kMaxPrefetchedGap) {
        end_offset = get_offset(ranges[index++].end);
      }
      prefetch_rows(begin_offset, end_offset);
    }
    return {};
  }

 private:
  uint64_t get_offset(uint64_t position) const {
    const uint64_t data_offset = file_.entry.data_offset();
    return data_offset +
           find_first_item(file_.position_count, position, file_.entry.byte_count() - data_offset);
  }

  void prefetch_rows(uint64_t begin_offset, uint64_t end_offset) {
    file_.source->prefetch_ranges(
        {{begin_offset - (begin_offset > 0), end_offset + kLookaheadSize}});
  }

  // A row starts after a newline, so the search begins one byte before the range.
  Status skip_to_row_start(uint64_t end_offset) {
    --pending_offset_;
    while (pending_offset_ < end_offset) {
      RETURN_IF_ERROR(extend_pending_text(end_offset));
      const size_t newline_index = pending_text_.find('\n');
      const bool is_found = newline_index != std::string_view::npos;
      advance_pending_text(is_found ? newline_index + 1 : pending_text_.size());
      if (is_found) break;
    }
    return {};
  }

  // Returns the size of pending_text_'s complete rows that start before end_offset.
  size_t get_decodable_size(uint64_t end_offset) const {
    const size_t last_row_end = pending_text_.find('\n', end_offset - pending_offset_ - 1);
    if (last_row_end != std::string_view::npos) return last_row_end + 1;
    if (pending_offset_ + pending_text_.size() == file_.entry.byte_count())
      return pending_text_.size();
    return pending_text_.rfind('\n') + 1;
  }

  void advance_pending_text(size_t size) {
    pending_text_.remove_prefix(size);
    pending_offset_ += size;
  }

  // Reads at least pending_text_'s size, so that a long row costs linear time.
  Status extend_pending_text(uint64_t end_offset) {
    const size_t kept_size = pending_text_.size();
    const uint64_t read_offset = pending_offset_ + kept_size;
    const uint64_t range_remainder = end_offset - std::min(end_offset, read_offset);
    uint64_t read_size = std::min(range_remainder, file_.source->get_preferred_read_size());
    read_size = std::max(read_size + kLookaheadSize, kept_size);
    read_size = std::min(read_size, file_.entry.byte_count() - read_offset);
    if (kept_size > 0) std::memmove(buffer_.data(), pending_text_.data(), kept_size);
    buffer_.resize(std::max(buffer_.size(), kept_size + read_size + kTextPadding));
    pending_text_ = {buffer_.data(), kept_size + read_size};
    return file_.source->read_at(read_offset, {buffer_.data() + kept_size, read_size});
  }

  std::string locate_row(uint64_t row_offset) {
    const Result<uint64_t> newline_count = count_newlines(row_offset);
    if (newline_count.ok())
      return fmt::format("{}:{}", file_.get_redacted_location(), *newline_count + 1);
    return fmt::format("{}, line at byte offset {}", file_.get_redacted_location(), row_offset);
  }

  Result<uint64_t> count_newlines(uint64_t end_offset) {
    const bool is_remote = object_store::is_url(file_.entry.location());
    if (end_offset > (is_remote ? kMaxRemoteLineCountOffset : kMaxLocalLineCountOffset)) {
      return make_error(ErrorCode::kAborted, "offset {} is too large to count lines", end_offset);
    }
    uint64_t count = 0;
    std::string text;
    for (uint64_t offset = 0; offset < end_offset; offset += text.size()) {
      text.resize(std::min(end_offset - offset, file_.source->get_preferred_read_size()));
      RETURN_IF_ERROR(file_.source->read_at(offset, text));
      count += count_lines(text);
    }
    return count;
  }

  const OpenFile file_;
  TextDecoder decoder_;
  std::vector<char> buffer_;
  std::string_view pending_text_;  // The bytes of buffer_ that are read and not yet decoded.
  uint64_t pending_offset_ = 0;    // The file offset of pending_text_.
};

}  // namespace

std::unique_ptr<FileReader> make_text_reader(OpenFile file) {
  return std::make_unique<TextReader>(std::move(file));
}

}  // namespace spotps::data
