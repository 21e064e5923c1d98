#include "etcd/host/supervisor_thread.h"

namespace spotps::etcd {

Result<std::unique_ptr<SupervisorThread>> SupervisorThread::start(
    MemberOptions options, net::EventLoop& loop, const std::string& credentials_directory,
    std::function<void(Status)> on_failure) {
  std::unique_ptr<SupervisorThread> self(
      new SupervisorThread(std::move(options), credentials_directory));
  RETURN_IF_ERROR(self->supervisor_.load_stored_state());
  ASSIGN_OR_RETURN(self->service_,
                   MembershipService::start(loop, credentials_directory, self->options_,
                                            self->supervisor_.get_membership_state()));
  self->thread_ =
      std::jthread([&supervisor = self->supervisor_, on_failure = std::move(on_failure)] {
        if (const Status status = supervisor.run(); !status.ok()) on_failure(status);
      });
  return self;
}

}  // namespace spotps::etcd
