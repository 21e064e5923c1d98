#include "coordinator/job/job_validation.h"

#include <algorithm>
#include <set>

#include "protocol/identifiers.h"
#include "protocol/restored_job.h"
#include "protocol/shard_map.h"
#include "protocol/table_spec.h"

namespace spotps::coordinator {
namespace {

constexpr int64_t kMaxPartitionCount = 1 << 20;
constexpr int64_t kMaxClockCount = int64_t{1} << 40;
constexpr int64_t kMaxTableCount = 4096;
constexpr int64_t kMaxServerFieldBytes = 255;
// For what the restoring command adds to an accepted specification, such as its fingerprints.
constexpr size_t kMaxRevisionBytes = 32 << 10;

Status check_range(std::string_view name, int64_t value, int64_t minimum, int64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}; expected a value in [{}, {}]", name,
                    value, minimum, maximum);
}

Status validate_tables(const pb::JobSpec& spec) {
  RETURN_IF_ERROR(check_range("the number of tables", spec.tables_size(), 1, kMaxTableCount));
  std::set<std::string_view> names;
  for (const pb::TableSpec& table : spec.tables()) {
    RETURN_IF_ERROR(protocol::validate_table_spec(table));
    if (!names.insert(table.name()).second) {
      return make_error(ErrorCode::kInvalidArgument, "two tables are named \"{}\"", table.name());
    }
  }
  return {};
}

Status validate_scheduling(const pb::SchedulingSpec& scheduling) {
  if (!pb::SchedulingPolicy_IsValid(scheduling.policy())) {
    return make_error(ErrorCode::kInvalidArgument, "scheduling policy {} is unknown",
                      static_cast<int>(scheduling.policy()));
  }
  if (scheduling.ramp_fraction() >= 0 && scheduling.taper_fraction() >= 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "ramp_fraction is {} and taper_fraction is {}; expected at least 0",
                    scheduling.ramp_fraction(), scheduling.taper_fraction());
}

Status validate_splits(const pb::JobSpec& spec) {
  int64_t remaining_count = spec.clock_count() * spec.partition_count();
  for (const uint64_t unit_count : spec.scheduling().split_unit_counts()) {
    const auto count = static_cast<int64_t>(unit_count);
    RETURN_IF_ERROR(check_range("an element of split_unit_counts", count, 0, remaining_count));
    remaining_count -= count;
  }
  return {};
}

}  // namespace

// Uses the least size of the history: that of the longest runs, in order. See HistoryPage.runs.
Status validate_history_size(const pb::JobSpec& spec) {
  constexpr int64_t kQuotaBytes = int64_t{2} << 30;
  constexpr int64_t kMinBytesPerRun = 2;
  const int64_t run_length = std::max(spec.scheduling().max_run_length(), 1U);
  const int64_t runs_per_clock = (spec.partition_count() + run_length - 1) / run_length;
  const int64_t byte_count = spec.clock_count() * runs_per_clock * kMinBytesPerRun;
  if (byte_count <= kQuotaBytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the history of {} clocks of {} partitions needs at least {} bytes, and etcd's "
                    "quota is {}. Use fewer, larger units",
                    spec.clock_count(), spec.partition_count(), byte_count, kQuotaBytes);
}

Status validate_job_spec(const pb::JobSpec& spec) {
  if (spec.job_id() == 0) return make_error(ErrorCode::kInvalidArgument, "job_id is 0");
  RETURN_IF_ERROR(check_range("partition_count", spec.partition_count(), 1, kMaxPartitionCount));
  RETURN_IF_ERROR(check_range("load_unit_count", spec.load_unit_count(), 0, kMaxPartitionCount));
  RETURN_IF_ERROR(check_range("clock_count", spec.clock_count(), 0, kMaxClockCount));
  RETURN_IF_ERROR(
      check_range("validation_clock_count", spec.validation_clock_count(), 0, spec.clock_count()));
  RETURN_IF_ERROR(check_range("shard_count", spec.shard_count(), 1, protocol::kMaxShardCount));
  RETURN_IF_ERROR(check_range("replica_count", protocol::get_replica_count(spec),
                              protocol::kMinReplicaCount, protocol::kMaxReplicaCount));
  RETURN_IF_ERROR(check_range("server_count", spec.server_count(),
                              protocol::get_replica_count(spec), protocol::kMaxServerCount));
  RETURN_IF_ERROR(validate_scheduling(spec.scheduling()));
  RETURN_IF_ERROR(validate_splits(spec));
  RETURN_IF_ERROR(validate_tables(spec));
  RETURN_IF_ERROR(protocol::validate_restore(spec));
  // A restore brings only progress that the state of its first job had too.
  const size_t byte_count = spec.ByteSizeLong() - spec.restore().ByteSizeLong();
  const size_t max_byte_count = kMaxJobSpecBytes + (spec.has_restore() ? kMaxRevisionBytes : 0);
  if (byte_count <= max_byte_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the job specification has {} bytes, {} of them for the model settings and the "
                    "list of input files; expected at most {}. Use fewer tables, or fewer, larger "
                    "files",
                    byte_count, spec.workload().size(), max_byte_count);
}

Status validate_server_hello(const pb::ServerHello& hello, const pb::ShardMap& map) {
  for (const auto& [name, value] : {std::pair("the length of the server's name", &hello.name()),
                                    {"the length of the server's address", &hello.address()},
                                    {"the length of the server's machine", &hello.machine()}}) {
    RETURN_IF_ERROR(check_range(name, std::ssize(*value), 1, kMaxServerFieldBytes));
  }
  RETURN_IF_ERROR(check_range("the length of the server's zone", std::ssize(hello.zone()), 0,
                              kMaxServerFieldBytes));
  if (map.servers_size() < static_cast<int>(protocol::kMaxServerCount) ||
      std::ranges::count(map.servers(), hello.name(), &pb::ShardMap::Server::name) > 0) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the job already has {} server names; start server \"{}\" under one of them",
                    protocol::kMaxServerCount, hello.name());
}

}  // namespace spotps::coordinator
