#include "models/store/shard_writer.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/file_system.h"
#include "table/part_format.h"

namespace spotps::models {
namespace {

bool are_floats_finite(const std::byte* floats, size_t float_count) {
  constexpr uint32_t kExponentMask = 0x7f800000;
  bool is_finite = true;
  for (size_t index = 0; index < float_count; ++index) {
    const auto bits = table::load_unaligned<uint32_t>(floats + index * sizeof(float));
    is_finite &= (bits & kExponentMask) != kExponentMask;
  }
  return is_finite;
}

}  // namespace

class ShardWriter::PartWriter {
 public:
  PartWriter(const std::string& directory, const pb::TableSpec& spec, size_t table_index,
             protocol::ShardId shard)
      : spec_(spec),
        layout_(protocol::make_row_layout(spec)),
        record_bytes_(table::get_record_bytes(layout_)) {
    part_.set_shard(shard);
    part_.set_file(fmt::format("table{}-shard{:04}.npy", table_index, shard));
    path_ = directory + "/" + part_.file();
    XXH3_64bits_reset(&checksum_state_);
  }

  ~PartWriter() {
    if (file_) static_cast<void>(base::get_posix_file_system().remove_path(path_));
  }

  Status append_records(std::span<std::byte> records) {
    if (records.size() % record_bytes_ != 0) {
      return make_error(ErrorCode::kDataLoss, "got {} bytes of table {}; expected a multiple of {}",
                        records.size(), spec_.name(), record_bytes_);
    }
    if (layout_.has_metadata) records = keep_exported_records(records);
    if (records.empty()) return {};
    RETURN_IF_ERROR(check_finite(records));
    if (!file_) {
      ASSIGN_OR_RETURN(file_,
                       base::get_posix_file_system().open_file(path_, base::OpenMode::kCreate));
    }
    RETURN_IF_ERROR(
        file_->write_at(table::kPartHeaderBytes + part_.row_count() * record_bytes_, records));
    XXH3_64bits_update(&checksum_state_, records.data(), records.size());
    part_.set_row_count(part_.row_count() + records.size() / record_bytes_);
    return {};
  }

  Result<pb::ModelPart> finish() {
    if (!file_) return pb::ModelPart();
    const std::string header = table::make_part_header(spec_, part_.row_count());
    RETURN_IF_ERROR(file_->write_at(0, std::as_bytes(std::span(header))));
    RETURN_IF_ERROR(file_->sync());
    file_.reset();
    part_.set_checksum(XXH3_64bits_digest(&checksum_state_));
    return part_;
  }

 private:
  std::span<std::byte> keep_exported_records(std::span<std::byte> records) const {
    size_t kept_bytes = 0;
    for (size_t offset = 0; offset < records.size(); offset += record_bytes_) {
      if (!protocol::is_row_exported(spec_, layout_, &records[offset + table::kKeyBytes])) continue;
      if (kept_bytes != offset) std::memcpy(&records[kept_bytes], &records[offset], record_bytes_);
      kept_bytes += record_bytes_;
    }
    return records.first(kept_bytes);
  }

  Status check_finite(std::span<const std::byte> records) const {
    if (spec_.value_type() != pb::FLOAT32) return {};
    const size_t float_count = layout_.dimension + layout_.state_count;
    for (size_t offset = 0; offset < records.size(); offset += record_bytes_) {
      if (are_floats_finite(&records[offset + table::kKeyBytes], float_count)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "training diverged: key {} of table {} has a value or an optimizer state "
                        "that is not finite",
                        table::load_unaligned<uint64_t>(&records[offset]), spec_.name());
    }
    return {};
  }

  XXH3_state_t checksum_state_{};
  const pb::TableSpec& spec_;
  protocol::RowLayout layout_;
  size_t record_bytes_;
  std::string path_;
  pb::ModelPart part_;
  std::unique_ptr<base::File> file_;
};

ShardWriter::ShardWriter(const std::string& directory, const TableSpecs& tables,
                         protocol::ShardId shard) {
  for (const pb::TableSpec& spec : tables) {
    parts_.push_back(std::make_unique<PartWriter>(directory, spec, parts_.size(), shard));
  }
}

ShardWriter::~ShardWriter() = default;

Status ShardWriter::append_records(uint32_t table_index, std::span<std::byte> records) {
  if (table_index >= parts_.size()) {
    return make_error(ErrorCode::kDataLoss, "table_index is {}; expected less than {}", table_index,
                      parts_.size());
  }
  return parts_[table_index]->append_records(records);
}

Result<std::vector<pb::ModelPart>> ShardWriter::finish() {
  std::vector<pb::ModelPart> parts;
  for (const auto& writer : parts_) {
    ASSIGN_OR_RETURN(parts.emplace_back(), writer->finish());
  }
  return parts;
}

}  // namespace spotps::models
