#pragma once

#include <parquet/schema.h>
#include <parquet/types.h>

#include <string>

#include "data/features/cell.h"

namespace spotps::arrow_module {

// Turns the stored values of a column into cells. Dates, times, decimals and UUIDs become the text
// that CSV exports have, which is valid until the next call.
class ValueConverter {
 public:
  explicit ValueConverter(const parquet::ColumnDescriptor& column);

  void set_reading_version(uint32_t reading_version) { reading_version_ = reading_version; }

  static data::Cell convert_value(bool value) { return value; }
  static data::Cell convert_value(float value) { return value; }
  static data::Cell convert_value(double value) { return value; }
  data::Cell convert_value(int32_t value) {
    return convert_value(is_unsigned_ ? int64_t{static_cast<uint32_t>(value)} : int64_t{value});
  }
  data::Cell convert_value(int64_t value);
  data::Cell convert_value(const parquet::Int96& value);
  data::Cell convert_value(const parquet::ByteArray& value);
  data::Cell convert_value(const parquet::FixedLenByteArray& value) {
    return convert_value(parquet::ByteArray(fixed_length_, value.ptr));
  }

 private:
  std::string_view format_time(int64_t tick_count, const char* format, int64_t day_count = 0);
  std::string_view normalize_decimal(std::string text);

  parquet::LogicalType::Type::type type_;
  uint32_t fixed_length_;
  uint32_t reading_version_ = 0;
  bool is_unsigned_ = false;
  int decimal_scale_ = 0;
  int64_t ticks_per_second_ = 1'000'000'000;
  std::string text_;
};

}  // namespace spotps::arrow_module
