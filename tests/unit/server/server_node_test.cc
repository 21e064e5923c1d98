#include <gmock/gmock.h>

#include "protocol/key_hash.h"
#include "protocol/slice.h"
#include "server/storage/wal_directory.h"
#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

class ServerNodeTest : public ServerFixture {
 protected:
  // Makes each stage a WAL segment, and checkpoints after each batch.
  void use_tiny_thresholds() {
    options_.wal_segment_bytes = 1;
    options_.checkpoint_batch_count = 1;
  }

  // Makes each stage a WAL segment of 8 KiB. Three of them are an overload.
  void use_tiny_wal_limits() {
    options_.wal_segment_bytes = 4 << 10;
    options_.checkpoint_wal_bytes = 8 << 10;
    options_.staged_bytes_budget = 4 << 10;
  }

  size_t count_job_files() const {
    return base::get_posix_file_system().list_directory(get_job_directory())->size();
  }

  void expect_exit_with_error(const std::string& text) {
    run_for(200ms);
    EXPECT_THAT(exit_status_.value_or(Status()).message(), HasSubstr(text));
    EXPECT_THAT(last_report_.exit_error(), HasSubstr(text));
    EXPECT_EQ(pull_latest_value(), std::nullopt);
    EXPECT_TRUE(std::filesystem::exists(get_job_directory()));
  }
};

TEST_F(ServerNodeTest, SizeOfTheLogCausesACheckpointOfARunningOrPausedJob) {
  options_.checkpoint_log_bytes = 10'000;
  start_server();
  for (const bool is_paused : {false, true}) {
    pb::LogRecord record;
    record.mutable_job_paused();
    if (is_paused) append_record(record);
    record.mutable_server_joined()->set_name(std::string(6000, 'a'));
    append_record(record);
    run_for(1s);
    EXPECT_LT(last_report_.checkpoint_index(), state_.get_log_index());
    append_record(record);
    run_for(1s);
    EXPECT_EQ(last_report_.checkpoint_index(), state_.get_log_index());
  }
}

TEST_F(ServerNodeTest, RefusesALookupOfInitialRowsDuringTheLoad) {
  spec_.set_load_unit_count(1);
  start_server();
  const auto look_up_rows = [this] {
    pb::Message message;
    message.mutable_lookup_request()->set_reads_initial_rows(true);
    const uint64_t request_id = deliver_message(kWorkerConnection, message);
    run_for(200ms);
    return replies_.at(request_id).message;
  };
  EXPECT_THAT(look_up_rows().ShortDebugString(), HasSubstr("has not loaded all initial rows"));
  push_value(7);
  run_for(200ms);
  EXPECT_THAT(look_up_rows().ShortDebugString(), testing::Not(HasSubstr("has not loaded")));
}

TEST_F(ServerNodeTest, AppliesOnlyTheWinner) {
  start_server();
  const protocol::AttemptId loser = make_attempt();
  const protocol::AttemptId winner = make_attempt();
  send_stage(loser, 100);
  send_stage(winner, 7);
  send_stage(winner, 7);
  EXPECT_EQ(pull_latest_value(), 0);
  commit_attempt(winner);
  pb::LogRecord record;
  record.mutable_attempts_aborted()->add_attempt_ids(loser);
  append_record(record);
  EXPECT_EQ(find_stage_outcome(send_stage(loser, 100)), pb::StageReply::DECIDED);
  EXPECT_EQ(find_stage_outcome(send_stage(winner, 7)), pb::StageReply::DECIDED);
  EXPECT_EQ(pull_latest_value(), 7);
  run_for(200ms);
  EXPECT_EQ(last_report_.staged_bytes(), 0);
}

TEST_F(ServerNodeTest, NewTermReleasesOrphansAndEndsOverload) {
  options_.staged_bytes_budget = 100;
  start_server();
  for (int count = 0; count < 5; ++count) send_stage(make_attempt(), 1);
  run_for(200ms);
  EXPECT_TRUE(last_report_.overloaded());
  pb::LogRecord record;
  record.mutable_term_started()->set_term(2);
  append_record(record);
  run_for(200ms);
  EXPECT_FALSE(last_report_.overloaded());
}

TEST_F(ServerNodeTest, RepeatedStageWaitsForTheSync) {
  start_server();
  is_disk_paused_ = true;
  const protocol::AttemptId attempt_id = make_attempt();
  const uint64_t first_request = send_stage(attempt_id, 1);
  const uint64_t second_request = send_stage(attempt_id, 1);
  run_for(3s);
  EXPECT_TRUE(replies_.empty());
  EXPECT_EQ(last_report_.sync_stall_ms(), 3000);
  is_disk_paused_ = false;
  run_for({});
  EXPECT_EQ(find_stage_outcome(first_request), pb::StageReply::DURABLE);
  EXPECT_EQ(find_stage_outcome(second_request), pb::StageReply::DURABLE);
}

TEST_F(ServerNodeTest, StageNeedsTheSameMapVersion) {
  start_server();
  EXPECT_EQ(find_stage_outcome(send_stage(make_attempt(), 1, -1)), pb::StageReply::STALE_MAP);
  const uint64_t request_id = send_stage(make_attempt(), 1, +1);
  EXPECT_EQ(find_stage_outcome(request_id), std::nullopt);
  pb::LogRecord record;
  record.mutable_shard_map_changed();
  append_record(record);
  EXPECT_EQ(find_stage_outcome(request_id), pb::StageReply::DURABLE);
}

TEST_F(ServerNodeTest, PullWaitsForTheBoundAndForTheWorkersOwnCommit) {
  start_server(/*staleness_bound=*/1);
  EXPECT_EQ(find_pulled_value(send_pull(1)), 0);
  const uint64_t bounded_pull = send_pull(3);
  const uint64_t own_commit_pull = send_pull(0, state_.get_log_index() + 1);
  EXPECT_EQ(find_pulled_value(own_commit_pull), std::nullopt);
  push_value(1);
  EXPECT_EQ(find_pulled_value(own_commit_pull), 1);
  EXPECT_EQ(find_pulled_value(bounded_pull), std::nullopt);
  push_value(2);
  EXPECT_EQ(find_pulled_value(bounded_pull), 3);
}

TEST_F(ServerNodeTest, WaitingPullEndsWithItsConnection) {
  start_server();
  const uint64_t request_id = send_pull(1);
  close_connection(kWorkerConnection);
  push_value(1);
  EXPECT_FALSE(replies_.contains(request_id));
}

TEST_F(ServerNodeTest, ReplicaThatLacksASliceStopsAnsweringAndQueriesItsPartner) {
  start_server();
  commit_attempt(make_attempt());
  push_value(1);
  EXPECT_THAT(replies_.at(send_pull(0)).message.pull_reply().unready_shards(), ElementsAre(0));
  run_for(100ms);
  EXPECT_EQ(dialed_addresses_.back(), "partner:1");
}

TEST_F(ServerNodeTest, RestartReplaysTheWalAndReportsSynced) {
  start_server();
  push_value(1);
  push_value(2);
  start_server();
  EXPECT_EQ(pull_latest_value(), 3);
  run_for(300ms);
  EXPECT_EQ(last_report_.synced().incarnation(), state_.get_log_index());
  EXPECT_THAT(last_report_.synced().durable_indexes(), ElementsAre(state_.get_log_index()));
}

TEST_F(ServerNodeTest, UndecidedSliceSurvivesCheckpointAndRestart) {
  use_tiny_thresholds();
  start_server();
  const protocol::AttemptId undecided = make_attempt();
  send_stage(undecided, 100);
  push_value(1);
  run_for(500ms);
  ASSERT_EQ(last_report_.checkpoint_index(), state_.get_log_index());
  commit_attempt(undecided);
  start_server();
  EXPECT_EQ(pull_latest_value(), 101);
}

TEST_F(ServerNodeTest, ReplaySkipsASegmentUpToItsFirstUndecidedSlice) {
  options_.wal_segment_bytes = 64 << 10;
  start_server();
  const protocol::AttemptId undecided = make_attempt();
  for (int count = 0; count < 10; ++count) {
    if (count == 4) send_stage(undecided, 100);
    push_value(1);
  }
  start_server();
  run_for(500ms);
  ASSERT_EQ(last_report_.checkpoint_index(), state_.get_log_index());
  flip_bit(get_job_directory() + "/000000000001.wal", 70);
  commit_attempt(undecided);
  start_server();
  EXPECT_EQ(pull_latest_value(), 110);
}

TEST_F(ServerNodeTest, DiskUseDoesNotGrowWithTheJobsLength) {
  options_.wal_segment_bytes = 16 << 10;
  options_.checkpoint_wal_bytes = 32 << 10;
  start_server();
  for (int count = 0; count < 200; ++count) {
    push_value(1);
    run_for(30ms);
  }
  EXPECT_LE(count_job_files(), 8);
  start_server();
  EXPECT_EQ(pull_latest_value(), 200);
}

TEST_F(ServerNodeTest, SegmentsRetainedByAStalledReplicaCauseOverload) {
  use_tiny_wal_limits();
  start_server();
  commit_attempt(make_attempt());
  for (int count = 0; count < 20; ++count) push_value(1);
  run_for(300ms);
  EXPECT_LT(last_report_.staged_bytes(), options_.staged_bytes_budget);
  EXPECT_TRUE(last_report_.overloaded());
}

TEST_F(ServerNodeTest, SlicesOfAStalledReplicaLeaveMemoryForItsCopy) {
  options_.measure_free_memory = [](bool) { return uint64_t{100} << 20; };
  start_server();
  commit_attempt(make_attempt());
  std::vector<uint64_t> keys(size_t{1} << 20);
  for (size_t index = 0; index < keys.size(); ++index)
    keys[index] = protocol::restore_key(index << 40);
  const base::Buffer slice = protocol::encode_slice(0, 0, protocol::Operation::kUpdate, keys,
                                                    std::as_bytes(std::span(keys)));
  for (int count = 0; count < 4; ++count) {
    EXPECT_FALSE(count == 1 && last_report_.overloaded());
    pb::Message message;
    message.mutable_stage_request()->set_attempt_id(make_attempt());
    message.mutable_stage_request()->set_map_version(state_.get_shard_map().version());
    deliver_message(kWorkerConnection, message, slice);
    run_for(300ms);
  }
  EXPECT_LT(last_report_.staged_bytes(), uint64_t{64} << 20);
  EXPECT_TRUE(last_report_.overloaded());
}

TEST_F(ServerNodeTest, AStageWaitsForMemoryWithoutLookingLikeAStalledDisk) {
  uint64_t free_bytes = 0;
  options_.measure_free_memory = [&](bool) { return free_bytes; };
  start_server();
  const protocol::AttemptId attempt_id = make_attempt();
  const uint64_t request_id = send_stage(attempt_id, 7);
  run_for(2s);
  EXPECT_EQ(find_stage_outcome(request_id), std::nullopt);
  EXPECT_EQ(last_report_.sync_stall_ms(), 0);
  EXPECT_EQ(last_report_.resources().scarce_resource(), "memory");
  EXPECT_EQ(last_report_.resources().exhausted_resource(), "memory");
  EXPECT_TRUE(last_report_.resources().stage_budget().has_waiting_stage());
  EXPECT_EQ(last_report_.resources().stage_budget().total_bytes(), 0);

  free_bytes = uint64_t{1} << 30;
  run_for(300ms);
  EXPECT_EQ(find_stage_outcome(request_id), pb::StageReply::DURABLE);
  EXPECT_FALSE(last_report_.overloaded());
  EXPECT_FALSE(last_report_.resources().stage_budget().has_waiting_stage());
  EXPECT_GT(last_report_.resources().stage_budget().total_bytes(), 100 << 20);
  commit_attempt(attempt_id);
  EXPECT_EQ(pull_latest_value(), 7);
}

TEST_F(ServerNodeTest, AWaitingStageIsDroppedOnceItsAttemptIsAborted) {
  options_.measure_free_memory = [](bool) { return 0; };
  start_server();
  const protocol::AttemptId attempt_id = make_attempt();
  const uint64_t request_id = send_stage(attempt_id, 7);
  run_for(300ms);
  EXPECT_GT(last_report_.staged_bytes(), 0);
  pb::LogRecord record;
  record.mutable_attempts_aborted()->add_attempt_ids(attempt_id);
  append_record(record);
  run_for(300ms);
  EXPECT_EQ(find_stage_outcome(request_id), pb::StageReply::DECIDED);
  EXPECT_EQ(last_report_.staged_bytes(), 0);
  EXPECT_FALSE(last_report_.overloaded());
}

// Deciding these attempts can take a backup attempt, and therefore a grant.
TEST_F(ServerNodeTest, SegmentsOfUndecidedSlicesCauseNoOverloadAndAreDeletedLater) {
  use_tiny_wal_limits();
  start_server();
  std::vector<protocol::AttemptId> attempt_ids(50);
  for (protocol::AttemptId& attempt_id : attempt_ids) send_stage(attempt_id = make_attempt(), 1);
  run_for(300ms);
  EXPECT_FALSE(last_report_.overloaded());
  EXPECT_EQ(count_job_files(), 50);
  for (const protocol::AttemptId attempt_id : attempt_ids) commit_attempt(attempt_id);
  run_for(100ms);
  EXPECT_TRUE(last_report_.overloaded());
  run_for(300ms);
  EXPECT_FALSE(last_report_.overloaded());
  EXPECT_LE(count_job_files(), 6);
  start_server();
  EXPECT_EQ(pull_latest_value(), 50);
}

TEST_F(ServerNodeTest, CorruptWalIsKeptAndItsReplicaServesNoPull) {
  options_.wal_segment_bytes = 16 << 10;
  start_server();
  for (int count = 0; count < 200; ++count) push_value(1);
  run_for(200ms);
  flip_bit(get_job_directory() + "/000000000001.wal", 70);
  const auto restart_and_expect_stall = [this] {
    start_server();
    run_for(2s);
    EXPECT_FALSE(exit_status_);
    EXPECT_EQ(pull_latest_value(), std::nullopt);
    EXPECT_FALSE(last_report_.has_synced());
  };
  restart_and_expect_stall();
  const uint64_t slice_bytes = last_report_.staged_bytes();
  // The later slices now stay on disk.
  options_.staged_bytes_budget = slice_bytes / 10;
  restart_and_expect_stall();
  EXPECT_LT(last_report_.staged_bytes(), slice_bytes / 5);

  flip_bit(get_job_directory() + "/000000000001.wal", 70);
  start_server();
  EXPECT_EQ(pull_latest_value(), 200);
}

TEST_F(ServerNodeTest, CorruptCheckpointIsKeptAndItsReplicaServesNoPull) {
  use_tiny_thresholds();
  start_server();
  push_value(1);
  run_for(200ms);
  const std::vector<std::string> names =
      *base::get_posix_file_system().list_directory(get_job_directory());
  const auto name = std::ranges::find_if(
      names, [](const std::string& candidate) { return candidate.starts_with("shard-0000-"); });
  ASSERT_NE(name, names.end());
  flip_bit(get_job_directory() + "/" + *name, 4096 + 48);
  start_server();
  run_for(2s);
  EXPECT_FALSE(exit_status_);
  EXPECT_EQ(pull_latest_value(), std::nullopt);
  EXPECT_FALSE(last_report_.has_synced());
  EXPECT_EQ(last_report_.staged_bytes(), 0);

  flip_bit(get_job_directory() + "/" + *name, 4096 + 48);
  start_server();
  EXPECT_EQ(pull_latest_value(), 1);
}

TEST_F(ServerNodeTest, ReplayWaitsForTheMemoryOfALargeRecord) {
  start_server();
  push_value(1);
  run_for(200ms);
  // This attempt never commits.
  const WalEntry entry{make_attempt(),
                       protocol::encode_slice(0, 0, protocol::Operation::kUpdate, std::array{kKey},
                                              std::vector<std::byte>(kMaxRecordBufferBytes))};
  WalDirectory wal(base::get_posix_file_system(), get_job_directory(), spec_.job_id());
  WalStream stream;
  ASSERT_TRUE(wal.open_directory().ok() && wal.append_entries(stream, {&entry, 1}).ok());

  uint64_t free_bytes = kMaxRecordBufferBytes;
  options_.measure_free_memory = [&](bool) { return free_bytes; };
  start_server();
  run_for(1s);
  EXPECT_FALSE(exit_status_);
  EXPECT_EQ(pull_latest_value(), std::nullopt);
  free_bytes = uint64_t{1} << 30;
  run_for(300ms);
  EXPECT_EQ(pull_latest_value(), 1);

  free_bytes = kMaxRecordBufferBytes;
  start_server();
  run_for(61s);
  expect_exit_with_error("needs 16 MiB of free memory");
}

TEST_F(ServerNodeTest, FailedRecyclingOfASegmentIsRepeated) {
  use_tiny_thresholds();
  start_server();
  const std::string spare_path = get_job_directory() + "/000000000001.spare";
  std::filesystem::create_directory(spare_path);
  push_value(1);
  run_for(1s);
  EXPECT_FALSE(exit_status_);
  std::filesystem::remove(spare_path);
  run_for(3s);
  EXPECT_TRUE(std::filesystem::is_regular_file(spare_path));
  EXPECT_EQ(pull_latest_value(), 1);
}

TEST_F(ServerNodeTest, DeletedJobDirectoryStopsTheNode) {
  start_server();
  std::filesystem::remove_all(get_job_directory());
  run_for(400ms);
  EXPECT_EQ(exit_status_.value_or(Status()).code(), ErrorCode::kNotFound);
}

TEST_F(ServerNodeTest, FullDiskStopsTheNodeWithoutAnAcknowledgement) {
  start_server();
  std::filesystem::create_symlink("/dev/full", get_job_directory() + "/000000000001.wal");
  EXPECT_EQ(find_stage_outcome(send_stage(make_attempt(), 1)), std::nullopt);
  expect_exit_with_error("000000000001.wal: No space left on device");
}

TEST_F(ServerNodeTest, DivergingLogStopsTheNode) {
  start_server();
  pb::LogBatch batch;
  batch.set_index(state_.get_log_index() + 1);
  batch.set_previous_hash(state_.get_log_hash() + 1);
  pb::LogUpdate update;
  update.add_batches(batch.SerializeAsString());
  send_log_update(update);
  expect_exit_with_error("diverges");
}

TEST_F(ServerNodeTest, WalOfARolledBackLogFailsTheJob) {
  start_server();
  const protocol::LogIndex backup_index = state_.get_log_index();
  push_value(1);
  push_value(2);
  roll_back_log(backup_index);
  start_server();
  expect_exit_with_error("etcd was rolled back");
  EXPECT_THAT(last_report_.log_conflict(), HasSubstr("etcd was rolled back"));
}

TEST_F(ServerNodeTest, CheckpointOfARolledBackLogFailsTheJob) {
  use_tiny_thresholds();
  start_server();
  const protocol::LogIndex backup_index = state_.get_log_index();
  push_value(1);
  run_for(500ms);
  roll_back_log(backup_index);
  start_server();
  expect_exit_with_error("etcd was rolled back");
}

TEST_F(ServerNodeTest, ExportRemovesTheJobsFilesAndKeepsThoseOfUnknownJobs) {
  std::filesystem::create_directory(directory_ + "/job-7");
  start_server();
  push_value(1);
  pb::LogRecord record;
  record.mutable_model_exported();
  append_record(record);
  run_for(200ms);
  EXPECT_FALSE(exit_status_);
  EXPECT_THAT(*base::get_posix_file_system().list_directory(directory_),
              ElementsAre("ended-jobs", "job-7"));
}

TEST_F(ServerNodeTest, TriesOtherCoordinatorsAndSkipsASilentOne) {
  sends_heartbeats_ = false;
  start_server();
  run_for(600ms);
  for (int count = 0; count < 2; ++count) {
    close_connection(coordinator_connection_);
    run_for(50ms);
  }
  EXPECT_THAT(dialed_addresses_, ElementsAre("first:1", "second:1", "third:1", "second:1"));
}

}  // namespace
}  // namespace spotps::server
