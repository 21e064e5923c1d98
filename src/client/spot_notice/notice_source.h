#pragma once

#include <chrono>
#include <memory>
#include <string>
#include <string_view>

#include "client/spot_notice/metadata_client.h"

namespace spotps::client {

// One cloud's protocol for revocation notices.
class NoticeSource {
 public:
  // provider is "aws", "gcp" or "azure". request_timeout applies to requests that should be quick.
  static Result<std::unique_ptr<NoticeSource>> create(std::string_view provider,
                                                      std::chrono::milliseconds request_timeout);

  virtual ~NoticeSource() = default;

  virtual std::string get_default_url() const = 0;

  // The interval that the provider advises.
  virtual std::chrono::milliseconds get_poll_interval() const = 0;

  // Returns whether this machine is being revoked. A missing or garbled reply is an error.
  virtual Result<bool> poll_notice(const MetadataClient& client) = 0;
};

}  // namespace spotps::client
