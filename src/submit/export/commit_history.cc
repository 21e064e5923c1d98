#include "submit/export/commit_history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <iterator>

#include "base/hash.h"
#include "base/step_timer.h"
#include "protocol/restored_job.h"
#include "submit/output/job_output.h"
#include "submit/output/snapshot_store.h"

namespace spotps::submit {
namespace {

void append_line(protocol::UnitId unit, protocol::AttemptId attempt_id, std::string& text) {
  fmt::format_to(std::back_inserter(text), "{}\t{}\t{}\n", unit.partition, unit.clock, attempt_id);
}

// The history of each of the job's snapshots starts with these lines. Only the present --output is
// read, because an earlier one may hang.
Result<std::string> read_restored_history(const SubmitterOptions& options, const pb::JobSpec& spec,
                                          bool logs_loss) {
  if (!spec.has_restore()) return std::string();
  const pb::Restore& restore = spec.restore();
  const SnapshotStore store(options);
  ASSIGN_OR_RETURN(const std::vector<SnapshotEntry> entries, store.list_snapshots());
  for (const SnapshotEntry& entry : entries) {
    if (!is_snapshot_of_job(entry, spec)) continue;
    ASSIGN_OR_RETURN(
        const auto directory,
        object_store::open_directory(store.locate_snapshot(entry.name), store.get_retry_policy()));
    Result<std::string> text = directory->read_file(kCommitHistoryName);
    if (text.status().code() == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(text.status());
    text->resize(std::min<uint64_t>(text->size(), restore.history_bytes()));
    if (base::hash_bytes(*text) == restore.history_checksum()) return text;
  }
  if (logs_loss) {
    spdlog::warn("no snapshot in --output has the restored units' attempts, so {} has 0 for them",
                 kCommitHistoryName);
  }
  std::string text;
  protocol::visit_restored_units(spec, 0,
                                 [&](protocol::UnitId unit) { append_line(unit, 0, text); });
  return text;
}

}  // namespace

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

Result<std::string> fetch_commit_history(const SubmitterOptions& options,
                                         client::OperatorClient& client, const pb::JobSpec& spec,
                                         uint64_t unit_count, bool must_be_complete) {
  const base::StepTimer timer("checking the commit history");
  HistoryChecker checker(spec);
  protocol::visit_restored_units(spec, 0, [&](protocol::UnitId unit) { checker.add_unit(unit); });
  ASSIGN_OR_RETURN(std::string text, read_restored_history(options, spec, must_be_complete));
  uint64_t line_count = protocol::count_restored_units(spec);
  const auto add_unit = [&](protocol::UnitId unit, protocol::AttemptId attempt_id) {
    if (line_count == unit_count && !must_be_complete) return;  // The job has gone on.
    ++line_count;
    append_line(unit, attempt_id, text);
    checker.add_unit(unit);
  };
  RETURN_IF_ERROR(visit_commit_history(client, spec.job_id(), unit_count - line_count,
                                       options.outage_timeout, add_unit)
                      .status());
  if (line_count != unit_count) {
    return make_error(ErrorCode::kDataLoss, "the commit history has {} units; expected {}",
                      line_count, unit_count);
  }
  RETURN_IF_ERROR(checker.check_units(must_be_complete));
  return text;
}

Result<protocol::IntervalSet> parse_commit_history(const pb::JobSpec& spec, std::string_view text) {
  HistoryChecker checker(spec);
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '\n', absl::SkipEmpty())) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
    protocol::UnitId unit;
    if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &unit.partition) ||
        !absl::SimpleAtoi(fields[1], &unit.clock)) {
      return make_error(ErrorCode::kDataLoss,
                        "the line at byte {} is not a partition, a clock and an attempt",
                        line.data() - text.data());
    }
    checker.add_unit(unit);
  }
  RETURN_IF_ERROR(checker.check_units(/*must_be_complete=*/false));
  return checker.get_unit_numbers();
}

}  // namespace spotps::submit
