// Measures the CPU time per example of the default dcn model's gradient on one core, and of its
// matrix products alone, which is the roofline. The two alternate, and each time is the least and
// the median over the trials. ONEDNN_MAX_CPU_ISA=AVX2 or AVX512_CORE selects an instruction set.
//
// Usage: dcn_speed [RUN_ROW_COUNT]

#include <algorithm>
#include <ctime>
#include <random>

#include "data/example_reader.h"
#include "models/dcn/network.h"
#include "models/dcn/run_gradient.h"
#include "models/workload.h"
#include "submit/planning/plan_job.h"

namespace spotps::models::dcn {
namespace {

constexpr int kTrialCount = 21;

template <typename Element>
std::vector<Element> draw_values(size_t count, float stddev) {
  std::mt19937 random(1);
  std::normal_distribution<float> normal(0, stddev);
  std::vector<Element> values(count);
  for (Element& value : values) store_value(normal(random), value);
  return values;
}

// The three products of each layer, all on the same two arrays of activations.
template <typename Element>
class Products {
 public:
  explicit Products(const Shape& shape)
      : shape_(shape),
        batch_size_(choose_batch_size(shape)),
        parameters_(draw_values<Element>(shape.parameter_count, 0.04F)),
        activations_(draw_values<Element>(batch_size_ * shape.input_width, 1)),
        gradients_(shape.parameter_count),
        products_(activations_.size()) {}

  void multiply_rows(size_t row_count) {
    for (size_t row = 0; row < row_count; row += batch_size_) {
      for (const Layer& layer : shape_.layers) {
        const MatrixView<Element> weights = {&parameters_[layer.weight_offset], layer.output_count,
                                             layer.input_count};
        const MatrixView<Element> inputs = {activations_.data(), batch_size_, layer.input_count};
        const MatrixView<Element> outputs = {activations_.data(), batch_size_, layer.output_count};
        multiplier_.multiply(inputs, weights.transpose(), products_.data(), ProductMode::kAssign);
        multiplier_.multiply(outputs, weights, products_.data(), ProductMode::kAssign);
        multiplier_.multiply(outputs.transpose(), inputs, &gradients_[layer.weight_offset],
                             ProductMode::kAdd);
      }
    }
  }

 private:
  const Shape& shape_;
  size_t batch_size_;
  MatrixMultiplier<Element> multiplier_;
  std::vector<Element> parameters_;
  std::vector<Element> activations_;
  std::vector<float> gradients_;
  std::vector<float> products_;
};

template <typename Element>
void compare_with_products(const Shape& shape, const Run& run, Precision precision) {
  const std::vector<float> embeddings =
      draw_values<float>(run.keys.size() * shape.embedding_dimension, 0.1F);
  const std::vector<float> parameters = draw_values<float>(shape.parameter_count, 0.04F);
  std::vector<float> embedding_gradients(embeddings.size());
  std::vector<float> parameter_gradients(parameters.size());
  const std::unique_ptr<RunGradient> gradient = make_run_gradient(shape, precision);
  Products<Element> products(shape);
  std::vector<double> gradient_times;
  std::vector<double> product_times;
  const auto measure_microseconds = [&](auto compute) {
    const std::clock_t start_time = std::clock();
    compute();
    return 1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC /
           run.get_row_count();
  };
  for (int trial = 0; trial < kTrialCount; ++trial) {
    product_times.push_back(
        measure_microseconds([&] { products.multiply_rows(run.get_row_count()); }));
    gradient_times.push_back(measure_microseconds([&] {
      gradient->compute_gradient(run, {embeddings, parameters},
                                 {embedding_gradients, parameter_gradients}, {});
    }));
  }
  std::ranges::sort(gradient_times);
  std::ranges::sort(product_times);
  const double gradient_time = gradient_times[kTrialCount / 2];
  const double product_time = product_times[kTrialCount / 2];
  fmt::print(
      "{}: gradient {:.1f} us (least {:.1f}), products {:.1f} us (least {:.1f}), {:.0f}% of their "
      "rate\n",
      precision == Precision::kFloat32 ? "float32" : "bfloat16", gradient_time, gradient_times[0],
      product_time, product_times[0], 100 * product_time / gradient_time);
}

Status run_benchmark(const std::string& row_count) {
  ASSIGN_OR_RETURN(
      const pb::JobSpec spec,
      submit::plan_job({.model = "dcn", .input = {.locations = {"synthetic:rows=" + row_count}}},
                       ""));
  ASSIGN_OR_RETURN(const pb::Workload workload, parse_workload(spec.workload()));
  const std::unique_ptr<RunBuilder> builder = make_run_builder(workload);
  builder->start_run(0);
  RETURN_IF_ERROR(data::make_example_reader(workload.manifest())
                      ->read_range(0, workload.manifest().position_count(),
                                   [&](const data::ExampleBatch& batch) {
                                     builder->append_batch(batch);
                                     return Status();
                                   }));
  ASSIGN_OR_RETURN(const PreparedRun prepared_run, builder->finish_run({0, 1}));
  const Run& run = *static_cast<const Run*>(prepared_run.examples.get());
  const Shape shape(workload.model().dcn());
  compare_with_products<float>(shape, run, Precision::kFloat32);
  if (MatrixMultiplier<Bfloat16>::is_supported())
    compare_with_products<Bfloat16>(shape, run, Precision::kBfloat16);
  return {};
}

}  // namespace
}  // namespace spotps::models::dcn

int main(int argc, char** argv) {
  const spotps::Status status = spotps::models::dcn::run_benchmark(argc > 1 ? argv[1] : "4096");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
