#include "arrow_module/value_converter.h"

#include <arrow/util/decimal.h>
#include <arrow/util/float16.h>

#include <ctime>

namespace spotps::arrow_module {
namespace {

using LogicalType = parquet::LogicalType;

constexpr const char* kTimestampFormat = "%Y-%m-%d %H:%M:%S";
constexpr int64_t kSecondsPerDay = 86'400;

int64_t get_ticks_per_second(LogicalType::TimeUnit::unit unit) {
  if (unit == LogicalType::TimeUnit::MILLIS) return 1000;
  return unit == LogicalType::TimeUnit::MICROS ? 1'000'000 : 1'000'000'000;
}

std::string format_uuid(const parquet::ByteArray& value) {
  std::string text;
  for (uint32_t index = 0; index < value.len; ++index) {
    if (index == 4 || index == 6 || index == 8 || index == 10) text += '-';
    for (const int shift : {4, 0}) text += "0123456789abcdef"[value.ptr[index] >> shift & 15];
  }
  return text;
}

}  // namespace

ValueConverter::ValueConverter(const parquet::ColumnDescriptor& column)
    : type_(column.logical_type()->type()), fixed_length_(column.type_length()) {
  const LogicalType& type = *column.logical_type();
  if (type.is_int()) is_unsigned_ = !static_cast<const parquet::IntLogicalType&>(type).is_signed();
  if (type.is_decimal())
    decimal_scale_ = static_cast<const parquet::DecimalLogicalType&>(type).scale();
  if (type.is_date()) ticks_per_second_ = 1;
  if (type.is_time()) {
    ticks_per_second_ =
        get_ticks_per_second(static_cast<const parquet::TimeLogicalType&>(type).time_unit());
  }
  if (type.is_timestamp()) {
    ticks_per_second_ =
        get_ticks_per_second(static_cast<const parquet::TimestampLogicalType&>(type).time_unit());
  }
}

data::Cell ValueConverter::convert_value(int64_t value) {
  switch (type_) {
    case LogicalType::Type::DATE:
      return format_time(value * kSecondsPerDay, "%Y-%m-%d");
    case LogicalType::Type::TIME:
      if (reading_version_ >= 3 && value == kSecondsPerDay * ticks_per_second_) {
        return std::string_view("24:00:00");
      }
      return format_time(value, "%H:%M:%S");
    case LogicalType::Type::TIMESTAMP:
      return format_time(value, kTimestampFormat);
    case LogicalType::Type::DECIMAL:
      return normalize_decimal(arrow::Decimal128(value).ToString(decimal_scale_));
    default:
      return is_unsigned_ ? data::Cell(static_cast<uint64_t>(value)) : data::Cell(value);
  }
}

data::Cell ValueConverter::convert_value(const parquet::Int96& value) {
  // 64-bit nanoseconds wrap outside the years 1678 to 2261. Older models have the keys of that
  // text.
  if (reading_version_ < 2)
    return format_time(parquet::Int96GetNanoSeconds(value), kTimestampFormat);
  const uint64_t nanoseconds = uint64_t{value.value[1]} << 32 | value.value[0];
  return format_time(static_cast<int64_t>(nanoseconds), kTimestampFormat,
                     int64_t{value.value[2]} - parquet::kJulianToUnixEpochDays);
}

data::Cell ValueConverter::convert_value(const parquet::ByteArray& value) {
  switch (type_) {
    case LogicalType::Type::FLOAT16:
      return arrow::util::Float16::FromLittleEndian(value.ptr).ToFloat();
    case LogicalType::Type::UUID:
      text_ = format_uuid(value);
      return text_;
    case LogicalType::Type::DECIMAL:
      if (const auto number = arrow::Decimal256::FromBigEndian(value.ptr, value.len); number.ok()) {
        return normalize_decimal(number->ToString(decimal_scale_));
      }
      [[fallthrough]];
    default:
      return std::string_view(value);
  }
}

// Arrow writes "0.E-18" where Java and Python write "0E-18".
std::string_view ValueConverter::normalize_decimal(std::string text) {
  text_ = std::move(text);
  const size_t point_index = text_.find(".E");
  if (reading_version_ >= 3 && point_index != std::string::npos) text_.erase(point_index, 1);
  return text_;
}

// A fraction of a second has no trailing zeros.
std::string_view ValueConverter::format_time(int64_t tick_count, const char* format,
                                             int64_t day_count) {
  const int64_t remainder = tick_count % ticks_per_second_;
  const std::time_t seconds =
      day_count * kSecondsPerDay + tick_count / ticks_per_second_ - (remainder < 0);
  std::tm time{};
  gmtime_r(&seconds, &time);
  text_.resize(64);
  text_.resize(std::strftime(text_.data(), text_.size(), format, &time));
  // strftime does not pad the year to 4 digits.
  const size_t year_size = text_.find('-');
  if (reading_version_ >= 3 && year_size > 0 && year_size < 4) text_.insert(0, 4 - year_size, '0');
  if (remainder != 0) {
    std::string fraction = std::to_string(remainder + (remainder < 0 ? 2 : 1) * ticks_per_second_);
    fraction.front() = '.';
    text_.append(fraction, 0, fraction.find_last_not_of('0') + 1);
  }
  return text_;
}

}  // namespace spotps::arrow_module
