#include "migration/legacy_workload.h"

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/hash.h"
#include "object_store/byte_source.h"

namespace spotps::migration {
namespace {

// These are the defaults of release 0.2.0.
constexpr uint32_t kReadingVersion = 1;
constexpr float kLinearDamping = 0.5;
constexpr float kCooldownRowCount = 4096;

void clear_later_fields(google::protobuf::Message& message, int last_number,
                        std::initializer_list<int> retained_numbers = {}) {
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  for (const auto* field : fields) {
    if (field->number() > last_number &&
        std::ranges::count(retained_numbers, field->number()) == 0) {
      message.GetReflection()->ClearField(&message, field);
    }
  }
}

// Keeps the field numbers of manifest.proto in release 0.2.0.
void downgrade_manifest(pb::Manifest& manifest) {
  clear_later_fields(manifest, 13);
  for (pb::InputFile& file : *manifest.mutable_files()) clear_later_fields(file, 10, {14, 15, 19});
  for (pb::TextLayout& layout : *manifest.mutable_layouts()) clear_later_fields(layout, 8);
  pb::InputSchema& schema = *manifest.mutable_schema();
  clear_later_fields(schema, 23);
  for (pb::InferredColumn& column : *schema.mutable_inferred_columns()) {
    clear_later_fields(column, 5);
  }
  for (pb::ColumnAlphabet& alphabet : *schema.mutable_alphabets()) clear_later_fields(alphabet, 3);
  schema.set_reading_version(std::min(schema.reading_version(), kReadingVersion));
}

}  // namespace

void restore_legacy_file_order(data::InputOptions& input) {
  input.keeps_location_order = true;
  if (!input.listings) return;
  auto listings = *input.listings;
  for (auto& [location, files] : listings) {
    std::ranges::sort(files, [](const pb::InputFile& left, const pb::InputFile& right) {
      if (object_store::is_url(left.location())) return left.location() < right.location();
      return std::filesystem::path(left.location()) < std::filesystem::path(right.location());
    });
  }
  input.listings = std::make_shared<decltype(listings)>(std::move(listings));
}

std::optional<pb::Workload> rebuild_legacy_workload(const pb::JobSpec& spec,
                                                    pb::Workload new_plan) {
  pb::Workload reference;
  if (!reference.ParseFromString(spec.workload())) return std::nullopt;
  const auto has_recorded_checksum = [&] {
    const std::string bytes = new_plan.SerializeAsString();
    return bytes.size() == reference.packed().byte_count() &&
           base::hash_bytes(bytes) == reference.packed().checksum();
  };
  clear_later_fields(new_plan, 5, {20});
  clear_later_fields(*new_plan.mutable_model(), 2, {20});
  clear_later_fields(*new_plan.mutable_layout(), 1);  // Leaves the epoch count, in time order.
  downgrade_manifest(*new_plan.mutable_manifest());
  if (new_plan.has_validation_manifest())
    downgrade_manifest(*new_plan.mutable_validation_manifest());
  if (new_plan.has_training()) {
    pb::TrainingSettings& training = *new_plan.mutable_training();
    clear_later_fields(training, 15);
    training.set_damping_per_feature(kLinearDamping *
                                     (new_plan.model().factor_count() > 0 ? 2 : 1));
    training.set_cooldown_row_count(kCooldownRowCount);
    // A job on drifting input had no cooldown.
    if (!has_recorded_checksum()) training.clear_cooldown_row_count();
  }
  if (!has_recorded_checksum()) return std::nullopt;
  return new_plan;
}

}  // namespace spotps::migration
