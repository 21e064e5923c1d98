#include "submit/planning/delayed_training.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <vector>

#include "models/training/amplification.h"
#include "protocol/in_flight_limit.h"

namespace spotps::submit {
namespace {

// One push: w = (1 - c) * w + u and H += q for each key.
struct Push {
  std::vector<uint32_t> key_indexes;  // Of the sample.
  std::vector<float> terms;           // For each key and group: q, c, and u for each column.
};

class DelayedTraining {
 public:
  DelayedTraining(const DelayedJob& job, const models::UnitExamples& sample,
                  models::LocalModel& model)
      : job_(job),
        sample_(sample),
        model_(model),
        factor_count_(job.learner.factor_count),
        local_model_(job.learner),
        local_indexes_(sample.keys.size(), kAbsent) {}

  void train_rows(std::span<const uint32_t> rows) {
    std::deque<Push> pushes;
    for (uint64_t committed_count = 0; committed_count < job_.unit_count; ++committed_count) {
      const uint64_t limit =
          std::min(protocol::get_in_flight_limit(job_.scheduling, committed_count, job_.unit_count),
                   job_.unit_count - committed_count);
      while (pushes.size() < limit) {
        const uint64_t unit = committed_count + pushes.size();
        const size_t begin = unit * rows.size() / job_.unit_count;
        const size_t end = (unit + 1) * rows.size() / job_.unit_count;
        Push& push = pushes.emplace_back();
        copy_rows(rows.subspan(begin, end - begin), push.key_indexes);
        pull_keys(push.key_indexes);
        local_model_.train(examples_, local_rows_,
                           {.later_row_count = static_cast<double>(rows.size() - end),
                            .concurrent_pass_count = static_cast<double>(limit)});
        write_terms(push);
      }
      apply_push(pushes.front());
      pushes.pop_front();
    }
  }

 private:
  static constexpr uint32_t kAbsent = UINT32_MAX;

  // Sets examples_ to rows of the sample, and key_indexes to the sample's indexes of its keys.
  void copy_rows(std::span<const uint32_t> rows, std::vector<uint32_t>& key_indexes) {
    examples_ = {.row_offsets = {0}};
    for (const uint32_t row : rows) {
      const uint32_t begin = sample_.row_offsets[row];
      const uint32_t end = sample_.row_offsets[row + 1];
      const auto append_features = [&](const auto& source, auto& target) {
        if (!source.empty())
          target.insert(target.end(), source.data() + begin, source.data() + end);
      };
      append_features(sample_.key_indexes, examples_.key_indexes);
      append_features(sample_.values, examples_.values);
      examples_.row_offsets.push_back(examples_.key_indexes.size());
      examples_.labels.push_back(sample_.labels[row]);
      examples_.weights.push_back(sample_.get_weight(row));
    }
    // Whether a key is new is unpredictable, so this loop has no branch.
    key_indexes.resize(examples_.key_indexes.size() + 1);
    uint32_t key_count = 0;
    for (uint32_t& key : examples_.key_indexes) {
      key_indexes[key_count] = key;
      uint32_t& local_index = local_indexes_[key];
      key = local_index = std::min(local_index, key_count);
      key_count += local_index == key_count;
    }
    key_indexes[key_count] = sample_.keys.size() - 1;  // The intercept.
    key_indexes.resize(key_count + 1);
    for (const uint32_t key : key_indexes) local_indexes_[key] = kAbsent;
    examples_.keys.assign(key_indexes.begin(), key_indexes.end());
    local_rows_.resize(rows.size());
    std::iota(local_rows_.begin(), local_rows_.end(), 0);
  }

  void pull_keys(std::span<const uint32_t> key_indexes) {
    local_model_.resize(key_indexes.size());
    for (size_t index = 0; index < key_indexes.size(); ++index) {
      const uint32_t key = key_indexes[index];
      local_model_.get_states(index)[0] = model_.get_states(key)[0];
      if (factor_count_ == 0) continue;
      local_model_.get_states(index)[1] = model_.get_states(key)[1];
      std::copy_n(model_.get_factors(key), model_.get_factor_stride(),
                  local_model_.get_factors(index));
    }
  }

  void write_terms(Push& push) const {
    const float weight_rate = job_.learner.learning_rate * job_.training.damping_per_feature();
    const float factor_rate =
        job_.learner.factor_learning_rate * job_.training.factor_damping_per_feature();
    push.terms.resize(push.key_indexes.size() * (factor_count_ == 0 ? 3 : 5 + factor_count_));
    float* term = push.terms.data();
    for (size_t index = 0; index < push.key_indexes.size(); ++index) {
      const models::GroupState* const states = local_model_.get_states(index);
      *term++ = states[0].squared_gradient_sum;
      const float contraction = *term++ = models::compute_contraction(weight_rate, states[0]);
      *term++ = states[0].weight_change + contraction * states[0].initial_weight;
      if (factor_count_ == 0) continue;
      *term++ = states[1].squared_gradient_sum;
      const float factor_contraction = *term++ =
          models::compute_contraction(factor_rate, states[1]);
      const float* const factors = local_model_.get_factors(index);
      const float* const pulled_factors = model_.get_factors(push.key_indexes[index]);
      for (size_t column = 0; column < factor_count_; ++column) {
        *term++ = factors[column] - (1 - factor_contraction) * pulled_factors[column];
      }
    }
  }

  void apply_push(const Push& push) {
    const float* term = push.terms.data();
    const auto blend_group = [&term](models::GroupState& state, std::span<float> values) {
      state.initial_accumulator += *term++;
      const float contraction = *term++;
      for (float& value : values) value += *term++ - contraction * value;
    };
    for (const uint32_t key : push.key_indexes) {
      models::GroupState* const states = model_.get_states(key);
      blend_group(states[0], {&states[0].initial_weight, 1});
      if (factor_count_ > 0) blend_group(states[1], {model_.get_factors(key), factor_count_});
    }
  }

  const DelayedJob& job_;
  const models::UnitExamples& sample_;
  models::LocalModel& model_;
  const size_t factor_count_;

  // The current unit.
  models::LocalModel local_model_;
  models::UnitExamples examples_;
  std::vector<uint32_t> local_rows_;
  std::vector<uint32_t> local_indexes_;  // By the sample's key index.
};

}  // namespace

void train_with_delay(const DelayedJob& job, const models::UnitExamples& examples,
                      std::span<const uint32_t> rows, models::LocalModel& model) {
  DelayedTraining(job, examples, model).train_rows(rows);
}

}  // namespace spotps::submit
