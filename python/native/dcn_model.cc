// What spotps.torch.load_network needs of a dcn model.

#include "binding_support.h"
#include "models/dcn/dense_layout.h"
#include "models/dcn/feature_mapper.h"
#include "models/store/model_scorer.h"
#include "models/value_ranges.h"
#include "spotps/examples.h"

namespace spotps {
namespace {

// Returns the serialized ModelSettings; each layer's input count, flat weights and biases; the
// intercepts; and the flat default embeddings.
py::tuple read_dcn_layers(const models::StoredModel& model) {
  const pb::ModelSettings& settings = model.get_metadata().model_settings();
  if (settings.kind() != pb::MODEL_DCN) {
    raise_if_error(make_error(ErrorCode::kInvalidArgument, "the model is of type {}; expected dcn",
                              model.get_metadata().model()));
  }
  raise_if_error(models::check_predictive(model.get_metadata()));
  const std::vector<float> values =
      models::dcn::DenseLayout(settings.dcn()).unpack_rows(models::read_dense_rows(model));
  const std::span<const float> parameters(values);
  const models::dcn::Shape shape(settings.dcn());
  py::list layers;
  for (const models::dcn::Layer& layer : shape.layers) {
    const size_t bias_count = layer.has_bias ? layer.output_count : 0;
    layers.append(py::make_tuple(
        layer.input_count,
        make_array(parameters.subspan(layer.weight_offset, layer.output_count * layer.input_count)),
        make_array(parameters.subspan(layer.bias_offset, bias_count))));
  }
  return py::make_tuple(
      py::bytes(settings.SerializeAsString()), layers,
      make_array(parameters.subspan(shape.intercept_offset, shape.get_label_count())),
      make_array(parameters.subspan(shape.default_embedding_offset, shape.input_width)));
}

// Returns the field and the value of each feature, as the network takes them.
py::tuple map_dcn_features(const std::string& serialized_settings, const Examples& examples) {
  pb::ModelSettings settings;
  if (!settings.ParseFromString(serialized_settings) || !settings.has_dcn()) {
    raise_if_error({ErrorCode::kInvalidArgument, "cannot parse the settings of the dcn model"});
  }
  std::vector<float> clamped_values;
  const data::ExampleBatch batch = models::ValueRanges(settings.value_ranges())
                                       .clamp_batch({.row_offsets = examples.offsets,
                                                     .keys = examples.keys,
                                                     .values = examples.values,
                                                     .fields = examples.fields},
                                                    clamped_values);
  models::dcn::FeatureMapper::Buffers buffers;
  models::dcn::FeatureMapper(settings.dcn()).map_batch(batch, buffers);
  return py::make_tuple(make_array<uint32_t>(buffers.fields), make_array<float>(buffers.values));
}

}  // namespace

void bind_dcn_model(py::module_& module) {
  module.def("read_dcn_layers", &read_dcn_layers);
  module.def("map_dcn_features", &map_dcn_features);
}

}  // namespace spotps
