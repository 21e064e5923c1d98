#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace spotps::table {

// A processor that has one of these also has the earlier ones.
enum class InstructionSet { kPortable, kAvx2, kAvx512 };

InstructionSet detect_instruction_set();

// Moves the singular values of a row-major matrix to about 1 by Newton-Schulz iteration; a vector
// is normalized. A row or column of zeros stays zero. The result's bits depend on rule_version, but
// not on instruction_set, which a BLAS library does not guarantee. See journal/window-step.md.
void orthogonalize_matrix(std::span<float> values, size_t row_count, size_t column_count,
                          uint32_t rule_version,
                          InstructionSet instruction_set = detect_instruction_set());

}  // namespace spotps::table
