#include "arrow_module/thrift_reader.h"

namespace spotps::arrow_module {
namespace {

enum Type : uint8_t {
  kNone,
  kTrue,
  kFalse,
  kByte,
  kInt16,
  kInt32,
  kInt64,
  kDouble,
  kBinary,
  kList,
  kSet,
  kMap,
  kStruct
};

constexpr int kMaxDepth = 64;

int64_t take_zigzag(Bytes& bytes) {
  const uint64_t value = take_varint(bytes);
  return static_cast<int64_t>(value >> 1 ^ -(value & 1));
}

// Returns the number and the type of the elements.
std::pair<uint64_t, int> take_list_header(Bytes& bytes) {
  const uint8_t header = take_bytes(bytes, 1)[0];
  return {header >> 4 == 15 ? take_varint(bytes) : header >> 4, header & 15};
}

// Removes at least one byte. A boolean is a collection's element.
void skip_value(Bytes& bytes, int type, int depth) {
  if (depth > kMaxDepth) throw parquet::ParquetException("metadata is nested too deeply");
  if (type >= kTrue && type <= kByte) {
    take_bytes(bytes, 1);
  } else if (type >= kInt16 && type <= kInt64) {
    take_varint(bytes);
  } else if (type == kDouble || type == kBinary) {
    const uint64_t size = type == kDouble ? sizeof(double) : take_varint(bytes);
    take_bytes(bytes, size);
  } else if (type == kList || type == kSet) {
    for (auto [count, element_type] = take_list_header(bytes); count > 0; --count) {
      skip_value(bytes, element_type, depth + 1);
    }
  } else if (type == kMap) {
    uint64_t count = take_varint(bytes);
    for (const int types = count > 0 ? take_bytes(bytes, 1)[0] : 0; count > 0; --count) {
      skip_value(bytes, types >> 4, depth + 1);
      skip_value(bytes, types & 15, depth + 1);
    }
  } else if (type == kStruct) {
    for (ThriftStruct fields(bytes, depth + 1); fields.next_field();) {
    }
  } else {
    throw parquet::ParquetException("metadata has the unknown Thrift type ", type);
  }
}

}  // namespace

bool ThriftStruct::next_field() {
  if (unread_type_ > kFalse) skip_value(bytes_, unread_type_, depth_);
  const uint8_t header = take_bytes(bytes_, 1)[0];
  unread_type_ = header & 15;
  if (unread_type_ == kNone) return false;
  field_id_ = static_cast<int16_t>(header < 16 ? take_zigzag(bytes_) : field_id_ + (header >> 4));
  return true;
}

bool ThriftStruct::read_bool() const { return unread_type_ == kTrue; }

int32_t ThriftStruct::read_int32() {
  consume_type(kInt32);
  return static_cast<int32_t>(take_zigzag(bytes_));
}

int64_t ThriftStruct::read_int64() {
  consume_type(kInt64);
  return take_zigzag(bytes_);
}

ThriftStruct ThriftStruct::read_struct() {
  consume_type(kStruct);
  return ThriftStruct(bytes_, depth_ + 1);
}

uint64_t ThriftStruct::read_list_size() {
  consume_type(kList);
  return take_list_header(bytes_).first;
}

void ThriftStruct::consume_type(int expected_type) {
  if (const int type = std::exchange(unread_type_, kNone); type != expected_type) {
    throw parquet::ParquetException("metadata field ", field_id_, " has the Thrift type ", type,
                                    "; expected ", expected_type);
  }
}

}  // namespace spotps::arrow_module
