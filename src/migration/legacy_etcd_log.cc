#include "migration/legacy_etcd_log.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>
#include <tuple>

#include "base/file_system.h"
#include "migration/legacy_etcd_log.pb.h"

namespace spotps::migration {
namespace {

// A frame is a 64-bit header, a WalRecord, and padding to a multiple of 8 bytes. The header's low
// 56 bits are the record's size; its high byte is 0x80 | padding size, or 0 without padding.
// Files are preallocated, so a zero header ends the log.
static_assert(std::endian::native == std::endian::little);
constexpr size_t kHeaderBytes = 8;
constexpr int kPaddingShift = 56;
constexpr size_t kSectorBytes = 512;

uint32_t extend_crc32c(uint32_t checksum, std::string_view bytes) {
  static constexpr auto kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      uint32_t value = byte;
      for (int bit = 0; bit < 8; ++bit) value = (value >> 1) ^ ((value & 1) * 0x82f63b78);
      table[byte] = value;
    }
    return table;
  }();
  checksum = ~checksum;
  for (const uint8_t byte : bytes) checksum = kTable[(checksum ^ byte) & 0xff] ^ (checksum >> 8);
  return ~checksum;
}

std::string encode_frame(const etcd_pb::WalRecord& record) {
  const std::string body = record.SerializeAsString();
  const uint64_t padding_size = -body.size() % kHeaderBytes;
  const uint64_t header =
      body.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << kPaddingShift);
  std::string frame(reinterpret_cast<const char*>(&header), kHeaderBytes);
  return frame.append(body).append(padding_size, '\0');
}

// Returns whether bytes, which start at offset, are all zero within some sector: the sign of an
// interrupted write rather than of corruption.
bool has_unwritten_sector(std::string_view bytes, uint64_t offset) {
  for (size_t size = kSectorBytes - offset % kSectorBytes; !bytes.empty(); size = kSectorBytes) {
    const std::string_view sector = bytes.substr(0, size);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    bytes.remove_prefix(sector.size());
  }
  return false;
}

struct WalScan {
  // Returns false if record is invalid.
  bool add_record(const etcd_pb::WalRecord& record) {
    if (record.type() == etcd_pb::WalRecord::CHECKSUM) {
      // The first retained file continues a checksum whose records were deleted.
      if (checksum != 0 && checksum != record.checksum()) return false;
      checksum = record.checksum();
      return true;
    }
    if (extend_crc32c(checksum, record.data()) != record.checksum()) return false;
    checksum = record.checksum();
    switch (record.type()) {
      case etcd_pb::WalRecord::METADATA:
        return true;
      case etcd_pb::WalRecord::ENTRY:
        return add_entry(record.data());
      case etcd_pb::WalRecord::HARD_STATE:
        return add_hard_state(record.data());
      case etcd_pb::WalRecord::SNAPSHOT:
        return last_snapshot.ParseFromString(record.data());
      default:
        return false;
    }
  }

  // An entry replaces the earlier ones from its index on.
  bool add_entry(const std::string& data) {
    etcd_pb::RaftEntry entry;
    if (!entry.ParseFromString(data)) return false;
    std::tie(last_term, last_index) = std::pair(entry.term(), entry.index());
    return true;
  }

  // A snapshot from the leader replaces the log once the commit index covers it.
  bool add_hard_state(const std::string& data) {
    if (!hard_state.ParseFromString(data)) return false;
    if (last_snapshot.index() <= hard_state.commit_index()) {
      std::tie(last_term, last_index) = std::max(
          std::pair(last_term, last_index), std::pair(last_snapshot.term(), last_snapshot.index()));
    }
    return true;
  }

  Status add_file(const std::string& path, bool is_last_file) {
    std::ifstream file(path, std::ios::binary | std::ios::ate);
    if (!file) return make_errno_error("open", path);
    last_path = path;
    last_file_size = file.tellg();
    file.seekg(0);
    std::string body;
    etcd_pb::WalRecord record;
    uint64_t header = 0;
    for (end_offset = 0; file.read(reinterpret_cast<char*>(&header), kHeaderBytes) && header != 0;
         end_offset += kHeaderBytes + body.size()) {
      const uint64_t record_size = header & ((uint64_t{1} << kPaddingShift) - 1);
      const uint64_t padded_size = record_size + ((header >> kPaddingShift) & 7);
      body.resize(std::min(padded_size, last_file_size - end_offset - kHeaderBytes));
      if (!file.read(body.data(), std::ssize(body))) break;
      if (body.size() == padded_size &&
          record.ParseFromArray(body.data(), static_cast<int>(record_size)) && add_record(record)) {
        continue;
      }
      if (is_last_file &&
          (body.size() < padded_size || has_unwritten_sector(body, end_offset + kHeaderBytes))) {
        return {};
      }
      return make_error(ErrorCode::kDataLoss, "{}: the record at byte {} is corrupt", path,
                        end_offset);
    }
    return file.bad() ? make_errno_error("read", path) : Status();
  }

  etcd_pb::RaftHardState hard_state;
  etcd_pb::WalSnapshot last_snapshot;
  uint64_t last_term = 0;
  uint64_t last_index = 0;
  uint32_t checksum = 0;
  std::string last_path;
  uint64_t last_file_size = 0;
  uint64_t end_offset = 0;  // After the last valid frame of last_path.
};

Result<WalScan> scan_wal(const std::string& member_directory) {
  const std::string directory = member_directory + "/member/wal/";
  auto listing = base::get_posix_file_system().list_directory(directory);
  if (listing.status().code() == ErrorCode::kNotFound) listing = std::vector<std::string>();
  ASSIGN_OR_RETURN(auto names, std::move(listing));
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".wal"); });
  if (names.empty()) return make_error(ErrorCode::kDataLoss, "{} has no WAL file", directory);
  WalScan scan;
  for (const std::string& name : names) {
    RETURN_IF_ERROR(scan.add_file(directory + name, name == names.back()));
  }
  return scan;
}

}  // namespace

Result<RaftPosition> commit_legacy_etcd_log(const std::string& directory) {
  ASSIGN_OR_RETURN(const WalScan scan, scan_wal(directory));
  etcd_pb::RaftHardState hard_state;
  hard_state.set_term(std::max(scan.hard_state.term(), scan.last_term));
  hard_state.set_commit_index(scan.last_index);
  etcd_pb::WalRecord record;
  record.set_type(etcd_pb::WalRecord::HARD_STATE);
  record.set_data(hard_state.SerializeAsString());
  record.set_checksum(extend_crc32c(scan.checksum, record.data()));
  const std::string frame = encode_frame(record);

  // Shrinking and growing the file zeroes the remains of a torn write.
  for (const uint64_t size : {scan.end_offset, scan.last_file_size}) {
    if (::truncate(scan.last_path.c_str(), static_cast<off_t>(size)) != 0) {
      return make_errno_error("truncate", scan.last_path);
    }
  }
  ASSIGN_OR_RETURN(const auto file, base::get_posix_file_system().open_file(
                                        scan.last_path, base::OpenMode::kUpdate));
  RETURN_IF_ERROR(file->write_at(scan.end_offset, std::as_bytes(std::span(frame))));
  return RaftPosition{scan.last_term, scan.last_index};
}

}  // namespace spotps::migration
