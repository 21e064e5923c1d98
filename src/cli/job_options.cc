#include "cli/job_options.h"

#include <map>

#include "cli/input_options.h"

namespace spotps::cli {
namespace {

// Adds options to one group of the help text.
class OptionGroup {
 public:
  OptionGroup(CLI::App& command, std::string name) : command_(command), name_(std::move(name)) {}

  template <typename Value>
  CLI::Option* add(const std::string& name, Value& value, const std::string& description) {
    return command_.add_option(name, value, description)->group(name_);
  }

  // CLI11 would wrap a negative number into an unsigned variable.
  template <typename Value>
  CLI::Option* add_count(const std::string& name, Value& value, const std::string& description) {
    const auto check_sign = [](const std::string& text) {
      return text.starts_with('-') ? text + " is negative" : std::string();
    };
    return add(name, value, description)->check(check_sign)->type_name("N");
  }

 private:
  CLI::App& command_;
  std::string name_;
};

void add_model_options(OptionGroup group, submit::JobOptions& options) {
  group.add("--model", options.model, "lr, fm, mf, dcn, integer or custom")->capture_default_str();
  group.add_count("--factors", options.factor_count, "fm, mf: factors per feature [16]");
  group.add_count("--embedding-dimension", options.shape.embedding_dimension,
                  "dcn: values per feature [16]");
  group.add_count("--cross-layers", options.shape.cross_layer_count,
                  "dcn: cross layers; 0 gives a plain MLP [3]");
  group.add_count("--cross-rank", options.shape.cross_rank, "dcn: rank of a cross layer [64]");
  group.add("--hidden-units", options.shape.hidden_units, "dcn: widths of the MLP [512,256,128]")
      ->type_name("N,...");
  group.add_count("--epochs", options.epoch_count,
                  "Passes over the input [1; mf: searched, up to 20]");
  static const std::map<std::string, submit::RowOrder> kOrders = {
      {"time", submit::RowOrder::kTime}, {"shuffle", submit::RowOrder::kShuffle}};
  group.add("--order", options.order, "time (the input's order) or shuffle [from the input]")
      ->transform(CLI::CheckedTransformer(kOrders).description(""))
      ->type_name("TEXT");
  group.add("--optimizer", options.optimizer, "damped-adagrad (default), ftrl, adagrad or sgd");
  group.add("--learning-rate", options.learning_rate,
            "Learning rate of the linear weights [searched], or of dcn's embeddings [0.25]");
  group.add("--dense-learning-rate", options.dense_learning_rate,
            "dcn: learning rate of the dense layers [0.7]");
  group.add("--factor-learning-rate", options.factor_learning_rate,
            "fm, mf: learning rate of the factors [searched]");
  group.add("--factor-decay", options.factor_decay,
            "fm, mf: L2 penalty on the factors, relative to the mean squared residual [fm: 0; mf: "
            "searched]");
  group.add("--damping", options.damping,
            "How much a push overrides concurrent ones [half the features per row]");
  group.add("--l1", options.l1, "ftrl: L1 penalty on the linear weights [0]");
  group.add("--l2", options.l2, "ftrl: L2 penalty on the linear weights and factors [0]");
  group.add_count("--admission-count", options.admission_count,
                  "Train and export a feature only after N occurrences in one run");
  group.add_count("--expiry-runs", options.expiry_run_count,
                  "Drop a feature that N consecutive warm-started runs have not seen");
  group.add_count("--seed", options.seed, "Seed of the initial values")->capture_default_str();
  group.add("--table", options.tables, "custom: NAME:TYPE:DIMENSION:OPTIMIZER[:OPTION=VALUE]...");
  static const std::map<std::string, pb::LabelType> kLabelTypes = {{"binary", pb::LABEL_BINARY},
                                                                   {"real", pb::LABEL_REAL}};
  group.add("--label-type", options.label_type, "custom: binary or real [from the input]")
      ->transform(CLI::CheckedTransformer(kLabelTypes).description(""))
      ->type_name("TEXT");
  group.add_count("--keys", options.key_count, "integer without --data: key range [1000000]");
  group.add_count("--keys-per-unit", options.keys_per_unit,
                  "integer without --data: updates per unit [1000]");
  group.add_count("--dense-rows", options.dense_row_count,
                  "integer without --data: rows of a windowed table [none]");
}

void add_schedule_options(OptionGroup group, submit::JobOptions& options) {
  group
      .add_count("--workers", options.worker_count,
                 "Workers that `train` starts; no plan depends on it")
      ->capture_default_str();
  group.add_count("--servers", options.server_count, "Servers at the start")->capture_default_str();
  group.add_count("--replicas", options.replica_count, "Copies of each shard: 2 or 3")
      ->capture_default_str();
  group.add_count("--staleness", options.staleness_bound, "Staleness bound, in clocks")
      ->capture_default_str();
  group.add_count("--partitions", options.partition_count,
                  "Units per clock [from the input, or 8]");
  group.add_count("--clocks", options.clock_count, "Clocks of a job without --data [100]");
  group.add_count("--unit-size", options.unit_size, "Rows per unit [from the input]");
  group.add_count("--shards", options.shard_count,
                  "Virtual shards [6 per server, at least 24; 24 in a sequential job]");
  group.add_count("--compute-time-ms", options.compute_time_ms,
                  "Idle time added to each unit, to emulate a heavy model");
  static const std::map<std::string, pb::SchedulingPolicy> kPolicies = {
      {"reassign", pb::POLICY_REASSIGN},
      {"fixed-partitions", pb::POLICY_FIXED_PARTITIONS},
      {"barrier", pb::POLICY_BARRIER}};
  group
      .add("--policy", options.policy, "reassign; or, for comparison, fixed-partitions or barrier")
      ->transform(CLI::CheckedTransformer(kPolicies).description(""))
      ->type_name("TEXT");
}

}  // namespace

void add_job_options(CLI::App& command, submit::JobOptions& options) {
  options.input.listings = std::make_shared<data::Listings>();
  add_input_options(command, options.input);
  add_model_options({command, "Model"}, options);
  add_schedule_options({command, "Schedule"}, options);
  command
      .add_flag("--no-in-flight-limit", options.disables_in_flight_limit,
                "custom: use every worker, even if that makes the gradients too stale")
      ->group("Schedule");
}

}  // namespace spotps::cli
