#pragma once

#include <functional>
#include <memory>

#include "base/background_threads.h"
#include "models/store/load_units.h"
#include "spotps/worker.h"

namespace spotps::models {

// Returns the table of spec that the rows of a warm-start model's table can start.
Result<TableId> find_continued_table(const pb::JobSpec& spec, const pb::TableSpec& previous_table);

// Runs the load units that a worker is granted, on threads of its own. After an error it returns
// its units to the coordinator and takes no more, so that another process loads them.
class ModelLoader {
 public:
  // on_failure gets the first error, on any thread.
  ModelLoader(std::shared_ptr<client::WorkerRuntime> runtime, pb::JobSpec spec, LoadUnits units,
              std::function<void(const Status&)> on_failure);
  ModelLoader(const ModelLoader&) = delete;
  ModelLoader& operator=(const ModelLoader&) = delete;
  ~ModelLoader();

 private:
  void run_attempt(uint64_t attempt_id, size_t unit_index);
  Result<std::vector<base::Buffer>> encode_block(RecordBlock block) const;

  const std::shared_ptr<client::WorkerRuntime> runtime_;
  const pb::JobSpec spec_;
  const LoadUnits units_;
  const std::function<void(const Status&)> on_failure_;
  std::once_flag failure_flag_;
  base::BackgroundThreads threads_;
};

// Opens the job's warm-start model in the background and, if this machine can read it, runs a
// ModelLoader until the returned object is destroyed. Returns null if workers load no model.
std::shared_ptr<void> start_worker_loader(std::shared_ptr<client::WorkerRuntime> runtime);

// Multiplies a row's contribution to a prediction by scale. values has its float32 weight and
// factors.
void scale_prediction(float scale, std::span<std::byte> values);

}  // namespace spotps::models
