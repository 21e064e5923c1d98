// Scores a row with the custom model that logistic_worker has trained.
//
// Usage: score_logistic_row MODEL [COLUMN VALUE]...

#include <spotps/model.h>

#include <array>
#include <cmath>
#include <iostream>

namespace {

spotps::Result<double> score_row(const spotps::Model& model, const spotps::Featurizer::Row& row) {
  // A service makes these three once, and shares them between its threads.
  const auto featurizer = model.make_featurizer();
  if (!featurizer.ok()) return featurizer.status();
  const auto weight_table = model.find_table("weights");
  if (!weight_table.ok()) return weight_table.status();
  const auto bias_table = model.find_table("bias");
  if (!bias_table.ok()) return bias_table.status();

  const auto examples = featurizer->encode({&row, 1});
  if (!examples.ok()) return examples.status();
  std::vector<float> weights(examples->keys.size());
  std::array<float, 1> bias = {};
  spotps::Status status = weight_table->read_rows(examples->keys, weights);
  if (status.ok()) status = bias_table->read_rows(std::array<uint64_t, 1>{0}, bias);
  if (!status.ok()) return status;
  double logit = bias[0];
  for (size_t index = 0; index < weights.size(); ++index) {
    logit += weights[index] * examples->values[index];
  }
  return 1 / (1 + std::exp(-logit));
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count % 2 != 0) {
    std::cerr << "usage: score_logistic_row MODEL [COLUMN VALUE]...\n";
    return 2;
  }
  spotps::Featurizer::Row row;
  for (int index = 2; index < argument_count; index += 2) {
    row.push_back({arguments[index], arguments[index + 1]});
  }
  const auto model = spotps::Model::open(arguments[1]);
  const auto prediction = model.ok() ? score_row(*model, row) : model.status();
  if (!prediction.ok()) {
    std::cerr << prediction.status().message() << '\n';
    return 1;
  }
  std::cout << *prediction << '\n';
}
