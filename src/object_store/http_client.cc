#include "object_store/http_client.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <memory>
#include <random>

#include "base/curl_library.h"
#include "base/environment.h"
#include "base/interruptible_sleep.h"

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;

constexpr long kConnectTimeoutSeconds = 5;
constexpr long kStallTimeoutSeconds = 10;
constexpr long kStallBytesPerSecond = 1024;
constexpr auto kFirstBackoff = 50ms;
constexpr auto kMaxBackoff = 3200ms;
constexpr long kRetriedStatusCodes[] = {408, 429, 500, 502, 503, 504};
// These come with status 400 or 409.
constexpr const char* kRetriedAwsErrorCodes[] = {"RequestTimeout", "ConditionalRequestConflict",
                                                 "Throttling", "IDPCommunicationError"};

struct Transfer {
  size_t max_body_size = 0;
  bool is_cut_off = false;
  HttpResponse response;
  char error_text[CURL_ERROR_SIZE] = {};
};

size_t append_body(char* data, size_t /*element_size*/, size_t size, Transfer* transfer) {
  std::string& body = transfer->response.body;
  const size_t accepted_size = std::min(size, transfer->max_body_size - body.size());
  body.append(data, accepted_size);
  transfer->is_cut_off = accepted_size < size;
  return accepted_size;
}

CURL* get_thread_handle() {
  thread_local const base::CurlHandle handle = base::make_curl_handle();
  return handle.get();
}

void set_connection_options(CURL* handle) {
  base::get_curl().easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  base::get_curl().easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  base::get_curl().easy_setopt(handle, CURLOPT_USERAGENT, "spotps/" SPOTPS_VERSION);
  base::get_curl().easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  base::get_curl().easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);
  base::get_curl().easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, kStallBytesPerSecond);
  base::get_curl().easy_setopt(handle, CURLOPT_BUFFERSIZE, 256L << 10);
  const std::string authority_path =
      base::get_environment_value({"AWS_CA_BUNDLE", "CURL_CA_BUNDLE", "SSL_CERT_FILE"});
  if (!authority_path.empty())
    base::get_curl().easy_setopt(handle, CURLOPT_CAINFO, authority_path.c_str());
}

int check_stop(const std::stop_token* stop_token, curl_off_t /*download_size*/,
               curl_off_t /*downloaded_bytes*/, curl_off_t /*upload_size*/,
               curl_off_t /*uploaded_bytes*/) {
  return stop_token->stop_requested() ? 1 : 0;
}

void set_request_options(CURL* handle, const HttpRequest& request) {
  const auto set_option = [handle](CURLoption option, auto value) {
    base::get_curl().easy_setopt(handle, option, value);
  };
  if (request.method != "GET") set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  if (request.method == "PUT" || request.method == "POST") {
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set_option(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    set_option(CURLOPT_POSTREDIR, long{CURL_REDIR_POST_ALL});  // A redirect keeps the body.
  }
  if (const auto& key = request.signing_key) {
    set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", key->region).c_str());
    set_option(CURLOPT_USERNAME, key->access_key_id.c_str());
    set_option(CURLOPT_PASSWORD, key->secret_access_key.c_str());
    // Signs again for the host of a redirect. A signature is valid only for the host that it names.
    set_option(CURLOPT_UNRESTRICTED_AUTH, 1L);
  }
  if (request.accepts_gzip) {
    // Unlike request.headers this is not signed, so a proxy may rewrite it.
    set_option(CURLOPT_ACCEPT_ENCODING, "gzip");
    set_option(CURLOPT_HTTP_CONTENT_DECODING, 0L);
  }
  if (request.retry.stop_token.stop_possible()) {
    set_option(CURLOPT_NOPROGRESS, 0L);
    set_option(CURLOPT_XFERINFOFUNCTION, check_stop);
    set_option(CURLOPT_XFERINFODATA, &request.retry.stop_token);
  }
  if (request.local_service_timeout > 0ms) {
    set_option(CURLOPT_TIMEOUT_MS, long{request.local_service_timeout.count()});
    set_option(CURLOPT_NOPROXY, "*");
    return;
  }
  set_option(CURLOPT_FOLLOWLOCATION, 1L);
  set_option(CURLOPT_MAXREDIRS, 5L);
  set_option(CURLOPT_REDIR_PROTOCOLS_STR,
             request.url.starts_with("https:") ? "https" : "http,https");
}

CURLcode perform_transfer(const HttpRequest& request, Transfer& transfer) {
  // An S3 key may contain "/../". libcurl 8.14 and later refuse to sign with CURLOPT_PATH_AS_IS,
  // but every version leaves the path of a parsed URL as it is.
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(base::get_curl().url(),
                                                                base::get_curl().url_cleanup);
  if (base::get_curl().url_set(url.get(), CURLUPART_URL, request.url.c_str(),
                               CURLU_PATH_AS_IS | CURLU_GUESS_SCHEME) != CURLUE_OK) {
    return CURLE_URL_MALFORMAT;
  }
  CURL* handle = get_thread_handle();
  base::get_curl().easy_setopt(handle, CURLOPT_CURLU, url.get());
  set_connection_options(handle);
  set_request_options(handle, request);
  const base::CurlHeaderList headers = base::make_curl_header_list(request.headers);
  base::get_curl().easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  base::get_curl().easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  base::get_curl().easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  base::get_curl().easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer.error_text);
  const CURLcode code = base::get_curl().easy_perform(handle);
  base::get_curl().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &transfer.response.status_code);
  for (curl_header* header = nullptr;
       (header = base::get_curl().easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr;) {
    transfer.response.headers[absl::AsciiStrToLower(header->name)] = header->value;
  }
  base::get_curl().easy_reset(handle);  // Keeps the connections.
  return transfer.is_cut_off ? CURLE_OK : code;
}

bool is_permanent_error(CURLcode code) {
  return code == CURLE_URL_MALFORMAT || code == CURLE_UNSUPPORTED_PROTOCOL ||
         code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE ||
         code == CURLE_TOO_MANY_REDIRECTS;
}

bool is_transient_response(const HttpRequest& request, const HttpResponse& response) {
  // CompleteMultipartUpload sends status 200 before it knows its result.
  const bool has_late_error = request.method == "POST" && response.status_code == 200 &&
                              response.body.find("<Error>") != std::string::npos;
  return has_late_error || absl::c_linear_search(kRetriedStatusCodes, response.status_code) ||
         absl::c_any_of(kRetriedAwsErrorCodes,
                        [&](const char* code) { return response.has_aws_error_code(code); });
}

Status validate_headers(const std::vector<std::string>& headers) {
  for (const std::string& header : headers) {
    if (header.find_first_of("\r\n") == std::string::npos) continue;
    return make_error(ErrorCode::kIoError, "the value of the header {} contains a line break",
                      header.substr(0, header.find(':')));
  }
  return {};
}

}  // namespace

std::string encode_uri(std::string_view text, bool keeps_slashes) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_kept = absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_' ||
                         byte == '~' || (byte == '/' && keeps_slashes);
    encoded += is_kept ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

Result<HttpResponse> send_request_once(const HttpRequest& request) {
  RETURN_IF_ERROR(base::load_curl());
  RETURN_IF_ERROR(validate_headers(request.headers));
  Transfer transfer{.max_body_size = request.max_body_size};
  const CURLcode code = perform_transfer(request, transfer);
  if (code == CURLE_ABORTED_BY_CALLBACK) return Status(ErrorCode::kAborted, "interrupted");
  if (code != CURLE_OK) {
    return Status(is_permanent_error(code) ? ErrorCode::kIoError : ErrorCode::kUnavailable,
                  transfer.error_text[0] != '\0' ? transfer.error_text
                                                 : base::get_curl().easy_strerror(code));
  }
  if (is_transient_response(request, transfer.response)) {
    return make_error(ErrorCode::kUnavailable, "HTTP status {}", transfer.response.status_code);
  }
  return std::move(transfer.response);
}

Status make_http_error(const HttpResponse& response) {
  ErrorCode code = response.status_code == 404 ? ErrorCode::kNotFound : ErrorCode::kIoError;
  if (response.status_code == 401 || response.status_code == 403) {
    code = ErrorCode::kPermissionDenied;
  }
  return make_error(code, "HTTP status {}", response.status_code);
}

Result<HttpResponse> retry_request(const RetryPolicy& policy,
                                   absl::FunctionRef<Result<HttpResponse>()> send) {
  const auto deadline = std::chrono::steady_clock::now() + policy.timeout;
  auto backoff = kFirstBackoff;
  for (int attempt_count = 1;; ++attempt_count, backoff = std::min(2 * backoff, kMaxBackoff)) {
    Result<HttpResponse> response = send();
    if (response.status().code() != ErrorCode::kUnavailable) return response;
    if (std::chrono::steady_clock::now() + backoff > deadline && attempt_count > 1) {
      return make_error(ErrorCode::kUnavailable, "{} (after {} attempts)",
                        response.status().message(), attempt_count);
    }
    // The jitter keeps a fleet of workers from retrying in step.
    std::random_device device;
    const std::chrono::milliseconds delay(
        std::uniform_int_distribution(backoff.count() / 2, backoff.count())(device));
    if (!base::sleep_unless_stopped(delay, policy.stop_token)) {
      return Status(ErrorCode::kAborted, "interrupted");
    }
  }
}

}  // namespace spotps::object_store
