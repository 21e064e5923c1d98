#include <gmock/gmock.h>

#include "protocol/spec_version.h"
#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

class EarlierFilesTest : public ServerFixture {
 protected:
  EarlierFilesTest() {
    spec_.set_format_version(protocol::kJobSpecFormatVersion);
    start_server();
    push_value(7);
    write_format_version(wal_path_, 3);
  }

  const std::string wal_path_ = get_job_directory() + "/000000000001.wal";
};

TEST_F(EarlierFilesTest, AreRefusedAndKeptWithoutAConverter) {
  const std::string contents = *base::get_posix_file_system().read_file(wal_path_);
  start_server();
  run_for(2 * rpc::kHeartbeatInterval);
  ASSERT_TRUE(exit_status_.has_value());
  EXPECT_EQ(exit_status_->message(), wal_path_ + " has format version 3; expected 4");
  EXPECT_TRUE(*base::get_posix_file_system().read_file(wal_path_) == contents);
}

TEST_F(EarlierFilesTest, AreRecoveredAfterTheirConversion) {
  options_.convert_job_files = [&](base::FileSystem&, const std::string& directory,
                                   const RetainedLog&, std::span<const protocol::ShardId>) {
    EXPECT_EQ(directory, get_job_directory());
    write_format_version(wal_path_, 4);
    return Status();
  };
  start_server();
  EXPECT_EQ(pull_latest_value(), 7);
}

}  // namespace
}  // namespace spotps::server
