#include "models/model_loader.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/step_timer.h"
#include "client/runtime/worker_runtime.h"
#include "client/update_batch.h"
#include "models/workload.h"
#include "table/part_format.h"

namespace spotps::models {
namespace {

// After this long without progress, a worker leaves the warm start to other processes.
constexpr std::chrono::seconds kWorkerRetryTimeout(20);

class WorkerLoader {
 public:
  WorkerLoader(std::shared_ptr<client::WorkerRuntime> runtime, pb::JobSpec spec)
      : thread_([this, runtime = std::move(runtime),
                 spec = std::move(spec)](const std::stop_token& stop_token) {
          Result<LoadUnits> units = LoadUnits::open_for_load(get_load_location(spec), spec,
                                                             {kWorkerRetryTimeout, stop_token});
          if (!units.ok()) return log_failure(units.status());
          loader_.emplace(runtime, spec, *std::move(units), log_failure);
        }) {}

 private:
  static void log_failure(const Status& error) {
    if (error.code() == ErrorCode::kAborted) return;
    spdlog::warn("this worker does not load the initial rows: {}", error.message());
  }

  std::optional<ModelLoader> loader_;
  std::jthread thread_;  // Its destruction also interrupts the reads of loader_.
};

void scale_accumulators(float scale, const pb::TableSpec& table, std::byte* state) {
  for (const pb::ColumnGroup& group : table.column_groups()) {
    const uint32_t state_count = protocol::count_state_values(table.optimizer(), group);
    if (state_count == 0) return;
    // A built-in model's group has one accumulator, which must stay finite.
    const auto accumulator = table::load_unaligned<float>(state);
    const float scaled = std::min(accumulator * scale, std::max(accumulator, 1e36F));
    std::memcpy(state, &scaled, sizeof(scaled));
    state += state_count * sizeof(float);
  }
}

// Returns whether the stored 16-bit values can travel as they are.
bool keeps_narrow_values(const pb::JobSpec& spec, const protocol::RowLayout& previous_layout,
                         const protocol::RowLayout& layout) {
  return previous_layout.is_narrow && layout.server_row_bytes < layout.row_bytes &&
         previous_layout.is_float16 == layout.is_float16 && spec.init_model_scale() == 0;
}

void adjust_initial_row(const pb::JobSpec& spec, TableId table, const protocol::RowLayout& layout,
                        uint64_t key, std::byte* row) {
  if (table == kModelTable && std::ranges::binary_search(spec.init_reset_keys(), key)) {
    std::memset(row, 0, layout.row_bytes);
  }
  if (spec.init_accumulator_scale() > 0) {
    scale_accumulators(spec.init_accumulator_scale(), spec.tables(table),
                       row + layout.state_offset);
  }
  if (spec.init_model_scale() > 0) {
    scale_prediction(spec.init_model_scale(), {row, layout.dimension * sizeof(float)});
  }
}

}  // namespace

Result<TableId> find_continued_table(const pb::JobSpec& spec, const pb::TableSpec& previous_table) {
  for (int index = 0; index < spec.tables_size(); ++index) {
    if (spec.tables(index).name() != previous_table.name()) continue;
    if (spec.model() == kScoringModelName) return index;
    RETURN_IF_ERROR(protocol::check_warm_start_compatible(previous_table, spec.tables(index)));
    return index;
  }
  return make_error(ErrorCode::kInvalidArgument, "it has a table {}, which this job lacks",
                    previous_table.name());
}

ModelLoader::ModelLoader(std::shared_ptr<client::WorkerRuntime> runtime, pb::JobSpec spec,
                         LoadUnits units, std::function<void(const Status&)> on_failure)
    : runtime_(std::move(runtime)),
      spec_(std::move(spec)),
      units_(std::move(units)),
      on_failure_(std::move(on_failure)) {
  runtime_->set_load_handler([this](const client::Grant& grant) {
    threads_.submit([this, grant] {
      pthread_setname_np(pthread_self(), "spotps-loader");
      run_attempt(grant.attempt_id, grant.unit.partition);
    });
  });
}

ModelLoader::~ModelLoader() { runtime_->set_load_handler(nullptr); }

void ModelLoader::run_attempt(uint64_t attempt_id, size_t unit_index) {
  const base::TimePoint start_time = std::chrono::steady_clock::now();
  base::Duration read_time{};
  Result<RecordBlock> block =
      base::add_call_time(read_time, [&] { return units_.read_unit(unit_index); });
  Result<std::vector<base::Buffer>> slices =
      block.ok() ? encode_block(*std::move(block)) : block.status();
  if (slices.ok()) {
    base::log_step(fmt::format("preparing load unit {}", unit_index),
                   std::chrono::steady_clock::now() - start_time,
                   fmt::format(": reading {:.3f} s", base::to_seconds(read_time)));
    runtime_->start_push(attempt_id, *std::move(slices), {});
    return;
  }
  std::call_once(failure_flag_, [&] {
    runtime_->set_load_handler(nullptr);
    on_failure_(slices.status());
  });
  runtime_->release_attempt(attempt_id);
}

Result<std::vector<base::Buffer>> ModelLoader::encode_block(RecordBlock block) const {
  const pb::TableSpec& previous_table = units_.get_metadata().tables(block.table_index).spec();
  ASSIGN_OR_RETURN(const TableId table, find_continued_table(spec_, previous_table));
  protocol::RowLayout previous_layout = protocol::make_row_layout(previous_table);
  protocol::RowLayout layout = runtime_->get_layout().rows[table];
  if (keeps_narrow_values(spec_, previous_layout, layout)) {
    previous_layout = table::make_part_layout(previous_layout);
    layout = table::make_part_layout(layout);
  } else {
    widen_block(previous_table, block);
  }
  const size_t record_bytes = table::get_record_bytes(previous_layout);
  const auto keys = std::make_unique_for_overwrite<uint64_t[]>(block.row_count);
  const base::Buffer rows(block.row_count * layout.row_bytes);
  size_t row_index = 0;
  for (const auto records : block.ranges) {
    for (size_t offset = 0; offset < records.size(); offset += record_bytes, ++row_index) {
      keys[row_index] = table::load_unaligned<uint64_t>(&records[offset]);
      std::byte* const row = rows.data() + row_index * layout.row_bytes;
      const std::byte* const previous_row = &records[offset + table::kKeyBytes];
      if (spec_.has_restore()) {
        std::memcpy(row, previous_row, layout.row_bytes);
      } else {
        protocol::convert_row_for_next_job(previous_layout, previous_row, layout, row);
        adjust_initial_row(spec_, table, layout, keys[row_index], row);
      }
    }
  }
  client::UpdateBatch batch(runtime_->get_layout());
  batch.add_loaded_rows(table, {keys.get(), block.row_count}, rows.span());
  return std::move(batch).encode_slices();
}

std::shared_ptr<void> start_worker_loader(std::shared_ptr<client::WorkerRuntime> runtime) {
  pb::JobSpec spec;
  SPOTPS_CHECK(spec.ParseFromString(runtime->get_layout().info.serialized_spec));
  if (get_load_location(spec).empty()) return nullptr;
  return std::make_shared<WorkerLoader>(std::move(runtime), std::move(spec));
}

void scale_prediction(float scale, std::span<std::byte> values) {
  for (size_t offset = 0; offset < values.size(); offset += sizeof(float)) {
    const float value =
        table::load_unaligned<float>(&values[offset]) * (offset == 0 ? scale : std::sqrt(scale));
    std::memcpy(&values[offset], &value, sizeof(value));
  }
}

}  // namespace spotps::models
