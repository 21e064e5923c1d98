#include "object_store/http_client.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <pugixml.hpp>

#include "base/environment.h"
#include "object_store/byte_source.h"
#include "object_store/connection_pool.h"

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

constexpr long kConnectTimeoutSeconds = 5;
// A transfer has stalled if it moves fewer bytes within its stall_timeout.
constexpr uint64_t kStallByteCount = 10 << 10;
constexpr long kLongRunningTimeoutSeconds = 15L * 60;
constexpr int kPollTimeoutMs = 100;
constexpr long kRequestTimeoutStatusCode = 408;
// Not Implemented and HTTP Version Not Supported.
constexpr long kPermanentServerErrorCodes[] = {501, 505};
// These come with status 400 or 409. STS also reports InvalidIdentityToken for a valid token, when
// it cannot fetch the identity provider's keys.
constexpr const char* kRetriedAwsErrorCodes[] = {"RequestTimeout", "ConditionalRequestConflict",
                                                 "IDPCommunicationError", "InvalidIdentityToken"};
constexpr const char* kThrottlingAwsErrorCodes[] = {"Throttling", "ThrottlingException",
                                                    "KMS.ThrottlingException"};

struct Transfer {
  const HttpRequest& request;
  CURL* handle = nullptr;
  bool is_truncated = false;
  bool has_complete_headers = false;
  HttpAttempt attempt;
  std::optional<SteadyClock::time_point> first_byte_time;
  char error_text[CURL_ERROR_SIZE] = {};
};

std::atomic<uint64_t> transfer_event_count = 0;
std::atomic<uint64_t> received_byte_count = 0;

size_t append_body(char* data, size_t /*element_size*/, size_t size, Transfer* transfer) {
  const HttpRequest& request = transfer->request;
  HttpResponse& response = transfer->attempt.response;
  base::get_curl().easy_getinfo(transfer->handle, CURLINFO_RESPONSE_CODE, &response.status_code);
  transfer_event_count.fetch_add(1, std::memory_order_relaxed);
  received_byte_count.fetch_add(size, std::memory_order_relaxed);
  const SteadyClock::time_point now = SteadyClock::now();
  if (!transfer->first_byte_time) transfer->first_byte_time = now;
  response.body_time = now - *transfer->first_byte_time;
  size_t copied_size = 0;
  if (response.status_code == 206) {
    const std::span<char> free_bytes = request.destination.subspan(response.destination_size);
    copied_size = std::min(size, free_bytes.size());
    std::copy_n(data, copied_size, free_bytes.begin());
    response.destination_size += copied_size;
  }
  const size_t appended_size =
      std::min(size - copied_size, request.max_body_size - response.body.size());
  response.body.append(data + copied_size, appended_size);
  transfer->is_truncated = copied_size + appended_size < size;
  return copied_size + appended_size;
}

// libcurl 7.88 reports success for a response that ends before the empty line after its headers.
size_t record_header_line(char* data, size_t /*element_size*/, size_t size, Transfer* transfer) {
  const std::string_view line(data, size);
  if (line.starts_with("HTTP/")) transfer->has_complete_headers = false;
  if (line == "\r\n" || line == "\n") transfer->has_complete_headers = true;
  return size;
}

int record_connection(Transfer* transfer, char* /*remote_address*/, char* /*local_address*/,
                      int /*remote_port*/, int /*local_port*/) {
  transfer->attempt.has_connected = true;
  return CURL_PREREQFUNC_OK;
}

// Applies a request's stall_timeout, first_byte_timeout and min_bytes_per_second.
class ProgressMonitor {
 public:
  explicit ProgressMonitor(const HttpRequest& request) : request_(request) {}

  void check_progress(HttpAttempt& attempt) {
    const Sample current{SteadyClock::now(), attempt.byte_count};
    attempt.duration = current.time - start_time_;
    const uint64_t min_byte_count = request_.is_long_running ? 1 : kStallByteCount;
    if (current.byte_count >= last_progress_.byte_count + min_byte_count) last_progress_ = current;
    attempt.is_stalled = current.time - last_progress_.time > request_.stall_timeout;

    if (!attempt.has_connected || attempt.is_stalled) interval_start_ = current;
    const std::chrono::duration<double> interval = current.time - interval_start_.time;
    if (interval_start_.byte_count == 0) {
      attempt.first_byte_latency = interval;
      attempt.is_slow = current.byte_count == 0 && request_.first_byte_timeout > 0s &&
                        interval > request_.first_byte_timeout;
      if (current.byte_count > 0) interval_start_ = current;
      return;
    }
    const bool is_uploaded = request_.method != "GET" && current.byte_count >= request_.body.size();
    if (is_uploaded || interval < request_.rate_interval) return;
    attempt.is_slow = current.byte_count <
                      interval_start_.byte_count + request_.min_bytes_per_second * interval.count();
    interval_start_ = current;
  }

 private:
  struct Sample {
    SteadyClock::time_point time;
    uint64_t byte_count = 0;
  };

  const HttpRequest& request_;
  const SteadyClock::time_point start_time_ = SteadyClock::now();
  Sample last_progress_{start_time_};
  Sample interval_start_{start_time_};
};

// libcurl trusts a bundle and a directory. Given both, it parses the whole bundle for every
// connection; given one, it caches the bundle, or reads only the issuer's file in the directory. So
// they are tried separately, a configured bundle first. Returns whether there are two sources.
bool set_trust_source(CURL* handle, bool uses_second_source) {
  const base::CurlLibrary& curl = base::get_curl();
  const std::string bundle_path =
      base::get_environment_value({"AWS_CA_BUNDLE", "CURL_CA_BUNDLE", "SSL_CERT_FILE"});
  if (!bundle_path.empty()) curl.easy_setopt(handle, CURLOPT_CAINFO, bundle_path.c_str());
  const char* directory = nullptr;
  curl.easy_getinfo(handle, CURLINFO_CAPATH, &directory);
  if (directory == nullptr) return false;
  const bool uses_bundle = bundle_path.empty() == uses_second_source;
  curl.easy_setopt(handle, uses_bundle ? CURLOPT_CAPATH : CURLOPT_CAINFO, nullptr);
  return true;
}

void set_connection_options(CURL* handle) {
  base::get_curl().easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  base::get_curl().easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  base::get_curl().easy_setopt(handle, CURLOPT_USERAGENT, "spotps/" SPOTPS_VERSION);
  base::get_curl().easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
  // HTTP/2 would resume an abandoned transfer on the same slow connection.
  base::get_curl().easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  base::get_curl().easy_setopt(handle, CURLOPT_BUFFERSIZE, 256L << 10);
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
    set_option(CURLOPT_AWS_SIGV4, key->scope.c_str());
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
  if (request.is_long_running) set_option(CURLOPT_TIMEOUT, kLongRunningTimeoutSeconds);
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

CURLcode wait_for_transfer(CURLM* multi_handle, Transfer& transfer) {
  const base::CurlLibrary& curl = base::get_curl();
  const std::stop_token& stop_token = transfer.request.retry.stop_token;
  const std::stop_callback end_poll(stop_token, [&] { curl.multi_wakeup(multi_handle); });
  HttpAttempt& attempt = transfer.attempt;
  ProgressMonitor monitor(transfer.request);
  while (!stop_token.stop_requested()) {
    int count = 0;
    if (curl.multi_perform(multi_handle, &count) != CURLM_OK) return CURLE_FAILED_INIT;
    curl_off_t uploaded_size = 0;
    curl.easy_getinfo(transfer.handle, CURLINFO_SIZE_UPLOAD_T, &uploaded_size);
    attempt.byte_count =
        uploaded_size + attempt.response.destination_size + attempt.response.body.size();
    monitor.check_progress(attempt);
    if (const CURLMsg* message = curl.multi_info_read(multi_handle, &count)) {
      attempt.is_slow = attempt.is_stalled = false;
      return message->data.result;
    }
    if (attempt.is_slow || attempt.is_stalled) return CURLE_OPERATION_TIMEDOUT;
    if (curl.multi_poll(multi_handle, nullptr, 0, kPollTimeoutMs, nullptr) != CURLM_OK) {
      return CURLE_FAILED_INIT;
    }
  }
  return CURLE_ABORTED_BY_CALLBACK;
}

CURLcode perform_transfer(CURLM* multi_handle, Transfer& transfer) {
  const HttpRequest& request = transfer.request;
  // An S3 key may contain "/../". libcurl 8.14 and later refuse to sign with CURLOPT_PATH_AS_IS,
  // but every version leaves the path of a parsed URL as it is.
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> url(base::get_curl().url(),
                                                                base::get_curl().url_cleanup);
  if (base::get_curl().url_set(url.get(), CURLUPART_URL, request.url.c_str(),
                               CURLU_PATH_AS_IS | CURLU_GUESS_SCHEME) != CURLUE_OK) {
    return CURLE_URL_MALFORMAT;
  }
  CURL* handle = transfer.handle;
  base::get_curl().easy_setopt(handle, CURLOPT_CURLU, url.get());
  set_connection_options(handle);
  set_request_options(handle, request);
  const base::CurlHeaderList headers = base::make_curl_header_list(request.headers);
  base::get_curl().easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  base::get_curl().easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  base::get_curl().easy_setopt(handle, CURLOPT_WRITEDATA, &transfer);
  base::get_curl().easy_setopt(handle, CURLOPT_HEADERFUNCTION, record_header_line);
  base::get_curl().easy_setopt(handle, CURLOPT_HEADERDATA, &transfer);
  base::get_curl().easy_setopt(handle, CURLOPT_ERRORBUFFER, transfer.error_text);
  base::get_curl().easy_setopt(handle, CURLOPT_PREREQFUNCTION, record_connection);
  base::get_curl().easy_setopt(handle, CURLOPT_PREREQDATA, &transfer);
  const CURLcode code = base::get_curl().multi_add_handle(multi_handle, handle) == CURLM_OK
                            ? wait_for_transfer(multi_handle, transfer)
                            : CURLE_FAILED_INIT;
  base::get_curl().multi_remove_handle(multi_handle, handle);
  HttpResponse& response = transfer.attempt.response;
  base::get_curl().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status_code);
  if (response.status_code != 0) transfer_event_count.fetch_add(1, std::memory_order_relaxed);
  for (curl_header* header = nullptr;
       (header = base::get_curl().easy_nextheader(handle, CURLH_HEADER, -1, header)) != nullptr;) {
    response.headers[absl::AsciiStrToLower(header->name)] = header->value;
  }
  base::get_curl().easy_reset(handle);  // Keeps the connections.
  return transfer.is_truncated ? CURLE_OK : code;
}

bool is_permanent_error(CURLcode code) {
  return code == CURLE_URL_MALFORMAT || code == CURLE_UNSUPPORTED_PROTOCOL ||
         code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE ||
         code == CURLE_TOO_MANY_REDIRECTS;
}

// CompleteMultipartUpload sends status 200 before it knows its result, and the end of a body
// without a declared length cannot be told from a broken connection.
bool lacks_result(const HttpRequest& request, const HttpResponse& response) {
  if (!request.expects_xml || response.status_code != 200) return false;
  pugi::xml_document document;
  return !document.load_buffer(response.body.data(), response.body.size()) ||
         document.child("Error");
}

bool is_transient_response(const HttpResponse& response) {
  return response.is_throttled() || response.status_code == kRequestTimeoutStatusCode ||
         (response.status_code >= 500 &&
          !absl::c_linear_search(kPermanentServerErrorCodes, response.status_code)) ||
         absl::c_any_of(kRetriedAwsErrorCodes,
                        [&](const char* code) { return response.has_aws_error_code(code); });
}

Status get_transfer_status(const Transfer& transfer, CURLcode code) {
  if (code == CURLE_ABORTED_BY_CALLBACK) return {ErrorCode::kAborted, "interrupted"};
  if (transfer.attempt.is_stalled) {
    return make_error(ErrorCode::kUnavailable, "the transfer stalled for {} s",
                      transfer.request.stall_timeout / 1s);
  }
  if (code != CURLE_OK) {
    return {is_permanent_error(code) ? ErrorCode::kIoError : ErrorCode::kUnavailable,
            transfer.error_text[0] != '\0' ? transfer.error_text
                                           : base::get_curl().easy_strerror(code)};
  }
  const HttpResponse& response = transfer.attempt.response;
  if (!transfer.has_complete_headers) {
    return {ErrorCode::kUnavailable, "the connection closed inside the response's headers"};
  }
  if (lacks_result(transfer.request, response)) {
    return {ErrorCode::kUnavailable, "the response has no result" + describe_aws_error(response)};
  }
  if (!is_transient_response(response)) return {};
  return {ErrorCode::kUnavailable,
          make_http_error(response).message() + describe_aws_error(response)};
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

std::string HttpResponse::find_element(std::string_view name) const {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  return document.find_node([&](pugi::xml_node node) { return node.name() == name; }).child_value();
}

bool HttpResponse::is_throttled() const {
  return status_code == 429 || status_code == 503 ||
         absl::c_any_of(kThrottlingAwsErrorCodes,
                        [&](const char* code) { return has_aws_error_code(code); });
}

std::string get_url_origin(const std::string& url) {
  const std::string text = redact_location(url);
  return text.substr(0, text.find('/', text.find("//") + 2));
}

std::string encode_uri(std::string_view text, bool keeps_slashes) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_kept = absl::ascii_isalnum(byte) || byte == '-' || byte == '.' || byte == '_' ||
                         byte == '~' || (byte == '/' && keeps_slashes);
    encoded += is_kept ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

HttpAttempt send_request_once(const HttpRequest& request) {
  if (Status status = base::load_curl(); !status.ok()) return {std::move(status)};
  if (Status status = validate_headers(request.headers); !status.ok()) return {std::move(status)};
  ConnectionPool& pool = get_connection_pool(get_url_origin(request.url));
  Connection connection = pool.acquire_connection();
  const absl::Cleanup release_connection = [&] { pool.release_connection(std::move(connection)); };
  const bool prefers_second_source = pool.uses_second_trust_source;
  for (bool is_first_try = true;; is_first_try = false) {
    Transfer transfer{.request = request, .handle = connection.easy_handle.get()};
    const bool uses_second_source = prefers_second_source == is_first_try;
    const bool has_two_sources = set_trust_source(transfer.handle, uses_second_source);
    const CURLcode code = perform_transfer(connection.multi_handle.get(), transfer);
    if (code == CURLE_PEER_FAILED_VERIFICATION && has_two_sources && is_first_try) continue;
    if (!is_first_try && code == CURLE_OK) pool.uses_second_trust_source = uses_second_source;
    transfer.attempt.status = get_transfer_status(transfer, code);
    return std::move(transfer.attempt);
  }
}

Status make_http_error(const HttpResponse& response) {
  ErrorCode code = response.status_code == 404 || response.status_code == 410 ? ErrorCode::kNotFound
                                                                              : ErrorCode::kIoError;
  // An expired signed URL of Cloud Storage, or of S3 with temporary credentials, has status 400.
  if (response.status_code == 401 || response.status_code == 403 ||
      response.has_aws_error_code("ExpiredToken")) {
    code = ErrorCode::kPermissionDenied;
  }
  return make_error(code, "HTTP status {}", response.status_code);
}

std::string describe_aws_error(const HttpResponse& response) {
  const std::string code = response.find_element("Code");
  if (code.empty()) return "";
  return fmt::format(" ({}: {})", absl::CHexEscape(code),
                     absl::CHexEscape(response.find_element("Message")));
}

uint64_t get_transfer_event_count() { return transfer_event_count; }

uint64_t get_received_byte_count() { return received_byte_count; }

}  // namespace spotps::object_store
