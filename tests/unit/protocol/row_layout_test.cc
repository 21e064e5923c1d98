#include "protocol/row_layout.h"

#include <gmock/gmock.h>

#include <vector>

#include "protocol/table_spec.h"

namespace spotps::protocol {
namespace {

using testing::HasSubstr;

TEST(RowLayoutTest, SizesFollowTypeOptimizerAndOptions) {
  const struct {
    const char* text;
    uint32_t expected_row_bytes;
    uint32_t expected_pull_bytes;
  } test_cases[] = {
      {"t:float32:1:damped-adagrad:wire=bfloat16", 8, 2},
      {"t:float32:1:damped-adagrad:expiry_runs=3", 12, 4},
      {"t:float32:4:add", 16, 16},
      {"t:float32:4:sgd", 16, 16},
      {"t:float32:4:adagrad", 32, 16},
      {"t:float32:4:ftrl:l1=0.5:l2=1", 48, 16},
      {"t:int64:2:add", 16, 16},
      {"t:int64:2:add:expiry_runs=1", 24, 16},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.text);
    const Result<pb::TableSpec> spec = parse_table_spec(test_case.text);
    ASSERT_TRUE(spec.ok()) << spec.status().message();
    const RowLayout layout = make_row_layout(*spec);
    EXPECT_EQ(layout.row_bytes, test_case.expected_row_bytes);
    EXPECT_EQ(layout.pull_bytes, test_case.expected_pull_bytes);
    EXPECT_EQ(layout.push_bytes, test_case.expected_pull_bytes);
  }
}

TEST(RowLayoutTest, ParseErrorsNameTheField) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"t:float32:4", "expected NAME:TYPE:DIMENSION:OPTIMIZER"},
      {":float32:4:add", "the name must"},
      {"../t:float32:4:add", "the name must"},
      {"t:float64:4:add", "type is \"float64\""},
      {"t:float32:-4:add", "dimension is \"-4\""},
      {"t:float32:0:add", "dimension is 0"},
      {"t:float32:65537:add", "dimension is 65537"},
      {"t:float32:4:rmsprop", "optimizer is \"rmsprop\""},
      {"t:int64:4:sgd", "int64 requires optimizer add"},
      {"t:int64:4:add:initial_stddev=1", "requires type float32"},
      {"t:float32:4:sgd:learning_rate=nan", "learning_rate is nan"},
      {"t:float32:4:sgd:learning_rate=0", "learning_rate is 0"},
      {"t:float32:4:adagrad:l1=1", "require optimizer ftrl"},
      {"t:float32:4:sgd:momentum=1", "\"momentum=1\" is unknown"},
  };
  for (const auto& [text, expected_message] : test_cases) {
    EXPECT_THAT(parse_table_spec(text).status().message(), HasSubstr(expected_message)) << text;
  }
}

TEST(RowLayoutTest, RowExpiresAfterIdleRunsAndKeepsItsState) {
  const RowLayout first_layout = make_row_layout(*parse_table_spec("t:float32:1:adagrad"));
  const pb::TableSpec spec = *parse_table_spec("t:float32:1:adagrad:expiry_runs=2");
  const RowLayout layout = make_row_layout(spec);
  const float first_row[] = {1.5F, 7};
  std::vector<std::byte> second_row(layout.row_bytes);
  convert_row_for_next_job(first_layout, reinterpret_cast<const std::byte*>(first_row), layout,
                           second_row.data());
  EXPECT_TRUE(is_row_exported(spec, layout, second_row.data()));
  std::vector<std::byte> third_row(layout.row_bytes);
  convert_row_for_next_job(layout, second_row.data(), layout, third_row.data());
  EXPECT_FALSE(is_row_exported(spec, layout, third_row.data()));
  EXPECT_EQ(std::memcmp(third_row.data(), first_row, first_layout.row_bytes), 0);
}

TEST(RowLayoutTest, WarmStartRequiresTheSameValuesAndState) {
  const pb::TableSpec previous_spec = *parse_table_spec("t:float32:4:adagrad");
  const auto check_spec = [&](const char* text) {
    return check_warm_start_compatible(previous_spec, *parse_table_spec(text));
  };
  EXPECT_TRUE(check_spec("t:float32:4:damped-adagrad:learning_rate=1:expiry_runs=9").ok());
  EXPECT_THAT(check_spec("t:float32:8:adagrad").message(), HasSubstr("dimension 8"));
  EXPECT_THAT(check_spec("t:float32:4:ftrl").message(), HasSubstr("optimizer ftrl"));
}

}  // namespace
}  // namespace spotps::protocol
