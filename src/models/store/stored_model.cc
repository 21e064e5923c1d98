#include "models/store/stored_model.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <google/protobuf/util/json_util.h>

#include "base/aligned_buffer.h"
#include "base/free_memory.h"
#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/private_mapping.h"
#include "models/store/table_index.h"
#include "object_store/s3_requests.h"
#include "protocol/identifiers.h"
#include "protocol/message_json.h"
#include "protocol/table_spec.h"
#include "table/part_format.h"

namespace spotps::models {
namespace {

constexpr std::string_view kFormatName = "spotps-model";
// ModelIndex stores a row's index in 32 bits.
constexpr uint64_t kMaxPartRowCount = (uint64_t{1} << 31) - 1;

// One connection to S3 delivers a small fraction of what a machine can receive.
constexpr int kDownloadThreadCount = 64;

// Runs before the strict parse, so that a newer model is not reported as corrupt.
Status check_format(const std::string& text) {
  // Copying or printing a value recurses as deep as it is nested, so deep values are dropped.
  const auto is_shallow = [](int depth, protocol::Json::parse_event_t, protocol::Json&) {
    return depth <= 1;
  };
  const protocol::Json json = protocol::Json::parse(text, is_shallow, /*allow_exceptions=*/false);
  if (!json.is_object()) return make_error(ErrorCode::kDataLoss, "expected a JSON object");
  if (json.value("format", protocol::Json()) != kFormatName) {
    return make_error(ErrorCode::kDataLoss, "expected \"format\": \"{}\"", kFormatName);
  }
  const protocol::Json version = json.value("format_version", protocol::Json());
  if (version.is_number_unsigned() && version >= 1 && version <= kModelFormatVersion) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "format_version is {}; this version of spotps reads 1 to {}", version.dump(),
                    kModelFormatVersion);
}

Status validate_table(const pb::ModelTable& table, const pb::ModelMetadata& metadata) {
  RETURN_IF_ERROR(protocol::validate_table_spec(table.spec()));
  const size_t block_row_count = table::get_block_row_count(table.spec());
  uint64_t row_count = 0;
  protocol::ShardId min_shard = 0;
  for (const pb::ModelPart& part : table.parts()) {
    const uint64_t block_count = metadata.format_version() == 1
                                     ? 0
                                     : (part.row_count() + block_row_count - 1) / block_row_count;
    if (part.shard() < min_shard || part.shard() >= metadata.shard_count() ||
        std::cmp_not_equal(part.block_checksums_size(), block_count) ||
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

// White space is left out, so that indentation and line ends may change.
std::string compute_manifest_checksum(std::string text, const std::string& stored_checksum) {
  std::erase_if(text, absl::ascii_isspace);
  absl::StrReplaceAll({{fmt::format(R"("checksum":"{}")", stored_checksum), R"("checksum":"")"}},
                      &text);
  return fmt::to_string(base::hash_bytes(text));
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
    RETURN_IF_ERROR(validate_table(table, metadata));
  }
  if (metadata.checksum().empty()) return {};
  const std::string checksum = compute_manifest_checksum(text, metadata.checksum());
  if (checksum == metadata.checksum()) return {};
  return make_error(ErrorCode::kDataLoss,
                    "the file is corrupt: its checksum is {}; expected {}; after an intended edit, "
                    "remove its top-level \"checksum\"",
                    checksum, metadata.checksum());
}

Result<ModelFiles> read_manifest(const std::string& directory_location, const std::string& name,
                                 const object_store::RetryPolicy& retry) {
  ModelFiles files;
  ASSIGN_OR_RETURN(files.directory, object_store::open_directory(directory_location, retry));
  const Result<std::string> text = files.directory->read_file(name);
  if (text.status().code() == ErrorCode::kNotFound &&
      files.directory->get_file_size(fmt::format("model/{}", kManifestName)).ok()) {
    return make_error(ErrorCode::kNotFound, "{} is a job's output directory; its model is {}",
                      directory_location, files.directory->locate_file("model"));
  }
  RETURN_IF_ERROR(text.status());
  const Status status = parse_metadata(*text, files.metadata);
  if (status.ok()) return files;
  return make_error(status.code(), "{}: {}", files.directory->locate_file(name), status.message());
}

Status verify_header(const std::string& path, const std::byte* header, const pb::TableSpec& spec,
                     const pb::ModelPart& part) {
  const std::string expected_header = table::make_part_header(spec, part.row_count());
  if (std::memcmp(header, expected_header.data(), table::kPartHeaderBytes) == 0) return {};
  return make_error(ErrorCode::kDataLoss, "the header of {} does not match table {} of model.json",
                    path, spec.name());
}

Status verify_checksum(const std::string& path, uint64_t offset, std::span<const std::byte> records,
                       uint64_t expected_checksum) {
  const uint64_t checksum = base::hash_bytes(records);
  if (checksum == expected_checksum) return {};
  return make_error(ErrorCode::kDataLoss,
                    "{} is corrupt: the checksum of bytes {} to {} is {}; expected {}", path,
                    offset, offset + records.size(), checksum, expected_checksum);
}

// Finds a wrong shard or shard_count in a manifest without a checksum.
Status verify_shard(const std::string& path, std::span<const std::byte> records,
                    const pb::ModelPart& part, uint32_t shard_count) {
  constexpr size_t kCheckedKeyCount = 256;
  for (size_t row = 0; row < std::min<size_t>(part.row_count(), kCheckedKeyCount); ++row) {
    const auto key =
        table::load_unaligned<uint64_t>(&records[row * (records.size() / part.row_count())]);
    if (protocol::get_shard(key, shard_count) == part.shard()) continue;
    return make_error(ErrorCode::kDataLoss,
                      "{} has key {}, which is not in shard {} of {}; {} is corrupt", path, key,
                      part.shard(), shard_count, kManifestName);
  }
  return {};
}

// Half of the free memory remains for the index and for the rest of the process.
Result<std::shared_ptr<std::byte>> allocate_copy(uint64_t byte_count) {
  return base::make_private_mapping(byte_count, base::measure_free_memory() / 2);
}

Result<MappedPart> verify_part(const std::string& path, std::shared_ptr<const std::byte> file,
                               const pb::TableSpec& spec, const pb::ModelPart& part) {
  RETURN_IF_ERROR(verify_header(path, file.get(), spec, part));
  const auto records =
      std::span(file.get(), get_part_file_size(spec, part)).subspan(table::kPartHeaderBytes);
  RETURN_IF_ERROR(verify_checksum(path, table::kPartHeaderBytes, records, part.checksum()));
  return MappedPart{std::move(file), records};
}

}  // namespace

std::string format_model_metadata(pb::ModelMetadata metadata) {
  metadata.set_format(std::string(kFormatName));
  metadata.set_format_version(kModelFormatVersion);
  metadata.clear_checksum();
  protocol::Json json = protocol::convert_to_json(metadata);
  json["checksum"] = compute_manifest_checksum(protocol::format_json(json), "");
  return protocol::format_json(json);
}

Result<ModelFiles> find_model_files(const std::string& location,
                                    const object_store::RetryPolicy& retry) {
  Result<ModelFiles> files = read_manifest(location, kManifestName, retry);
  if (files.ok() || !location.ends_with(".json")) return files;
  const size_t name_index = location.rfind('/') + 1;
  return read_manifest(name_index == 0 ? "." : location.substr(0, name_index),
                       location.substr(name_index), retry);
}

Result<pb::ModelMetadata> read_model_metadata(const std::string& location) {
  ASSIGN_OR_RETURN(ModelFiles files, find_model_files(location));
  return std::move(files.metadata);
}

uint64_t get_part_file_size(const pb::TableSpec& spec, const pb::ModelPart& part) {
  return table::kPartHeaderBytes + part.row_count() * table::get_part_record_bytes(spec);
}

Result<StoredModel> StoredModel::open(const std::string& location,
                                      const object_store::RetryPolicy& retry) {
  ASSIGN_OR_RETURN(const ModelFiles files, find_model_files(location, retry));
  return open(files);
}

Result<StoredModel> StoredModel::open(const ModelFiles& files) {
  return copy_parts(files.metadata, files.directory->locate_file(""),
                    [&](const pb::ModelPart& part, std::span<std::byte> file) {
                      return files.directory->read_range(part.file(), file.size(), 0, file);
                    });
}

Result<StoredModel> StoredModel::copy_parts(const pb::ModelMetadata& metadata,
                                            const std::string& location, PartReader read_part) {
  struct Task {
    int table_index;
    int part_index;
    uint64_t offset;  // In the copy.
  };
  StoredModel model;
  model.metadata_ = metadata;
  std::vector<Task> tasks;
  uint64_t byte_count = 0;
  for (int table_index = 0; table_index < metadata.tables_size(); ++table_index) {
    const pb::ModelTable& table = metadata.tables(table_index);
    model.parts_.emplace_back(table.parts_size());
    model.indexes_.push_back(std::make_shared<LazyIndex>());
    for (int part_index = 0; part_index < table.parts_size(); ++part_index) {
      tasks.push_back({table_index, part_index, byte_count});
      byte_count += base::round_up(get_part_file_size(table.spec(), table.parts(part_index)),
                                   base::kCacheLineBytes);
    }
  }
  const Result<std::shared_ptr<std::byte>> copy = allocate_copy(byte_count);
  if (!copy.ok()) {
    return make_error(copy.status().code(), "copying {}: {}", location, copy.status().message());
  }
  const auto copy_part = [&](uint64_t task_index) {
    const Task& task = tasks[task_index];
    const pb::ModelTable& table = metadata.tables(task.table_index);
    const pb::ModelPart& part = table.parts(task.part_index);
    const std::string path = object_store::join_location(location, part.file());
    const std::span file(copy->get() + task.offset, get_part_file_size(table.spec(), part));
    RETURN_IF_ERROR(read_part(part, file));
    MappedPart& mapped = model.parts_[task.table_index][task.part_index];
    ASSIGN_OR_RETURN(mapped, verify_part(path, {*copy, file.data()}, table.spec(), part));
    return verify_shard(path, mapped.records, part, metadata.shard_count());
  };
  RETURN_IF_ERROR(base::run_parallel_tasks(
      tasks.size(),
      object_store::is_s3_url(location) ? kDownloadThreadCount : base::get_cpu_count(), copy_part));
  return model;
}

const std::shared_ptr<const TableIndex>& StoredModel::get_index(size_t table_index) const {
  LazyIndex& lazy = *indexes_[table_index];
  std::call_once(lazy.flag, [&] { lazy.index = std::make_shared<TableIndex>(*this, table_index); });
  return lazy.index;
}

Result<MappedPart> map_part(object_store::Directory& directory, const pb::TableSpec& spec,
                            const pb::ModelPart& part) {
  const uint64_t file_size = get_part_file_size(spec, part);
  ASSIGN_OR_RETURN(std::shared_ptr<std::byte> copy, allocate_copy(file_size));
  RETURN_IF_ERROR(directory.read_range(part.file(), file_size, 0, {copy.get(), file_size}));
  return verify_part(directory.locate_file(part.file()), std::move(copy), spec, part);
}

Result<base::Buffer> read_part_block(object_store::Directory& directory, const pb::TableSpec& spec,
                                     const pb::ModelPart& part, int block_index) {
  const std::string path = directory.locate_file(part.file());
  const uint64_t file_size = get_part_file_size(spec, part);
  const uint64_t block_bytes =
      table::get_block_row_count(spec) * table::get_part_record_bytes(spec);
  const uint64_t offset = table::kPartHeaderBytes + block_index * block_bytes;
  const size_t byte_count = std::min(block_bytes, file_size - offset);
  const size_t header_bytes = block_index == 0 ? table::kPartHeaderBytes : 0;
  const base::Buffer bytes(header_bytes + byte_count);
  RETURN_IF_ERROR(
      directory.read_range(part.file(), file_size, offset - header_bytes, bytes.span()));
  if (header_bytes > 0) RETURN_IF_ERROR(verify_header(path, bytes.data(), spec, part));
  base::Buffer records = bytes.slice(header_bytes, byte_count);
  RETURN_IF_ERROR(verify_checksum(path, offset, records.span(), part.block_checksums(block_index)));
  return records;
}

}  // namespace spotps::models
