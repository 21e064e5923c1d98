// Binds the copy between a module's parameters and its table rows.

#include <algorithm>

#include "binding_support.h"

namespace spotps {
namespace {

using namespace py::literals;

// Copies lengths[i] values from source_offsets[i] in source to target_offsets[i] in target.
void copy_segments(const Array<float>& source, const Array<uint64_t>& source_offsets,
                   Array<float>& target, const Array<uint64_t>& target_offsets,
                   const Array<uint64_t>& lengths) {
  if (source_offsets.size() != lengths.size() || target_offsets.size() != lengths.size()) {
    throw py::value_error("the offsets and lengths of the segments differ in size");
  }
  const auto is_inside = [](uint64_t offset, uint64_t length, uint64_t size) {
    return offset <= size && length <= size - offset;
  };
  const std::span<const float> source_values = view_array(source);
  const std::span<float> target_values(target.mutable_data(), target.size());
  for (size_t index = 0; index < view_array(lengths).size(); ++index) {
    const uint64_t length = lengths.data()[index];
    const uint64_t source_offset = source_offsets.data()[index];
    const uint64_t target_offset = target_offsets.data()[index];
    if (!is_inside(source_offset, length, source_values.size()) ||
        !is_inside(target_offset, length, target_values.size())) {
      throw py::value_error("a segment exceeds its source or its target");
    }
    std::copy_n(source_values.data() + source_offset, length, target_values.data() + target_offset);
  }
}

}  // namespace

void bind_segments(py::module_& module) {
  module.def("copy_segments", &copy_segments, "source"_a, "source_offsets"_a,
             "target"_a.noconvert(), "target_offsets"_a, "lengths"_a);
}

}  // namespace spotps
