#include "etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "etcd/etcd_client.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

// A request that etcd forwarded to a dead leader gets no reply for 5 s and more, so the timeout is
// short. It follows the observed latency, so that a slow disk does not fail every request.
constexpr base::Duration kMinTimeout = 250ms;
constexpr base::Duration kMaxTimeout = 4s;
constexpr base::Duration kConnectPeriod = 500ms;
constexpr base::Duration kConnectRetryDelay = 4ms;
constexpr base::Duration kInitialPeriod = 5s;
constexpr base::Duration kWarningInterval = 5s;

etcd_pb::TransactionRequest encode_transaction(Transaction transaction) {
  etcd_pb::TransactionRequest request;
  etcd_pb::Comparison& comparison = *request.add_comparisons();
  comparison.set_key(transaction.condition.key);
  if (transaction.condition.value.empty()) {
    comparison.set_version(0);
  } else {
    comparison.set_target(etcd_pb::Comparison::VALUE);
    comparison.set_value(std::move(transaction.condition.value));
  }
  for (KeyValue& entry : transaction.puts) {
    etcd_pb::PutRequest& put = *request.add_on_success()->mutable_put();
    put.set_key(std::move(entry.key));
    put.set_value(std::move(entry.value));
  }
  for (KeyRange& range : transaction.deletions) {
    etcd_pb::DeleteRangeRequest& deletion = *request.add_on_success()->mutable_delete_range();
    deletion.set_key(std::move(range.begin));
    deletion.set_range_end(std::move(range.end));
  }
  request.add_on_failure()->mutable_range()->set_key(std::move(transaction.condition.key));
  return request;
}

// Connections to the endpoint that answered last. Thread-safe.
class ConnectionPool {
 public:
  explicit ConnectionPool(const EtcdStoreOptions& options) : options_(options) {}

  // Passes a client to send_request at most once. An error moves the pool to the next endpoint.
  template <typename SendRequest>
  std::invoke_result_t<SendRequest, EtcdClient&> run_request(SendRequest& send_request) {
    ASSIGN_OR_RETURN(Connection connection, acquire_connection());
    const base::TimePoint start_time = steady_clock::now();
    connection.client.set_timeout(timeout_);
    auto result = send_request(connection.client);
    if (result.ok()) {
      release_connection(std::move(connection), steady_clock::now() - start_time);
    } else {
      handle_failure(connection.generation, result.status());
    }
    return result;
  }

 private:
  struct Connection {
    EtcdClient client;
    size_t generation;
  };

  Result<Connection> acquire_connection() {
    const base::TimePoint deadline = steady_clock::now() + kConnectPeriod;
    while (true) {
      std::unique_lock lock(mutex_);
      const size_t generation = generation_;
      if (!idle_clients_.empty()) {
        Connection connection{std::move(idle_clients_.back()), generation};
        idle_clients_.pop_back();
        return connection;
      }
      lock.unlock();
      auto client = connect_to(options_.endpoints[generation % options_.endpoints.size()]);
      if (client.ok()) return Connection{*std::move(client), generation};
      handle_failure(generation, client.status());
      if (steady_clock::now() >= deadline) return client.status();
      std::this_thread::sleep_for(kConnectRetryDelay);
    }
  }

  // One check per connection suffices: the voter count falls below 2 only when every member has
  // been stopped (see MemberSupervisor), which closes the connection.
  Result<EtcdClient> connect_to(const std::string& endpoint) const {
    ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::connect(endpoint, options_.security, timeout_));
    ASSIGN_OR_RETURN(const auto list, client.list_members());
    const auto voter_count =
        std::ranges::count(list.members(), false, &etcd_pb::Member::is_learner);
    const int required_count = steady_clock::now() < creation_time_ + kInitialPeriod
                                   ? options_.initial_voter_count
                                   : options_.min_voter_count;
    if (voter_count >= required_count) return client;
    return make_error(ErrorCode::kUnavailable, "{}: etcd has {} voting members; {} are required",
                      endpoint, voter_count, required_count);
  }

  void release_connection(Connection connection, base::Duration latency) {
    const std::lock_guard lock(mutex_);
    timeout_ = std::clamp(std::max(2 * latency, timeout_.load() * 7 / 8), kMinTimeout, kMaxTimeout);
    next_warning_time_ = steady_clock::now() + kWarningInterval;
    if (connection.generation == generation_) idle_clients_.push_back(std::move(connection.client));
  }

  void handle_failure(size_t generation, const Status& error) {
    const std::lock_guard lock(mutex_);
    if (generation != generation_) return;
    ++generation_;
    idle_clients_.clear();
    if (error.code() == ErrorCode::kDeadlineExceeded) {
      timeout_ = std::min(timeout_.load() * 9 / 8, kMaxTimeout);
    }
    if (steady_clock::now() < next_warning_time_) return;
    next_warning_time_ = steady_clock::now() + kWarningInterval;
    spdlog::warn("etcd is unavailable: {}", error.message());
  }

  const EtcdStoreOptions& options_;
  const base::TimePoint creation_time_ = steady_clock::now();
  std::atomic<base::Duration> timeout_ = kMinTimeout;
  std::mutex mutex_;
  size_t generation_ = 0;  // Counts failovers, and selects the endpoint.
  std::vector<EtcdClient> idle_clients_;
  base::TimePoint next_warning_time_ = creation_time_ + kWarningInterval;
};

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(EtcdStoreOptions options, base::Executor& executor)
      : options_(std::move(options)), executor_(executor), pool_(options_) {}

  void execute_transaction(Transaction transaction,
                           absl::AnyInvocable<void(Result<TransactionResult>)> done) override {
    run_request(
        [this, request = encode_transaction(std::move(transaction))](
            EtcdClient& client) -> Result<TransactionResult> {
          ASSIGN_OR_RETURN(const auto response, client.execute_transaction(request));
          last_revision_ = response.header().revision();
          TransactionResult result{.applied = response.succeeded()};
          for (const auto& operation : response.responses()) {
            for (const auto& entry : operation.range().entries()) {
              result.current_value = entry.value();
            }
          }
          return result;
        },
        std::move(done));
  }

  void read_range(KeyRange range, size_t limit,
                  absl::AnyInvocable<void(Result<std::vector<KeyValue>>)> done) override {
    etcd_pb::RangeRequest request;
    request.set_key(std::move(range.begin));
    request.set_range_end(std::move(range.end));
    request.set_limit(static_cast<int64_t>(limit));
    run_request(
        [request = std::move(request)](EtcdClient& client) -> Result<std::vector<KeyValue>> {
          ASSIGN_OR_RETURN(auto response, client.read_range(request));
          std::vector<KeyValue> entries;
          for (etcd_pb::StoredValue& entry : *response.mutable_entries()) {
            entries.push_back({entry.key(), std::move(*entry.mutable_value())});
          }
          return entries;
        },
        std::move(done));
  }

  void compact() override {
    if (marked_revision_ == 0) {
      marked_revision_ = last_revision_;
      mark_time_ = executor_.now();
    }
    if (executor_.now() - mark_time_ < options_.history_retention) return;
    etcd_pb::CompactionRequest request;
    request.set_revision(std::exchange(marked_revision_, 0));
    if (request.revision() <= compacted_revision_) return;
    compacted_revision_ = request.revision();
    run_request([request](EtcdClient& client) { return client.compact(request); },
                [](const Result<etcd_pb::Empty>&) {});
  }

 private:
  template <typename SendRequest, typename Callback>
  void run_request(SendRequest send_request, Callback done) {
    using Outcome = std::invoke_result_t<SendRequest, EtcdClient&>;
    auto outcome = std::make_shared<std::optional<Outcome>>();
    executor_.run_in_background(
        [this, outcome, send_request = std::move(send_request)] {
          outcome->emplace(pool_.run_request(send_request));
        },
        [outcome, done = std::move(done)]() mutable { done(std::move(outcome->value())); });
  }

  const EtcdStoreOptions options_;
  base::Executor& executor_;
  ConnectionPool pool_;
  std::atomic<int64_t> last_revision_ = 0;
  int64_t marked_revision_ = 0;  // Compacted once history_retention has passed; 0 if none.
  base::TimePoint mark_time_;
  int64_t compacted_revision_ = 0;
};

}  // namespace

std::unique_ptr<KeyValueStore> make_etcd_store(EtcdStoreOptions options, base::Executor& executor) {
  return std::make_unique<EtcdStore>(std::move(options), executor);
}

}  // namespace spotps::etcd
