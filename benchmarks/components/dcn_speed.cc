// Measures the CPU time per example of the default dcn model's gradient in each precision, and of
// oneDNN's matrix products alone. They alternate, and each time is the median and the least over
// the trials. ONEDNN_MAX_CPU_ISA=AVX2 or AVX512_CORE selects an instruction set.
//
// Usage: dcn_speed [RUN_ROW_COUNT [THREAD_COUNT [NAME]]]

#include <algorithm>
#include <ctime>
#include <random>

#include "data/example_reader.h"
#include "models/dcn/precision.h"
#include "models/workload.h"
#include "submit/planning/plan_job.h"

namespace spotps::models::dcn {
namespace {

constexpr int kTrialCount = 11;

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
        batch_size_(make_onednn_weights<Element>(shape)->get_batch_size()),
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

struct Candidate {
  std::string name;
  std::function<void()> compute;
  std::vector<double> times = {};
};

template <typename Element>
Candidate make_products_candidate(std::string name, const Shape& shape, size_t row_count) {
  return {std::move(name), [products = std::make_shared<Products<Element>>(shape), row_count] {
            products->multiply_rows(row_count);
          }};
}

// An empty name selects all candidates.
void compare_precisions(const Shape& shape, const Run& run, size_t thread_count,
                        std::string_view name) {
  const std::vector<float> embeddings =
      draw_values<float>(run.keys.size() * shape.embedding_dimension, 0.1F);
  const std::vector<float> parameters = draw_values<float>(shape.parameter_count, 0.04F);
  base::ScratchArray<float> embedding_gradients;
  base::ScratchArray<float> parameter_gradients;
  embedding_gradients.reset(embeddings.size());
  parameter_gradients.reset(parameters.size());
  base::BackgroundThreads threads;
  std::vector candidates = {
      make_products_candidate<float>("float32-products", shape, run.get_row_count())};
  if (MatrixMultiplier<Bfloat16>::is_supported()) {
    candidates.push_back(
        make_products_candidate<Bfloat16>("bfloat16-products", shape, run.get_row_count()));
  }
  for (const Precision& precision : list_precisions()) {
    candidates.push_back(
        {precision.name, [&, gradient = std::shared_ptr(precision.make_run_gradient(shape))] {
           gradient->compute_gradient(run, {embeddings, parameters},
                                      {embedding_gradients, parameter_gradients},
                                      {&threads, thread_count}, {.centering_fraction = 1});
         }});
  }
  std::erase_if(candidates, [&](const Candidate& candidate) {
    return !name.empty() && candidate.name != name;
  });
  for (int trial = 0; trial < kTrialCount; ++trial) {
    for (Candidate& candidate : candidates) {
      const std::clock_t start_time = std::clock();
      candidate.compute();
      candidate.times.push_back(1e6 * static_cast<double>(std::clock() - start_time) /
                                CLOCKS_PER_SEC / run.get_row_count());
    }
  }
  for (Candidate& candidate : candidates) {
    std::ranges::sort(candidate.times);
    fmt::print("{}: {:.1f} us (least {:.1f})\n", candidate.name, candidate.times[kTrialCount / 2],
               candidate.times[0]);
  }
}

Status run_benchmark(const std::string& row_count, size_t thread_count, std::string_view name) {
  ASSIGN_OR_RETURN(
      const pb::JobSpec spec,
      submit::plan_job({.model = "dcn", .input = {.locations = {"synthetic:rows=" + row_count}}},
                       ""));
  ASSIGN_OR_RETURN(const pb::Workload workload, parse_workload(spec.workload()));
  const std::unique_ptr<input::RunBuilder> builder = make_run_builder(workload);
  builder->start_run(0);
  RETURN_IF_ERROR(data::make_example_reader(workload.manifest())
                      ->read_range(0, workload.manifest().position_count(),
                                   [&](const data::ExampleBatch& batch) {
                                     builder->append_batch(batch);
                                     return Status();
                                   }));
  ASSIGN_OR_RETURN(const input::PreparedRun prepared_run, builder->finish_run({0, 1}));
  const Run& run = *static_cast<const Run*>(prepared_run.examples.get());
  compare_precisions(Shape(workload.model().dcn()), run, thread_count, name);
  return {};
}

}  // namespace
}  // namespace spotps::models::dcn

int main(int argc, char** argv) {
  const spotps::Status status = spotps::models::dcn::run_benchmark(
      argc > 1 ? argv[1] : "4096", argc > 2 ? std::stoul(argv[2]) : 1, argc > 3 ? argv[3] : "");
  if (!status.ok()) fmt::print(stderr, "{}\n", status.message());
  return status.ok() ? 0 : 1;
}
