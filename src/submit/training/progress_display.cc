#include "submit/training/progress_display.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/text_format.h"
#include "client/job_status.h"
#include "rpc/timing.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

constexpr const char* kEraseLine = "\r\033[K";
constexpr base::Duration kMinLineInterval = 1s;
constexpr base::Duration kMaxLineInterval = 30s;

size_t get_terminal_width() {
  winsize size{};
  return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

std::string format_throughput(const pb::JobStatus& status) {
  if (status.totals().example_count() == 0) {
    return fmt::format("{} units  {}/s", base::format_count(status.committed_unit_count()),
                       base::format_count(status.units_per_second()));
  }
  std::string text =
      fmt::format("{} examples  {}/s", base::format_count(status.totals().example_count()),
                  base::format_count(status.examples_per_second()));
  if (status.recent_loss() != 0) text += fmt::format("  loss {:.4f}", status.recent_loss());
  return text;
}

}  // namespace

std::string format_progress(const pb::JobStatus& status) {
  const auto percentage = static_cast<int>(100 * client::estimate_progress_fraction(status));
  std::string text = status.min_clock() < 0 ? "loading the model"
                                            : fmt::format("{:3}% clock {}/{}", percentage,
                                                          status.min_clock(), status.clock_count());
  if (status.min_clock() < 0 && status.wait_reason().empty()) return text;
  // The reason replaces the rates, so that it fits a line of 80 columns.
  if (!status.wait_reason().empty()) {
    return fmt::format("{}  {} workers  {}", text, status.worker_count(),
                       base::escape_for_terminal(status.wait_reason()));
  }
  text += fmt::format("  {}  {} workers", format_throughput(status), status.worker_count());
  if (const auto seconds_left = client::estimate_seconds_left(status)) {
    text += fmt::format("  {} left", base::format_seconds(*seconds_left));
  } else {
    text += "  estimating";
  }
  return text;
}

ProgressDisplay::ProgressDisplay()
    : is_terminal_(::isatty(STDERR_FILENO) != 0),
      start_time_(std::chrono::steady_clock::now()),
      next_output_time_(start_time_ + (is_terminal_ ? 0s : kMinLineInterval)) {}

ProgressDisplay::~ProgressDisplay() {
  if (is_terminal_) std::fputs(kEraseLine, stderr);
}

void ProgressDisplay::show_status(const pb::JobStatus& status) {
  const base::TimePoint now = std::chrono::steady_clock::now();
  if (!status.zone_warning().empty() && !std::exchange(has_logged_zone_warning_, true)) {
    if (is_terminal_) std::fputs(kEraseLine, stderr);
    spdlog::warn("{}", base::escape_for_terminal(status.zone_warning()));
  }
  if (now < next_output_time_) return;
  const base::Duration elapsed_time = now - start_time_;
  const std::string text = format_progress(status);
  const std::string output =
      is_terminal_
          ? kEraseLine + text.substr(0, get_terminal_width() - 1)
          : fmt::format("[{:>6}] {}\n", base::format_seconds(base::to_seconds(elapsed_time)), text);
  std::fputs(output.c_str(), stderr);
  next_output_time_ =
      now + (is_terminal_ ? rpc::kPollInterval
                          : std::clamp(elapsed_time / 10, kMinLineInterval, kMaxLineInterval));
}

}  // namespace spotps::submit
