#include "etcd/supervisor/cluster_identity.h"

#include <algorithm>

namespace spotps::etcd {
namespace {

constexpr int kMaxLineageLength = 64;

}  // namespace

bool continues_history(const pb::MembershipRecords& later, const pb::MembershipRecords& earlier) {
  const int shared_count = earlier.branches_size();
  if (later.cluster_id() != earlier.cluster_id() || later.branches_size() < shared_count) {
    return false;
  }
  for (int index = 0; index < shared_count; ++index) {
    if (later.branches(index).nonce() != earlier.branches(index).nonce()) return false;
  }
  return later.branches_size() == shared_count ||
         earlier.bootstrap_term() < later.branches(shared_count).bootstrap_term();
}

bool descends_from_last_writer(const pb::MembershipRecords& records, const pb::LogSummary& other) {
  const auto& other_lineage = other.records().lineage();
  const auto writer = std::find_if(other_lineage.rbegin(), other_lineage.rend(),
                                   [&other](const pb::BootstrapOrigin& bootstrap) {
                                     return bootstrap.write_count() < other.write_count();
                                   });
  return writer == other_lineage.rend() ||
         std::ranges::count(records.lineage(), writer->nonce(), &pb::BootstrapOrigin::nonce) > 0;
}

std::optional<uint64_t> count_missing_writes(const pb::MembershipRecords& records,
                                             const pb::MembershipRecords& other,
                                             uint64_t write_count) {
  const auto& lineage = records.lineage();
  uint64_t shared_count = write_count;
  // successor is the first bootstrap of records that `other` does not descend from.
  const auto count_writes_after = [&](auto successor) {
    if (successor != lineage.end()) shared_count = std::min(shared_count, successor->write_count());
    return write_count - shared_count;
  };
  if (other.lineage().empty()) {
    return count_writes_after(std::ranges::find_if(lineage, [&other](const auto& bootstrap) {
      return bootstrap.bootstrap_term() > other.bootstrap_term();
    }));
  }
  for (auto bootstrap = other.lineage().rbegin(); bootstrap != other.lineage().rend();
       ++bootstrap) {
    const auto common = std::ranges::find(lineage, bootstrap->nonce(), &pb::BootstrapOrigin::nonce);
    if (common != lineage.end()) return count_writes_after(std::next(common));
    shared_count = std::min(shared_count, bootstrap->write_count());
  }
  return std::nullopt;
}

void extend_lineage(const pb::LogSummary& source, pb::MembershipRecords& identity) {
  auto& lineage = *identity.mutable_lineage();
  lineage = source.records().lineage();
  pb::BootstrapOrigin& bootstrap = *lineage.Add();
  bootstrap.set_bootstrap_term(identity.bootstrap_term());
  bootstrap.set_nonce(identity.bootstrap_nonce());
  bootstrap.set_write_count(source.write_count());
  if (lineage.size() <= kMaxLineageLength) return;
  // A bootstrap without writes, such as one that no peer has joined, is not a log's last writer.
  const auto unused_bootstrap =
      std::ranges::adjacent_find(lineage, {}, &pb::BootstrapOrigin::write_count);
  lineage.erase(unused_bootstrap == lineage.end() ? lineage.begin() : unused_bootstrap);
}

std::string describe_history(const pb::MembershipRecords& records) {
  std::string text = fmt::format("cluster {:x} in bootstrap term {}", records.cluster_id(),
                                 records.bootstrap_term());
  if (records.branches().empty()) return text;
  return fmt::format("{}, recovered from a single disk in bootstrap term {}", text,
                     records.branches().rbegin()->bootstrap_term());
}

Status check_coordinator_addresses(const std::string& endpoint,
                                   const pb::MembershipRecords& records,
                                   const std::vector<std::string>& coordinator_addresses) {
  if (std::ranges::is_permutation(records.coordinator_addresses(), coordinator_addresses))
    return {};
  if (records.coordinator_addresses().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the etcd of {} has no valid bootstrap record: it is damaged, or an earlier "
                      "release runs it",
                      endpoint);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the etcd of {} belongs to a cluster that has --coordinators {}; expected {}",
                    endpoint, fmt::join(records.coordinator_addresses(), ","),
                    fmt::join(coordinator_addresses, ","));
}

}  // namespace spotps::etcd
