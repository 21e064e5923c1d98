#include "data/text/libsvm_dialect.h"

#include <absl/algorithm/container.h>

#include <array>
#include <vector>

#include "data/features/cell_text.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

using Tokens = std::vector<std::string_view>;

Tokens split_tokens(std::string_view line) {
  line = line.substr(0, line.find('#'));
  Tokens tokens;
  for (std::string_view token; !(token = take_token(line)).empty();) {
    if (!token.starts_with("qid:")) tokens.push_back(token);
  }
  return tokens;
}

bool has_colon(std::string_view token) { return token.find(':') != std::string_view::npos; }
std::string_view get_head(std::string_view token) { return token.substr(0, token.find(':')); }
std::string_view get_tail(std::string_view token) { return token.substr(token.rfind(':') + 1); }

bool is_feature(std::string_view token) {
  return has_colon(token) && token.find_first_not_of("-0123456789:") > token.rfind(':') &&
         (parse_number(get_tail(token)) || is_missing_number(get_tail(token)));
}

pb::FeatureSyntax detect_feature_syntax(const std::vector<Tokens>& rows) {
  std::array<size_t, 3> counts{};  // By number of colons.
  for (const Tokens& tokens : rows) {
    for (const std::string_view token : std::span(tokens).subspan(!has_colon(tokens[0]))) {
      ++counts[std::min<size_t>(absl::c_count(token, ':'), 2)];
    }
  }
  if (counts[2] > counts[1]) return pb::FEATURE_FIELD_INDEX_VALUE;
  return counts[0] > 0 && counts[1] == 0 ? pb::FEATURE_INDEX : pb::FEATURE_INDEX_VALUE;
}

// LABEL:WEIGHT looks like the first feature of a row without a label. Unless an option or the model
// says that rows have weights, both the labels and the weights must vary.
bool detect_label_weights(const std::vector<Tokens>& rows, const pb::InputSchema& schema,
                          pb::LabelType label_type) {
  const pb::LabelType head_type = label_type == pb::LABEL_IGNORED ? pb::LABEL_BINARY : label_type;
  const size_t weighted_count = absl::c_count_if(rows, [&](const Tokens& tokens) {
    return absl::c_count(tokens[0], ':') == 1 && parse_label(get_head(tokens[0]), head_type).ok();
  });
  if (label_type == pb::LABEL_IGNORED) {
    return !schema.weight_column().empty() && weighted_count == rows.size();
  }
  if (!schema.weight_column().empty()) return true;
  const auto varies = [&](auto get_part) {
    return absl::c_any_of(
        rows, [&](const Tokens& tokens) { return get_part(tokens[0]) != get_part(rows[0][0]); });
  };
  return weighted_count == rows.size() && varies(get_head) && varies(get_tail);
}

}  // namespace

bool is_libsvm_row(std::string_view row) {
  const Tokens tokens = split_tokens(row);
  return tokens.empty() ||
         absl::c_all_of(std::span(tokens).subspan(parse_number(tokens[0]).has_value()), is_feature);
}

bool is_row_of_numbers(std::string_view row) {
  const Tokens tokens = split_tokens(row);
  return tokens.size() > 1 && absl::c_all_of(tokens, parse_number);
}

Status detect_libsvm_dialect(std::span<const std::string_view> lines, const pb::InputSchema& schema,
                             pb::LabelType label_type, pb::TextLayout& layout) {
  std::vector<Tokens> rows;
  for (const std::string_view line : lines) {
    if (Tokens tokens = split_tokens(line); !tokens.empty()) rows.push_back(std::move(tokens));
  }
  layout.set_feature_syntax(detect_feature_syntax(rows));
  layout.set_has_label_weights(detect_label_weights(rows, schema, label_type));
  layout.set_has_label(
      label_type != pb::LABEL_IGNORED || layout.has_label_weights() || rows.empty() ||
      !absl::c_all_of(rows, [](const Tokens& tokens) { return has_colon(tokens[0]); }));
  if (layout.feature_syntax() != pb::FEATURE_INDEX || label_type != pb::LABEL_IGNORED) return {};
  for (const Tokens& tokens : rows) {
    if (!parse_number(tokens[0]) || parse_label(tokens[0], pb::LABEL_BINARY).ok()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "a row of indexes without values starts with {}, which may be a label or an "
                      "index; start every row with the label 0 or 1",
                      quote_text(tokens[0]));
  }
  return {};
}

}  // namespace spotps::data
