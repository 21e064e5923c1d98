#include <google/protobuf/util/json_util.h>

#include "binding_support.h"
#include "models/store/table_index.h"
#include "table/part_format.h"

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

// Returns the contents of each part by file name.
py::dict view_part_files(const models::StoredModel& model) {
  const pb::ModelMetadata& metadata = model.get_metadata();
  py::dict files;
  for (int table = 0; table < metadata.tables_size(); ++table) {
    for (int part = 0; part < metadata.tables(table).parts_size(); ++part) {
      files[py::str(metadata.tables(table).parts(part).file())] =
          view_part_file(model.get_part(table, part));
    }
  }
  return files;
}

// Copies an unpickled model. records has the records of each part, by file name.
Result<models::StoredModel> restore_model(const std::string& location, const std::string& manifest,
                                          const std::map<std::string, Array<uint8_t>>& records) {
  pb::ModelMetadata metadata;
  const auto status = google::protobuf::util::JsonStringToMessage(manifest, &metadata);
  if (!status.ok()) return Status(ErrorCode::kDataLoss, std::string(status.message()));
  std::map<std::string, std::string> headers;
  for (const pb::ModelTable& table : metadata.tables()) {
    for (const pb::ModelPart& part : table.parts()) {
      headers[part.file()] = table::make_part_header(table.spec(), part.row_count());
    }
  }
  const auto read_part = [&](const pb::ModelPart& part, std::span<std::byte> file) {
    const auto entry = records.find(part.file());
    if (entry == records.end() ||
        view_array(entry->second).size() + table::kPartHeaderBytes != file.size()) {
      return make_error(ErrorCode::kDataLoss, "the pickle of {} lacks the {} rows of {}", location,
                        part.row_count(), part.file());
    }
    std::memcpy(file.data(), headers.at(part.file()).data(), table::kPartHeaderBytes);
    std::ranges::copy(std::as_bytes(view_array(entry->second)),
                      file.begin() + table::kPartHeaderBytes);
    return Status();
  };
  return models::StoredModel::copy_parts(metadata, location, read_part);
}

// value_bytes is the memory of the table's float32 or int64 rows.
void read_rows(const models::StoredModel& model, size_t table_index, const Array<uint64_t>& keys,
               Array<uint8_t>& value_bytes) {
  const std::span values(value_bytes.mutable_data(), value_bytes.size());
  call_without_gil([&, key_view = view_array(keys)] {
    model.get_index(table_index)->read_value_bytes(key_view, std::as_writable_bytes(values));
  });
}

py::bytes read_file(const std::string& directory, const std::string& name) {
  return unwrap_result(call_without_gil([&]() -> Result<std::string> {
    ASSIGN_OR_RETURN(const auto files, object_store::open_directory(directory));
    return files->read_file(name);
  }));
}

}  // namespace

void bind_model_files(py::module_& module) {
  py::class_<models::StoredModel>(module, "StoredModel")
      .def(py::init([](const std::string& location) {
        return unwrap_result(call_without_gil([&] { return models::StoredModel::open(location); }));
      }))
      .def(py::init([](const std::string& location, const std::string& manifest,
                       const std::map<std::string, Array<uint8_t>>& records) {
        return unwrap_result(
            call_without_gil([&] { return restore_model(location, manifest, records); }));
      }))
      .def("format_manifest",
           [](const models::StoredModel& model) {
             return models::format_model_metadata(model.get_metadata());
           })
      .def("read_rows", &read_rows)
      .def("view_part_files", &view_part_files);
  module.def("read_file", &read_file);
}

}  // namespace spotps
