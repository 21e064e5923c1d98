#include "net/tls_context.h"

#include <unistd.h>

#include <array>

namespace spotps::net {
namespace {

// An ALPN protocol list, which a ClientHello carries in plaintext. No server selects it.
constexpr std::string_view kPriorityProtocols = "\016spotps-control";

}  // namespace

Result<std::shared_ptr<asio::ssl::context>> make_tls_context(
    const std::string& credentials_directory) {
  const CredentialPaths paths(credentials_directory);
  for (const std::string& path : {paths.authority, paths.certificate, paths.key}) {
    if (::access(path.c_str(), R_OK) != 0) return make_errno_error("read credentials file", path);
  }
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13);
  asio::error_code error;
  const auto make_load_error = [&error](const std::string& path) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load {}: {}", path, error.message());
  };
  if (context->load_verify_file(paths.authority, error)) return make_load_error(paths.authority);
  if (context->use_certificate_chain_file(paths.certificate, error)) {
    return make_load_error(paths.certificate);
  }
  if (context->use_private_key_file(paths.key, asio::ssl::context::pem, error)) {
    return make_load_error(paths.key);
  }
  context->set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  SSL_CTX* handle = context->native_handle();
  SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  // Connections are long-lived, so session resumption would only cost memory and time.
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(handle, 0);
  // The peer has the authority's certificate; without this it is looked up and sent each time.
  SSL_CTX_set_mode(handle, SSL_MODE_NO_AUTO_CHAIN);
  if (get_certificate_role(SSL_CTX_get0_certificate(handle)) != PeerRole::kWorker) {
    SSL_CTX_set_alpn_protos(handle, reinterpret_cast<const uint8_t*>(kPriorityProtocols.data()),
                            kPriorityProtocols.size());
  }
  return context;
}

bool requests_priority(std::span<const std::byte> client_hello) {
  const std::string_view bytes(reinterpret_cast<const char*>(client_hello.data()),
                               client_hello.size());
  return bytes.find(kPriorityProtocols) != std::string_view::npos;
}

std::optional<PeerRole> get_peer_role(const SSL* session) {
  return get_certificate_role(SSL_get0_peer_certificate(session));
}

std::optional<PeerRole> get_certificate_role(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  std::array<char, 64> name{};
  const int length = X509_NAME_get_text_by_NID(
      X509_get_subject_name(certificate), NID_organizationalUnitName, name.data(), name.size());
  if (length < 0) return std::nullopt;
  return parse_role_name({name.data(), static_cast<size_t>(length)});
}

}  // namespace spotps::net
