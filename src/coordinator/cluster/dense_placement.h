#pragma once

#include <vector>

#include "protocol/identifiers.h"
#include "protocol/job.pb.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// Every run pulls and pushes all dense rows, and a few dozen hashed rows would load some servers
// twice as much as the mean. This exchanges the placements among the shards of a job's first map so
// that those rows are spread evenly; each server keeps its numbers of replicas and of preferences.
// See journal/dense-wire.md.
void spread_dense_rows(const pb::JobSpec& spec, pb::ShardMapChanged& first_map);

// Returns the job's shards, those of its first dense rows first. Lost replicas that are replaced in
// this order, each by the least loaded server, spread those rows evenly again.
std::vector<protocol::ShardId> sort_shards_by_dense_keys(const pb::JobSpec& spec);

}  // namespace spotps::coordinator
