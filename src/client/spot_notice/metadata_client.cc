#include "client/spot_notice/metadata_client.h"

#include <memory>

#include "base/curl_library.h"

namespace spotps::client {
namespace {

constexpr size_t kMaxBodyBytes = size_t{1} << 20;
constexpr int kMaxPollMilliseconds = 10'000;

size_t append_body(char* data, size_t /*item_size*/, size_t size, void* context) {
  auto& body = *static_cast<std::string*>(context);
  if (body.size() + size > kMaxBodyBytes) return 0;
  body.append(data, size);
  return size;
}

// Unlike get_curl().easy_perform, this returns as soon as a stop is requested.
CURLcode perform_transfer(CURL* handle, const std::stop_token& stop_token) {
  const std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi(base::get_curl().multi_init(),
                                                                    base::get_curl().multi_cleanup);
  const std::stop_callback wake_up(stop_token, [&] { base::get_curl().multi_wakeup(multi.get()); });
  base::get_curl().multi_add_handle(multi.get(), handle);
  int count = 0;
  while (base::get_curl().multi_perform(multi.get(), &count) == CURLM_OK && count > 0 &&
         !stop_token.stop_requested()) {
    base::get_curl().multi_poll(multi.get(), nullptr, 0, kMaxPollMilliseconds, nullptr);
  }
  const CURLMsg* message = base::get_curl().multi_info_read(multi.get(), &count);
  const CURLcode code = message != nullptr ? message->data.result : CURLE_ABORTED_BY_CALLBACK;
  base::get_curl().multi_remove_handle(multi.get(), handle);
  return code;
}

}  // namespace

Result<MetadataReply> MetadataClient::send_request(const MetadataRequest& request) const {
  RETURN_IF_ERROR(base::load_curl());
  const base::CurlHeaderList headers = base::make_curl_header_list(request.headers);
  const base::CurlHandle owner = base::make_curl_handle();
  CURL* handle = owner.get();
  const std::string url = base_url_ + request.path;
  MetadataReply reply;
  base::get_curl().easy_setopt(handle, CURLOPT_URL, url.c_str());
  base::get_curl().easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  base::get_curl().easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  base::get_curl().easy_setopt(handle, CURLOPT_PROXY, "");
  base::get_curl().easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  base::get_curl().easy_setopt(handle, CURLOPT_TIMEOUT_MS,
                               static_cast<long>(request.timeout.count()));
  base::get_curl().easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_body);
  base::get_curl().easy_setopt(handle, CURLOPT_WRITEDATA, &reply.body);
  if (const CURLcode code = perform_transfer(handle, stop_token_); code != CURLE_OK) {
    return make_error(ErrorCode::kUnavailable, "{} {}: {}", request.method, url,
                      base::get_curl().easy_strerror(code));
  }
  base::get_curl().easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &reply.status_code);
  curl_header* etag = nullptr;
  if (base::get_curl().easy_header(handle, "ETag", 0, CURLH_HEADER, -1, &etag) == CURLHE_OK) {
    reply.etag = etag->value;
  }
  return reply;
}

}  // namespace spotps::client
