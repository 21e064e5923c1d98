#include "net/socket_owner.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <optional>

#include "base/environment.h"

namespace spotps::net {
namespace {

constexpr const char* kOwnerVariable = "SPOTPS_OWNER_UID";

// A value that is no number admits only the process's own user and root.
std::optional<uid_t> get_owner() {
  static const std::optional<uid_t> owner = []() -> std::optional<uid_t> {
    const std::string text = base::get_environment_value({kOwnerVariable});
    if (text.empty()) return std::nullopt;
    uid_t user_id = 0;
    return absl::SimpleAtoi(text, &user_id) ? user_id : 0;
  }();
  return owner;
}

bool is_permitted(uid_t user_id) {
  return user_id == 0 || user_id == get_owner() || user_id == ::geteuid();
}

union SocketAddress {
  sockaddr_in6 v6;
  sockaddr_in v4;
  sockaddr generic;
};

// read_name is getsockname or getpeername.
Result<SocketAddress> read_address(decltype(&::getsockname) read_name, int descriptor) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  if (read_name(descriptor, &address.generic, &size) == 0) return address;
  return Status(ErrorCode::kUnavailable, std::strerror(errno));
}

void copy_address(const SocketAddress& address, __be32* host, __be16& port) {
  if (address.generic.sa_family == AF_INET6) {
    std::memcpy(host, &address.v6.sin6_addr, sizeof address.v6.sin6_addr);
    port = address.v6.sin6_port;
  } else {
    std::memcpy(host, &address.v4.sin_addr, sizeof address.v4.sin_addr);
    port = address.v4.sin_port;
  }
}

// Finds the socket that is bound to local_address and connected to remote_address, or the listener
// if remote_address is zero.
Result<uid_t> find_socket_owner(const SocketAddress& local_address,
                                const SocketAddress& remote_address) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {
      .nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = local_address.generic.sa_family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  copy_address(local_address, id.idiag_src, id.idiag_sport);
  copy_address(remote_address, id.idiag_dst, id.idiag_dport);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  const int descriptor = ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  const absl::Cleanup close_socket = [descriptor] {
    if (descriptor >= 0) ::close(descriptor);
  };
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  // The kernel answers during the send.
  if (descriptor < 0 || ::send(descriptor, &request, sizeof request, 0) < 0 ||
      ::recv(descriptor, &reply, sizeof reply, MSG_DONTWAIT) < 0) {
    return make_error(ErrorCode::kUnavailable, "cannot look up a socket's owner: {}",
                      std::strerror(errno));
  }
  // Without such a connection the kernel returns the listener. A closed socket has no inode, and
  // the kernel may then report root as its owner.
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY ||
      reply.body.id.idiag_dport != id.idiag_dport || reply.body.idiag_inode == 0) {
    return Status(ErrorCode::kUnavailable, "the kernel names no owner of the socket");
  }
  return reply.body.idiag_uid;
}

Status check_owners_are_visible() {
  const int descriptor = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return make_errno_error("create", "a socket");
  const absl::Cleanup close_socket = [descriptor] { ::close(descriptor); };
  const SocketAddress loopback{.v4 = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}}};
  if (::bind(descriptor, &loopback.generic, sizeof loopback.v4) != 0 ||
      ::listen(descriptor, 0) != 0) {
    return make_errno_error("listen on", "127.0.0.1");
  }
  ASSIGN_OR_RETURN(const SocketAddress address, read_address(::getsockname, descriptor));
  return find_socket_owner(address, {}).status();
}

}  // namespace

Status restrict_peers_to_owner() {
  RETURN_IF_ERROR(check_owners_are_visible());
  ::setenv(kOwnerVariable, std::to_string(::geteuid()).c_str(), /*replace=*/1);
  SPOTPS_CHECK(get_owner() == ::geteuid());
  return {};
}

bool are_peers_restricted() { return get_owner().has_value(); }

Status check_client_owner(int descriptor) {
  if (!are_peers_restricted()) return {};
  ASSIGN_OR_RETURN(const SocketAddress own_address, read_address(::getsockname, descriptor));
  ASSIGN_OR_RETURN(const SocketAddress peer_address, read_address(::getpeername, descriptor));
  ASSIGN_OR_RETURN(const uid_t user_id, find_socket_owner(peer_address, own_address));
  if (is_permitted(user_id)) return {};
  return make_error(ErrorCode::kPermissionDenied, "the client is of user {}; expected {}", user_id,
                    *get_owner());
}

Status check_listener_owner(int descriptor) {
  if (!are_peers_restricted()) return {};
  ASSIGN_OR_RETURN(const SocketAddress peer_address, read_address(::getpeername, descriptor));
  ASSIGN_OR_RETURN(const uid_t user_id, find_socket_owner(peer_address, {}));
  if (is_permitted(user_id)) return {};
  return make_error(ErrorCode::kUnavailable, "the listener is of user {}; expected {}", user_id,
                    *get_owner());
}

}  // namespace spotps::net
