#include "net/tls_session.h"

#include <openssl/err.h>

#include <algorithm>
#include <cstring>

namespace spotps::net {

TlsSession::TlsSession(SSL_CTX* context, bool is_server) : handle_(SSL_new(context), SSL_free) {
  static const BIO_METHOD* const method = create_bio_method();
  BIO* bio = BIO_new(method);
  SPOTPS_CHECK(handle_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(handle_.get(), bio, bio);
  SSL_set_mode(handle_.get(), SSL_MODE_RELEASE_BUFFERS);
  (is_server ? SSL_set_accept_state : SSL_set_connect_state)(handle_.get());
}

Result<bool> TlsSession::advance_handshake() {
  ERR_clear_error();  // SSL_get_error reads the thread's queue.
  const int result = SSL_do_handshake(handle_.get());
  if (result != 1) RETURN_IF_ERROR(check_failure(result));
  return result == 1;
}

Result<size_t> TlsSession::decrypt(std::span<std::byte> plaintext) {
  size_t byte_count = 0;
  if (input_.empty() && SSL_pending(handle_.get()) == 0) return byte_count;
  ERR_clear_error();
  const int result = SSL_read_ex(handle_.get(), plaintext.data(), plaintext.size(), &byte_count);
  if (result != 1) RETURN_IF_ERROR(check_failure(result));
  return byte_count;
}

Status TlsSession::encrypt(std::span<const std::byte> plaintext) {
  size_t byte_count = 0;
  const int result = SSL_write_ex(handle_.get(), plaintext.data(), plaintext.size(), &byte_count);
  return result == 1 ? Status() : check_failure(result);
}

BIO_METHOD* TlsSession::create_bio_method() {
  BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "spotps");
  BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t size, size_t* read_count) {
    auto& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
    BIO_clear_retry_flags(bio);
    *read_count = std::min(size, input.size());
    if (input.empty()) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(data, input.data(), *read_count);
    input = input.subspan(*read_count);
    return 1;
  });
  BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* written_count) {
    static_cast<TlsSession*>(BIO_get_data(bio))
        ->output_.push_back(base::Buffer::copy_from(std::string_view(data, size)));
    *written_count = size;
    return 1;
  });
  BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  });
  return method;
}

Status TlsSession::check_failure(int result) const {
  if (SSL_get_error(handle_.get(), result) == SSL_ERROR_WANT_READ) return {};
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  // Reasons from SSL_AD_REASON_OFFSET on are the peer's alerts.
  const int reason = ERR_GET_REASON(error);
  const bool is_refusal =
      ERR_GET_LIB(error) == ERR_LIB_SSL &&
      (reason == SSL_R_CERTIFICATE_VERIFY_FAILED || reason >= SSL_AD_REASON_OFFSET);
  const char* description = ERR_reason_error_string(error);
  return {is_refusal ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
          description != nullptr ? description : "the peer ended the TLS session"};
}

}  // namespace spotps::net
