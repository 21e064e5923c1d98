#pragma once

#include <parquet/exception.h>

#include <utility>

#include "arrow_module/source_file.h"

namespace spotps::arrow_module {

struct TruncationError : parquet::ParquetException {
  TruncationError() : ParquetException(std::string("a page or its metadata is truncated")) {}
};

// Removes and returns the first size bytes.
inline Bytes take_bytes(Bytes& bytes, uint64_t size) {
  if (size > bytes.size()) throw TruncationError();
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

inline uint64_t take_varint(Bytes& bytes) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const uint64_t byte = take_bytes(bytes, 1)[0];
    value |= (byte & 127) << shift;
    if (byte < 128) return value;
  }
  throw parquet::ParquetException("a variable-length integer exceeds 64 bits");
}

// Iterates over the fields of a struct in Thrift's compact protocol, and removes them from the
// caller's bytes. Throws on corrupt input.
class ThriftStruct {
 public:
  explicit ThriftStruct(Bytes& bytes, int depth = 0) : bytes_(bytes), depth_(depth) {}

  // Skips the current field's value unless it has been read. Returns false at the struct's end.
  bool next_field();
  int get_field_id() const { return field_id_; }

  // These read the current field's value.
  bool read_bool() const;
  int32_t read_int32();
  int64_t read_int64();
  // The result must be iterated to its end.
  ThriftStruct read_struct();
  // Returns the number of structs in a list, which the caller must then remove from the bytes.
  uint64_t read_list_size();

 private:
  void consume_type(int expected_type);

  Bytes& bytes_;
  int depth_;
  int16_t field_id_ = 0;
  int unread_type_ = 0;
};

}  // namespace spotps::arrow_module
