#include "etcd/supervisor/membership_state.h"

#include <spdlog/spdlog.h>

#include "etcd/supervisor/member_directories.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

constexpr size_t kLogPageBytes = 1 << 20;

pb::LogPage make_log_page(const std::vector<KeyValue>& entries, size_t first_index) {
  pb::LogPage page;
  size_t byte_count = 0;
  for (size_t index = first_index; index < entries.size() && byte_count < kLogPageBytes; ++index) {
    pb::LogPage::Entry& entry = *page.add_entries();
    entry.set_key(entries[index].key);
    entry.set_value(entries[index].value);
    byte_count += entry.ByteSizeLong();
  }
  return page;
}

}  // namespace

Status MembershipState::load_bootstrap_term() {
  const std::lock_guard lock(mutex_);
  ASSIGN_OR_RETURN(bootstrap_term_, read_bootstrap_term(host_.get_file_system(), data_directory_));
  return {};
}

void MembershipState::publish_report(pb::MemberReport report, SharedEntries log_entries) {
  const std::lock_guard lock(mutex_);
  report_ = std::move(report);
  log_entries_ = std::move(log_entries);
  if (report_.has_leader()) lost_addresses_.clear();
}

void MembershipState::publish_start_error(std::string error) {
  const std::lock_guard lock(mutex_);
  report_.set_start_error(std::move(error));
}

std::string MembershipState::get_start_error() const {
  const std::lock_guard lock(mutex_);
  return report_.start_error();
}

void MembershipState::publish_join_progress(uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  report_.set_join_progress(byte_count);
}

uint64_t MembershipState::get_join_progress() const {
  const std::lock_guard lock(mutex_);
  return report_.join_progress();
}

bool MembershipState::take_verification_request() {
  const std::lock_guard lock(mutex_);
  return std::exchange(needs_verification_, false);
}

std::optional<uint64_t> MembershipState::take_outdated_bootstrap_nonce() {
  const std::lock_guard lock(mutex_);
  return std::exchange(outdated_bootstrap_nonce_, std::nullopt);
}

std::set<std::string> MembershipState::get_lost_addresses() const {
  const std::lock_guard lock(mutex_);
  if (host_.now() > lost_addresses_expiry_) return {};
  return lost_addresses_;
}

uint64_t MembershipState::get_bootstrap_term() const {
  const std::lock_guard lock(mutex_);
  return bootstrap_term_;
}

Status MembershipState::raise_bootstrap_term(uint64_t term) {
  const std::lock_guard lock(mutex_);
  return store_bootstrap_term(term);
}

Status MembershipState::store_bootstrap_term(uint64_t term) {
  if (term <= bootstrap_term_) {
    return make_error(ErrorCode::kUnavailable, "the bootstrap term {} is superseded by {}", term,
                      bootstrap_term_);
  }
  RETURN_IF_ERROR(write_bootstrap_term(host_.get_file_system(), data_directory_, term));
  bootstrap_term_ = term;
  return {};
}

bool MembershipState::accept_proposal(const pb::BootstrapProposal& proposal) {
  if (!report_.is_stopped() || report_.stop_nonce() != proposal.stop_nonce()) return false;
  if (proposal.term() == 0) return true;
  const Status status = store_bootstrap_term(proposal.term());
  if (!status.ok()) spdlog::warn("refusing an etcd bootstrap: {}", status.message());
  return status.ok();
}

pb::MemberReport MembershipState::answer_request(const pb::MembershipRequest& request) {
  const std::lock_guard lock(mutex_);
  if (!request.lost_addresses().empty()) {
    lost_addresses_ = {request.lost_addresses().begin(), request.lost_addresses().end()};
    // A declaration applies to one outage, and must not authorize the recovery of a later one.
    lost_addresses_expiry_ = host_.now() + rpc::kRecoveryTimeout;
  }
  needs_verification_ |= request.needs_verification();
  if (request.outdated_bootstrap_nonce() != 0)
    outdated_bootstrap_nonce_ = request.outdated_bootstrap_nonce();
  pb::MemberReport reply = report_;
  reply.set_is_proposal_accepted(request.has_bootstrap_proposal() &&
                                 accept_proposal(request.bootstrap_proposal()));
  reply.set_bootstrap_term(bootstrap_term_);
  if (log_entries_ && request.has_log_page_request() &&
      request.log_page_request().stop_nonce() == report_.stop_nonce()) {
    *reply.mutable_log_page() =
        make_log_page(*log_entries_, request.log_page_request().first_index());
  }
  return reply;
}

}  // namespace spotps::etcd
