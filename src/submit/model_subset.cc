#include "submit/model_subset.h"

#include "base/ordered_tasks.h"
#include "base/prefetch.h"
#include "models/predictor.h"
#include "models/store/load_units.h"
#include "models/store/model_scorer.h"
#include "protocol/hash_list.h"
#include "protocol/key_hash.h"
#include "protocol/table_spec.h"
#include "submit/shard_holders.h"
#include "table/part_format.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

Result<base::Buffer> fetch_values(ShardHolder& holder, ModelVersion version,
                                  std::span<const uint64_t> hashes) {
  const protocol::HashListShape shape(hashes.size(), protocol::count_extra_bits(hashes));
  const base::Buffer list(shape.get_size());
  protocol::encode_hash_list(hashes, shape.extra_bit_count, list.data());
  pb::Message request;
  pb::LookupRequest& lookup = *request.mutable_lookup_request();
  *lookup.mutable_shard() = holder.describe_shard();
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

}  // namespace

ModelSubset::ModelSubset(const KeySet& keys, uint32_t dimension)
    : key_count_(keys.get_key_count()),
      intercept_index_(keys.find_indexes({&models::kInterceptKey, 1}).front()),
      value_bytes_(dimension * sizeof(float)),
      values_(base::allocate_for_random_access((key_count_ + 1) * value_bytes_)) {
  std::memset(values_.data(), 0, (key_count_ + 1) * value_bytes_);
}

void ModelSubset::set_values(std::span<const uint64_t> indexes, const std::byte* values,
                             size_t stride) {
  for (const uint64_t index : indexes) {
    if (index < key_count_)
      std::memcpy(values_.data() + index * value_bytes_, values, value_bytes_);
    values += stride;
  }
}

void ModelSubset::predict_batch(const pb::ModelSettings& settings, const data::ExampleBatch& batch,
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
  models::Predictor(settings).predict(batch, gather_values, predictions);
}

Result<ModelSubset> fetch_model_subset(const RunOptions& options, const pb::JobReply& job,
                                       ModelVersion version, const KeySet& keys) {
  ModelSubset subset(keys, job.spec().tables(0).dimension());
  const size_t max_key_count = table::get_max_lookup_key_count(job.spec().tables(0));
  const size_t value_bytes = subset.get_value_bytes();
  RETURN_IF_ERROR(process_shards(options, job, base::kIoThreadCount, [&](ShardHolder& holder) {
    const std::span<const uint64_t> hashes = keys.get_hashes(holder.shard);
    for (size_t first_index = 0; first_index < hashes.size(); first_index += max_key_count) {
      const size_t key_count = std::min(hashes.size() - first_index, max_key_count);
      ASSIGN_OR_RETURN(const base::Buffer values,
                       fetch_values(holder, version, hashes.subspan(first_index, key_count)));
      if (values.size() != key_count * value_bytes)
        return holder.report_failure("values are missing");
      std::vector<uint64_t> batch(key_count);
      std::ranges::transform(hashes.subspan(first_index, key_count), batch.begin(),
                             protocol::restore_key);
      subset.set_values(keys.find_indexes(batch), values.data(), value_bytes);
    }
    return Status();
  }));
  return subset;
}

Result<ModelSubset> read_model_subset(const RunOptions& options, const pb::JobSpec& spec,
                                      const std::string& location, const KeySet& keys) {
  ASSIGN_OR_RETURN(const models::LoadUnits units,
                   models::LoadUnits::open(location, spec, {.stop_token = options.stop_token}));
  RETURN_IF_ERROR(models::check_predictive(units.get_metadata()));
  const pb::TableSpec& table = units.get_metadata().tables(0).spec();
  RETURN_IF_ERROR(protocol::check_warm_start_compatible(table, spec.tables(0)));
  const size_t record_bytes = table::get_record_bytes(protocol::make_row_layout(table));
  ModelSubset subset(keys, table.dimension());
  const auto select_records = [&](std::span<const std::byte> records) {
    std::vector<uint64_t> record_keys;
    for (size_t offset = 0; offset < records.size(); offset += record_bytes) {
      record_keys.push_back(table::load_unaligned<uint64_t>(&records[offset]));
    }
    subset.set_values(keys.find_indexes(record_keys), &records[table::kKeyBytes], record_bytes);
  };
  const auto read_unit = [&](uint64_t unit_index) {
    RETURN_IF_ERROR(options.check_interrupt());
    ASSIGN_OR_RETURN(const models::RecordBlock block, units.read_unit(unit_index));
    std::ranges::for_each(block.ranges, select_records);
    return Status();
  };
  RETURN_IF_ERROR(
      base::run_parallel_tasks(units.get_unit_count(), base::kIoThreadCount, read_unit));
  return subset;
}

}  // namespace spotps::submit
