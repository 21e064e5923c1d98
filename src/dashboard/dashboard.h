#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "client/operator_client.h"

namespace spotps::dashboard {

// The read-only web page (/), its data (/status.json, /history.json) and the Prometheus metrics
// (/metrics). It polls the active coordinator as an operator does, on its own threads, so it works
// in a standby too. Destruction stops it.
class Dashboard {
 public:
  // Serves on listen_address ("host:port"; port 0 selects a free one). With
  // cluster.credentials_directory it requires mutual TLS and an operator's certificate; without,
  // it requires a loopback address.
  static Result<std::unique_ptr<Dashboard>> start(const std::string& listen_address,
                                                  const client::ClusterAccess& cluster);
  virtual ~Dashboard() = default;

  // For example "http://127.0.0.1:8080/".
  virtual const std::string& get_url() const = 0;

  // Call when the job has ended, before the coordinators stop. If a page is open, blocks for long
  // enough that it receives the outcome.
  virtual void wait_for_open_pages() const = 0;
};

}  // namespace spotps::dashboard
