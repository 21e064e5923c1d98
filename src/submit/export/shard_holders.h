#pragma once

#include <absl/functional/function_ref.h>

#include <stop_token>
#include <string>

#include "protocol/export.pb.h"
#include "protocol/identifiers.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// The rows of the sealed job, which every holder has, or those of JobReply.latest_snapshot, which
// one server can give once.
enum class ShardVersion { kSealed, kSnapshot };

// One try at one shard, on one of the servers that hold it.
struct ShardHolder {
  client::OperatorClient& client;
  const pb::JobReply& job;
  const protocol::ShardId shard;
  const std::string& server_name;
  const std::string& address;
  const base::Duration timeout;  // Of one request.
  const ShardVersion version = ShardVersion::kSealed;
  bool has_failed = false;
  bool has_timed_out = false;

  pb::SealedShard describe_shard() const;

  Result<client::ServerReply> call_server(pb::Message request, pb::Message::BodyCase reply_type,
                                          const base::Buffer& payload = {});

  // Returns an error that another holder or a later try may not have.
  Status report_failure(std::string_view reason);
};

// Returns kAborted unless job has this job_id and is sealed.
Status check_is_sealed(const pb::JobReply& job, uint64_t job_id);

// Calls process for every shard, on thread_count threads. After a holder's failure it is called
// again with the next holder in the current shard map, for up to options.outage_timeout. Any other
// error is returned at once.
Status process_shards(const SubmitterOptions& options, const pb::JobReply& job, int thread_count,
                      absl::FunctionRef<Status(ShardHolder&)> process,
                      ShardVersion version = ShardVersion::kSealed);

// Returns the server that process_shards tries first for each shard. It minimizes the most shards
// of any server, whose link would limit an export: a fast server has more replicas, but no faster
// link.
std::vector<protocol::ServerId> choose_first_holders(const pb::ShardMap& map);

}  // namespace spotps::submit
