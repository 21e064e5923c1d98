#include "table/compact_kernel.h"

#include <array>

#include "base/vectorize.h"
#include "protocol/vector_batch.h"

namespace spotps::table {
namespace {

using protocol::Bfloat16;
using protocol::FieldReader;
using protocol::FieldWriter;
using protocol::for_each_vector_batch;
using protocol::get_compact_row_bytes;
using protocol::kMaxCompactFactorCount;
using protocol::kVectorBatchSize;
using protocol::Operation;
using protocol::StepParameters;
using protocol::VectorBatch;
using Settings = CompactKernel::Settings;

// The values, FTRL's state and the metadata.
constexpr size_t kMaxRowFloatCount = 2 * (kMaxCompactFactorCount + 2) + 1;

template <typename Formats, bool kHasState, typename Count>
SPOTPS_VECTORIZED [[gnu::flatten]] void write_replies(const Settings& table, Count factor_count,
                                                      const uint64_t* hashes,
                                                      std::span<const std::byte* const> rows,
                                                      std::byte* output) {
  using Level = typename Formats::Level;
  constexpr Operation kOperation = kHasState ? Operation::kReadState : Operation::kReadValues;
  const Settings settings = table;  // Unlike table, it cannot alias the output.
  const size_t row_bytes = get_compact_row_bytes<Formats>(kOperation, factor_count);
  const bool has_accumulators = settings.layout.state_count > 0;
  const bool has_constant_initial_rows = factor_count == 0 && settings.weight.initial_stddev == 0;
  const float constant_rows[2][2] = {{0, 0}, {settings.intercept_value, 0}};
  std::array<float, kMaxRowFloatCount> initial_row;
  const auto get_row = [&](size_t index) {
    auto address = std::bit_cast<uintptr_t>(rows[index]);
    if (has_constant_initial_rows) {
      // A branch on absent rows would be unpredictable.
      const float* const constant_row = constant_rows[hashes[index] == settings.intercept_hash];
      address |= std::bit_cast<uintptr_t>(constant_row) & -uintptr_t{address == 0};
    } else if (address == 0) {
      address = std::bit_cast<uintptr_t>(initial_row.data());
      settings.kernel->initialize_row(protocol::restore_key(hashes[index]),
                                      std::bit_cast<std::byte*>(address));
    }
    return std::bit_cast<const float*>(address);
  };
  VectorBatch<Level, Count> vectors(factor_count);
  FieldWriter writer(output);
  for_each_vector_batch(rows.size(), factor_count, [&](size_t first_index, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const float* const row = get_row(first_index + index);
      writer.write_number<typename Formats::Value>(row[0]);
      if constexpr (kHasState) {
        writer.write_number<typename Formats::Value>(has_accumulators ? row[1 + factor_count] : 0);
      }
      if (factor_count == 0) continue;
      std::memcpy(vectors.get_values(index), row + 1, factor_count * sizeof(float));
      writer.skip_vector<Level>(factor_count);
      if constexpr (kHasState) {
        writer.write_number<Bfloat16>(has_accumulators ? row[settings.factors.state_offset] : 0);
      }
    }
    if (factor_count == 0) return;
    vectors.encode(output + first_index * row_bytes + get_compact_row_bytes<Formats>(kOperation, 0),
                   row_bytes, count);
  });
}

// Updates the row's metadata and returns whether its key is admitted.
bool record_occurrences(const protocol::RowLayout& layout, uint16_t count, std::byte* row) {
  if (!layout.has_metadata) return true;
  uint16_t missing_count = protocol::read_row_metadata(layout, row).missing_occurrence_count;
  missing_count -= std::min(count, missing_count);
  protocol::write_row_metadata(layout, {.missing_occurrence_count = missing_count}, row);
  return missing_count == 0;
}

protocol::ColumnBlock view_group(const protocol::ColumnGroupParameters& group, size_t column_count,
                                 std::byte* row) {
  auto* const values = reinterpret_cast<float*>(row);
  float* const state = values + group.state_offset;
  return {values + group.first_column, state, state + 1, column_count};
}

// As protocol::blend_update, with multiplier times changes as u.
template <typename Rule, typename Count>
void blend_factors(const protocol::ColumnGroupParameters& group, Count factor_count, std::byte* row,
                   const float* __restrict changes, float multiplier, float square_sum,
                   float contraction) {
  const struct {
    float operator[](size_t index) const { return values[index] * scale; }
    const float* values;
    float scale;
  } updates = {changes, multiplier};
  protocol::blend_update<Rule>(group, view_group(group, factor_count, row), updates, square_sum,
                               contraction);
}

template <typename Formats, typename Rule, typename Count>
SPOTPS_VECTORIZED [[gnu::flatten]] void blend_rows(const Settings& table, Count factor_count,
                                                   const std::byte* updates,
                                                   std::span<std::byte* const> rows) {
  const Settings settings = table;
  const auto blend_row = [&](std::byte* row, FieldReader reader, const float* factor_changes) {
    const std::array change = {reader.read_number<typename Formats::Value>()};
    float square_sum = reader.read_number<typename Formats::SquareSum>();
    protocol::blend_update<Rule>(settings.weight, view_group(settings.weight, 1, row), change,
                                 square_sum, reader.read_number<typename Formats::Contraction>());
    if (factor_count == 0) return;
    reader.skip_vector<typename Formats::Level>(factor_count);
    square_sum = reader.read_number<Bfloat16>();
    blend_factors<Rule>(settings.factors, factor_count, row, factor_changes, 1, square_sum,
                        reader.read_number<Bfloat16>());
  };
  const size_t row_bytes =
      get_compact_row_bytes<Formats>(Operation::kBlend, factor_count, settings.has_admission);
  VectorBatch<typename Formats::Level, Count> vectors(factor_count);
  for_each_vector_batch(rows.size(), factor_count, [&](size_t first_index, size_t count) {
    if (factor_count > 0) {
      vectors.decode(updates + get_compact_row_bytes<Formats>(Operation::kBlend, 0), row_bytes,
                     count);
    }
    for (size_t index = 0; index < count; ++index, updates += row_bytes) {
      std::byte* const row = rows[first_index + index];
      const uint16_t occurrence_count =
          settings.has_admission
              ? FieldReader(updates + row_bytes - sizeof(uint16_t)).read_code<uint16_t>()
              : 1;
      if (!record_occurrences(settings.layout, occurrence_count, row)) continue;
      blend_row(row, FieldReader(updates), vectors.get_values(index));
    }
  });
}

// One column group in a batch of rows. Its square roots and divisions form a loop that vectorizes.
struct StepBatch {
  // step.damping must include the learning rate and the staleness fraction.
  void compute_step_sizes(const StepParameters::Group& step) {
#pragma GCC unroll 1  // GCC does not vectorize the loop once it has unrolled a constant count.
    for (size_t index = 0; index < kVectorBatchSize; ++index) {
      step_sizes[index] =
          step.learning_rate /
          std::max(std::sqrt(step.initial_accumulator + accumulators[index] + square_sums[index]),
                   step.damping * accumulators[index]);
    }
  }

  std::array<float, kVectorBatchSize> accumulators = {};
  std::array<float, kVectorBatchSize> square_sums = {};
  std::array<float, kVectorBatchSize> step_sizes = {};
};

template <typename Formats, typename Rule, typename Count>
SPOTPS_VECTORIZED [[gnu::flatten]] void step_rows(const Settings& table, Count factor_count,
                                                  StepParameters step, const std::byte* updates,
                                                  std::span<std::byte* const> rows) {
  // Marks the factors as scaled even if their gradient is 0.
  constexpr float kMinSquareSum = 1e-30F;
  const Settings settings = table;
  const size_t row_bytes = get_compact_row_bytes<Formats>(Operation::kStep, factor_count);
  VectorBatch<typename Formats::Level, Count> vectors(factor_count);
  std::array<float, kVectorBatchSize> gradients;
  StepBatch weights;
  StepBatch factors;
  const auto step_batch = [&](size_t count) {
#pragma GCC unroll 1
    for (size_t index = 0; index < count; ++index) {
      gradients[index] =
          FieldReader(updates + index * row_bytes).read_number<typename Formats::Gradient>();
      weights.square_sums[index] = gradients[index] * gradients[index];
    }
    for (size_t index = 0; index < count; ++index) {
      weights.accumulators[index] = *view_group(settings.weight, 1, rows[index]).accumulator;
    }
    if (factor_count > 0) {
      vectors.decode(updates + get_compact_row_bytes<Formats>(Operation::kStep, 0), row_bytes,
                     count);
      for (size_t index = 0; index < count; ++index) {
        factors.accumulators[index] =
            *view_group(settings.factors, factor_count, rows[index]).accumulator;
        factors.square_sums[index] =
            protocol::compute_mean_square(vectors.get_values(index), factor_count);
      }
      factors.compute_step_sizes(step.factors);
    }
    weights.compute_step_sizes(step.weight);
    for (size_t index = 0; index < count; ++index) {
      std::byte* const row = rows[index];
      if (!record_occurrences(settings.layout, 1, row)) continue;
      protocol::blend_update<Rule>(settings.weight, view_group(settings.weight, 1, row),
                                   std::array{-gradients[index] * weights.step_sizes[index]},
                                   weights.square_sums[index], 0);
      if (factor_count == 0) continue;
      if (step.factors.initial_value_scale != 1 && factors.accumulators[index] == 0) {
        for (float& value : std::span(view_group(settings.factors, factor_count, row).values,
                                      size_t{factor_count})) {
          value *= step.factors.initial_value_scale;
        }
      }
      const float step_size = factors.step_sizes[index];
      blend_factors<Rule>(settings.factors, factor_count, row, vectors.get_values(index),
                          -step_size, factors.square_sums[index] + kMinSquareSum,
                          std::min(step_size * step.factors.decay, 1.0F));
    }
    updates += count * row_bytes;
    rows = rows.subspan(count);
  };
  while (rows.size() >= kVectorBatchSize) step_batch(kVectorBatchSize);
  step_batch(rows.size());
}

// Returns visit(rule), with the rule of update_rules.h that has the optimizer's state.
template <typename Visitor>
void visit_rule(pb::OptimizerKind optimizer, Visitor visit) {
  if (optimizer == pb::OPTIMIZER_SGD) return visit(protocol::SgdRule());
  if (optimizer == pb::OPTIMIZER_FTRL) return visit(protocol::FtrlRule());
  return visit(protocol::AdagradRule());
}

bool are_parameters_valid(const StepParameters::Group& step) {
  return step.learning_rate > 0 && step.initial_accumulator > 0 && step.damping >= 0 &&
         step.decay >= 0 && step.initial_value_scale > 0 &&
         std::isfinite(step.learning_rate + step.initial_accumulator + step.damping + step.decay +
                       step.initial_value_scale);
}

template <typename Formats>
bool are_fields_finite(const protocol::Block& block, size_t factor_count) {
  bool is_finite = true;
  // Returns the offset of the next field.
  const auto check_field = [&]<typename Format>(Format, size_t offset, float multiplier = 1) {
    if (sizeof(typename Format::Code) == 1) return offset + 1;
    // Magnitudes are ordered as their bits are, with NaN above all.
    uint32_t max_bits = 0;
#pragma GCC unroll 4
    for (size_t index = 0; index < block.key_count; ++index) {
      FieldReader reader(block.values + index * block.row_bytes + offset);
      max_bits = std::max(max_bits, std::bit_cast<uint32_t>(reader.read_number<Format>()) << 1);
    }
    is_finite &= std::isfinite(std::bit_cast<float>(max_bits >> 1) * multiplier);
    return offset + sizeof(typename Format::Code);
  };
  const bool is_step = block.operation == Operation::kStep;
  size_t offset = 0;
  if (is_step) {
    offset = check_field(typename Formats::Gradient(), offset);
  } else {
    offset = check_field(typename Formats::Value(), offset);
    offset = check_field(typename Formats::SquareSum(), offset);
    offset = check_field(typename Formats::Contraction(), offset);
  }
  if (factor_count == 0) return is_finite;
  using Level = typename Formats::Level;
  offset = check_field(Bfloat16(), offset, std::numeric_limits<Level>::min()) +
           factor_count * sizeof(Level);
  if (!is_step) check_field(Bfloat16(), check_field(Bfloat16(), offset));
  return is_finite;
}

}  // namespace

CompactKernel::CompactKernel(const pb::TableSpec& spec, const RowKernel& kernel)
    : settings_{.kernel = &kernel,
                .layout = kernel.get_layout(),
                .optimizer = spec.optimizer(),
                .has_admission = spec.admission_count() > 1,
                .intercept_hash = protocol::hash_key(spec.intercept().key()),
                .intercept_value = spec.intercept().initial_value()} {
  const std::vector<protocol::ColumnGroupParameters> groups = make_group_parameters(spec);
  settings_.weight = groups.front();
  if (groups.size() > 1) settings_.factors = groups.back();
}

size_t CompactKernel::get_row_bytes(const protocol::BlockHeader& header) const {
  return protocol::get_compact_row_bytes(header.operation, header.precision,
                                         settings_.factors.column_count, settings_.has_admission);
}

bool CompactKernel::are_updates_valid(const protocol::Block& block) const {
  if (block.operation == Operation::kStep) {
    const auto step = FieldReader(block.get_parameters()).read_code<StepParameters>();
    if (settings_.layout.state_count == 0 || !are_parameters_valid(step.weight) ||
        !are_parameters_valid(step.factors)) {
      return false;
    }
  }
  return protocol::visit_formats(block.precision, [&]<typename Formats>(Formats) {
    return are_fields_finite<Formats>(block, settings_.factors.column_count);
  });
}

void CompactKernel::read_rows(const protocol::BlockHeader& header, std::span<const uint64_t> hashes,
                              std::span<const std::byte* const> rows, std::byte* output) const {
  protocol::visit_factor_count(settings_.factors.column_count, [&]<typename Count>(Count count) {
    const auto read_as = [&]<typename Formats>(Formats) {
      if (header.operation == Operation::kReadState) {
        return write_replies<Formats, true, Count>(settings_, count, hashes.data(), rows, output);
      }
      write_replies<Formats, false, Count>(settings_, count, hashes.data(), rows, output);
    };
    if (header.precision == protocol::Precision::kFloat32) {
      return read_as(protocol::RowFormats<protocol::Float32>());
    }
    read_as(protocol::RowFormats<Bfloat16>());
  });
}

void CompactKernel::apply_updates(const protocol::Block& block, size_t first_index,
                                  std::span<std::byte* const> rows,
                                  float staleness_fraction) const {
  const std::byte* const updates = block.values + first_index * block.row_bytes;
  const auto apply_as = [&]<typename Formats, typename Rule>(Formats, Rule, auto count) {
    if (block.operation == Operation::kBlend) {
      blend_rows<Formats, Rule>(settings_, count, updates, rows);
    } else if constexpr (!std::is_same_v<Rule, protocol::SgdRule>) {
      auto step = FieldReader(block.get_parameters()).read_code<StepParameters>();
      step.weight.damping *= step.weight.learning_rate * staleness_fraction;
      step.factors.damping *= step.factors.learning_rate * staleness_fraction;
      step_rows<Formats, Rule>(settings_, count, step, updates, rows);
    }
  };
  protocol::visit_formats(block.precision, [&](auto formats) {
    visit_rule(settings_.optimizer, [&](auto rule) {
      protocol::visit_factor_count(settings_.factors.column_count,
                                   [&](auto count) { apply_as(formats, rule, count); });
    });
  });
}

}  // namespace spotps::table
