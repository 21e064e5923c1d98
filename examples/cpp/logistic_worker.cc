// Trains logistic regression on the rows that the job reads.
//
//   spotps train --model custom --data clicks.tsv --validation heldout.tsv --output out
//                --table weights:float32:1:damped-adagrad --table bias:float32:1:damped-adagrad
//                --worker-command build/logistic_worker

#include <spotps/worker.h>

#include <array>
#include <cmath>
#include <iostream>

namespace {

// In the order of the --table options.
constexpr spotps::TableId kWeightTable = 0;
constexpr spotps::TableId kBiasTable = 1;
constexpr std::array<uint64_t, 1> kBiasKeys = {0};

spotps::Status train_unit(spotps::Unit& unit, const spotps::Examples& examples) {
  const auto pulls =
      unit.start_pulls({{{kWeightTable, examples.distinct_keys}, {kBiasTable, kBiasKeys}}});
  if (!pulls.ok()) return pulls.status();
  std::vector<float> weights(examples.distinct_keys.size());
  std::array<float, 1> bias = {};
  if (auto status = (*pulls)[0].wait(weights); !status.ok()) return status;
  if (auto status = (*pulls)[1].wait(bias); !status.ok()) return status;

  std::vector<float> gradients(weights.size());
  std::array<float, 1> bias_gradient = {};
  double loss_sum = 0;
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    double logit = bias[0];
    for (size_t index = examples.offsets[row]; index < examples.offsets[row + 1]; ++index) {
      logit += weights[examples.key_indexes[index]] * examples.values[index];
    }
    loss_sum +=
        examples.weights[row] * (std::log1p(std::exp(logit)) - examples.labels[row] * logit);
    const double residual =
        examples.weights[row] * (1 / (1 + std::exp(-logit)) - examples.labels[row]);
    bias_gradient[0] += static_cast<float>(residual);
    for (size_t index = examples.offsets[row]; index < examples.offsets[row + 1]; ++index) {
      gradients[examples.key_indexes[index]] +=
          static_cast<float>(residual) * examples.values[index];
    }
  }
  // A validation unit reports its loss, and discards these updates.
  spotps::Status status = unit.update(kWeightTable, examples.distinct_keys, gradients);
  if (status.ok()) status = unit.update(kBiasTable, kBiasKeys, bias_gradient);
  if (status.ok()) status = unit.set_loss(loss_sum);
  return status.ok() ? unit.start_push().status() : status;
}

}  // namespace

int main() {
  spotps::Result<spotps::Worker> worker = spotps::Worker::connect({});
  while (std::optional<spotps::Unit> unit = worker.ok() ? worker->next_unit() : std::nullopt) {
    const auto examples = unit->read_examples();
    if (!examples.ok()) continue;
    if (const spotps::Status status = train_unit(*unit, **examples); !status.ok())
      unit->fail(status);
  }
  const spotps::Status status = worker.ok() ? worker->finish() : worker.status();
  // kAborted: the job had ended before this worker joined.
  if (status.ok() || status.code() == spotps::ErrorCode::kAborted) return 0;
  std::cerr << "error: " << status.message() << '\n';
  return 1;
}
