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

// hashes ascend, and are of the holder's shard.
Status fetch_rows(
    ShardHolder& holder, ModelVersion version, uint32_t table, std::span<const uint64_t> hashes,
    absl::FunctionRef<void(std::span<const uint64_t>, const std::byte*)> store_values) {
  const pb::TableSpec& spec = holder.job.spec().tables(table);
  const size_t max_key_count = table::get_max_lookup_key_count(spec);
  const protocol::RowLayout layout = table::make_part_layout(spec);
  const size_t value_bytes = layout.dimension * sizeof(float);
  for (size_t first_index = 0; first_index < hashes.size(); first_index += max_key_count) {
    const size_t key_count = std::min(hashes.size() - first_index, max_key_count);
    ASSIGN_OR_RETURN(const base::Buffer rows,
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
  return {};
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

  // Calls for different shards may run concurrently.
  Status fetch_shard(ShardHolder& holder, ModelVersion version) {
    std::vector<uint64_t> hashes;
    for (uint64_t key = 0; key < row_count_; ++key) {
      if (protocol::get_shard(key, holder.job.spec().shard_count()) == holder.shard)
        hashes.push_back(protocol::hash_key(key));
    }
    if (hashes.empty()) return {};
    std::ranges::sort(hashes);
    return fetch_rows(holder, version, models::kDenseTable, hashes,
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

Result<pb::ModelSettings> get_model_settings(const pb::JobSpec& spec, ModelVersion version) {
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  pb::ModelSettings settings = workload.model();
  if (version == ModelVersion::kSealed) return settings;
  if (spec.init_model_scale() != 0)
    return Status(ErrorCode::kAborted, "the load has rescaled its rows");
  if (!spec.init_reset_keys().empty()) {
    return Status(ErrorCode::kAborted, "the load has reset some of its rows");
  }
  settings.mutable_value_ranges()->Clear();  // A model without a location has format 1.
  if (const std::string& location = spec.init_model_location(); !location.empty()) {
    ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, models::read_model_metadata(location));
    *settings.mutable_value_ranges() = metadata.model_settings().value_ranges();
  }
  return settings;
}

Result<ModelSubset> fetch_model_subset(const SubmitterOptions& options, const pb::JobReply& job,
                                       ModelVersion version, const pb::ModelSettings& settings,
                                       const KeySet& keys) {
  ModelSubset subset(keys, settings);
  DenseRows dense_rows(settings, job.spec());
  const auto store_values = [&](std::span<const uint64_t> row_keys, const std::byte* values) {
    subset.set_values(keys.find_indexes(row_keys), values, subset.get_value_bytes());
  };
  const auto fetch_shard = [&](ShardHolder& holder) {
    RETURN_IF_ERROR(dense_rows.fetch_shard(holder, version));
    return fetch_rows(holder, version, models::kModelTable, keys.get_hashes(holder.shard),
                      store_values);
  };
  const int thread_count = std::max<int>(base::kIoThreadCount, job.spec().server_count());
  RETURN_IF_ERROR(process_shards(options, job, thread_count, fetch_shard));
  subset.set_dense_rows(dense_rows.get_values());
  return subset;
}

Result<ModelSubset> fetch_model_subset(const SubmitterOptions& options, const pb::JobReply& job,
                                       ModelVersion version, const KeySet& keys) {
  ASSIGN_OR_RETURN(const pb::ModelSettings settings, get_model_settings(job.spec(), version));
  return fetch_model_subset(options, job, version, settings, keys);
}

Result<ModelSubset> read_model_subset(const SubmitterOptions& options, const pb::JobSpec& spec,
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
