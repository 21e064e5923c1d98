#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "spotps/status.h"

namespace spotps {

namespace models {
class StoredModel;
}  // namespace models

// Scores rows of raw values with an lr, fm, mf or dcn model, as `spotps predict` scores a file.
// Thread-safe. Copies share the model, which no later change of its files affects.
class Predictor {
 public:
  // std::monostate is null. A typed value means the same as its text.
  using Value =
      std::variant<std::monostate, std::string_view, bool, int64_t, uint64_t, float, double>;

  struct Cell {
    // In any letter case. For a model of LIBSVM input, a decimal index; FIELD:INDEX for a dcn model
    // of libffm input.
    std::string_view column;
    Value value = {};
    std::span<const Value> elements = {};  // Of a list, in place of value.
    // The text is that of a decimal type, and has a point whatever the model's --decimal-separator.
    bool is_decimal = false;
    bool is_time = false;  // The text is that of a date or timestamp type.
  };

  using Row = std::vector<Cell>;

  // Copies, verifies and indexes the model at this location, as --model names it.
  static Result<Predictor> open(const std::string& model_location);

  // For the Python package, which has loaded the model. Errors name model_location.
  static Result<Predictor> open(const models::StoredModel& model,
                                const std::string& model_location);

  // Returns the model's feature columns; none for LIBSVM. A field of a struct is "parent.field",
  // and a null cell named "parent" stands for all its fields.
  std::vector<std::string> list_columns() const;

  // Returns the names of the model's labels, in the order of its predictions.
  std::vector<std::string> list_labels() const;

  // Returns the unit of a Parquet duration column, whose values are counts of it; 0 if unknown.
  std::chrono::nanoseconds get_duration_unit(std::string_view column) const;

  // Returns the first label's probability, or for mf a rating. row is not retained.
  //
  // An omitted column is null, and a column that the model lacks is ignored. A row with both may
  // have a misspelled name, and gives kInvalidArgument, as does a value that does not fit its
  // column.
  Result<float> predict(std::span<const Cell> row) const;

  // Returns a prediction for each label of the first row, then of the second, and so on. Faster for
  // many rows. An error names the row's index.
  Result<std::vector<float>> predict(std::span<const Row> rows) const;

 private:
  class Model;

  explicit Predictor(std::shared_ptr<Model> model) : model_(std::move(model)) {}

  std::shared_ptr<Model> model_;
};

}  // namespace spotps
