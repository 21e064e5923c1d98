#pragma once

#include <deque>
#include <optional>

#include "coordinator/callback_guard.h"
#include "coordinator/coordinator_context.h"
#include "coordinator/log/log_cache.h"
#include "coordinator/log/store_keys.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

// Appends one term's records to the store, with group commit and one transaction in flight.
// The first record that it appends starts the term. Each transaction is provisional, and becomes
// durable when the next one has applied: the next batch, or else a write without a batch.
class LogWriter {
 public:
  struct Callbacks {
    // A batch has become durable. Called before that batch's call_when_durable tasks.
    std::function<void()> on_batch_durable;
    // Another coordinator has written, or a transaction is too large. Must destroy the writer.
    std::function<void()> on_conflict;
  };

  // Requires that cache holds the log as of its tail value.
  LogWriter(CoordinatorContext& context, LogCache& cache, Callbacks callbacks);

  const LogCache& get_cache() const { return cache_; }

  // Only this state may be revealed to other processes.
  const protocol::JobState& get_durable_state() const { return cache_.get_state(); }

  // The state after every record passed to append; new records are validated against it. Until
  // the replacement of an unfinished job is durable, it shows only that job's cancellation.
  const protocol::JobState& get_pending_state() const {
    return replaced_state_ ? *replaced_state_ : pending_state_;
  }

  // Returns whether the job is unfinished in both states, so that its records may be appended.
  bool is_job_open() const;

  // Returns whether the job is running in both states, so that units may be granted and committed.
  bool is_job_running() const;

  void append(pb::LogRecord record);

  // See LogOptions::group_fraction.
  void set_units_in_flight(size_t unit_count) { in_flight_unit_count_ = unit_count; }

  // Fails if etcd is known to refuse a value of byte_count bytes. subject starts the message.
  Status check_size(std::string_view subject, size_t byte_count) const;

  // Both replace the log and the history with a base state, in the transaction of their record. If
  // that base state is too large, create_job fails, and end_job leaves this to the next job.
  // create_job cancels an unfinished job in the same record, and requires that spec succeeds it.
  Status create_job(const pb::JobSpec& spec);
  void end_job(pb::LogRecord record);

  // Pauses the job if it is open and not paused yet. Its open attempts are aborted, its workers
  // exit, and its committed work stays until it is resumed or cancelled.
  void pause_job(const std::string& reason);

  // Ends the training if is_job_running(). stop_reason is empty if every unit is committed.
  void seal_job(const std::string& stop_reason);

  // Runs task once every record appended so far is durable and a transaction started after this
  // call has applied, which proves that this coordinator still led at the time of the call.
  void call_when_durable(base::Task task);

  // Allows batches up to index to be replaced by a base state.
  void allow_truncation(protocol::LogIndex index) { truncation_limit_ = index; }

  // Returns whether grants must wait for a truncation. See LogOptions::max_retained_bytes.
  bool is_awaiting_truncation() const;

  // Returns an error while one transaction has had no known result for at least timeout.
  Status check_progress(base::Duration timeout) const;

  // Returns whether this process has been paused, for long enough to be deposed, since the start of
  // its last applied transaction.
  bool may_have_missed_takeover() const;

  void tick();

 private:
  struct Write {
    std::string batch;  // Empty for a write that only proves leadership.
    std::vector<base::Task> tasks;
    std::optional<protocol::JobState> base_state;  // Replaces the stored base state.
    bool replaces_log = false;
    pb::LogTail tail;
    etcd::Transaction transaction;
  };

  // A candidate for the base state, and the units that were committed since the stored one.
  struct Replay {
    protocol::JobState state;
    pb::HistoryReply units;
  };

  base::Duration measure_paused_time() const;
  void start_term();
  void pause_job_if_store_is_full();
  Status check_base_state_size(const pb::LogRecord& record) const;
  void append_and_replace_log(pb::LogRecord record);
  void close_write();
  void schedule_write();
  void start_due_write();
  bool is_group_incomplete() const;
  void start_write();
  void build_transaction(Write& write);
  bool is_truncation_due() const;
  void plan_truncation(Write& write);
  void send_transaction();
  void handle_result(const Result<etcd::TransactionResult>& result);
  void finish_write();
  void cache_write(Write& write);

  CoordinatorContext& context_;
  LogCache& cache_;
  const StoreKeys keys_;
  const Callbacks callbacks_;
  protocol::JobState pending_state_;
  std::optional<protocol::JobState> replaced_state_;  // See get_pending_state.

  pb::LogBatch open_batch_;
  size_t open_batch_bytes_ = 0;
  std::vector<base::Task> open_tasks_;
  std::deque<Write> closed_writes_;         // The first is in flight if is_writing_.
  std::optional<Write> provisional_write_;  // Applied after the cache's tail.

  bool is_writing_ = false;
  bool is_write_scheduled_ = false;
  bool is_group_timer_set_ = false;
  size_t in_flight_unit_count_ = 0;
  base::TimePoint write_start_time_;
  base::TimePoint repeat_time_;
  // measure_paused_time() at the start of the last transaction, and of the last that has applied.
  base::Duration write_paused_time_{};
  base::Duration confirmed_paused_time_{};
  Status last_error_;
  protocol::LogIndex truncation_limit_ = 0;
  // Too large for a transaction. A later base state may be smaller, so the next step continues it.
  std::optional<Replay> oversized_replay_;
  // The last truncation, or the last time at which no running job needed one.
  base::TimePoint truncation_time_ = context_.get_running_time();
  uint64_t uncompacted_bytes_ = 0;  // Of the batches that were truncated since a compaction.
  CallbackGuard guard_;
};

}  // namespace spotps::coordinator
