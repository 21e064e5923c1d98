#include "submit/commit_history.h"

#include <iterator>

namespace spotps::submit {

Result<uint64_t> visit_commit_history(
    client::OperatorClient& client, uint64_t job_id, uint64_t max_unit_count,
    base::Duration timeout, absl::FunctionRef<void(protocol::UnitId, protocol::AttemptId)> visit) {
  uint64_t unit_count = 0;
  pb::Message request;
  request.set_job_id(job_id);
  pb::HistoryRequest& position = *request.mutable_history_request();
  do {
    ASSIGN_OR_RETURN(const pb::Message reply,
                     client.call_coordinator(request, pb::Message::kHistoryReply, timeout));
    const pb::HistoryReply& page = reply.history_reply();
    const int size =
        std::min({page.partitions_size(), page.clocks_size(), page.attempt_ids_size()});
    for (int index = 0; index < size; ++index) {
      visit({.clock = page.clocks(index), .partition = page.partitions(index)},
            page.attempt_ids(index));
    }
    unit_count += size;
    position.set_page_token(page.next_page_token());
  } while (position.page_token() != 0 && unit_count <= max_unit_count);
  return unit_count;
}

Result<std::string> fetch_commit_history(client::OperatorClient& client, uint64_t job_id,
                                         uint64_t expected_unit_count, base::Duration timeout) {
  std::string text;
  const auto append_line = [&](protocol::UnitId unit, protocol::AttemptId attempt_id) {
    fmt::format_to(std::back_inserter(text), "{}\t{}\t{}\n", unit.partition, unit.clock,
                   attempt_id);
  };
  ASSIGN_OR_RETURN(const uint64_t unit_count,
                   visit_commit_history(client, job_id, expected_unit_count, timeout, append_line));
  if (unit_count != expected_unit_count) {
    return make_error(ErrorCode::kDataLoss, "the commit history has {} units; expected {}",
                      unit_count, expected_unit_count);
  }
  return text;
}

}  // namespace spotps::submit
