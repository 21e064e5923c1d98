#pragma once

#include "spotps/examples.h"
#include "spotps/predictor.h"

namespace spotps {

// Turns rows of raw values into the Examples that a model's job would have read from a file, so
// that a custom network can score live requests. Thread-safe. Copies share the model.
class Featurizer {
 public:
  using Cell = Predictor::Cell;
  using Row = Predictor::Row;

  // As Predictor::open, for a model of any kind that was trained with --data. Its keys decide
  // between the spellings of a typed value.
  static Result<Featurizer> open(const std::string& model_location);
  static Result<Featurizer> open(const models::StoredModel& model,
                                 const std::string& model_location);

  // As in Predictor.
  std::vector<std::string> list_columns() const;
  std::chrono::nanoseconds get_duration_unit(std::string_view column) const;

  // Takes rows, and fails, as Predictor::predict does. Every label is 0, and every weight 1.
  Result<Examples> encode(std::span<const Row> rows) const;

 private:
  class Model;

  explicit Featurizer(std::shared_ptr<Model> model) : model_(std::move(model)) {}

  std::shared_ptr<Model> model_;
};

}  // namespace spotps
