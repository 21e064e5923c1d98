// Measures sequential conditional appends through the coordinator's etcd client.
// Usage: etcd_latency HOST:PORT VALUE_BYTES, where the address is that of a scratch etcd member.
#include <algorithm>
#include <vector>

#include "etcd/etcd_store.h"
#include "net/event_loop.h"

int main(int argc, char** argv) {
  using namespace spotps;
  constexpr int kAppendCount = 1000;
  if (argc != 3) {
    fmt::print(stderr, "usage: {} HOST:PORT VALUE_BYTES\n", argv[0]);
    return 2;
  }
  net::EventLoop loop;
  const auto store = etcd::make_etcd_store({.endpoints = {argv[1]}}, loop);
  const std::string prefix = fmt::format("latency/{}/", loop.generate_random());
  const std::string value(std::stoul(argv[2]), 'x');
  std::vector<double> latencies_ms;
  for (std::string tail; latencies_ms.size() < kAppendCount;) {
    const std::string next_tail = std::to_string(latencies_ms.size());
    const base::TimePoint start_time = loop.now();
    Status status;
    store->execute_transaction(
        {{prefix + "tail", tail}, {{prefix + "tail", next_tail}, {prefix + next_tail, value}}},
        [&](const Result<etcd::TransactionResult>& result) {
          SPOTPS_CHECK(!result.ok() || result->applied);
          status = result.status();
          loop.stop();
        });
    loop.run();
    if (!status.ok()) {
      fmt::print(stderr, "append {} failed: {}\n", next_tail, status.message());
      loop.shut_down();
      return 1;
    }
    latencies_ms.push_back(base::to_seconds(loop.now() - start_time) * 1e3);
    tail = next_tail;
  }
  loop.shut_down();
  std::ranges::sort(latencies_ms);
  fmt::print("p50 {:.2f} ms, p99 {:.2f} ms\n", latencies_ms[kAppendCount / 2],
             latencies_ms[kAppendCount * 99 / 100]);
}
