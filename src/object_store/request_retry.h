#pragma once

#include <absl/functional/function_ref.h>

#include "object_store/http_client.h"

namespace spotps::object_store {

// The policy for every request to a store, and for the credentials that send loads for it. Calls
// send within the host's limit on requests in flight, and again, with backoff, while the result is
// kUnavailable and request.retry allows. An attempt that is much slower than the host's recent ones
// is abandoned. If a failed attempt has filled a part of request.destination, its response is
// returned with is_incomplete set, and the caller requests the rest.
Result<HttpResponse> retry_request(HttpRequest request,
                                   absl::FunctionRef<HttpAttempt(const HttpRequest&)> send);

}  // namespace spotps::object_store
