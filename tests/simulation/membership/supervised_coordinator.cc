#include "simulation/membership/supervised_coordinator.h"

#include "etcd/durable_client.h"

namespace spotps::simulation {
namespace {

constexpr const char* kTailKey = "tail";

etcd::MemberOptions make_options(const MembershipEnvironment& environment,
                                 const WriteChecker& checker, int machine) {
  return {.address = environment.addresses[machine],
          .coordinator_addresses = environment.addresses,
          .data_directory = SimulatedHost::kDataDirectory,
          .verify_log = [&checker](const std::vector<etcd::KeyValue>& entries) {
            return checker.count_writes(entries.empty() ? "" : entries[0].value);
          }};
}

}  // namespace

SupervisedCoordinator::SupervisedCoordinator(MembershipEnvironment& environment,
                                             WriteChecker& checker, int machine,
                                             std::function<void()> on_failure)
    : environment_(environment),
      checker_(checker),
      machine_(machine),
      options_(make_options(environment, checker, machine)),
      supervisor_host_(environment, machine,
                       [this, on_failure = std::move(on_failure)] {
                         if (!run_supervisor().ok() && is_running()) on_failure();
                       }),
      writer_host_(environment, machine, [this] {
        Simulator& simulator = environment_.simulator;
        while (writer_host_.sleep_for(simulator.draw_duration(20ms, 1s)).ok()) {
          const size_t target = simulator.draw_integer(0, kMachineCount - 1);
          static_cast<void>(write_until_error(environment_.addresses[target]));
        }
      }) {}

SupervisedCoordinator::~SupervisedCoordinator() {
  kill();
  supervisor_host_.join();
  writer_host_.join();
}

void SupervisedCoordinator::kill() {
  if (!is_running()) return;
  environment_.membership_states[machine_] = nullptr;
  supervisor_host_.kill();
  writer_host_.kill();
}

bool SupervisedCoordinator::is_voting() {
  return is_running() && supervisor_.is_member_voting() &&
         supervisor_.get_membership_state().answer_request({}).has_leader();
}

Status SupervisedCoordinator::run_supervisor() {
  RETURN_IF_ERROR(supervisor_.load_stored_state());
  if (!is_running()) return {};
  environment_.membership_states[machine_] = &supervisor_.get_membership_state();
  return supervisor_.run();
}

Status SupervisedCoordinator::write_until_error(const std::string& address) {
  ASSIGN_OR_RETURN(etcd::EtcdClient connection, writer_host_.connect_to_member(address));
  const etcd::EtcdStoreOptions store_options{
      .supervised_member_count = kMachineCount,
      .check_identity =
          std::bind_front(&etcd::MemberIdentity::check_store_records, &supervisor_.get_identity())};
  RETURN_IF_ERROR(etcd::check_membership(store_options, connection, address, /*is_initial=*/false));
  connection.set_timeout(4s);
  etcd::DurableClient client(std::move(connection), kMachineCount);
  Simulator& simulator = environment_.simulator;
  for (std::string tail;;) {
    const std::string value = checker_.add_write(tail);
    const bool is_provisional = simulator.draw_boolean(0.5);
    ASSIGN_OR_RETURN(
        const auto response,
        client.execute_transaction(
            etcd::encode_transaction({.condition = {kTailKey, tail}, .puts = {{kTailKey, value}}}),
            is_provisional));
    if (response.succeeded()) {
      // A provisional write confirms the previous one.
      checker_.acknowledge(is_provisional ? tail : value);
      tail = value;
    } else {
      const auto& entries = response.responses(0).range().entries();
      tail = entries.empty() ? "" : entries[0].value();
      checker_.acknowledge(tail);
    }
    RETURN_IF_ERROR(writer_host_.sleep_for(simulator.draw_duration(1ms, 3s)));
  }
}

}  // namespace spotps::simulation
