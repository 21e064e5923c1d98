#include "data/text/libsvm_dialect.h"

#include <absl/algorithm/container.h>

#include <array>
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

bool is_weighted_label(std::string_view token, pb::LabelType label_type) {
  return absl::c_count(token, ':') == 1 && parse_label(get_head(token), label_type).ok();
}

bool vary_in_label_and_weight(const std::vector<Tokens>& rows) {
  const auto varies = [&](auto get_part) {
    return absl::c_any_of(
        rows, [&](const Tokens& tokens) { return get_part(tokens[0]) != get_part(rows[0][0]); });
  };
  return varies(get_head) && varies(get_tail);
}

// LABEL:WEIGHT looks like the first feature of a row without a label. Unless an option or the model
// says that rows have weights, both the labels and the weights must vary.
bool detect_label_weights(const std::vector<Tokens>& rows, const pb::InputSchema& schema,
                          pb::LabelType label_type) {
  const auto is_weighted = [&](const Tokens& tokens) {
    return is_weighted_label(tokens[0], label_type);
  };
  return !schema.weight_column().empty() ||
         (absl::c_all_of(rows, is_weighted) && vary_in_label_and_weight(rows));
}

bool repeats_first_index(const Tokens& tokens) {
  return absl::c_any_of(std::span(tokens).subspan(1), [&](std::string_view token) {
    return get_head(token) == get_head(tokens[0]);
  });
}

// Whether the row's first token is no feature. As an index, the label -1 is the intercept's key.
bool starts_with_label(const Tokens& tokens, const pb::WeightDetection& detection) {
  const std::optional<uint64_t> index = parse_feature_index(get_head(tokens[0]));
  return !has_colon(tokens[0]) || !index ||
         (*index == UINT64_MAX && absl::c_linear_search(detection.absent_indexes(), *index)) ||
         absl::c_any_of(std::span(tokens).subspan(1),
                        [](std::string_view token) { return absl::c_count(token, ':') > 1; });
}

// Whether too many rows start with an index that the model lacks for it to be a new feature. If all
// do, both readings give the same predictions.
bool start_with_absent_indexes(const std::vector<Tokens>& rows,
                               const pb::WeightDetection& detection) {
  constexpr double kMinRowShare = 0.1;
  const auto has_absent_index = [&](const Tokens& tokens) {
    return absl::c_linear_search(detection.absent_indexes(),
                                 parse_feature_index(get_head(tokens[0])));
  };
  // A new feature would precede the feature with which the other rows start.
  const auto replaces_first_feature = [&](const Tokens& tokens) {
    return has_absent_index(tokens) &&
           (tokens.size() == 1 || !is_weighted_label(tokens[1], detection.label_type()));
  };
  // A one-hot feature also starts each row with one of its indexes, but always with the value 1.
  const auto has_value_1 = [](const Tokens& tokens) {
    return parse_number(get_tail(tokens[0])) == 1;
  };
  return absl::c_all_of(rows, has_absent_index) ||
         (!absl::c_all_of(rows, has_value_1) &&
          absl::c_count_if(rows, replaces_first_feature) >= kMinRowShare * rows.size());
}

Status make_ambiguous_weight_error(std::string_view token) {
  return make_error(
      ErrorCode::kInvalidArgument,
      "the row starts with {}, which may be LABEL:WEIGHT (pass --weight-column {}) or "
      "a feature (start every row with the label 0)",
      quote_text(token), kLibsvmWeightColumn);
}

// For a model whose input had no weights, a first token is a feature unless training would take it
// for LABEL:WEIGHT and the rows give further evidence.
Result<bool> detect_unexpected_weights(const std::vector<Tokens>& rows,
                                       const pb::InputSchema& schema) {
  const pb::WeightDetection& detection = schema.weight_detection();
  // Any index is a valid rating, so only the labels of clicks count.
  if (!detect_label_weights(rows, schema, pb::LABEL_BINARY)) return false;
  constexpr double kMinRowShare = 0.1;  // A few rows may repeat their first feature.
  const auto has_label = [&](const Tokens& tokens) { return starts_with_label(tokens, detection); };
  if (absl::c_count_if(rows, has_label) >= kMinRowShare * rows.size()) return true;
  const bool has_index_0 = !absl::c_linear_search(detection.absent_indexes(), 0U);
  const bool has_index_1 = !absl::c_linear_search(detection.absent_indexes(), 1U);
  if (absl::c_count_if(rows, repeats_first_index) >= kMinRowShare * rows.size()) {
    // A row may repeat a feature, and the model has every index that starts a row.
    if (has_index_0 && has_index_1) return make_ambiguous_weight_error(rows[0][0]);
    return true;
  }
  // If the model lacks both indexes, both readings give the same predictions.
  if (!(has_index_0 || has_index_1) || !start_with_absent_indexes(rows, detection)) return false;
  return make_ambiguous_weight_error(rows[0][0]);
}

// As detect_label_weights, for rows that need no labels. If the model's input had weights, these
// rows may have weights, plain labels or neither.
Result<bool> detect_ignored_weights(const std::vector<Tokens>& rows,
                                    const pb::InputSchema& schema) {
  if (schema.weight_column().empty()) return detect_unexpected_weights(rows, schema);
  const pb::WeightDetection& detection = schema.weight_detection();
  const auto may_have_label = [&](const Tokens& tokens) {
    return !has_colon(tokens[0]) || is_weighted_label(tokens[0], detection.label_type());
  };
  if (!absl::c_all_of(rows, may_have_label)) return false;
  if (start_with_absent_indexes(rows, detection) || absl::c_any_of(rows, [&](const Tokens& tokens) {
        return starts_with_label(tokens, detection) || repeats_first_index(tokens);
      })) {
    return true;
  }
  // A rating is followed by a user and an item.
  if (detection.label_type() == pb::LABEL_REAL &&
      absl::c_all_of(rows, [](const Tokens& tokens) { return tokens.size() <= 2; })) {
    return false;
  }
  const auto has_binary_features = [](const Tokens& tokens) {
    return absl::c_all_of(std::span(tokens).subspan(1), [](std::string_view token) {
      return parse_number(get_tail(token)) == 1;
    });
  };
  // Users and items have the value 1, whereas the indexes 0 and 1 of a click may have any.
  if (!detection.is_inherited() ||
      (detection.label_type() == pb::LABEL_REAL && vary_in_label_and_weight(rows) &&
       absl::c_all_of(rows, has_binary_features)))
    return true;
  return make_ambiguous_weight_error(rows[0][0]);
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
  ASSIGN_OR_RETURN(const bool has_label_weights,
                   label_type == pb::LABEL_IGNORED
                       ? detect_ignored_weights(rows, schema)
                       : detect_label_weights(rows, schema, label_type));
  layout.set_has_label_weights(has_label_weights);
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
