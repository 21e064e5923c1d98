#include "simulation/simulator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/hash.h"

namespace spotps::simulation {

void Simulator::schedule(base::Duration delay, base::Task task) {
  event_heap_.push_back(
      {now_ + std::max(delay, base::Duration::zero()), ++event_count_, std::move(task)});
  std::push_heap(event_heap_.begin(), event_heap_.end());
}

bool Simulator::run_until(const std::function<bool()>& is_done, base::Duration timeout) {
  const base::TimePoint deadline = now_ + timeout;
  while (violation_.empty()) {
    if (is_done()) return true;
    if (event_heap_.empty() || event_heap_.front().time > deadline) {
      now_ = deadline;
      break;
    }
    std::pop_heap(event_heap_.begin(), event_heap_.end());
    Event event = std::move(event_heap_.back());
    event_heap_.pop_back();
    now_ = event.time;
    event_hash_ = base::mix64(event_hash_ + now_.time_since_epoch().count());
    event.task();
  }
  return false;
}

void Simulator::run_for(base::Duration duration) {
  run_until([] { return false; }, duration);
}

base::Duration Simulator::draw_duration(base::Duration low, base::Duration high) {
  const double exponent = static_cast<double>(generate_random() >> 11) * 0x1p-53;
  const double factor = std::pow(base::to_seconds(high) / base::to_seconds(low), exponent);
  return base::scale_duration(low, factor);
}

void Simulator::report_violation(const std::string& description) {
  trace("VIOLATION " + description);
  if (violation_.empty()) violation_ = description;
}

void Simulator::trace(std::string_view text) const {
  if (is_tracing) fmt::print("{:.6f} {}\n", base::to_seconds(now_.time_since_epoch()), text);
}

}  // namespace spotps::simulation
