#include "binding_support.h"
#include "models/store/stored_model.h"

namespace spotps {
namespace {

// The array keeps the mapping alive.
py::array view_part_file(const models::MappedPart& part) {
  const py::capsule owner(new models::MappedPart(part),
                          [](void* copy) { delete static_cast<models::MappedPart*>(copy); });
  const std::byte* const begin = part.mapping.get();
  const size_t byte_count = part.records.data() + part.records.size() - begin;
  py::array bytes =
      make_array<uint8_t>({reinterpret_cast<const uint8_t*>(begin), byte_count}, owner);
  bytes.attr("setflags")(py::arg("write") = false);
  return bytes;
}

// Returns the manifest, and the verified contents of each part by file name.
std::pair<std::string, py::dict> open_model(const std::string& location) {
  const models::StoredModel model =
      unwrap_result(call_without_gil([&] { return models::StoredModel::open(location); }));
  const pb::ModelMetadata& metadata = model.get_metadata();
  const py::dict files;
  for (int table = 0; table < metadata.tables_size(); ++table) {
    for (int part = 0; part < metadata.tables(table).parts_size(); ++part) {
      files[py::str(metadata.tables(table).parts(part).file())] =
          view_part_file(model.get_part(table, part));
    }
  }
  return {models::format_model_metadata(metadata), files};
}

py::bytes read_file(const std::string& directory, const std::string& name) {
  return unwrap_result(call_without_gil([&]() -> Result<std::string> {
    ASSIGN_OR_RETURN(const auto files, object_store::open_directory(directory));
    return files->read_file(name);
  }));
}

}  // namespace

void bind_model_files(py::module_& module) {
  module.def("open_model", &open_model);
  module.def("read_file", &read_file);
}

}  // namespace spotps
