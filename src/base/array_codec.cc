#include "base/array_codec.h"

#include <algorithm>
#include <type_traits>

#include "base/errors.h"
#include "base/scalar_bytes.h"
#include "base/vectorize.h"

namespace spotps::base {
namespace {

constexpr int kCompressionLevel = 1;

template <typename T>
using Bits = std::conditional_t<sizeof(T) == 8, uint64_t, uint32_t>;

template <typename T>
SPOTPS_VECTORIZED void extract_plane(std::span<const T> elements, int plane_index,
                                     uint8_t* __restrict plane) {
  for (size_t index = 0; index < elements.size(); ++index) {
    plane[index] = std::bit_cast<Bits<T>>(elements[index]) >> (8 * plane_index);
  }
}

template <typename T>
SPOTPS_VECTORIZED void merge_planes(const uint8_t* __restrict planes, std::span<T> elements) {
  for (size_t index = 0; index < elements.size(); ++index) {
    Bits<T> bits = 0;
    for (size_t plane_index = 0; plane_index < sizeof(T); ++plane_index) {
      bits |= Bits<T>{planes[plane_index * elements.size() + index]} << (8 * plane_index);
    }
    elements[index] = std::bit_cast<T>(bits);
  }
}

}  // namespace

template <typename T>
void ArrayEncoder::append_array(std::span<const T> elements, std::string& output) {
  Bits<T> used_bits = 0;
  for (const T element : elements) used_bits |= std::bit_cast<Bits<T>>(element);
  const uint8_t plane_count = (std::bit_width(used_bits) + 7) / 8;
  append_scalar(output, plane_count);
  plane_.resize(elements.size());
  frame_.resize(std::max(frame_.size(), ZSTD_compressBound(plane_.size())));
  for (int plane_index = 0; plane_index < plane_count; ++plane_index) {
    extract_plane(elements, plane_index, plane_.data());
    const size_t frame_size = ZSTD_compressCCtx(context_.get(), frame_.data(), frame_.size(),
                                                plane_.data(), plane_.size(), kCompressionLevel);
    SPOTPS_CHECK(!ZSTD_isError(frame_size));
    append_scalar<uint32_t>(output, frame_size);
    output.append(frame_, 0, frame_size);
  }
}

template <typename T>
bool ArrayDecoder::take_array(std::string_view& input, size_t element_count,
                              std::vector<T>& elements) {
  uint8_t plane_count = 0;
  if (!take_scalar(input, plane_count) || plane_count > sizeof(T)) return false;
  planes_.resize(std::max(planes_.size(), sizeof(T) * element_count));
  uint8_t* plane = planes_.data();
  for (int plane_index = 0; plane_index < plane_count; ++plane_index, plane += element_count) {
    uint32_t frame_size = 0;
    if (!take_scalar(input, frame_size) || frame_size > input.size()) return false;
    const size_t plane_size =
        ZSTD_decompressDCtx(context_.get(), plane, element_count, input.data(), frame_size);
    if (plane_size != element_count) return false;
    input.remove_prefix(frame_size);
  }
  std::fill_n(plane, (sizeof(T) - plane_count) * element_count, 0);
  elements.resize(element_count);
  merge_planes<T>(planes_.data(), elements);
  return true;
}

template void ArrayEncoder::append_array(std::span<const uint32_t>, std::string&);
template void ArrayEncoder::append_array(std::span<const uint64_t>, std::string&);
template void ArrayEncoder::append_array(std::span<const float>, std::string&);
template bool ArrayDecoder::take_array(std::string_view&, size_t, std::vector<uint32_t>&);
template bool ArrayDecoder::take_array(std::string_view&, size_t, std::vector<uint64_t>&);
template bool ArrayDecoder::take_array(std::string_view&, size_t, std::vector<float>&);

}  // namespace spotps::base
