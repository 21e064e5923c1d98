// A server dies or lags during the export.

#include "submit/export/shard_export.h"

#include <gmock/gmock.h>

#include <cmath>
#include <list>

#include "base/file_system.h"
#include "protocol/shard_map.h"
#include "protocol/table_spec.h"
#include "submit/export/shard_holders.h"
#include "unit/models/model_fixture.h"
#include "unit/submit/mock_node.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;
using Action = MockNode::Action;

constexpr uint32_t kChunkCount = 3;
constexpr protocol::LogIndex kSealedIndex = 10;

// Changes a correct reply to a request for chunk_index.
using Fault = std::function<Action(uint32_t chunk_index, client::ServerReply& reply)>;

Action cause_no_fault(uint32_t /*chunk_index*/, client::ServerReply& /*reply*/) {
  return Action::kReply;
}

Action report_unavailable(uint32_t /*chunk_index*/, client::ServerReply& reply) {
  reply.message.mutable_shard_copy_reply()->set_available(false);
  return Action::kReply;
}

class ShardExportTest : public DirectoryTest {
 protected:
  ShardExportTest() {
    job_.set_phase(pb::PHASE_SEALED);
    job_.set_sealed_index(kSealedIndex);
    *job_.mutable_spec()->add_tables() = table_;
    job_.mutable_shard_map()->add_shards();
  }

  // Starts a holder of the only shard. Its chunk i has one row, with key i and the given value.
  void add_holder(float value, const Fault& fault, pb::ShardMap& map) {
    const auto& server =
        servers_.emplace_back([=, this](const pb::Message& request, client::ServerReply& reply) {
          if (request.has_upload_request()) {
            reply.message.mutable_upload_reply()->set_has_ended(true);
            if (upload_shard_)
              *reply.message.mutable_upload_reply()->add_parts() =
                  upload_shard_(request.upload_request().directory_url());
            return Action::kReply;
          }
          const uint32_t chunk_index = request.shard_copy_request().chunk_index();
          reply.payload =
              base::Buffer::copy_from(models::make_record<float>(table_, chunk_index, {value}));
          pb::ShardCopyReply& chunk = *reply.message.mutable_shard_copy_reply();
          chunk.set_available(true);
          chunk.set_applied_index(kSealedIndex);
          chunk.set_is_last_chunk(chunk_index + 1 == kChunkCount);
          chunk.set_payload_checksum(base::hash_bytes(reply.payload.span()));
          chunk.add_row_counts(kChunkCount);
          return fault(chunk_index, reply);
        });
    map.mutable_shards(0)->add_replicas()->set_server_id(map.servers_size());
    map.add_servers()->set_address(server.get_address());
  }

  void add_holder(float value, const Fault& fault) {
    add_holder(value, fault, *job_.mutable_shard_map());
  }

  // The coordinator answers with current_job.
  Status run_export(const pb::JobReply& current_job, base::Duration outage_timeout = 60s) {
    const MockNode coordinator([&](const pb::Message&, client::ServerReply& reply) {
      *reply.message.mutable_job_reply() = current_job;
      return Action::kReply;
    });
    return export_shards(
               {.cluster = {{coordinator.get_address()}}, .outage_timeout = outage_timeout}, job_,
               **object_store::open_directory(directory_))
        .status();
  }

  pb::ModelPart write_part(const std::string& directory_path, float value) const {
    const auto directory = *object_store::open_directory(directory_path);
    table::ShardWriter writer(*directory, job_.spec().tables(), 0, "-server");
    for (uint32_t key = 0; key < kChunkCount; ++key) {
      auto record = models::make_record<float>(table_, key, {value});
      EXPECT_TRUE(writer.append_records(0, record).ok());
    }
    return writer.finish()->front();
  }

  void expect_exported_value(float value) {
    std::string expected_bytes = table::make_part_header(table_, kChunkCount);
    for (uint32_t key = 0; key < kChunkCount; ++key) {
      expected_bytes +=
          base::Buffer::copy_from(models::make_record<float>(table_, key, {value})).view();
    }
    EXPECT_EQ(*base::get_posix_file_system().read_file(directory_ + "/table0-shard0000.npy"),
              expected_bytes);
  }

  const pb::TableSpec table_ = *protocol::parse_table_spec("w:float32:1:add");
  pb::JobReply job_;
  // Answers an UploadRequest for a directory. If it is null, the upload fails.
  std::function<pb::ModelPart(const std::string&)> upload_shard_;
  std::list<MockNode> servers_;
};

TEST_F(ShardExportTest, TakesThePartThatAServerHasWrittenToTheSameDirectory) {
  upload_shard_ = [this](const std::string& directory) { return write_part(directory, 7); };
  add_holder(1, cause_no_fault);
  ASSERT_EQ(run_export(job_).message(), "");
  expect_exported_value(7);
  EXPECT_THAT(*base::get_posix_file_system().list_directory(directory_),
              testing::ElementsAre("table0-shard0000.npy"));
}

TEST_F(ShardExportTest, CopiesTheShardIfTheServerHasWrittenToAnotherFileSystem) {
  ASSERT_TRUE(base::get_posix_file_system().create_directories(directory_ + "/other").ok());
  upload_shard_ = [this](const std::string&) { return write_part(directory_ + "/other", 7); };
  add_holder(1, cause_no_fault);
  ASSERT_EQ(run_export(job_).message(), "");
  expect_exported_value(1);
}

TEST_F(ShardExportTest, ReadsTheWholeShardAgainFromTheOtherReplica) {
  const struct {
    const char* name;
    Fault fault;
  } test_cases[] = {
      {"not ready", report_unavailable},
      {"dies after two chunks",
       [](uint32_t index, client::ServerReply&) {
         return index == 2 ? Action::kClose : Action::kReply;
       }},
      {"hangs after one chunk",
       [](uint32_t index, client::ServerReply&) {
         return index == 1 ? Action::kStaySilent : Action::kReply;
       }},
      {"lags",
       [](uint32_t, client::ServerReply& reply) {
         reply.message.mutable_shard_copy_reply()->set_applied_index(kSealedIndex - 1);
         return Action::kReply;
       }},
      {"has rows of another log",
       [](uint32_t, client::ServerReply& reply) {
         reply.message.mutable_shard_copy_reply()->set_sealed_hash(1);
         return Action::kReply;
       }},
      {"corrupts a chunk",
       [](uint32_t index, client::ServerReply& reply) {
         if (index == 1) reply.payload.data()[0] ^= std::byte{1};
         return Action::kReply;
       }},
      {"sends a malformed compressed chunk",
       [](uint32_t index, client::ServerReply& reply) {
         reply.message.mutable_shard_copy_reply()->set_is_compressed(index == 1);
         return Action::kReply;
       }},
      {"ends early",
       [](uint32_t, client::ServerReply& reply) {
         reply.message.mutable_shard_copy_reply()->set_is_last_chunk(true);
         return Action::kReply;
       }},
      {"changes its copy",
       [](uint32_t index, client::ServerReply& reply) {
         reply.message.mutable_shard_copy_reply()->set_copy_id(index);
         return Action::kReply;
       }},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    job_.mutable_shard_map()->mutable_shards(0)->clear_replicas();
    add_holder(1, test_case.fault);
    add_holder(2, cause_no_fault);
    ASSERT_TRUE(run_export(job_).ok());
    expect_exported_value(2);
  }
}

TEST_F(ShardExportTest, FindsAShardThatHasMoved) {
  add_holder(1, report_unavailable);
  pb::JobReply current_job = job_;
  add_holder(2, cause_no_fault, *current_job.mutable_shard_map());
  ASSERT_TRUE(run_export(current_job).ok());
  expect_exported_value(2);
}

TEST_F(ShardExportTest, GivesUpAfterTheOutageTimeout) {
  add_holder(1, report_unavailable);
  const Status status = run_export(job_, 200ms);
  EXPECT_EQ(status.code(), ErrorCode::kUnavailable);
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(ShardExportTest, RefusesARowThatIsNotFinite) {
  add_holder(NAN, cause_no_fault);
  EXPECT_EQ(run_export(job_).code(), table::kValueNotFinite);
}

TEST(ShardHoldersTest, AServerWithMoreReplicasExportsNoMoreShards) {
  constexpr int kServerCount = 24;
  pb::ShardMap map;
  for (int index = 0; index < kServerCount; ++index) map.add_servers();
  for (int index = 0; index < 6 * kServerCount; ++index) {
    pb::ShardMap::Shard& shard = *map.add_shards();
    shard.add_replicas()->set_server_id(
        index % 4 == 1 ? 0 : (index + 1 + index / kServerCount) % kServerCount);
    shard.add_replicas()->set_server_id(index % kServerCount);
  }
  const std::vector<protocol::ServerId> server_ids = choose_first_holders(map);
  for (int index = 0; index < map.shards_size(); ++index) {
    EXPECT_THAT(protocol::list_holders(map.shards(index)), testing::Contains(server_ids[index]));
    EXPECT_EQ(std::ranges::count(server_ids, server_ids[index]), 6);
  }
}

}  // namespace
}  // namespace spotps::submit
