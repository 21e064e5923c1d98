#include "models/custom/init_model_rows.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "models/store/load_units.h"
#include "models/store/table_index.h"

namespace spotps::models {
namespace {

class StoredInitModelRows final : public client::InitModelRows {
 public:
  explicit StoredInitModelRows(pb::JobSpec spec) : spec_(std::move(spec)) {}

  bool is_readable() override {
    std::call_once(load_flag_, [this] {
      status_ = load_tables();
      if (!status_.ok()) spdlog::warn("cannot score --init-model: {}", status_.message());
    });
    return status_.ok();
  }

  std::vector<std::byte> read_values(TableId table, std::span<const uint64_t> keys) override {
    const pb::TableSpec& spec = spec_.tables(static_cast<int>(table));
    const bool is_float = spec.value_type() == pb::FLOAT32;
    const size_t row_bytes = spec.dimension() * (is_float ? sizeof(float) : sizeof(int64_t));
    std::vector<std::byte> values(keys.size() * row_bytes);
    indexes_[table].read_value_bytes(keys, values);
    return values;
  }

 private:
  Status load_tables() {
    ASSIGN_OR_RETURN(const StoredModel model, StoredModel::open(spec_.init_model_location()));
    RETURN_IF_ERROR(check_is_init_model(model.get_metadata(), spec_.init_model_location(), spec_));
    const auto& tables = model.get_metadata().tables();
    for (const pb::TableSpec& spec : spec_.tables()) {
      const auto table = std::ranges::find_if(
          tables, [&](const pb::ModelTable& other) { return other.spec().name() == spec.name(); });
      if (table == tables.end()) {
        indexes_.emplace_back(spec, 1);
      } else {
        indexes_.emplace_back(model, table - tables.begin());
      }
    }
    return {};
  }

  const pb::JobSpec spec_;
  std::once_flag load_flag_;
  Status status_;
  std::vector<TableIndex> indexes_;  // For each table of the job.
};

}  // namespace

std::unique_ptr<client::InitModelRows> make_init_model_rows(const JobInfo& job) {
  pb::JobSpec spec;
  if (!spec.ParseFromString(job.serialized_spec) || !spec.validates_init_model()) return nullptr;
  return std::make_unique<StoredInitModelRows>(std::move(spec));
}

}  // namespace spotps::models
