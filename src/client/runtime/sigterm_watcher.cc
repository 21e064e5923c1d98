#include "client/runtime/sigterm_watcher.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <mutex>

namespace spotps::client {
namespace {

// A signal disposition belongs to the process, so this state does too.
struct SignalState {
  std::mutex mutex;
  std::atomic<int> watcher_count = 0;
  // Never read, so it stays readable for every watcher once the handler has written to it.
  int event_descriptor = -1;
  pid_t process_id = 0;
  struct sigaction previous_action = {};
  std::atomic<bool> is_received = false;
};

SignalState signal_state;

void handle_sigterm(int signal_number, siginfo_t* information, void* context);

bool is_handler_installed() {
  struct sigaction action = {};
  sigaction(SIGTERM, nullptr, &action);
  return action.sa_sigaction == handle_sigterm;
}

void handle_sigterm(int signal_number, siginfo_t* information, void* context) {
  const int saved_errno = errno;
  const struct sigaction& previous_action = signal_state.previous_action;
  const bool has_no_worker = getpid() != signal_state.process_id ||
                             (signal_state.watcher_count == 0 && !signal_state.is_received);
  if (has_no_worker && is_handler_installed()) {
    // A forked child inherits the handler, and a program may reinstall one that it has saved.
    sigaction(SIGTERM, &previous_action, nullptr);
    raise(SIGTERM);
  } else {
    if (!has_no_worker) {
      signal_state.is_received = true;
      eventfd_write(signal_state.event_descriptor, 1);
    }
    if ((previous_action.sa_flags & SA_SIGINFO) != 0) {
      previous_action.sa_sigaction(signal_number, information, context);
    } else if (previous_action.sa_handler != SIG_DFL && previous_action.sa_handler != SIG_IGN) {
      previous_action.sa_handler(signal_number);
    }
  }
  errno = saved_errno;
}

// Returns a new descriptor that becomes readable at SIGTERM.
Result<int> install_handler() {
  const std::lock_guard lock(signal_state.mutex);
  if (signal_state.process_id != getpid()) {
    signal_state.event_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    if (signal_state.event_descriptor < 0) return make_errno_error("create", "an eventfd");
    signal_state.watcher_count = 0;
    signal_state.is_received = false;
    signal_state.process_id = getpid();
  }
  const int descriptor = fcntl(signal_state.event_descriptor, F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) return make_errno_error("duplicate", "an eventfd");
  if (signal_state.watcher_count++ == 0 && !signal_state.is_received && !is_handler_installed()) {
    struct sigaction action = {};
    action.sa_sigaction = handle_sigterm;
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    sigaction(SIGTERM, &action, &signal_state.previous_action);
  }
  return descriptor;
}

class DescriptorWatcher final : public SigtermWatcher {
 public:
  DescriptorWatcher(net::EventLoop& loop, int descriptor, std::function<void()> handler)
      : descriptor_(loop.get_io_context(), descriptor) {
    descriptor_.async_wait(asio::posix::stream_descriptor::wait_read,
                           [handler = std::move(handler)](const std::error_code& error) {
                             if (!error) handler();
                           });
  }

  ~DescriptorWatcher() override {
    const std::lock_guard lock(signal_state.mutex);
    if (--signal_state.watcher_count == 0 && !signal_state.is_received && is_handler_installed()) {
      sigaction(SIGTERM, &signal_state.previous_action, nullptr);
    }
  }

 private:
  asio::posix::stream_descriptor descriptor_;
};

}  // namespace

Result<std::unique_ptr<SigtermWatcher>> SigtermWatcher::create(net::EventLoop& loop,
                                                               std::function<void()> handler) {
  ASSIGN_OR_RETURN(const int descriptor, install_handler());
  return std::make_unique<DescriptorWatcher>(loop, descriptor, std::move(handler));
}

}  // namespace spotps::client
