#include "object_store/http_client.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>

#include <memory>
#include <random>
#include <thread>

#include "base/curl_library.h"
#include "base/environment.h"

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;

constexpr long kConnectTimeoutSeconds = 5;
constexpr long kStallTimeoutSeconds = 10;
constexpr long kStallBytesPerSecond = 1024;
constexpr auto kFirstBackoff = 50ms;
constexpr auto kMaxBackoff = 3200ms;
constexpr long kRetriedStatusCodes[] = {408, 429, 500, 502, 503, 504};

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

void set_request_options(CURL* handle, const HttpRequest& request) {
  if (request.credentials) {
    const std::string provider = fmt::format("aws:amz:{}:s3", request.credentials->region);
    base::get_curl().easy_setopt(handle, CURLOPT_AWS_SIGV4, provider.c_str());
    base::get_curl().easy_setopt(handle, CURLOPT_USERNAME,
                                 request.credentials->access_key_id.c_str());
    base::get_curl().easy_setopt(handle, CURLOPT_PASSWORD,
                                 request.credentials->secret_access_key.c_str());
    // Signs again for the host of a redirect. A signature is valid only for the host that it names.
    base::get_curl().easy_setopt(handle, CURLOPT_UNRESTRICTED_AUTH, 1L);
  }
  base::get_curl().easy_setopt(handle, CURLOPT_FOLLOWLOCATION, 1L);
  base::get_curl().easy_setopt(handle, CURLOPT_MAXREDIRS, 5L);
  base::get_curl().easy_setopt(handle, CURLOPT_REDIR_PROTOCOLS_STR,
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

// S3 reports an idle connection's timeout with status 400 instead of 408.
bool is_transient_response(const HttpResponse& response) {
  return absl::c_linear_search(kRetriedStatusCodes, response.status_code) ||
         response.has_s3_error_code("RequestTimeout");
}

Result<HttpResponse> send_once(const HttpRequest& request) {
  Transfer transfer{.max_body_size = request.max_body_size};
  const CURLcode code = perform_transfer(request, transfer);
  if (code != CURLE_OK) {
    return Status(is_permanent_error(code) ? ErrorCode::kIoError : ErrorCode::kUnavailable,
                  transfer.error_text[0] != '\0' ? transfer.error_text
                                                 : base::get_curl().easy_strerror(code));
  }
  if (is_transient_response(transfer.response)) {
    return make_error(ErrorCode::kUnavailable, "HTTP status {}", transfer.response.status_code);
  }
  return std::move(transfer.response);
}

}  // namespace

Result<HttpResponse> send_get_request(const HttpRequest& request) {
  RETURN_IF_ERROR(base::load_curl());
  const auto deadline = std::chrono::steady_clock::now() + request.retry_timeout;
  auto backoff = kFirstBackoff;
  for (int attempt_count = 1;; ++attempt_count, backoff = std::min(2 * backoff, kMaxBackoff)) {
    Result<HttpResponse> response = send_once(request);
    if (response.status().code() != ErrorCode::kUnavailable) return response;
    if (std::chrono::steady_clock::now() + backoff > deadline && attempt_count > 1) {
      return make_error(ErrorCode::kUnavailable, "{} (after {} attempts)",
                        response.status().message(), attempt_count);
    }
    // The jitter keeps a fleet of workers from retrying in step.
    std::random_device device;
    std::this_thread::sleep_for(backoff * std::uniform_real_distribution(0.5, 1.0)(device));
  }
}

}  // namespace spotps::object_store
