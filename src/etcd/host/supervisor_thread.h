#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "etcd/host/membership_service.h"
#include "etcd/host/posix_host.h"
#include "etcd/supervisor/member_supervisor.h"

namespace spotps::etcd {

// Runs a MemberSupervisor on a thread of its own, and answers its peers on an event loop.
class SupervisorThread {
 public:
  // on_failure is called on the supervisor's thread if etcd cannot be started. Stop loop before
  // destroying the result.
  static Result<std::unique_ptr<SupervisorThread>> start(MemberOptions options,
                                                         net::EventLoop& loop,
                                                         const std::string& credentials_directory,
                                                         std::function<void(Status)> on_failure);
  ~SupervisorThread() { host_.request_stop(); }

  const MemberSupervisor& get_supervisor() const { return supervisor_; }

 private:
  SupervisorThread(MemberOptions options, const std::string& credentials_directory)
      : options_(std::move(options)), host_(options_, credentials_directory) {}

  const MemberOptions options_;
  PosixHost host_;
  MemberSupervisor supervisor_{options_, host_};
  std::unique_ptr<MembershipService> service_;
  std::jthread thread_;
};

}  // namespace spotps::etcd
