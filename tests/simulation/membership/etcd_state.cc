#include "simulation/membership/etcd_state.h"

#include <algorithm>

namespace spotps::simulation {

bool EtcdState::is_voter(uint64_t member_id) const {
  return members.contains(member_id) && !members.at(member_id).is_learner();
}

etcd_pb::RangeResponse EtcdState::read_range(const etcd_pb::RangeRequest& request) const {
  etcd_pb::RangeResponse response;
  const std::string end = request.range_end().empty() ? request.key() + '\0' : request.range_end();
  const bool has_end = end != std::string(1, '\0');
  for (auto value = values.lower_bound(request.key());
       value != values.end() && (!has_end || value->first < end); ++value) {
    etcd_pb::StoredValue& entry = *response.add_entries();
    entry.set_key(value->first);
    entry.set_value(value->second);
  }
  return response;
}

etcd_pb::TransactionResponse EtcdState::execute_transaction(
    const etcd_pb::TransactionRequest& request) {
  etcd_pb::TransactionResponse response;
  response.set_succeeded(std::ranges::all_of(request.comparisons(), [this](const auto& comparison) {
    const auto value = values.find(comparison.key());
    if (comparison.target() == etcd_pb::Comparison::VERSION) return value == values.end();
    return value != values.end() && value->second == comparison.value();
  }));
  bool has_changed = false;
  for (const auto& operation : response.succeeded() ? request.on_success() : request.on_failure()) {
    auto& result = *response.add_responses();
    if (operation.has_range()) {
      *result.mutable_range() = read_range(operation.range());
    } else if (operation.has_put()) {
      values[operation.put().key()] = operation.put().value();
      has_changed = true;
    } else {
      has_changed |= values.erase(operation.delete_range().key()) > 0;
    }
  }
  if (has_changed) ++revision;
  return response;
}

Status EtcdState::add_member(const etcd_pb::Member& member) {
  for (const auto& [id, other] : members) {
    if (other.peer_urls(0) == member.peer_urls(0))
      return {ErrorCode::kFailedPrecondition, "peer URLs already exist"};
    if (other.is_learner() && member.is_learner())
      return {ErrorCode::kFailedPrecondition, "too many learner members"};
  }
  members[member.id()] = member;
  return {};
}

Status EtcdState::promote_member(uint64_t member_id) {
  if (!members.contains(member_id) || is_voter(member_id))
    return {ErrorCode::kFailedPrecondition, "can only promote a learner member"};
  members.at(member_id).set_is_learner(false);
  return {};
}

Status EtcdState::remove_member(uint64_t member_id) {
  if (members.erase(member_id) == 0) return {ErrorCode::kFailedPrecondition, "member not found"};
  removed_ids.insert(member_id);
  return {};
}

}  // namespace spotps::simulation
