#include "table/record_codec.h"

#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "base/array_codec.h"
#include "base/hash.h"
#include "base/scalar_bytes.h"
#include "protocol/key_hash.h"
#include "table/part_format.h"

namespace spotps::table {
namespace {

// Keys that have had one update with the same quantized gradient have equal rows.
struct RowRepetitions {
  std::vector<uint32_t> is_repetition;
  std::vector<uint32_t> literal_indexes;
  std::vector<const std::byte*> literals;
};

RowRepetitions find_repetitions(std::span<const std::byte> records, size_t record_bytes) {
  const size_t row_bytes = record_bytes - kKeyBytes;
  RowRepetitions rows;
  std::vector<uint32_t> literal_indexes_by_hash(std::bit_ceil(records.size() / record_bytes * 2));
  for (size_t offset = kKeyBytes; offset < records.size(); offset += record_bytes) {
    const std::byte* const row = &records[offset];
    const uint64_t hash = base::mix64(uint64_t{load_unaligned<uint32_t>(row)} << 32 |
                                      load_unaligned<uint32_t>(row + row_bytes - sizeof(uint32_t)));
    uint32_t& index = literal_indexes_by_hash[hash & (literal_indexes_by_hash.size() - 1)];
    const bool is_repetition =
        !rows.literals.empty() && std::memcmp(rows.literals[index], row, row_bytes) == 0;
    rows.is_repetition.push_back(uint32_t{is_repetition});
    if (is_repetition) {
      rows.literal_indexes.push_back(index);
    } else {
      index = rows.literals.size();
      rows.literals.push_back(row);
    }
  }
  return rows;
}

}  // namespace

base::Buffer compress_records(std::span<const std::byte> records, size_t record_bytes) {
  const size_t record_count = records.size() / record_bytes;
  std::vector<uint32_t> differences(record_count);
  std::vector<uint32_t> lower_halves(record_count);
  uint32_t previous_upper_half = 0;
  for (size_t index = 0; index < record_count; ++index) {
    const uint64_t hash =
        protocol::hash_key(load_unaligned<uint64_t>(&records[index * record_bytes]));
    const auto upper_half = static_cast<uint32_t>(hash >> 32);
    differences[index] = upper_half - std::exchange(previous_upper_half, upper_half);
    lower_halves[index] = static_cast<uint32_t>(hash);
  }
  RowRepetitions rows = find_repetitions(records, record_bytes);
  const size_t column_count = (record_bytes - kKeyBytes) / sizeof(uint32_t);
  std::vector<uint32_t> words(rows.literals.size() * column_count);
  for (size_t index = 0; index < rows.literals.size(); ++index) {
    for (size_t column = 0; column < column_count; ++column) {
      words[column * rows.literals.size() + index] =
          load_unaligned<uint32_t>(rows.literals[index] + column * sizeof(uint32_t));
    }
  }
  std::string output;
  output.reserve(records.size());
  base::append_scalar<uint32_t>(output, record_count);
  base::ArrayEncoder encoder;
  for (const auto* array :
       {&differences, &lower_halves, &rows.is_repetition, &rows.literal_indexes, &words}) {
    encoder.append_array<uint32_t>(*array, output);
  }
  return base::Buffer::copy_from(output);
}

std::optional<base::Buffer> decompress_records(std::string_view input, size_t record_bytes,
                                               size_t max_bytes) {
  uint32_t record_count = 0;
  std::vector<uint32_t> differences;
  std::vector<uint32_t> lower_halves;
  std::vector<uint32_t> is_repetition;
  base::ArrayDecoder decoder;
  if (!base::take_scalar(input, record_count) || record_count > max_bytes / record_bytes ||
      !decoder.take_array(input, record_count, differences) ||
      !decoder.take_array(input, record_count, lower_halves) ||
      !decoder.take_array(input, record_count, is_repetition)) {
    return std::nullopt;
  }
  const size_t column_count = (record_bytes - kKeyBytes) / sizeof(uint32_t);
  const size_t literal_count = std::ranges::count(is_repetition, 0U);
  std::vector<uint32_t> literal_indexes;
  std::vector<uint32_t> words;
  if (!decoder.take_array(input, record_count - literal_count, literal_indexes) ||
      !decoder.take_array(input, literal_count * column_count, words) || !input.empty() ||
      std::ranges::any_of(literal_indexes, [=](size_t index) { return index >= literal_count; })) {
    return std::nullopt;
  }
  literal_indexes.push_back(0);  // Lets the loop choose without a branch.
  base::Buffer records(record_count * record_bytes);
  uint32_t upper_half = 0;
  for (size_t index = 0, repetition_count = 0; index < record_count; ++index) {
    std::byte* const record = records.data() + index * record_bytes;
    upper_half += differences[index];
    const uint64_t key = protocol::restore_key(uint64_t{upper_half} << 32 | lower_halves[index]);
    std::memcpy(record, &key, kKeyBytes);
    const size_t choice = size_t{is_repetition[index] != 0};
    const size_t literal_index =
        std::array<size_t, 2>{index - repetition_count, literal_indexes[repetition_count]}[choice];
    repetition_count += choice;
    for (size_t column = 0; column < column_count; ++column) {
      std::memcpy(record + kKeyBytes + column * sizeof(uint32_t),
                  &words[column * literal_count + literal_index], sizeof(uint32_t));
    }
  }
  return records;
}

}  // namespace spotps::table
