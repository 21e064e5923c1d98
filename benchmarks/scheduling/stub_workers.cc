// Runs many workers on one thread. Each has a real worker's session, connections and handshakes,
// and pulls and updates one row in each unit. Started by benchmarks/mass_join, as a worker command.
//
// Usage: stub_workers WORKER_COUNT UNIT_SECONDS

#include <deque>

#include "base/environment.h"
#include "client/pull_plan.h"
#include "client/update_batch.h"
#include "client/worker_session.h"
#include "net/address.h"
#include "net/tcp_transport.h"

namespace spotps {
namespace {

class StubWorker {
 public:
  StubWorker(net::EventLoop& loop, const std::string& name, base::Duration unit_duration)
      : loop_(loop),
        unit_duration_(unit_duration),
        transport_(
            *net::TcpTransport::create(loop, base::get_environment_value({"SPOTPS_CREDENTIALS"}))),
        session_({.coordinators = *net::parse_address_list(
                      base::get_environment_value({"SPOTPS_COORDINATORS"})),
                  .name = name},
                 loop, *transport_) {}

  void start() {
    session_.start({.on_granted = [this] { start_next_attempt(); },
                    .on_ended = [this](const Status&) { loop_.stop(); }});
  }

 private:
  void start_next_attempt() {
    const std::optional<client::Grant> grant =
        is_busy_ ? std::nullopt : session_.start_next_attempt();
    if (!grant) return;
    is_busy_ = true;
    if (!layout_) layout_ = std::make_unique<client::JobLayout>(session_.get_spec());
    const protocol::AttemptId attempt_id = grant->attempt_id;
    session_.pull(attempt_id,
                  client::PullPlan::create(*layout_, 0, std::span(&attempt_id, 1))->encode_reads(),
                  [=, this](const Result<client::PulledValues>&) {
                    loop_.post_after(unit_duration_, [=, this] { push_update(attempt_id); });
                  });
  }

  void push_update(protocol::AttemptId attempt_id) {
    client::UpdateBatch batch(*layout_);
    SPOTPS_CHECK(
        batch.add_updates<int64_t>(0, std::span(&attempt_id, 1), std::array<int64_t, 1>{1}).ok());
    session_.push(attempt_id, *std::move(batch).encode_slices(), {},
                  [](const Result<PushOutcome>&) {});
    is_busy_ = false;
    start_next_attempt();
  }

  net::EventLoop& loop_;
  const base::Duration unit_duration_;
  std::unique_ptr<net::TcpTransport> transport_;
  client::WorkerSession session_;
  std::unique_ptr<client::JobLayout> layout_;
  bool is_busy_ = false;
};

}  // namespace
}  // namespace spotps

int main(int argument_count, char** arguments) {
  SPOTPS_CHECK(argument_count == 3);
  spotps::net::EventLoop loop;
  std::deque<spotps::StubWorker> workers;
  while (std::ssize(workers) < std::atoi(arguments[1])) {
    workers.emplace_back(loop, fmt::format("stub-{}-{}", getpid(), workers.size()),
                         spotps::base::from_seconds(std::atof(arguments[2])));
  }
  for (spotps::StubWorker& worker : workers) worker.start();
  loop.run();
  loop.shut_down();
}
