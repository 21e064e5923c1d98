#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "base/bfloat16.h"
#include "protocol/slice.h"

// The rows of the compact operations. A table that blends updates has a weight w and, optionally, a
// group of K factors. With H a group's accumulator and s the commit's staleness_fraction:
//
//   kBlend: w += u - c * w;  H += q
//   kStep:  w -= (g + decay * w) / max(sqrt(A + H + g^2) / rate, damping * s * H);  H += g^2
//
//   operation    the weight   the factors, if any      with admission
//   kReadState   w, H         vector, bfloat16 H
//   kReadValues  w            vector
//   kBlend       u, q, c      vector, bfloat16 q, c    u16 occurrence count
//   kStep        g            vector
//
// The weight's fields have the block's precision, except that kFloat8 keeps bfloat16 for w, H and
// u. A vector is a bfloat16 scale and K signed integers that multiply it, of 16 bits with kFloat32
// and else of 8. Rows are not aligned.

namespace spotps::protocol {

// Number formats. random selects how a format with few bits rounds: if it is uniform, the expected
// decoded value is the encoded one.
struct Float32 {
  using Code = float;
  static Code encode(float value, uint32_t /*random*/ = 0) { return value; }
  static float decode(Code code) { return code; }
};

struct Bfloat16 {
  using Code = uint16_t;
  static Code encode(float value, uint32_t /*random*/ = 0) { return base::encode_bfloat16(value); }
  static float decode(Code code) { return base::decode_bfloat16(code); }
};

// The code is the exponent and mantissa of magnitude + 2^kMinExponent, which represents zero and
// small values without subnormal arithmetic. Larger magnitudes than the highest code's saturate.
template <bool kIsSigned, int kMantissaBits, int kMinExponent>
struct Float8 {
  using Code = uint8_t;

  static constexpr int kShift = 23 - kMantissaBits;
  static constexpr uint32_t kMaxMagnitudeCode = kIsSigned ? 0x7f : 0xff;
  static constexpr uint32_t kOffsetBits = uint32_t{127 + kMinExponent} << 23;
  static constexpr float kOffset = std::bit_cast<float>(kOffsetBits);

  static Code encode(float value, uint32_t random) {
    const uint32_t bits = std::bit_cast<uint32_t>(std::abs(value) + kOffset) - kOffsetBits;
    const uint32_t sign = kIsSigned ? std::bit_cast<uint32_t>(value) >> 31 << 7 : 0;
    return sign | std::min((bits + (random >> (32 - kShift))) >> kShift, kMaxMagnitudeCode);
  }
  static float decode(Code code) {
    const float magnitude =
        std::bit_cast<float>(((code & kMaxMagnitudeCode) << kShift) + kOffsetBits) - kOffset;
    const uint32_t sign = kIsSigned ? uint32_t{code} >> 7 << 31 : 0;
    return std::bit_cast<float>(std::bit_cast<uint32_t>(magnitude) | sign);
  }
};

template <typename ValueFormat, typename GradientFormat = ValueFormat,
          typename SquareSumFormat = ValueFormat, typename ContractionFormat = ValueFormat>
struct RowFormats {
  using Value = ValueFormat;  // Of w, H and u.
  using Gradient = GradientFormat;
  using SquareSum = SquareSumFormat;
  using Contraction = ContractionFormat;
  using Level =
      std::conditional_t<std::is_same_v<Value, Float32>, int16_t, int8_t>;  // Of a vector.
};

// |g| is below 3.75, and q below 983,040.
using Float8Formats =
    RowFormats<Bfloat16, Float8<true, 3, -14>, Float8<false, 3, -12>, Float8<false, 4, -15>>;

// Returns visit(formats), with the RowFormats of precision.
template <typename Visitor>
auto visit_formats(Precision precision, Visitor visit) {
  if (precision == Precision::kFloat8) return visit(Float8Formats());
  if (precision == Precision::kBfloat16) return visit(RowFormats<Bfloat16>());
  return visit(RowFormats<Float32>());
}

// Returns visit(factor_count), with a compile-time constant for the usual counts.
template <typename Visitor>
auto visit_factor_count(size_t factor_count, Visitor visit) {
  if (factor_count == 0) return visit(std::integral_constant<size_t, 0>());
  if (factor_count == 16) return visit(std::integral_constant<size_t, 16>());
  return visit(factor_count);
}

constexpr size_t kMaxCompactFactorCount = 256;

// The parameters of a kStep block, for values in the table's units.
struct StepParameters {
  struct Group {
    float learning_rate = 1;
    float initial_accumulator = 1;
    float damping = 0;
    // These two apply to factors only. The scale multiplies factors whose H is 0, before the step.
    float decay = 0;
    float initial_value_scale = 1;
  };

  Group weight;
  Group factors;
};

static_assert(sizeof(StepParameters) == kStepParameterBytes);

// Returns the size of a row of a compact operation, or of its reply if it is a read.
template <typename Formats>
constexpr size_t get_compact_row_bytes(Operation operation, size_t factor_count,
                                       bool has_admission = false) {
  constexpr size_t kValueBytes = sizeof(typename Formats::Value::Code);
  const auto get_factor_bytes = [&](size_t field_count) {
    return factor_count == 0 ? 0
                             : factor_count * sizeof(typename Formats::Level) +
                                   sizeof(Bfloat16::Code) * (1 + field_count);
  };
  switch (operation) {
    case Operation::kReadState:
      return 2 * kValueBytes + get_factor_bytes(1);
    case Operation::kReadValues:
      return kValueBytes + get_factor_bytes(0);
    case Operation::kBlend:
      return kValueBytes + sizeof(typename Formats::SquareSum::Code) +
             sizeof(typename Formats::Contraction::Code) + get_factor_bytes(2) +
             (has_admission ? sizeof(uint16_t) : 0);
    default:
      return sizeof(typename Formats::Gradient::Code) + get_factor_bytes(0);
  }
}

inline size_t get_compact_row_bytes(Operation operation, Precision precision, size_t factor_count,
                                    bool has_admission) {
  return visit_formats(precision, [&]<typename Formats>(Formats) {
    return get_compact_row_bytes<Formats>(operation, factor_count, has_admission);
  });
}

// Reads consecutive fields of compact rows.
class FieldReader {
 public:
  explicit FieldReader(const std::byte* bytes) : bytes_(bytes) {}

  template <typename Code>
  Code read_code() {
    Code code;
    std::memcpy(&code, bytes_, sizeof(code));
    bytes_ += sizeof(code);
    return code;
  }

  template <typename Format>
  float read_number() {
    return Format::decode(read_code<typename Format::Code>());
  }

  template <typename Level>
  void skip_vector(size_t count) {
    bytes_ += sizeof(Bfloat16::Code) + count * sizeof(Level);
  }

 private:
  const std::byte* bytes_;
};

// Writes consecutive fields of compact rows.
class FieldWriter {
 public:
  explicit FieldWriter(std::byte* bytes) : bytes_(bytes) {}

  template <typename Code>
  void write_code(Code code) {
    std::memcpy(bytes_, &code, sizeof(code));
    bytes_ += sizeof(code);
  }

  template <typename Format>
  void write_number(float value, uint32_t random = 0) {
    write_code(Format::encode(value, random));
  }

  template <typename Level>
  void skip_vector(size_t count) {
    bytes_ += sizeof(Bfloat16::Code) + count * sizeof(Level);
  }

 private:
  std::byte* bytes_;
};

}  // namespace spotps::protocol
