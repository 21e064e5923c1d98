// The clients of large_table.py and tail_latency.py.
//
//   large_table_client work KEY_COUNT KEYS_PER_UNIT FILL_CLOCK_COUNT ZIPF_CLOCK_COUNT INTERVAL_NS
//   large_table_client probe COORDINATORS

#include <algorithm>
#include <cmath>
#include <future>
#include <thread>

#include "client/operator_client.h"
#include "net/address.h"
#include "protocol/identifiers.h"
#include "pull_push_loop.h"

namespace spotps {
namespace {

using namespace std::chrono_literals;

// Odd, so multiplying by it maps ranks to distinct keys that use all 64 bits.
constexpr uint64_t kKeyMultiplier = 0x9e3779b97f4a7c15;

// The first clocks insert every key, the next ones draw keys with Zipf exponent 1, and the rest
// draw them uniformly. A unit takes one rank from each of its strata, so its keys are distinct.
class KeyGenerator {
 public:
  KeyGenerator(uint64_t key_count, size_t keys_per_unit, protocol::Clock fill_clock_count,
               protocol::Clock zipf_clock_count)
      : key_count_(key_count),
        first_zipf_clock_(fill_clock_count),
        first_uniform_clock_(fill_clock_count + zipf_clock_count) {
    for (size_t index = 1; index <= keys_per_unit; ++index) {
      const double fraction = static_cast<double>(index) / keys_per_unit;
      zipf_bounds_.push_back(
          std::max<uint64_t>(zipf_bounds_.back() + 1, std::pow(key_count, fraction)));
      uniform_bounds_.push_back(key_count * index / keys_per_unit);
    }
  }

  void generate_keys(protocol::Clock clock, uint64_t unit_index, std::span<uint64_t> keys) const {
    const auto& bounds = clock < first_uniform_clock_ ? zipf_bounds_ : uniform_bounds_;
    for (size_t index = 0; index < keys.size(); ++index) {
      const uint64_t sequence = unit_index * keys.size() + index;
      const uint64_t width = bounds[index + 1] - bounds[index];
      const uint64_t rank = clock < first_zipf_clock_
                                ? sequence % key_count_
                                : bounds[index] + ((base::mix64(sequence) >> 32) * width >> 32);
      keys[index] = rank * kKeyMultiplier;
    }
  }

 private:
  uint64_t key_count_;
  protocol::Clock first_zipf_clock_;
  protocol::Clock first_uniform_clock_;
  std::vector<uint64_t> zipf_bounds_ = {0};
  std::vector<uint64_t> uniform_bounds_ = {0};
};

// Times an empty pull every millisecond. It needs no clock, so only a busy server can hold it.
std::vector<base::Duration> probe_server(const client::ClusterAccess& access,
                                         const std::string& address, uint64_t job_id) {
  const auto client = *client::OperatorClient::create(access);
  pb::Message request;
  request.set_job_id(job_id);
  request.mutable_pull_request()->set_clock(protocol::kLoadClock);
  std::vector<base::Duration> latencies;
  for (uint64_t count = 1;; ++count) {
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    if (!client->call_server(address, request, pb::Message::kPullReply, 60s).ok()) break;
    latencies.push_back(std::chrono::steady_clock::now() - start_time);
    if (count % 50 == 0) {
      const Result<pb::JobReply> job = client->fetch_job(job_id, 5s);
      if (!job.ok() || job->phase() != pb::PHASE_RUNNING) break;
    }
    std::this_thread::sleep_for(1ms);
  }
  return latencies;
}

Status run_probe(const std::string& coordinators) {
  client::ClusterAccess access;
  ASSIGN_OR_RETURN(access.coordinators, net::parse_address_list(coordinators));
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create(access));
  pb::JobReply job;
  while (job.shard_map().shards().empty()) {
    RETURN_IF_ERROR(client->sleep_for(20ms));
    ASSIGN_OR_RETURN(job, client->fetch_job(0, 30s));
  }
  std::vector<std::future<std::vector<base::Duration>>> probes;
  for (const auto& server : job.shard_map().servers()) {
    probes.push_back(std::async(std::launch::async, probe_server, access, server.address(),
                                job.spec().job_id()));
  }
  std::vector<base::Duration> latencies;
  for (auto& probe : probes) std::ranges::copy(probe.get(), std::back_inserter(latencies));
  SPOTPS_CHECK(!latencies.empty());
  std::ranges::sort(latencies);
  const auto get_percentile_ms = [&](double fraction) {
    return 1e3 *
           base::to_seconds(latencies[static_cast<size_t>(fraction * (latencies.size() - 1))]);
  };
  fmt::print("{} probe pulls: p50 {:.2f} ms, p99 {:.1f} ms, p99.9 {:.1f} ms, max {:.1f} ms\n",
             latencies.size(), get_percentile_ms(0.5), get_percentile_ms(0.99),
             get_percentile_ms(0.999), get_percentile_ms(1));
  return {};
}

Status run_client(const std::vector<std::string>& arguments) {
  if (arguments.size() == 2 && arguments[0] == "probe") return run_probe(arguments[1]);
  SPOTPS_CHECK(arguments.size() == 6 && arguments[0] == "work");
  const size_t keys_per_unit = std::stoul(arguments[2]);
  const KeyGenerator generator(std::stoul(arguments[1]), keys_per_unit, std::stol(arguments[3]),
                               std::stol(arguments[4]));
  return run_pull_push_worker(
      keys_per_unit,
      [&](protocol::Clock clock, uint64_t unit_index, std::span<uint64_t> keys) {
        generator.generate_keys(clock, unit_index, keys);
        return Status();
      },
      /*pipeline_depth=*/2, std::chrono::nanoseconds(std::stol(arguments[5])));
}

}  // namespace
}  // namespace spotps

int main(int argc, char** argv) {
  const spotps::Status status = spotps::run_client({argv + 1, argv + argc});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
