#pragma once

#include "arrow_module/source_file.h"

namespace spotps::arrow_module {

// Decodes Parquet's hybrid of run-length encoding and bit packing, which stores levels and
// dictionary indexes. Throws on corrupt input.
class HybridDecoder {
 public:
  // decode_values may overwrite this many values beyond those that it returns.
  static constexpr size_t kOutputPadding = 32;

  HybridDecoder() = default;
  // bytes must lie in a PaddedBuffer. With requires_all_groups, only the last group of a packed run
  // may be truncated.
  HybridDecoder(Bytes bytes, uint32_t bit_width, bool requires_all_groups = true);

  // Takes all remaining bytes as packed values, without a header. Requires bit_width > 0.
  void start_final_packed_run();

  void decode_values(uint32_t* values, size_t count);

 private:
  void start_run();

  Bytes bytes_;  // After the current run.
  uint32_t bit_width_ = 0;
  bool requires_all_groups_ = true;
  uint64_t run_length_ = 0;
  uint64_t run_index_ = 0;                 // Of the next value.
  const uint8_t* packed_bytes_ = nullptr;  // Null in a run of repeated_value_.
  uint32_t repeated_value_ = 0;
};

}  // namespace spotps::arrow_module
