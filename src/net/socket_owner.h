#pragma once

#include "base/errors.h"

// Keeps other local users out of a cluster without TLS. If SPOTPS_OWNER_UID is set, the process
// exchanges plaintext only with sockets of that user, of its own user and of root. The kernel's
// sock_diag interface names the owner of a loopback peer's socket.
namespace spotps::net {

// Sets SPOTPS_OWNER_UID for this process and its descendants. Call it before any thread or
// connection exists. Fails, and changes nothing, if the kernel does not name sockets' owners.
Status restrict_peers_to_owner();

bool are_peers_restricted();

// Takes an accepted TCP socket. Returns kPermissionDenied if its peer is another user's, and
// kUnavailable if the owner is unknown, as when the peer has closed its socket.
Status check_client_owner(int descriptor);

// Takes a connected TCP socket. Returns kUnavailable unless a permitted user listens on its peer's
// address: any user can bind the port of a node that is down.
Status check_listener_owner(int descriptor);

}  // namespace spotps::net
