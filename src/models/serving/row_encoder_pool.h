#pragma once

#include <memory>
#include <mutex>

#include "models/serving/fork_guard.h"
#include "models/serving/named_row_encoder.h"

namespace spotps::models {

// Returns kInvalidArgument unless a NamedRowEncoder can read rows for the model with this schema.
Status check_named_rows(const pb::InputSchema& schema, const std::string& model_location);

// Lends each concurrent call a NamedRowEncoder and its memory. Thread-safe.
class RowEncoderPool {
 public:
  RowEncoderPool(NamedRowEncoder encoder, bool includes_fields)
      : encoder_(std::move(encoder)), includes_fields_(includes_fields) {}

  const NamedRowEncoder& get_encoder() const { return encoder_; }

  // Passes rows to callback in batches. An error names the row's index. A fork waits for the call.
  template <typename Rows>
  Status encode_rows(const Rows& rows, data::BatchCallback callback) {
    const ForkGuard fork_guard;
    std::unique_ptr<Workspace> workspace = take_workspace();
    Status status = workspace->encode_rows(rows, callback);
    const std::lock_guard lock(mutex_);
    idle_workspaces_.push_back(std::move(workspace));
    return status;
  }

 private:
  struct Workspace {
    template <typename Rows>
    Status encode_rows(const Rows& rows, data::BatchCallback callback) {
      builder.clear();
      for (size_t index = 0; index < rows.size(); ++index) {
        const Status status = encoder.add_row(rows[index], builder);
        if (!status.ok()) return make_error(status.code(), "row {}: {}", index, status.message());
        if (builder.is_full()) RETURN_IF_ERROR(builder.flush(callback));
      }
      return builder.flush(callback);
    }

    NamedRowEncoder encoder;
    data::BatchBuilder builder;
  };

  std::unique_ptr<Workspace> take_workspace();

  const NamedRowEncoder encoder_;
  const bool includes_fields_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Workspace>> idle_workspaces_;
};

}  // namespace spotps::models
