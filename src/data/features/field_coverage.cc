#include "data/features/field_coverage.h"

#include <algorithm>
#include <numeric>

#include "data/features/value_changes.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// A column with a lower filled fraction is sparse, and may be absent from a night.
constexpr float kMinFilledFraction = 0.05F;
// An input too small to expect this many values proves nothing.
constexpr double kMinExpectedRowCount = 20;
// A column has disappeared if it keeps no more than this part of its filled fraction.
constexpr double kMaxRemainingRatio = 0.01;

}  // namespace

void FieldCoverage::add_batch(const ExampleBatch& batch) {
  const size_t row_count = batch.get_row_count();
  if (batch_fractions_.empty() || row_count == 0 || batch.fields.size() != batch.keys.size())
    return;
  std::vector<uint32_t> filled_counts(batch_fractions_.size());
  std::vector<size_t> last_rows(batch_fractions_.size(), row_count);
  for (size_t row = 0; row < row_count; ++row) {
    for (size_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
      const uint32_t field_index = batch.fields[index];
      if (field_index >= filled_counts.size()) continue;
      filled_counts[field_index] += std::exchange(last_rows[field_index], row) != row;
    }
  }
  for (size_t index = 0; index < filled_counts.size(); ++index) {
    batch_fractions_[index].push_back(static_cast<float>(filled_counts[index]) / row_count);
  }
  row_count_ += row_count;
}

Status FieldCoverage::check_and_record(const std::optional<pb::InputSchema>& model_schema,
                                       pb::InputSchema& schema) {
  schema.clear_filled_fractions();
  if (row_count_ == 0) return {};
  // The median is 0 for a column that only some periods have, which the next sample may miss.
  for (std::vector<float>& fractions : batch_fractions_) {
    std::ranges::sort(fractions);
    schema.add_filled_fractions(fractions[(fractions.size() - 1) / 2]);
  }
  if (!model_schema) return {};
  const FilledFractions model_fractions(*model_schema);
  const NameSet changed_names(schema.changed_columns());
  const bool has_criteo_names =
      schema.format() == pb::FORMAT_CRITEO && schema.feature_columns_size() == kCriteoFieldCount;
  for (const Column& column : make_feature_columns(schema)) {
    const std::string& name =
        has_criteo_names ? schema.feature_columns(column.field_index) : column.name;
    const std::vector<float>& fractions = batch_fractions_.at(column.field_index);
    const double actual = std::reduce(fractions.begin(), fractions.end(), 0.0) / fractions.size();
    const double expected = model_fractions.get_fraction(column.name);
    if (expected < kMinFilledFraction || expected * row_count_ < kMinExpectedRowCount ||
        actual > kMaxRemainingRatio * expected || changed_names.contains(name)) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "column {} is null in {:.4g}% of {} sampled rows, and had a value in {:.0f}% "
                      "of the rows that the model was last trained on; {}",
                      quote_text(name), 100 * (1 - actual), row_count_, 100 * expected,
                      describe_change_options(name, schema.format()));
  }
  return {};
}

FilledFractions::FilledFractions(const pb::InputSchema& schema) {
  const std::vector<std::string> names = list_field_names(schema);
  for (int index = 0; index < std::min<int>(names.size(), schema.filled_fractions_size());
       ++index) {
    fractions_[convert_to_lowercase(names[index])] = schema.filled_fractions(index);
  }
}

float FilledFractions::get_fraction(std::string_view name) const {
  const auto entry = fractions_.find(convert_to_lowercase(name));
  return entry == fractions_.end() ? 0 : entry->second;
}

}  // namespace spotps::data
