#include "models/serving/row_encoder_pool.h"

#include "data/features/schema_compatibility.h"

namespace spotps::models {

Status check_named_rows(const pb::InputSchema& schema, const std::string& model_location) {
  RETURN_IF_ERROR(data::check_reading_version(schema));
  // Release 0.1.0 stored no columns for binary input with --format csv.
  if (schema.format() != pb::FORMAT_CSV || !schema.feature_columns().empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} does not list its columns; a warm start from it does", model_location);
}

std::unique_ptr<RowEncoderPool::Workspace> RowEncoderPool::take_workspace() {
  const std::lock_guard lock(mutex_);
  if (idle_workspaces_.empty()) {
    return std::make_unique<Workspace>(
        Workspace{encoder_, data::BatchBuilder({.includes_fields = includes_fields_})});
  }
  std::unique_ptr<Workspace> workspace = std::move(idle_workspaces_.back());
  idle_workspaces_.pop_back();
  return workspace;
}

}  // namespace spotps::models
