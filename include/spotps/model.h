#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "spotps/featurizer.h"
#include "spotps/job.h"
#include "spotps/predictor.h"

namespace spotps {

// One table of a Model. Thread-safe. It keeps the model's memory alive.
class ModelTable {
 public:
  const std::string& get_name() const;
  ValueType get_value_type() const;
  uint32_t get_dimension() const;
  uint64_t get_row_count() const;

  // Stores the row of keys[i] at values[i * dimension]; zeros for a key without a row. Keys may
  // repeat, in any order. Returns kInvalidArgument if values has another type or size.
  Status read_rows(std::span<const uint64_t> keys, std::span<float> values) const;
  Status read_rows(std::span<const uint64_t> keys, std::span<int64_t> values) const;

 private:
  friend class Model;
  struct State;

  explicit ModelTable(std::shared_ptr<const State> state) : state_(std::move(state)) {}

  std::shared_ptr<const State> state_;
};

// An exported model of any kind, which no later change of its files affects. Thread-safe. Its
// copies, tables, featurizers and predictors share the rows, and an index of 6 bytes per row.
class Model {
 public:
  // Copies and verifies the model at this location, as --model names it.
  static Result<Model> open(const std::string& location);

  std::vector<std::string> list_table_names() const;

  // Indexes the table at the first call. Returns kNotFound for an unknown name.
  Result<ModelTable> find_table(std::string_view name) const;

  // Both fail as the open function of their result does.
  Result<Featurizer> make_featurizer() const { return Featurizer::open(*model_, location_); }
  Result<Predictor> make_predictor() const { return Predictor::open(*model_, location_); }

 private:
  Model(std::shared_ptr<const models::StoredModel> model, std::string location)
      : model_(std::move(model)), location_(std::move(location)) {}

  std::shared_ptr<const models::StoredModel> model_;
  std::string location_;
};

}  // namespace spotps
