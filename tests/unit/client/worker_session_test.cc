#include "protocol/slice.h"
#include "unit/client/session_fixture.h"

namespace spotps::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Message = pb::Message;

using CoordinatorLinkTest = SessionFixture;
using SentMessage = ScriptedNetwork::SentMessage;

std::vector<SentMessage> remove_reachability_probes(std::vector<SentMessage> pulls) {
  std::erase_if(pulls, [](const SentMessage& pull) { return pull.message.request_id() == 0; });
  return pulls;
}

TEST_F(CoordinatorLinkTest, FollowsAHintToTheActiveCoordinator) {
  send_reply(wait_for_hello(), R"(not_leader { leader_address: "elsewhere" })");
  EXPECT_EQ(wait_for_hello().address, "elsewhere");
}

TEST_F(CoordinatorLinkTest, BacksOffAndThenFailsWithTheAddresses) {
  while (!end_status_) network_.break_connection(wait_for_hello().connection);
  EXPECT_EQ(get_end_code(), ErrorCode::kUnavailable);
  EXPECT_THAT(end_status_.value_or(Status()).message(),
              HasSubstr("no active coordinator at c0,c1,c2 for 300"));
  EXPECT_LT(network_.get_connection_count(), 350);
}

TEST_F(CoordinatorLinkTest, EndsWhenEveryCoordinatorRefusesTheCredentials) {
  while (!end_status_) {
    network_.break_connection(wait_for_hello().connection, ErrorCode::kPermissionDenied);
  }
  EXPECT_EQ(get_end_code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(network_.get_connection_count(), 3);
}

TEST_F(CoordinatorLinkTest, KeepsASilentSessionUntilAnotherCoordinatorAccepts) {
  join_job();
  const net::ConnectionId first_connection = coordinator_.connection;
  const SentMessage first_probe = wait_for_hello();
  EXPECT_LT(network_.now(), base::TimePoint(2100ms));
  EXPECT_NE(first_probe.address, coordinator_.address);
  send_reply(first_probe, "not_leader {}");
  EXPECT_TRUE(network_.is_open(first_connection));
  join_job(/*term=*/2);
  EXPECT_FALSE(network_.is_open(first_connection));
}

TEST_F(CoordinatorLinkTest, ReplacesASilentSessionOnlyWhenItsCoordinatorAcceptsANewOne) {
  join_job();
  const SentMessage session = coordinator_;
  const auto wait_for_hello_to_session_address = [&] {
    SentMessage hello = wait_for_hello();
    for (; hello.address != session.address; hello = wait_for_hello()) {
      EXPECT_FALSE(hello.message.worker_hello().has_silent_session());
      send_reply(hello, fmt::format(R"(not_leader {{ leader_address: "{}" }})", session.address));
    }
    EXPECT_TRUE(hello.message.worker_hello().has_silent_session());
    return hello;
  };
  network_.break_connection(wait_for_hello_to_session_address().connection);
  EXPECT_GE(network_.now(),
            base::TimePoint(rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval)));
  network_.take_messages(Message::kWorkerReport);
  const SentMessage hello = wait_for_hello_to_session_address();
  EXPECT_THAT(network_.take_messages(Message::kWorkerReport), IsEmpty());
  EXPECT_TRUE(network_.is_open(session.connection));
  welcome_worker(hello, /*term=*/1);
  EXPECT_FALSE(network_.is_open(session.connection));
}

TEST_F(CoordinatorLinkTest, KeepsAnUnansweredHelloOpenWhileItAsksTheOthers) {
  const SentMessage first_hello = wait_for_hello();
  const SentMessage second_hello = wait_for_hello();
  EXPECT_NE(second_hello.address, first_hello.address);
  EXPECT_LT(network_.now(), base::TimePoint(2s));
  network_.run_for(5s);
  EXPECT_EQ(network_.get_connection_count(), 3);
  welcome_worker(first_hello, /*term=*/1);
  EXPECT_TRUE(network_.is_open(first_hello.connection));
  EXPECT_FALSE(network_.is_open(second_hello.connection));
  start_attempt(1);
}

TEST_F(CoordinatorLinkTest, ReplacesAConnectionThatStaysUnanswered) {
  const SentMessage hello = wait_for_hello();
  network_.run_for(10s);
  EXPECT_FALSE(network_.is_open(hello.connection));
  EXPECT_GT(network_.get_connection_count(), 3);
}

TEST_F(CoordinatorLinkTest, FailsOverWithoutANewConnection) {
  join_job();
  run_with_heartbeats(30s);
  EXPECT_EQ(network_.get_connection_count(), 3);
  EXPECT_THAT(network_.take_messages(Message::kWorkerHello), IsEmpty());
  for (int count = 0; count < 3; ++count) send_reply(wait_for_hello(), "not_leader {}");
  join_job(/*term=*/2);
  EXPECT_LE(coordinator_.connection, 3);
  start_attempt(1);
}

TEST_F(CoordinatorLinkTest, ReplacesIdleConnectionsToMachinesThatAreGone) {
  join_job();
  run_with_heartbeats(30s);
  network_.silent_connections = {1, 2, 3};
  network_.run_for(rpc::kReassignmentDeadline / 2);
  std::set<std::string> reached_addresses;
  for (const SentMessage& hello : network_.take_messages(Message::kWorkerHello)) {
    if (hello.connection > 3) reached_addresses.insert(hello.address);
  }
  reached_addresses.erase(coordinator_.address);
  EXPECT_THAT(reached_addresses, testing::SizeIs(2));
}

TEST_F(CoordinatorLinkTest, LeavesACoordinatorOfAnOlderTerm) {
  join_job(/*term=*/2);
  network_.break_connection(coordinator_.connection);
  join_job(/*term=*/1);
  EXPECT_FALSE(network_.is_open(coordinator_.connection));
}

TEST_F(CoordinatorLinkTest, OwnPauseIsNotSilenceOfTheCoordinator) {
  join_job();
  network_.pause_for(1h);
  network_.run_for(500ms);
  EXPECT_TRUE(network_.is_open(coordinator_.connection));
  EXPECT_EQ(network_.get_connection_count(), 1);
}

class WorkerSessionTest : public SessionFixture {
 protected:
  WorkerSessionTest() { join_job(); }
};

TEST_F(WorkerSessionTest, PullFailsOverOnNotReadyCloseAndTimeout) {
  start_attempt(1);
  start_pull(1);
  SentMessage pull = take_message(Message::kPullRequest);
  EXPECT_EQ(pull.address, "s0");
  EXPECT_EQ(pull.message.pull_request().clock(), 4);
  send_reply(pull, "pull_reply { outcome: NOT_READY unready_shards: 0 }");
  pull = take_message(Message::kPullRequest);
  EXPECT_EQ(pull.address, "s1");
  network_.break_connection(pull.connection);
  EXPECT_EQ(take_message(Message::kPullRequest).address, "s0");
  run_with_heartbeats(2250ms);
  std::vector<SentMessage> pulls = network_.take_messages(Message::kPullRequest);
  std::erase_if(pulls, [](const SentMessage& probe) { return probe.payload.empty(); });
  ASSERT_EQ(pulls.size(), 1);
  pull = pulls[0];
  EXPECT_EQ(pull.address, "s1");
  send_reply(pull, "pull_reply { progress: 77 }", "rows");
  EXPECT_EQ(pulled_text_, "rows");

  start_push(1);
  acknowledge_stages();
  EXPECT_EQ(take_message(Message::kCommitRequest).message.commit_request().read_progress(), 77);
}

TEST_F(WorkerSessionTest, PullTimeoutAllowsForALargeReply) {
  start_attempt(1);
  constexpr size_t kReplyBytes = 50'000'000;
  session_.pull(1, {{0, base::Buffer::copy_from("keys"), kReplyBytes}}, [](const auto&) {});
  take_message(Message::kPullRequest);
  run_with_heartbeats(5s);
  EXPECT_EQ(remove_reachability_probes(network_.take_messages(Message::kPullRequest)).size(), 0);
  run_with_heartbeats(2s);
  EXPECT_GT(remove_reachability_probes(network_.take_messages(Message::kPullRequest)).size(), 0);
}

TEST_F(WorkerSessionTest, PullsAvoidASlowReplicaAndReturnWhenItRecovers) {
  start_attempt(1);
  start_pull(1);
  send_reply(take_message(Message::kPullRequest), "pull_reply { outcome: NOT_READY }");
  const auto count_pulls_of_first_server = [&](base::Duration first_server_latency) {
    int pull_count = 0;
    for (int index = 0; index < 100; ++index) {
      const SentMessage pull = take_message(Message::kPullRequest);
      pull_count += pull.address == "s0" ? 1 : 0;
      network_.run_for(pull.address == "s0" ? first_server_latency : 10ms);
      send_reply(pull, "pull_reply {}", "rows");
      send_update("phase: PHASE_RUNNING");
      start_pull(1);
    }
    return pull_count;
  };
  EXPECT_THAT(count_pulls_of_first_server(50ms), testing::AllOf(testing::Gt(1), testing::Lt(20)));
  EXPECT_GT(count_pulls_of_first_server(10ms), 50);
  // The second replica is still measured now and then.
  EXPECT_GT(count_pulls_of_first_server(10ms), 80);
}

TEST_F(WorkerSessionTest, PullRequiresTheLastAcknowledgedCommit) {
  answer_commit(run_until_commit(1), "outcome: COMMITTED log_index: 40");
  start_attempt(2);
  start_pull(2);
  EXPECT_EQ(take_message(Message::kPullRequest).message.pull_request().min_log_index(), 40);
}

TEST_F(WorkerSessionTest, PullOfTheOnlyRunInFlightRequiresEveryDurableCommit) {
  const auto get_min_log_index = [&](protocol::AttemptId attempt_id, int in_flight_unit_count) {
    send_update(fmt::format(
        "log_index: 70 grants {{ attempt_id: {} further_unit_count: 2 in_flight_unit_count: {} }}",
        attempt_id, in_flight_unit_count));
    EXPECT_TRUE(session_.start_next_attempt());
    start_pull(attempt_id);
    return take_message(Message::kPullRequest).message.pull_request().min_log_index();
  };
  EXPECT_EQ(get_min_log_index(1, 4), 0);
  EXPECT_EQ(get_min_log_index(2, 3), 70);
}

TEST_F(WorkerSessionTest, CommitsOnlyAfterEveryServerOfTheCurrentMapHasAcknowledged) {
  start_attempt(1);
  start_push(1);
  const std::vector<SentMessage> stages = network_.take_messages(Message::kStageRequest);
  send_reply(stages.at(0), "stage_reply { outcome: DURABLE }");
  send_update(describe_map(2, /*second_server_id=*/2));
  send_reply(stages.at(1), "stage_reply { outcome: DURABLE }");
  EXPECT_THAT(network_.take_messages(Message::kCommitRequest), IsEmpty());
  EXPECT_THAT(acknowledge_stages(), ElementsAre("s0", "s2"));
  EXPECT_EQ(take_message(Message::kCommitRequest).message.commit_request().map_version(), 2);
}

TEST_F(WorkerSessionTest, RestagesAfterStaleMapAndIgnoresItsDuplicate) {
  const SentMessage first_commit = run_until_commit(1);
  send_update(describe_map(2));
  EXPECT_THAT(acknowledge_stages(), IsEmpty());
  answer_commit(first_commit, "outcome: STALE_MAP");
  EXPECT_THAT(acknowledge_stages(), ElementsAre("s0", "s1"));
  const SentMessage second_commit = take_message(Message::kCommitRequest);
  send_update("revoked_attempt_ids: 1");
  answer_commit(first_commit, "outcome: STALE_MAP");
  answer_commit(second_commit, "outcome: COMMITTED");
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kSaved));
}

TEST_F(WorkerSessionTest, ReportsAMissedGrantUntilItAsksForAUnit) {
  send_update("grants { attempt_id: 1 }");
  send_update("revoked_attempt_ids: 1");
  EXPECT_TRUE(take_last_report().has_missed_grant());
  EXPECT_FALSE(session_.start_next_attempt());
  network_.run_for(1ms);
  EXPECT_FALSE(take_last_report().has_missed_grant());
}

TEST_F(WorkerSessionTest, ReportsItsRequestsOnlyAfterALongGapBetweenUnits) {
  const auto finish_attempt = [this](protocol::AttemptId attempt_id, base::Duration gap) {
    session_.release_attempt(attempt_id);
    run_with_heartbeats(gap);
  };
  start_attempt(1);
  finish_attempt(1, 2s);
  EXPECT_FALSE(take_last_report().has_requests_unit());
  EXPECT_FALSE(session_.start_next_attempt());
  network_.run_for(1ms);
  EXPECT_TRUE(take_last_report().requests_unit());

  start_attempt(2);
  finish_attempt(2, 600ms);
  EXPECT_FALSE(session_.start_next_attempt(protocol::kLoadClock, protocol::kLoadClock));
  network_.run_for(1ms);
  const pb::WorkerReport report = take_last_report();
  EXPECT_TRUE(report.has_requests_unit() && !report.requests_unit());
  EXPECT_FALSE(session_.start_next_attempt());
  network_.run_for(1ms);
  EXPECT_FALSE(take_last_report().has_requests_unit());
}

TEST_F(WorkerSessionTest, RepeatsACommitAcrossAFailover) {
  const SentMessage commit = run_until_commit(1);
  network_.break_connection(coordinator_.connection);
  EXPECT_THAT(outcomes_, IsEmpty());
  join_job(/*term=*/2);
  const SentMessage repeated_commit = take_message(Message::kCommitRequest);
  EXPECT_EQ(repeated_commit.message.SerializeAsString(), commit.message.SerializeAsString());
  answer_commit(repeated_commit, "outcome: COMMITTED");
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kSaved));
}

TEST_F(WorkerSessionTest, RevokedAttemptStillPullsAndStagesNothing) {
  start_attempt(1);
  send_update("revoked_attempt_ids: 1");
  start_pull(1);
  send_reply(take_message(Message::kPullRequest), "pull_reply {}", "rows");
  EXPECT_EQ(pulled_text_, "rows");
  start_push(1);
  EXPECT_THAT(acknowledge_stages(), IsEmpty());
  const SentMessage commit = take_message(Message::kCommitRequest);
  EXPECT_EQ(commit.message.commit_request().map_version(), 0);
  answer_commit(commit, "outcome: REJECTED");
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kRejected));
}

TEST_F(WorkerSessionTest, DuplicateGrantDoesNotRunAgain) {
  answer_commit(run_until_commit(1), "outcome: COMMITTED");
  send_update("grants { attempt_id: 1 }");
  EXPECT_FALSE(session_.start_next_attempt());
}

TEST_F(WorkerSessionTest, ReportsAnUnresponsiveServerUntilAProbeIsAnswered) {
  start_attempt(1);
  start_push(1);
  send_reply(network_.take_messages(Message::kStageRequest).at(0),
             "stage_reply { outcome: DURABLE }");
  run_with_heartbeats(2500ms);
  EXPECT_THAT(take_last_report().unresponsive_server_ids(), ElementsAre(1));
  send_update("revoked_attempt_ids: 1");
  run_with_heartbeats(250ms);
  const auto probes = remove_reachability_probes(network_.take_messages(Message::kPullRequest));
  ASSERT_EQ(probes.size(), 1);
  send_reply(probes[0], "pull_reply {}");
  run_with_heartbeats(500ms);
  EXPECT_THAT(take_last_report().unresponsive_server_ids(), IsEmpty());
}

TEST_F(WorkerSessionTest, ServerThatDelaysAStageIsUnreachableOnlyIfItAnswersNoProbe) {
  start_attempt(1);
  start_push(1);
  run_with_heartbeats(1500ms);
  const std::vector<SentMessage> probes = network_.take_messages(Message::kPullRequest);
  ASSERT_EQ(probes.size(), 2);
  send_reply(probes[0], "pull_reply {}");
  run_with_heartbeats(1s);
  EXPECT_THAT(take_last_report().unresponsive_server_ids(), ElementsAre(0, 1));
  for (int count = 0; count < 4; ++count) {
    run_with_heartbeats(1s);
    for (const SentMessage& probe : network_.take_messages(Message::kPullRequest)) {
      if (probe.address == probes[0].address) send_reply(probe, "pull_reply {}");
    }
  }
  EXPECT_THAT(take_last_report().unreachable_server_ids(), ElementsAre(1));
}

TEST_F(WorkerSessionTest, ServerIsLateOnlyIfTheLookupOfItsNameTimesOut) {
  network_.resolving_address = "s1";
  start_attempt(1);
  start_push(1);
  send_reply(network_.take_messages(Message::kStageRequest).at(0),
             "stage_reply { outcome: DURABLE }");
  run_with_heartbeats(3s);
  EXPECT_THAT(take_last_report().late_server_ids(), testing::Not(testing::Contains(1)));
  run_with_heartbeats(2s);
  EXPECT_THAT(take_last_report().late_server_ids(), testing::Contains(1));
}

TEST_F(WorkerSessionTest, ReportsTheTimeSinceTheProcessUsedCpuOrWaitedForAServer) {
  const auto measure_inactive_seconds = [&](base::Duration cpu_time) {
    compute_cpu_time_ += cpu_time;
    run_with_heartbeats(2s);
    return take_last_report().attempts(0).inactive_us() / 1e6;
  };
  start_attempt(1);
  EXPECT_NEAR(measure_inactive_seconds(0ms), 1.75, 0.3);
  EXPECT_NEAR(measure_inactive_seconds(1ms), 3.75, 0.3);
  EXPECT_NEAR(measure_inactive_seconds(100ms), 1.5, 0.3);
  start_attempt(2);
  start_push(2);
  EXPECT_EQ(measure_inactive_seconds(0ms), 0);
}

TEST_F(WorkerSessionTest, ReportsTimesBeyond32BitsOfMicroseconds) {
  start_attempt(1);
  run_with_heartbeats(5000s);
  const pb::WorkerReport::Attempt attempt = take_last_report().attempts(0);
  EXPECT_NEAR(attempt.compute_us() / 1e6, 5000, 1);
  EXPECT_NEAR(attempt.inactive_us() / 1e6, 5000, 1);
}

TEST_F(WorkerSessionTest, ReportsTheSumOfItsPullsWithAtMostOneSecondForEach) {
  start_attempt(1);
  for (const base::Duration delay : {250ms, 500ms, 1500ms}) {
    start_pull(1);
    run_with_heartbeats(delay);
    for (const SentMessage& pull : network_.take_messages(Message::kPullRequest)) {
      send_reply(pull, "pull_reply {}", "rows");
    }
  }
  run_with_heartbeats(1s);
  EXPECT_NEAR(take_last_report().attempts(0).pulled_us() / 1e6, 1.75, 0.01);
}

TEST_F(WorkerSessionTest, ConnectsToANewServerBeforeItHasReplicas) {
  pb::Message update = parse_message("worker_update { " + describe_map(2) + " }");
  update.mutable_worker_update()->mutable_shard_map()->mutable_servers(2)->set_incarnation(9);
  network_.deliver_message(coordinator_.connection, update);
  run_with_heartbeats(3500ms);
  const SentMessage probe = take_message(Message::kPullRequest);
  EXPECT_EQ(probe.address, "s2");
  EXPECT_THAT(take_last_report().unresponsive_server_ids(), IsEmpty());

  pb::ShardMap& map = *update.mutable_worker_update()->mutable_shard_map();
  map.set_version(3);
  map.mutable_shards(0)->mutable_replicas(1)->set_server_id(2);
  network_.deliver_message(coordinator_.connection, update);
  start_attempt(1);
  start_push(1);
  EXPECT_EQ(network_.take_messages(Message::kStageRequest).at(1).connection, probe.connection);
}

TEST_F(WorkerSessionTest, AnnouncesALargePushAndSendsItOnlyWithAPermit) {
  start_attempt(1);
  send_reply(coordinator_, "worker_update { max_unannounced_stage_bytes: 4 }");
  start_push(1);
  run_with_heartbeats(1s);
  EXPECT_THAT(network_.take_messages(Message::kStageRequest), IsEmpty());
  EXPECT_EQ(take_last_report().attempts(0).announced_stage_sizes(0).payload_bytes(), 5);

  send_update("permitted_attempt_ids: 1");
  EXPECT_THAT(acknowledge_stages(), ElementsAre("s0", "s1"));
  run_with_heartbeats(1s);
  EXPECT_THAT(take_last_report().attempts(0).announced_stage_sizes(), IsEmpty());
}

TEST_F(WorkerSessionTest, OmitsKeysOnlyForTheServerThatRetainedTheSameOnes) {
  std::vector<uint64_t> keys;
  while (keys.size() < 1000) keys.push_back(keys.size());
  const base::Buffer read_slice = protocol::encode_slice(0, 0, protocol::Operation::kRead, keys);
  const struct {
    bool is_retained;
    uint64_t first_pushed_key;
    bool is_keyless;
  } test_cases[] = {{true, 0, true}, {false, 0, false}, {true, 1000, false}};
  protocol::AttemptId attempt_id = 0;
  for (const auto& [is_retained, first_pushed_key, is_keyless] : test_cases) {
    start_attempt(++attempt_id);
    session_.pull(attempt_id, {{0, read_slice, 4}}, [](const Result<PulledValues>&) {});
    const SentMessage pull = take_message(Message::kPullRequest);
    EXPECT_EQ(pull.message.pull_request().attempt_id(), attempt_id);
    send_reply(pull, fmt::format("pull_reply {{ is_retained: {} }}", is_retained), "rows");
    keys[0] = first_pushed_key;
    const base::Buffer slice =
        protocol::encode_slice(0, 0, protocol::Operation::kUpdate, keys, as_bytes(std::span(keys)));
    session_.push(attempt_id, {slice}, {}, [](const Result<PushOutcome>&) {});
    for (const SentMessage& stage : network_.take_messages(Message::kStageRequest)) {
      if (!is_keyless || stage.address != pull.address) {
        EXPECT_EQ(stage.payload, slice.view());
        continue;
      }
      EXPECT_THAT(stage.message.stage_request().keyless_blocks(), ElementsAre(0));
      EXPECT_EQ(protocol::restore_keys(base::Buffer::copy_from(stage.payload), std::array{0U},
                                       *protocol::decode_slices(read_slice))
                    ->view(),
                slice.view());
      send_reply(stage, "stage_reply { outcome: MISSING_KEYS }");
      const SentMessage repeated_stage = take_message(Message::kStageRequest);
      EXPECT_THAT(repeated_stage.message.stage_request().keyless_blocks(), IsEmpty());
      EXPECT_EQ(repeated_stage.payload, slice.view());
    }
  }
}

TEST_F(WorkerSessionTest, RefusedStageFailsTheAttempt) {
  start_attempt(1);
  start_push(1);
  send_reply(network_.take_messages(Message::kStageRequest).at(0),
             R"(refusal { code: 1 reason: "bad shape" })");
  EXPECT_THAT(push_status_.message(), HasSubstr("bad shape"));
  EXPECT_THAT(take_last_report().failures(0).reason(), HasSubstr("bad shape"));
}

TEST_F(WorkerSessionTest, DrainReleasesQueuedAttemptsAndFinishesTheRunningOne) {
  start_attempt(1);
  send_update("grants { attempt_id: 2 }");
  session_.drain();
  const pb::WorkerReport report = take_last_report();
  EXPECT_TRUE(report.draining());
  EXPECT_THAT(report.released_attempt_ids(), ElementsAre(2));
  start_push(1);
  acknowledge_stages();
  EXPECT_FALSE(end_status_);
  answer_commit(take_message(Message::kCommitRequest), "outcome: COMMITTED");
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kSaved));
  EXPECT_EQ(get_end_code(), ErrorCode::kOk);
}

TEST_F(WorkerSessionTest, UnansweredCommitEndsAsUnknownNotRejected) {
  run_until_commit(1);
  session_.drain();
  network_.run_for(11s);
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kUnknown));
  EXPECT_EQ(get_end_code(), ErrorCode::kOk);
}

TEST_F(WorkerSessionTest, FailedJobEndsTheSessionAndItsPulls) {
  start_attempt(1);
  start_pull(1);
  send_update(R"(phase: PHASE_FAILED failure_reason: "line 7")");
  EXPECT_EQ(get_end_code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(pulled_text_, "the job failed: line 7");
}

}  // namespace
}  // namespace spotps::client
