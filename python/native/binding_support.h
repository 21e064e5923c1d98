#pragma once

#include <absl/cleanup/cleanup.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <span>

#include "spotps/status.h"

namespace spotps {

namespace py = pybind11;

template <typename Value>
using Array = py::array_t<Value, py::array::c_style>;

// Raises a pending Python exception, or else the one for status.
void raise_if_error(const Status& status);

// These replace pybind11's guards, whose destructors abort in a daemon thread at the process's
// exit. acquire_gil requires an earlier release_gil on its thread, and never returns during that
// exit.
void release_gil();
void acquire_gil();

template <typename Function>
auto call_without_gil(Function function) {
  release_gil();
  const absl::Cleanup reacquire = [] { acquire_gil(); };
  return function();
}

template <typename T>
T unwrap_result(Result<T> result) {
  raise_if_error(result.status());
  return *std::move(result);
}

template <typename Value>
std::span<const Value> view_array(const Array<Value>& array) {
  return {array.data(), static_cast<size_t>(array.size())};
}

// Copies values, or views them if there is an owner. Every array is created here, with an explicit
// stride: pybind11 before 2.12 would derive a stride of 0 from NumPy 2's descriptor.
template <typename Value>
Array<Value> make_array(std::span<const Value> values, py::handle owner = {}) {
  return Array<Value>({values.size()}, {sizeof(Value)}, values.data(), owner);
}

// A column's name may be in any encoding that extends ASCII.
inline py::list decode_names(const std::vector<std::string>& names,
                             const char* error_handler = "replace") {
  py::list texts;
  for (const std::string& name : names)
    texts.append(py::bytes(name).attr("decode")("utf-8", error_handler));
  return texts;
}

void bind_dcn_model(py::module_& module);
void bind_examples(py::module_& module);
void bind_model_files(py::module_& module);
void bind_predictor(py::module_& module);
void bind_segments(py::module_& module);

}  // namespace spotps
