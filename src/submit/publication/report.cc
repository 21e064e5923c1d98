#include "submit/publication/report.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/text_format.h"
#include "client/job_status.h"
#include "data/input_files.h"
#include "object_store/byte_source.h"
#include "protocol/worker_usage.h"
#include "submit/evaluation/quality_report.h"

namespace spotps::submit {
namespace {

double get_number(const protocol::Json& report, const char* name) {
  return report.at(name).get<double>();
}

// figures has one label's fields, each with prefix before its name.
std::string format_figures(const std::string& title, const protocol::Json& figures,
                           const std::string& prefix) {
  const auto has_figure = [&](const char* name) {
    return figures.contains(prefix + name) && !figures.at(prefix + name).is_null();
  };
  const auto get_figure = [&](const char* name) { return figures.at(prefix + name).get<double>(); };
  const std::string initial_loss =
      has_figure("init_model_loss")
          ? fmt::format(", --init-model: {:.5f}", get_figure("init_model_loss"))
          : "";
  if (has_figure("rmse")) {
    return fmt::format("{} RMSE {:.5f} (best constant: {:.5f}{})\n", title, get_figure("rmse"),
                       get_figure("base_rmse"), initial_loss);
  }
  if (!has_figure("log_loss")) return "";
  std::string text = fmt::format("{} log-loss {:.5f} (base rate: {:.5f}{})", title,
                                 get_figure("log_loss"), get_figure("base_log_loss"), initial_loss);
  if (has_figure("auc")) {
    text += fmt::format(", AUC {:.4f}, predicted/actual clicks {:.3f}", get_figure("auc"),
                        get_figure("calibration"));
  }
  return text + '\n';
}

std::string format_validation(const protocol::Json& report) {
  if (!report.contains("validation_labels") || report.at("validation_labels").size() == 1) {
    return format_figures("Validation", report, "validation_");
  }
  std::string text;
  for (const auto& [label, figures] : report.at("validation_labels").items()) {
    const std::string name = base::escape_for_terminal(label);
    text += figures.at("example_count") == 0
                ? fmt::format("Validation of {}: none, because no row has this label\n", name)
                : format_figures(fmt::format("Validation of {}:", name), figures, "");
  }
  return text;
}

std::string format_training(const protocol::Json& report) {
  const std::string wall_time = base::format_seconds(get_number(report, "wall_seconds"));
  const protocol::Json& example_count = report.at("example_count");
  if (example_count == 0) {
    return fmt::format("Committed {} units in {}", report.at("unit_count").dump(), wall_time);
  }
  if (example_count == report.at("resumed_example_count")) {
    return fmt::format("Trained on {} examples before this command", example_count.dump());
  }
  return fmt::format("Trained on {} examples in {} ({} examples/s)", example_count.dump(),
                     wall_time, base::format_count(get_number(report, "examples_per_second")));
}

}  // namespace

protocol::Json make_report(const pb::JobStatus& status, const pb::ModelMetadata& metadata,
                           const JobMeasurements& measurements, const protocol::Json& validation) {
  uint64_t row_count = 0;
  uint64_t parameter_count = 0;
  for (const pb::ModelTable& table : metadata.tables()) {
    row_count += table.row_count();
    parameter_count += table.row_count() * table.spec().dimension();
  }
  const pb::UnitMetrics& totals = status.totals();
  const uint64_t new_example_count = totals.example_count() - measurements.resumed_example_count;
  protocol::Json report = {
      {"format_version", 1},
      {"job_id", std::to_string(status.job_id())},
      {"model", status.model()},
      {"example_count", totals.example_count()},
      {"resumed_example_count", measurements.resumed_example_count},
      {"bad_row_count", totals.bad_row_count()},
      {"unit_count", status.committed_unit_count()},
      {"restored_unit_count", measurements.restored_unit_count},
      {"partition_count", status.partition_count()},
      {"clock_count", status.clock_count()},
      {"row_count", row_count},
      {"parameter_count", parameter_count},
      {"wall_seconds", measurements.wall_seconds},
      {"examples_per_second", new_example_count / measurements.wall_seconds},
      {"warm_start_seconds", measurements.warm_start_seconds},
      {"export_seconds", measurements.export_seconds},
      {"evaluation_seconds", measurements.evaluation_seconds},
      {"training_loss", totals.example_count() > 0
                            ? protocol::Json(totals.loss_sum() / totals.example_count())
                            : protocol::Json()},
      {"cost", client::convert_cost_to_json(status)}};
  report.update(protocol::convert_to_json(status.counters()));
  if (!status.progressive_quality().empty()) {
    report.update(add_name_prefix("progressive_", describe_figures(status.progressive_quality(0))));
  }
  for (int index = 0;
       index < std::min(status.label_names_size(), status.progressive_quality_size()); ++index) {
    report["progressive_labels"][status.label_names(index)] =
        describe_figures(status.progressive_quality(index));
  }
  report["validation_log_loss"] = nullptr;
  report.update(validation);
  const pb::WorkerUsage& usage = status.counters().worker_usage();
  report["worker_usage"] = protocol::convert_to_json(usage);
  report["cross_zone_bytes"] = usage.cross_zone_bytes();
  report["worker_usage"].erase("latency_counts");
  for (const int percent : {50, 99}) {
    const std::optional<double> seconds = protocol::find_latency_seconds(usage, percent / 100.0);
    report[fmt::format("pull_to_commit_p{}_seconds", percent)] =
        seconds ? protocol::Json(*seconds) : protocol::Json();
  }
  report["time_fractions"] = client::convert_time_fractions_to_json(usage);
  protocol::Json& servers = report["servers"] = protocol::Json::array();
  for (const pb::ServerStatus& server : status.servers()) {
    servers.push_back({{"name", server.name()},
                       {"zone", server.zone()},
                       {"cpu_seconds", server.cpu_seconds()},
                       {"table_bytes", server.table_bytes()},
                       {"last_error", server.last_error()}});
  }
  report.update(measurements.timeline.convert_to_json());
  return report;
}

protocol::Json make_input_report(const pb::Workload& workload) {
  std::vector<std::string> paths;
  for (const pb::InputFile& file : workload.manifest().files()) {
    paths.push_back(object_store::redact_location(data::get_source_file(file).location()));
  }
  paths.erase(std::unique(paths.begin(), paths.end()), paths.end());
  protocol::Json report = {{"input_paths", paths}};
  if (paths.empty()) return report;
  report["input_order"] = workload.layout().shuffle_block_size() == 0 ? "time" : "shuffle";
  report["first_input_file"] = paths.front();
  report["last_input_file"] = paths.back();
  return report;
}

void log_input_order(const pb::Workload& workload) {
  const protocol::Json report = make_input_report(workload);
  const protocol::Json& paths = report.at("input_paths");
  if (paths.size() < 2) return;
  spdlog::info("input: {} files in {} order, from {} to {}", paths.size(),
               report.at("input_order").get<std::string>(), paths.front().get<std::string>(),
               paths.back().get<std::string>());
}

std::string format_report_summary(const protocol::Json& report) {
  std::string text = format_training(report);
  text += fmt::format("; {} parameters\n", report.at("parameter_count").dump());
  if (report.at("bad_row_count") != 0) {
    text += fmt::format("Skipped {} malformed rows\n", report.at("bad_row_count").dump());
  }
  text += format_validation(report);
  text += fmt::format("Revocations {}, reassignments {} (slowest {:.2f}s), rejected pushes {}\n",
                      report.at("revocation_count").dump(), report.at("reassignment_count").dump(),
                      get_number(report, "max_reassignment_seconds"),
                      report.at("rejected_push_count").dump());
  if (const auto bottleneck = report.at("bottleneck").get<std::string>(); !bottleneck.empty()) {
    text += fmt::format("Bottleneck: {} (worker time: {})\n", bottleneck,
                        client::format_time_fractions(report.at("time_fractions")));
  }
  if (const protocol::Json& cost = report.at("cost"); !cost.is_null()) {
    text += fmt::format("Workers cost {:.2f}, against {:.2f} on demand\n", get_number(cost, "spot"),
                        get_number(cost, "on_demand"));
  }
  return text;
}

}  // namespace spotps::submit
