#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

#include "data/example_batch.h"

namespace spotps::data {

// Tests whether labels are constant, or differ between consecutive rows by less than half of what
// independent ones would. Missing labels are skipped.
class LabelGroupingTest {
 public:
  void add_batch(const ExampleBatch& batch) {
    if (batch.get_row_count() == 0) return;
    sums_.resize(batch.get_label_count());
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      for (size_t index = 0; index < sums_.size(); ++index) {
        const float label = batch.get_labels(row)[index];
        if (!std::isnan(label)) sums_[index].add_label(label);
      }
    }
  }

  bool is_first_label_grouped() const { return !sums_.empty() && sums_.front().is_grouped(); }

  // A constant label does not count here, because a rare one often is constant in a sample.
  bool has_grouped_further_label() const {
    return !sums_.empty() && std::any_of(sums_.begin() + 1, sums_.end(), [](const LabelSums& sums) {
      return sums.square_sum > 0 && sums.is_grouped();
    });
  }

 private:
  struct LabelSums {
    uint64_t count = 0;
    double first_label = 0;
    double previous_label = 0;
    double sum = 0;
    double square_sum = 0;
    double difference_square_sum = 0;

    void add_label(double label) {
      if (count++ == 0) first_label = previous_label = label;
      sum += label - first_label;
      square_sum += std::pow(label - first_label, 2);
      difference_square_sum += std::pow(label - std::exchange(previous_label, label), 2);
    }

    bool is_grouped() const {
      return count > 0 && difference_square_sum <= square_sum - sum * sum / count;
    }
  };

  std::vector<LabelSums> sums_;  // For each label.
};

}  // namespace spotps::data
