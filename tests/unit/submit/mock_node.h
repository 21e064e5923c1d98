#pragma once

#include <functional>
#include <thread>

#include "client/operator_client.h"
#include "protocol/messaging.h"

namespace spotps::submit {

// A listener on loopback that answers requests from its own thread.
class MockNode final : private net::TransportHandler {
 public:
  enum class Action { kReply, kStaySilent, kClose };
  using Handler = std::function<Action(const pb::Message& request, client::ServerReply& reply)>;

  explicit MockNode(Handler handler)
      : handler_(std::move(handler)), transport_(*net::TcpTransport::create(loop_, "")) {
    transport_->set_handler(this);
    address_ = fmt::format("127.0.0.1:{}", *transport_->listen("127.0.0.1:0"));
    thread_ = std::thread([this] { loop_.run(); });
  }

  ~MockNode() override {
    loop_.stop();
    thread_.join();
    loop_.shut_down();
  }

  const std::string& get_address() const { return address_; }

 private:
  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override {
    const pb::Message request = *protocol::decode_message(frame, role);
    client::ServerReply reply{protocol::make_reply(request)};
    const Action action = handler_(request, reply);
    if (action == Action::kReply)
      protocol::send_message(*transport_, connection, reply.message, {reply.payload});
    if (action == Action::kClose) transport_->close(connection);
  }
  void handle_close(net::ConnectionId /*connection*/, const Status& /*reason*/) override {}

  Handler handler_;
  net::EventLoop loop_;
  std::unique_ptr<net::TcpTransport> transport_;
  std::string address_;
  std::thread thread_;
};

}  // namespace spotps::submit
