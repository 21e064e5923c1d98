#pragma once

#include <parquet/encoding.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "arrow_module/seekable_pages.h"
#include "arrow_module/thrift_reader.h"

namespace spotps::arrow_module {

// Decodes a DELTA_BINARY_PACKED page of INT32 values. DuckDB computes their deltas in 64 bits, and
// Arrow's INT32 decoder refuses or truncates those that need 33. Its INT64 decoder reads the same
// format, and the sums are equal modulo 2^32 whether or not the writer's deltas wrapped around.
class Int32DeltaDecoder {
 public:
  explicit Int32DeltaDecoder(const Page& page)
      : decoder_(parquet::MakeTypedDecoder<parquet::Int64Type>(
            parquet::Encoding::DELTA_BINARY_PACKED, nullptr, get_memory_pool())) {
    decoder_->SetData(page.header.entry_count, page.bytes.data(), page.bytes.size());
  }

  // Throws on corrupt input, or if the page has fewer than count further values.
  void decode_values(int32_t* values, int count) {
    wide_values_.resize(count);
    if (decoder_->Decode(wide_values_.data(), count) != count) throw TruncationError();
    std::ranges::transform(wide_values_, values,
                           [](int64_t value) { return static_cast<int32_t>(value); });
  }

 private:
  std::unique_ptr<parquet::TypedDecoder<parquet::Int64Type>> decoder_;
  std::vector<int64_t> wide_values_;
};

}  // namespace spotps::arrow_module
