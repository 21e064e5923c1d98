#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/hash.h"
#include "protocol/messaging.h"

namespace spotps::client {

// An executor in virtual time, and a transport whose peers the test plays.
class ScriptedNetwork final : public base::Executor, public net::Transport {
 public:
  struct SentMessage {
    net::ConnectionId connection = 0;
    std::string address;
    pb::Message message;
    std::string payload;
  };

  // Runs the tasks that are due within duration.
  void run_for(base::Duration duration) {
    const base::TimePoint end_time = now_ + duration;
    while (!tasks_.empty() && tasks_.begin()->first <= end_time) {
      auto node = tasks_.extract(tasks_.begin());
      now_ = std::max(now_, node.key());
      node.mapped()();
    }
    now_ = end_time;
  }

  // Advances the time without running tasks, as SIGSTOP does.
  void pause_for(base::Duration duration) { now_ += duration; }

  // Removes and returns the messages of one type that have been sent so far.
  std::vector<SentMessage> take_messages(pb::Message::BodyCase type) {
    run_for({});
    return std::exchange(sent_messages_[type], {});
  }

  void deliver_message(net::ConnectionId connection, const pb::Message& message,
                       std::string_view payload = {}) {
    if (!is_open(connection)) return;
    handler_->handle_frame(connection, net::PeerRole::kUnrestricted,
                           {protocol::encode_message(message), base::Buffer::copy_from(payload)});
    run_for({});
  }

  void break_connection(net::ConnectionId connection, ErrorCode code = ErrorCode::kUnavailable) {
    if (addresses_.erase(connection) != 0) handler_->handle_close(connection, {code, "broken"});
    run_for({});
  }

  bool is_open(net::ConnectionId connection) const { return addresses_.contains(connection); }
  uint64_t get_connection_count() const { return connection_count_; }

  base::TimePoint now() const override { return now_; }
  uint64_t generate_random() override { return base::mix64(++random_count_); }
  void post(base::Task task) override { post_after({}, std::move(task)); }
  void post_after(base::Duration delay, base::Task task) override {
    tasks_.emplace(now_ + delay, std::move(task));
  }
  void run_in_background(base::Task /*work*/, base::Task /*completion*/) override {
    SPOTPS_CHECK(false);
  }

  void set_handler(net::TransportHandler* handler) override { handler_ = handler; }
  net::ConnectionId connect(const std::string& address, net::PeerRole /*expected_role*/) override {
    addresses_[++connection_count_] = address;
    return connection_count_;
  }
  void send(net::ConnectionId connection, std::string header,
            std::vector<base::Buffer> payload_parts) override {
    SentMessage sent{connection, addresses_.at(connection)};
    SPOTPS_CHECK(sent.message.ParseFromString(header));
    for (const base::Buffer& part : payload_parts) sent.payload += part.view();
    sent_messages_[sent.message.body_case()].push_back(sent);
  }
  void close(net::ConnectionId connection) override { addresses_.erase(connection); }
  void abort_if_unacknowledged(net::ConnectionId connection, base::Duration /*timeout*/) override {
    if (!silent_connections.contains(connection)) return;
    post([this, connection] { break_connection(connection, ErrorCode::kDeadlineExceeded); });
  }
  bool is_resolving(const std::string& address) const override {
    return address == resolving_address;
  }

  std::set<net::ConnectionId> silent_connections;  // Their peers' machines are gone.
  std::optional<std::string> resolving_address;

 private:
  base::TimePoint now_;
  std::multimap<base::TimePoint, base::Task> tasks_;
  net::TransportHandler* handler_ = nullptr;
  std::map<net::ConnectionId, std::string> addresses_;
  std::map<pb::Message::BodyCase, std::vector<SentMessage>> sent_messages_;
  uint64_t connection_count_ = 0;
  uint64_t random_count_ = 0;
};

}  // namespace spotps::client
