#include "etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "etcd/durable_client.h"
#include "etcd/etcd_executable.h"
#include "etcd/leadership_transfer.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

// A request that etcd forwarded to a dead leader gets no reply for 5 s and more, so later requests
// go to the next endpoint after a short timeout, which follows the observed latency. The request
// itself waits for kMaxTimeout, so that a disk that turns slow fails none.
constexpr base::Duration kMinTimeout = 250ms;
constexpr base::Duration kMaxTimeout = 4s;
constexpr base::Duration kConnectPeriod = 500ms;
constexpr base::Duration kConnectRetryDelay = 4ms;
// See check_membership.
constexpr base::Duration kInitialPeriod = 5s;

Status check_member_version(EtcdClient& client, const std::string& endpoint) {
  const Result<etcd_pb::StatusResponse> status = client.get_status();
  // Only releases since 3.4.42 and 3.5.28, which are durable, reserve this call for the root role.
  if (status.status().message().find("etcdserver: permission denied") != std::string::npos) {
    return {};
  }
  RETURN_IF_ERROR(status.status());
  return check_durable_version("etcd at " + endpoint, status->version());
}

// Connections to the endpoint that answered last. Thread-safe.
class ConnectionPool {
 public:
  explicit ConnectionPool(const EtcdStoreOptions& options) : options_(options) {}

  // Passes a client to send_request at most once. An error moves the pool to the next endpoint.
  template <typename SendRequest>
  std::invoke_result_t<SendRequest, DurableClient&> run_request(SendRequest& send_request) {
    ASSIGN_OR_RETURN(Connection connection, acquire_connection());
    const base::TimePoint start_time = steady_clock::now();
    connection.client.get_client().set_timeout(kMaxTimeout);
    auto result = send_request(connection.client);
    if (result.ok()) {
      release_connection(std::move(connection), steady_clock::now() - start_time);
    } else {
      handle_failure(connection.generation, result.status());
    }
    return result;
  }

  size_t get_endpoint_index() {
    const std::lock_guard lock(mutex_);
    return generation_ % options_.endpoints.size();
  }

  void select_endpoint(size_t index) {
    const std::lock_guard lock(mutex_);
    do {
      select_next_endpoint();
    } while (generation_ % options_.endpoints.size() != index);
  }

 private:
  struct Connection {
    DurableClient client;
    size_t generation;
  };

  // Requires mutex_.
  void select_next_endpoint() {
    ++generation_;
    idle_clients_.clear();
    waiting_since_.reset();
  }

  Result<Connection> acquire_connection() {
    const base::TimePoint deadline = steady_clock::now() + kConnectPeriod;
    while (true) {
      std::unique_lock lock(mutex_);
      const size_t generation = generation_;
      if (waiting_since_ && steady_clock::now() - *waiting_since_ > timeout_.load()) {
        select_next_endpoint();
        continue;
      }
      if (!idle_clients_.empty()) {
        if (!waiting_since_) waiting_since_ = steady_clock::now();
        Connection connection{std::move(idle_clients_.back()), generation};
        idle_clients_.pop_back();
        return connection;
      }
      lock.unlock();
      auto client = connect_to(options_.endpoints[generation % options_.endpoints.size()]);
      if (client.ok()) return Connection{*std::move(client), generation};
      handle_failure(generation, client.status());
      if (steady_clock::now() >= deadline || options_.stop_token.stop_requested())
        return client.status();
      std::this_thread::sleep_for(kConnectRetryDelay);
    }
  }

  Result<DurableClient> connect_to(const std::string& endpoint) const {
    ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::connect(endpoint, options_.security, timeout_,
                                                            options_.stop_token));
    const bool is_initial = steady_clock::now() < creation_time_ + kInitialPeriod;
    RETURN_IF_ERROR(options_.supervised_member_count > 0
                        ? check_membership(options_, client, endpoint, is_initial)
                        : check_member_version(client, endpoint));
    return DurableClient(std::move(client), options_.supervised_member_count);
  }

  void release_connection(Connection connection, base::Duration latency) {
    const std::lock_guard lock(mutex_);
    timeout_ = std::clamp(std::max(2 * latency, timeout_.load() * 7 / 8), kMinTimeout, kMaxTimeout);
    next_warning_time_ = steady_clock::now() + rpc::kWarningInterval;
    if (connection.generation != generation_) return;
    waiting_since_.reset();
    idle_clients_.push_back(std::move(connection.client));
  }

  void handle_failure(size_t generation, const Status& error) {
    const std::lock_guard lock(mutex_);
    if (generation != generation_) return;
    select_next_endpoint();
    if (error.code() == ErrorCode::kDeadlineExceeded) {
      timeout_ = std::min(timeout_.load() * 9 / 8, kMaxTimeout);
    }
    if (steady_clock::now() < next_warning_time_) return;
    next_warning_time_ = steady_clock::now() + rpc::kWarningInterval;
    spdlog::warn("etcd is unavailable: {}", error.message());
  }

  const EtcdStoreOptions& options_;
  const base::TimePoint creation_time_ = steady_clock::now();
  std::atomic<base::Duration> timeout_ = kMinTimeout;
  std::mutex mutex_;
  size_t generation_ = 0;  // Counts failovers, and selects the endpoint.
  std::vector<DurableClient> idle_clients_;
  std::optional<base::TimePoint> waiting_since_;  // For a reply on a reused connection.
  base::TimePoint next_warning_time_ = steady_clock::now() + rpc::kWarningInterval;
};

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(EtcdStoreOptions options, base::Executor& executor)
      : options_(std::move(options)), executor_(executor), pool_(options_) {}

  void execute_transaction(Transaction transaction,
                           absl::AnyInvocable<void(Result<TransactionResult>)> done) override {
    const bool is_provisional = transaction.is_provisional;
    for (const KeyValue& put : transaction.puts) history_bytes_ += put.value.size();
    run_request(
        [this, is_provisional, request = encode_transaction(std::move(transaction))](
            DurableClient& client) mutable -> Result<TransactionResult> {
          ASSIGN_OR_RETURN(const auto response,
                           client.execute_transaction(std::move(request), is_provisional));
          last_revision_ = response.header().revision();
          TransactionResult result{.applied = response.succeeded()};
          for (const auto& operation : response.responses()) {
            for (const auto& entry : operation.range().entries()) {
              result.current_value = entry.value();
            }
          }
          return result;
        },
        [this, start_time = executor_.now(),
         done = std::move(done)](Result<TransactionResult> result) mutable {
          if (result.ok() && write_monitor_.record_write(start_time, executor_.now()))
            leave_slow_member();
          done(std::move(result));
        });
  }

  void read_ranges(std::vector<KeyRange> ranges, size_t limit,
                   absl::AnyInvocable<void(Result<std::vector<KeyValue>>)> done) override {
    etcd_pb::TransactionRequest request;
    for (KeyRange& range : ranges) {
      etcd_pb::RangeRequest& read = *request.add_on_success()->mutable_range();
      read.set_key(std::move(range.begin));
      read.set_range_end(std::move(range.end));
      read.set_limit(static_cast<int64_t>(limit));
    }
    run_request(
        [request =
             std::move(request)](DurableClient& client) mutable -> Result<std::vector<KeyValue>> {
          ASSIGN_OR_RETURN(auto response, client.execute_transaction(std::move(request)));
          std::vector<KeyValue> entries;
          for (auto& operation : *response.mutable_responses()) {
            for (etcd_pb::StoredValue& entry : *operation.mutable_range()->mutable_entries()) {
              entries.push_back({entry.key(), std::move(*entry.mutable_value())});
            }
          }
          return entries;
        },
        std::move(done));
  }

  void report_damaged_read() override {
    pool_.select_endpoint((pool_.get_endpoint_index() + 1) % options_.endpoints.size());
    if (!options_.on_damaged_read || std::exchange(is_reporting_damage_, true)) return;
    executor_.run_in_background(options_.on_damaged_read, [this] { is_reporting_damage_ = false; });
  }

  void compact() override {
    const bool is_history_full = history_bytes_ > options_.max_history_bytes;
    if (marked_revision_ == 0 || is_history_full) {
      marked_revision_ = last_revision_;
      marked_bytes_ = history_bytes_;
      mark_time_ = executor_.now();
    }
    if (!is_history_full && executor_.now() - mark_time_ < options_.history_retention) return;
    history_bytes_ -= marked_bytes_;
    etcd_pb::CompactionRequest request;
    request.set_revision(std::exchange(marked_revision_, 0));
    // Revisions restart after a recovery, so a lower one is compacted too.
    if (request.revision() == std::exchange(compacted_revision_, request.revision())) return;
    run_request([request](DurableClient& client) { return client.get_client().compact(request); },
                [](const Result<etcd_pb::Empty>& result) {
                  if (result.status().code() != ErrorCode::kFailedPrecondition) return;
                  spdlog::warn("etcd refuses to compact its history: {}",
                               result.status().message());
                });
  }

 private:
  // A write waits for the member that it is sent to and for the Raft leader, so both change.
  void leave_slow_member() {
    if (options_.supervised_member_count < 3) return;
    executor_.run_in_background(
        [this] {
          const Result<size_t> index = transfer_leadership(options_, pool_.get_endpoint_index());
          if (!index.ok()) return;
          spdlog::warn("etcd's writes are slow; its leader is now {}", options_.endpoints[*index]);
          pool_.select_endpoint(*index);
        },
        [] {});
  }

  template <typename SendRequest, typename Callback>
  void run_request(SendRequest send_request, Callback done) {
    using Outcome = std::invoke_result_t<SendRequest, DurableClient&>;
    auto outcome = std::make_shared<std::optional<Outcome>>();
    executor_.run_in_background(
        [this, outcome, send_request = std::move(send_request)]() mutable {
          outcome->emplace(pool_.run_request(send_request));
        },
        [outcome, done = std::move(done)]() mutable { done(std::move(outcome->value())); });
  }

  const EtcdStoreOptions options_;
  base::Executor& executor_;
  ConnectionPool pool_;
  SlowWriteMonitor write_monitor_;
  bool is_reporting_damage_ = false;
  std::atomic<int64_t> last_revision_ = 0;
  int64_t marked_revision_ = 0;  // Compacted once history_retention has passed; 0 if none.
  base::TimePoint mark_time_;
  uint64_t history_bytes_ = 0;  // Of the values that were sent since compacted_revision_.
  uint64_t marked_bytes_ = 0;   // history_bytes_ at mark_time_.
  int64_t compacted_revision_ = 0;
};

}  // namespace

Status check_endpoint_versions(const EtcdStoreOptions& options) {
  for (const std::string& endpoint : options.endpoints) {
    Result<EtcdClient> client = EtcdClient::connect(endpoint, options.security, kConnectPeriod);
    if (!client.ok()) continue;
    if (const auto status = client->get_status(); status.ok()) {
      RETURN_IF_ERROR(check_durable_version("etcd at " + endpoint, status->version()));
    }
  }
  return {};
}

std::unique_ptr<KeyValueStore> make_etcd_store(EtcdStoreOptions options, base::Executor& executor) {
  return std::make_unique<EtcdStore>(std::move(options), executor);
}

}  // namespace spotps::etcd
