#include "protocol/table_spec.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "protocol/compact_rows.h"
#include "protocol/row_layout.h"
#include "protocol/window_state.h"

namespace spotps::protocol {
namespace {

constexpr size_t kMaxTableNameLength = 64;
// OPTIMIZER_ADAGRAD with shares_accumulator.
constexpr std::string_view kRowwiseAdagrad = "rowwise-adagrad";

struct OptimizerDescription {
  pb::OptimizerKind kind;
  std::string_view name;
  float default_learning_rate = 0.1F;
};

constexpr auto kOptimizers = std::to_array<OptimizerDescription>({
    {pb::OPTIMIZER_ADD, "add"},
    {pb::OPTIMIZER_SGD, "sgd", 0.01F},
    {pb::OPTIMIZER_ADAGRAD, "adagrad"},
    {pb::OPTIMIZER_DAMPED_ADAGRAD, "damped-adagrad"},
    {pb::OPTIMIZER_FTRL, "ftrl"},
    {pb::OPTIMIZER_MUON, "muon", 3},
    {pb::OPTIMIZER_ADAM, "adam", 0.003F},
    {pb::OPTIMIZER_WINDOWED_ADD, "windowed-add"},
});

const OptimizerDescription* find_optimizer(pb::OptimizerKind kind) {
  const auto* const match = std::ranges::find(kOptimizers, kind, &OptimizerDescription::kind);
  return match == kOptimizers.end() ? nullptr : match;
}

struct WireFormat {
  std::string_view name;
  bool is_bfloat16 = false;
  uint32_t pull_bit_count = 0;
  uint32_t push_bit_count = 0;
  bool is_dithered = false;
};

// The rounding errors of updates average out, unlike those of pulled values.
constexpr auto kWireFormats = std::to_array<WireFormat>({{"float32"},
                                                         {"bfloat16", true},
                                                         {"int8", false, 8, 8},
                                                         {"int4", false, 8, 4},
                                                         {"int2", false, 5, 2, true}});

struct Hyperparameter {
  std::string_view name;
  float (pb::ColumnGroup::*get)() const;
  void (pb::ColumnGroup::*set)(float);
};

using Group = pb::ColumnGroup;
constexpr std::array<Hyperparameter, 7> kHyperparameters = {{
    {"learning_rate", &Group::learning_rate, &Group::set_learning_rate},
    {"initial_accumulator", &Group::initial_accumulator, &Group::set_initial_accumulator},
    {"damping", &Group::damping, &Group::set_damping},
    {"l1", &Group::l1, &Group::set_l1},
    {"l2", &Group::l2, &Group::set_l2},
    {"weight_decay", &Group::weight_decay, &Group::set_weight_decay},
    {"initial_stddev", &Group::initial_stddev, &Group::set_initial_stddev},
}};

template <typename... Arguments>
Status reject(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

// A table's name becomes part of file names.
bool is_valid_name(std::string_view name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-' ||
           character == '.';
  };
  return !name.empty() && name.size() <= kMaxTableNameLength && name[0] != '.' &&
         std::ranges::all_of(name, is_allowed);
}

Status validate_column_group(pb::OptimizerKind optimizer, const pb::ColumnGroup& group) {
  if (group.column_count() == 0) return reject("a column group has column_count 0");
  for (const Hyperparameter& hyperparameter : kHyperparameters) {
    const float value = (group.*hyperparameter.get)();
    if (!std::isfinite(value) || value < 0) {
      return reject("{} is {}; expected a finite number of at least 0", hyperparameter.name, value);
    }
  }
  if (optimizer != pb::OPTIMIZER_ADD && group.learning_rate() == 0) {
    return reject("learning_rate is 0; expected a positive number");
  }
  if (count_state_values(optimizer, group) > 0 && group.initial_accumulator() == 0) {
    return reject("initial_accumulator is 0; expected a positive number");
  }
  if (optimizer != pb::OPTIMIZER_FTRL && (group.l1() > 0 || group.l2() > 0)) {
    return reject("l1 and l2 require optimizer ftrl, not {}", get_optimizer_name(optimizer));
  }
  if (optimizer != pb::OPTIMIZER_FTRL && optimizer != pb::OPTIMIZER_DAMPED_ADAGRAD &&
      group.damping() > 0) {
    return reject("damping requires optimizer damped-adagrad or ftrl, not {}",
                  get_optimizer_name(optimizer));
  }
  if (!is_windowed(optimizer) && group.weight_decay() > 0) {
    return reject("weight_decay requires optimizer muon or adam, not {}",
                  get_optimizer_name(optimizer));
  }
  return {};
}

bool can_blend_updates(const pb::TableSpec& spec) {
  const auto has_one_accumulator = [](const pb::ColumnGroup& group) {
    return group.column_count() == 1 || group.shares_accumulator();
  };
  return spec.optimizer() != pb::OPTIMIZER_ADD && !is_windowed(spec.optimizer()) &&
         (spec.column_groups_size() == 1 || spec.column_groups_size() == 2) &&
         spec.column_groups(0).column_count() == 1 &&
         spec.dimension() <= 1 + kMaxCompactFactorCount &&
         std::ranges::all_of(spec.column_groups(), has_one_accumulator);
}

Status validate_columns(const pb::TableSpec& spec) {
  if (spec.blends_updates() && !can_blend_updates(spec)) {
    return reject(
        "blends_updates requires sgd, adagrad or ftrl, one accumulator per group, a group of one "
        "weight and at most one of up to {} factors",
        kMaxCompactFactorCount);
  }
  if (is_windowed(spec.optimizer()) && (spec.column_groups_size() != 1 ||
                                        make_row_layout(spec).push_dimension != spec.dimension())) {
    return reject("optimizer {} requires one column group and no admission_count",
                  get_optimizer_name(spec.optimizer()));
  }
  if (spec.column_groups().empty() && spec.optimizer() == pb::OPTIMIZER_ADD) return {};
  uint64_t column_count = 0;
  for (const pb::ColumnGroup& group : spec.column_groups()) {
    RETURN_IF_ERROR(validate_column_group(spec.optimizer(), group));
    if (spec.value_type() == pb::INT64 && group.initial_stddev() > 0) {
      return reject("initial_stddev requires type float32");
    }
    column_count += group.column_count();
  }
  if (column_count != spec.dimension()) {
    return reject("the column groups have {} columns; expected dimension = {}", column_count,
                  spec.dimension());
  }
  return {};
}

Status validate_fields(const pb::TableSpec& spec) {
  if (!is_valid_name(spec.name())) {
    return reject("the name must have 1 to {} characters from [A-Za-z0-9_.-] and no leading dot",
                  kMaxTableNameLength);
  }
  if (!pb::ValueType_IsValid(spec.value_type()) || !pb::OptimizerKind_IsValid(spec.optimizer())) {
    return reject("value_type {} or optimizer {} is unknown", static_cast<int>(spec.value_type()),
                  static_cast<int>(spec.optimizer()));
  }
  if (spec.dimension() == 0 || spec.dimension() > kMaxTableDimension) {
    return reject("dimension is {}; expected 1 to {}", spec.dimension(), kMaxTableDimension);
  }
  if (spec.admission_count() > kMaxAdmissionCount) {
    return reject("admission_count is {}; expected at most {}", spec.admission_count(),
                  kMaxAdmissionCount);
  }
  if (spec.expiry_run_count() > kMaxExpiryRunCount) {
    return reject("expiry_run_count is {}; expected at most {}", spec.expiry_run_count(),
                  kMaxExpiryRunCount);
  }
  if (spec.value_type() == pb::INT64) {
    if (spec.optimizer() != pb::OPTIMIZER_ADD) {
      return reject("type int64 requires optimizer add, not {}",
                    get_optimizer_name(spec.optimizer()));
    }
    if (spec.bfloat16_wire()) return reject("wire=bfloat16 requires type float32");
    if (spec.admission_count() > 1) return reject("admission_count requires type float32");
    if (spec.has_intercept()) return reject("an intercept requires type float32");
  }
  for (const uint32_t bit_count : {spec.pull_bit_count(), spec.push_bit_count()}) {
    if (bit_count != 0 && (!is_quantized_bit_count(bit_count) || spec.value_type() == pb::INT64)) {
      return reject("wire has {} bits for each value; expected 2 to 8, and type float32",
                    bit_count);
    }
  }
  if ((spec.bfloat16_storage() || spec.float16_storage()) &&
      (spec.value_type() == pb::INT64 || is_windowed(spec.optimizer()))) {
    return reject("storage={} requires type float32 and an optimizer other than muon and adam",
                  spec.float16_storage() ? "float16" : "bfloat16");
  }
  if (!std::isfinite(spec.intercept().initial_value())) {
    return reject("the intercept's initial_value is {}", spec.intercept().initial_value());
  }
  return validate_columns(spec);
}

pb::ColumnGroup make_default_group(const pb::TableSpec& spec) {
  pb::ColumnGroup group;
  group.set_column_count(spec.dimension());
  group.set_learning_rate(find_optimizer(spec.optimizer())->default_learning_rate);
  group.set_weight_decay(spec.optimizer() == pb::OPTIMIZER_MUON ? 5 : 0);
  group.set_initial_accumulator(1);
  group.set_damping(spec.optimizer() == pb::OPTIMIZER_DAMPED_ADAGRAD ? 12 : 0);
  return group;
}

Status apply_wire_format(std::string_view name, pb::TableSpec& spec) {
  const auto* const format = std::ranges::find(kWireFormats, name, &WireFormat::name);
  if (format == kWireFormats.end()) {
    return reject("wire is \"{}\"; expected float32, bfloat16, int8, int4 or int2", name);
  }
  spec.set_bfloat16_wire(format->is_bfloat16);
  spec.set_pull_bit_count(format->pull_bit_count);
  spec.set_push_bit_count(format->push_bit_count);
  spec.set_dithered_wire(format->is_dithered);
  return {};
}

Status apply_option(const std::string& option, pb::TableSpec& spec) {
  const std::pair<std::string, std::string> name_and_value =
      absl::StrSplit(option, absl::MaxSplits('=', 1));
  const auto& [name, value] = name_and_value;
  if (name == "wire") return apply_wire_format(value, spec);
  if (option == "storage=bfloat16" || option == "storage=float16") {
    spec.set_bfloat16_storage(value == "bfloat16");
    spec.set_float16_storage(value == "float16");
    return {};
  }
  if (name == "expiry_runs" || name == "admission_count") {
    uint32_t count = 0;
    if (!absl::SimpleAtoi(value, &count)) {
      return reject("{} is \"{}\"; expected a non-negative integer", name, value);
    }
    name == "expiry_runs" ? spec.set_expiry_run_count(count) : spec.set_admission_count(count);
    return {};
  }
  for (const Hyperparameter& hyperparameter : kHyperparameters) {
    if (name != hyperparameter.name) continue;
    float number = 0;
    if (!absl::SimpleAtof(value, &number)) {
      return reject("{} is \"{}\"; expected a number", name, value);
    }
    (spec.mutable_column_groups(0)->*hyperparameter.set)(number);
    return {};
  }
  return reject(
      "option \"{}\" is unknown; expected learning_rate, initial_accumulator, damping, l1, l2, "
      "weight_decay, initial_stddev, admission_count, expiry_runs, wire, storage=bfloat16 or "
      "storage=float16",
      option);
}

Status parse_fields(const std::vector<std::string>& fields, pb::TableSpec& spec) {
  constexpr size_t kRequiredFieldCount = 4;
  if (fields.size() < kRequiredFieldCount) return reject("expected NAME:TYPE:DIMENSION:OPTIMIZER");
  spec.set_name(fields[0]);
  if (fields[1] == get_value_type_name(pb::INT64)) {
    spec.set_value_type(pb::INT64);
  } else if (fields[1] != get_value_type_name(pb::FLOAT32)) {
    return reject("type is \"{}\"; expected float32 or int64", fields[1]);
  }
  uint32_t dimension = 0;
  if (!absl::SimpleAtoi(fields[2], &dimension)) {
    return reject("dimension is \"{}\"; expected 1 to {}", fields[2], kMaxTableDimension);
  }
  spec.set_dimension(dimension);
  const bool is_rowwise = fields[3] == kRowwiseAdagrad;
  const Result<pb::OptimizerKind> optimizer =
      parse_optimizer_name(is_rowwise ? "adagrad" : fields[3]);
  if (!optimizer.ok()) return reject("{}, {}", optimizer.status().message(), kRowwiseAdagrad);
  spec.set_optimizer(*optimizer);
  *spec.add_column_groups() = make_default_group(spec);
  spec.mutable_column_groups(0)->set_shares_accumulator(is_rowwise);
  for (size_t index = kRequiredFieldCount; index < fields.size(); ++index) {
    RETURN_IF_ERROR(apply_option(fields[index], spec));
  }
  return validate_fields(spec);
}

}  // namespace

Status validate_table_spec(const pb::TableSpec& spec) {
  const Status status = validate_fields(spec);
  return status.ok() ? status : reject("table \"{}\": {}", spec.name(), status.message());
}

Result<pb::TableSpec> parse_table_spec(std::string_view text) {
  pb::TableSpec spec;
  const Status status = parse_fields(absl::StrSplit(std::string(text), ':'), spec);
  if (!status.ok()) return reject("table \"{}\": {}", text, status.message());
  return spec;
}

Result<pb::OptimizerKind> parse_optimizer_name(std::string_view name) {
  std::vector<std::string_view> names;
  for (const OptimizerDescription& optimizer : kOptimizers) {
    if (optimizer.name == name) return optimizer.kind;
    names.push_back(optimizer.name);
  }
  return reject("optimizer is \"{}\"; expected one of {}", name, fmt::join(names, ", "));
}

std::string_view get_optimizer_name(pb::OptimizerKind optimizer) {
  const OptimizerDescription* const description = find_optimizer(optimizer);
  return description != nullptr ? description->name : "unknown";
}

std::string_view get_value_type_name(pb::ValueType value_type) {
  return value_type == pb::INT64 ? "int64" : "float32";
}

}  // namespace spotps::protocol
