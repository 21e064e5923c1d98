#include "simulation/membership/simulated_host.h"

#include "etcd/member_addresses.h"
#include "etcd/supervisor/log_inspection.h"
#include "etcd/supervisor/member_directories.h"
#include "etcd/supervisor/membership_state.h"
#include "rpc/timing.h"

namespace spotps::simulation {
namespace {

class FunctionChannel final : public etcd::GrpcChannel {
 public:
  // Takes the method without its package, the serialized request and the timeout.
  using Function = std::function<Result<std::string>(std::string, std::string, base::Duration)>;

  explicit FunctionChannel(Function function) : function_(std::move(function)) {}

  Status call(const std::string& method, const google::protobuf::MessageLite& request,
              google::protobuf::MessageLite& response, base::Duration timeout) override {
    RETURN_IF_ERROR(error_);
    const Result<std::string> reply =
        function_(method.substr(method.find('.') + 1), request.SerializeAsString(), timeout);
    if (reply.ok()) SPOTPS_CHECK(response.ParseFromString(*reply));
    if (reply.status().code() != ErrorCode::kFailedPrecondition) error_ = reply.status();
    return reply.status();
  }

 private:
  Function function_;
  Status error_;
};

etcd::EtcdClient make_client(FunctionChannel::Function function) {
  return {std::make_unique<FunctionChannel>(std::move(function)), rpc::kNodeTimeout};
}

std::vector<std::string> make_peer_urls(std::vector<std::string> addresses) {
  for (std::string& address : addresses) address = etcd::make_peer_url({}, address);
  return addresses;
}

Status make_refusal() { return {ErrorCode::kUnavailable, "connection refused"}; }

}  // namespace

MembershipEnvironment::MembershipEnvironment(uint64_t seed)
    : simulator(seed), raft(simulator, network, make_peer_urls(addresses)) {
  for (int machine = 0; machine < kMachineCount; ++machine) {
    disks.emplace_back(simulator, UINT64_MAX);
    etcd_series[machine] = simulator.draw_boolean(0.2) ? 3004 : 3005;
  }
}

int MembershipEnvironment::find_machine(const std::string& address) const {
  return static_cast<int>(std::ranges::find(addresses, address) - addresses.begin());
}

SimulatedHost::SimulatedHost(MembershipEnvironment& environment, int machine,
                             std::function<void()> function)
    : environment_(environment),
      simulator_(environment.simulator),
      machine_(machine),
      fiber_(simulator_, std::move(function)) {}

void SimulatedHost::kill() {
  is_killed_ = true;
  stop_member();
  fiber_.wake();
}

void SimulatedHost::join() {
  while (!fiber_.has_returned()) fiber_.resume();
}

Status SimulatedHost::wait_until(base::TimePoint deadline, const std::function<bool()>& is_done) {
  while (!is_killed_ && !is_done() && now() < deadline) fiber_.wait(deadline - now());
  while (!is_killed_ && environment_.network.get_remaining_pause(machine_) > 0s)
    fiber_.wait(environment_.network.get_remaining_pause(machine_));
  return is_killed_ ? Status(ErrorCode::kAborted, "the coordinator was killed") : Status();
}

Status SimulatedHost::sleep_for(base::Duration duration) {
  return wait_until(now() + duration, [] { return false; });
}

base::FileSystem& SimulatedHost::get_file_system() {
  return is_killed_ ? disk_after_kill_ : environment_.disks[machine_];
}

Result<std::string> SimulatedHost::call_machine(
    int target, base::Duration timeout, std::function<void(EtcdService::ReplyCallback)> serve) {
  RETURN_IF_ERROR(sleep_for(0s));
  const auto result = std::make_shared<std::optional<Result<std::string>>>();
  const auto send_reply = [this, target, result](Result<std::string> reply) {
    environment_.network.send(target, machine_, [this, result, reply = std::move(reply)] {
      *result = reply;
      fiber_.wake();
    });
  };
  environment_.network.send(machine_, target,
                            [serve = std::move(serve), send_reply] { serve(send_reply); });
  RETURN_IF_ERROR(wait_until(now() + timeout, [&result] { return result->has_value(); }));
  return result->value_or(Status(ErrorCode::kDeadlineExceeded, "no reply"));
}

Result<etcd::EtcdClient> SimulatedHost::connect_to_member(const std::string& address) {
  const int target = environment_.find_machine(address);
  const auto member = std::make_shared<RaftModel::MemberPointer>();
  RETURN_IF_ERROR(call_machine(target, rpc::kNodeTimeout, [this, target, member](auto reply) {
                    *member = environment_.raft.find_member(target);
                    reply(*member ? Result<std::string>(std::string()) : make_refusal());
                  }).status());
  return make_client([this, target, member = *member](std::string method, std::string request,
                                                      base::Duration timeout) {
    return call_machine(target, timeout, [this, member, method, request](auto reply) {
      environment_.etcd.handle_call({member, method, request, std::move(reply)});
    });
  });
}

Result<pb::MemberReport> SimulatedHost::fetch_member_report(const std::string& address,
                                                            const pb::MembershipRequest& request) {
  const int target = environment_.find_machine(address);
  const auto serve = [this, target, request](const EtcdService::ReplyCallback& reply) {
    etcd::MembershipState* state = environment_.membership_states[target];
    if (state == nullptr) return reply(make_refusal());
    const std::string report = state->answer_request(request).SerializeAsString();
    if (environment_.membership_states[target] == state) reply(report);  // Unless it has crashed.
  };
  ASSIGN_OR_RETURN(const std::string bytes, call_machine(target, rpc::kNodeTimeout, serve));
  pb::MemberReport report;
  SPOTPS_CHECK(report.ParseFromString(bytes));
  return report;
}

Result<etcd::StoredLog> SimulatedHost::read_log(const std::string& directory, bool) {
  RETURN_IF_ERROR(sleep_for(simulator_.draw_duration(20ms, 500ms)));
  const RaftModel::MemberPointer copy = environment_.raft.load_member(get_file_system(), directory);
  if (!copy) return Status(ErrorCode::kDataLoss, "etcd refuses the directory");
  if (!copy->get_state().is_voter(copy->id))
    return Status(ErrorCode::kDataLoss, std::string(etcd::kLearnerLogError));
  etcd::EtcdClient client = make_client([&copy](auto, const std::string& request, auto) {
    return EtcdService::read_range(*copy, request);
  });
  etcd::StoredLog log{.directory = directory};
  RETURN_IF_ERROR(etcd::read_served_log(client, log));
  return log;
}

// Returns the directory, after the time that a process needs to start.
Result<std::string> SimulatedHost::prepare_start() {
  ASSIGN_OR_RETURN(std::string directory,
                   etcd::create_member_directory(get_file_system(), kDataDirectory));
  RETURN_IF_ERROR(sleep_for(simulator_.draw_duration(20ms, 500ms)));
  return directory;
}

Result<etcd::StartedCluster> SimulatedHost::start_new_cluster() {
  ASSIGN_OR_RETURN(std::string directory, prepare_start());
  simulator_.trace(fmt::format("machine {} starts a new cluster in {}", machine_, directory));
  member_ = environment_.raft.start_new_cluster(machine_, get_file_system(), directory);
  return etcd::StartedCluster{std::move(directory)};
}

Result<std::string> SimulatedHost::start_joining_member(const std::vector<std::string>& peer_urls) {
  ASSIGN_OR_RETURN(std::string directory, prepare_start());
  simulator_.trace(fmt::format("machine {} joins in {}", machine_, directory));
  member_ =
      environment_.raft.start_joining_member(machine_, get_file_system(), directory, peer_urls);
  return directory;
}

Status SimulatedHost::check_member_running() {
  return member_->is_running ? Status() : Status(ErrorCode::kAborted, "etcd has exited");
}

void SimulatedHost::stop_member() {
  if (member_) member_->is_running = false;
}

}  // namespace spotps::simulation
