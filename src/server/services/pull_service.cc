#include "server/services/pull_service.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "protocol/training_clocks.h"

namespace spotps::server {

PullService::PullService(NodeContext& context, net::Transport& transport,
                         const ReplicaSet& replicas)
    : context_(context), transport_(transport), replicas_(replicas) {}

Status PullService::handle_request(const Request& request) {
  const pb::PullRequest& header = request.message.pull_request();
  const pb::JobSpec& spec = replicas_.get_log().get_state().get_spec();
  Pull pull{.connection = request.connection,
            .reply = protocol::make_reply(request.message),
            .required_min_clock = protocol::get_required_min_clock(
                header.clock(), spec.staleness_bound(), protocol::get_training_clock_count(spec)),
            .required_index = header.min_log_index(),
            .deadline = request.arrival_time + kRequestTimeout};
  // After a rollback of etcd, this server may have numbered its rows by another log.
  pull.shares_log = header.term_nonce() == replicas_.get_log().get_state().get_term().nonce();
  ASSIGN_OR_RETURN(pull.slices, protocol::decode_slices(request.payload));
  for (const protocol::Slice& slice : pull.slices) {
    ASSIGN_OR_RETURN(const uint64_t reply_bytes, replicas_.get_schema().validate_read(slice));
    pull.reply_offsets.push_back(pull.reply_bytes);
    pull.reply_bytes += reply_bytes;
  }
  if (pull.reply_bytes > net::kMaxFramePayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a pull asks one server for {} bytes; the limit is {}", pull.reply_bytes,
                      net::kMaxFramePayloadBytes);
  }
  const PullState state = check_pull(pull, request.arrival_time);
  if (state == PullState::kRefused) return {};
  waiting_pulls_.push_back(std::move(pull));
  // The pulls that arrive together are answered together, in parallel.
  if (state == PullState::kReady && !std::exchange(is_answer_posted_, true)) {
    context_.post([this] {
      is_answer_posted_ = false;
      answer_ready_pulls();
    });
  }
  return {};
}

void PullService::answer_ready_pulls() {
  if (waiting_pulls_.empty()) return;
  // Most waiting pulls are beyond every replica, which takes only two comparisons to tell.
  const RetainedLog& log = replicas_.get_log();
  protocol::LogIndex highest_index = log.get_base_index();
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    highest_index = std::max(highest_index, replica->get_applied_index());
  }
  answer_pulls(highest_index, log.get_entry(highest_index).min_clock);
}

void PullService::check_all_pulls() {
  answer_pulls(std::numeric_limits<protocol::LogIndex>::max(),
               std::numeric_limits<protocol::Clock>::max());
}

void PullService::answer_pulls(protocol::LogIndex max_required_index,
                               protocol::Clock max_required_min_clock) {
  const base::TimePoint now = context_.now();
  std::vector<Pull> ready_pulls;
  for (auto pull = waiting_pulls_.begin(); pull != waiting_pulls_.end();) {
    const bool is_candidate = pull->required_index <= max_required_index &&
                              pull->required_min_clock <= max_required_min_clock;
    const PullState state = is_candidate ? check_pull(*pull, now) : PullState::kWaiting;
    if (state == PullState::kReady) ready_pulls.push_back(std::move(*pull));
    pull = state == PullState::kWaiting ? std::next(pull) : waiting_pulls_.erase(pull);
  }
  send_values(ready_pulls);
}

void PullService::handle_close(net::ConnectionId connection) {
  std::erase_if(waiting_pulls_, [&](const Pull& pull) { return pull.connection == connection; });
}

PullService::PullState PullService::check_pull(Pull& pull, base::TimePoint now) {
  pb::PullReply& reply = *pull.reply.mutable_pull_reply();
  PullState state = PullState::kReady;
  for (const protocol::Slice& slice : pull.slices) {
    const Replica* replica = replicas_.find_replica(slice.shard);
    if (replica != nullptr && replica->can_serve_pulls()) {
      if (meets_bound(*replica, pull)) continue;
      state = PullState::kWaiting;
      if (now < pull.deadline) continue;
    }
    reply.add_unready_shards(slice.shard);
  }
  if (reply.unready_shards().empty()) return state;
  reply.set_outcome(pb::PullReply::NOT_READY);
  protocol::send_message(transport_, pull.connection, pull.reply);
  return PullState::kRefused;
}

bool PullService::meets_bound(const Replica& replica, const Pull& pull) const {
  const protocol::LogIndex index = replica.get_applied_index();
  return index >= pull.required_index &&
         replicas_.get_log().get_entry(index).min_clock >= pull.required_min_clock;
}

void PullService::send_values(std::span<Pull> pulls) {
  struct Read {
    const table::ShardRows* rows;
    const protocol::Slice* slice;
    std::byte* output;
    bool shares_log;
    Status status;
  };
  const RetainedLog& log = replicas_.get_log();
  std::vector<Read> reads;
  std::vector<base::Buffer> replies;
  uint64_t total_bytes = 0;
  for (Pull& pull : pulls) {
    const base::Buffer& values = replies.emplace_back(pull.reply_bytes);
    total_bytes += pull.reply_bytes;
    protocol::LogIndex lowest_index = log.get_last_index();
    for (size_t index = 0; index < pull.slices.size(); ++index) {
      const protocol::Slice& slice = pull.slices[index];
      const Replica& replica = *replicas_.find_replica(slice.shard);
      reads.push_back({replica.get_rows().get(), &slice, values.data() + pull.reply_offsets[index],
                       pull.shares_log});
      total_bytes += slice.bytes.size();
      lowest_index = std::min(lowest_index, replica.get_applied_index());
    }
    pull.reply.mutable_pull_reply()->set_progress(log.get_entry(lowest_index).progress);
  }
  context_.run_in_parallel(reads.size(), total_bytes, [&](size_t index) {
    Read& read = reads[index];
    read.status = replicas_.get_schema().validate_keys(*read.slice);
    if (read.status.ok()) read.rows->read_slice(*read.slice, read.output, read.shares_log);
  });
  std::span<const Read> remaining_reads = reads;
  for (size_t index = 0; index < pulls.size(); ++index) {
    const Pull& pull = pulls[index];
    const std::span<const Read> pull_reads = remaining_reads.first(pull.slices.size());
    remaining_reads = remaining_reads.subspan(pull_reads.size());
    const auto invalid_read = std::ranges::find_if_not(pull_reads, &Status::ok, &Read::status);
    if (invalid_read == pull_reads.end()) {
      protocol::send_message(transport_, pull.connection, pull.reply, {replies[index]});
    } else {
      protocol::send_message(transport_, pull.connection,
                             protocol::make_refusal(pull.reply, invalid_read->status));
    }
  }
}

}  // namespace spotps::server
