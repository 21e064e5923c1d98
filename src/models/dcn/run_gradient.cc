#include "models/dcn/run_gradient.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <deque>

#include "base/aligned_buffer.h"
#include "models/dcn/network.h"

namespace spotps::models::dcn {
namespace {

// Computes batches on one thread.
template <typename Element>
class BatchGradient {
 public:
  BatchGradient(const Shape& shape, const NetworkWeights<Element>& weights)
      : shape_(shape), row_multiple_(weights.get_row_multiple()), network_(shape, weights) {}

  // Adds to the gradients, sets the rows' elements of run_logits, and returns the loss sum.
  double add_gradient(const Run& run, size_t first_row, size_t row_count,
                      RunValues<const float> model, EmbeddingGradients embedding_gradients,
                      std::span<float> parameter_gradients, std::span<float> run_logits,
                      GradientOptions options) {
    const bool is_sampled = options.sample != nullptr && first_row < options.sample->row_count;
    const FeatureRows rows = run.get_rows(first_row, row_count);
    const size_t padded_row_count = base::round_up(row_count, row_multiple_);
    inputs_.reset(padded_row_count * shape_.input_width);
    const std::span inputs(inputs_.data(), inputs_.size());
    pool_embeddings(shape_, rows, model.embeddings.data(), inputs);
    fill_empty_fields(shape_, model.parameters, row_count, inputs);
    const std::span<const float> logits =
        network_.compute_logits(inputs, /*keeps_inputs=*/is_sampled);
    const size_t label_count = shape_.get_label_count();
    const std::span<const float> labels = run.get_all_labels();
    SPOTPS_CHECK(labels.size() == run_logits.size());
    logit_gradients_.assign(padded_row_count * label_count, 0);
    double loss_sum = 0;
    for (size_t row = 0; row < row_count; ++row) {
      const float weight = run.weights[first_row + row];
      for (size_t index = row * label_count; index < (row + 1) * label_count; ++index) {
        const float logit = run_logits[first_row * label_count + index] = logits[index];
        const float label = labels[first_row * label_count + index];
        if (std::isnan(label)) continue;
        const float odds = std::exp(-std::abs(logit));  // Of the less likely label.
        loss_sum += weight * (std::max(logit, 0.0F) - label * logit + std::log1p(odds));
        // A probability near 1 would round to 1, and leave a positive row without a gradient.
        const float probability = odds / (1 + odds);
        logit_gradients_[index] =
            weight * (logit > 0 ? (1 - label) - probability : probability - label);
      }
    }
    network_.backpropagate(logit_gradients_, parameter_gradients, inputs);
    center_input_gradients(shape_, std::span(run.weights).subspan(first_row, row_count),
                           options.centering_fraction, inputs);
    add_embedding_gradients(shape_, rows, inputs, embedding_gradients);
    if (is_sampled) copy_sample_rows(first_row, *options.sample);
    return loss_sum;
  }

  void flush_gradients(std::span<float> parameter_gradients) {
    network_.flush_gradients(parameter_gradients);
  }

 private:
  // Copies those rows of the last batch that are in sample.
  void copy_sample_rows(size_t first_row, RunSample& sample) const {
    const size_t row_count =
        std::min(inputs_.size() / shape_.input_width, sample.row_count - first_row);
    const auto copy_rows = [&](const auto* values, size_t width, std::vector<float>& matrix) {
      std::transform(values, values + row_count * width, &matrix[first_row * width],
                     [](auto value) { return load_value(value); });
    };
    for (size_t index = 0; index < shape_.layers.size(); ++index) {
      const MatrixView<Element> inputs = network_.get_inputs(index);
      copy_rows(inputs.values, inputs.column_count, sample.layer_inputs[index]);
    }
    copy_rows(inputs_.data(), shape_.input_width, sample.input_gradients);
  }

  const Shape& shape_;
  const size_t row_multiple_;
  Network<Element> network_;
  base::ScratchArray<float> inputs_;  // And then their gradients.
  std::vector<float> logit_gradients_;
};

template <typename Element>
class ParallelRunGradient final : public RunGradient {
 public:
  ParallelRunGradient(const Shape& shape, std::unique_ptr<NetworkWeights<Element>> weights)
      : shape_(shape), weights_(std::move(weights)) {}

  double compute_gradient(const Run& run, RunValues<const float> model, RunValues<float> gradients,
                          base::Parallelism parallelism, GradientOptions options) override {
    const size_t batch_size = choose_even_batch_size(run.get_row_count(), parallelism.thread_count);
    const size_t task_count = std::clamp<size_t>(
        (run.get_row_count() + batch_size - 1) / batch_size, 1, parallelism.thread_count);
    while (tasks_.size() < task_count) tasks_.emplace_back(shape_, *weights_);
    weights_->load_parameters(model.parameters, parallelism);
    logits_.resize(run.get_row_count() * shape_.get_label_count());
    const size_t repeated_value_count = run.repeated_key_count * shape_.embedding_dimension;

    std::atomic<size_t> next_row = 0;
    parallelism.run_tasks(task_count, [&](size_t index) {
      Task& task = tasks_[index];
      const RunValues<float> sums =
          index == 0 ? gradients : task.allocate_sums(repeated_value_count, shape_);
      std::ranges::fill(sums.embeddings.first(repeated_value_count), 0.0F);
      std::ranges::fill(sums.parameters, 0.0F);
      task.loss_sum = 0;
      for (size_t row; (row = next_row.fetch_add(batch_size)) < run.get_row_count();) {
        task.loss_sum += task.batch.add_gradient(
            run, row, std::min(batch_size, run.get_row_count() - row), model,
            {run.repeated_key_count, sums.embeddings.data(), gradients.embeddings.data()},
            sums.parameters, logits_, options);
      }
      task.batch.flush_gradients(sums.parameters);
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

  std::span<const float> get_logits() const override { return logits_; }

 private:
  // The state of one thread. The first adds to the result itself, and has no sums.
  struct Task {
    Task(const Shape& shape, const NetworkWeights<Element>& weights) : batch(shape, weights) {}

    RunValues<float> allocate_sums(size_t embedding_value_count, const Shape& shape) {
      embedding_sums.reset(embedding_value_count);
      parameter_sums.reset(shape.parameter_count);
      return {embedding_sums, parameter_sums};
    }

    BatchGradient<Element> batch;
    base::ScratchArray<float> embedding_sums;  // Of the repeated keys.
    base::ScratchArray<float> parameter_sums;
    double loss_sum = 0;
  };

  // Gives every thread about as many rows.
  size_t choose_even_batch_size(size_t row_count, size_t thread_count) const {
    const size_t batch_count =
        base::round_up(row_count / weights_->get_batch_size() + 1, thread_count);
    return base::round_up(row_count / batch_count + 1, kBatchSizeMultiple);
  }

  static void add_part(std::span<const float> terms, size_t part, size_t part_count,
                       std::span<float> sums) {
    const size_t begin = terms.size() * part / part_count;
    const size_t end = terms.size() * (part + 1) / part_count;
    visit_elements(1, end - begin,
                   [=](size_t offset, size_t) { sums[begin + offset] += terms[begin + offset]; });
  }

  const Shape& shape_;
  const std::unique_ptr<NetworkWeights<Element>> weights_;
  std::deque<Task> tasks_;
  std::vector<float> logits_;
};

}  // namespace

template <typename Element>
std::unique_ptr<RunGradient> make_run_gradient(const Shape& shape,
                                               std::unique_ptr<NetworkWeights<Element>> weights) {
  return std::make_unique<ParallelRunGradient<Element>>(shape, std::move(weights));
}

template std::unique_ptr<RunGradient> make_run_gradient(const Shape&,
                                                        std::unique_ptr<NetworkWeights<float>>);
template std::unique_ptr<RunGradient> make_run_gradient(const Shape&,
                                                        std::unique_ptr<NetworkWeights<Bfloat16>>);

}  // namespace spotps::models::dcn
