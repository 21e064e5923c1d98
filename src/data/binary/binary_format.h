#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/scalar_bytes.h"

// file   = magic, u32 version, record..., u32 size of the last record, magic
// record = payload, u64 XXH3 of the payload
// A payload is a block, a pb::BinaryIndex or, last, the pb::BinaryFooter.
namespace spotps::data {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::string_view kBinaryMagic = "\x89SPOTPS\n";
inline constexpr uint32_t kBinaryVersion = 2;
inline constexpr size_t kBinaryHeaderSize = kBinaryMagic.size() + sizeof(uint32_t);
inline constexpr size_t kBinaryTrailerSize = sizeof(uint32_t) + kBinaryMagic.size();
inline constexpr size_t kMaxRecordSize = 256 << 20;

inline std::string make_record(std::string payload) {
  base::append_scalar(payload, base::hash_bytes(payload));
  return payload;
}

// Returns nullopt if the checksum does not match.
inline std::optional<std::string_view> get_record_payload(std::string_view record) {
  uint64_t checksum = 0;
  if (record.size() < sizeof(checksum)) return std::nullopt;
  const std::string_view payload = record.substr(0, record.size() - sizeof(checksum));
  std::memcpy(&checksum, record.data() + payload.size(), sizeof(checksum));
  return checksum == base::hash_bytes(payload) ? std::optional(payload) : std::nullopt;
}

}  // namespace spotps::data
