#include "data/synthetic/synthetic_spec.h"

#include <absl/algorithm/container.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <cmath>

#include "data/synthetic/ad_log_generator.h"
#include "data/synthetic/click_generator.h"
#include "data/synthetic/interaction_generator.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

using Spec = pb::SyntheticSpec;
using google::protobuf::FieldDescriptor;

constexpr double kMaxInteger = 1e15;  // Exact as a double.

constexpr SyntheticParameter kParameters[] = {
    {"rows", Spec::kRowCountFieldNumber, 1e6, 1, kMaxInteger, "Number of rows"},
    {"seed", Spec::kSeedFieldNumber, 1, 0, kMaxInteger, "Selects the planted model and the rows"},
    {"first_row", Spec::kFirstRowFieldNumber, 0, 0, kMaxInteger,
     "Index of the first row in the seed's sequence"},
    {"held_out", Spec::kHeldOutFieldNumber, 0, 0, 1,
     "Rows of the same planted model that are disjoint from the training rows"},
    {"soft_labels", Spec::kSoftLabelsFieldNumber, 0, 0, 1,
     "Labels are the planted probabilities, or the ratings without noise"},
    {"click_rate", Spec::kClickRateFieldNumber, 0.25, 0.001, 0.999, "Mean label"},
    {"pairwise", Spec::kPairwiseFieldNumber, 0, 0, 1,
     "Half of the logit's variance comes from rank-4 pairwise terms"},
    {"higher_order", Spec::kHigherOrderFieldNumber, 0, 0, 1,
     "Adds products and decision trees of three fields to the logit"},
    {"scale", Spec::kCardinalityScaleFieldNumber, 1, 0.001, 250,
     "Multiplies the cardinality of the 8 largest fields"},
    {"max_cardinality", Spec::kMaxCardinalityFieldNumber, 1e9, 1, 1e9,
     "Caps the cardinality of every field"},
    {"duplicate_fields", Spec::kDuplicateFieldCountFieldNumber, 0, 0, 26,
     "Number of fields that repeat one value in 98% of the rows"},
    {"drift", Spec::kDriftFractionFieldNumber, 1, 0, 1,
     "Fraction of the rows after which 13 fields have new keys; 1 for never"},
    {"cluster_run_length", Spec::kClusterRunLengthFieldNumber, 1, 1, kMaxInteger,
     "Number of consecutive rows that share a cluster"},
    {"sorted_by_label", Spec::kSortedByLabelFieldNumber, 0, 0, 1, "All clicks come last"},
    {"real_values", Spec::kRealValuesFieldNumber, 0, 0, 1,
     "13 fields are dense real-valued features with different scales"},
    {"uneven_lengths", Spec::kUnevenLengthsFieldNumber, 0, 0, 1,
     "Rows have a heavy-tailed number of features, from 1 to 2000"},
    {"ad_log", Spec::kAdLogFieldNumber, 0, 0, 1,
     "A day of 24 correlated fields whose weights, ads and click rate drift"},
    {"day", Spec::kDayIndexFieldNumber, 0, 0, 365, "Ad log: index of the day"},
    {"click_farm", Spec::kClickFarmFieldNumber, 0, 0, 1,
     "Ad log: bursts of clicks from short-lived users"},
    {"interactions", Spec::kInteractionsFieldNumber, 0, 0, 1,
     "32 fields with 1 million keys, whose signal is mostly pairwise"},
    {"ratings", Spec::kRatingsFieldNumber, 0, 0, 1, "Low-rank ratings instead of clicks"},
    {"users", Spec::kUserCountFieldNumber, 10000, 1, 4e9, "Ratings: number of users"},
    {"items", Spec::kItemCountFieldNumber, 2000, 1, 4e9, "Ratings: number of items"},
    {"rank", Spec::kRankFieldNumber, 8, 1, 1024, "Ratings: rank of the planted matrix"},
    {"noise", Spec::kNoiseFieldNumber, 0.5, 0, 100, "Ratings: standard deviation of the noise"},
};

const FieldDescriptor* get_field(const SyntheticParameter& parameter) {
  return Spec::descriptor()->FindFieldByNumber(parameter.field_number);
}

Result<double> parse_value(const SyntheticParameter& parameter, const std::string& text) {
  if (parameter.is_flag() && (text.empty() || text == "true")) return 1;
  if (parameter.is_flag() && text == "false") return 0;
  const bool is_integer = get_field(parameter)->cpp_type() != FieldDescriptor::CPPTYPE_DOUBLE;
  double value = 0;
  if (absl::SimpleAtod(text, &value) && value >= parameter.min_value &&
      value <= parameter.max_value && (!is_integer || value == std::floor(value))) {
    return value;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "synthetic parameter {} is {}; expected {} in [{}, {}]", parameter.name,
                    quote_text(text), is_integer ? "an integer" : "a number", parameter.min_value,
                    parameter.max_value);
}

void set_field(const FieldDescriptor* field, double value, Spec& spec) {
  const google::protobuf::Reflection* reflection = Spec::GetReflection();
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return reflection->SetBool(&spec, field, value != 0);
    case FieldDescriptor::CPPTYPE_UINT32:
      return reflection->SetUInt32(&spec, field, value);
    case FieldDescriptor::CPPTYPE_UINT64:
      return reflection->SetUInt64(&spec, field, value);
    default:
      return reflection->SetDouble(&spec, field, value);
  }
}

Status check_parameter_name(const std::string& name) {
  if (absl::c_any_of(kParameters, [&](const auto& entry) { return name == entry.name; })) return {};
  const auto append_name = [](std::string* text, const auto& entry) { text->append(entry.name); };
  return make_error(ErrorCode::kInvalidArgument,
                    "unknown synthetic parameter {}; expected one of {}", quote_text(name),
                    absl::StrJoin(kParameters, ", ", append_name));
}

Status check_generator_parameters(const Spec& spec) {
  if (spec.ad_log() + spec.interactions() + spec.ratings() > 1) {
    return {ErrorCode::kInvalidArgument,
            "synthetic parameters ad_log, interactions and ratings exclude each other"};
  }
  if (spec.higher_order() && (spec.interactions() || spec.ratings())) {
    return {ErrorCode::kInvalidArgument,
            "synthetic parameter higher_order excludes interactions and ratings"};
  }
  if (!spec.ad_log() && (spec.day_index() > 0 || spec.click_farm())) {
    return {ErrorCode::kInvalidArgument, "synthetic parameters day and click_farm require ad_log"};
  }
  return {};
}

}  // namespace

bool SyntheticParameter::is_flag() const {
  return get_field(*this)->cpp_type() == FieldDescriptor::CPPTYPE_BOOL;
}

std::span<const SyntheticParameter> get_synthetic_parameters() { return kParameters; }

Result<Spec> make_synthetic_spec(const std::map<std::string, std::string>& values) {
  for (const auto& [name, text] : values) RETURN_IF_ERROR(check_parameter_name(name));
  Spec spec;
  for (const SyntheticParameter& parameter : kParameters) {
    double value = parameter.default_value;
    if (const auto entry = values.find(parameter.name); entry != values.end()) {
      ASSIGN_OR_RETURN(value, parse_value(parameter, entry->second));
    }
    set_field(get_field(parameter), value, spec);
  }
  RETURN_IF_ERROR(check_generator_parameters(spec));
  if (spec.ad_log()) {
    calibrate_ad_log_model(spec);
  } else if (spec.interactions()) {
    calibrate_interaction_model(spec);
  } else if (!spec.ratings()) {
    calibrate_click_model(spec);
  }
  return spec;
}

Result<Spec> parse_synthetic_spec(std::string_view text) {
  std::map<std::string, std::string> values;
  for (const absl::string_view item : absl::StrSplit(std::string(text), ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> entry = absl::StrSplit(item, absl::MaxSplits('=', 1));
    values[absl::StrReplaceAll(entry.first, {{"-", "_"}})] = entry.second;
  }
  return make_synthetic_spec(values);
}

}  // namespace spotps::data
