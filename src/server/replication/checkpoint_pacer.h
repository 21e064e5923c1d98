#pragma once

#include <cstdint>

#include "base/executor.h"

namespace spotps::server {

// Leaves a WAL that is writing three quarters of the disk: chunks are written one at a time, and
// after each the WAL gets three times its bytes or three times its duration, whichever comes first.
// See journal/transfer-rates.md. wal_bytes is the total size of the WAL's finished writes.
class CheckpointPacer {
 public:
  bool can_start_chunk(base::TimePoint now, uint64_t wal_bytes) const {
    return chunk_count_ == 0 && (wal_bytes >= resume_wal_bytes_ || now >= resume_time_);
  }

  void start_chunk(uint64_t chunk_bytes, uint64_t wal_bytes) {
    ++chunk_count_;
    resume_wal_bytes_ = wal_bytes + kWalMultiple * chunk_bytes;
  }

  void finish_chunk(base::TimePoint start_time, base::TimePoint now) {
    --chunk_count_;
    resume_time_ = now + kWalMultiple * (now - start_time);
  }

 private:
  static constexpr int kWalMultiple = 3;

  uint32_t chunk_count_ = 0;  // Being written.
  uint64_t resume_wal_bytes_ = 0;
  base::TimePoint resume_time_;
};

}  // namespace spotps::server
