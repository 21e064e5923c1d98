#include "etcd/grpc_channel.h"

#include <nghttp2/nghttp2.h>

#include <array>
#include <asio/ip/tcp.hpp>
#include <asio/ssl.hpp>
#include <asio/write.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <tuple>

#include "etcd/blocking_socket.h"
#include "net/address.h"
#include "net/name_lookup.h"
#include "net/source_address.h"
#include "net/tls_context.h"

namespace spotps::etcd {
namespace {

// A gRPC message is a compression flag, a big-endian 32-bit length and the serialized message.
constexpr size_t kMessagePrefixBytes = 5;
constexpr int32_t kFlowControlWindowBytes = 1 << 30;
// Above the intervals of the polls during a start, and below those of failure detection.
constexpr base::Duration kReusePeriod = std::chrono::milliseconds(50);
// Renewed credentials take effect after this long.
constexpr base::Duration kContextLifetime = std::chrono::seconds(1);

struct Call {
  std::string request_body;
  size_t sent_byte_count = 0;
  std::string response_body;
  std::string status_code;
  std::string status_message;
  bool is_finished = false;
};

std::string encode_message(const google::protobuf::MessageLite& message) {
  std::string body(kMessagePrefixBytes, '\0');
  message.AppendToString(&body);
  const uint32_t length = htonl(body.size() - kMessagePrefixBytes);
  std::memcpy(&body[1], &length, sizeof length);
  return body;
}

nghttp2_nv make_header(std::string_view name, std::string_view value) {
  const auto get_bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {get_bytes(name), get_bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE};
}

ssize_t read_request_body(nghttp2_session*, int32_t, uint8_t* output, size_t capacity,
                          uint32_t* flags, nghttp2_data_source*, void* context) {
  Call& call = *static_cast<Call*>(context);
  const size_t count =
      call.request_body.copy(reinterpret_cast<char*>(output), capacity, call.sent_byte_count);
  call.sent_byte_count += count;
  if (call.sent_byte_count == call.request_body.size()) *flags |= NGHTTP2_DATA_FLAG_EOF;
  return static_cast<ssize_t>(count);
}

int handle_header(nghttp2_session*, const nghttp2_frame*, const uint8_t* name, size_t name_size,
                  const uint8_t* value, size_t value_size, uint8_t, void* context) {
  Call& call = *static_cast<Call*>(context);
  const std::string_view header(reinterpret_cast<const char*>(name), name_size);
  if (header == "grpc-status") call.status_code.assign(value, value + value_size);
  if (header == "grpc-message") call.status_message.assign(value, value + value_size);
  return 0;
}

int handle_data(nghttp2_session*, uint8_t, int32_t, const uint8_t* data, size_t size,
                void* context) {
  static_cast<Call*>(context)->response_body.append(reinterpret_cast<const char*>(data), size);
  return 0;
}

int handle_stream_close(nghttp2_session*, int32_t, uint32_t, void* context) {
  static_cast<Call*>(context)->is_finished = true;
  return 0;
}

nghttp2_session* create_session(Call& call) {
  nghttp2_session_callbacks* callbacks = nullptr;
  SPOTPS_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, handle_header);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, handle_data);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, handle_stream_close);
  nghttp2_session* session = nullptr;
  SPOTPS_CHECK(nghttp2_session_client_new(&session, callbacks, &call) == 0);
  nghttp2_session_callbacks_del(callbacks);
  const nghttp2_settings_entry window{NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE,
                                      kFlowControlWindowBytes};
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, &window, 1);
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kFlowControlWindowBytes);
  return session;
}

class Http2Channel final : public GrpcChannel {
 public:
  Http2Channel(std::string address, std::stop_token stop_token)
      : address_(std::move(address)), socket_(std::move(stop_token)) {}
  ~Http2Channel() override { nghttp2_session_del(session_); }

  Status open_socket(const net::Address& address, base::Duration timeout) {
    ASSIGN_OR_RETURN(const auto source_address, net::read_source_address());
    ASSIGN_OR_RETURN(
        const net::HostAddresses hosts,
        net::resolve_host(address.host, std::max<base::Duration>(timeout, net::kConnectTimeout)));
    Status status;
    for (const asio::ip::address& host : hosts) {
      net::ConnectionAttempt attempt(host);
      status = run_operation(timeout, [&](asio::error_code& error) {
        error = socket_.connect({host, address.port}, source_address);
      });
      if (!status.ok()) continue;
      attempt.mark_connected();
      break;
    }
    return status;
  }

  Status start_tls(std::shared_ptr<asio::ssl::context> context,
                   const std::optional<std::string>& expected_host, base::Duration timeout) {
    tls_context_ = std::move(context);
    SSL* session = tls_stream_.emplace(socket_, *tls_context_).native_handle();
    SSL_set_min_proto_version(session, TLS1_2_VERSION);  // The highest that etcd 3.4.23 offers.
    constexpr std::array<unsigned char, 3> kProtocols = {2, 'h', '2'};
    SSL_set_alpn_protos(session, kProtocols.data(), kProtocols.size());
    if (expected_host) {
      tls_stream_->set_verify_callback(asio::ssl::host_name_verification(*expected_host));
      // HTTP/2 requires Server Name Indication for a host name, and TLS forbids it for an address.
      asio::error_code address_error;
      asio::ip::make_address(*expected_host, address_error);
      if (address_error) SSL_set_tlsext_host_name(session, expected_host->c_str());
    }
    return run_operation(timeout, [&](asio::error_code& error) {
      tls_stream_->handshake(asio::ssl::stream_base::client, error);
    });
  }

  void set_stop_token(std::stop_token stop_token) { socket_.set_stop_token(std::move(stop_token)); }

  // Returns whether the last call got its reply within kReusePeriod.
  bool is_reusable() const {
    return !call_.status_code.empty() && call_.is_finished &&
           std::chrono::steady_clock::now() < reply_time_ + kReusePeriod;
  }

  Status call(const std::string& method, const google::protobuf::MessageLite& request,
              google::protobuf::MessageLite& response, base::Duration timeout) override {
    call_ = {.request_body = encode_message(request)};
    const std::array headers = {make_header(":method", "POST"),
                                make_header(":scheme", tls_stream_ ? "https" : "http"),
                                make_header(":authority", address_),
                                make_header(":path", method),
                                make_header("content-type", "application/grpc"),
                                make_header("te", "trailers")};
    const nghttp2_data_provider body{.read_callback = read_request_body};
    RETURN_IF_ERROR(convert_http2_result(
        nghttp2_submit_request(session_, nullptr, headers.data(), headers.size(), &body, nullptr)));
    while (!call_.is_finished) {
      RETURN_IF_ERROR(send_frames(timeout));
      if (!call_.is_finished) RETURN_IF_ERROR(receive_frames(timeout));
    }
    reply_time_ = std::chrono::steady_clock::now();
    return decode_response(response);
  }

 private:
  Status convert_http2_result(ssize_t result) const {
    if (result >= 0) return {};
    return make_error(ErrorCode::kUnavailable, "{}: {}", address_,
                      nghttp2_strerror(static_cast<int>(result)));
  }

  Status run_operation(base::Duration timeout, const auto& operation) {
    socket_.set_timeout(timeout);
    asio::error_code error;
    operation(error);
    if (!error) return {};
    if (error == asio::error::operation_aborted) {
      return make_error(ErrorCode::kDeadlineExceeded, "{}: no reply within {:.2f} s", address_,
                        base::to_seconds(timeout));
    }
    return make_error(ErrorCode::kUnavailable, "{}: {}", address_, error.message());
  }

  Status send_frames(base::Duration timeout) {
    output_.clear();
    const uint8_t* bytes = nullptr;
    while (const ssize_t count = nghttp2_session_mem_send(session_, &bytes)) {
      RETURN_IF_ERROR(convert_http2_result(count));
      output_.append(reinterpret_cast<const char*>(bytes), count);
    }
    if (output_.empty()) return {};
    return run_operation(timeout, [&](asio::error_code& error) {
      return tls_stream_ ? asio::write(*tls_stream_, asio::buffer(output_), error)
                         : asio::write(socket_, asio::buffer(output_), error);
    });
  }

  Status receive_frames(base::Duration timeout) {
    size_t count = 0;
    RETURN_IF_ERROR(run_operation(timeout, [&](asio::error_code& error) {
      count = tls_stream_ ? tls_stream_->read_some(asio::buffer(input_), error)
                          : socket_.read_some(asio::buffer(input_), error);
    }));
    return convert_http2_result(nghttp2_session_mem_recv(session_, input_.data(), count));
  }

  Status decode_response(google::protobuf::MessageLite& response) const {
    if (!call_.status_code.empty() && call_.status_code != "0") {
      return make_error(ErrorCode::kFailedPrecondition, "{}: {} (gRPC status {})", address_,
                        call_.status_message, call_.status_code);
    }
    const std::string& body = call_.response_body;
    if (call_.status_code.empty() || body.size() < kMessagePrefixBytes ||
        !response.ParseFromArray(body.data() + kMessagePrefixBytes,
                                 static_cast<int>(body.size() - kMessagePrefixBytes))) {
      return make_error(ErrorCode::kUnavailable, "{}: the reply is not a gRPC message", address_);
    }
    return {};
  }

  std::string address_;
  BlockingSocket socket_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  std::optional<asio::ssl::stream<BlockingSocket&>> tls_stream_;
  Call call_;
  base::TimePoint reply_time_;
  nghttp2_session* session_ = create_session(call_);
  std::string output_;
  std::array<uint8_t, 64 << 10> input_;
};

// Coordinators poll a starting cluster every few milliseconds, each time with a new channel.
// Loading the credentials and a handshake take about 4 ms of CPU time, so both are reused.
// Thread-safe.
class TlsChannelCache {
 public:
  // The address, and the fields of GrpcSecurity.
  using Key = std::tuple<std::string, std::string, bool>;

  static TlsChannelCache& get_instance() {
    static auto* const cache = new TlsChannelCache;  // Outlives every thread.
    return *cache;
  }

  // Returns null if there is none.
  std::unique_ptr<Http2Channel> take_channel(const Key& key) {
    const std::lock_guard lock(mutex_);
    remove_expired_channels();
    const auto entry = channels_.find(key);
    return entry == channels_.end() ? nullptr : std::move(channels_.extract(entry).mapped());
  }

  void add_channel(Key key, std::unique_ptr<Http2Channel> channel) {
    const std::lock_guard lock(mutex_);
    channels_.emplace(std::move(key), std::move(channel));
    remove_expired_channels();
  }

  Result<std::shared_ptr<asio::ssl::context>> load_context(const std::string& directory) {
    const std::lock_guard lock(mutex_);
    const base::TimePoint now = std::chrono::steady_clock::now();
    if (directory != context_directory_ || now > context_time_ + kContextLifetime) {
      ASSIGN_OR_RETURN(context_, net::make_tls_context(directory));
      context_directory_ = directory;
      context_time_ = now;
    }
    return context_;
  }

 private:
  void remove_expired_channels() {
    std::erase_if(channels_, [](const auto& entry) { return !entry.second->is_reusable(); });
  }

  std::mutex mutex_;
  std::multimap<Key, std::unique_ptr<Http2Channel>> channels_;
  std::shared_ptr<asio::ssl::context> context_;
  std::string context_directory_;
  base::TimePoint context_time_;
};

class CachedChannel final : public GrpcChannel {
 public:
  CachedChannel(TlsChannelCache::Key key, std::unique_ptr<Http2Channel> channel)
      : key_(std::move(key)), channel_(std::move(channel)) {}
  ~CachedChannel() override {
    TlsChannelCache::get_instance().add_channel(std::move(key_), std::move(channel_));
  }

  Status call(const std::string& method, const google::protobuf::MessageLite& request,
              google::protobuf::MessageLite& response, base::Duration timeout) override {
    return channel_->call(method, request, response, timeout);
  }

 private:
  TlsChannelCache::Key key_;
  std::unique_ptr<Http2Channel> channel_;
};

}  // namespace

Result<std::unique_ptr<GrpcChannel>> GrpcChannel::connect(const std::string& address,
                                                          const GrpcSecurity& security,
                                                          base::Duration timeout,
                                                          std::stop_token stop_token) {
  TlsChannelCache& cache = TlsChannelCache::get_instance();
  TlsChannelCache::Key key(address, security.credentials_directory, security.verifies_host_name);
  if (auto channel = cache.take_channel(key)) {
    channel->set_stop_token(std::move(stop_token));
    return std::make_unique<CachedChannel>(std::move(key), std::move(channel));
  }
  ASSIGN_OR_RETURN(const net::Address parsed_address, net::parse_address(address));
  auto channel = std::make_unique<Http2Channel>(address, std::move(stop_token));
  RETURN_IF_ERROR(channel->open_socket(parsed_address, timeout));
  if (security.credentials_directory.empty()) return channel;
  ASSIGN_OR_RETURN(auto context, cache.load_context(security.credentials_directory));
  std::optional<std::string> expected_host;
  if (security.verifies_host_name) expected_host = parsed_address.host;
  RETURN_IF_ERROR(channel->start_tls(std::move(context), expected_host, timeout));
  return std::make_unique<CachedChannel>(std::move(key), std::move(channel));
}

}  // namespace spotps::etcd
