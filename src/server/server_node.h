#pragma once

#include <functional>
#include <memory>

#include "base/executor.h"
#include "base/file_system.h"
#include "net/transport.h"
#include "server/server_options.h"

namespace spotps::server {

// A parameter server: hosts shard replicas, stages updates and applies the commit log.
class ServerNode {
 public:
  // on_exit is called once, on the executor, with the error that stopped the node. The node is
  // inert afterwards. It outlives its jobs.
  ServerNode(ServerOptions options, base::Executor& executor, net::Transport& transport,
             base::FileSystem& file_system, std::function<void(Status)> on_exit);
  ~ServerNode();

  // Becomes the transport's handler and connects to the coordinators.
  void start();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace spotps::server
