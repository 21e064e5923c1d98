#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "spotps/examples.h"
#include "spotps/job.h"
#include "spotps/status.h"

namespace spotps {

namespace client {
struct EncodedAccess;
struct PullState;
struct PushState;
struct UnitState;
}  // namespace client

// The limit on the keys and values of one pull, and of all updates of one unit.
constexpr size_t kMaxRequestBytes = size_t{240} << 20;

enum class PushOutcome {
  kSaved,     // Durable on two machines, and applied exactly once.
  kRejected,  // Never applied; another attempt runs the unit.
  // The worker ended before the answer, or the coordinator no longer remembers the attempt. The
  // unit is still applied exactly once.
  kUnknown,
};

// What a unit measured. It counts towards status and the report if the unit is saved.
struct UnitMetrics {
  uint64_t example_count = 0;
  double loss_sum = 0;
  double label_sum = 0;
  uint64_t bad_row_count = 0;
  // The sums are of weights that are scaled to a mean of 1. This is their mean before that scaling,
  // by which a validation unit counts among the others.
  double mean_weight = 1;
  // A validation unit without a loss counts in no validation figure. If this is unset, a loss_sum
  // of 0 is a loss only if another unit has set this or has a nonzero loss_sum.
  std::optional<bool> has_loss = std::nullopt;
  // For built-in models: the parts of example_count and label_sum from rows of weight 0.
  uint64_t zero_weight_example_count = 0;
  double zero_weight_label_sum = 0;
  std::string encoded_quality = {};  // Only the library sets it.
};

// One table's part of Unit::start_pulls.
struct TableKeys {
  TableId table = 0;
  std::span<const uint64_t> keys;
  // If not 0, values travel as in Unit::update_quantized, rounded to nearest. A validation unit
  // ignores it.
  uint32_t bit_count = 0;
};

// A pull in progress. Not thread-safe.
class PendingPull {
 public:
  // Returns whether wait would not block.
  bool is_ready() const;

  // Blocks, and stores the row of keys[i] at values[i * dimension]. See Unit::pull.
  Status wait(std::span<float> values) const;
  Status wait(std::span<int64_t> values) const;

 private:
  friend class Unit;
  explicit PendingPull(std::shared_ptr<client::PullState> state) : state_(std::move(state)) {}

  std::shared_ptr<client::PullState> state_;
};

// A push in progress. The push continues if this handle is destroyed. Thread-safe.
class PendingPush {
 public:
  // Returns the outcome if it is known.
  std::optional<PushOutcome> poll() const;

  // Blocks until the outcome is known. Fails as Unit::push does.
  Result<PushOutcome> wait() const;

 private:
  friend class Unit;
  explicit PendingPush(std::shared_ptr<client::PushState> state) : state_(std::move(state)) {}

  std::shared_ptr<client::PushState> state_;
};

// One attempt at the work of (partition, clock). Not thread-safe, but different units may be used
// on different threads. No span is retained after a call.
//
// The coordinator may revoke an attempt at any time. That needs no handling: its pulls still meet
// the staleness bound, and its push is rejected.
//
// A unit ends with push, start_push, fail or release; after that its other operations return
// kFailedPrecondition. Destroying a unit that has not ended counts as a transient failure, unless
// the worker is draining, so that a loop that never pushes stops the job instead of spinning.
class Unit {
 public:
  Unit(Unit&& other) noexcept;
  Unit& operator=(Unit&& other) noexcept;
  ~Unit();

  uint32_t get_partition() const;
  // The consecutive partitions, from get_partition(), that this attempt pushes together.
  uint32_t get_run_length() const;
  int64_t get_clock() const;
  uint64_t get_attempt_id() const;

  // The job's units that were leased, this run included, and committed when it was granted.
  uint64_t get_in_flight_unit_count() const;
  uint64_t get_committed_unit_count() const;

  // What the library's own reader has prepared for this run, or null; not part of the stable API.
  const std::shared_ptr<void>& get_prepared_run() const;

  // Returns whether the unit has rows of --validation. Its pulls read the final model, its updates
  // are discarded, and the loss in its metrics is the job's held-out loss.
  bool is_validation() const;
  // Whether this validation unit reads --init-model instead, with which the gate compares the
  // model.
  bool reads_init_model() const;

  // Returns the unit's rows, possibly none, in a job with --data. They were read before the unit
  // was granted. The first call sets example_count and label_sum in the metrics. In another job, it
  // fails the unit.
  Result<std::shared_ptr<const Examples>> read_examples();

  // Returns whether the push is known to be rejected, so that a long computation can stop early.
  bool is_revoked() const;

  // Returns whether the unit has been pushed, failed or released.
  bool has_ended() const;

  // Stores the row of keys[i] at values[i * dimension]. Keys may be in any order and may repeat.
  // The rows include every unit of a clock <= get_clock() - staleness_bound - 1 and every push that
  // this worker has seen saved, but not this unit's own updates. With muon and adam, a push
  // changes the rows only when its window closes. Blocks until a replica has those, through any
  // failover.
  //
  // Returns kInvalidArgument for a wrong table, type or size, and kAborted if the worker ends or
  // is interrupted first. On an error, values is unchanged.
  Status pull(TableId table, std::span<const uint64_t> keys, std::span<float> values);
  Status pull(TableId table, std::span<const uint64_t> keys, std::span<int64_t> values);

  // Starts a pull without blocking.
  Result<PendingPull> start_pull(TableId table, std::span<const uint64_t> keys);

  // Starts pulls of several tables, which share one request to each server and kMaxRequestBytes.
  Result<std::vector<PendingPull>> start_pulls(std::span<const TableKeys> requests);

  // Buffers values[i * dimension] as an update of keys[i]. All of a unit's updates of one
  // key are summed before the table's optimizer sees them. Returns kInvalidArgument, and buffers
  // nothing, for a wrong table, type or size or a value that is not finite.
  //
  // For admission, a key counts its occurrences in the unit's examples, or else once each time that
  // it is listed. Alternatively, each row has update_dimension values and ends with the count.
  Status update(TableId table, std::span<const uint64_t> keys, std::span<const float> values);
  Status update(TableId table, std::span<const uint64_t> keys, std::span<const int64_t> values);

  // Like update with the table and keys of pull, but skips summing and partitioning by shard.
  // Requires that those keys are distinct, and that this is the unit's only update of the table.
  Status update_pulled(const PendingPull& pull, std::span<const float> values);
  Status update_pulled(const PendingPull& pull, std::span<const int64_t> values);

  // Like update of a float32 table, but sends bit_count bits, from 2 to 8, for each value of a
  // key's sum. 64 consecutive values share a scale that covers the largest of them. Values are
  // rounded at random without bias, and zero stays zero. A key with several bit counts takes the
  // largest, and one that is also passed to update takes the table's wire.
  Status update_quantized(TableId table, std::span<const uint64_t> keys,
                          std::span<const float> values, uint32_t bit_count);

  // Buffers whole stored rows, of stored_row_bytes each, that replace the rows of keys. For
  // loaders.
  Status assign(TableId table, std::span<const uint64_t> keys, std::span<const std::byte> rows);

  // Like assign, but a row that exists at the commit is kept. For initial values.
  Status assign_if_absent(TableId table, std::span<const uint64_t> keys,
                          std::span<const std::byte> rows);

  // Returns kInvalidArgument if a sum is not finite.
  Status set_metrics(const UnitMetrics& metrics);

  // Sets the metrics from the examples and the sum of their losses, each times its weight. Returns
  // kFailedPrecondition before read_examples.
  Status set_loss(double loss_sum);

  // Reports a probability for each element of Examples::labels, from before the unit's updates,
  // which adds to each label's log-loss, AUC and calibration. It also sets the loss to the sum of
  // the log-losses, unless the unit has one. Returns kInvalidArgument unless all probabilities and
  // present labels are in [0, 1], and kFailedPrecondition before read_examples.
  Status set_predictions(std::span<const float> probabilities);

  // Applies all buffered updates atomically, or none. Blocks until the outcome is known. Returns
  // kInvalidArgument, and fails the unit, if a sum of updates is not finite or a server refuses the
  // update; and kAborted if the wait is interrupted.
  Result<PushOutcome> push();

  // Starts the push without blocking, so that the next unit overlaps with it.
  Result<PendingPush> start_push();

  // Reports that the unit cannot be computed. The job pauses with reason: at once if is_permanent,
  // else when retries on other workers and after delays have failed too.
  void fail(std::string reason, bool is_permanent = false);

  // The same, but after kInvalidArgument or kDataLoss the retries do not wait for an outage to end.
  void fail(const Status& error);

  // Returns the unit to the coordinator, which grants it again.
  void release();

 private:
  friend class Worker;
  friend struct client::EncodedAccess;
  explicit Unit(std::unique_ptr<client::UnitState> state);

  std::unique_ptr<client::UnitState> state_;
};

}  // namespace spotps
