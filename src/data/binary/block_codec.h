#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/array_codec.h"
#include "data/batch_builder.h"
#include "data/binary/binary_format.h"

// block = BlockHeader, labels, row lengths, dictionary, codes, values, weights, fields
//         [, lengths of the kept texts, their bytes]
//
// Each but the last is an array of array_codec.h. Each row has as many labels as the file's schema.
// The dictionary has the block's distinct keys in
// order of first occurrence. A feature's code is 0 for the next unused dictionary entry, else 1 +
// its index.
namespace spotps::data {

struct BlockHeader {
  uint32_t row_count;
  uint32_t bad_row_count;  // Skipped rows that follow the stored ones.
  uint32_t key_count;
  uint32_t dictionary_size;
  uint32_t value_count;  // 0 if every value is 1, else key_count.
  // Version 1 lacks these counts and their arrays.
  uint32_t weight_count;  // 0 if every weight is 1, else row_count.
  uint32_t field_count;   // 0 if the source had no field indexes, else key_count.
};

struct EncodedBlock {
  uint32_t row_count;  // Including bad rows.
  std::string record;
};

class BlockEncoder {
 public:
  // Bad rows are dropped without a trace unless keeps_bad_rows is set.
  explicit BlockEncoder(bool keeps_bad_rows) : keeps_bad_rows_(keeps_bad_rows) {}

  void add_batch(const ExampleBatch& batch);

  // Ends the current block, and returns the blocks since the last call.
  std::vector<EncodedBlock> take_blocks();

 private:
  void finish_block(uint32_t bad_row_count);
  void encode_block(const ExampleBatch& batch);

  bool keeps_bad_rows_;
  BatchBuilder builder_;
  std::vector<uint32_t> fields_;
  size_t text_size_ = 0;  // Of the kept texts in builder_.
  std::vector<EncodedBlock> blocks_;
  base::ArrayEncoder array_encoder_;
  absl::flat_hash_map<uint64_t, uint32_t> codes_by_key_;
};

class BlockDecoder {
 public:
  // kept_indexes selects cells of the stored kept texts; see find_stored_columns.
  explicit BlockDecoder(uint32_t version = kBinaryVersion, ReaderOptions options = {},
                        std::vector<size_t> kept_indexes = {}, size_t label_count = 1)
      : version_(version),
        label_count_(label_count),
        includes_fields_(options.includes_fields),
        kept_indexes_(std::move(kept_indexes)) {}

  // Returns false if payload is malformed.
  bool decode_block(std::string_view payload);

  const BlockHeader& get_header() const { return header_; }

  // Returns the stored rows [begin, end) of the decoded block, valid until the next call.
  ExampleBatch get_rows(uint32_t begin, uint32_t end);

 private:
  bool take_header(std::string_view& payload);
  bool take_labels(std::string_view& payload);
  bool take_weights_and_fields(std::string_view payload);
  bool take_kept_texts(std::string_view payload);
  bool convert_lengths_to_offsets();
  bool resolve_codes();

  uint32_t version_;
  size_t label_count_;
  bool includes_fields_;
  std::vector<size_t> kept_indexes_;
  BlockHeader header_{};
  base::ArrayDecoder array_decoder_;
  std::vector<float> labels_;
  std::vector<float> all_labels_;
  std::vector<uint32_t> row_offsets_;
  std::vector<uint64_t> dictionary_;
  std::vector<uint32_t> codes_;
  std::vector<uint64_t> keys_;
  std::vector<float> values_;
  std::vector<float> weights_;
  std::vector<uint32_t> fields_;
  std::vector<std::string> kept_texts_;
  std::vector<uint32_t> batch_offsets_;
};

}  // namespace spotps::data
