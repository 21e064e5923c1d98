#include "client/server_channels.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "protocol/messaging.h"
#include "protocol/shard_map.h"
#include "rpc/timing.h"

namespace spotps::client {
namespace {

// After this long a stage is repeated, a silent connection is replaced, and pulls return to a
// server that has failed one.
constexpr base::Duration kConnectionTimeout = rpc::kMaxTimeoutExtension;
constexpr uint32_t kMaxTimeoutDoublingCount = 3;
// A timeout allows for transferring its request and its reply at 10 MB/s.
constexpr base::Duration kTransferTimePerByte = std::chrono::nanoseconds(100);
// Such a probe has no timeout, and its reply ends no wait for another request.
constexpr RequestId kReachabilityProbeId = 0;

int64_t count_payload_bytes(const ServerChannels::Request& request) {
  auto payload_bytes = static_cast<int64_t>(request.reply_bytes);
  for (const base::Buffer& part : request.payload_parts) payload_bytes += std::ssize(part.span());
  return payload_bytes;
}

// A proxy acknowledges megabytes that it has yet to forward, which hides their progress. Returns
// whether request is a stage that is still on its way at 100 kB/s.
bool may_be_in_transit(const ServerChannels::Request& request, base::Duration age) {
  return request.message.has_stage_request() &&
         age < std::min(100 * count_payload_bytes(request) * kTransferTimePerByte,
                        rpc::kRecoveryTimeout);
}

base::Duration compute_timeout(const ServerChannels::Request& request) {
  const base::Duration timeout =
      request.message.has_pull_request() ? rpc::kNodeTimeout : kConnectionTimeout;
  return (timeout + count_payload_bytes(request) * kTransferTimePerByte) *
         (1 << std::min(request.retry_count, kMaxTimeoutDoublingCount));
}

ServerChannels::Request make_probe(protocol::ServerId server_id) {
  ServerChannels::Request probe{
      .server_id = server_id,
      .handler = [](const Status&, const pb::Message&, const base::Buffer&) {}};
  probe.message.mutable_pull_request()->set_clock(protocol::kLoadClock);
  return probe;
}

Status make_retryable_error() { return {ErrorCode::kUnavailable, "no reply"}; }

}  // namespace

ServerChannels::ServerChannels(const WorkerSessionOptions& options, base::Executor& executor,
                               const rpc::RunningClock& clock, net::Transport& transport)
    : options_(options), executor_(executor), clock_(clock), transport_(transport) {}

void ServerChannels::update_shard_map(uint64_t job_id, const pb::ShardMap& map) {
  if (map.version() < map_.version()) return;
  job_id_ = job_id;
  map_ = map;
  channels_.resize(map_.servers_size());
  std::vector<bool> has_replicas(channels_.size());
  for (const pb::ShardMap::Shard& shard : map_.shards()) {
    for (const auto& replica : shard.replicas()) has_replicas.at(replica.server_id()) = true;
  }
  std::vector<RequestId> stale_requests;
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    Channel& channel = channels_[server_id];
    const pb::ShardMap::Server& server = map_.servers(static_cast<int>(server_id));
    const bool has_restarted = channel.incarnation != server.incarnation();
    const bool had_replicas = std::exchange(channel.has_replicas, has_replicas[server_id]);
    if (!had_replicas && channel.has_replicas)
      channel.waiting_since = channel.next_probe_time = std::nullopt;
    if (!has_restarted && (channel.has_replicas || !had_replicas)) continue;
    disconnect_server(server_id);
    const std::optional<base::TimePoint> probe_deadline = channel.probe_deadline;
    channel = {.has_replicas = has_replicas[server_id],
               .incarnation = server.incarnation(),
               .is_in_other_zone = protocol::is_other_zone(options_.zone, server.zone())};
    if (!channel.has_replicas && !server.draining()) {
      channel.next_probe_time = clock_.now();
      // A server that is evicted for a partition stays unreachable until it answers.
      if (!has_restarted) channel.probe_deadline = probe_deadline;
    }
    std::ranges::copy(list_requests(server_id), std::back_inserter(stale_requests));
  }
  for (const RequestId request_id : stale_requests) {
    finish_request(request_id, make_retryable_error());
  }
}

RequestId ServerChannels::send_request(Request request) {
  const RequestId request_id = next_request_id_++;
  fill_header(request_id, request);
  Channel& channel = channels_.at(request.server_id);
  const base::TimePoint now = clock_.now();
  if (!channel.waiting_since) channel.waiting_since = now;
  if (!channel.is_backing_off) transmit_request(request);
  requests_.emplace_hint(requests_.end(), request_id, PendingRequest{std::move(request), now});
  return request_id;
}

bool ServerChannels::has_failed_recently(protocol::ServerId server_id) const {
  const std::optional<base::TimePoint>& failure_time = channels_[server_id].failure_time;
  return failure_time && clock_.now() - *failure_time < kConnectionTimeout;
}

std::vector<protocol::ServerId> ServerChannels::list_unresponsive_servers() const {
  const base::TimePoint cutoff_time = clock_.now() - rpc::kReplyTimeout;
  std::vector<protocol::ServerId> server_ids;
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    const std::optional<base::TimePoint>& waiting_since = channels_[server_id].waiting_since;
    if (waiting_since && *waiting_since <= cutoff_time) server_ids.push_back(server_id);
  }
  // A server with a hung disk answers pulls and no stages. Requests are ordered by start time.
  for (const auto& [request_id, pending] : requests_) {
    if (pending.start_time > cutoff_time) break;
    if (std::ranges::count(server_ids, pending.request.server_id) == 0) {
      server_ids.push_back(pending.request.server_id);
    }
  }
  std::erase_if(server_ids,
                [&](protocol::ServerId server_id) { return !channels_[server_id].has_replicas; });
  return server_ids;
}

std::vector<protocol::ServerId> ServerChannels::list_late_servers() const {
  const base::TimePoint now = clock_.now();
  std::vector<base::Duration> waits;
  waits.reserve(channels_.size());
  for (const Channel& channel : channels_)
    waits.push_back(now - channel.waiting_since.value_or(now));
  for (const auto& [request_id, pending] : requests_) {
    if (now - pending.start_time < rpc::kHeartbeatInterval / 4) break;
    base::Duration& wait = waits[pending.request.server_id];
    wait = std::max(wait, now - pending.start_time);
  }
  // The servers of one machine fail together, so the median counts each machine once.
  std::map<std::string_view, base::Duration> latencies_by_machine;
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    const Channel& channel = channels_[server_id];
    const base::Duration latency = std::max(waits[server_id], channel.stage_latency);
    if (channel.has_replicas) {
      base::Duration& machine_latency =
          latencies_by_machine.try_emplace(map_.servers(server_id).machine(), latency)
              .first->second;
      machine_latency = std::min(machine_latency, latency);
    }
    // Reports are sent between a worker's waits, so a wait that has just ended counts too.
    if (now - channel.stage_reply_time < std::min(channel.stage_latency, rpc::kHeartbeatInterval))
      waits[server_id] = latency;
  }
  if (latencies_by_machine.empty()) return {};
  std::vector<base::Duration> latencies;
  latencies.reserve(latencies_by_machine.size());
  for (const auto& [machine, latency] : latencies_by_machine) latencies.push_back(latency);
  const auto median = latencies.begin() + (std::ssize(latencies) - 1) / 2;
  std::ranges::nth_element(latencies, median);
  const base::Duration threshold =
      std::min(3 * *median + rpc::kHeartbeatInterval, rpc::kReplyTimeout + *median);
  std::vector<protocol::ServerId> server_ids;
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    const base::Duration wait = waits[server_id];
    const bool is_late = wait >= threshold && !is_delayed_by_lookup(server_id, wait) &&
                         !is_delayed_by_own_link(server_id, wait);
    if (is_late || channels_[server_id].next_probe_time) server_ids.push_back(server_id);
  }
  return server_ids;
}

// A probe may be queued behind a stage, so it also gets the time that the slowest one has taken.
std::vector<protocol::ServerId> ServerChannels::list_unreachable_servers() const {
  base::Duration stage_latency{};
  for (const Channel& channel : channels_)
    stage_latency = std::max(stage_latency, channel.stage_latency);
  std::vector<protocol::ServerId> server_ids;
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    const Channel& channel = channels_[server_id];
    if (channel.probe_deadline && clock_.now() >= *channel.probe_deadline + stage_latency &&
        !has_transferred(channel, kConnectionTimeout)) {
      server_ids.push_back(server_id);
    }
  }
  return server_ids;
}

void ServerChannels::take_usage(pb::WorkerReport& report) {
  const base::TimePoint now = clock_.now();
  for (const auto& [request_id, pending] : requests_) {
    if (!pending.request.message.has_stage_request()) continue;
    const auto server_index = static_cast<int>(pending.request.server_id);
    report.mutable_pending_stage_seconds()->Resize(static_cast<int>(channels_.size()), 0);
    report.mutable_pending_stage_counts()->Resize(static_cast<int>(channels_.size()), 0);
    // A stage that times out is sent again, but its wait goes on.
    const base::TimePoint start_time =
        std::min(pending.start_time, channels_[server_index].waiting_since.value_or(now));
    report.mutable_pending_stage_seconds()->at(server_index) +=
        static_cast<float>(base::to_seconds(now - start_time));
    ++report.mutable_pending_stage_counts()->at(server_index);
  }
  for (Channel& channel : channels_) {
    report.add_stage_wait_seconds(
        static_cast<float>(base::to_seconds(std::exchange(channel.stage_wait, {}))));
    report.add_stage_reply_counts(std::exchange(channel.stage_reply_count, 0));
  }
  report.mutable_usage()->set_sent_bytes(std::exchange(sent_bytes_, 0));
  report.mutable_usage()->set_received_bytes(std::exchange(received_bytes_, 0));
  report.mutable_usage()->set_cross_zone_bytes(std::exchange(cross_zone_bytes_, 0));
}

void ServerChannels::handle_message(net::ConnectionId connection, const pb::Message& message,
                                    base::Buffer payload) {
  const auto entry = server_ids_.find(connection);
  if (entry == server_ids_.end()) return;
  const protocol::ServerId server_id = entry->second;
  Status status;
  if (message.has_refusal()) {
    status = protocol::convert_refusal(message.refusal());
    // Any other refusal is about the server, such as one of another job at this address.
    if (status.code() != ErrorCode::kInvalidArgument && status.code() != ErrorCode::kDataLoss) {
      return fail_connection(server_id, status.message());
    }
  }
  Channel& channel = channels_[server_id];
  channel.has_replied = true;
  channel.probe_deadline.reset();
  if (message.request_id() == kReachabilityProbeId) return;
  channel.waiting_since = channel.next_probe_time = std::nullopt;
  if (const auto pending =
          message.has_stage_reply() ? requests_.find(message.request_id()) : requests_.end();
      pending != requests_.end()) {
    channel.stage_reply_time = clock_.now();
    channel.stage_latency = channel.stage_reply_time - pending->second.start_time;
    channel.stage_wait += channel.stage_latency;
    ++channel.stage_reply_count;
  }
  received_bytes_ += payload.size();
  if (channel.is_in_other_zone) cross_zone_bytes_ += payload.size();
  finish_request(message.request_id(), status, message, std::move(payload));
}

void ServerChannels::handle_close(net::ConnectionId connection, const Status& reason) {
  const auto entry = server_ids_.find(connection);
  if (entry != server_ids_.end()) fail_connection(entry->second, reason.message());
}

void ServerChannels::check_timeouts() {
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    if (is_resolving(server_id)) channels_[server_id].lookup_time = clock_.now();
  }
  std::vector<RequestId> expired_requests;
  for (const auto& [request_id, pending] : requests_) {
    const base::Duration age = clock_.now() - pending.start_time;
    if (age >= rpc::kNodeTimeout) update_transfer_time(pending.request.server_id);
    if (age >= compute_timeout(pending.request)) expired_requests.push_back(request_id);
  }
  for (const RequestId request_id : expired_requests) expire_request(request_id);
  probe_silent_servers();
  probe_spare_servers();
  probe_reachability();
}

void ServerChannels::close_idle_connections() {
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    if (!list_requests(server_id).empty()) continue;
    disconnect_server(server_id);
    channels_[server_id].probe_deadline.reset();
  }
}

void ServerChannels::stop() {
  is_stopped_ = true;
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    disconnect_server(server_id);
  }
  requests_.clear();
}

bool ServerChannels::is_resolving(protocol::ServerId server_id) const {
  return channels_[server_id].waiting_since &&
         transport_.is_resolving(map_.servers(static_cast<int>(server_id)).address());
}

// A slow lookup is this machine's fault. A server whose name gets no answer must still be evicted.
bool ServerChannels::is_delayed_by_lookup(protocol::ServerId server_id, base::Duration wait) const {
  const std::optional<base::TimePoint>& lookup_time = channels_[server_id].lookup_time;
  const bool has_recent_lookup =
      lookup_time && clock_.now() - *lookup_time < rpc::kWorkerHeartbeatInterval;
  return wait < kConnectionTimeout && (has_recent_lookup || is_resolving(server_id));
}

// If every server's transfer has been slow during the wait, this machine's link is the bottleneck.
bool ServerChannels::is_delayed_by_own_link(protocol::ServerId server_id,
                                            base::Duration wait) const {
  return has_transferred(channels_[server_id], kConnectionTimeout) &&
         std::ranges::all_of(channels_, [&](const Channel& channel) {
           return !channel.has_replicas || has_transferred(channel, wait);
         });
}

bool ServerChannels::has_transferred(const Channel& channel, base::Duration interval) const {
  return channel.transfer_time && clock_.now() - *channel.transfer_time < interval;
}

void ServerChannels::fill_header(RequestId request_id, Request& request) const {
  request.message.set_job_id(job_id_);
  request.message.set_request_id(request_id);
  request.message.set_server_name(map_.servers(static_cast<int>(request.server_id)).name());
  if (request.message.has_pull_request()) {
    request.message.mutable_pull_request()->set_term_nonce(term_nonce_);
  }
}

void ServerChannels::transmit_request(Request& request) {
  Channel& channel = channels_[request.server_id];
  if (channel.connection == 0) {
    channel.connection = transport_.connect(
        map_.servers(static_cast<int>(request.server_id)).address(), net::PeerRole::kServer);
    channel.connect_time = clock_.now();
    server_ids_[channel.connection] = request.server_id;
    // A server closes a connection whose first frame takes long.
    if (may_be_in_transit(request, rpc::kNodeTimeout)) send_probe(request.server_id);
  }
  for (const base::Buffer& part : request.payload_parts) {
    sent_bytes_ += part.size();
    if (channel.is_in_other_zone) cross_zone_bytes_ += part.size();
  }
  protocol::send_message(transport_, channel.connection, request.message, request.payload_parts);
}

void ServerChannels::disconnect_server(protocol::ServerId server_id) {
  const net::ConnectionId connection = std::exchange(channels_[server_id].connection, 0);
  channels_[server_id].transfer_time = std::nullopt;
  channels_[server_id].has_replied = false;
  if (server_ids_.erase(connection) != 0) transport_.close(connection);
}

void ServerChannels::fail_connection(protocol::ServerId server_id, const std::string& reason) {
  spdlog::debug("{} lost server {}: {}", options_.name, server_id, reason);
  disconnect_server(server_id);
  Channel& channel = channels_[server_id];
  const base::TimePoint now = clock_.now();
  channel.failure_time = now;
  channel.is_backing_off = true;
  const base::Duration outage_duration = now - channel.waiting_since.value_or(now);
  executor_.post_after(
      rpc::compute_retry_delay(rpc::kWorkerHeartbeatInterval, outage_duration, executor_),
      [this, server_id] {
        if (!std::exchange(channels_[server_id].is_backing_off, false)) return;
        for (const RequestId request_id : list_requests(server_id)) {
          transmit_request(requests_.at(request_id).request);
        }
      });
  for (const RequestId request_id : list_requests(server_id)) {
    finish_request(request_id, make_retryable_error());
  }
}

void ServerChannels::finish_request(RequestId request_id, const Status& status,
                                    const pb::Message& reply, base::Buffer payload) {
  auto node = requests_.extract(request_id);
  if (!node.empty()) node.mapped().request.handler(status, reply, std::move(payload));
}

std::vector<RequestId> ServerChannels::list_requests(protocol::ServerId server_id) const {
  std::vector<RequestId> request_ids;
  for (const auto& [request_id, pending] : requests_) {
    if (pending.request.server_id == server_id) request_ids.push_back(request_id);
  }
  return request_ids;
}

void ServerChannels::update_transfer_time(protocol::ServerId server_id) {
  if (channels_[server_id].connection == 0) return;
  transport_.run_if_transferring(
      channels_[server_id].connection, rpc::kNodeTimeout,
      [this, server_id] { channels_[server_id].transfer_time = clock_.now(); });
}

void ServerChannels::expire_request(RequestId request_id) {
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end()) return;
  const protocol::ServerId server_id = entry->second.request.server_id;
  Channel& channel = channels_[server_id];
  const base::TimePoint now = clock_.now();
  const Request& request = entry->second.request;
  // On a congested link, TCP's backoff interrupts a transfer for seconds.
  const base::Duration transfer_timeout = std::max(compute_timeout(request), kConnectionTimeout);
  bool is_transferring = has_transferred(channel, transfer_timeout);
  const auto is_in_transit = [&](RequestId id) {
    return may_be_in_transit(requests_.at(id).request, now - requests_.at(id).start_time);
  };
  if (!is_transferring && channel.connection != 0 &&
      std::ranges::any_of(list_requests(server_id), is_in_transit)) {
    transport_.abort_if_unacknowledged(channel.connection, transfer_timeout);
    is_transferring = true;
  }
  // The first retry of a pull may find a faster replica. Any other would only share the link.
  if (is_transferring && (request.retry_count > 0 || request.message.has_stage_request())) return;
  channel.failure_time = now;
  const base::TimePoint silence_start =
      std::max(channel.waiting_since.value_or(now), channel.connect_time);
  if (channel.connection != 0 && !is_transferring && now - silence_start >= kConnectionTimeout) {
    return fail_connection(server_id, "no reply");
  }
  finish_request(request_id, make_retryable_error());
}

// A worker that reports a server gets no work, so only a probe can show that the server is back.
void ServerChannels::probe_silent_servers() {
  for (const protocol::ServerId server_id : list_unresponsive_servers()) {
    if (list_requests(server_id).empty()) send_probe(server_id);
  }
}

void ServerChannels::probe_idle_servers() {
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    const Channel& channel = channels_[server_id];
    if (channel.has_replicas && !channel.waiting_since) send_probe(server_id);
  }
}

// Every push needs every server that has a replica. If a whole fleet connected only when a new
// server got its first one, no unit could commit until all the handshakes were done.
void ServerChannels::probe_spare_servers() {
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    std::optional<base::TimePoint>& probe_time = channels_[server_id].next_probe_time;
    if (is_stopped_ || !probe_time || clock_.now() < *probe_time) continue;
    probe_time = clock_.now() + kConnectionTimeout;
    send_probe(server_id);
  }
}

// A server that delays a stage still answers a probe. All servers are probed together, so that one
// report has all the unreachable ones.
void ServerChannels::probe_reachability() {
  const base::TimePoint now = clock_.now();
  const auto is_silent = [&](const Channel& channel) {
    return channel.has_replicas &&
           (now - channel.waiting_since.value_or(now) >= rpc::kNodeTimeout ||
            now > channel.probe_deadline.value_or(now));
  };
  if (is_stopped_ || now < next_reachability_probe_time_ ||
      std::ranges::none_of(channels_, is_silent)) {
    return;
  }
  next_reachability_probe_time_ = now + rpc::kReplyTimeout;
  for (protocol::ServerId server_id = 0; server_id < channels_.size(); ++server_id) {
    Channel& channel = channels_[server_id];
    if (!channel.has_replicas) continue;
    set_probe_deadline(channel);
    if (channel.is_backing_off) continue;
    Request probe = make_probe(server_id);
    fill_header(kReachabilityProbeId, probe);
    transmit_request(probe);
  }
}

// A new connection also needs a name lookup and a handshake.
void ServerChannels::set_probe_deadline(Channel& channel) {
  if (channel.probe_deadline) return;
  channel.probe_deadline =
      clock_.now() + (channel.has_replied ? rpc::kNodeTimeout : kConnectionTimeout);
}

void ServerChannels::send_probe(protocol::ServerId server_id) {
  set_probe_deadline(channels_[server_id]);
  send_request(make_probe(server_id));
}

}  // namespace spotps::client
