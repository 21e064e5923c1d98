#pragma once

#include <chrono>
#include <string>
#include <string_view>
#include <utility>

#include "base/executor.h"

namespace spotps::base {

// Logs "step: `name` took X s`details`", at the info level from 1 s, and otherwise at debug.
void log_step(std::string_view name, Duration duration, std::string_view details = "");

// Calls log_step at the end of its scope.
class StepTimer {
 public:
  explicit StepTimer(std::string name) : name_(std::move(name)) {}
  StepTimer(const StepTimer&) = delete;
  StepTimer& operator=(const StepTimer&) = delete;
  ~StepTimer() { log_step(name_, std::chrono::steady_clock::now() - start_time_); }

 private:
  const std::string name_;
  const TimePoint start_time_ = std::chrono::steady_clock::now();
};

// Returns function(), and adds its wall time to total_time.
template <typename Function>
auto add_call_time(Duration& total_time, Function&& function) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  auto result = std::forward<Function>(function)();
  total_time += std::chrono::steady_clock::now() - start_time;
  return result;
}

}  // namespace spotps::base
