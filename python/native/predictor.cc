#include "spotps/predictor.h"

#include <deque>

#include "binding_support.h"
#include "data/features/time_text.h"
#include "models/store/stored_model.h"
#include "spotps/featurizer.h"

namespace spotps {
namespace {

// Sets the flags of cell if value is a DecimalText or a TimeText of predictor.py.
void add_text_type(py::handle value, Predictor::Cell& cell) {
  if (!PyUnicode_Check(value.ptr()) || PyUnicode_CheckExact(value.ptr())) return;
  cell.is_decimal |= py::hasattr(value, "has_decimal_point");
  cell.is_time |= py::hasattr(value, "has_padded_year");
}

// Views Python's rows as Predictor rows. It holds a reference to every text, so that the views stay
// valid without the GIL.
class RowConverter {
 public:
  // convert_other(name, value) turns a value of any other type into a dict from column names to
  // None, bool, int, float, np.float32, str or a list of these.
  explicit RowConverter(py::function convert_other) : convert_other_(std::move(convert_other)) {}

  Predictor::Row convert_row(const py::dict& cells) {
    Predictor::Row row;
    row.reserve(cells.size());
    add_cells(cells, row);
    return row;
  }

 private:
  void add_cells(const py::dict& cells, Predictor::Row& row) {
    for (const auto& [key, value] : cells) {
      const py::str name(key);
      if (const std::optional<Predictor::Value> scalar = convert_scalar(value)) {
        row.push_back({view_text(name), *scalar});
        continue;
      }
      for (const auto& [column, other] : py::dict(convert_other_(name, value))) {
        row.push_back(convert_cell(column, other));
      }
    }
  }

  Predictor::Cell convert_cell(py::handle column, py::handle value) {
    Predictor::Cell cell = {.column = view_text(column)};
    if (!py::isinstance<py::list>(value)) {
      cell.value = convert_element(value);
      add_text_type(value, cell);
      return cell;
    }
    std::vector<Predictor::Value>& elements = lists_.emplace_back();
    for (const py::handle element : value) {
      elements.push_back(convert_element(element));
      add_text_type(element, cell);
    }
    cell.elements = elements;
    return cell;
  }

  Predictor::Value convert_element(py::handle value) {
    const std::optional<Predictor::Value> scalar = convert_scalar(value);
    return scalar ? *scalar : Predictor::Value(value.cast<float>());
  }

  std::optional<Predictor::Value> convert_scalar(py::handle value) {
    if (PyUnicode_Check(value.ptr()) || PyBytes_Check(value.ptr())) return view_text(value);
    if (value.is_none()) return std::make_optional<Predictor::Value>();
    if (PyBool_Check(value.ptr())) return value.ptr() == Py_True;
    if (PyFloat_Check(value.ptr())) return PyFloat_AsDouble(value.ptr());
    if (!PyLong_Check(value.ptr())) return std::nullopt;
    int overflow = 0;
    const int64_t number = PyLong_AsLongLongAndOverflow(value.ptr(), &overflow);
    return overflow == 0 ? Predictor::Value(number) : view_text(py::str(value));
  }

  std::string_view view_text(py::handle text) {
    texts_.push_back(PyBytes_Check(text.ptr())
                         ? py::reinterpret_borrow<py::object>(text)
                         : py::reinterpret_steal<py::object>(
                               PyUnicode_AsEncodedString(text.ptr(), "utf-8", "surrogateescape")));
    if (!texts_.back()) throw py::error_already_set();
    return py::reinterpret_borrow<py::bytes>(texts_.back());
  }

  py::function convert_other_;
  std::vector<py::object> texts_;
  std::deque<std::vector<Predictor::Value>> lists_;
};

template <typename Function>
auto call_with_rows(const py::list& dictionaries, py::function convert_other, Function function) {
  RowConverter converter(std::move(convert_other));
  std::vector<Predictor::Row> rows;
  rows.reserve(dictionaries.size());
  for (const py::handle cells : dictionaries) {
    rows.push_back(converter.convert_row(py::reinterpret_borrow<py::object>(cells)));
  }
  return unwrap_result(call_without_gil([&] { return function(rows); }));
}

Array<float> predict_rows(const Predictor& predictor, const py::list& dictionaries,
                          py::function convert_other) {
  return make_array<float>(
      call_with_rows(dictionaries, std::move(convert_other),
                     [&](const auto& rows) { return predictor.predict(rows); }));
}

std::shared_ptr<Examples> encode_rows(const Featurizer& featurizer, const py::list& dictionaries,
                                      py::function convert_other) {
  return std::make_shared<Examples>(
      call_with_rows(dictionaries, std::move(convert_other),
                     [&](const auto& rows) { return featurizer.encode(rows); }));
}

// Binds what Predictor and Featurizer have in common.
template <typename Reader>
py::class_<Reader> bind_row_reader(py::module_& module, const char* name) {
  return py::class_<Reader>(module, name)
      .def(py::init([](const models::StoredModel& model, const std::string& location) {
        return unwrap_result(call_without_gil([&] { return Reader::open(model, location); }));
      }))
      .def("list_columns",
           [](const Reader& reader) {
             return decode_names(reader.list_columns(), "surrogateescape");
           })
      .def("list_duration_units", [](const Reader& reader) {
        py::list units;
        for (const std::string& column : reader.list_columns())
          units.append(reader.get_duration_unit(column).count());
        return units;
      });
}

}  // namespace

void bind_predictor(py::module_& module) {
  bind_row_reader<Predictor>(module, "Predictor")
      .def("predict", &predict_rows)
      .def("list_labels", &Predictor::list_labels);
  bind_row_reader<Featurizer>(module, "Featurizer").def("encode", &encode_rows);
  // Version 2 gives the text of a Parquet value. The encoder applies the model's version to it.
  module.def("normalize_time", [](std::string_view text) {
    std::string buffer;
    return std::string(data::normalize_time(text, /*reading_version=*/2, buffer).value_or(text));
  });
}

}  // namespace spotps
