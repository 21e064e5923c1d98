#include "models/dcn/shape.h"

#include <numeric>
#include <utility>

#include "base/aligned_buffer.h"

namespace spotps::models::dcn {
namespace {

constexpr size_t kAlignedValueCount = 32;
// Pushes are quantized in blocks of this many values, and the intercepts' steps have another scale.
constexpr size_t kInterceptMultiple = 64;

Status check_range(std::string_view name, uint64_t value, uint64_t min_value, uint64_t max_value) {
  if (value >= min_value && value <= max_value) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {}; expected {} to {}", name, value,
                    min_value, max_value);
}

}  // namespace

Shape::Shape(const pb::DcnSettings& settings)
    : embedding_dimension(settings.embedding_dimension()),
      input_width(count_fields(settings) * embedding_dimension),
      cross_layer_count(settings.cross_layer_count()),
      logit_offsets({settings.logit_offset()}),
      filled_fields(settings.filled_field_indexes().begin(), settings.filled_field_indexes().end()),
      last_group_keys(count_fields(settings)) {
  for (const pb::DcnSettings::FieldKey& entry : settings.last_group_keys()) {
    if (entry.field_index() < last_group_keys.size())
      last_group_keys[entry.field_index()] = entry.key();
  }
  logit_offsets.insert(logit_offsets.end(), settings.further_logit_offsets().begin(),
                       settings.further_logit_offsets().end());
  const auto allocate_values = [this](size_t count) {
    return std::exchange(parameter_count,
                         parameter_count + base::round_up(count, kAlignedValueCount));
  };
  size_t width = input_width;
  const auto add_layer = [&](size_t output_count, bool has_bias) {
    layers.push_back({output_count, width, has_bias, allocate_values(output_count * width),
                      allocate_values(has_bias ? output_count : 0)});
    width = output_count;
  };
  for (size_t index = 0; index < cross_layer_count; ++index) {
    add_layer(settings.cross_rank(), /*has_bias=*/false);
    add_layer(input_width, /*has_bias=*/true);
  }
  for (const uint32_t unit_count : settings.hidden_unit_counts()) {
    add_layer(unit_count, /*has_bias=*/true);
  }
  add_layer(get_label_count(), /*has_bias=*/true);
  intercept_offset = allocate_values(base::round_up(get_label_count(), kInterceptMultiple));
  default_embedding_offset = allocate_values(input_width);
}

uint64_t count_fields(const pb::DcnSettings& settings) {
  return std::accumulate(settings.field_group_sizes().begin(), settings.field_group_sizes().end(),
                         uint64_t{0});
}

Status validate_shape(const pb::DcnSettings& settings) {
  RETURN_IF_ERROR(check_range("--embedding-dimension", settings.embedding_dimension(), 1,
                              kMaxEmbeddingDimension));
  RETURN_IF_ERROR(check_range("--cross-layers", settings.cross_layer_count(), 0, kMaxLayerCount));
  RETURN_IF_ERROR(check_range("--cross-rank", settings.cross_rank(), 1, kMaxLayerWidth));
  RETURN_IF_ERROR(check_range("the number of layers in --hidden-units",
                              settings.hidden_unit_counts_size(), 1, kMaxLayerCount));
  for (const uint32_t unit_count : settings.hidden_unit_counts()) {
    RETURN_IF_ERROR(check_range("an element of --hidden-units", unit_count, 1, kMaxLayerWidth));
  }
  const uint64_t field_count = count_fields(settings);
  RETURN_IF_ERROR(check_range(fmt::format("--embedding-dimension times the {} fields", field_count),
                              field_count * settings.embedding_dimension(), 1, kMaxLayerWidth));
  for (const uint32_t field : settings.filled_field_indexes()) {
    RETURN_IF_ERROR(check_range("an element of filled_field_indexes", field, 0, field_count - 1));
  }
  const size_t weight_count = Shape(settings).intercept_offset;
  if (weight_count <= kMaxDenseWeightCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the network has {} dense weights for {} fields; expected at most {}; lower "
                    "--embedding-dimension, --cross-layers, --cross-rank or --hidden-units",
                    weight_count, field_count, kMaxDenseWeightCount);
}

}  // namespace spotps::models::dcn
