#include "data/text/text_samples.h"

#include <absl/functional/function_ref.h>

#include "data/byte_stream.h"
#include "data/text/row_splitter.h"
#include "data/text/text_decoder.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;
constexpr uint64_t kMaxExcerptCount = 8;
constexpr uint64_t kMaxClassifiedSize = 2 << 20;  // Of a file's rows with quotes.

// Returns the byte ranges that are sampled of a text whose rows take data_size bytes.
std::vector<object_store::ByteRange> select_excerpt_ranges(uint64_t data_offset, uint64_t data_size,
                                                           uint64_t sample_size) {
  const uint64_t excerpt_count = data_size <= sample_size ? data_size > 0 : kMaxExcerptCount;
  std::vector<object_store::ByteRange> ranges;
  for (uint64_t index = 0; index < excerpt_count; ++index) {
    const uint64_t size = std::min(data_size, sample_size / excerpt_count);
    const uint64_t offset = data_offset + (data_size - size) / (kMaxExcerptCount - 1) * index;
    ranges.push_back({offset, offset + size});
  }
  return ranges;
}

// A single excerpt is the whole text.
void remove_partial_lines(std::vector<std::string>& excerpts) {
  if (excerpts.size() == 1) return;
  for (size_t index = 0; index < excerpts.size(); ++index) {
    std::string& text = excerpts[index];
    text.resize(text.rfind('\n') + 1);
    if (index > 0) text.erase(0, text.find('\n') + 1);
  }
}

// Passes each chunk of a file's text and its offset to consume. Returns the text's size.
Result<uint64_t> decompress_file(const pb::InputFile& file, object_store::ByteSource& source,
                                 absl::FunctionRef<void(std::string_view, uint64_t)> consume) {
  constexpr size_t kChunkSize = 1 << 20;
  ASSIGN_OR_RETURN(const auto stream, ByteStream::open(file, source));
  source.prefetch_ranges({{0, file.byte_count()}});
  std::string chunk;
  for (uint64_t offset = 0;; offset += kChunkSize) {
    chunk.clear();
    RETURN_IF_ERROR(stream->append_to(chunk, kChunkSize).status());
    consume(chunk, offset);
    if (chunk.size() < kChunkSize) return offset + chunk.size();
  }
}

// Returns what read_excerpts does for the uncompressed file, whose size only a first pass can tell.
Result<std::vector<std::string>> read_decompressed_excerpts(const pb::InputFile& file,
                                                            object_store::ByteSource& source,
                                                            const TextHeader& header,
                                                            uint64_t sample_size) {
  ASSIGN_OR_RETURN(const uint64_t text_size,
                   decompress_file(file, source, [](std::string_view, uint64_t) {}));
  const auto ranges = select_excerpt_ranges(
      header.data_offset, text_size - std::min(text_size, header.data_offset), sample_size);
  std::vector<std::string> excerpts(ranges.size());
  const auto fill_excerpts = [&](std::string_view chunk, uint64_t offset) {
    for (size_t index = 0; index < ranges.size(); ++index) {
      const uint64_t begin = std::max(ranges[index].begin, offset);
      const uint64_t end = std::min(ranges[index].end, offset + chunk.size());
      if (begin < end) excerpts[index] += chunk.substr(begin - offset, end - begin);
    }
  };
  RETURN_IF_ERROR(decompress_file(file, source, fill_excerpts).status());
  remove_partial_lines(excerpts);
  return excerpts;
}

// Returns runs of whole lines.
Result<std::vector<std::string>> read_excerpts(const pb::InputFile& file,
                                               object_store::ByteSource& source,
                                               const TextHeader& header, uint64_t sample_size) {
  if (header.is_compressed) {
    ASSIGN_OR_RETURN(const auto stream, ByteStream::open(file, source));
    std::string text;
    RETURN_IF_ERROR(stream->append_to(text, header.data_offset + sample_size).status());
    text.erase(0, header.data_offset);
    if (text.size() == sample_size) text.resize(text.rfind('\n') + 1);
    return std::vector{std::move(text)};
  }
  const auto ranges = select_excerpt_ranges(header.data_offset,
                                            file.byte_count() - header.data_offset, sample_size);
  std::vector<std::string> excerpts(ranges.size());
  source.prefetch_ranges(ranges);
  for (uint64_t index = 0; index < excerpts.size(); ++index) {
    excerpts[index].resize(ranges[index].end - ranges[index].begin);
    RETURN_IF_ERROR(source.read_at(ranges[index].begin, excerpts[index]));
  }
  remove_partial_lines(excerpts);
  return excerpts;
}

// Removes the lines before the first one with a quote. Returns false if there is none.
bool skip_to_quoted_line(std::string_view& text) {
  const size_t quote_index = text.find('"');
  if (quote_index == kNotFound) return false;
  text.remove_prefix(text.rfind('\n', quote_index) + 1);
  return true;
}

bool detect_multiline_rows(std::span<const std::string> excerpts, const TextHeader& header,
                           pb::Quoting quoting, RowSplitter& splitter) {
  const char separator = header.layout.separator().front();
  bool has_stray_quote = false;
  for (std::string_view text : excerpts) {
    while (skip_to_quoted_line(text)) {
      const std::string_view terminated_line = text.substr(0, text.find('\n') + 1);
      const std::string_view line = take_line(text);
      if (text.empty() || find_row_end(terminated_line, separator, quoting) != kNotFound) {
        continue;
      }
      // The quote is stray if its line and the line of the next quote are rows by themselves.
      if (!splitter.accepts_unclosed_quotes() || !splitter.is_complete_row(line)) return true;
      const bool lacks_trailing_separator =
          std::ssize(splitter.get_cells()) < header.layout.column_names_size();
      if (std::string_view rest = text; skip_to_quoted_line(rest)) {
        if (!splitter.is_complete_row(take_line(rest))) return true;
        // Only the line that closes a multiline last cell has the row's trailing separator.
        const auto cells = splitter.get_cells();
        if (lacks_trailing_separator && cells.front().ends_with('"') && cells.back().empty()) {
          return true;
        }
      }
      has_stray_quote = true;
    }
  }
  return header.is_compressed && !has_stray_quote;
}

// Sets header.sampled_quotes. Returns whether the lines of some valid row are also rows.
bool classify_rows(std::span<const std::string> excerpts, RowSplitter& splitter,
                   TextHeader& header) {
  const char separator = header.layout.separator().front();
  bool has_two_readings = false;
  for (std::string_view text : excerpts) {
    for (uint64_t size = 0;
         size < kMaxClassifiedSize / excerpts.size() && skip_to_quoted_line(text);) {
      std::string_view row = text.substr(0, find_row_end(text, separator, pb::QUOTING_DETECT));
      size += std::min(row.size(), text.find('\n'));
      pb::SampledQuotes quotes = splitter.classify_quotes(trim_line(row));
      if (quotes == pb::QUOTES_UNSET) {
        row = row.substr(0, row.find('\n'));
        quotes = splitter.classify_quotes(trim_line(row));
      }
      text.remove_prefix(std::min(row.size() + 1, text.size()));
      has_two_readings |= quotes == pb::QUOTES_UNKNOWN && row.find('\n') != kNotFound;
      // Text between tabs is never quoted by a writer that leaves stray quotes.
      if (quotes == pb::QUOTES_LITERAL && splitter.accepts_unclosed_quotes()) {
        header.sampled_quotes = quotes;
        return false;
      }
      header.sampled_quotes = std::max(header.sampled_quotes, quotes);
    }
  }
  return has_two_readings;
}

}  // namespace

void TextReservoir::add_chunk(std::string_view text) {
  constexpr size_t kCapacity = 32;
  constexpr size_t kExcerptSize = 16 << 10;
  // The start of a file is sampled anyway.
  const uint64_t chunk_index = chunk_count_++;
  if (chunk_index == 0 || chunk_index % chunks_per_excerpt_ != 0) return;
  excerpts_.emplace_back(text.substr(0, text.find('\n', kExcerptSize)));
  if (excerpts_.size() < kCapacity) return;
  for (size_t index = 0; index < kCapacity / 2; ++index)
    excerpts_[index].swap(excerpts_[2 * index + 1]);
  excerpts_.resize(kCapacity / 2);
  chunks_per_excerpt_ *= 2;
}

Status sample_quotes(const pb::InputFile& file, object_store::ByteSource& source,
                     const pb::InputSchema& schema, uint64_t sample_size, TextHeader& header) {
  if (schema.format() != pb::FORMAT_CSV || schema.quoting() == pb::QUOTING_NONE) return {};
  RowSplitter splitter(schema, header.layout);
  header.has_multiline_rows =
      schema.multiline_rows() || (header.is_compressed && !splitter.accepts_unclosed_quotes());
  const bool classifies_rows =
      schema.quoting() == pb::QUOTING_DETECT && schema.sampled_quotes() != pb::QUOTES_UNSET;
  if (header.has_multiline_rows && !classifies_rows) return {};
  if (header.has_multiline_rows && header.is_compressed) {
    sample_size = std::min(sample_size, kMaxClassifiedSize);
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> excerpts,
                   read_excerpts(file, source, header, sample_size));
  header.has_multiline_rows = header.has_multiline_rows ||
                              detect_multiline_rows(excerpts, header, schema.quoting(), splitter);
  if (!classifies_rows) return {};
  const bool has_two_readings = classify_rows(excerpts, splitter, header);
  // Such lines are rows if the writer leaves stray quotes, or is unknown and each has a label.
  // Otherwise they are joined, and RowSplitter::check_joined_lines refuses them.
  const pb::SampledQuotes quotes =
      header.sampled_quotes == pb::QUOTES_UNKNOWN ? schema.sampled_quotes() : header.sampled_quotes;
  header.has_multiline_rows |= has_two_readings && quotes != pb::QUOTES_LITERAL &&
                               (quotes != pb::QUOTES_UNKNOWN || !splitter.has_label_column());
  return {};
}

Result<TableSample> sample_text_cells(const pb::InputFile& file, const TextHeader& header,
                                      const pb::InputSchema& schema, uint64_t sample_size,
                                      const TextReservoir& reservoir, bool decompresses_file) {
  ASSIGN_OR_RETURN(const auto source, open_input_file(file));
  // Excerpts lose their partial rows, so they grow until long rows fill half of the sample.
  constexpr uint64_t kMaxReadSize = 256 << 20;
  std::vector<std::string> excerpts;
  for (uint64_t read_size = sample_size; read_size <= kMaxReadSize; read_size *= 4) {
    ASSIGN_OR_RETURN(excerpts, header.is_compressed && decompresses_file
                                   ? read_decompressed_excerpts(file, *source, header, read_size)
                                   : read_excerpts(file, *source, header, read_size));
    uint64_t byte_count = 0;
    for (const std::string& excerpt : excerpts) byte_count += excerpt.size();
    if (excerpts.size() <= 1 || 2 * byte_count >= sample_size) break;
  }
  std::ranges::copy(reservoir.get_excerpts(), std::back_inserter(excerpts));
  NameList names = header.layout.column_names();
  if (names.empty()) {
    for (const Column& column : make_columns(schema, header.layout)) *names.Add() = column.name;
  }
  TableSample sample;
  std::vector<ColumnSample*> columns;
  for (const std::string& name : names) columns.push_back(&sample[convert_to_lowercase(name)]);
  const RowDelimiter delimiter = make_row_delimiter(schema, header);
  RowSplitter splitter(schema, header.layout);
  for (std::string_view text : excerpts) {
    while (!text.empty()) {
      const std::string_view row = text.substr(0, delimiter.find_first_end(text));
      text.remove_prefix(std::min(row.size() + 1, text.size()));
      if (!splitter.split_row(trim_line(row)).ok()) continue;
      const std::span<const std::string_view> cells = splitter.get_cells();
      if (std::ranges::equal(cells, names, equals_ignoring_case)) continue;
      for (size_t index = 0; index < std::min(cells.size(), columns.size()); ++index) {
        if (!cells[index].empty()) columns[index]->cells.emplace_back(cells[index]);
      }
    }
  }
  return sample;
}

}  // namespace spotps::data
