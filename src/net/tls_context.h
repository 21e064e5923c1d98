#pragma once

#include <asio/ssl/context.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "net/credentials.h"

namespace spotps::net {

// Returns a TLS 1.3 context, for both directions, that presents the directory's certificate and
// requires the peer to present one of the same authority.
Result<std::shared_ptr<asio::ssl::context>> make_tls_context(
    const std::string& credentials_directory);

// Returns whether the first bytes of a connection ask for its handshake to precede those of
// workers, as all other roles do. The request is not authenticated, and grants nothing else.
bool requests_priority(std::span<const std::byte> client_hello);

// Returns the role in the peer's verified certificate.
std::optional<PeerRole> get_peer_role(const SSL* session);

// Returns the role in a certificate, which may be null, without verifying it.
std::optional<PeerRole> get_certificate_role(const X509* certificate);

}  // namespace spotps::net
