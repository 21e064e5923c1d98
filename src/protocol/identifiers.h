#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "base/hash.h"

namespace spotps::protocol {

using AttemptId = uint64_t;
using Clock = int64_t;
using LogIndex = uint64_t;
using ServerId = uint32_t;
using ShardId = uint32_t;

// The clock of the units that load a warm-start model.
constexpr Clock kLoadClock = -1;

constexpr uint32_t kMinReplicaCount = 2;
constexpr uint32_t kMaxReplicaCount = 3;
constexpr uint32_t kMaxServerCount = 512;
constexpr uint32_t kMaxShardCount = 4096;

// A point in the commit log.
struct LogPosition {
  LogIndex index = 0;
  uint64_t hash = 0;
};

struct UnitId {
  Clock clock = 0;
  uint32_t partition = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison with 0.
  auto operator<=>(const UnitId&) const = default;
};

constexpr int kAttemptSequenceBits = 40;

// Terms and sequences count from 1.
constexpr AttemptId make_attempt_id(uint64_t term, uint64_t sequence) {
  return term << kAttemptSequenceBits | sequence;
}

// A term number recurs if etcd is restored from a backup, but its nonce does not. Starting at an
// offset from the nonce keeps the attempts of the two terms apart.
constexpr AttemptId make_first_attempt_id(uint64_t term, uint64_t nonce) {
  return make_attempt_id(term, 1 + (nonce >> (64 - (kAttemptSequenceBits - 1))));
}

constexpr uint64_t get_attempt_term(AttemptId attempt_id) {
  return attempt_id >> kAttemptSequenceBits;
}

// Uses the high 32 bits of mix64(key); the low 32 bits are independent of the shard.
constexpr ShardId get_shard(uint64_t key, uint32_t shard_count) {
  return static_cast<ShardId>(((base::mix64(key) >> 32) * shard_count) >> 32);
}

// Returns the lowest min_clock at which a unit of clock may start and read. A validation unit reads
// the final model.
constexpr Clock get_required_min_clock(Clock clock, uint32_t staleness_bound,
                                       Clock training_clock_count) {
  if (clock == kLoadClock) return kLoadClock;
  if (clock >= training_clock_count) return std::max(clock - staleness_bound, training_clock_count);
  return clock > Clock{staleness_bound} ? clock - staleness_bound : 0;
}

}  // namespace spotps::protocol
