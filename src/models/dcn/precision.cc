#include "models/dcn/precision.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ctime>

#include "base/environment.h"
#include "models/dcn/integer_weights.h"
#include "models/dcn/network.h"

namespace spotps::models::dcn {
namespace {

std::chrono::nanoseconds read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Takes the least CPU time, so that neither compilation nor other processes count.
template <typename Element>
std::chrono::nanoseconds measure_pass_time(const Shape& shape, NetworkWeights<Element>& weights) {
  constexpr int kTrialCount = 3;
  const size_t row_count = make_onednn_weights<float>(shape)->get_batch_size();
  const size_t batch_size = weights.get_batch_size();
  const std::vector<float> parameters(shape.parameter_count);
  const std::vector<float> logit_gradients(batch_size * shape.get_label_count());
  std::vector<float> inputs(batch_size * shape.input_width);
  std::vector<float> parameter_gradients(shape.parameter_count);
  weights.load_parameters(parameters, {});
  Network<Element> network(shape, weights);
  auto least_time = std::chrono::nanoseconds::max();
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const std::chrono::nanoseconds start_time = read_thread_cpu_time();
    for (size_t row = 0; row < row_count; row += batch_size) {
      network.compute_logits(inputs);
      network.backpropagate(logit_gradients, parameter_gradients, inputs);
    }
    network.flush_gradients(parameter_gradients);
    least_time = std::min(least_time, read_thread_cpu_time() - start_time);
  }
  return least_time;
}

template <typename WeightsFactory, typename... Arguments>
Precision make_precision(std::string name, WeightsFactory make_weights, Arguments... arguments) {
  return {std::move(name),
          [=](const Shape& shape) {
            return make_run_gradient(shape, make_weights(shape, arguments...));
          },
          [=](const Shape& shape) {
            return measure_pass_time(shape, *make_weights(shape, arguments...));
          }};
}

}  // namespace

std::vector<Precision> list_precisions() {
  std::vector<Precision> precisions = {make_precision("float32", make_onednn_weights<float>)};
  if (MatrixMultiplier<Bfloat16>::is_supported())
    precisions.push_back(make_precision("bfloat16", make_onednn_weights<Bfloat16>));
  if (const std::vector<IntegerKernel> kernels = list_integer_kernels(); !kernels.empty()) {
    precisions.push_back(make_precision("integer", make_integer_weights, kernels.back()));
  }
  return precisions;
}

Result<Precision> choose_precision(const Shape& shape) {
  const std::vector<Precision> precisions = list_precisions();
  const std::string name = base::get_environment_value({"SPOTPS_DCN_PRECISION"});
  if (!name.empty()) {
    const auto match = std::ranges::find(precisions, name, &Precision::name);
    if (match != precisions.end()) return *match;
    std::vector<std::string> names(precisions.size());
    std::ranges::transform(precisions, names.begin(), &Precision::name);
    return make_error(ErrorCode::kInvalidArgument,
                      "SPOTPS_DCN_PRECISION is \"{}\"; on this processor, expected one of {}", name,
                      fmt::join(names, ", "));
  }
  std::vector<std::chrono::nanoseconds> times(precisions.size());
  std::ranges::transform(precisions, times.begin(),
                         [&](const Precision& precision) { return precision.measure_time(shape); });
  return precisions[std::ranges::min_element(times) - times.begin()];
}

}  // namespace spotps::models::dcn
