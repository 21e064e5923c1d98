#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "base/errors.h"

// The spellings of one value that exporters differ in. Stored models depend on these functions.
namespace spotps::data {

// The InputSchema::reading_version of new models.
inline constexpr uint32_t kReadingVersion = 3;

struct BooleanSpelling {
  std::string_view true_text;
  std::string_view false_text;
};

// Returns the spelling that has text as either value, in any letter case, or nullptr.
const BooleanSpelling* find_boolean_spelling(std::string_view text);

// Returns the text that is hashed for a categorical cell; empty for a missing value.
std::string_view normalize_category(std::string_view cell, uint32_t reading_version);

// A test without branches that most cells pass: whether cell has no surrounding blanks and
// normalize_category certainly returns it. Requires !cell.empty().
inline bool is_normal_category(std::string_view cell) {
  // By first character, the size from which a cell is no null, boolean or decimal zero.
  static constexpr auto kMinSizes = [] {
    std::array<uint32_t, 256> sizes{};
    for (const char initial : std::string_view("\\NnTtFf0")) sizes[initial] = 6;
    sizes[' '] = sizes['\t'] = UINT32_MAX;
    return sizes;
  }();
  // By last character, the smallest preceding one with which a cell has no fraction of zeros.
  static constexpr auto kMinSecondLast = [] {
    std::array<uint16_t, 256> characters{};
    characters['0'] = '1';
    characters[' '] = characters['\t'] = UINT16_MAX;
    return characters;
  }();
  const auto* bytes = reinterpret_cast<const uint8_t*>(cell.data());
  const size_t size = cell.size();
  const int second_last = bytes[size - 1 - (size > 1)] | (size == 1) << 8;
  return (size >= kMinSizes[bytes[0]]) & (second_last >= kMinSecondLast[bytes[size - 1]]);
}

// A quick test that integers pass: whether every byte after a minus sign has bit 4 set. Blanks,
// '.', ',' and '-' lack it, as does a letter of every text that normalize_category respells, so
// such a cell is also a normal category. Requires !cell.empty().
inline bool lacks_fraction_characters(std::string_view cell) {
  if (cell.front() == '-' && cell.size() > 1 && cell[1] != '0') cell.remove_prefix(1);
  const size_t size = cell.size();
  if (size < 4) return (cell[0] & cell[size / 2] & cell[size - 1] & 0x10) != 0;
  const auto load_word = [&](size_t offset) {
    uint32_t word = 0;
    std::memcpy(&word, cell.data() + offset, sizeof(word));
    return word;
  };
  uint32_t common_bits = load_word(0) & load_word(size - 4);
  for (size_t offset = 4; offset + 4 < size; offset += 4) common_bits &= load_word(offset);
  return (~common_bits & 0x10101010) == 0;
}

bool is_missing_number(std::string_view cell);

// Whether cell is how an export without labels fills its label column.
inline bool is_missing_label(std::string_view cell) {
  return cell.empty() || cell == "?" || is_missing_number(cell);
}

bool contains_digit(std::string_view cell);

// Whether cell is ASCII text without digits, such as "unknown", and so no formatted number.
bool is_placeholder(std::string_view cell);

// As parse_number. With has_decimal_comma, "1,5" is 1.5, and "1.500" is ambiguous and refused.
std::optional<float> parse_cell_number(std::string_view cell, bool has_decimal_comma);

// As parse_cell_number, but returns nullopt for a whole number.
std::optional<float> parse_fractional_number(std::string_view cell, bool has_decimal_comma);

std::optional<double> parse_double(std::string_view cell);

// Returns nullopt unless cell is a double as exporters write a large one, such as "1.2345678E7".
std::optional<double> parse_scientific_number(std::string_view cell);

// Returns nullopt unless cell is a 64-bit integer with an exponent and without a point, in its
// shortest form, such as "1e+05" or "15e3". Hexadecimal identifiers therefore stay distinct.
std::optional<int64_t> parse_exponent_integer(std::string_view cell);

// Whether a whole number of this magnitude fits 64 bits, and may be rounded in a float.
inline bool exceeds_float_precision(double number) {
  return std::abs(number) > 0x1p24 && std::abs(number) < 0x1p63;
}

// Returns the float whose exact or shortest decimal value is number, or nullopt.
// Requires exceeds_float_precision(number).
std::optional<float> restore_float(double number);

// Returns cell unless it consists of digits.
std::string_view remove_leading_zeros(std::string_view cell);

// Whether cell is an array as JSON, Python or PostgreSQL write it: [a, b], ['a', 'b'] or {a,b}.
bool is_array_literal(std::string_view cell);

// Whether cell is an array of numbers or booleans as NumPy prints it: [1 2].
bool is_numpy_array(std::string_view cell);

// Passes each element of an array literal or of a NumPy array of numbers, or each part between
// separators, to callback.
Status split_list(std::string_view cell, char separator, uint32_t reading_version,
                  absl::FunctionRef<Status(std::string_view)> callback);

}  // namespace spotps::data
