#include "submit/warm_start.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "models/store/record_blocks.h"
#include "spotps/worker.h"
#include "submit/planning/plan_job.h"
#include "table/part_format.h"

namespace spotps::submit {
namespace {

// A resumed job needs the same load units, so the fingerprint includes their size and version.
constexpr uint64_t kLoadUnitVersion = 1;
constexpr size_t kLoadUnitBytes = size_t{4} << 20;
constexpr size_t kMaxLoaderCount = 8;
// Lets a loader prepare a unit while the previous one is pushed.
constexpr uint32_t kLoaderPipelineDepth = 2;

Result<TableId> find_job_table(const pb::JobSpec& spec, const std::string& name) {
  for (int index = 0; index < spec.tables_size(); ++index) {
    if (spec.tables(index).name() == name) return index;
  }
  return make_error(ErrorCode::kInvalidArgument, "it has a table {}, which this job lacks", name);
}

// Identifies the model's contents, wherever it is stored.
uint64_t compute_fingerprint(const pb::ModelMetadata& metadata) {
  uint64_t fingerprint =
      base::mix64(base::mix64(metadata.job_id() ^ kLoadUnitBytes) ^ kLoadUnitVersion);
  for (const pb::ModelTable& table : metadata.tables()) {
    for (const pb::ModelPart& part : table.parts())
      fingerprint = base::mix64(fingerprint ^ part.checksum());
  }
  return fingerprint;
}

// A part holds one shard, so units in the order of the parts would occupy two servers at a time.
std::vector<models::RecordBlock> make_load_units(const models::StoredModel& model) {
  std::vector<models::RecordBlock> blocks = models::cut_record_blocks(model, kLoadUnitBytes);
  // Not std::shuffle: a resumed job needs the same order from every standard library.
  for (size_t index = 1; index < blocks.size(); ++index) {
    std::swap(blocks[index], blocks[base::mix64(index) % (index + 1)]);
  }
  return blocks;
}

// Runs load units on one thread and reuses its buffers.
class Loader {
 public:
  Loader(const models::StoredModel& model, const std::vector<models::RecordBlock>& blocks,
         const pb::JobSpec& spec)
      : model_(model), blocks_(blocks), spec_(spec) {}

  Status run_units(const WorkerOptions& options) {
    auto worker = Worker::connect(options);
    // The other loaders may finish before this one joins.
    if (worker.status().code() == ErrorCode::kAborted) return options.check_interrupt();
    RETURN_IF_ERROR(worker.status());
    if (worker->get_job().job_id != spec_.job_id()) {
      return make_error(ErrorCode::kAborted, "another job has replaced job {}", spec_.job_id());
    }
    while (std::optional<Unit> unit = worker->next_unit()) {
      SPOTPS_CHECK(unit->get_partition() < blocks_.size());
      RETURN_IF_ERROR(assign_block(blocks_[unit->get_partition()], *unit));
      RETURN_IF_ERROR(unit->start_push().status());
    }
    return worker->finish();
  }

 private:
  Status assign_block(const models::RecordBlock& block, Unit& unit) {
    const pb::TableSpec& previous_spec = model_.get_metadata().tables(block.table_index).spec();
    ASSIGN_OR_RETURN(const TableId table, find_job_table(spec_, previous_spec.name()));
    const protocol::RowLayout previous_layout = protocol::make_row_layout(previous_spec);
    const protocol::RowLayout layout = protocol::make_row_layout(spec_.tables(table));
    const size_t record_bytes = table::get_record_bytes(previous_layout);
    keys_.resize(block.row_count);
    rows_.resize(block.row_count * layout.row_bytes);
    size_t row_index = 0;
    for (const auto records : block.ranges) {
      for (size_t offset = 0; offset < records.size(); offset += record_bytes, ++row_index) {
        keys_[row_index] = table::load_unaligned<uint64_t>(&records[offset]);
        protocol::convert_row_for_next_run(previous_layout, &records[offset + table::kKeyBytes],
                                           layout, &rows_[row_index * layout.row_bytes]);
      }
    }
    return unit.assign(table, keys_, rows_);
  }

  const models::StoredModel& model_;
  const std::vector<models::RecordBlock>& blocks_;
  const pb::JobSpec& spec_;
  std::vector<uint64_t> keys_;
  std::vector<std::byte> rows_;
};

}  // namespace

Status plan_warm_start(const pb::ModelMetadata& metadata, pb::JobSpec& spec) {
  if (metadata.model() != spec.model()) {
    return make_error(ErrorCode::kInvalidArgument, "its model is {}, but --model is {}",
                      metadata.model(), spec.model());
  }
  for (const pb::ModelTable& table : metadata.tables()) {
    ASSIGN_OR_RETURN(const TableId table_id, find_job_table(spec, table.spec().name()));
    RETURN_IF_ERROR(protocol::check_warm_start_compatible(table.spec(), spec.tables(table_id)));
    (*spec.mutable_initial_row_counts())[table.spec().name()] = table.row_count();
  }
  spec.set_load_unit_count(models::count_record_blocks(metadata, kLoadUnitBytes));
  adapt_to_warm_start(metadata.example_count(), spec);
  (*spec.mutable_settings())["init-model"] =
      fmt::format("the model with fingerprint {:016x}", compute_fingerprint(metadata));
  return {};
}

Status load_warm_start(const RunOptions& options, const pb::JobSpec& spec,
                       const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const models::StoredModel model,
                   models::StoredModel::open(options.init_model_directory));
  pb::JobSpec replanned_spec = spec;
  RETURN_IF_ERROR(plan_warm_start(model.get_metadata(), replanned_spec));
  RETURN_IF_ERROR(check_same_settings(spec, replanned_spec));
  const std::vector<models::RecordBlock> blocks = make_load_units(model);
  const int loader_count = std::min<size_t>({blocks.size(), kMaxLoaderCount});
  const WorkerOptions shared_options = {
      .coordinators = fmt::to_string(fmt::join(options.cluster.coordinators, ",")),
      .credentials_directory = options.cluster.credentials_directory,
      .pipeline_depth = kLoaderPipelineDepth,
      .is_loader = true,
      .drain_on_sigterm = false,
      .coordinator_timeout =
          std::chrono::duration_cast<std::chrono::milliseconds>(options.outage_timeout),
      .compute_time = std::chrono::milliseconds(0),
      .check_interrupt = [&] {
        return stop_token.stop_requested() ? Status(ErrorCode::kAborted, "interrupted") : Status();
      }};
  return base::run_parallel_tasks(loader_count, loader_count, [&](uint64_t index) {
    WorkerOptions loader_options = shared_options;
    loader_options.name = fmt::format("loader-{}", index);
    return Loader(model, blocks, spec).run_units(loader_options);
  });
}

}  // namespace spotps::submit
