#pragma once

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "client/worker_session.h"
#include "unit/client/scripted_network.h"

namespace spotps::client {

// A WorkerSession with coordinators c0 to c2, and one shard whose replicas are on s0 and s1.
class SessionFixture : public testing::Test {
 protected:
  using SentMessage = ScriptedNetwork::SentMessage;

  SessionFixture() {
    session_.start({.on_ended = [this](const Status& status) { end_status_ = status; },
                    .get_compute_cpu_time = [this] { return compute_cpu_time_; }});
  }

  static pb::Message parse_message(const std::string& text) {
    pb::Message message;
    SPOTPS_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
    return message;
  }

  static std::string describe_map(int version, int second_server_id = 1) {
    return fmt::format(
        R"(shard_map {{ version: {} servers {{ address: "s0" }} servers {{ address: "s1" }}
                        servers {{ address: "s2" }}
                        shards {{ replicas {{ server_id: 0 synced: true }}
                                  replicas {{ server_id: {} synced: true }} }} }})",
        version, second_server_id);
  }

  // Requires that exactly one message of the type has been sent since the last call.
  SentMessage take_message(pb::Message::BodyCase type) {
    std::vector<SentMessage> messages = network_.take_messages(type);
    EXPECT_EQ(messages.size(), 1) << "message type " << type;
    return messages.at(0);
  }

  SentMessage wait_for_hello() {
    while (!end_status_) {
      std::vector<SentMessage> hellos = network_.take_messages(pb::Message::kWorkerHello);
      if (!hellos.empty()) return hellos.back();
      network_.run_for(std::chrono::milliseconds(1));
    }
    return {};
  }

  void send_reply(const SentMessage& request, const std::string& text,
                  std::string_view payload = {}) {
    pb::Message reply = parse_message(text);
    reply.set_request_id(request.message.request_id());
    network_.deliver_message(request.connection, reply, payload);
  }

  void welcome_worker(const SentMessage& hello, int term) {
    coordinator_ = hello;
    send_reply(hello,
               fmt::format("worker_welcome {{ term: {} spec {{ job_id: 5 shard_count: 1 }} {} }}",
                           term, describe_map(1)));
  }

  void join_job(int term = 1) { welcome_worker(wait_for_hello(), term); }

  void send_update(const std::string& fields) {
    send_reply(coordinator_,
               "worker_update { max_unannounced_stage_bytes: 1000000000 " + fields + " }");
  }

  // Advances the time while the coordinator sends heartbeats.
  void run_with_heartbeats(base::Duration duration) {
    constexpr base::Duration kStep = std::chrono::milliseconds(250);
    for (; duration > base::Duration(0); duration -= kStep) {
      network_.run_for(kStep);
      send_update("phase: PHASE_RUNNING");
    }
  }

  void start_attempt(protocol::AttemptId attempt_id) {
    send_update(fmt::format("grants {{ attempt_id: {} clock: 4 }}", attempt_id));
    EXPECT_EQ(session_.start_next_attempt().value_or(Grant()).attempt_id, attempt_id);
  }

  void start_pull(protocol::AttemptId attempt_id) {
    session_.pull(attempt_id, {{0, base::Buffer::copy_from("keys"), 4}},
                  [this](const Result<PulledValues>& result) {
                    pulled_text_ =
                        result.ok() ? result->values[0].view() : result.status().message();
                  });
  }

  void start_push(protocol::AttemptId attempt_id) {
    session_.push(attempt_id, {base::Buffer::copy_from("slice")}, {},
                  [this](const Result<PushOutcome>& outcome) {
                    push_status_ = outcome.status();
                    if (outcome.ok()) outcomes_.push_back(*outcome);
                  });
  }

  // Acknowledges every stage so far, and returns their servers.
  std::vector<std::string> acknowledge_stages() {
    std::vector<std::string> addresses;
    for (const SentMessage& stage : network_.take_messages(pb::Message::kStageRequest)) {
      EXPECT_EQ(stage.payload, "slice");
      addresses.push_back(stage.address);
      send_reply(stage, "stage_reply { outcome: DURABLE }");
    }
    return addresses;
  }

  SentMessage run_until_commit(protocol::AttemptId attempt_id) {
    start_attempt(attempt_id);
    start_push(attempt_id);
    acknowledge_stages();
    return take_message(pb::Message::kCommitRequest);
  }

  void answer_commit(const SentMessage& commit, const std::string& fields) {
    send_reply(commit, fmt::format("commit_reply {{ attempt_id: {} {} }}",
                                   commit.message.commit_request().attempt_id(), fields));
  }

  pb::WorkerReport take_last_report() {
    const std::vector<SentMessage> reports = network_.take_messages(pb::Message::kWorkerReport);
    return reports.at(reports.size() - 1).message.worker_report();
  }

  ErrorCode get_end_code() const {
    EXPECT_TRUE(end_status_.has_value());
    return end_status_.value_or(Status()).code();
  }

  ScriptedNetwork network_;
  WorkerSession session_{{.coordinators = {"c0", "c1", "c2"}}, network_, network_};
  SentMessage coordinator_;  // The hello of the current session.
  std::optional<Status> end_status_;
  base::Duration compute_cpu_time_{};
  std::string pulled_text_;
  Status push_status_;
  std::vector<PushOutcome> outcomes_;
};

}  // namespace spotps::client
