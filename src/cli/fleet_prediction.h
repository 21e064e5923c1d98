#pragma once

#include <CLI/CLI.hpp>

#include "cli/submitter_options.h"
#include "submit/planning/plan_job.h"

namespace spotps::cli {

struct FleetPredictionOptions {
  bool has_output() const { return !run.output_directory.empty(); }

  SubmissionOptions submission;
  submit::SubmitterOptions run;
  uint32_t server_count = submit::JobOptions().server_count;
};

// Adds the options of `predict` that score on a cluster. options must outlive command.
void add_fleet_prediction_options(CLI::App& command, FleetPredictionOptions& options);

Status predict_on_fleet(const std::string& model_location, const data::InputOptions& input,
                        const FleetPredictionOptions& options);

}  // namespace spotps::cli
