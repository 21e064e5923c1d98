#include "net/tcp_transport.h"

#include <gmock/gmock.h>
#include <linux/filter.h>

#include <asio/ip/tcp.hpp>
#include <filesystem>

#include "net/address.h"
#include "net/certificates.h"
#include "net/threaded_transport.h"

namespace spotps::net {
namespace {

struct RecordingHandler : TransportHandler {
  void handle_frame(ConnectionId, PeerRole, Frame frame) override {
    frames.push_back(std::string(frame.header) + std::string(frame.payload.view()));
  }
  void handle_close(ConnectionId, const Status& reason) override {
    close_reason = reason;
    loop->stop();
  }

  EventLoop* loop = nullptr;
  std::vector<std::string> frames;
  Status close_reason;
};

class TcpTransportTest : public testing::Test {
 protected:
  TcpTransportTest() {
    client_handler.loop = server_handler.loop = &loop;
    client->set_handler(&client_handler);
    server->set_handler(&server_handler);
    loop.post_after(std::chrono::seconds(30), [this] { loop.stop(); });
  }

  void expect_delivery_before_close(uint16_t port);

  EventLoop loop;
  std::unique_ptr<TcpTransport> client = *TcpTransport::create(loop, "");
  std::unique_ptr<TcpTransport> server = *TcpTransport::create(loop, "");
  RecordingHandler client_handler;
  RecordingHandler server_handler;
};

TEST_F(TcpTransportTest, DeliversQueuedFramesInOrderBeforeClosing) {
  expect_delivery_before_close(*server->listen("127.0.0.1:0"));
}

TEST_F(TcpTransportTest, DeliversOverTlsToAThreadedTransport) {
  const std::string directory = fmt::format("{}/spotps-tls-{}", testing::TempDir(), getpid());
  ASSERT_TRUE(create_cluster_credentials(directory, 1).ok());
  client = *TcpTransport::create(loop, directory + "/worker");
  client->set_handler(&client_handler);
  LockingExecutor executor(loop, /*compute_thread_count=*/1);
  const auto threaded = *ThreadedTransport::create(executor, directory + "/server", "127.0.0.1:0");
  threaded->set_handler(&server_handler);
  std::filesystem::remove_all(directory);
  expect_delivery_before_close(threaded->get_port());
}

TEST_F(TcpTransportTest, WorkerConnectionKeepsItsFramesWhenItMovesToADataThread) {
  LockingExecutor executor(loop, /*compute_thread_count=*/1);
  const auto threaded =
      *ThreadedTransport::create(executor, "", "127.0.0.1:0", [](const Frame&) { return true; });
  threaded->set_handler(&server_handler);
  const ConnectionId connection =
      client->connect(format_address({"127.0.0.1", threaded->get_port()}), PeerRole::kServer);
  // The first read has several whole frames and the start of another.
  std::vector<std::string> expected_frames;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    client->send(connection, expected_frames.emplace_back(1000, letter), {});
  }
  std::vector<std::string> frames;
  for (const base::TimePoint deadline = loop.now() + std::chrono::seconds(30);
       frames.size() < expected_frames.size() && loop.now() < deadline;) {
    loop.run_once(std::chrono::milliseconds(10));
    executor.dispatch([&] { frames = server_handler.frames; });
  }
  EXPECT_EQ(frames, expected_frames);
  client->close(connection);
  loop.run();
  EXPECT_EQ(server_handler.close_reason.code(), ErrorCode::kUnavailable);
}

void TcpTransportTest::expect_delivery_before_close(uint16_t port) {
  const std::string address = format_address({"localhost", port});
  const ConnectionId connection = client->connect(address, PeerRole::kServer);
  client->send(connection, "hello", {});
  for (const base::TimePoint deadline = loop.now() + std::chrono::seconds(30);
       server_handler.frames.empty() && loop.now() < deadline;) {
    loop.run_once(std::chrono::milliseconds(10));
  }
  ASSERT_THAT(std::exchange(server_handler.frames, {}), testing::ElementsAre("hello"));
  const std::string part(100'000, 'x');
  client->send(connection, "first", std::vector<base::Buffer>(200, base::Buffer::copy_from(part)));
  client->send(connection, "second", {});
  client->close(connection);
  loop.run();
  EXPECT_EQ(server_handler.close_reason.code(), ErrorCode::kUnavailable);
  ASSERT_EQ(server_handler.frames.size(), 2);
  EXPECT_TRUE(server_handler.frames[0] == "first" + std::string(200 * part.size(), 'x'));
  EXPECT_EQ(server_handler.frames[1], "second");
}

TEST_F(TcpTransportTest, DropsTheFramesOfAConnectionThatIsClosedBeforeItIsEstablished) {
  const std::string address = format_address({"127.0.0.1", *server->listen("127.0.0.1:0")});
  const ConnectionId connection = client->connect(address, PeerRole::kServer);
  client->send(connection, "abandoned", {});
  client->close(connection);
  loop.run();
  EXPECT_EQ(server_handler.close_reason.code(), ErrorCode::kUnavailable);
  EXPECT_THAT(server_handler.frames, testing::IsEmpty());
}

TEST_F(TcpTransportTest, ReportsARefusedConnection) {
  const std::string address = format_address({"127.0.0.1", *server->listen("127.0.0.1:0")});
  server.reset();
  client->connect(address, PeerRole::kServer);
  loop.run();
  EXPECT_THAT(client_handler.close_reason.message(), testing::HasSubstr(address));
}

TEST_F(TcpTransportTest, ReportsAConnectionThatIsNeverAccepted) {
  // The kernel drops connection requests while the listener's queue is full.
  asio::ip::tcp::acceptor listener(loop.get_io_context(), {asio::ip::address_v4::loopback(), 0});
  listener.listen(0);
  asio::ip::tcp::socket queued_socket(loop.get_io_context());
  queued_socket.connect(listener.local_endpoint());
  client->connect(format_address({"127.0.0.1", listener.local_endpoint().port()}),
                  PeerRole::kServer);
  loop.run();
  EXPECT_THAT(client_handler.close_reason.message(), testing::HasSubstr("timed out"));
}

TEST_F(TcpTransportTest, AbortsAConnectionOnlyIfThePeersKernelIsSilent) {
  constexpr std::chrono::milliseconds kTimeout(500);
  asio::ip::tcp::acceptor listener(loop.get_io_context(), {asio::ip::address_v4::loopback(), 0});
  const ConnectionId connection = client->connect(
      format_address({"127.0.0.1", listener.local_endpoint().port()}), PeerRole::kServer);
  asio::ip::tcp::socket peer = listener.accept();
  const auto send_and_check = [&](base::Duration duration) {
    client->send(connection, "hello", {});
    const base::TimePoint send_time = loop.now();
    while (client_handler.close_reason.ok() && loop.now() < send_time + duration) {
      loop.run_once(std::chrono::milliseconds(10));
      if (loop.now() >= send_time + kTimeout) client->abort_if_unacknowledged(connection, kTimeout);
    }
  };
  send_and_check(2 * kTimeout);
  ASSERT_EQ(client_handler.close_reason.message(), "");

  sock_filter drop_instruction = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter = {1, &drop_instruction};
  if (setsockopt(peer.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)) != 0)
    GTEST_SKIP() << "the kernel refuses socket filters";
  send_and_check(std::chrono::seconds(20));
  EXPECT_EQ(client_handler.close_reason.code(), ErrorCode::kDeadlineExceeded);
}

TEST_F(TcpTransportTest, RequiresCredentialsToListenBeyondLoopback) {
  EXPECT_EQ(server->listen("0.0.0.0:0").status().code(), ErrorCode::kPermissionDenied);
}

TEST(ParseAddressTest, AcceptsOnlyHostAndPort) {
  for (const char* text : {"a:1", "127.0.0.1:65535", "[::1]:80"}) {
    EXPECT_EQ(format_address(*parse_address(text)), text);
  }
  for (const char* text : {"", "a", ":1", "a:", "a:65536", "a:1x", "::1:80"}) {
    EXPECT_FALSE(parse_address(text).ok()) << text;
  }
}

}  // namespace
}  // namespace spotps::net
