#include "table/row_kernel.h"

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <vector>

#include "base/hash.h"
#include "base/vectorize.h"
#include "protocol/update_rules.h"

namespace spotps::table {
namespace {

constexpr size_t kUsualFactorCount = 16;
constexpr size_t kAdagradBatchSize = 64;
constexpr size_t kReadBatchSize = 256;

template <size_t kCount>
using ColumnCount = std::integral_constant<size_t, kCount>;

// Calls visit(first_column, count) for chunks that cover column_count columns. Each count is a
// compile-time constant, so a loop over a chunk becomes a few vector instructions.
template <typename Visit>
void for_each_chunk(size_t column_count, Visit visit) {
  size_t column = 0;
  for (; column + 16 <= column_count; column += 16) visit(column, ColumnCount<16>());
  if (column == column_count) return;
  for (; column + 4 <= column_count; column += 4) visit(column, ColumnCount<4>());
  for (; column < column_count; ++column) visit(column, ColumnCount<1>());
}

// Copies values to a local array, which the compiler knows to alias nothing.
template <size_t kCount, typename Values>
std::array<float, kCount> load_columns(Values values) {
  std::array<float, kCount> columns;
#pragma GCC unroll 1
  for (size_t index = 0; index < kCount; ++index) columns[index] = values[index];
  return columns;
}

class IntegerKernel final : public RowKernel {
 public:
  explicit IntegerKernel(const pb::TableSpec& spec) : RowKernel(protocol::make_row_layout(spec)) {}

  bool has_zero_initial_row(uint64_t /*key*/) const override { return true; }

  void initialize_row(uint64_t /*key*/, std::byte* row) const override {
    std::memset(row, 0, get_layout().row_bytes);
  }

  void read_rows(std::span<const uint64_t> /*keys*/, std::span<const std::byte* const> rows,
                 std::byte* wire_values) const override {
    const size_t dimension = get_layout().dimension;
    for (const std::byte* row : rows) {
      for (size_t column = 0; column < dimension; ++column, wire_values += sizeof(uint64_t)) {
        const uint64_t value = row == nullptr ? 0 : reinterpret_cast<const uint64_t*>(row)[column];
        std::memcpy(wire_values, &value, sizeof(value));
      }
    }
  }

  void apply_updates(std::span<std::byte* const> rows, const std::byte* wire_values,
                     float /*staleness_fraction*/, uint8_t /*admission_epoch*/) const override {
    const protocol::RowLayout layout = get_layout();
    for (std::byte* row : rows) {
      for (size_t column = 0; column < layout.dimension; ++column) {
        uint64_t update = 0;
        std::memcpy(&update, wire_values + column * sizeof(update), sizeof(update));
        reinterpret_cast<uint64_t*>(row)[column] += update;
      }
      protocol::write_row_metadata(layout, {}, row);
      wire_values += layout.push_bytes;
    }
  }

  bool are_updates_finite(std::span<const std::byte> /*wire_values*/) const override {
    return true;
  }
  bool is_row_finite(const std::byte* /*row*/) const override { return true; }
};

template <typename Element>
SPOTPS_VECTORIZED bool are_elements_finite(std::span<const std::byte> bytes) {
  using Bits = std::conditional_t<sizeof(Element) == sizeof(float), uint32_t, uint16_t>;
  constexpr Bits kExponentMask = 0x7f800000 >> (32 - 8 * sizeof(Bits));
  Bits max_exponent = 0;
  for (size_t index = 0; index < bytes.size() / sizeof(Bits); ++index) {
    Bits bits = 0;
    std::memcpy(&bits, bytes.data() + index * sizeof(Bits), sizeof(Bits));
    max_exponent = std::max<Bits>(max_exponent, bits & kExponentMask);
  }
  return max_exponent != kExponentMask;
}

// AdaGrad on a group of kCount columns with one accumulator; a row has stride updates. The step
// does not depend on the values, so the square roots and divisions form a loop of their own, which
// vectorizes even though a row may occur repeatedly.
template <size_t kCount, typename Element, typename Stride>
SPOTPS_VECTORIZED [[gnu::flatten]] void apply_batched_adagrad(protocol::ColumnGroupParameters group,
                                                              std::span<std::byte* const> rows,
                                                              protocol::WireValues<Element> updates,
                                                              Stride stride,
                                                              float staleness_fraction) {
  std::array<float, kAdagradBatchSize> steps;
  const auto get_row = [&](size_t index) { return reinterpret_cast<float*>(rows[index]); };
  const auto load_gradients = [&](size_t index) {
    return load_columns<kCount>(updates.skip(index * stride + group.first_column));
  };
  for (size_t index = 0; index < rows.size(); ++index) {
    steps[index] = get_row(index)[group.state_offset] +=
        protocol::compute_mean_square(load_gradients(index), kCount);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    steps[index] =
        protocol::AdagradRule::compute_step_size(group, steps[index], staleness_fraction);
    if constexpr (kCount == 1) steps[index] *= load_gradients(index)[0];
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    float* const values = get_row(index) + group.first_column;
    if constexpr (kCount == 1) {
      *values -= steps[index];
    } else {
      const auto gradients = updates.skip(index * stride + group.first_column);
      // GCC would assemble the vector of an unrolled loop lane by lane.
#pragma GCC ivdep
#pragma GCC unroll 1
      for (size_t column = 0; column < kCount; ++column) {
        values[column] -= steps[index] * gradients[column];
      }
    }
  }
}

bool has_batched_kernel(const protocol::ColumnGroupParameters& group) {
  return group.column_count == 1 ||
         (group.shares_accumulator && group.column_count == kUsualFactorCount);
}

// A group's state is its accumulators, followed with FTRL by its L1 terms.
template <typename Element, typename Rule>
class FloatKernel final : public RowKernel {
 public:
  FloatKernel(const pb::TableSpec& spec, uint64_t table_seed, uint32_t rule_version)
      : RowKernel(protocol::make_row_layout(spec)),
        groups_(make_group_parameters(spec)),
        table_seed_(table_seed),
        intercept_key_(spec.intercept().key()),
        intercept_value_(spec.intercept().initial_value()),
        admission_count_(spec.admission_count() > 1 ? spec.admission_count() : 0),
        has_random_values_(std::ranges::any_of(
            groups_, [](const auto& group) { return group.initial_stddev > 0; })) {
    for (protocol::ColumnGroupParameters& group : groups_)
      group.skips_zero_gradients = rule_version > 0;
  }

  bool has_zero_initial_row(uint64_t key) const override {
    return !has_random_values_ && (key != intercept_key_ || intercept_value_ == 0) &&
           admission_count_ == 0;
  }

  void initialize_row(uint64_t key, std::byte* row) const override { write_initial_row(key, row); }

  SPOTPS_VECTORIZED [[gnu::flatten]] void write_initial_row(uint64_t key, std::byte* row) const {
    std::memset(row, 0, get_layout().row_bytes);
    protocol::write_row_metadata(get_layout(), {.missing_occurrence_count = admission_count_}, row);
    auto* const values = reinterpret_cast<float*>(row);
    generate_initial_values(key, [&](size_t column, float value) { values[column] = value; });
  }

  void read_rows(std::span<const uint64_t> keys, std::span<const std::byte* const> rows,
                 std::byte* wire_values) const override {
    if (get_layout().dimension == 1 && !has_random_values_) {
      return read_scalar_rows(keys, rows, wire_values);
    }
    read_wide_rows(keys, rows, wire_values);
  }

  void apply_updates(std::span<std::byte* const> rows, const std::byte* wire_values,
                     float staleness_fraction, uint8_t admission_epoch) const override {
    const protocol::RowLayout layout = get_layout();
    protocol::WireValues<Element> updates{wire_values};
    if (std::is_same_v<Rule, protocol::AdagradRule> && !layout.has_metadata &&
        std::ranges::all_of(groups_, has_batched_kernel)) {
      return apply_adagrad_batches(rows, updates, staleness_fraction);
    }
    if (layout.push_dimension == 1 && !layout.has_metadata) {
      return apply_scalar_updates(rows, updates, staleness_fraction);
    }
    apply_wide_updates(rows, updates, staleness_fraction, admission_epoch);
  }

  bool are_updates_finite(std::span<const std::byte> wire_values) const override {
    return are_elements_finite<Element>(wire_values);
  }

  bool is_row_finite(const std::byte* row) const override {
    return are_elements_finite<float>({row, get_layout().metadata_offset});
  }

 private:
  static void write_wire_value(float value, std::byte* wire_values, size_t index) {
    Element element;
    if constexpr (sizeof(Element) == sizeof(float)) {
      element = value;
    } else {
      element = base::encode_bfloat16(value);
    }
    std::memcpy(wire_values + index * sizeof(Element), &element, sizeof(Element));
  }

  SPOTPS_VECTORIZED [[gnu::flatten]] void read_scalar_rows(std::span<const uint64_t> keys,
                                                           std::span<const std::byte* const> rows,
                                                           std::byte* wire_values) const {
    const float initial_rows[2] = {0, intercept_value_};
    const uint64_t intercept_key = intercept_key_;
    // The rows are gathered first, so that their conversion vectorizes.
    std::array<float, kReadBatchSize> values;
    for (size_t first_index = 0; first_index < rows.size(); first_index += kReadBatchSize) {
      const size_t count = std::min(kReadBatchSize, rows.size() - first_index);
      for (size_t index = 0; index < count; ++index) {
        const auto row = std::bit_cast<uintptr_t>(rows[first_index + index]);
        const auto initial_row =
            std::bit_cast<uintptr_t>(&initial_rows[keys[first_index + index] == intercept_key]);
        // A branch on absent rows would be unpredictable.
        const uintptr_t source = row | (initial_row & -uintptr_t{row == 0});
        std::memcpy(&values[index], std::bit_cast<const void*>(source), sizeof(initial_rows[0]));
      }
      for (size_t index = 0; index < count; ++index) {
        write_wire_value(values[index], wire_values, first_index + index);
      }
    }
  }

  SPOTPS_VECTORIZED [[gnu::flatten]] void read_wide_rows(std::span<const uint64_t> keys,
                                                         std::span<const std::byte* const> rows,
                                                         std::byte* wire_values) const {
    const size_t dimension = get_layout().dimension;
    for (size_t row_index = 0; row_index < rows.size(); ++row_index) {
      std::byte* const output = wire_values + row_index * dimension * sizeof(Element);
      const auto* const values = reinterpret_cast<const float*>(rows[row_index]);
      if (values == nullptr) {
        std::memset(output, 0, dimension * sizeof(Element));
        generate_initial_values(keys[row_index], [&](size_t column, float value) {
          write_wire_value(value, output, column);
        });
        continue;
      }
      for_each_chunk(dimension, [&](size_t first_column, auto count) {
#pragma GCC ivdep
#pragma GCC unroll 1
        for (size_t index = 0; index < count.value; ++index) {
          write_wire_value(values[first_column + index], output, first_column + index);
        }
      });
    }
  }

  // Calls consume(column, value) for each column whose initial value is not 0.
  template <typename Consumer>
  void generate_initial_values(uint64_t key, Consumer consume) const {
    constexpr size_t kValuesPerHash = 4;
    constexpr float kUnitScale = 1.7320508F / 32768;  // Gives an int16_t standard deviation 1.
    if (key == intercept_key_ && intercept_value_ != 0) {
      return consume(0, intercept_value_);
    }
    if (!has_random_values_) return;
    uint64_t hash_input = base::mix64(table_seed_ ^ key);
    for (const protocol::ColumnGroupParameters& group : groups_) {
      if (group.initial_stddev == 0) continue;
      const float scale = group.initial_stddev * kUnitScale;
      using Integers [[gnu::vector_size(8)]] = int16_t;
      using Floats [[gnu::vector_size(16)]] = float;
      using WideIntegers [[gnu::vector_size(16)]] = int32_t;
      const auto generate_values = [&] {
        const auto integers = std::bit_cast<Integers>(base::mix64(hash_input++));
        return (__builtin_convertvector(__builtin_convertvector(integers, WideIntegers), Floats) +
                0.5F) *
               scale;
      };
      size_t column = group.first_column;
      const size_t end_column = column + group.column_count;
      for (; column + kValuesPerHash <= end_column; column += kValuesPerHash) {
        const Floats values = generate_values();
        for (size_t lane = 0; lane < kValuesPerHash; ++lane) consume(column + lane, values[lane]);
      }
      if (column == end_column) continue;
      const Floats values = generate_values();
      for (size_t lane = 0; column + lane < end_column; ++lane)
        consume(column + lane, values[lane]);
    }
  }

  // Returns the new missing_occurrence_count. A later epoch starts the count again, and an earlier
  // epoch's late commit does not count.
  uint16_t subtract_occurrences(uint16_t stored_count, float count, uint8_t epoch) const {
    if (stored_count == 0) return 0;
    const auto epoch_difference = static_cast<int8_t>(epoch - (stored_count >> CHAR_BIT));
    if (epoch_difference < 0 && stored_count != admission_count_) return stored_count;
    const auto previous_count =
        static_cast<float>(epoch_difference == 0 ? stored_count & UINT8_MAX : admission_count_);
    const auto missing_count =
        static_cast<uint16_t>(previous_count - std::clamp(count, 0.0F, previous_count));
    return missing_count == 0 ? 0 : missing_count | epoch << CHAR_BIT;
  }

  // Updates the row's metadata and returns whether its key is admitted.
  bool record_occurrences(std::byte* row, protocol::WireValues<Element> updates,
                          uint8_t admission_epoch) const {
    const protocol::RowLayout& layout = get_layout();
    uint16_t missing_count = 0;
    if (admission_count_ > 0) {
      missing_count =
          subtract_occurrences(protocol::read_row_metadata(layout, row).missing_occurrence_count,
                               updates[layout.push_dimension - 1], admission_epoch);
    }
    protocol::write_row_metadata(layout, {.missing_occurrence_count = missing_count}, row);
    return missing_count == 0;
  }

  void apply_adagrad_batches(std::span<std::byte* const> rows,
                             protocol::WireValues<Element> updates,
                             float staleness_fraction) const {
    const size_t stride = get_layout().push_dimension;
    while (!rows.empty()) {
      const auto batch = rows.first(std::min(rows.size(), kAdagradBatchSize));
      for (const protocol::ColumnGroupParameters& group : groups_) {
        if (stride == 1) {
          apply_batched_adagrad<1>(group, batch, updates, ColumnCount<1>(), staleness_fraction);
        } else if (group.column_count == 1) {
          apply_batched_adagrad<1>(group, batch, updates, stride, staleness_fraction);
        } else {
          apply_batched_adagrad<kUsualFactorCount>(group, batch, updates, stride,
                                                   staleness_fraction);
        }
      }
      rows = rows.subspan(batch.size());
      updates = updates.skip(batch.size() * stride);
    }
  }

  void apply_scalar_updates(std::span<std::byte* const> rows, protocol::WireValues<Element> updates,
                            float staleness_fraction) const {
    const protocol::ColumnGroupParameters group = groups_[0];
    for (size_t index = 0; index < rows.size(); ++index) {
      auto* const row = reinterpret_cast<float*>(rows[index]);
      Rule::apply(group, {row, row + 1, row + 2, 1}, updates.skip(index), staleness_fraction);
    }
  }

  SPOTPS_VECTORIZED [[gnu::flatten]] void apply_wide_updates(std::span<std::byte* const> rows,
                                                             protocol::WireValues<Element> updates,
                                                             float staleness_fraction,
                                                             uint8_t admission_epoch) const {
    const protocol::RowLayout layout = get_layout();
    for (std::byte* row : rows) {
      if (!layout.has_metadata || record_occurrences(row, updates, admission_epoch)) {
        apply_row_update(reinterpret_cast<float*>(row), updates, staleness_fraction);
      }
      updates = updates.skip(layout.push_dimension);
    }
  }

  void apply_row_update(float* row, protocol::WireValues<Element> updates,
                        float staleness_fraction) const {
    for (const protocol::ColumnGroupParameters group : groups_) {
      apply_group(group, row, updates.skip(group.first_column), staleness_fraction);
    }
  }

  static void apply_group(const protocol::ColumnGroupParameters& group, float* row,
                          protocol::WireValues<Element> updates, float staleness_fraction) {
    float* const values = row + group.first_column;
    float* const accumulators = row + group.state_offset;
    float* const l1_terms = accumulators + (group.shares_accumulator ? 1 : group.column_count);
    if (group.column_count == 1) {
      return Rule::apply(group, {values, accumulators, l1_terms, 1}, updates, staleness_fraction);
    }
    if (group.shares_accumulator) {
      if (group.column_count == kUsualFactorCount) {
        return Rule::apply(group, {values, accumulators, l1_terms, kUsualFactorCount},
                           load_columns<kUsualFactorCount>(updates), staleness_fraction);
      }
      return Rule::apply(group, {values, accumulators, l1_terms, group.column_count}, updates,
                         staleness_fraction);
    }
    for_each_chunk(group.column_count, [&](size_t first_column, auto count) {
#pragma GCC ivdep
#pragma GCC unroll 1
      for (size_t offset = 0; offset < count.value; ++offset) {
        const size_t index = first_column + offset;
        Rule::apply(group, {values + index, accumulators + index, l1_terms + index, 1},
                    updates.skip(index), staleness_fraction);
      }
    });
  }

  std::vector<protocol::ColumnGroupParameters> groups_;
  uint64_t table_seed_;
  uint64_t intercept_key_;
  float intercept_value_;
  uint16_t admission_count_;  // 0 without admission.
  bool has_random_values_;
};

template <typename Rule>
std::unique_ptr<RowKernel> make_float_kernel(const pb::TableSpec& spec, uint64_t table_seed,
                                             uint32_t rule_version) {
  if (spec.bfloat16_wire())
    return std::make_unique<FloatKernel<uint16_t, Rule>>(spec, table_seed, rule_version);
  return std::make_unique<FloatKernel<float, Rule>>(spec, table_seed, rule_version);
}

}  // namespace

std::vector<protocol::ColumnGroupParameters> make_group_parameters(const pb::TableSpec& spec) {
  if (spec.column_groups().empty()) return {{.column_count = spec.dimension()}};
  std::vector<protocol::ColumnGroupParameters> groups;
  uint32_t first_column = 0;
  uint32_t state_offset = spec.dimension();
  for (const pb::ColumnGroup& group : spec.column_groups()) {
    groups.push_back({first_column, group.column_count(), state_offset, group.shares_accumulator(),
                      group.learning_rate(), group.initial_accumulator(), group.damping(),
                      group.l1(), group.l2(), group.initial_stddev()});
    first_column += group.column_count();
    state_offset += protocol::count_state_values(spec.optimizer(), group);
  }
  return groups;
}

std::unique_ptr<RowKernel> make_row_kernel(const pb::TableSpec& spec, uint64_t seed,
                                           uint32_t table_index, uint32_t rule_version) {
  if (spec.value_type() == pb::INT64) return std::make_unique<IntegerKernel>(spec);
  const uint64_t table_seed = base::mix64(base::mix64(seed) + table_index);
  switch (spec.optimizer()) {
    case pb::OPTIMIZER_SGD:
      return make_float_kernel<protocol::SgdRule>(spec, table_seed, rule_version);
    case pb::OPTIMIZER_ADAGRAD:
    case pb::OPTIMIZER_DAMPED_ADAGRAD:
      return make_float_kernel<protocol::AdagradRule>(spec, table_seed, rule_version);
    case pb::OPTIMIZER_FTRL:
      return make_float_kernel<protocol::FtrlRule>(spec, table_seed, rule_version);
    default:
      return make_float_kernel<protocol::AddRule>(spec, table_seed, rule_version);
  }
}

}  // namespace spotps::table
