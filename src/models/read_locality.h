#pragma once

#include <cstdint>

#include "models/workload.pb.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// The decoded rows that a worker process holds for later clocks, at most.
inline constexpr uint64_t kReadAheadByteCount = 512 << 20;

// What it takes to start reading at an arbitrary position.
enum class SeekCost : uint8_t {
  kNone,
  kRequest,   // A round trip to remote storage.
  kDecoding,  // Decompressing Parquet pages and dictionaries, or a whole text file.
};

// Returns the highest cost among the files.
SeekCost get_seek_cost(const pb::Manifest& manifest);

// Returns the bytes that the rows of all epochs take in memory.
double estimate_decoded_size(const pb::Workload& workload);

// If seeks are slow, changes the layout so that a partition's consecutive units are adjacent in the
// input, and asks for partition affinity. See journal/remote-input.md.
void plan_read_locality(uint32_t worker_count, pb::Workload& workload, pb::JobSpec& spec);

}  // namespace spotps::models
