#include "table/record_codec.h"

#include <cstring>
#include <utility>

#include "base/array_codec.h"
#include "base/scalar_bytes.h"
#include "protocol/key_hash.h"
#include "table/part_format.h"

namespace spotps::table {

base::Buffer compress_records(std::span<const std::byte> records, size_t record_bytes) {
  const size_t record_count = records.size() / record_bytes;
  const size_t column_count = (record_bytes - kKeyBytes) / sizeof(uint32_t);
  std::vector<uint32_t> differences(record_count);
  std::vector<uint32_t> lower_halves(record_count);
  std::vector<uint32_t> words(record_count * column_count);
  uint32_t previous_upper_half = 0;
  for (size_t index = 0; index < record_count; ++index) {
    const std::byte* const record = &records[index * record_bytes];
    const uint64_t hash = protocol::hash_key(load_unaligned<uint64_t>(record));
    const auto upper_half = static_cast<uint32_t>(hash >> 32);
    differences[index] = upper_half - std::exchange(previous_upper_half, upper_half);
    lower_halves[index] = static_cast<uint32_t>(hash);
    for (size_t column = 0; column < column_count; ++column) {
      words[column * record_count + index] =
          load_unaligned<uint32_t>(record + kKeyBytes + column * sizeof(uint32_t));
    }
  }
  std::string output;
  output.reserve(records.size());
  base::append_scalar<uint32_t>(output, record_count);
  base::ArrayEncoder encoder;
  for (const auto* array : {&differences, &lower_halves, &words}) {
    encoder.append_array<uint32_t>(*array, output);
  }
  return base::Buffer::copy_from(output);
}

std::optional<base::Buffer> decompress_records(std::string_view input, size_t record_bytes,
                                               size_t max_bytes) {
  const size_t column_count = (record_bytes - kKeyBytes) / sizeof(uint32_t);
  uint32_t record_count = 0;
  std::vector<uint32_t> differences;
  std::vector<uint32_t> lower_halves;
  std::vector<uint32_t> words;
  base::ArrayDecoder decoder;
  if (!base::take_scalar(input, record_count) || record_count > max_bytes / record_bytes ||
      !decoder.take_array(input, record_count, differences) ||
      !decoder.take_array(input, record_count, lower_halves) ||
      !decoder.take_array(input, record_count * column_count, words) || !input.empty()) {
    return std::nullopt;
  }
  base::Buffer records(record_count * record_bytes);
  uint32_t upper_half = 0;
  for (size_t index = 0; index < record_count; ++index) {
    std::byte* const record = records.data() + index * record_bytes;
    upper_half += differences[index];
    const uint64_t key = protocol::restore_key(uint64_t{upper_half} << 32 | lower_halves[index]);
    std::memcpy(record, &key, kKeyBytes);
    for (size_t column = 0; column < column_count; ++column) {
      std::memcpy(record + kKeyBytes + column * sizeof(uint32_t),
                  &words[column * record_count + index], sizeof(uint32_t));
    }
  }
  return records;
}

}  // namespace spotps::table
