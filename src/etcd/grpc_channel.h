#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <stop_token>
#include <string>

#include "base/errors.h"
#include "base/executor.h"

namespace spotps::etcd {

struct GrpcSecurity {
  std::string credentials_directory;  // See CredentialPaths. Empty for plaintext.
  bool verifies_host_name = false;
};

// One HTTP/2 connection for blocking unary gRPC calls. Not thread-safe.
class GrpcChannel {
 public:
  // A stop request ends every wait of the channel, as a timeout does. With TLS, the result may be
  // the connection of a destroyed channel that has just received a reply.
  static Result<std::unique_ptr<GrpcChannel>> connect(const std::string& address,
                                                      const GrpcSecurity& security,
                                                      base::Duration timeout,
                                                      std::stop_token stop_token);
  virtual ~GrpcChannel() = default;

  // method is "/package.Service/Method"; timeout limits each wait for the socket. An error reply
  // is returned as kFailedPrecondition. After any other error the channel is unusable.
  virtual Status call(const std::string& method, const google::protobuf::MessageLite& request,
                      google::protobuf::MessageLite& response, base::Duration timeout) = 0;
};

}  // namespace spotps::etcd
