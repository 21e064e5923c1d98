// The extension module spotps._native. spotps/worker.py converts arguments and documents the API.

#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <mutex>

#include "base/free_memory.h"
#include "binding_support.h"
#include "client/runtime/encoded_access.h"
#include "models/workload.h"
#include "protocol/spec_version.h"
#include "protocol/window_state.h"
#include "spotps/worker.h"

namespace spotps {
namespace {

using namespace py::literals;

thread_local PyThreadState* released_thread_state = nullptr;

// Runs Python's signal handlers. An exception that one raises stays pending for raise_if_error.
Status check_signals() {
  acquire_gil();
  const bool is_interrupted = PyErr_CheckSignals() != 0;
  release_gil();
  return is_interrupted ? Status(ErrorCode::kAborted, "interrupted") : Status();
}

// Calls release the GIL, so a lock keeps Python threads that share a unit from corrupting it.
class SharedUnit {
 public:
  explicit SharedUnit(Unit unit) : unit_(std::move(unit)) {}

  template <typename Function>
  auto call(Function function) {
    return call_without_gil([&] {
      const std::lock_guard lock(mutex_);
      return std::invoke(function, unit_);
    });
  }

  // For the accessors that read no mutable state.
  const Unit& get_unit() const { return unit_; }

 private:
  std::mutex mutex_;
  Unit unit_;
};

template <typename Value>
void wait_for_pull(const PendingPull& pull, Array<Value>& values) {
  const std::span<Value> output(values.mutable_data(), values.size());
  raise_if_error(call_without_gil([&] { return pull.wait(output); }));
}

template <typename Value>
void update_rows(SharedUnit& shared, TableId table, const Array<uint64_t>& keys,
                 const Array<Value>& values) {
  raise_if_error(shared.call(
      [&](Unit& unit) { return unit.update(table, view_array(keys), view_array(values)); }));
}

void update_quantized_rows(SharedUnit& shared, TableId table, const Array<uint64_t>& keys,
                           const Array<float>& values, uint32_t bit_count) {
  raise_if_error(shared.call([&](Unit& unit) {
    return unit.update_quantized(table, view_array(keys), view_array(values), bit_count);
  }));
}

void check_update(SharedUnit& shared, TableId table, const Array<uint64_t>& keys,
                  const Array<float>& values, uint32_t bit_count) {
  raise_if_error(shared.call([&](Unit& unit) {
    return client::EncodedAccess::check_update(unit, table, view_array(keys).size(),
                                               view_array(values), bit_count);
  }));
}

std::vector<PendingPull> start_pulls(
    SharedUnit& shared,
    const std::vector<std::tuple<TableId, Array<uint64_t>, uint32_t>>& requests) {
  std::vector<TableKeys> views;
  views.reserve(requests.size());
  for (const auto& [table, keys, bit_count] : requests) {
    views.push_back({table, view_array(keys), bit_count});
  }
  return unwrap_result(shared.call([&](Unit& unit) { return unit.start_pulls(views); }));
}

void assign_rows(SharedUnit& shared, TableId table, const Array<uint64_t>& keys,
                 const Array<uint8_t>& rows, bool if_absent) {
  const auto assign = if_absent ? &Unit::assign_if_absent : &Unit::assign;
  raise_if_error(shared.call([&](Unit& unit) {
    return (unit.*assign)(table, view_array(keys), std::as_bytes(view_array(rows)));
  }));
}

template <auto kAssign>
void assign_floats(SharedUnit& shared, TableId table, const Array<uint64_t>& keys,
                   const Array<float>& values) {
  raise_if_error(shared.call(
      [&](Unit& unit) { return kAssign(unit, table, view_array(keys), view_array(values)); }));
}

// Returns nullptr, and has ended the unit, if its input cannot be read.
std::shared_ptr<Examples> read_examples(SharedUnit& shared) {
  const auto examples = shared.call(&Unit::read_examples);
  if (examples.ok()) return std::const_pointer_cast<Examples>(*examples);
  spdlog::warn("cannot read a unit's input: {}", examples.status().message());
  return nullptr;
}

pb::JobSpec parse_spec(const JobInfo& job) {
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(job.serialized_spec));
  return spec;
}

// Returns the last fields of each table's spotps.TableInfo.
std::vector<std::tuple<bool, bool, std::string>> list_table_formats(const JobInfo& job) {
  const pb::JobSpec spec = parse_spec(job);
  std::vector<std::tuple<bool, bool, std::string>> formats;
  for (const pb::TableSpec& table : spec.tables()) {
    formats.emplace_back(table.push_bit_count() != 0, table.bfloat16_wire(),
                         table.float16_storage()    ? "float16"
                         : table.bfloat16_storage() ? "bfloat16"
                                                    : "");
  }
  return formats;
}

void bind_job(py::module_& module) {
  py::class_<TableInfo>(module, "TableInfo")
      .def_readonly("name", &TableInfo::name)
      .def_property_readonly(
          "is_integer",
          [](const TableInfo& table) { return table.value_type == ValueType::kInt64; })
      .def_readonly("dimension", &TableInfo::dimension)
      .def_readonly("update_dimension", &TableInfo::update_dimension)
      .def_readonly("stored_row_bytes", &TableInfo::stored_row_bytes)
      .def_readonly("optimizer", &TableInfo::optimizer)
      .def_readonly("initial_row_count", &TableInfo::initial_row_count)
      .def_readonly("expiry_run_count", &TableInfo::expiry_run_count);
  py::class_<JobInfo>(module, "JobInfo")
      .def_readonly("job_id", &JobInfo::job_id)
      .def_readonly("partition_count", &JobInfo::partition_count)
      .def_readonly("clock_count", &JobInfo::clock_count)
      .def_readonly("staleness_bound", &JobInfo::staleness_bound)
      .def_readonly("seed", &JobInfo::seed)
      .def_readonly("validation_clock_count", &JobInfo::validation_clock_count)
      .def_property_readonly(
          "field_count",
          [](const JobInfo& job) {
            return unwrap_result(models::parse_workload(job.workload)).model().field_count();
          })
      .def_property_readonly("quantizes_by_default",
                             [](const JobInfo& job) {
                               return parse_spec(job).rule_version() >=
                                      protocol::kFirstQuantizedRuleVersion;
                             })
      .def_property_readonly("adam_equals_adamw",
                             [](const JobInfo& job) {
                               return parse_spec(job).rule_version() >=
                                      protocol::kFirstAdamwRuleVersion;
                             })
      .def("list_table_formats", &list_table_formats)
      .def("list_field_names",
           [](const JobInfo& job) { return decode_names(unwrap_result(list_field_names(job))); })
      .def_readonly("tables", &JobInfo::tables);
}

void bind_requests(py::module_& module) {
  py::class_<PendingPull>(module, "PendingPull")
      .def("is_ready", &PendingPull::is_ready)
      .def("wait", &wait_for_pull<float>, "values"_a.noconvert())
      .def("wait", &wait_for_pull<int64_t>, "values"_a.noconvert());
  py::class_<PendingPush>(module, "PendingPush")
      .def("is_ready", [](const PendingPush& push) { return push.poll().has_value(); })
      .def("wait", [](const PendingPush& push) -> std::optional<bool> {
        const PushOutcome outcome = unwrap_result(call_without_gil([&] { return push.wait(); }));
        if (outcome == PushOutcome::kUnknown) return std::nullopt;
        return outcome == PushOutcome::kSaved;
      });
}

void bind_unit(py::module_& module) {
  py::class_<SharedUnit>(module, "Unit")
      .def("get_partition", [](SharedUnit& shared) { return shared.get_unit().get_partition(); })
      .def("get_run_length", [](SharedUnit& shared) { return shared.get_unit().get_run_length(); })
      .def("get_clock", [](SharedUnit& shared) { return shared.get_unit().get_clock(); })
      .def("get_attempt_id", [](SharedUnit& shared) { return shared.get_unit().get_attempt_id(); })
      .def("is_revoked", [](SharedUnit& shared) { return shared.get_unit().is_revoked(); })
      .def("has_ended", [](SharedUnit& shared) { return shared.call(&Unit::has_ended); })
      .def("is_validation", [](SharedUnit& shared) { return shared.get_unit().is_validation(); })
      .def("reads_init_model",
           [](SharedUnit& shared) { return shared.get_unit().reads_init_model(); })
      .def("read_examples", &read_examples)
      .def("start_pulls", &start_pulls)
      .def("assign", &assign_rows)
      .def("assign_values", &assign_floats<client::EncodedAccess::assign_values>)
      .def("renew_rows", &assign_floats<client::EncodedAccess::renew_rows>)
      .def("initialize_rows", &assign_floats<client::EncodedAccess::initialize_rows>)
      .def(
          "require_observed_commits",
          [](SharedUnit& shared) { shared.call(&client::EncodedAccess::require_observed_commits); })
      .def("update", &update_rows<float>, "table"_a, "keys"_a, "values"_a.noconvert())
      .def("update", &update_rows<int64_t>, "table"_a, "keys"_a, "values"_a.noconvert())
      .def("update_quantized", &update_quantized_rows)
      .def("check_update", &check_update)
      .def("set_metrics",
           [](SharedUnit& shared, uint64_t example_count, std::optional<double> loss_sum,
              double label_sum) {
             raise_if_error(shared.call([&](Unit& unit) {
               return unit.set_metrics({.example_count = example_count,
                                        .loss_sum = loss_sum.value_or(0),
                                        .label_sum = label_sum,
                                        .has_loss = loss_sum.has_value()});
             }));
           })
      .def("set_loss",
           [](SharedUnit& shared, double loss_sum) {
             raise_if_error(shared.call([&](Unit& unit) { return unit.set_loss(loss_sum); }));
           })
      .def("set_predictions",
           [](SharedUnit& shared, const py::array_t<float, py::array::c_style>& probabilities) {
             const std::span<const float> values(probabilities.data(), probabilities.size());
             raise_if_error(shared.call([&](Unit& unit) { return unit.set_predictions(values); }));
           })
      .def("start_push",
           [](SharedUnit& shared) { return unwrap_result(shared.call(&Unit::start_push)); })
      .def("fail",
           [](SharedUnit& shared, const std::string& reason, bool is_permanent) {
             shared.call([&](Unit& unit) { unit.fail(reason, is_permanent); });
           })
      .def("fail_as_invalid",
           [](SharedUnit& shared, const std::string& reason) {
             shared.call(
                 [&](Unit& unit) { unit.fail(Status(ErrorCode::kInvalidArgument, reason)); });
           })
      .def("release", [](SharedUnit& shared) { shared.call(&Unit::release); });
}

// A framework frees the activations of each run, and would fault their pages in again for the next.
void retain_freed_memory() {
  constexpr std::array kSettings = {"GLIBC_TUNABLES", "MALLOC_MMAP_THRESHOLD_",
                                    "MALLOC_TRIM_THRESHOLD_"};
  if (base::has_address_space_limit() || std::ranges::any_of(kSettings, std::getenv)) return;
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 512 << 20);
}

Worker connect_worker(std::string coordinators, std::string credentials_directory, std::string name,
                      uint32_t pipeline_depth, bool drain_on_sigterm, std::string spot_notice,
                      std::string spot_notice_address, uint64_t coordinator_timeout_ms,
                      uint64_t input_memory_mib, bool accepts_runs) {
  WorkerOptions options{.coordinators = std::move(coordinators),
                        .credentials_directory = std::move(credentials_directory),
                        .name = std::move(name),
                        .pipeline_depth = pipeline_depth,
                        .max_run_length = accepts_runs ? UINT32_MAX : 1,
                        .drain_on_sigterm = drain_on_sigterm,
                        .spot_notice = std::move(spot_notice),
                        .spot_notice_address = std::move(spot_notice_address),
                        .coordinator_timeout = std::chrono::milliseconds(coordinator_timeout_ms),
                        .check_interrupt = check_signals,
                        .input_memory_bytes = input_memory_mib << 20};
  Worker worker =
      unwrap_result(call_without_gil([&] { return Worker::connect(std::move(options)); }));
  if (accepts_runs && parse_spec(worker.get_job()).scheduling().max_run_length() > 1)
    retain_freed_memory();
  return worker;
}

std::unique_ptr<SharedUnit> take_unit(Worker& worker, bool is_blocking) {
  std::optional<Unit> unit =
      call_without_gil([&] { return is_blocking ? worker.next_unit() : worker.try_next_unit(); });
  raise_if_error({});
  return unit ? std::make_unique<SharedUnit>(*std::move(unit)) : nullptr;
}

void bind_worker(py::module_& module) {
  py::class_<Worker>(module, "Worker")
      .def(py::init(&connect_worker))
      .def("get_job", &Worker::get_job, py::return_value_policy::copy)
      .def("take_unit", &take_unit)
      .def("drain", &Worker::drain)
      .def("finish", [](Worker& worker) {
        raise_if_error(call_without_gil([&] { return worker.finish(); }));
      });
}

}  // namespace

void release_gil() { released_thread_state = PyEval_SaveThread(); }

void acquire_gil() {
  try {
    PyEval_RestoreThread(released_thread_state);
  } catch (...) {
    // The interpreter is exiting, and has called pthread_exit. Unwinding would run destructors that
    // need the GIL, so the thread sleeps until the process ends.
    while (true) pause();
  }
}

void raise_if_error(const Status& status) {
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  if (status.ok()) return;
  py::object type = py::module_::import("spotps.errors")
                        .attr(status.code() == ErrorCode::kAborted ? "JobEnded" : "Error");
  if (status.code() == ErrorCode::kInvalidArgument) {
    type = py::reinterpret_borrow<py::object>(PyExc_ValueError);
  }
  const py::object message = py::bytes(status.message()).attr("decode")("utf-8", "replace");
  PyErr_SetObject(type.ptr(), message.ptr());
  throw py::error_already_set();
}

PYBIND11_MODULE(_native, module) {
  // The default logger writes to standard output, which belongs to the user's program.
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "spotps", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  module.attr("version") = SPOTPS_VERSION;
  module.attr("max_row_matrix_count") = protocol::kMaxRowMatrixCount;
  bind_job(module);
  bind_requests(module);
  bind_examples(module);
  bind_unit(module);
  bind_predictor(module);
  bind_worker(module);
  bind_model_files(module);
  bind_dcn_model(module);
  bind_segments(module);
}

}  // namespace spotps
