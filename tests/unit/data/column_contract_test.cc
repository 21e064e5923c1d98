#include "data/conversion.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

class ColumnContractTest : public InputTest {
 protected:
  void train_on(const std::string& text) {
    options_.model_schema = get_manifest({write_file("training", text)}).schema();
    options_.schema.Clear();
  }

  std::string convert_text(const std::string& text) const {
    EXPECT_TRUE(convert_input(get_manifest({write_file("text", text)}), get_path("binary")).ok());
    return get_path("binary");
  }
};

std::string repeat_text(const std::string& text, int count) {
  std::string result;
  for (int index = 0; index < count; ++index) result += text;
  return result;
}

TEST_F(ColumnContractTest, AColumnThatBecomesNullIsRefusedInEveryFormat) {
  train_on("label,a,b\n" + repeat_text("1,x,y\n0,x,\n", 500));
  const std::string text = "label,a,b\n" + repeat_text("1,x,\n0,x,NULL\n", 500);
  for (const std::string& bytes : {text, compress_with_gzip(text)}) {
    EXPECT_THAT(get_text_error(bytes), HasSubstr("column \"b\" is null in 100%"));
  }
  EXPECT_THAT(read_text("label,a,b\n1,x,\n"), SizeIs(1));
  options_.schema.add_changed_columns("b");
  train_on(text);
  EXPECT_THAT(read_text(text), SizeIs(1000));

  options_ = {};
  train_on(repeat_text(make_criteo_row("1", "5", "0000000a"), 100));
  EXPECT_THAT(get_text_error(repeat_text(make_criteo_row("1", "5", ""), 100)),
              HasSubstr("or pass --accept-column-changes C1"));
}

TEST_F(ColumnContractTest, ASparseOrPeriodicColumnMayBeAbsent) {
  const std::string null_row = "1," + std::string(100, 'x') + ",\n";
  const std::string filled_row = "1," + std::string(100, 'x') + ",y\n";
  for (const std::string& rows : {repeat_text(filled_row + repeat_text(null_row, 49), 100),
                                  repeat_text(filled_row, 1500) + repeat_text(null_row, 3500)}) {
    options_ = {};
    train_on("label,a,b\n" + rows);
    EXPECT_THAT(read_text("label,a,b\n" + repeat_text(null_row, 5000)), SizeIs(5000));
  }
}

TEST_F(ColumnContractTest, AFileThatPlanningDidNotSampleIsCheckedWhenItIsRead) {
  const std::string text = "label,user\n1,4611686018427395823\n";
  train_on(text);
  // Hides the row from planning, however it samples.
  options_.schema.add_changed_columns("user");
  pb::Manifest manifest = get_manifest({write_file("input", text + "1,4.611686018427396E18\n")});
  *manifest.mutable_schema() = options_.model_schema.value();
  EXPECT_THAT(read_contents(manifest).status().message(),
              HasSubstr("input:3: column \"user\" is the double"));
}

TEST_F(ColumnContractTest, IdentifiersThatWereAlwaysDoublesPass) {
  const std::string text = "label,user\n1,4.611686018427396e+18\n0,4611686018427387904\n";
  train_on(text);
  EXPECT_THAT(read_text(text), SizeIs(2));
}

TEST_F(ColumnContractTest, AModelWithoutProfilesRefusesNothing) {
  train_on("label,user,b\n" + repeat_text("1,4611686018427395823,y\n", 100));
  options_.model_schema.value().clear_profiles();
  options_.model_schema.value().clear_filled_fractions();
  EXPECT_THAT(read_text("label,user,b\n" + repeat_text("1,4.6e+18,\n", 100)), SizeIs(100));
}

TEST_F(ColumnContractTest, FeatureColumnsSelectsTheFeatures) {
  options_.schema.add_selected_columns("B");
  EXPECT_THAT(read_text("label,a,b\n1,x,y\n").at(0).keys, ElementsAre(get_csv_key("b", "y")));
  options_.schema.add_selected_columns("label");
  EXPECT_THAT(get_text_error("label,a,b\n1,x,y\n"), HasSubstr("which is the label"));
}

TEST_F(ColumnContractTest, ABinaryFileAddsNoColumnUnlessAnOptionNamesIt) {
  const std::string text = "label,a,dwell\n1,x,y\n";
  const std::string path = convert_text(text);
  train_on("label,a\n1,x\n");
  EXPECT_THAT(get_location_error(path),
              AllOf(HasSubstr("\"dwell\""), HasSubstr("convert --model")));
  for (const char* name : {"a", "dwell"}) options_.schema.add_selected_columns(name);
  EXPECT_THAT(read_location(path).rows.at(0).keys, SizeIs(2));
  options_.schema.Clear();
  EXPECT_THAT(read_location(convert_text(text)).rows.at(0).keys, SizeIs(1));
}

TEST_F(ColumnContractTest, ABinaryFileMustHaveTheFieldIndexesOfACustomModel) {
  const std::string text = "label,b,a\n1,y,x\n";
  const std::string path = convert_text(text);
  train_on("label,a,b\n1,x,y\n");
  EXPECT_THAT(read_location(path).rows, SizeIs(1));
  options_.uses_field_indexes = true;
  EXPECT_THAT(get_location_error(path), HasSubstr("field 0 is \"b\"; expected \"a\""));
  EXPECT_THAT(read_location(convert_text(text)).rows, SizeIs(1));
}

}  // namespace
}  // namespace spotps::data
