#pragma once

#include <fmt/format.h>

#include <string>

#include "protocol/messages.pb.h"

namespace spotps::protocol {

inline std::string describe_recovery_progress(const pb::RecoveryProgress& progress) {
  if (progress.unloaded_checkpoint_count() > 0) {
    return fmt::format("{} checkpoints to load, then {} write-ahead log segments to replay",
                       progress.unloaded_checkpoint_count(), progress.segment_count());
  }
  return fmt::format("{} of {} write-ahead log segments replayed",
                     progress.replayed_segment_count(), progress.segment_count());
}

}  // namespace spotps::protocol
