#include "submit/evaluation/model_subset.h"

#include "base/ordered_tasks.h"
#include "base/prefetch.h"
#include "models/model.h"
#include "models/store/load_units.h"
#include "models/store/model_scorer.h"
#include "protocol/hash_list.h"
#include "protocol/key_hash.h"
#include "protocol/table_spec.h"
#include "submit/export/shard_holders.h"
#include "table/part_format.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

Result<base::Buffer> fetch_values(ShardHolder& holder, ModelVersion version, uint32_t table,
                                  std::span<const uint64_t> hashes) {
  const protocol::HashListShape shape(hashes.size(), protocol::count_extra_bits(hashes));
  const base::Buffer list(shape.get_size());
  protocol::encode_hash_list(hashes, shape.extra_bit_count, list.data());
  pb::Message request;
  pb::LookupRequest& lookup = *request.mutable_lookup_request();
  *lookup.mutable_shard() = holder.describe_shard();
  lookup.set_table(table);
  lookup.set_hash_count(shape.hash_count);
  lookup.set_extra_bit_count(shape.extra_bit_count);
  if (version == ModelVersion::kInitial) {
    lookup.set_reads_initial_rows(true);
    lookup.mutable_shard()->set_sealed_index(holder.job.log_index());
  }
  ASSIGN_OR_RETURN(const client::ServerReply reply,
                   holder.call_server(request, pb::Message::kLookupReply, list));
  return reply.payload;
}

// get_hashes returns a shard's ascending hashes. Calls of store_values may run concurrently.
Status fetch_rows(
    const RunOptions& options, const pb::JobReply& job, ModelVersion version, uint32_t table,
    absl::FunctionRef<std::span<const uint64_t>(protocol::ShardId)> get_hashes,
    absl::FunctionRef<void(std::span<const uint64_t>, const std::byte*)> store_values) {
  const size_t max_key_count = table::get_max_lookup_key_count(job.spec().tables(table));
  const protocol::RowLayout layout = table::make_part_layout(job.spec().tables(table));
  const size_t value_bytes = layout.dimension * sizeof(float);
  return process_shards(options, job, base::kIoThreadCount, [&](ShardHolder& holder) {
    const std::span<const uint64_t> hashes = get_hashes(holder.shard);
    for (size_t first_index = 0; first_index < hashes.size(); first_index += max_key_count) {
      const size_t key_count = std::min(hashes.size() - first_index, max_key_count);
      ASSIGN_OR_RETURN(
          const base::Buffer rows,
          fetch_values(holder, version, table, hashes.subspan(first_index, key_count)));
      if (rows.size() != key_count * layout.state_offset)
        return holder.report_failure("values are missing");
      const base::Buffer values = layout.is_narrow ? base::Buffer(key_count * value_bytes) : rows;
      for (size_t index = 0; layout.is_narrow && index < key_count; ++index) {
        table::read_row_values(layout, rows.data() + index * layout.state_offset,
                               values.data() + index * value_bytes);
      }
      std::vector<uint64_t> batch(key_count);
      std::ranges::transform(hashes.subspan(first_index, key_count), batch.begin(),
                             protocol::restore_key);
      store_values(batch, values.data());
    }
    return Status();
  });
}

// The values of kDenseTable, which start as zeros. Empty for a model without that table.
class DenseRows {
 public:
  DenseRows(const pb::ModelSettings& settings, const pb::JobSpec& spec)
      : row_count_(models::get_model(settings.kind()).count_dense_rows(settings)),
        dimension_(row_count_ > 0 ? spec.tables(models::kDenseTable).dimension() : 0),
        values_(row_count_ * dimension_) {}

  std::span<const float> get_values() const { return values_; }

  // As ModelSubset::set_values.
  void set_values(std::span<const uint64_t> keys, const std::byte* values, size_t stride) {
    for (const uint64_t key : keys) {
      if (key < row_count_)
        std::memcpy(&values_[key * dimension_], values, dimension_ * sizeof(float));
      values += stride;
    }
  }

  Status fetch_values(const RunOptions& options, const pb::JobReply& job, ModelVersion version) {
    if (row_count_ == 0) return {};
    std::vector<std::vector<uint64_t>> hashes(job.spec().shard_count());
    for (uint64_t key = 0; key < row_count_; ++key) {
      hashes[protocol::get_shard(key, hashes.size())].push_back(protocol::hash_key(key));
    }
    std::ranges::for_each(hashes, std::ranges::sort);
    return fetch_rows(
        options, job, version, models::kDenseTable,
        [&](protocol::ShardId shard) { return std::span<const uint64_t>(hashes[shard]); },
        [&](std::span<const uint64_t> keys, const std::byte* values) {
          set_values(keys, values, dimension_ * sizeof(float));
        });
  }

 private:
  size_t row_count_;
  size_t dimension_;
  std::vector<float> values_;
};

}  // namespace

ModelSubset::ModelSubset(const KeySet& keys, const pb::ModelSettings& settings)
    : settings_(settings),
      key_count_(keys.get_key_count()),
      intercept_index_(keys.find_indexes({&models::kInterceptKey, 1}).front()),
      value_bytes_(models::get_model(settings.kind()).get_row_dimension(settings) * sizeof(float)),
      values_(base::allocate_for_random_access((key_count_ + 1) * value_bytes_)) {
  std::memset(values_.data(), 0, (key_count_ + 1) * value_bytes_);
  if (models::get_model(settings.kind()).uses_fields()) keys_ = keys.list_keys();
  pb::ValueRanges ranges = settings.value_ranges();
  for (pb::ValueRange& range : *ranges.mutable_listed()) {
    const uint64_t key = range.key();
    range.set_key(keys.find_indexes({&key, 1}).front());
  }
  value_ranges_ = models::ValueRanges(ranges);
}

void ModelSubset::set_dense_rows(std::span<const float> dense_rows) {
  scorer_ = models::get_model(settings_.kind()).make_scorer(settings_, dense_rows);
}

void ModelSubset::set_values(std::span<const uint64_t> indexes, const std::byte* values,
                             size_t stride) {
  for (const uint64_t index : indexes) {
    if (index < key_count_)
      std::memcpy(values_.data() + index * value_bytes_, values, value_bytes_);
    values += stride;
  }
}

void ModelSubset::predict_batch(const data::ExampleBatch& batch,
                                std::vector<float>& predictions) const {
  constexpr size_t kPrefetchDistance = 32;
  const auto gather_values = [this](std::span<const uint64_t> indexes, std::span<float> values) {
    if (indexes.front() == models::kInterceptKey) indexes = {&intercept_index_, 1};
    const std::byte* const rows = values_.data();
    if (value_bytes_ == sizeof(float)) {
      std::ranges::transform(indexes, values.begin(), [rows](uint64_t index) {
        return table::load_unaligned<float>(rows + index * sizeof(float));
      });
      return;
    }
    std::byte* const output = std::as_writable_bytes(values).data();
    for (size_t offset = 0; offset < indexes.size(); ++offset) {
      const uint64_t later_index =
          indexes[std::min(offset + kPrefetchDistance, indexes.size() - 1)];
      base::prefetch_line(rows + later_index * value_bytes_);
      base::prefetch_line(rows + (later_index + 1) * value_bytes_ - 1);
      std::memcpy(output + offset * value_bytes_, rows + indexes[offset] * value_bytes_,
                  value_bytes_);
    }
  };
  std::vector<uint64_t> keys;
  if (!keys_.empty()) {
    keys.reserve(batch.keys.size());
    for (const uint64_t index : batch.keys) keys.push_back(keys_[std::min(index, key_count_ - 1)]);
  }
  std::vector<float> feature_values;
  data::ExampleBatch keyed_batch = value_ranges_.clamp_batch(batch, feature_values);
  keyed_batch.keys = keys;
  scorer_->predict(keyed_batch, batch.keys, gather_values, predictions);
}

Result<ModelSubset> fetch_model_subset(const RunOptions& options, const pb::JobReply& job,
                                       ModelVersion version, const KeySet& keys) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(job.spec().workload()));
  if (version == ModelVersion::kInitial) {
    if (!job.spec().init_reset_keys().empty()) {
      return Status(ErrorCode::kAborted, "the load has reset some of its rows");
    }
    pb::ValueRanges& ranges = *workload.mutable_model()->mutable_value_ranges();
    ranges.Clear();  // A model without a location has format 1.
    if (const std::string& location = job.spec().init_model_location(); !location.empty()) {
      ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, models::read_model_metadata(location));
      ranges = metadata.model_settings().value_ranges();
    }
  }
  ModelSubset subset(keys, workload.model());
  DenseRows dense_rows(workload.model(), job.spec());
  RETURN_IF_ERROR(dense_rows.fetch_values(options, job, version));
  subset.set_dense_rows(dense_rows.get_values());
  const auto store_values = [&](std::span<const uint64_t> row_keys, const std::byte* values) {
    subset.set_values(keys.find_indexes(row_keys), values, subset.get_value_bytes());
  };
  RETURN_IF_ERROR(fetch_rows(
      options, job, version, models::kModelTable,
      [&](protocol::ShardId shard) { return keys.get_hashes(shard); }, store_values));
  return subset;
}

Result<ModelSubset> read_model_subset(const RunOptions& options, const pb::JobSpec& spec,
                                      const std::string& location, const KeySet& keys) {
  ASSIGN_OR_RETURN(const models::LoadUnits units,
                   models::LoadUnits::open(location, spec, {.stop_token = options.stop_token}));
  const pb::ModelMetadata& metadata = units.get_metadata();
  RETURN_IF_ERROR(models::check_predictive(metadata));
  RETURN_IF_ERROR(protocol::check_warm_start_compatible(metadata.tables(models::kModelTable).spec(),
                                                        spec.tables(models::kModelTable)));
  ModelSubset subset(keys, metadata.model_settings());
  DenseRows dense_rows(metadata.model_settings(), spec);
  const auto read_unit = [&](uint64_t unit_index) {
    RETURN_IF_ERROR(options.check_interrupt());
    ASSIGN_OR_RETURN(models::RecordBlock block, units.read_unit(unit_index));
    models::widen_block(metadata.tables(block.table_index).spec(), block);
    const size_t record_bytes = table::get_record_bytes(
        protocol::make_row_layout(metadata.tables(block.table_index).spec()));
    for (const std::span<const std::byte> records : block.ranges) {
      std::vector<uint64_t> record_keys;
      for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
        record_keys.push_back(table::load_unaligned<uint64_t>(&records[offset]));
      }
      const std::byte* const values = &records[table::kKeyBytes];
      if (block.table_index == models::kDenseTable) {
        dense_rows.set_values(record_keys, values, record_bytes);
      } else {
        subset.set_values(keys.find_indexes(record_keys), values, record_bytes);
      }
    }
    return Status();
  };
  RETURN_IF_ERROR(
      base::run_parallel_tasks(units.get_unit_count(), base::kIoThreadCount, read_unit));
  subset.set_dense_rows(dense_rows.get_values());
  return subset;
}

}  // namespace spotps::submit
