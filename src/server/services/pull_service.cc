#include "server/services/pull_service.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "protocol/training_clocks.h"

namespace spotps::server {
namespace {

struct ReadBound {
  protocol::Clock required_min_clock = 0;
  protocol::LogIndex required_index = 0;
};

// The state of the log after a prefix that a replica has applied.
struct AppliedPrefix {
  protocol::LogIndex index = 0;
  protocol::Clock min_clock = 0;
  uint64_t progress = 0;
};

AppliedPrefix make_prefix(const LogEntry& entry) {
  return {entry.position.index, entry.min_clock, entry.progress};
}

bool meets_bound(const AppliedPrefix& prefix, const ReadBound& bound) {
  return prefix.index >= bound.required_index && prefix.min_clock >= bound.required_min_clock;
}

}  // namespace

// The replicas that serve pulls, as they were at one moment. A read that is queued later follows
// the batches of the replica's prefix. Immutable, and may outlive the service.
struct PullService::ReadView {
  struct ServiceHandle {
    PullService* service = nullptr;  // Only for the tasks of loop_runner.
    TaskRunner loop_runner;
  };

  struct Shard {
    std::shared_ptr<ShardExecutor> executor;
    AppliedPrefix prefix;
  };

  const Shard* find_shard(protocol::ShardId shard) const {
    const auto entry = shards.find(shard);
    return entry == shards.end() ? nullptr : &entry->second;
  }

  std::shared_ptr<const ServiceHandle> handle;
  ComputePool compute_pool;
  std::shared_ptr<const table::TableSchema> schema;
  absl::flat_hash_map<protocol::ShardId, Shard> shards;
  AppliedPrefix longest_prefix;
  bool has_unready_replica = false;
};

// One thread uses a pull at a time, until its reads start.
class PullService::Pull final : public SweepTask, public std::enable_shared_from_this<Pull> {
 public:
  Pull(const Request& request, const protocol::JobState& state)
      : connection_(request.connection),
        reply_(protocol::make_reply(request.message)),
        payload_(request.payload),
        retaining_attempt_id_(request.message.pull_request().attempt_id()),
        deadline_(request.arrival_time + kRequestTimeout) {
    const pb::PullRequest& header = request.message.pull_request();
    const pb::JobSpec& spec = state.get_spec();
    bound_.required_min_clock = protocol::get_required_min_clock(
        header.clock(), spec.staleness_bound(), protocol::get_training_clock_count(spec));
    bound_.required_index = header.min_log_index();
  }

  net::ConnectionId get_connection() const { return connection_; }

  // Takes constant time, and may therefore return false for a pull that has to wait.
  bool must_wait(const ReadView& view) const {
    if (lagging_shard_) {
      const ReadView::Shard* const shard = view.find_shard(*lagging_shard_);
      return shard != nullptr && !meets_bound(shard->prefix, bound_);
    }
    return !view.shards.empty() && !view.has_unready_replica &&
           !meets_bound(view.longest_prefix, bound_);
  }

  // Answers or refuses the pull, or returns it to the service. Call it on a compute thread.
  void run(const std::shared_ptr<const ReadView>& view, base::TimePoint now) {
    handle_ = view->handle;
    if (const Status status = decode_payload(*view); !status.ok()) {
      return send_reply(protocol::make_refusal(reply_, status));
    }
    check_replicas(*view, now);
    if (reply_.pull_reply().outcome() == pb::PullReply::NOT_READY) return send_reply(reply_);
    if (!lagging_shard_) return start_reads(view);
    handle_->loop_runner([service = handle_->service, self = shared_from_this()] {
      service->start_or_hold_pull(self);
    });
  }

 private:
  struct Read {
    uint64_t reply_offset = 0;
    ShardExecutor* executor = nullptr;
    Status status;
    bool are_keys_distinct = true;
  };

  // Does nothing the second time.
  Status decode_payload(const ReadView& view) {
    if (!slices_.empty()) return {};
    ASSIGN_OR_RETURN(slices_, protocol::decode_slices(payload_));
    reads_.reserve(slices_.size());
    for (const protocol::Slice& slice : slices_) {
      ASSIGN_OR_RETURN(const uint64_t slice_reply_bytes, view.schema->validate_read(slice));
      reads_.push_back({.reply_offset = reply_bytes_});
      reply_bytes_ += slice_reply_bytes;
    }
    if (reply_bytes_ <= net::kMaxFramePayloadBytes) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "a pull asks one server for {} bytes; the limit is {}", reply_bytes_,
                      net::kMaxFramePayloadBytes);
  }

  // Sets lagging_shard_, and the outcome and progress of the reply.
  void check_replicas(const ReadView& view, base::TimePoint now) {
    pb::PullReply& reply = *reply_.mutable_pull_reply();
    AppliedPrefix shortest_prefix = view.longest_prefix;
    lagging_shard_.reset();
    for (size_t index = 0; index < slices_.size(); ++index) {
      const ReadView::Shard* const shard = view.find_shard(slices_[index].shard);
      if (shard != nullptr && meets_bound(shard->prefix, bound_)) {
        reads_[index].executor = shard->executor.get();
        if (shard->prefix.index < shortest_prefix.index) shortest_prefix = shard->prefix;
      } else if (shard != nullptr && now < deadline_) {
        lagging_shard_ = slices_[index].shard;
      } else {
        reply.set_outcome(pb::PullReply::NOT_READY);
        reply.add_unready_shards(slices_[index].shard);
      }
    }
    reply.set_progress(shortest_prefix.progress);
  }

  void start_reads(const std::shared_ptr<const ReadView>& view) {
    values_ = base::Buffer(reply_bytes_);
    const size_t thread_count =
        view->compute_pool.count_threads(payload_.size() + reply_bytes_, slices_.size());
    unfinished_count_ = slices_.size() + 1;
    for (size_t count = 1; count < thread_count; ++count) {
      view->compute_pool.submit_task(
          [self = shared_from_this(), view] { self->queue_reads(*view); });
    }
    queue_reads(*view);
    finish_part();
  }

  // A thread can get here after the last read has finished and send_values has taken slices_.
  void queue_reads(const ReadView& view) {
    for (size_t index = 0; (index = next_read_index_++) < reads_.size();) {
      Read& read = reads_[index];
      read.status = view.schema->validate_keys(slices_[index], &read.are_keys_distinct);
      read.executor->queue_task(shared_from_this(), index);
      read.executor->run_queued_tasks();
    }
  }

  void add_to_sweep(size_t index, table::Sweep& sweep) override {
    const Read& read = reads_[index];
    if (read.status.ok()) sweep.add_read(slices_[index], values_.data() + read.reply_offset);
  }

  void finish_part() override {
    if (--unfinished_count_ > 0) return;
    const auto invalid_read = std::ranges::find_if_not(reads_, &Status::ok, &Read::status);
    if (invalid_read != reads_.end()) {
      return send_reply(protocol::make_refusal(reply_, invalid_read->status));
    }
    handle_->loop_runner([self = shared_from_this()] { self->send_values(); });
  }

  // Call it on the event loop.
  void send_values() {
    PullService& service = *handle_->service;
    reply_.mutable_pull_reply()->set_is_retained(
        retaining_attempt_id_ != 0 && std::ranges::all_of(reads_, &Read::are_keys_distinct) &&
        service.retained_pulls_.add_slices(retaining_attempt_id_, std::move(slices_)));
    protocol::send_message(service.transport_, connection_, reply_, {std::move(values_)});
  }

  void send_reply(const pb::Message& reply) const {
    handle_->loop_runner([service = handle_->service, connection = connection_, reply] {
      protocol::send_message(service->transport_, connection, reply);
    });
  }

  const net::ConnectionId connection_;
  pb::Message reply_;
  const base::Buffer payload_;
  const protocol::AttemptId retaining_attempt_id_;
  const base::TimePoint deadline_;
  ReadBound bound_;
  std::optional<protocol::ShardId> lagging_shard_;  // One that missed bound_ in the last check.

  // Not the view, whose executors own the queued reads: that would be a reference cycle.
  std::shared_ptr<const ReadView::ServiceHandle> handle_;
  std::vector<protocol::Slice> slices_;
  std::vector<Read> reads_;  // One for each slice.
  uint64_t reply_bytes_ = 0;
  base::Buffer values_;
  std::atomic<size_t> next_read_index_ = 0;
  std::atomic<size_t> unfinished_count_ = 0;  // Of the reads and the call of start_reads.
};

PullService::PullService(NodeContext& context, net::Transport& transport,
                         const ReplicaSet& replicas, RetainedPulls& retained_pulls)
    : context_(context),
      transport_(transport),
      replicas_(replicas),
      retained_pulls_(retained_pulls) {}

void PullService::handle_request(const Request& request) {
  start_or_hold_pull(std::make_shared<Pull>(request, replicas_.get_log().get_state()));
}

void PullService::answer_ready_pulls() {
  view_.reset();
  for (auto& pull : std::exchange(waiting_pulls_, {})) start_or_hold_pull(std::move(pull));
}

void PullService::check_all_pulls() {
  view_.reset();
  for (auto& pull : std::exchange(waiting_pulls_, {})) start_pull(std::move(pull));
}

void PullService::handle_close(net::ConnectionId connection) {
  std::erase_if(waiting_pulls_,
                [&](const auto& pull) { return pull->get_connection() == connection; });
}

const std::shared_ptr<const PullService::ReadView>& PullService::get_view() {
  if (view_) return view_;
  const RetainedLog& log = replicas_.get_log();
  ReadView view{.handle = std::make_shared<ReadView::ServiceHandle>(
                    ReadView::ServiceHandle{this, context_.get_loop_runner()}),
                .compute_pool = context_.get_compute_pool(),
                .schema = replicas_.get_schema(),
                .longest_prefix = make_prefix(log.get_entry(log.get_base_index()))};
  view.shards.reserve(replicas_.get_replicas().size());
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->can_serve_pulls()) {
      view.has_unready_replica |= replica->is_current();
      continue;
    }
    const AppliedPrefix prefix = make_prefix(log.get_entry(replica->get_applied_index()));
    view.shards[shard] = {replica->get_executor(), prefix};
    if (prefix.index > view.longest_prefix.index) view.longest_prefix = prefix;
  }
  return view_ = std::make_shared<const ReadView>(std::move(view));
}

void PullService::start_or_hold_pull(std::shared_ptr<Pull> pull) {
  if (!pull->must_wait(*get_view())) return start_pull(std::move(pull));
  waiting_pulls_.push_back(std::move(pull));
}

void PullService::start_pull(std::shared_ptr<Pull> pull) {
  context_.get_compute_pool().submit_task(
      [pull = std::move(pull), view = get_view(), now = context_.now()] { pull->run(view, now); });
}

}  // namespace spotps::server
