#pragma once

#include <zstd.h>

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// Compresses arrays of 4-byte or 8-byte elements by byte plane: plane i holds byte i of every
// element. Planes have very different entropies, so each is a zstd frame of its own.
//
// array = u8 plane count, (u32 frame size, frame)...; the omitted high planes are zero.
namespace spotps::base {

// T is uint32_t, uint64_t or float.
class ArrayEncoder {
 public:
  template <typename T>
  void append_array(std::span<const T> elements, std::string& output);

 private:
  std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::vector<uint8_t> plane_;
  std::string frame_;
};

class ArrayDecoder {
 public:
  // Removes an array of element_count elements from the front of input. Returns false if input
  // is malformed.
  template <typename T>
  bool take_array(std::string_view& input, size_t element_count, std::vector<T>& elements);

 private:
  std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::vector<uint8_t> planes_;
};

}  // namespace spotps::base
