#include "models/training/wire_row_codec.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <limits>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "models/model.h"
#include "models/training/amplification.h"
#include "protocol/row_layout.h"
#include "protocol/vector_batch.h"

namespace spotps::models {
namespace {

using base::kLaneCount;
using base::Lanes;
using base::view_lanes;
using protocol::Bfloat16;
using protocol::FieldReader;
using protocol::FieldWriter;
using protocol::Operation;
using protocol::Precision;
using Group = WireRowCodec::Group;
using PulledRange = client::RowRange<const std::byte>;

static_assert(kMaxFactorCount <= protocol::kMaxCompactFactorCount);

// Servers add many updates and squared gradients in float32.
constexpr float kMaxUpdate = 1e36F;
constexpr float kMaxGradient = 1e18F;
constexpr size_t kPrefetchDistance = 40;

// Unlike magnitudes, their bits order NaN above infinity.
uint32_t get_magnitude_bits(float value) { return std::bit_cast<uint32_t>(value) & INT32_MAX; }

// Accumulators are stored in the units of the raw values, whose squares may be near the limit of
// float32. Returns the part of square_sum that keeps the stored accumulator finite.
float limit_square_sum(float square_sum, float pulled_accumulator) {
  constexpr float kMaxSquareSum = kMaxUpdate / 16;
  constexpr float kMaxAccumulator = 16 * kMaxUpdate;
  return std::min(square_sum, pulled_accumulator < kMaxAccumulator ? kMaxSquareSum : 0);
}

// Converts the blocks of one run. Count is the type of the factor count. Its functions take it by
// value, so that the compiler knows that their output does not alias it.
template <typename Formats, typename Count>
struct BlockCodec {
  using Value = typename Formats::Value;
  using Level = typename Formats::Level;

  float get_key_scale(size_t key) const { return key_scales == nullptr ? 1 : key_scales[key]; }
  float get_singleton_value(size_t index) const {
    return singleton_values == nullptr ? 1 : singleton_values[index];
  }
  float get_singleton_gradient(size_t index) const {
    return model.row_scalars[singleton_rows[index]] *
           (get_singleton_value(index) * singleton_scale);
  }

  // Consecutive results are spread evenly.
  uint32_t get_random(uint32_t index) const { return (seed + index) * 0x9e3779b9; }

  // Servers draw initial factors for values of scale 1, so a key's first pass takes them as
  // normalized, and its result replaces them.
  bool has_unscaled_factors(float key_scale, float accumulator) const {
    return key_scale != 1 && settings.has_accumulators && accumulator == 0;
  }

  // Returns the key index of an element of the repeated list, and prefetches a later key.
  size_t locate_key(size_t list_index) const {
    if (list_index + kPrefetchDistance < list_key_indexes.size()) {
      const size_t later_key = list_key_indexes[list_index + kPrefetchDistance];
      base::prefetch_line(model.get_states(later_key));
      if (factor_count > 0) base::prefetch_line(model.get_factors(later_key));
    }
    return list_key_indexes[list_index];
  }

  void prefetch_row_terms(size_t index) const {
    if (factor_count == 0 || index + kPrefetchDistance >= singleton_rows.size()) return;
    const uint32_t row = singleton_rows[index + kPrefetchDistance];
    base::prefetch_line(model.get_row_factor_sums(row));
    base::prefetch_line(&model.row_scalars[row]);
  }

  // Calls convert_row(list index, reader of the pulled row, its vector) for each row of range.
  // Unless output is nullptr, the changed vectors then become those of its rows, and the result is
  // the bits of their largest magnitude.
  template <Operation kRead, typename ConvertRow>
  uint32_t convert_rows(PulledRange range, std::byte* output, ConvertRow convert_row) const {
    constexpr Operation kWrite =
        kRead == Operation::kReadState ? Operation::kBlend : Operation::kStep;
    constexpr auto get_row_bytes = protocol::get_compact_row_bytes<Formats>;
    const size_t pulled_bytes = get_row_bytes(kRead, factor_count, false);
    const size_t pushed_bytes = get_row_bytes(kWrite, factor_count, settings.has_admission);
    protocol::VectorBatch<Level, Count> vectors(factor_count);
    uint32_t max_bits = 0;
    protocol::for_each_vector_batch(
        range.key_count, factor_count, [&](size_t offset, size_t count) {
          const std::byte* const rows = range.rows + offset * pulled_bytes;
          if (factor_count > 0)
            vectors.decode(rows + get_row_bytes(kRead, 0, false), pulled_bytes, count);
          for (size_t index = 0; index < count; ++index) {
            convert_row(range.first_key_index + offset + index,
                        FieldReader(rows + index * pulled_bytes), vectors.get_values(index));
          }
          if (factor_count == 0 || output == nullptr) return;
          std::byte* const first_vector =
              output + offset * pushed_bytes + get_row_bytes(kWrite, 0, false);
          max_bits = std::max(max_bits, vectors.encode(first_vector, pushed_bytes, count));
        });
    return max_bits;
  }

  void load_keys(PulledRange range) const {
    const float weight_multiplier = 1 / settings.weights.label_scale;
    const float factor_multiplier = 1 / settings.factors.label_scale;
    const auto load_key = [&](size_t index, FieldReader reader, float* factors) {
      const size_t key = locate_key(index);
      const float scale = get_key_scale(key);
      const auto normalize_accumulator = [scale](const Group& group, float stored) {
        return group.initial_accumulator + (scale == 1 ? stored : stored / scale / scale);
      };
      // The key's other index, if it has two.
      model.clear_key(dictionary_size + index, factor_count);
      GroupState* const states = model.get_states(key);
      const float weight = reader.read_number<Value>() * scale * weight_multiplier;
      states[0] = {
          .initial_weight = weight,
          .accumulator = normalize_accumulator(settings.weights, reader.read_number<Value>())};
      if (factor_count == 0) return;
      reader.skip_vector<Level>(factor_count);
      const float accumulator = reader.read_number<Bfloat16>();
      states[1] = {.accumulator = normalize_accumulator(settings.factors, accumulator)};
      const float multiplier =
          (has_unscaled_factors(scale, accumulator) ? 1 : scale) * factor_multiplier;
      for (size_t column = 0; column < factor_count; column += kLaneCount) {
        view_lanes(model.get_factors(key)[column]) = view_lanes(factors[column]) * multiplier;
      }
    };
    convert_rows<Operation::kReadState>(range, nullptr, load_key);
  }

  void load_singletons(PulledRange range) const {
    const float weight_multiplier = singleton_scale / settings.weights.label_scale;
    const float factor_multiplier = singleton_scale / settings.factors.label_scale;
    const auto load_singleton = [&](size_t index, FieldReader reader, float* factors) {
      prefetch_row_terms(index);
      const float value = get_singleton_value(index);
      float score = reader.read_number<Value>() * (weight_multiplier * value);
      if (factor_count > 0) {
        float* const sums = model.get_row_factor_sums(singleton_rows[index]);
        Lanes products = {};
        for (size_t column = 0; column < factor_count; column += kLaneCount) {
          const Lanes terms = view_lanes(factors[column]) * (factor_multiplier * value);
          products += terms * view_lanes(sums[column]);
          view_lanes(sums[column]) += terms;
        }
        score += base::sum_lanes(products);
      }
      model.row_scalars[singleton_rows[index]] += score;
    };
    convert_rows<Operation::kReadValues>(range, nullptr, load_singleton);
  }

  // The write functions return whether the values are in range.
  bool write_blends(PulledRange range, std::byte* output) const {
    using Contraction = typename Formats::Contraction;
    const auto compute_group_contraction = [](const Group& group, const GroupState& state) {
      return compute_contraction(group.learning_rate * group.damping_per_feature, state);
    };
    FieldWriter writer(output);
    uint32_t max_bits = 0;
    const auto write_blend = [&](size_t index, FieldReader reader, float* factors) {
      const size_t key = locate_key(index);
      const float scale = get_key_scale(key);
      const GroupState* const states = model.get_states(key);
      const float pulled_weight = reader.read_number<Value>();
      const float contraction = compute_group_contraction(settings.weights, states[0]);
      // u must contain the product with exactly the c that the server decodes.
      const auto contraction_code = Contraction::encode(contraction, get_random(index));
      const float change = states[0].weight_change * settings.weights.label_scale;
      const float update = (scale == 1 ? change : change / scale) +
                           Contraction::decode(contraction_code) * pulled_weight;
      const float square_sum = limit_square_sum(states[0].squared_gradient_sum * scale * scale,
                                                reader.read_number<Value>());
      writer.write_number<Value>(update);
      writer.write_number<typename Formats::SquareSum>(square_sum, get_random(index));
      writer.write_code(contraction_code);
      max_bits =
          std::max(max_bits, get_magnitude_bits(std::abs(update) + square_sum + contraction));
      if (factor_count > 0) {
        reader.skip_vector<Level>(factor_count);
        const float accumulator = reader.read_number<Bfloat16>();
        const bool is_unscaled = has_unscaled_factors(scale, accumulator);
        const Bfloat16::Code factor_contraction = Bfloat16::encode(
            is_unscaled ? 1 : compute_group_contraction(settings.factors, states[1]));
        const float multiplier =
            scale == 1 ? settings.factors.label_scale : settings.factors.label_scale / scale;
        for (size_t column = 0; column < factor_count; column += kLaneCount) {
          view_lanes(factors[column]) =
              view_lanes(model.get_factors(key)[column]) * multiplier -
              (1 - Bfloat16::decode(factor_contraction)) * view_lanes(factors[column]);
        }
        // The next pass must not scale them again, even if every gradient was 0.
        const float factor_square_sum =
            limit_square_sum(states[1].squared_gradient_sum * scale * scale, accumulator) +
            (is_unscaled ? 1e-37F : 0);
        max_bits = std::max(max_bits, get_magnitude_bits(factor_square_sum));
        writer.skip_vector<Level>(factor_count);
        writer.write_number<Bfloat16>(factor_square_sum);
        writer.write_code(factor_contraction);
      }
      if (!settings.has_admission) return;
      const uint32_t count = occurrence_counts == nullptr ? 0 : occurrence_counts[key];
      // The intercept is always admitted.
      writer.write_code<uint16_t>(key == intercept_index ? UINT16_MAX
                                                         : std::min<uint32_t>(count, UINT16_MAX));
    };
    const uint32_t max_vector_bits =
        convert_rows<Operation::kReadState>(range, output, write_blend);
    return std::max(max_bits, max_vector_bits) < get_magnitude_bits(kMaxUpdate);
  }

  // Gathers the gradients first, so that their conversion vectorizes.
  bool write_scalar_steps(PulledRange range, std::byte* output) const {
    using Gradient = typename Formats::Gradient;
    constexpr size_t kBatchSize = 256;
    uint32_t max_bits = 0;
    for (size_t offset = 0; offset < range.key_count; offset += kBatchSize) {
      const size_t first_index = range.first_key_index + offset;
      const auto count = static_cast<uint32_t>(std::min(kBatchSize, range.key_count - offset));
      std::array<float, kBatchSize> gradients;
      std::array<typename Gradient::Code, kBatchSize> codes;
      for (size_t index = 0; index < count; ++index)
        gradients[index] = get_singleton_gradient(first_index + index);
      for (uint32_t index = 0; index < count; ++index) {
        codes[index] = Gradient::encode(gradients[index], get_random(first_index + index));
        max_bits = std::max(max_bits, get_magnitude_bits(gradients[index]));
      }
      std::memcpy(output + offset * sizeof(codes[0]), codes.data(), count * sizeof(codes[0]));
    }
    return max_bits < get_magnitude_bits(kMaxGradient);
  }

  bool write_steps(PulledRange range, std::byte* output) const {
    if (factor_count == 0) return write_scalar_steps(range, output);
    const float factor_multiplier = singleton_scale / settings.factors.label_scale;
    FieldWriter writer(output);
    uint32_t max_bits = 0;
    const auto write_step = [&](size_t index, FieldReader /*reader*/, float* factors) {
      prefetch_row_terms(index);
      const float value = get_singleton_value(index);
      const float gradient = get_singleton_gradient(index);
      float* const sums = model.get_row_factor_sums(singleton_rows[index]);
      writer.write_number<typename Formats::Gradient>(gradient, get_random(index));
      max_bits = std::max(max_bits, get_magnitude_bits(gradient));
      writer.skip_vector<Level>(factor_count);
      for (size_t column = 0; column < factor_count; column += kLaneCount) {
        view_lanes(factors[column]) =
            gradient *
            (view_lanes(sums[column]) - view_lanes(factors[column]) * (factor_multiplier * value));
      }
    };
    const uint32_t max_vector_bits =
        convert_rows<Operation::kReadValues>(range, output, write_step);
    return std::max(max_bits, max_vector_bits) < get_magnitude_bits(kMaxGradient);
  }

  WireRowCodec::Settings settings;
  Count factor_count;
  ModelArrays model;
  const float* key_scales;
  const uint32_t* occurrence_counts;  // nullptr if the run does not count towards admission.
  std::span<const uint32_t> list_key_indexes;
  size_t dictionary_size;
  size_t intercept_index;
  std::span<const uint32_t> singleton_rows;
  const float* singleton_values;
  float singleton_scale;
  uint32_t seed;
};

template <typename Formats, typename Count>
BlockCodec<Formats, Count> make_block_codec(Formats /*formats*/, Count factor_count,
                                            const WireRowCodec::Settings& settings,
                                            const EncodedRun& run, const LocalModel& model,
                                            float singleton_scale) {
  return {settings,
          factor_count,
          model,
          run.key_scales.empty() ? nullptr : run.key_scales.data(),
          run.counts_towards_admission ? run.occurrence_counts.data() : nullptr,
          run.list_key_indexes,
          run.dictionary_size,
          run.keys.size() - 1,
          run.singletons.rows,
          run.singletons.values.empty() ? nullptr : run.singletons.values.data(),
          singleton_scale,
          static_cast<uint32_t>(base::mix64(run.first_unit_index))};
}

template <typename Codec>
SPOTPS_VECTORIZED [[gnu::flatten]] void load_block(Codec codec, PulledRange range) {
  range.list_index == kRepeatedList ? codec.load_keys(range) : codec.load_singletons(range);
}

template <typename Codec>
SPOTPS_VECTORIZED [[gnu::flatten]] bool write_block(Codec codec, PulledRange range,
                                                    std::byte* output) {
  return range.list_index == kRepeatedList ? codec.write_blends(range, output)
                                           : codec.write_steps(range, output);
}

// Returns the parameters under which a step in the table's units equals a normalized one.
protocol::StepParameters::Group make_step_parameters(const Group& group, float key_scale,
                                                     float curvature_ratio, float decay) {
  return {.learning_rate = group.learning_rate * group.label_scale / key_scale,
          .initial_accumulator = std::max(group.initial_accumulator * key_scale * key_scale,
                                          std::numeric_limits<float>::min()),
          .damping = group.damping_per_feature * curvature_ratio / group.label_scale,
          .decay = decay * key_scale * key_scale / group.label_scale,
          .initial_value_scale = 1 / key_scale};
}

}  // namespace

float get_label_scale(const pb::TrainingSettings& training, size_t group_index) {
  return group_index == 0 ? training.label_stddev() : std::sqrt(training.label_stddev());
}

WireRowCodec::WireRowCodec(const pb::TableSpec& table, const pb::Workload& workload)
    : settings_{.factor_count = table.dimension() - 1,
                .has_accumulators = protocol::make_row_layout(table).state_count > 0,
                .has_admission = table.admission_count() > 1},
      pull_precision_(table.bfloat16_wire() ? Precision::kBfloat16 : Precision::kFloat32),
      has_bounded_residuals_(!get_model(workload.model().kind()).has_real_labels()),
      value_scale_(workload.training().value_scale()),
      mean_row_length_(static_cast<float>(1 + workload.manifest().mean_feature_count())) {
  const pb::TrainingSettings& training = workload.training();
  const auto make_group = [&](int index, float damping_per_feature) {
    const pb::ColumnGroup& group = table.column_groups(index);
    const float label_scale = get_label_scale(training, index);
    return Group{group.learning_rate() / label_scale, group.initial_accumulator(),
                 damping_per_feature, label_scale};
  };
  settings_.weights = make_group(0, training.damping_per_feature());
  if (settings_.factor_count > 0)
    settings_.factors = make_group(1, training.factor_damping_per_feature());
}

void WireRowCodec::load_rows(const EncodedRun& run, std::span<const base::Buffer> replies,
                             LocalModel& model, base::Parallelism parallelism) const {
  model.resize(run.keys.size(), run.get_row_count());
  const auto load_as = [&](auto formats, auto factor_count) {
    const auto codec =
        make_block_codec(formats, factor_count, settings_, run, model, get_singleton_scale(run));
    // One thread loads all singletons, because they share their rows' terms.
    parallelism.run_tasks(2, [&](size_t list_index) {
      if (list_index == kRepeatedList) {
        for (size_t key = 0; key < run.dictionary_size; ++key) model.clear_key(key, factor_count);
      }
      run.key_slices.decode_replies(replies, [&](PulledRange range) {
        if (range.list_index == list_index) load_block(codec, range);
      });
    });
  };
  protocol::visit_factor_count(settings_.factor_count, [&](auto factor_count) {
    if (pull_precision_ == Precision::kFloat32)
      return load_as(protocol::RowFormats<protocol::Float32>(), factor_count);
    load_as(protocol::RowFormats<Bfloat16>(), factor_count);
  });
}

std::optional<std::vector<base::Buffer>> WireRowCodec::encode_updates(
    const EncodedRun& run, std::span<const base::Buffer> replies, const LocalModel& model,
    base::Parallelism parallelism) const {
  // Values, row weights and real labels give gradients of any magnitude.
  const bool has_bounded_gradients = has_bounded_residuals_ && run.weights.empty() &&
                                     run.values.empty() && run.singletons.values.empty();
  const Precision precision = has_bounded_gradients && pull_precision_ == Precision::kBfloat16
                                  ? Precision::kFloat8
                                  : pull_precision_;
  const auto make_format = [&](Operation operation) {
    return client::BlockFormat{
        operation,
        protocol::get_compact_row_bytes(operation, precision, settings_.factor_count,
                                        settings_.has_admission),
        precision};
  };
  const std::array formats = {make_format(Operation::kBlend), make_format(Operation::kStep)};
  const float scale = get_singleton_scale(run);
  // The factors' accumulator is the mean of their squared gradients, but their curvatures add up.
  const protocol::StepParameters step = {
      make_step_parameters(settings_.weights, scale, mean_row_length_, 0),
      make_step_parameters(settings_.factors, scale,
                           mean_row_length_ * static_cast<float>(settings_.factor_count),
                           model.get_mean_decay())};

  std::vector<PulledRange> pulled_ranges;
  run.key_slices.decode_replies(replies,
                                [&](PulledRange range) { pulled_ranges.push_back(range); });
  std::atomic<bool> is_in_range = std::isfinite(step.factors.decay);
  const auto encode_as = [&](auto weight_formats, auto factor_count) {
    const auto codec = make_block_codec(weight_formats, factor_count, settings_, run, model, scale);
    const auto write_rows = [&](client::RowRange<std::byte> range) {
      if (range.list_index == kSingletonList)
        FieldWriter(range.rows - sizeof(step)).write_code(step);
      if (!write_block(codec, pulled_ranges[range.block_index], range.rows)) is_in_range = false;
    };
    return run.key_slices.encode_writes(formats, write_rows, parallelism);
  };
  std::vector<base::Buffer> slices = protocol::visit_formats(precision, [&](auto weight_formats) {
    return protocol::visit_factor_count(
        settings_.factor_count, [&](auto count) { return encode_as(weight_formats, count); });
  });
  if (!is_in_range) return std::nullopt;
  return slices;
}

}  // namespace spotps::models
