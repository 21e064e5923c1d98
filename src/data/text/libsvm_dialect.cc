#include "data/text/libsvm_dialect.h"

#include <absl/algorithm/container.h>

#include <array>
#include <functional>
#include <vector>

#include "data/features/cell_text.h"
#include "data/features/format_rules.h"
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

// Whether the row can be read as LABEL[:WEIGHT] and features.
bool may_start_with_label(pb::LabelType label_type, const Tokens& tokens) {
  if (!has_colon(tokens[0])) return true;
  // A rating is followed by a user and an item.
  return absl::c_count(tokens[0], ':') == 1 && parse_label(get_head(tokens[0]), label_type).ok() &&
         parse_number(get_tail(tokens[0])) >= 0 &&
         (label_type != pb::LABEL_REAL || tokens.size() > 2);
}

bool may_start_with_feature(pb::FeatureSyntax syntax, const Tokens& tokens) {
  // As an index, the label -1 is the intercept's key.
  return syntax != pb::FEATURE_INDEX &&
         absl::c_count(tokens[0], ':') == (syntax == pb::FEATURE_INDEX_VALUE ? 1 : 2) &&
         parse_feature_index(get_head(tokens[0])).value_or(UINT64_MAX) != UINT64_MAX;
}

bool vary_in_first_token(const std::vector<Tokens>& rows,
                         std::string_view (*get_part)(std::string_view)) {
  return absl::c_any_of(
      rows, [&](const Tokens& tokens) { return get_part(tokens[0]) != get_part(rows[0][0]); });
}

// Rows without labels are an error here, so both the labels and the weights must vary.
bool infer_label_weights(const std::vector<Tokens>& rows, pb::LabelType label_type) {
  const auto is_weighted = [&](const Tokens& tokens) {
    return absl::c_count(tokens[0], ':') == 1 && parse_label(get_head(tokens[0]), label_type).ok();
  };
  return absl::c_all_of(rows, is_weighted) && vary_in_first_token(rows, get_head) &&
         vary_in_first_token(rows, get_tail);
}

// Returns the token after the first that has this index, or "".
std::string_view find_feature(const Tokens& tokens, std::string_view index) {
  const auto token = std::ranges::find(tokens.begin() + 1, tokens.end(), index, get_head);
  return token == tokens.end() ? "" : *token;
}

bool has_unknown_first_index(const Tokens& tokens, const pb::InputSchema& schema) {
  return absl::c_linear_search(schema.unknown_label_indexes(),
                               parse_feature_index(get_head(tokens[0])));
}

// Users and items have the value 1.
bool has_binary_features(const Tokens& tokens) {
  return absl::c_all_of(std::span(tokens).subspan(1),
                        [](std::string_view token) { return parse_number(get_tail(token)) == 1; });
}

// Whether the first token, as a feature, contradicts the row or the model.
bool contradicts_first_feature(const Tokens& tokens, const pb::InputSchema& schema) {
  const std::string_view feature = find_feature(tokens, get_head(tokens[0]));
  if (!feature.empty()) return feature != tokens[0];
  // A new feature 0 would precede the feature 1, with which the other rows start.
  return !schema.weight_column().empty() && has_unknown_first_index(tokens, schema) &&
         find_feature(tokens, "1").empty();
}

// Whether the row has the indexes 0 and 1 as often as every training row only with its first token.
bool needs_first_feature(const pb::LabelIndexCount& minimum, const Tokens& tokens) {
  const auto count_index = [&](uint64_t index) {
    return absl::c_count_if(std::span(tokens).subspan(1), [&](std::string_view token) {
      return parse_feature_index(get_head(token)) == index;
    });
  };
  const bool starts_with_0 = parse_feature_index(get_head(tokens[0])) == 0U;
  return count_index(0) + count_index(1) < minimum.total() ||
         (starts_with_0 ? count_index(0) < minimum.index_0() : count_index(1) < minimum.index_1());
}

// The parser takes any number for an ignored label, and so would drop a first feature.
Status check_weighted_labels(const std::vector<Tokens>& rows, const pb::InputSchema& schema) {
  const pb::LabelType label_type = schema.has_real_labels() ? pb::LABEL_REAL : pb::LABEL_BINARY;
  for (const Tokens& tokens : rows) {
    if (!is_feature(tokens[0]) || parse_label(get_head(tokens[0]), label_type).ok()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "a row starts with {}; with --weight-column {}, expected LABEL:WEIGHT with "
                      "the label 0, 1 or -1 (omit the option for rows without labels)",
                      quote_text(tokens[0]), kLibsvmWeightColumn);
  }
  return {};
}

// Returns whether rows that need no labels start with LABEL:WEIGHT, which also has the form of a
// feature; ROW_START_UNDECLARED if each row has to tell. See journal/review-of-input-0.5.0.md.
Result<pb::RowStart> resolve_row_start(const std::vector<Tokens>& rows,
                                       const pb::InputSchema& schema, pb::FeatureSyntax syntax) {
  constexpr pb::RowStart kLabel = pb::ROW_START_LABEL_WEIGHT;
  constexpr pb::RowStart kFeature = pb::ROW_START_FEATURE;
  if (schema.row_start() == kLabel) RETURN_IF_ERROR(check_weighted_labels(rows, schema));
  if (schema.row_start() != pb::ROW_START_UNDECLARED) return schema.row_start();
  const bool has_weights = !schema.weight_column().empty();
  const pb::LabelType label_type =
      has_weights && schema.has_real_labels() ? pb::LABEL_REAL : pb::LABEL_BINARY;
  const auto row = absl::c_find_if(rows, [](const Tokens& tokens) { return has_colon(tokens[0]); });
  if (row == rows.end()) return has_weights ? kLabel : kFeature;
  if (!absl::c_all_of(rows, std::bind_front(may_start_with_label, label_type))) return kFeature;
  if (!absl::c_all_of(rows, std::bind_front(may_start_with_feature, syntax))) return kLabel;
  const bool has_inferred_weights = infer_label_weights(rows, label_type);
  if (!has_weights) {
    if (absl::c_all_of(rows,
                       std::bind_front(needs_first_feature, schema.min_label_index_count()))) {
      return kFeature;
    }
    if (!has_inferred_weights) return pb::ROW_START_UNDECLARED;
  }
  // Without its first token, such a row has the same prediction, or no longer repeats an index.
  const auto has_redundant_start = [&](const Tokens& tokens) {
    return has_unknown_first_index(tokens, schema) ||
           !find_feature(tokens, get_head(tokens[0])).empty();
  };
  if (absl::c_all_of(rows, has_redundant_start)) return kLabel;
  if (has_inferred_weights &&
      (label_type == pb::LABEL_REAL ? absl::c_all_of(rows, has_binary_features)
                                    : absl::c_any_of(rows, [&](const Tokens& tokens) {
                                        return contradicts_first_feature(tokens, schema);
                                      }))) {
    return kLabel;
  }
  return make_row_start_error(row->front());
}

}  // namespace

Status make_row_start_error(std::string_view token) {
  return make_error(
      ErrorCode::kInvalidArgument,
      "the row starts with {}, which may be LABEL:WEIGHT (pass --weight-column {}) or "
      "a feature (pass --unlabeled, or start every row with the label 0)",
      quote_text(token), kLibsvmWeightColumn);
}

bool has_two_predictions(std::string_view first_token, const pb::InputSchema& schema) {
  const Tokens tokens = {first_token};
  return has_colon(first_token) && may_start_with_label(pb::LABEL_BINARY, tokens) &&
         !has_unknown_first_index(tokens, schema);
}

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
  if (label_type == pb::LABEL_IGNORED) {
    ASSIGN_OR_RETURN(const pb::RowStart start,
                     resolve_row_start(rows, schema, layout.feature_syntax()));
    layout.set_has_label_weights(start == pb::ROW_START_LABEL_WEIGHT);
    layout.set_has_undecided_start(start == pb::ROW_START_UNDECLARED);
  } else {
    layout.set_has_label_weights(!schema.weight_column().empty() ||
                                 infer_label_weights(rows, label_type));
  }
  layout.set_has_label(
      label_type != pb::LABEL_IGNORED || layout.has_label_weights() || rows.empty() ||
      !absl::c_all_of(rows, [](const Tokens& tokens) { return has_colon(tokens[0]); }));
  if (schema.row_start() == pb::ROW_START_FEATURE && layout.has_label() && !rows.empty()) {
    return {ErrorCode::kInvalidArgument, "--unlabeled requires rows that start with INDEX:VALUE"};
  }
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
