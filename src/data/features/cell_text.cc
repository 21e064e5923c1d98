#include "data/features/cell_text.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>

#include "data/features/column_names.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

constexpr std::string_view kEllipsis = "...";

constexpr BooleanSpelling kBooleanSpellings[] = {
    {"1", "0"}, {"true", "false"}, {"t", "f"}, {"yes", "no"}, {"y", "n"}};

// Removes a fraction of at most max_zero_count zeros from a whole number. pandas appends ".0"
// whenever a column has a missing value, and a DECIMAL column has a fixed number of digits.
std::string_view remove_zero_fraction(std::string_view cell, size_t max_zero_count) {
  if (!cell.ends_with('0')) return cell;
  const size_t point_index = cell.find_last_not_of('0');
  if (point_index == kNotFound || cell[point_index] != '.' ||
      cell.size() - point_index - 1 > max_zero_count) {
    return cell;
  }
  const std::string_view number = cell.substr(0, point_index);
  const std::string_view digits = number.substr(number.starts_with('-'));
  return !digits.empty() && absl::c_all_of(digits, absl::ascii_isdigit) ? number : cell;
}

// Removes the first element of an array literal's contents from text and returns it.
std::string_view take_array_element(std::string_view& text, char separator) {
  text = trim_blanks(text);
  const bool is_quoted = text.starts_with('"') || text.starts_with('\'');
  const char separators[] = {',', separator};
  const size_t end = std::min(
      is_quoted ? text.find(text.front(), 1) : text.find_first_of(separators, 0, 2), text.size());
  const std::string_view element = text.substr(is_quoted, end - is_quoted);
  text.remove_prefix(std::min(end + 1, text.size()));
  return !is_quoted && element == "None" ? std::string_view() : element;
}

// If text starts with Python's escape of a code point, without the backslash, appends that as
// UTF-8. Returns the size of the escape, or 0.
size_t append_escaped_code_point(std::string_view text, std::string& element) {
  const size_t prefix_index = std::string_view("xuU").find(text.front());
  if (prefix_index == kNotFound) return 0;
  const size_t size = 1 + (2 << prefix_index);
  uint32_t code = 0;
  if (size > text.size() ||
      std::from_chars(text.data() + 1, text.data() + size, code, 16).ptr != text.data() + size ||
      code > 0x10ffff) {
    return 0;
  }
  constexpr uint8_t kLeadingBits[] = {0, 0xc0, 0xe0, 0xf0};
  int continuation_count = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000);
  element += static_cast<char>(kLeadingBits[continuation_count] | code >> 6 * continuation_count);
  while (continuation_count-- > 0) {
    element += static_cast<char>(0x80 | (code >> 6 * continuation_count & 0x3f));
  }
  return size;
}

// Removes a quoted element from text, and returns it without its quotes and backslash escapes.
std::string take_escaped_element(std::string_view& text) {
  constexpr std::string_view kEscapes = "\\\"'nrt";
  constexpr std::string_view kCharacters = "\\\"'\n\r\t";
  std::string element;
  size_t index = 1;
  for (; index < text.size() && text[index] != text.front(); ++index) {
    const bool is_escape = text[index] == '\\' && index + 1 < text.size();
    if (const size_t size =
            is_escape ? append_escaped_code_point(text.substr(index + 1), element) : 0) {
      index += size;
      continue;
    }
    const size_t escape_index = is_escape ? kEscapes.find(text[index + 1]) : kNotFound;
    element += escape_index == kNotFound ? text[index] : kCharacters[escape_index];
    index += escape_index != kNotFound;
  }
  text.remove_prefix(std::min(index + 1, text.size()));
  return element;
}

std::string_view trim_whitespace(std::string_view text) {
  const auto trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {trimmed.data(), trimmed.size()};
}

// Returns the elements of an array as NumPy prints it, such as "[ 7 12]" or "[0.5 1. ]". Returns
// none unless all are numbers, booleans, None or the ellipsis of a long array. None becomes "".
std::vector<std::string_view> split_numpy_array(std::string_view cell) {
  constexpr std::string_view kWhitespace = " \r\n";
  if (!cell.starts_with('[') || cell.find_first_of(",\"'") != kNotFound) return {};
  cell = cell.substr(1, cell.size() - 2);
  std::vector<std::string_view> elements;
  for (size_t begin = 0, end = 0;
       (begin = cell.find_first_not_of(kWhitespace, end)) != kNotFound;) {
    end = std::min(cell.find_first_of(kWhitespace, begin), cell.size());
    std::string_view element = cell.substr(begin, end - begin);
    if (element == "None") {
      element = {};
    } else if (element != kEllipsis || elements.empty()) {
      if (element.ends_with('.')) element.remove_suffix(1);
      if (!parse_double(element) && element != "True" && element != "False") return {};
    }
    elements.push_back(element);
  }
  return elements;
}

// Removes the nulls before a quoted element or the end of text, since NumPy prints no commas:
// [None nan 'a' None None].
std::string_view remove_leading_nulls(std::string_view text) {
  std::string_view rest = text;
  while (true) {
    const std::string_view word = rest.substr(0, rest.substr(0, 5).find_first_of(" \r\n"));
    if (word != "None" && word != "nan") break;
    rest = trim_whitespace(rest.substr(word.size()));
  }
  return rest.empty() || rest.starts_with('"') || rest.starts_with('\'') ? rest : text;
}

// A DECIMAL zero with a scale above 6, as Arrow, Java and Python write it: "0E-9".
bool is_decimal_zero(std::string_view cell) {
  return cell.size() > 3 && cell.starts_with("0E-") &&
         absl::c_all_of(cell.substr(3), absl::ascii_isdigit);
}

// Returns nullopt unless cell is a JSON array of scalars.
std::optional<std::vector<std::string>> parse_json_array(std::string_view cell) {
  const auto json = nlohmann::json::parse(cell, nullptr, /*allow_exceptions=*/false);
  if (!json.is_array()) return std::nullopt;
  std::vector<std::string> elements;
  for (const nlohmann::json& element : json) {
    if (element.is_structured()) return std::nullopt;
    elements.push_back(element.is_string() ? element.get<std::string>() : element.dump());
  }
  return elements;
}

}  // namespace

const BooleanSpelling* find_boolean_spelling(std::string_view text) {
  for (const BooleanSpelling& spelling : kBooleanSpellings) {
    if (equals_ignoring_case(text, spelling.true_text) ||
        equals_ignoring_case(text, spelling.false_text)) {
      return &spelling;
    }
  }
  return nullptr;
}

std::string_view normalize_category(std::string_view cell, uint32_t reading_version) {
  if (reading_version == 0) return remove_zero_fraction(cell, 1);
  if (cell.size() <= 5) {
    // "NA" and "None" are also names of categories.
    constexpr std::string_view kNullSpellings[] = {"\\N", "NULL", "null", "NaN", "nan"};
    if (absl::c_linear_search(kNullSpellings, cell)) return {};
    if (equals_ignoring_case(cell, "true")) return "true";
    if (equals_ignoring_case(cell, "false")) return "false";
    if (reading_version >= 2 && is_decimal_zero(cell)) return "0";
  }
  cell = remove_zero_fraction(cell, cell.size());
  return reading_version >= 3 && cell == "-0" ? "0" : cell;
}

bool is_missing_number(std::string_view cell) {
  constexpr std::string_view kSpellings[] = {"na", "n/a", "#n/a", "nan", "null", "none", "\\n"};
  return absl::c_any_of(
      kSpellings, [&](std::string_view spelling) { return equals_ignoring_case(cell, spelling); });
}

bool contains_digit(std::string_view cell) { return absl::c_any_of(cell, absl::ascii_isdigit); }

bool is_placeholder(std::string_view cell) {
  return !contains_digit(cell) && absl::c_all_of(cell, absl::ascii_isascii);
}

std::optional<float> parse_cell_number(std::string_view cell, bool has_decimal_comma) {
  if (!has_decimal_comma) return parse_number(cell);
  if (cell.size() > 4 && cell[cell.size() - 4] == '.') return std::nullopt;
  std::string text(cell);
  absl::c_replace(text, ',', '.');
  return parse_number(text);
}

std::optional<float> parse_fractional_number(std::string_view cell, bool has_decimal_comma) {
  if (cell.empty() || lacks_fraction_characters(cell)) return std::nullopt;
  // A float would round away the fraction of 1234567.01.
  std::string text(cell);
  absl::c_replace(text, ',', '.');
  double number = 0;
  if (!absl::SimpleAtod(text, &number) || number == std::trunc(number)) return std::nullopt;
  return parse_cell_number(cell, has_decimal_comma);
}

std::optional<double> parse_double(std::string_view cell) {
  double number = 0;
  return absl::SimpleAtod({cell.data(), cell.size()}, &number) ? std::optional(number)
                                                               : std::nullopt;
}

std::optional<double> parse_scientific_number(std::string_view cell) {
  const size_t point_index = cell.starts_with('-') + 1;
  if (cell.size() <= point_index || cell[point_index] != '.' ||
      cell.find_first_of("eE") == kNotFound) {
    return std::nullopt;
  }
  return parse_double(cell);
}

std::optional<int64_t> parse_exponent_integer(std::string_view cell) {
  const size_t letter_index = cell.find_first_of("eE");
  if (letter_index == kNotFound) return std::nullopt;
  std::string text(cell.substr(0, letter_index));
  std::string_view exponent = cell.substr(letter_index + 1);
  if (exponent.starts_with('+')) exponent.remove_prefix(exponent.starts_with("+0") ? 2 : 1);
  const auto is_unpadded_number = [](std::string_view digits) {
    return !digits.empty() && digits.front() != '0' && absl::c_all_of(digits, absl::ascii_isdigit);
  };
  if (!is_unpadded_number(std::string_view(text).substr(text.starts_with('-'))) ||
      text.ends_with('0') || !is_unpadded_number(exponent) || exponent.size() > 2) {
    return std::nullopt;
  }
  text.append(std::stoi(std::string(exponent)), '0');
  int64_t number = 0;
  return absl::SimpleAtoi(text, &number) ? std::optional(number) : std::nullopt;
}

std::optional<float> restore_float(double number) {
  const auto nearest = static_cast<float>(number);
  if (nearest == number) return nearest;
  std::array<char, 32> buffer;
  char* const end =
      std::to_chars(buffer.begin(), buffer.end(), nearest, std::chars_format::scientific).ptr;
  return parse_double({buffer.data(), end}) == number ? std::optional(nearest) : std::nullopt;
}

std::string_view remove_leading_zeros(std::string_view cell) {
  if (!cell.starts_with('0') || !absl::c_all_of(cell, absl::ascii_isdigit)) return cell;
  return cell.substr(std::min(cell.find_first_not_of('0'), cell.size() - 1));
}

bool is_array_literal(std::string_view cell) {
  return (cell.starts_with('[') && cell.ends_with(']')) ||
         (cell.starts_with('{') && cell.ends_with('}'));
}

bool is_numpy_array(std::string_view cell) {
  return is_array_literal(cell) && !split_numpy_array(cell).empty();
}

Status split_list(std::string_view cell, char separator, uint32_t reading_version,
                  absl::FunctionRef<Status(std::string_view)> callback) {
  if (is_array_literal(cell)) {
    const bool has_escapes = reading_version >= 2 && cell.find('\\') != kNotFound;
    if (const auto elements = has_escapes ? parse_json_array(cell) : std::nullopt) {
      for (const std::string& element : *elements) RETURN_IF_ERROR(callback(element));
      return {};
    }
    if (const auto elements = split_numpy_array(cell); reading_version >= 3 && !elements.empty()) {
      if (absl::c_linear_search(elements, kEllipsis)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "NumPy has omitted elements of the list {}; export it as JSON or Parquet",
                          quote_text(cell));
      }
      for (const std::string_view element : elements) RETURN_IF_ERROR(callback(element));
      return {};
    }
    for (cell = cell.substr(1, cell.size() - 2); !cell.empty();) {
      if (reading_version < 3) {
        RETURN_IF_ERROR(callback(take_array_element(cell, separator)));
        continue;
      }
      cell = remove_leading_nulls(trim_whitespace(cell));
      RETURN_IF_ERROR(cell.starts_with('"') || cell.starts_with('\'')
                          ? callback(take_escaped_element(cell))
                          : callback(take_array_element(cell, separator)));
    }
    return {};
  }
  for (size_t begin = 0, end = 0; begin < cell.size(); begin = end + 1) {
    end = std::min(cell.find(separator, begin), cell.size());
    RETURN_IF_ERROR(callback(cell.substr(begin, end - begin)));
  }
  return {};
}

}  // namespace spotps::data
