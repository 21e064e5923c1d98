// What an InputPipeline reports about remote input, with a store that the test answers itself.

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <future>

#include "data/manifest.h"
#include "input/input_pipeline.h"

namespace spotps::input {
namespace {

constexpr uint64_t kUnitsPerFile = 4;
constexpr int kTimeoutMilliseconds = 60'000;

class EmptyBuilder final : public RunBuilder {
 public:
  void start_run(uint64_t /*expected_entry_count*/) override {}
  void append_batch(const data::ExampleBatch& /*batch*/) override {}
  Result<PreparedRun> finish_run(UnitRange /*units*/) override { return PreparedRun(); }
};

// The input is two equal files, /0 and /1. The pipeline opens them, but prepares no run.
class RemotePipelineTest : public testing::Test {
 protected:
  void SetUp() override {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    ASSERT_EQ(bind(sockets_[0], reinterpret_cast<sockaddr*>(&address), size), 0);
    ASSERT_EQ(listen(sockets_[0], SOMAXCONN), 0);
    ASSERT_EQ(getsockname(sockets_[0], reinterpret_cast<sockaddr*>(&address), &size), 0);
    make_manifest(fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port)));
    pb::UnitLayout layout;
    layout.set_epoch_count(1);
    layout.add_section_unit_counts(2 * kUnitsPerFile);
    layout.add_section_lengths(manifest_.position_count());
    pipeline_.emplace(PipelineOptions{.inputs = {UnitInput(manifest_, layout)},
                                      .make_builder =
                                          [this] {
                                            is_decoding_.set_value();
                                            has_ended_.get_future().wait();
                                            return std::make_unique<EmptyBuilder>();
                                          },
                                      .on_ready = [](auto&&...) {},
                                      .on_failure = [](auto&&...) {}});
  }

  void TearDown() override {
    has_ended_.set_value();
    pipeline_.reset();
    for (const int descriptor : sockets_) close(descriptor);
  }

  void make_manifest(const std::string& origin) {
    for (int index = 0; index < 100; ++index) contents_ += fmt::format("{},a\n", index % 2);
    data::InputOptions options;
    for (const int index : {0, 1}) {
      options.locations.push_back(fmt::format("{}{}-{}.csv", testing::TempDir(), getpid(), index));
      std::ofstream(options.locations.back()) << contents_;
    }
    manifest_ = *data::make_manifest(options, "");
    for (const int index : {0, 1}) {
      std::filesystem::remove(options.locations[index]);
      manifest_.mutable_files(index)->set_location(fmt::format("{}/{}", origin, index));
      manifest_.mutable_files(index)->clear_version();
    }
  }

  // Returns the header of the request on the next connection.
  std::string receive_request() {
    pollfd listener{.fd = sockets_[0], .events = POLLIN};
    SPOTPS_CHECK(poll(&listener, 1, kTimeoutMilliseconds) == 1);
    sockets_.push_back(accept(sockets_[0], nullptr, nullptr));
    std::string request;
    for (char byte = 0; !request.ends_with("\r\n\r\n") && read(sockets_.back(), &byte, 1) == 1;) {
      request += byte;
    }
    return request;
  }

  // Sends the rest of the file from the offset that request asks for.
  void send_response(const std::string& request) {
    constexpr std::string_view kRangePrefix = "bytes=";
    const size_t offset =
        std::stoul(request.substr(request.find(kRangePrefix) + kRangePrefix.size()));
    const std::string response = fmt::format(
        "HTTP/1.1 206 OK\r\nContent-Length: {}\r\nContent-Range: bytes {}-{}/{}\r\n\r\n{}",
        contents_.size() - offset, offset, contents_.size() - 1, contents_.size(),
        contents_.substr(offset));
    EXPECT_EQ(send(sockets_.back(), response.data(), response.size(), MSG_NOSIGNAL),
              std::ssize(response));
  }

  std::vector<int> sockets_ = {socket(AF_INET, SOCK_STREAM, 0)};  // The first one listens.
  std::string contents_ = "label,site\n";
  pb::Manifest manifest_;
  std::promise<void> is_decoding_;
  std::promise<void> has_ended_;
  std::optional<InputPipeline> pipeline_;
};

TEST_F(RemotePipelineTest, RequestThatTimesOutIsNoProgress) {
  const uint64_t progress_count = pipeline_->get_progress_count();
  pipeline_->add_split({0, kUnitsPerFile}, 1);
  receive_request();
  receive_request();
  EXPECT_EQ(pipeline_->get_progress_count(), progress_count);
}

TEST_F(RemotePipelineTest, OlderSplitIsFetchedWhileALaterOneHangs) {
  pipeline_->add_split({kUnitsPerFile, 2 * kUnitsPerFile}, 1);
  ASSERT_THAT(receive_request(), testing::StartsWith("GET /1"));
  pipeline_->add_split({0, kUnitsPerFile}, 1);
  std::string request;
  for (int request_count = 0; !request.starts_with("GET /0"); ++request_count) {
    ASSERT_LT(request_count, 3);
    request = receive_request();
  }
  EXPECT_THAT(pipeline_->list_fetched_ranges(), testing::IsEmpty());
  send_response(request);
  ASSERT_EQ(is_decoding_.get_future().wait_for(std::chrono::milliseconds(kTimeoutMilliseconds)),
            std::future_status::ready);
  EXPECT_THAT(pipeline_->list_fetched_ranges(),
              testing::ElementsAre(testing::Field(&UnitRange::end, kUnitsPerFile)));
}

}  // namespace
}  // namespace spotps::input
