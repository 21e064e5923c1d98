// Binds input rows. spotps/examples.py documents the API.

#include <google/protobuf/util/json_util.h>

#include <cmath>

#include "base/temporary_directory.h"
#include "binding_support.h"
#include "data/example_reader.h"
#include "data/features/label_columns.h"
#include "data/input_segments.h"
#include "models/custom/custom_manifest.h"
#include "models/custom/examples_builder.h"
#include "models/custom/field_pooling.h"
#include "models/model.h"
#include "models/store/model_input.h"
#include "models/store/stored_model.h"

namespace spotps {
namespace {

using namespace py::literals;

// Reads an input from start to end, outside a job.
class InputReader {
 public:
  InputReader(std::unique_ptr<base::TemporaryDirectory> temporary_directory, pb::Manifest manifest,
              uint32_t field_count)
      : temporary_directory_(std::move(temporary_directory)),
        manifest_(std::move(manifest)),
        reader_(data::make_example_reader(manifest_, {.includes_fields = true})),
        builder_(models::make_empty_examples(manifest_.schema(), field_count)) {
    const data::PositionRange range = {0, manifest_.position_count()};
    reader_->prefetch_ranges({&range, 1});
  }

  // stored_model may be null. schema_json holds the column options, as a pb::InputSchema.
  static Result<std::unique_ptr<InputReader>> open(const std::vector<std::string>& locations,
                                                   const models::StoredModel* stored_model,
                                                   bool has_labels,
                                                   const std::string& schema_json) {
    pb::InputSchema schema;
    if (const auto status = google::protobuf::util::JsonStringToMessage(schema_json, &schema);
        !status.ok()) {
      return Status(ErrorCode::kInvalidArgument, std::string(status.message()));
    }
    data::split_label_columns(std::string(schema.label_column()), schema);
    const pb::ModelMetadata& model = stored_model != nullptr
                                         ? stored_model->get_metadata()
                                         : pb::ModelMetadata::default_instance();
    schema.set_has_real_labels(!has_labels && (stored_model == nullptr ||
                                               models::find_label_type(model) == pb::LABEL_REAL));
    pb::InputSchema model_schema = model.input_schema();
    if (has_labels) RETURN_IF_ERROR(models::check_evaluation_rate(model_schema, schema));
    model_schema.clear_validation_negative_sampling_rate();
    auto temporary_directory = std::make_unique<base::TemporaryDirectory>();
    const auto make_manifest = [&](pb::LabelType label_type) -> Result<pb::Manifest> {
      Result<pb::Manifest> manifest =
          models::make_model_manifest(model_schema,
                                      {.locations = locations,
                                       .schema = schema,
                                       .label_type = label_type,
                                       .uses_field_indexes = true},
                                      temporary_directory->get_scratch_path());
      RETURN_IF_ERROR(temporary_directory->explain_error(manifest.status()));
      return manifest;
    };
    const std::optional<pb::LabelType> label_type =
        has_labels ? models::find_label_type(model) : pb::LABEL_IGNORED;
    ASSIGN_OR_RETURN(pb::Manifest manifest,
                     label_type ? make_manifest(*label_type)
                                : models::make_manifest_with_detected_labels(make_manifest));
    RETURN_IF_ERROR(models::get_model(model.model_settings().kind())
                        .check_input(model.model_settings(), manifest));
    ASSIGN_OR_RETURN(uint32_t field_count, models::get_field_count(manifest));
    field_count = std::max(field_count, model.model_settings().field_count());
    return std::make_unique<InputReader>(std::move(temporary_directory), std::move(manifest),
                                         field_count);
  }

  // Returns about row_count rows, or nullptr at the end.
  Result<std::shared_ptr<Examples>> read_examples(uint32_t row_count) {
    if (range_.end == manifest_.position_count()) return nullptr;
    range_ = {range_.end, std::min(range_.end + data::estimate_position_count(manifest_, row_count),
                                   manifest_.position_count())};
    builder_.start_run(/*expected_entry_count=*/0);
    RETURN_IF_ERROR(
        reader_->read_range(range_.begin, range_.end, [&](const data::ExampleBatch& batch) {
          builder_.append_batch(batch);
          return Status();
        }));
    return std::make_shared<Examples>(builder_.finish_examples());
  }

 private:
  const std::unique_ptr<base::TemporaryDirectory> temporary_directory_;
  const pb::Manifest manifest_;
  std::unique_ptr<data::ExampleReader> reader_;
  models::ExamplesBuilder builder_;
  data::PositionRange range_;
};

// Python gets copies, because the native code relies on the offsets and indexes.
template <typename Value>
auto make_array_getter(std::vector<Value> Examples::*member) {
  return [member](const Examples& examples) { return make_array<Value>(examples.*member); };
}

template <auto kProduct>
void compute_product(const Examples& examples, size_t dimension, const Array<float>& input,
                     Array<float>& output) {
  const std::span<float> output_values(output.mutable_data(), output.size());
  raise_if_error(call_without_gil(
      [&] { return kProduct(examples, dimension, view_array(input), output_values); }));
}

// Calls visit(name, array) for each array of examples.
template <typename Visitor>
void visit_arrays(Examples& examples, Visitor visit) {
  visit("labels", examples.labels);
  visit("weights", examples.weights);
  visit("offsets", examples.offsets);
  visit("keys", examples.keys);
  visit("values", examples.values);
  visit("fields", examples.fields);
  visit("key_indexes", examples.key_indexes);
  visit("distinct_keys", examples.distinct_keys);
}

// Returns the name, is_real and max_length of each field.
py::list list_fields(const Examples& examples) {
  py::list fields;
  if (!examples.field_infos) return fields;
  for (const FieldInfo& field : *examples.field_infos) {
    fields.append(py::make_tuple(py::bytes(field.name), field.is_real, field.max_length));
  }
  return fields;
}

std::shared_ptr<Examples> select_fields(const Examples& examples, const Array<uint32_t>& indexes) {
  return std::make_shared<Examples>(unwrap_result(
      call_without_gil([&] { return models::select_fields(examples, view_array(indexes)); })));
}

py::dict copy_arrays(Examples& examples) {
  py::dict state("field_count"_a = examples.field_count, "label_count"_a = examples.label_count,
                 "field_infos"_a = list_fields(examples));
  visit_arrays(examples, [&]<typename Value>(const char* name, const std::vector<Value>& values) {
    state[name] = make_array<Value>(values);
  });
  return state;
}

// Inverts copy_arrays.
Examples restore_examples(const py::dict& state) {
  Examples examples;
  examples.field_count = state["field_count"].cast<uint32_t>();
  if (state.contains("label_count")) {  // Pickles of releases before 0.5.0 lack these two.
    examples.label_count = state["label_count"].cast<uint32_t>();
    std::vector<FieldInfo> fields;
    for (const py::handle field : state["field_infos"]) {
      const auto [name, is_real, max_length] =
          field.cast<std::tuple<std::string, bool, uint32_t>>();
      fields.push_back({name, is_real, max_length});
    }
    examples.field_infos = std::make_shared<std::vector<FieldInfo>>(std::move(fields));
  }
  visit_arrays(examples, [&]<typename Value>(const char* name, std::vector<Value>& values) {
    const auto array = state[name].cast<Array<Value>>();
    values.assign(array.data(), array.data() + array.size());
  });
  return examples;
}

}  // namespace

void bind_examples(py::module_& module) {
  py::class_<Examples, std::shared_ptr<Examples>>(module, "Examples")
      .def(py::init(&restore_examples))
      .def("copy_arrays", &copy_arrays)
      .def_readonly("field_count", &Examples::field_count)
      .def_readonly("label_count", &Examples::label_count)
      .def("list_fields", &list_fields)
      .def("select_fields", &select_fields)
      .def("get_row_count", &Examples::get_row_count)
      .def("copy_labels", make_array_getter(&Examples::labels))
      .def("copy_weights", make_array_getter(&Examples::weights))
      .def("copy_offsets", make_array_getter(&Examples::offsets))
      .def("copy_keys", make_array_getter(&Examples::keys))
      .def("copy_values", make_array_getter(&Examples::values))
      .def("copy_fields", make_array_getter(&Examples::fields))
      .def("copy_key_indexes", make_array_getter(&Examples::key_indexes))
      .def("copy_distinct_keys", make_array_getter(&Examples::distinct_keys))
      .def("sum_rows_by_field", &compute_product<models::sum_rows_by_field>, "dimension"_a,
           "input"_a, "output"_a.noconvert())
      .def("sum_gradients_by_key", &compute_product<models::sum_gradients_by_key>, "dimension"_a,
           "input"_a, "output"_a.noconvert());
  py::class_<InputReader>(module, "InputReader")
      .def(py::init([](const std::vector<std::string>& locations,
                       const models::StoredModel* stored_model, bool has_labels,
                       const std::string& schema_json) {
        return unwrap_result(call_without_gil(
            [&] { return InputReader::open(locations, stored_model, has_labels, schema_json); }));
      }))
      .def("read_examples", [](InputReader& reader, uint32_t row_count) {
        return unwrap_result(call_without_gil([&] { return reader.read_examples(row_count); }));
      });
}

}  // namespace spotps
