#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/background_threads.h"
#include "data/standby_decoder.h"
#include "input/memory_reservation.h"
#include "input/unit_source.h"

namespace spotps::input {

// Returns the seek point of hint at which a read from unit would resume in time order, or null.
data::SeekIndex::Point find_resume_point(const UnitInput& input, uint64_t unit,
                                         const data::SeekHint& hint);

// The decoders with which a worker follows other workers' reads of long zstd frames, one for each
// split. Thread-safe.
class StandbyReads {
 public:
  // Each decoder has a buffer of buffer_capacity, and counts towards used_size.
  StandbyReads(std::atomic<uint64_t>& used_size, uint64_t buffer_capacity)
      : used_size_(used_size), buffer_capacity_(buffer_capacity) {}
  ~StandbyReads() { shut_down(); }

  // Decodes in the background up to the point of hint, which serves a read from unit. Without a
  // point that is slow to resume from, it drops the decoder of unit's split.
  void follow_hint(const UnitInput& input, uint64_t unit, const data::SeekHint& hint);

  // Returns null if the split of unit has no decoder.
  std::shared_ptr<data::StandbyDecoder> find_decoder(const UnitInput& input, uint64_t unit);

  // Returns whether the split of unit has a decoder, and that is faster than the split's reader.
  bool is_faster_than_reader(const UnitInput& input, uint64_t unit);

  // Interrupts the threads and waits for them.
  void shut_down();

 private:
  struct Read {
    std::shared_ptr<data::StandbyDecoder> decoder;
    MemoryReservation memory;
    std::optional<pb::ByteStreamState> next_state = std::nullopt;
    bool is_running = false;
  };

  void run_decoder(Read& read);

  std::atomic<uint64_t>& used_size_;
  const uint64_t buffer_capacity_;
  std::mutex mutex_;
  std::map<uint64_t, std::shared_ptr<Read>> reads_;  // By the first unit of the split.
  base::BackgroundThreads threads_;
};

}  // namespace spotps::input
