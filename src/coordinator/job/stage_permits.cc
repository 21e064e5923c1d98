#include "coordinator/job/stage_permits.h"

#include <algorithm>
#include <utility>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

void add_sizes(const std::vector<pb::StageSize>& sizes, std::vector<pb::StageSize>& sums) {
  for (size_t index = 0; index < std::min(sizes.size(), sums.size()); ++index) {
    sums[index].set_payload_bytes(sums[index].payload_bytes() + sizes[index].payload_bytes());
    sums[index].set_total_bytes(sums[index].total_bytes() + sizes[index].total_bytes());
  }
}

}  // namespace

void StagePermits::set_budgets(std::vector<std::optional<ReportedBudget>> budgets) {
  budgets_ = std::move(budgets);
  // Updates that are computed while all servers restart must not arrive together.
  if (std::ranges::any_of(budgets_, &std::optional<ReportedBudget>::has_value))
    min_budget_bytes_ = UINT64_MAX;
  for (const std::optional<ReportedBudget>& report : budgets_) {
    if (!report) continue;
    const pb::StageBudget& budget = report->budget;
    const uint64_t budget_bytes = std::min(budget.payload_bytes(), budget.total_bytes());
    min_budget_bytes_ = std::min(min_budget_bytes_, budget.has_waiting_stage() ? 0 : budget_bytes);
  }
  std::erase_if(permits_, [this](const auto& entry) { return is_in_budgets(entry.second); });
}

bool StagePermits::is_in_budgets(const Permit& permit) const {
  if (!permit.end_index) return false;
  for (size_t index = 0; index < std::min(permit.sizes.size(), budgets_.size()); ++index) {
    const std::optional<ReportedBudget>& report = budgets_[index];
    if (report && permit.sizes[index].payload_bytes() > 0 && report->log_index <= *permit.end_index)
      return false;
  }
  return true;
}

void StagePermits::end_attempts(absl::FunctionRef<bool(protocol::AttemptId)> has_ended,
                                protocol::LogIndex durable_index) {
  std::erase_if(requests_, [&](const auto& entry) { return has_ended(entry.first); });
  for (auto& [attempt_id, permit] : permits_) {
    if (!permit.end_index && has_ended(attempt_id)) permit.end_index = durable_index;
  }
}

uint64_t StagePermits::get_max_unannounced_bytes(size_t attempt_count) const {
  return min_budget_bytes_ / 2 / std::max<size_t>(attempt_count, 1);
}

void StagePermits::handle_report(const pb::WorkerReport::Attempt& attempt,
                                 absl::Span<const protocol::ServerId> unresponsive_ids,
                                 base::TimePoint now) {
  const auto is_deliverable = [&](const Sizes& sizes) {
    return std::ranges::none_of(unresponsive_ids, [&](protocol::ServerId id) {
      return id < sizes.size() && sizes[id].payload_bytes() > 0;
    });
  };
  if (const auto entry = permits_.find(attempt.attempt_id()); entry != permits_.end()) {
    Permit& permit = entry->second;
    if (is_deliverable(permit.sizes)) {
      permit.unanswered_since.reset();
    } else if (!permit.unanswered_since) {
      permit.unanswered_since = now;
    }
    permit.is_reserved =
        now - permit.unanswered_since.value_or(now) < rpc::kReassignmentDeadline / 2;
  }
  Sizes sizes(attempt.announced_stage_sizes().begin(), attempt.announced_stage_sizes().end());
  if (sizes.empty()) return;
  if (is_deliverable(sizes)) {
    requests_[attempt.attempt_id()] = std::move(sizes);
  } else {
    requests_.erase(attempt.attempt_id());
  }
}

void StagePermits::clear_attempts() {
  requests_.clear();
  permits_.clear();
  oversized_stage_.reset();
}

std::vector<protocol::AttemptId> StagePermits::take_permits() {
  oversized_stage_.reset();
  std::vector<protocol::AttemptId> attempt_ids;
  if (requests_.empty()) return attempt_ids;
  Sizes reserved_sizes(budgets_.size());
  for (const auto& [attempt_id, permit] : permits_) {
    if (permit.is_reserved) add_sizes(permit.sizes, reserved_sizes);
    if (requests_.erase(attempt_id) > 0) attempt_ids.push_back(attempt_id);
  }
  while (!requests_.empty() && has_space(requests_.begin()->second, reserved_sizes)) {
    auto request = requests_.extract(requests_.begin());
    add_sizes(request.mapped(), reserved_sizes);
    permits_[request.key()] = {std::move(request.mapped())};
    attempt_ids.push_back(request.key());
  }
  return attempt_ids;
}

// A stage that is alone on a server needs space only for its payload. Its rows may exist already,
// and otherwise the server keeps it waiting and reports the shortage.
bool StagePermits::has_space(const Sizes& sizes, const Sizes& reserved_sizes) {
  for (protocol::ServerId id = 0; id < std::min(sizes.size(), budgets_.size()); ++id) {
    const std::optional<ReportedBudget>& report = budgets_[id];
    const pb::StageSize& size = sizes[id];
    const pb::StageSize& reserved = reserved_sizes[id];
    if (size.payload_bytes() == 0) continue;
    if (!report) {
      if (reserved.payload_bytes() > 0) return false;
      continue;
    }
    const pb::StageBudget& budget = report->budget;
    if (budget.has_waiting_stage()) return false;
    if (reserved.payload_bytes() == 0) {
      if (size.payload_bytes() <= budget.payload_bytes()) continue;
      if (permits_.empty()) oversized_stage_ = {id, size.payload_bytes()};
      return false;
    }
    if (reserved.payload_bytes() + size.payload_bytes() > budget.payload_bytes() / 2 ||
        reserved.total_bytes() + size.total_bytes() > budget.total_bytes() / 2) {
      return false;
    }
  }
  return true;
}

bool StagePermits::has_waiting_stage() const {
  return std::ranges::any_of(
      budgets_, [](const auto& report) { return report && report->budget.has_waiting_stage(); });
}

}  // namespace spotps::coordinator
