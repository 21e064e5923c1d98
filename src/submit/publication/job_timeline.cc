#include "submit/publication/job_timeline.h"

#include <algorithm>
#include <utility>

#include "client/job_status.h"
#include "submit/evaluation/quality_report.h"

namespace spotps::submit {
namespace {

std::string find_longest(const std::map<std::string, double>& seconds_by_name) {
  const auto entry =
      std::ranges::max_element(seconds_by_name, {}, [](const auto& pair) { return pair.second; });
  return entry == seconds_by_name.end() ? "" : entry->first;
}

}  // namespace

void JobTimeline::add_status(double seconds, const pb::JobStatus& status) {
  if (previous_seconds_ < 0) {
    previous_seconds_ = seconds;
    totals_ = status.totals();
  }
  const double elapsed_seconds = seconds - std::exchange(previous_seconds_, seconds);
  if (!status.bottleneck().empty()) {
    seconds_by_bottleneck_[status.bottleneck()] += elapsed_seconds;
    advice_by_bottleneck_[status.bottleneck()] = status.advice();
  }
  if (!status.slowest_server().empty())
    seconds_by_slowest_server_[status.slowest_server()] += elapsed_seconds;
  for (const pb::JobEvent& event : status.events()) {
    const std::pair event_id(status.term(), event.sequence());
    if (event_id <= last_event_id_) continue;
    last_event_id_ = event_id;
    if (events_.size() == kMaxEventCount) events_.pop_front();
    events_.push_back(
        {{"seconds", seconds - event.age_seconds()}, {"description", event.description()}});
  }
  add_loss_point(seconds, status);
}

protocol::Json JobTimeline::convert_to_json() const {
  const std::string bottleneck = find_longest(seconds_by_bottleneck_);
  return {{"bottleneck", bottleneck},
          {"advice", bottleneck.empty() ? "" : advice_by_bottleneck_.at(bottleneck)},
          {"bottleneck_seconds", seconds_by_bottleneck_},
          {"slowest_server", find_longest(seconds_by_slowest_server_)},
          {"loss_curve", loss_curve_},
          {"events", events_}};
}

void JobTimeline::add_loss_point(double seconds, const pb::JobStatus& status) {
  const pb::UnitMetrics& totals = status.totals();
  const int step =
      status.phase() == pb::PHASE_SEALED
          ? kMaxLossPointCount
          : static_cast<int>(kMaxLossPointCount * client::estimate_progress_fraction(status));
  if (step <= progress_step_ || totals.example_count() <= totals_.example_count()) return;
  const double loss =
      (totals.loss_sum() - totals_.loss_sum()) / (totals.example_count() - totals_.example_count());
  loss_curve_.push_back(
      {{"seconds", seconds}, {"example_count", totals.example_count()}, {"loss", loss}});
  if (!status.recent_quality().empty()) {
    const protocol::Json figures = describe_figures(status.recent_quality(0));
    for (const char* name : {"auc", "calibration"}) loss_curve_.back()[name] = figures.at(name);
  }
  totals_ = totals;
  progress_step_ = step;
}

}  // namespace spotps::submit
