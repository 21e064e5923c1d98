#include "etcd/first_election.h"

#include <array>
#include <nlohmann/json.hpp>

#include "base/curl_library.h"
#include "etcd/member_process.h"
#include "etcd/raft_wal.pb.h"
#include "net/credentials.h"

namespace spotps::etcd {
namespace {

constexpr long kRequestTimeoutMs = 1000;

// HTTP requests to the peer port of this coordinator's own member.
class PeerPortClient {
 public:
  explicit PeerPortClient(const MemberOptions& options)
      : base_url_(make_peer_url(options, options.address)) {
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_FAILONERROR, 1L);
    set_option(CURLOPT_TIMEOUT_MS, kRequestTimeoutMs);
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});  // HTTP/2 is routed to gRPC.
    set_option(CURLOPT_WRITEDATA, &body_);
    set_option(
        CURLOPT_WRITEFUNCTION, +[](char* data, size_t, size_t size, std::string* body) {
          body->append(data, size);
          return size;
        });
    if (options.security.credentials_directory.empty()) return;
    const net::CredentialPaths paths(options.security.credentials_directory);
    set_option(CURLOPT_CAINFO, paths.authority.c_str());
    set_option(CURLOPT_SSLCERT, paths.certificate.c_str());
    set_option(CURLOPT_SSLKEY, paths.key.c_str());
  }

  // Also adds the headers that etcd requires of a peer's later requests.
  Result<uint64_t> fetch_only_member_id() {
    RETURN_IF_ERROR(send_request("/members"));
    const auto members = nlohmann::json::parse(body_, nullptr, /*allow_exceptions=*/false);
    const nlohmann::json::json_pointer id_pointer("/0/id");
    curl_header* cluster_id = nullptr;
    if (members.size() != 1 || !members.contains(id_pointer) ||
        !members[id_pointer].is_number_unsigned() ||
        base::get_curl().easy_header(handle_.get(), "X-Etcd-Cluster-ID", 0, CURLH_HEADER, -1,
                                     &cluster_id) != CURLHE_OK) {
      return make_error(ErrorCode::kUnavailable, "{} does not list exactly one member", base_url_);
    }
    headers_ = base::make_curl_header_list(
        std::array<std::string, 3>{fmt::format("X-Etcd-Cluster-ID: {}", cluster_id->value),
                                   "X-Server-Version: 3.4.0", "X-Min-Cluster-Version: 3.0.0"});
    set_option(CURLOPT_HTTPHEADER, headers_.get());
    return members[id_pointer].get<uint64_t>();
  }

  Status send_raft_message(const etcd_pb::RaftMessage& message) {
    const std::string bytes = message.SerializeAsString();
    set_option(CURLOPT_POSTFIELDSIZE, static_cast<long>(bytes.size()));
    set_option(CURLOPT_COPYPOSTFIELDS, bytes.data());
    return send_request("/raft");
  }

 private:
  template <typename Value>
  void set_option(CURLoption option, Value value) {
    base::get_curl().easy_setopt(handle_.get(), option, value);
  }

  Status send_request(const std::string& path) {
    const std::string url = base_url_ + path;
    set_option(CURLOPT_URL, url.c_str());
    const CURLcode code = base::get_curl().easy_perform(handle_.get());
    if (code == CURLE_OK) return {};
    const bool is_starting = code == CURLE_COULDNT_CONNECT || code == CURLE_OPERATION_TIMEDOUT;
    return make_error(is_starting ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
                      "{}: {}", url, base::get_curl().easy_strerror(code));
  }

  const std::string base_url_;
  std::string body_;
  base::CurlHeaderList headers_ = base::make_curl_header_list({});
  base::CurlHandle handle_ = base::make_curl_handle();
};

}  // namespace

Status request_first_election(const MemberOptions& options) {
  RETURN_IF_ERROR(base::load_curl());
  PeerPortClient client(options);
  ASSIGN_OR_RETURN(const uint64_t member_id, client.fetch_only_member_id());
  etcd_pb::RaftMessage message;
  message.set_type(etcd_pb::RaftMessage::TIMEOUT_NOW);
  message.set_receiver_id(member_id);
  message.set_sender_id(member_id);
  return client.send_raft_message(message);
}

}  // namespace spotps::etcd
