#pragma once

#include <cmath>
#include <map>
#include <set>

#include "protocol/messaging.h"
#include "simulation/simulated_process.h"

namespace spotps::simulation {

// A frame in transit. Senders and receivers are process names.
struct Packet {
  const std::string& sender;
  const std::string& receiver;
  const pb::Message& message;
};

// kHold also delays the later frames of the same connection and direction, as TCP does.
enum class PacketAction { kDeliver, kDrop, kHold };

// Probabilities for each frame. Loss, duplication and reordering go beyond what TCP can do.
struct NetworkFaults {
  double loss = 0;
  double duplication = 0;
  double reordering = 0;
  double long_delay = 0;
  double connection_reset = 0;
};

// The link of one process, as TCP presents it: a lost packet delays its connection.
struct Link {
  double bytes_per_second = INFINITY;  // Of payloads, in each direction.
  double packet_loss = 0;
  base::Duration delay{};  // In each direction.
  uint64_t received_bytes = 0;
  base::TimePoint inbound_idle_time;
  base::TimePoint outbound_idle_time;
};

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  // Gives process the address, by default its name, until disconnect_process.
  net::MeteredTransport& add_process(SimulatedProcess& process, net::PeerRole role,
                                     const std::string& address = "");

  // Closes the connections of a dead process. If is_silent, its peers learn that only from the
  // keepalive timeout, or when they send to a successor at the same address.
  void disconnect_process(const std::string& address, bool is_silent);

  // Returns the bytes of the delivered payloads that the named process has sent or received.
  uint64_t count_transferred_bytes(const std::string& name) { return transferred_bytes_[name]; }

  // Of every process that has ever been added.
  std::set<std::string> list_names() const;

  // Holds what sender sends to receiver, until heal_link or heal_all_links.
  void cut_link(const std::string& sender, const std::string& receiver);
  void heal_link(const std::string& sender, const std::string& receiver);
  void heal_all_links();

  // Classifies each frame on arrival. Replacing the filter reconsiders the held frames.
  void set_filter(std::function<PacketAction(const Packet&)> filter);

  // Sees every frame as it is sent.
  std::function<void(const Packet&)> observer;
  NetworkFaults faults;
  // Holds the traffic between two hosts for this long after their first connection attempt.
  base::Duration first_packet_delay{};
  std::map<std::string, Link> links;  // By process name. The others have no limits.

 private:
  struct Endpoint;
  struct Segment {
    bool is_close = false;
    std::string header;
    std::shared_ptr<const pb::Message> message;
    base::Buffer payload;
  };
  // One end of a connection. The ends of a connection have the IDs 2n and 2n + 1.
  struct Socket {
    Endpoint* owner = nullptr;  // Null if no process had the address.
    std::string address;        // The name of the owner, if there is one.
    bool is_open = true;
    bool is_known = false;  // To the owner's handler.
    base::TimePoint last_arrival_time;
    std::deque<Segment> arrived;
  };
  struct Endpoint final : net::MeteredTransport {
    Endpoint(SimulatedNetwork& network, SimulatedProcess& process, net::PeerRole role)
        : network(network), process(process), role(role) {}

    void set_handler(net::TransportHandler* new_handler) override { handler = new_handler; }
    net::ConnectionId connect(const std::string& address, net::PeerRole expected_role) override;
    void send(net::ConnectionId connection, std::string header,
              std::vector<base::Buffer> parts) override;
    void close(net::ConnectionId connection) override;
    size_t get_queued_bytes(net::ConnectionId) const override { return 0; }

    SimulatedNetwork& network;
    SimulatedProcess& process;
    net::PeerRole role;
    net::TransportHandler* handler = nullptr;
    std::set<net::ConnectionId> open_connections;
  };

  Socket& get_socket(net::ConnectionId id) { return sockets_[id - 2]; }
  void close_socket(net::ConnectionId id);
  base::Duration draw_link_delay(const std::string& name, bool is_inbound, size_t payload_bytes);
  void transmit(net::ConnectionId receiver_id, Segment segment);
  void deliver_arrived(net::ConnectionId id);
  void deliver_segment(net::ConnectionId id, const Segment& segment);
  void deliver_held();

  Simulator& simulator_;
  std::deque<Endpoint> endpoints_;
  std::map<std::string, Endpoint*> endpoints_by_address_;
  std::set<std::string> silent_addresses_;
  std::map<std::string, uint64_t> transferred_bytes_;
  std::deque<Socket> sockets_;
  std::set<net::ConnectionId> sockets_with_held_segments_;
  std::set<std::pair<std::string, std::string>> cut_links_;
  std::map<std::pair<std::string, std::string>, base::TimePoint> route_ready_times_;
  std::function<PacketAction(const Packet&)> filter_;
};

}  // namespace spotps::simulation
