#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/errors.h"

namespace spotps::net {

// One end of a TLS connection, on memory alone, so that a system call can carry many records. An
// error is kPermissionDenied if either side refused the other's certificate. Not thread-safe.
class TlsSession {
 public:
  static constexpr size_t kRecordBytes = 16384;

  TlsSession(SSL_CTX* context, bool is_server);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Returns where received bytes belong. Requires that earlier input has been consumed: the
  // handshake is unfinished, or decrypt has returned 0.
  std::span<std::byte> get_input_space() const { return input_storage_.span(); }
  void add_input(size_t byte_count) { input_ = input_storage_.span().first(byte_count); }

  // Returns whether the handshake has finished.
  Result<bool> advance_handshake();

  // Returns the number of bytes stored in plaintext, which is 0 when more input is needed.
  Result<size_t> decrypt(std::span<std::byte> plaintext);

  Status encrypt(std::span<const std::byte> plaintext);

  // Returns the bytes to send, which any of the calls above can produce.
  std::vector<base::Buffer> take_output() { return std::exchange(output_, {}); }

  const SSL* get_handle() const { return handle_.get(); }

 private:
  static BIO_METHOD* create_bio_method();

  // Returns OK if the call that returned result only lacks input.
  Status check_failure(int result) const;

  std::unique_ptr<SSL, decltype(&SSL_free)> handle_;
  base::Buffer input_storage_{4 * kRecordBytes};
  std::span<const std::byte> input_;
  std::vector<base::Buffer> output_;
};

}  // namespace spotps::net
