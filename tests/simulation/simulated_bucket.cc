#include "simulation/simulated_bucket.h"

namespace spotps::simulation {
namespace {

constexpr double kFailureProbability = 0.05;

Status deny_access() { return {ErrorCode::kPermissionDenied, "access denied"}; }

class BucketWriter final : public object_store::FileWriter {
 public:
  BucketWriter(SimulatedBucket& bucket, std::string name)
      : bucket_(bucket), name_(std::move(name)) {}

  Status append_bytes(std::string_view bytes) override {
    contents_ += bytes;
    return {};
  }

  Status finish_file(std::string_view header) override {
    return bucket_.put_object(name_, contents_.replace(0, header.size(), header));
  }

 private:
  SimulatedBucket& bucket_;
  const std::string name_;
  std::string contents_;
};

class BucketDirectory final : public object_store::Directory {
 public:
  explicit BucketDirectory(SimulatedBucket& bucket) : Directory("bucket"), bucket_(bucket) {}

  Result<std::unique_ptr<object_store::FileWriter>> create_file(const std::string& name) override {
    return std::make_unique<BucketWriter>(bucket_, name);
  }

  Status write_file(const std::string&, std::string_view) override { return deny_access(); }
  Status write_file_if_absent(const std::string&, std::string_view) override {
    return deny_access();
  }
  Result<uint64_t> get_file_size(const std::string&) override { return deny_access(); }
  Status read_range(const std::string&, uint64_t, uint64_t, std::span<std::byte>) override {
    return deny_access();
  }
  Result<std::vector<std::string>> list_names() override { return deny_access(); }
  Status remove_file(const std::string&) override { return deny_access(); }

 private:
  SimulatedBucket& bucket_;
};

}  // namespace

std::unique_ptr<object_store::Directory> SimulatedBucket::open_directory() {
  return std::make_unique<BucketDirectory>(*this);
}

Status SimulatedBucket::put_object(const std::string& name, const std::string& contents) {
  simulator_.blocked_duration += simulator_.draw_duration(1ms, 800ms);
  const bool has_failed = simulator_.draw_boolean(kFailureProbability);
  const bool takes_effect = !has_failed || simulator_.draw_boolean(0.5);
  if (takes_effect && !objects.emplace(name, contents).second) {
    simulator_.report_violation("an upload has replaced " + name);
  }
  return has_failed ? Status(ErrorCode::kUnavailable, "timeout") : Status();
}

}  // namespace spotps::simulation
