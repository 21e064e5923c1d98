#pragma once

#include "server/replication/replica_set.h"
#include "server/services/request.h"

namespace spotps::server {

// Sends another server the staged slices that it asks for, up to the first that this one lacks or
// that takes the reply past max_bytes. See SliceFetcher.
void answer_slice_request(const Request& request, const ReplicaSet& replicas, uint64_t max_bytes,
                          net::Transport& transport);

}  // namespace spotps::server
