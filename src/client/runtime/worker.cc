#include "spotps/worker.h"

#include <utility>

#include "client/runtime/unit_state.h"

namespace spotps {

Worker::Worker(std::shared_ptr<client::WorkerRuntime> runtime) : runtime_(std::move(runtime)) {}

Worker::Worker(Worker&& other) noexcept = default;

Worker& Worker::operator=(Worker&& other) noexcept {
  Worker previous(std::exchange(runtime_, std::move(other.runtime_)));
  previous.input_ = std::exchange(input_, std::move(other.input_));
  previous.loader_ = std::exchange(loader_, std::move(other.loader_));
  return *this;
}

Worker::~Worker() {
  if (!runtime_) return;
  if (runtime_->is_inherited()) {
    client::leak_object(std::move(loader_));
    client::leak_object(std::move(input_));
    return;
  }
  runtime_->stop();
  loader_.reset();
  input_.reset();
  // Units and handles may keep the runtime for much longer.
  runtime_->stop_watchers();
}

const JobInfo& Worker::get_job() const { return runtime_->get_layout().info; }

Result<TableId> Worker::find_table(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const TableInfo& table : get_job().tables) {
    if (table.name == name) return static_cast<TableId>(names.size());
    names.push_back(table.name);
  }
  return make_error(ErrorCode::kNotFound, "table is \"{}\"; expected one of: {}", name,
                    fmt::join(names, ", "));
}

std::optional<Unit> Worker::next_unit() { return take_unit(/*is_blocking=*/true); }

std::optional<Unit> Worker::try_next_unit() { return take_unit(/*is_blocking=*/false); }

void Worker::drain() { runtime_->drain(); }

Status Worker::finish() { return runtime_->finish(); }

std::optional<Unit> Worker::take_unit(bool is_blocking) {
  std::shared_ptr<client::OpenAttempt> attempt = runtime_->take_attempt(is_blocking);
  if (!attempt) return std::nullopt;
  return Unit(std::make_unique<client::UnitState>(runtime_, std::move(attempt)));
}

}  // namespace spotps
