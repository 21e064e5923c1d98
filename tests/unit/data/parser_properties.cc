#include "unit/data/parser_properties.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "data/binary/binary_format.h"
#include "data/binary/block_codec.h"
#include "data/text/criteo_fast_path.h"
#include "data/text/text_decoder.h"

namespace spotps::data {
namespace {

// Checks batch, and appends its labels, row lengths, keys and values to words.
void flatten_batch(const ExampleBatch& batch, std::vector<uint64_t>& words) {
  SPOTPS_CHECK(batch.row_offsets.size() == batch.labels.size() + 1);
  SPOTPS_CHECK(batch.row_offsets.front() == 0 && batch.row_offsets.back() == batch.keys.size());
  SPOTPS_CHECK(std::ranges::is_sorted(batch.row_offsets));
  SPOTPS_CHECK(batch.values.empty() || batch.values.size() == batch.keys.size());
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    SPOTPS_CHECK(std::isfinite(batch.labels[row]));
    words.push_back(std::bit_cast<uint32_t>(batch.labels[row]));
    words.push_back(batch.row_offsets[row + 1] - batch.row_offsets[row]);
    for (size_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
      const float value = batch.values.empty() ? 1 : batch.values[index];
      SPOTPS_CHECK(std::isfinite(value));
      words.insert(words.end(), {batch.keys[index], std::bit_cast<uint32_t>(value)});
    }
  }
}

// Exactly the promised padding, so that AddressSanitizer detects a read beyond it.
std::vector<char> pad_text(std::string_view text) {
  std::vector<char> padded(text.size() + kTextPadding, '\t');
  std::ranges::copy(text, padded.begin());
  return padded;
}

// Returns the flattened rows.
std::vector<uint64_t> decode_text(std::string_view text, pb::InputFormat format,
                                  BlockEncoder& encoder) {
  pb::InputSchema schema;
  schema.set_format(format);
  schema.set_label_column("label");
  schema.add_numeric_columns("count");
  schema.add_real_columns("price");
  pb::TextLayout layout;
  layout.set_has_label(true);
  layout.set_separator(format == pb::FORMAT_CSV ? "," : "\t");
  if (format == pb::FORMAT_CSV) {
    for (const char* name : {"label", "site", "count", "price"}) layout.add_column_names(name);
  }
  TextDecoder decoder(schema, layout, pb::LABEL_REAL, {.is_multiline = format == pb::FORMAT_CSV});
  std::vector<uint64_t> words;
  uint64_t bad_row_budget = text.size();
  const Status status = decoder.decode_rows(
      {pad_text(text).data(), text.size()}, bad_row_budget, [](size_t) { return std::string(); },
      [&](const ExampleBatch& batch) {
        flatten_batch(batch, words);
        encoder.add_batch(batch);
        return Status();
      });
  SPOTPS_CHECK(status.ok() || format == pb::FORMAT_CSV || std::ranges::count(text, '\r') > 2);
  return words;
}

void check_round_trip(std::string_view text, pb::InputFormat format) {
  BlockEncoder encoder(/*keeps_bad_rows=*/false);
  const std::vector<uint64_t> expected_words = decode_text(text, format, encoder);
  std::vector<uint64_t> words;
  BlockDecoder decoder;
  for (const EncodedBlock& block : encoder.take_blocks()) {
    SPOTPS_CHECK(decoder.decode_block(get_record_payload(block.record).value_or("")));
    flatten_batch(decoder.get_rows(0, decoder.get_header().row_count), words);
  }
  SPOTPS_CHECK(words == expected_words);
}

void check_regular_row_parser(std::string_view text) {
  const RegularRowParser parse_rows = select_regular_row_parser();
  if (parse_rows == nullptr) return;
  BatchBuilder builder;
  std::vector<uint64_t> words;
  const size_t size = parse_rows({pad_text(text).data(), text.size()}, '\t', builder);
  SPOTPS_CHECK(size == 0 || (size <= text.size() && text[size - 1] == '\n'));
  SPOTPS_CHECK(builder
                   .flush([&](const ExampleBatch& batch) {
                     flatten_batch(batch, words);
                     return Status();
                   })
                   .ok());
  // A leading blank makes a row irregular without changing its meaning.
  const std::string irregular_text =
      " " + absl::StrReplaceAll(std::string(text.substr(0, size)), {{"\n", "\n "}});
  BlockEncoder encoder(/*keeps_bad_rows=*/false);
  SPOTPS_CHECK(words == decode_text(irregular_text, pb::FORMAT_CRITEO, encoder));
}

}  // namespace

void check_text_properties(std::string_view text) {
  for (const pb::InputFormat format : {pb::FORMAT_CRITEO, pb::FORMAT_LIBSVM, pb::FORMAT_CSV}) {
    check_round_trip(text, format);
  }
  check_regular_row_parser(text);
}

void check_block_properties(std::string_view payload) {
  BlockDecoder decoder;
  std::vector<uint64_t> words;
  if (decoder.decode_block(payload))
    flatten_batch(decoder.get_rows(0, decoder.get_header().row_count), words);
}

}  // namespace spotps::data
