#include "base/record_codec.h"

#include <cstring>

#include "base/array_codec.h"
#include "base/scalar_bytes.h"

namespace spotps::base {
namespace {

size_t get_words_per_record(size_t record_bytes) {
  return (record_bytes - sizeof(uint64_t)) / sizeof(uint32_t);
}

void copy_words(void* output, const void* input, size_t word_count) {
  if (word_count == 2) {
    std::memcpy(output, input, 2 * sizeof(uint32_t));  // Inlined, unlike the general copy.
  } else {
    std::memcpy(output, input, word_count * sizeof(uint32_t));
  }
}

}  // namespace

Buffer compress_records(std::span<const std::byte> records, size_t record_bytes) {
  const size_t word_count = get_words_per_record(record_bytes);
  std::vector<uint64_t> keys(records.size() / record_bytes);
  std::vector<uint32_t> words(keys.size() * word_count);
  for (size_t index = 0; index < keys.size(); ++index) {
    const std::byte* const record = &records[index * record_bytes];
    std::memcpy(&keys[index], record, sizeof(uint64_t));
    copy_words(words.data() + index * word_count, record + sizeof(uint64_t), word_count);
  }
  std::string output;
  output.reserve(records.size());
  append_scalar<uint32_t>(output, keys.size());
  ArrayEncoder encoder;
  encoder.append_array<uint64_t>(keys, output);
  encoder.append_array<uint32_t>(words, output);
  return Buffer::copy_from(output);
}

std::optional<Buffer> decompress_records(std::string_view input, size_t record_bytes,
                                         size_t max_bytes) {
  const size_t word_count = get_words_per_record(record_bytes);
  uint32_t record_count = 0;
  std::vector<uint64_t> keys;
  std::vector<uint32_t> words;
  ArrayDecoder decoder;
  if (!take_scalar(input, record_count) || record_count > max_bytes / record_bytes ||
      !decoder.take_array(input, record_count, keys) ||
      !decoder.take_array(input, record_count * word_count, words) || !input.empty()) {
    return std::nullopt;
  }
  Buffer records(record_count * record_bytes);
  for (size_t index = 0; index < keys.size(); ++index) {
    std::byte* const record = records.data() + index * record_bytes;
    std::memcpy(record, &keys[index], sizeof(uint64_t));
    copy_words(record + sizeof(uint64_t), words.data() + index * word_count, word_count);
  }
  return records;
}

}  // namespace spotps::base
