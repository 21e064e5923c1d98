#include "data/features/type_inference.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_replace.h>

#include <cmath>

#include "data/feature_keys.h"
#include "data/features/cell_text.h"
#include "data/features/time_text.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

using Cells = std::span<const std::string>;

// A column has a type if this share of its cells has it. The others are reported when they are
// read.
constexpr double kMinTypeShare = 0.9;

// Up to this many repeating numbers, such as versions or price points, are not bucketed.
constexpr size_t kMaxExactValueCount = 256;
constexpr size_t kMinCellsPerExactValue = 8;

bool is_dominant(size_t count, size_t total_count) { return count >= kMinTypeShare * total_count; }

// Also accepts what spreadsheets write: "$1,234.50", "1.234,5", "12.5%", "(3.5)". The result only
// tells numbers apart; it is not their value.
std::optional<float> parse_formatted_number(const std::string& cell) {
  std::string text = absl::StrReplaceAll(cell, {{"$", ""},
                                                {"€", ""},
                                                {"£", ""},
                                                {"%", ""},
                                                {" ", ""},
                                                {"\u00a0", ""},
                                                {"\u202f", ""},
                                                {"'", ""},
                                                {"(", "-"},
                                                {")", ""},
                                                {"\u2212", "-"}});
  const size_t point_index = text.find_last_of(".,");
  if (point_index != std::string::npos) std::erase(text, text[point_index] == '.' ? ',' : '.');
  absl::c_replace(text, ',', '.');
  return parse_number(text);
}

// Returns the coarsest precision at which no bucket has over a quarter of the distinct numbers. The
// default precision would put a narrow range, such as a city's latitudes, into one bucket.
int choose_mantissa_bit_count(const absl::flat_hash_set<float>& numbers) {
  for (int shift = kBucketShift; shift > 0; shift -= 4) {
    absl::flat_hash_map<uint32_t, size_t> bucket_sizes;
    if (absl::c_all_of(numbers, [&](float number) {
          return ++bucket_sizes[get_number_bucket(number, shift)] <= (numbers.size() + 3) / 4;
        })) {
      return kMantissaBitCount - shift;
    }
  }
  return kMantissaBitCount;
}

// Returns 0 unless cells are numbers with fractions. Whole numbers are usually identifiers.
int infer_mantissa_bit_count(Cells cells, bool has_decimal_comma) {
  const auto may_have_fraction = [](const std::string& cell) {
    return cell.find_first_of(".,-") != std::string::npos;
  };
  if (absl::c_none_of(cells, may_have_fraction)) return 0;
  size_t cell_count = 0;
  size_t plain_count = 0;
  size_t formatted_count = 0;
  absl::flat_hash_set<float> numbers;
  absl::flat_hash_map<std::string_view, size_t> texts;  // With their counts.
  for (const std::string& cell : cells) {
    if (is_missing_number(cell)) continue;
    ++cell_count;
    if (is_placeholder(cell)) continue;
    ++texts[normalize_category(cell, kReadingVersion)];
    std::optional<float> number = parse_cell_number(cell, has_decimal_comma);
    plain_count += number.has_value();
    if (!number) {
      number = parse_formatted_number(cell);
      formatted_count += number.has_value();
    }
    if (number) numbers.insert(*number);
  }
  const size_t number_count = plain_count + formatted_count;
  if (2 * number_count < cell_count ||
      !is_dominant(number_count, absl::c_count_if(cells, std::not_fn(is_placeholder))) ||
      absl::c_all_of(numbers, [](float number) { return number == std::trunc(number); })) {
    return 0;
  }
  // One frequent value, such as 0, must not make the others count as repeating.
  const size_t unique_count =
      absl::c_count_if(texts, [](const auto& entry) { return entry.second == 1; });
  if (texts.size() > std::min(kMaxExactValueCount, number_count / kMinCellsPerExactValue) ||
      2 * unique_count > texts.size()) {
    return choose_mantissa_bit_count(numbers);
  }
  // Versions such as "1.1", "1.10" and "1.1.2" are distinct only as categories.
  return formatted_count == 0 && texts.size() == numbers.size() ? kMantissaBitCount : 0;
}

// Whether cells are whole numbers, apart from missing values and a minority of placeholders. Such a
// sample, even an empty one, may come from a numeric column.
bool are_whole_numbers(Cells cells, bool has_decimal_comma) {
  size_t number_count = 0;
  size_t placeholder_count = 0;
  for (const std::string& cell : cells) {
    if (is_placeholder(cell)) {
      placeholder_count += !is_missing_number(cell);
    } else if (parse_cell_number(cell, has_decimal_comma) &&
               !parse_fractional_number(cell, has_decimal_comma)) {
      ++number_count;
    } else {
      return false;
    }
  }
  return number_count >= placeholder_count;
}

// Returns the most frequent spelling if every cell is a boolean or missing, else nullptr. Letters
// of different spellings, such as "f" and "n", are codes.
const BooleanSpelling* infer_boolean_spelling(Cells cells) {
  std::map<const BooleanSpelling*, size_t> counts;
  for (const std::string& cell : cells) {
    if (is_missing_number(cell)) continue;
    const auto* spelling = find_boolean_spelling(normalize_category(cell, kReadingVersion));
    if (spelling == nullptr) return nullptr;
    ++counts[spelling];
  }
  const auto is_single_character = [](const auto& entry) {
    return entry.first->true_text.size() == 1;
  };
  if (counts.empty() || absl::c_count_if(counts, is_single_character) > 1) return nullptr;
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

bool are_times(Cells cells) {
  std::string buffer;
  const size_t time_count = absl::c_count_if(cells, [&](const std::string& cell) {
    return normalize_time(cell, kReadingVersion, buffer).has_value();
  });
  return time_count > 0 && is_dominant(time_count, absl::c_count_if(cells, contains_digit));
}

}  // namespace

void append_file_sample(const std::string& location, TableSample&& file_sample,
                        TableSample& sample) {
  for (auto& [name, part] : file_sample) {
    ColumnSample& column = sample[name];
    column.files.push_back({location, part.file_kind, part.cells.size(), part.duration_unit_ns});
    std::ranges::move(part.cells, std::back_inserter(column.cells));
  }
}

std::optional<pb::InferredColumn> infer_column_type(Cells cells, bool has_decimal_comma) {
  pb::InferredColumn column;
  if (const BooleanSpelling* spelling = infer_boolean_spelling(cells)) {
    column.set_true_text(std::string(spelling->true_text));
  } else {
    column.set_mantissa_bit_count(infer_mantissa_bit_count(cells, has_decimal_comma));
  }
  column.set_buckets_fractions(are_whole_numbers(cells, has_decimal_comma));
  if (column.buckets_fractions()) {
    column.set_has_numbers(absl::c_any_of(cells, contains_digit));
    column.set_has_padded_numbers(absl::c_any_of(
        cells, [](const std::string& cell) { return remove_leading_zeros(cell) != cell; }));
  }
  column.set_has_times(are_times(cells));
  column.set_depends_on_reading_version(
      column.mantissa_bit_count() == 0 && absl::c_any_of(cells, [](const std::string& cell) {
        return normalize_category(cell, 0) != normalize_category(cell, 1);
      }));
  return column.ByteSizeLong() == 0 ? std::nullopt : std::optional(column);
}

bool are_labels(Cells cells, pb::LabelType label_type) {
  const auto is_label = [&](std::string cell) {
    absl::c_replace(cell, ',', '.');
    return parse_label(cell, label_type).ok();
  };
  return is_dominant(absl::c_count_if(cells, is_label), cells.size());
}

Result<std::string> detect_list_separator(Cells cells) {
  const auto find_cell_with = [&](char separator) {
    return absl::c_find_if(cells, [&](const std::string& cell) {
      return cell.find(separator) != std::string::npos && !is_array_literal(cell);
    });
  };
  std::string separators = "|,;\x02";  // Hive's default is the last.
  std::erase_if(separators,
                [&](char separator) { return find_cell_with(separator) == cells.end(); });
  if (separators.empty() && find_cell_with(' ') != cells.end()) return " ";
  if (separators.size() <= 1) return separators;
  return make_error(ErrorCode::kInvalidArgument,
                    "list cells contain both {}, as in {}, and {}, as in {}; pass --list-separator",
                    quote_text(separators.substr(0, 1)), quote_text(*find_cell_with(separators[0])),
                    quote_text(separators.substr(1, 1)),
                    quote_text(*find_cell_with(separators[1])));
}

}  // namespace spotps::data
