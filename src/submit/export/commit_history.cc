#include "submit/export/commit_history.h"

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

void HistoryChecker::add_unit(protocol::UnitId unit) {
  if (!error_.ok()) return;
  const uint64_t number = unit.clock * partition_count_ + unit.partition;
  const bool is_known =
      unit.clock >= 0 && unit.clock < clock_count_ && unit.partition < partition_count_;
  if (!is_known || unit_numbers_.contains(number)) {
    error_ = make_error(ErrorCode::kDataLoss, "the commit history has partition {} of clock {}{}",
                        unit.partition, unit.clock, is_known ? " twice" : ", which the job lacks");
    return;
  }
  unit_numbers_.insert(number, number + 1);
  ++unit_count_;
}

Status HistoryChecker::check_units(bool must_be_complete) const {
  RETURN_IF_ERROR(error_);
  if (!must_be_complete || unit_count_ == partition_count_ * clock_count_) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the commit history has {} units; expected {} partitions of {} clocks",
                    unit_count_, partition_count_, clock_count_);
}

Result<std::string> fetch_commit_history(client::OperatorClient& client, const pb::JobSpec& spec,
                                         const pb::JobStatus& status, base::Duration timeout) {
  const uint64_t expected_unit_count = status.committed_unit_count();
  HistoryChecker checker(spec);
  std::string text;
  const auto append_line = [&](protocol::UnitId unit, protocol::AttemptId attempt_id) {
    fmt::format_to(std::back_inserter(text), "{}\t{}\t{}\n", unit.partition, unit.clock,
                   attempt_id);
    checker.add_unit(unit);
  };
  ASSIGN_OR_RETURN(
      const uint64_t unit_count,
      visit_commit_history(client, spec.job_id(), expected_unit_count, timeout, append_line));
  if (unit_count != expected_unit_count) {
    return make_error(ErrorCode::kDataLoss, "the commit history has {} units; expected {}",
                      unit_count, expected_unit_count);
  }
  // A job that was sealed early has a reason, and its model is never published.
  RETURN_IF_ERROR(checker.check_units(/*must_be_complete=*/status.failure_reason().empty()));
  return text;
}

}  // namespace spotps::submit
