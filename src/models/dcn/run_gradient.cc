#include "models/dcn/run_gradient.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <ctime>
#include <deque>

#include "base/aligned_buffer.h"
#include "base/vectorize.h"
#include "models/dcn/network.h"

namespace spotps::models::dcn {
namespace {

SPOTPS_VECTORIZED void add_values(const float* __restrict terms, size_t count,
                                  float* __restrict sums) {
  for (size_t index = 0; index < count; ++index) sums[index] += terms[index];
}

// Computes batches on one thread.
template <typename Element>
class BatchGradient {
 public:
  explicit BatchGradient(const Shape& shape) : shape_(shape), network_(shape) {}

  // Adds to the gradients, and returns the loss sum.
  double add_gradient(const Run& run, size_t first_row, size_t row_count, const float* embeddings,
                      std::span<const Element> parameters, EmbeddingGradients embedding_gradients,
                      std::span<float> parameter_gradients) {
    const FeatureRows rows = run.get_rows(first_row, row_count);
    const size_t padded_row_count =
        std::is_same_v<Element, float> ? row_count : base::round_up(row_count, kBatchSizeMultiple);
    inputs_.reset(padded_row_count * shape_.input_width);
    const std::span inputs(inputs_.data(), inputs_.size());
    pool_embeddings(shape_, rows, embeddings, inputs);
    const std::span<const float> logits = network_.compute_logits(parameters, inputs);
    logit_gradients_.assign(padded_row_count, 0);
    double loss_sum = 0;
    for (size_t row = 0; row < row_count; ++row) {
      const float logit = logits[row];
      const float label = run.labels[first_row + row];
      const float weight = run.weights[first_row + row];
      const float odds = std::exp(-std::abs(logit));  // Of the less likely label.
      loss_sum += weight * (std::max(logit, 0.0F) - label * logit + std::log1p(odds));
      logit_gradients_[row] = weight * ((logit > 0 ? 1 : odds) / (1 + odds) - label);
    }
    network_.backpropagate(parameters, logit_gradients_, parameter_gradients, inputs);
    add_embedding_gradients(shape_, rows, inputs, embedding_gradients);
    return loss_sum;
  }

 private:
  const Shape& shape_;
  Network<Element> network_;
  base::ScratchArray<float> inputs_;  // And then their gradients.
  std::vector<float> logit_gradients_;
};

template <typename Element>
class ParallelRunGradient final : public RunGradient {
 public:
  explicit ParallelRunGradient(const Shape& shape) : shape_(shape) {}

  double compute_gradient(const Run& run, RunValues<const float> model, RunValues<float> gradients,
                          base::Parallelism parallelism) override {
    const size_t batch_size = choose_even_batch_size(run.get_row_count(), parallelism.thread_count);
    const size_t task_count =
        std::min(parallelism.thread_count, (run.get_row_count() + batch_size - 1) / batch_size);
    while (tasks_.size() < task_count) tasks_.emplace_back(shape_);
    std::ranges::fill(gradients.embeddings, 0.0F);
    std::ranges::fill(gradients.parameters, 0.0F);
    const std::span<const Element> parameters = convert_parameters(model.parameters);
    const size_t repeated_value_count = run.repeated_key_count * shape_.embedding_dimension;

    std::atomic<size_t> next_row = 0;
    parallelism.run_tasks(task_count, [&](size_t index) {
      Task& task = tasks_[index];
      const RunValues<float> sums =
          index == 0 ? gradients : task.clear_sums(repeated_value_count, shape_);
      task.loss_sum = 0;
      for (size_t row; (row = next_row.fetch_add(batch_size)) < run.get_row_count();) {
        task.loss_sum += task.batch.add_gradient(
            run, row, std::min(batch_size, run.get_row_count() - row), model.embeddings.data(),
            parameters,
            {run.repeated_key_count, sums.embeddings.data(), gradients.embeddings.data()},
            sums.parameters);
      }
    });
    parallelism.run_tasks(task_count, [&](size_t part) {
      for (size_t index = 1; index < task_count; ++index) {
        add_part(tasks_[index].embedding_sums, part, task_count, gradients.embeddings);
        add_part(tasks_[index].parameter_sums, part, task_count, gradients.parameters);
      }
    });
    double loss_sum = 0;
    for (size_t index = 0; index < task_count; ++index) loss_sum += tasks_[index].loss_sum;
    return loss_sum;
  }

 private:
  // The state of one thread. The first adds to the result itself, and has no sums.
  struct Task {
    explicit Task(const Shape& shape) : batch(shape) {}

    RunValues<float> clear_sums(size_t embedding_value_count, const Shape& shape) {
      embedding_sums.assign(embedding_value_count, 0);
      parameter_sums.assign(shape.parameter_count, 0);
      return {embedding_sums, parameter_sums};
    }

    BatchGradient<Element> batch;
    std::vector<float> embedding_sums;  // Of the repeated keys.
    std::vector<float> parameter_sums;
    double loss_sum = 0;
  };

  std::span<const Element> convert_parameters(std::span<const float> values) {
    if constexpr (std::is_same_v<Element, float>) {
      return values;
    } else {
      parameters_.reset(values.size());
      convert_values(values.data(), values.size(), parameters_.data());
      return parameters_;
    }
  }

  // Gives every thread about as many rows.
  size_t choose_even_batch_size(size_t row_count, size_t thread_count) const {
    const size_t max_size = choose_batch_size(shape_);
    const size_t batch_count = base::round_up(row_count / max_size + 1, thread_count);
    return base::round_up(row_count / batch_count + 1, kBatchSizeMultiple);
  }

  static void add_part(std::span<const float> terms, size_t part, size_t part_count,
                       std::span<float> sums) {
    const size_t begin = terms.size() * part / part_count;
    const size_t end = terms.size() * (part + 1) / part_count;
    add_values(terms.data() + begin, end - begin, sums.data() + begin);
  }

  const Shape& shape_;
  std::deque<Task> tasks_;
  base::ScratchArray<Element> parameters_;
};

// Returns the least CPU time of a batch, so that neither compilation nor other processes count.
template <typename Element>
std::chrono::nanoseconds measure_batch_time(const Shape& shape) {
  constexpr size_t kRowCount = 2 * kBatchSizeMultiple;
  constexpr int kTrialCount = 3;
  const auto read_cpu_time = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  Network<Element> network(shape);
  const std::vector<Element> parameters(shape.parameter_count);
  const std::vector<float> logit_gradients(kRowCount);
  std::vector<float> inputs(kRowCount * shape.input_width);
  std::vector<float> parameter_gradients(shape.parameter_count);
  auto least_time = std::chrono::nanoseconds::max();
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const std::chrono::nanoseconds start_time = read_cpu_time();
    network.compute_logits(parameters, inputs);
    network.backpropagate(parameters, logit_gradients, parameter_gradients, inputs);
    least_time = std::min(least_time, read_cpu_time() - start_time);
  }
  return least_time;
}

}  // namespace

Precision choose_precision(const Shape& shape) {
  const bool is_bfloat16_faster =
      MatrixMultiplier<Bfloat16>::is_supported() &&
      measure_batch_time<Bfloat16>(shape) < measure_batch_time<float>(shape);
  return is_bfloat16_faster ? Precision::kBfloat16 : Precision::kFloat32;
}

std::unique_ptr<RunGradient> make_run_gradient(const Shape& shape, Precision precision) {
  if (precision == Precision::kBfloat16)
    return std::make_unique<ParallelRunGradient<Bfloat16>>(shape);
  return std::make_unique<ParallelRunGradient<float>>(shape);
}

}  // namespace spotps::models::dcn
