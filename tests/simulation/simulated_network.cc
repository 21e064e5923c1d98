#include "simulation/simulated_network.h"

#include <utility>

namespace spotps::simulation {
namespace {

constexpr base::Duration kKeepaliveTimeout = 30s;

base::Buffer concatenate_buffers(const std::vector<base::Buffer>& parts) {
  std::string bytes;
  for (const base::Buffer& part : parts) bytes += part.view();
  return bytes.empty() ? base::Buffer() : base::Buffer::copy_from(bytes);
}

std::string describe_message(const pb::Message& message) {
  if (message.log_update().batches().empty()) return message.ShortDebugString();
  pb::Message summary = message;
  summary.mutable_log_update()->clear_batches();
  return fmt::format("{} batch_count: {}", summary.ShortDebugString(),
                     message.log_update().batches_size());
}

}  // namespace

net::ConnectionId SimulatedNetwork::Endpoint::connect(const std::string& address, net::PeerRole) {
  const net::ConnectionId id = network.sockets_.size() + 2;
  const auto entry = network.endpoints_by_address_.find(address);
  Endpoint* peer = entry == network.endpoints_by_address_.end() ? nullptr : entry->second;
  network.sockets_.push_back({.owner = this, .address = process.get_name(), .is_known = true});
  network.sockets_.push_back({.owner = peer,
                              .address = peer != nullptr ? peer->process.get_name() : address,
                              .is_open = peer != nullptr});
  const auto route =
      network.route_ready_times_.try_emplace(std::minmax(process.get_name(), address),
                                             network.simulator_.now() + network.first_packet_delay);
  network.sockets_.back().last_arrival_time = route.first->second;
  open_connections.insert(id);
  if (peer != nullptr) {
    peer->open_connections.insert(id ^ 1);
  } else {
    const bool is_silent = network.silent_addresses_.contains(address);
    network.simulator_.schedule(is_silent ? net::kConnectTimeout : 0s,
                                [this, id] { network.transmit(id, {.is_close = true}); });
  }
  return id;
}

void SimulatedNetwork::Endpoint::send(net::ConnectionId connection, std::string header,
                                      std::vector<base::Buffer> parts) {
  if (!process.is_alive() || !open_connections.contains(connection)) return;
  auto message = std::make_shared<pb::Message>();
  SPOTPS_CHECK(message->ParseFromString(header));
  if (network.observer) {
    network.observer({process.get_name(), network.get_socket(connection ^ 1).address, *message});
  }
  Simulator& simulator = network.simulator_;
  if (simulator.draw_boolean(network.faults.connection_reset)) {
    network.transmit(connection, {.is_close = true});
    network.transmit(connection ^ 1, {.is_close = true});
  }
  if (simulator.draw_boolean(network.faults.loss)) return;
  Segment segment{false, std::move(header), std::move(message), concatenate_buffers(parts)};
  if (simulator.draw_boolean(network.faults.duplication)) network.transmit(connection ^ 1, segment);
  network.transmit(connection ^ 1, std::move(segment));
}

void SimulatedNetwork::Endpoint::close(net::ConnectionId connection) {
  if (!process.is_alive() || !open_connections.contains(connection)) return;
  network.close_socket(connection);
  network.transmit(connection ^ 1, {.is_close = true});
}

net::MeteredTransport& SimulatedNetwork::add_process(SimulatedProcess& process, net::PeerRole role,
                                                     const std::string& address) {
  const std::string& bound_address = address.empty() ? process.get_name() : address;
  Endpoint& endpoint = endpoints_.emplace_back(*this, process, role);
  endpoints_by_address_[bound_address] = &endpoint;
  silent_addresses_.erase(bound_address);
  return endpoint;
}

void SimulatedNetwork::disconnect_process(const std::string& address, bool is_silent) {
  Endpoint* endpoint = endpoints_by_address_.extract(address).mapped();
  if (is_silent) silent_addresses_.insert(address);
  for (const net::ConnectionId id : std::exchange(endpoint->open_connections, {})) {
    close_socket(id);
    simulator_.schedule(is_silent ? kKeepaliveTimeout : 0s,
                        [this, id] { transmit(id ^ 1, {.is_close = true}); });
  }
}

std::set<std::string> SimulatedNetwork::list_names() const {
  std::set<std::string> names;
  for (const Endpoint& endpoint : endpoints_) names.insert(endpoint.process.get_name());
  return names;
}

void SimulatedNetwork::cut_link(const std::string& sender, const std::string& receiver) {
  cut_links_.emplace(sender, receiver);
}

void SimulatedNetwork::heal_link(const std::string& sender, const std::string& receiver) {
  cut_links_.erase({sender, receiver});
  deliver_held();
}

void SimulatedNetwork::heal_all_links() {
  cut_links_.clear();
  deliver_held();
}

void SimulatedNetwork::set_filter(std::function<PacketAction(const Packet&)> filter) {
  filter_ = std::move(filter);
  deliver_held();
}

void SimulatedNetwork::close_socket(net::ConnectionId id) {
  Socket& socket = get_socket(id);
  socket.is_open = false;
  socket.owner->open_connections.erase(id);
}

base::Duration SimulatedNetwork::draw_link_delay(const std::string& name, bool is_inbound,
                                                 size_t payload_bytes) {
  constexpr base::Duration kMaxRouterQueueDelay = 50ms;
  const auto entry = links.find(name);
  if (entry == links.end()) return 0s;
  Link& link = entry->second;
  if (is_inbound) link.received_bytes += payload_bytes;
  base::TimePoint& idle_time = is_inbound ? link.inbound_idle_time : link.outbound_idle_time;
  if (std::isinf(link.bytes_per_second)) idle_time = {};
  idle_time = std::max(idle_time, simulator_.now()) +
              base::from_seconds(payload_bytes / link.bytes_per_second);
  // The rest of the backlog is in the buffers of other connections.
  base::Duration delay = idle_time - simulator_.now();
  if (payload_bytes == 0) delay = std::min(delay, kMaxRouterQueueDelay);
  delay += link.delay;
  for (base::Duration timeout = 200ms; timeout < 10s && simulator_.draw_boolean(link.packet_loss);
       timeout *= 2) {
    delay += timeout;
  }
  return delay;
}

void SimulatedNetwork::transmit(net::ConnectionId receiver_id, Segment segment) {
  Socket& socket = get_socket(receiver_id);
  base::Duration delay = simulator_.draw_boolean(faults.long_delay)
                             ? simulator_.draw_duration(5ms, 3s)
                             : simulator_.draw_duration(50us, 1ms);
  delay += draw_link_delay(get_socket(receiver_id ^ 1).address, /*is_inbound=*/false,
                           segment.payload.size());
  delay += draw_link_delay(socket.address, /*is_inbound=*/true, segment.payload.size());
  if (!segment.is_close && simulator_.draw_boolean(faults.reordering)) {
    delay += simulator_.draw_duration(1ms, 1s);
  } else {
    socket.last_arrival_time = std::max(socket.last_arrival_time, simulator_.now() + delay);
    delay = socket.last_arrival_time - simulator_.now();
  }
  simulator_.schedule(delay, [this, receiver_id, segment = std::move(segment)]() mutable {
    get_socket(receiver_id).arrived.push_back(std::move(segment));
    deliver_arrived(receiver_id);
  });
}

void SimulatedNetwork::deliver_arrived(net::ConnectionId id) {
  Socket& socket = get_socket(id);
  const std::string& sender = get_socket(id ^ 1).address;
  while (!socket.arrived.empty()) {
    PacketAction action = PacketAction::kDeliver;
    if (!cut_links_.empty() && cut_links_.contains({sender, socket.address})) {
      action = PacketAction::kHold;
    } else if (filter_ && socket.is_open && !socket.arrived.front().is_close) {
      action = filter_({sender, socket.address, *socket.arrived.front().message});
    }
    if (action == PacketAction::kHold) {
      sockets_with_held_segments_.insert(id);
      return;
    }
    Segment segment = std::move(socket.arrived.front());
    socket.arrived.pop_front();
    if (action == PacketAction::kDrop) continue;
    if (socket.is_open) {
      socket.owner->process.dispatch(
          [this, id, segment = std::move(segment)] { deliver_segment(id, segment); });
    } else if (!segment.is_close && !silent_addresses_.contains(socket.address)) {
      transmit(id ^ 1, {.is_close = true});
    }
  }
}

void SimulatedNetwork::deliver_segment(net::ConnectionId id, const Segment& segment) {
  Socket& socket = get_socket(id);
  const Socket& peer = get_socket(id ^ 1);
  if (!socket.is_open) return;
  if (simulator_.is_tracing) {
    simulator_.trace(fmt::format("{} -> {} #{}: {}", peer.address, socket.address, id / 2,
                                 segment.is_close ? "close" : describe_message(*segment.message)));
  }
  if (segment.is_close) {
    close_socket(id);
    if (socket.is_known)
      socket.owner->handler->handle_close(id, {ErrorCode::kUnavailable, "reset"});
    return;
  }
  socket.is_known = true;
  if (!segment.payload.empty()) {
    transferred_bytes_[socket.address] += segment.payload.size();
    transferred_bytes_[peer.address] += segment.payload.size();
  }
  socket.owner->handler->handle_frame(id, peer.owner->role, {segment.header, segment.payload});
}

void SimulatedNetwork::deliver_held() {
  for (const net::ConnectionId id : std::exchange(sockets_with_held_segments_, {})) {
    simulator_.schedule(simulator_.draw_duration(50us, 20ms), [this, id] { deliver_arrived(id); });
  }
}

}  // namespace spotps::simulation
