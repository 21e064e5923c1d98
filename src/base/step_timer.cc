#include "base/step_timer.h"

#include <spdlog/spdlog.h>

namespace spotps::base {

void log_step(std::string_view name, Duration duration, std::string_view details) {
  spdlog::log(duration >= std::chrono::seconds(1) ? spdlog::level::info : spdlog::level::debug,
              "step: {} took {:.3f} s{}", name, to_seconds(duration), details);
}

}  // namespace spotps::base
