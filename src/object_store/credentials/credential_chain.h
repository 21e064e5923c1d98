#pragma once

#include "base/errors.h"
#include "object_store/credentials/aws_credentials.h"

namespace spotps::object_store {

// Returns the credentials of the first source that is configured, in the order of the AWS CLI:
// environment, web identity, shared files, container, instance profile. Without any, they are
// anonymous. A source that fails is not skipped: the error is kUnavailable if a retry may succeed,
// and otherwise kPermissionDenied.
Result<AwsCredentials> load_aws_credentials();

// Whether the container's authorization token may be sent to url: over HTTPS, to a loopback
// address, or to the agent of ECS or EKS. Performs no I/O.
bool is_allowed_container_url(const std::string& url);

}  // namespace spotps::object_store
