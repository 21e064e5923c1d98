#include "models/store/stored_model.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <google/protobuf/util/json_util.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "protocol/identifiers.h"
#include "protocol/message_json.h"
#include "protocol/table_spec.h"
#include "table/part_format.h"

namespace spotps::models {
namespace {

constexpr std::string_view kFormatName = "spotps-model";
// ModelIndex stores a row's index in 32 bits.
constexpr uint64_t kMaxPartRowCount = (uint64_t{1} << 31) - 1;

std::string get_metadata_path(const std::string& directory) { return directory + "/model.json"; }

// Runs before the strict parse, so that a newer model is not reported as corrupt.
Status check_format(const std::string& text) {
  const protocol::Json json = protocol::Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(ErrorCode::kDataLoss, "expected a JSON object");
  if (json.value("format", protocol::Json()) != kFormatName) {
    return make_error(ErrorCode::kDataLoss, "expected \"format\": \"{}\"", kFormatName);
  }
  const protocol::Json version = json.value("format_version", protocol::Json());
  if (version == kModelFormatVersion) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "format_version is {}; this version of spotps reads only {}", version.dump(),
                    kModelFormatVersion);
}

Status validate_table(const pb::ModelTable& table, uint32_t shard_count) {
  RETURN_IF_ERROR(protocol::validate_table_spec(table.spec()));
  uint64_t row_count = 0;
  protocol::ShardId min_shard = 0;
  for (const pb::ModelPart& part : table.parts()) {
    if (part.shard() < min_shard || part.shard() >= shard_count ||
        part.file().find('/') != std::string::npos || part.row_count() > kMaxPartRowCount) {
      return make_error(ErrorCode::kDataLoss, "table {} has an invalid part: {}",
                        table.spec().name(), part.ShortDebugString());
    }
    min_shard = part.shard() + 1;
    row_count += part.row_count();
  }
  if (row_count == table.row_count()) return {};
  return make_error(ErrorCode::kDataLoss, "the parts of table {} have {} rows; expected {}",
                    table.spec().name(), row_count, table.row_count());
}

Status parse_metadata(const std::string& text, pb::ModelMetadata& metadata) {
  RETURN_IF_ERROR(check_format(text));
  const auto status = google::protobuf::util::JsonStringToMessage(text, &metadata);
  if (!status.ok()) return {ErrorCode::kDataLoss, std::string(status.message())};
  if (metadata.shard_count() == 0 || metadata.shard_count() > protocol::kMaxShardCount) {
    return make_error(ErrorCode::kDataLoss, "shard_count is {}; expected a value in [1, {}]",
                      metadata.shard_count(), protocol::kMaxShardCount);
  }
  for (const pb::ModelTable& table : metadata.tables()) {
    RETURN_IF_ERROR(validate_table(table, metadata.shard_count()));
  }
  return {};
}

Result<std::shared_ptr<const std::byte>> map_file(const std::string& path, size_t expected_bytes) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_errno_error("open", path);
  const absl::Cleanup close_descriptor = [descriptor] { ::close(descriptor); };
  struct stat attributes {};
  if (::fstat(descriptor, &attributes) != 0) return make_errno_error("stat", path);
  if (static_cast<size_t>(attributes.st_size) != expected_bytes) {
    return make_error(ErrorCode::kDataLoss, "{} has {} bytes; expected {}", path,
                      attributes.st_size, expected_bytes);
  }
  void* address = ::mmap(nullptr, expected_bytes, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return make_errno_error("map", path);
  return std::shared_ptr<const std::byte>(
      static_cast<const std::byte*>(address),
      [address, expected_bytes](const std::byte*) { ::munmap(address, expected_bytes); });
}

}  // namespace

Status write_model_metadata(const std::string& directory, pb::ModelMetadata metadata) {
  metadata.set_format(std::string(kFormatName));
  metadata.set_format_version(kModelFormatVersion);
  return base::get_posix_file_system().write_file_atomically(
      get_metadata_path(directory), protocol::format_json(protocol::convert_to_json(metadata)));
}

Result<pb::ModelMetadata> read_model_metadata(const std::string& directory) {
  const std::string path = get_metadata_path(directory);
  const auto text = base::get_posix_file_system().read_file(path);
  std::error_code ignored_error;
  if (!text.ok() &&
      std::filesystem::exists(get_metadata_path(directory + "/model"), ignored_error)) {
    return make_error(ErrorCode::kNotFound, "{} is a job's output directory; its model is {}/model",
                      directory, directory);
  }
  RETURN_IF_ERROR(text.status());
  pb::ModelMetadata metadata;
  const Status status = parse_metadata(*text, metadata);
  if (!status.ok()) return make_error(status.code(), "{}: {}", path, status.message());
  return metadata;
}

Result<StoredModel> StoredModel::open(const std::string& directory) {
  StoredModel model;
  ASSIGN_OR_RETURN(model.metadata_, read_model_metadata(directory));
  for (const pb::ModelTable& table : model.metadata_.tables()) {
    auto& parts = model.parts_.emplace_back(table.parts_size());
    RETURN_IF_ERROR(
        base::run_parallel_tasks(parts.size(), base::get_cpu_count(), [&](uint64_t part_index) {
          ASSIGN_OR_RETURN(parts[part_index],
                           map_part(directory, table.spec(), table.parts(part_index)));
          return Status();
        }));
  }
  return model;
}

Result<MappedPart> map_part(const std::string& directory, const pb::TableSpec& spec,
                            const pb::ModelPart& part) {
  const std::string path = directory + "/" + part.file();
  const size_t data_bytes =
      part.row_count() * table::get_record_bytes(protocol::make_row_layout(spec));
  ASSIGN_OR_RETURN(auto mapping, map_file(path, table::kPartHeaderBytes + data_bytes));
  const std::string expected_header = table::make_part_header(spec, part.row_count());
  if (std::memcmp(mapping.get(), expected_header.data(), table::kPartHeaderBytes) != 0) {
    return make_error(ErrorCode::kDataLoss,
                      "the header of {} does not match table {} of model.json", path, spec.name());
  }
  const std::span records(mapping.get() + table::kPartHeaderBytes, data_bytes);
  if (const uint64_t checksum = base::hash_bytes(records); checksum != part.checksum()) {
    return make_error(ErrorCode::kDataLoss, "{} is corrupt: its checksum is {}; expected {}", path,
                      checksum, part.checksum());
  }
  return MappedPart{std::move(mapping), records};
}

}  // namespace spotps::models
