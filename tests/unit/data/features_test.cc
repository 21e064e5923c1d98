#include <absl/strings/str_replace.h>
#include <google/protobuf/text_format.h>

#include <set>

#include "data/conversion.h"
#include "data/features/feature_encoder.h"
#include "data/features/schema_compatibility.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

using namespace std::string_view_literals;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class FeaturesTest : public InputTest {
 protected:
  // Makes the model's schema from text, and clears the options.
  void train_on(const std::string& text) {
    options_.model_schema = get_manifest({write_file("training", text)}).schema();
    options_.schema.Clear();
  }

  void add_cross(const std::vector<std::string>& names) {
    options_.schema.add_crosses()->mutable_columns()->Assign(names.begin(), names.end());
  }

  std::string convert_text(const std::string& text, const std::string& name = "binary") const {
    EXPECT_TRUE(convert_input(get_manifest({write_file("text", text)}), get_path(name)).ok());
    return get_path(name);
  }

  size_t count_keys(const std::string& text) const {
    std::set<uint64_t> keys;
    for (const Row& row : read_text(text)) keys.insert(row.keys.begin(), row.keys.end());
    return keys.size();
  }

  std::vector<uint32_t> read_fields(const std::string& location) const {
    const pb::Manifest manifest = get_manifest({location});
    std::vector<uint32_t> fields;
    const auto add_fields = [&](const ExampleBatch& batch) {
      fields.insert(fields.end(), batch.fields.begin(), batch.fields.end());
      return Status();
    };
    const auto reader = make_example_reader(manifest, {.includes_fields = true});
    EXPECT_TRUE(reader->read_range(0, manifest.position_count(), add_fields).ok());
    return fields;
  }
};

std::string make_number_column(double first_number, double step) {
  std::string text = "label;x\n";
  for (int index = 0; index < 1000; ++index)
    text += fmt::format("1;{:.5f}\n", first_number + step * index);
  return text;
}

TEST_F(FeaturesTest, AColumnWithFractionsIsNumeric) {
  const std::string text = make_number_column(0, 0.001);
  const std::vector<Row> rows = read_text(text);
  EXPECT_THAT(read_text(text + "1;unknown\n").back().keys,
              ElementsAre(get_csv_key("x", "unknown")));
  EXPECT_THAT(
      get_text_error(text + "1;$1.50\n"),
      AllOf(HasSubstr(":1002: column \"x\" is \"$1.50\""), HasSubstr("--categorical-columns")));
  options_.schema.add_numeric_columns("x");
  EXPECT_EQ(read_text(text), rows);
  options_.schema.Clear();
  options_.schema.add_categorical_columns("x");
  EXPECT_EQ(count_keys(text), 1000);
}

TEST_F(FeaturesTest, BucketsResolveTheRangeOfAColumn) {
  EXPECT_THAT(count_keys(make_number_column(40.5, 0.0004)), AllOf(testing::Ge(4), testing::Le(64)));
  EXPECT_EQ(count_keys(make_number_column(5000, 1)), 1000);
  for (const char* rows :
       {"1,10.1\n1,10.2\n1,10.3\n", "1,1.1\n1,1.10\n1,1.2\n", "1,1.1\n1,1.1.2\n1,2\n"}) {
    std::string text = "label,version\n";
    for (int index = 0; index < 10; ++index) text += rows;
    EXPECT_EQ(count_keys(text), 3) << rows;
  }
}

TEST_F(FeaturesTest, DecimalCommasRequireTheOption) {
  const std::string text = make_number_column(0, 0.001);
  const std::vector<Row> expected_rows = read_text(text);
  const std::string comma_text = absl::StrReplaceAll(text, {{".", ","}});
  EXPECT_THAT(get_text_error(comma_text), HasSubstr("--decimal-separator"));
  options_.schema.set_decimal_separator(",");
  EXPECT_EQ(read_text(comma_text), expected_rows);
  EXPECT_THAT(get_text_error(comma_text + "1;1.234\n"), HasSubstr("column \"x\" is \"1.234\""));
}

TEST_F(FeaturesTest, TypesAreInferredAcrossFiles) {
  write_file("parts/0", "label,x\n");
  write_file("parts/1", "label,x\n1,0\n");
  write_file("parts/2.gz", compress_with_gzip("label,x,y\n1,0.5,0.25\n"));
  EXPECT_THAT(read_location(get_path("parts")).rows.at(1).keys,
              ElementsAre(make_bucket_key(base::hash_bytes("x"), 0.5),
                          make_bucket_key(base::hash_bytes("y"), 0.25)));
}

TEST_F(FeaturesTest, FractionsLateInAFileMakeAColumnNumeric) {
  const std::string padding(100, 'p');
  std::string text = "label,x,padding\n";
  for (int index = 0; index < 100'000; ++index) {
    text += fmt::format("1,{},{}\n", index < 90'000 ? 0 : index * 7919 % 10'000 * 0.001, padding);
  }
  for (const std::string& bytes : {text, compress_with_zstd(text)}) {
    EXPECT_EQ(read_text(bytes).back().keys.at(0), make_bucket_key(base::hash_bytes("x"), 2.081F));
  }
}

TEST_F(FeaturesTest, FractionsOutsideTheSampleAreBucketed) {
  const auto get_bucket_key = [](float number) {
    return make_bucket_key(base::hash_bytes("x"), number);
  };
  std::string text = "label,x\n";
  std::vector<Row> expected_rows;
  for (const auto& [cell, key] : {std::pair("2.081", get_bucket_key(2)),
                                  {"\"2.09\"", get_bucket_key(2)},
                                  {" -.5", get_bucket_key(-0.5)},
                                  {".5", get_bucket_key(0.5)},
                                  {"25e-2", get_bucket_key(0.25)},
                                  {"1234567.00001", get_bucket_key(1234567)},
                                  {"70.00", get_csv_key("x", "70")},
                                  {"-1234567891", get_csv_key("x", "-1234567891")},
                                  {"1.1.2", get_csv_key("x", "1.1.2")},
                                  {"-", get_csv_key("x", "-")}}) {
    text += fmt::format("1,{}\n", cell);
    expected_rows.push_back({1, {key}});
  }
  for (const std::string rows : {"1,7\n0,8.0\n", "1,0\n0,1\n", "1,\n0,NA\n", "1,7\n0,other\n"}) {
    options_ = {};
    train_on("label,x\n" + rows);
    for (const bool is_scoring : {false, true}) {
      options_.is_scoring = is_scoring;
      EXPECT_EQ(read_text(text), expected_rows) << rows;
    }
  }
}

TEST_F(FeaturesTest, FractionsInAnUnsampledFileAreBucketed) {
  for (int index = 0; index < 100; ++index) {
    write_file(fmt::format("parts/{:02}", index),
               index == 1 ? "label,x\n1,2.081\n" : "label,x\n1,12345\n");
  }
  const pb::Manifest manifest = get_manifest({get_path("parts")});
  ASSERT_THAT(manifest.schema().inferred_columns(),
              ElementsAre(testing::Property(&pb::InferredColumn::buckets_fractions, true)));
  ASSERT_TRUE(convert_input(manifest, get_path("binary")).ok());
  for (const char* name : {"parts", "binary"}) {
    const std::vector<Row> rows = read_location(get_path(name)).rows;
    EXPECT_THAT(rows.at(0).keys, ElementsAre(get_csv_key("x", "12345")));
    EXPECT_THAT(rows.at(1).keys, ElementsAre(make_bucket_key(base::hash_bytes("x"), 2)));
  }
}

TEST_F(FeaturesTest, TypedFractionsOutsideTheSampleHaveTheKeysOfTheirText) {
  options_.schema.set_decimal_separator(",");
  train_on("label;x\n1;7\n");
  const FeatureEncoder encoder(options_.model_schema.value());
  const uint64_t bucket_key = make_bucket_key(base::hash_bytes("x"), 2);
  for (const auto& [cell, expected_key] : {std::pair<Cell, uint64_t>("2,081"sv, bucket_key),
                                           {2.081, bucket_key},
                                           {2.081F, bucket_key},
                                           {2.0, get_csv_key("x", "2")},
                                           {int64_t{2}, get_csv_key("x", "2")}}) {
    std::vector<Feature> features;
    ASSERT_TRUE(encoder.encode_cell(0, cell, features).ok());
    EXPECT_THAT(features, ElementsAre(testing::Field(&Feature::key, expected_key)));
  }
}

TEST_F(FeaturesTest, CategoricalColumnsAndReadingVersion0KeepTheKeysOfFractions) {
  const std::string text = "label,x\n1,2.081\n";
  const std::vector<Row> expected_rows = {{1, {get_csv_key("x", "2.081")}}};
  options_.schema.add_categorical_columns("x");
  train_on("label,x\n1,7\n");
  EXPECT_EQ(read_text(text), expected_rows);
  options_.model_schema.value().clear_categorical_columns();
  options_.model_schema.value().set_reading_version(0);
  EXPECT_EQ(read_text(text), expected_rows);
}

TEST_F(FeaturesTest, CategoricalColumnsMustMatchAModelOfWholeNumbers) {
  const std::string text = "label,x\n1,7\n";
  const pb::InputSchema inferred_schema = get_manifest({convert_text(text)}).schema();
  options_.schema.add_categorical_columns("x");
  const pb::InputSchema categorical_schema = get_manifest({get_path("text")}).schema();
  EXPECT_THAT(check_same_keys(categorical_schema, inferred_schema).message(),
              HasSubstr("names \"x\" for the model but not for the input"));
  options_.model_schema = inferred_schema;
  EXPECT_THAT(get_text_error(text), HasSubstr("names \"x\" for the input but not for the model"));
}

TEST_F(FeaturesTest, EverySpellingOfAValueHasItsKey) {
  const std::string text = "label,mobile,new,id\n1,true,1,7\n0,false,0,\n";
  const std::vector<Row> expected_rows = read_text(text);
  EXPECT_EQ(read_text("label,mobile,new,id\n1,True,1.0,7.00\n0,FALSE,0.0,\\N\n"), expected_rows);
  train_on(text);
  options_.is_scoring = true;
  EXPECT_EQ(read_text("label,mobile,new,id\n1,t,True,7\n0,f,False,NULL\n"), expected_rows);
  EXPECT_EQ(read_text("label,mobile,new,id\n1,1,yes,7\n0,0.0,no,nan\n"), expected_rows);
}

TEST_F(FeaturesTest, QuotedAndUnquotedCellsHaveTheDocumentedKey) {
  for (const char* name : {"a", "b"}) options_.schema.add_categorical_columns(name);
  std::string unquoted_text = "a,label,b\n";
  std::string quoted_text = unquoted_text;
  std::vector<Row> expected_rows;
  for (size_t size = 1; size < 140; ++size) {
    const std::string first_cell(size, 'x');
    for (const auto& [cell, hashed_text] : {std::pair("", ""),
                                            {" ", ""},
                                            {"0", "0"},
                                            {"100", "100"},
                                            {"-7.00", "-7"},
                                            {"7.10", "7.10"},
                                            {"\tFalse ", "false"},
                                            {"NULL", ""},
                                            {"news", "news"},
                                            {"z ", "z"},
                                            {"\xff", "\xff"}}) {
      unquoted_text += fmt::format("{},1,{}\r\n", first_cell, cell);
      quoted_text += fmt::format("{},1,\"{}\"\n", first_cell, cell);
      Row& row = expected_rows.emplace_back(Row{1, {}});
      for (const auto& [name, text] : {std::pair("a", first_cell), {"b", hashed_text}}) {
        if (text.empty()) continue;
        row.keys.push_back(make_hashed_key(base::hash_bytes(text, base::hash_bytes(name))));
      }
    }
  }
  EXPECT_EQ(read_text(unquoted_text), expected_rows);
  EXPECT_EQ(read_text(quoted_text), expected_rows);
}

TEST_F(FeaturesTest, CodesAreNotBooleans) {
  EXPECT_EQ(count_keys("label,code\n1,f\n1,n\n1,0\n1,NA\n1,None\n"), 5);
}

TEST_F(FeaturesTest, AColumnNamedWeightRequiresAnOption) {
  const std::string text = "label,Weight,a\n1,1,x\n0,10,x\n";
  EXPECT_THAT(get_text_error(text),
              AllOf(HasSubstr("input:1: "), HasSubstr("--weight-column Weight")));
  options_.schema.set_weight_column("weight");
  const uint64_t key = get_csv_key("a", "x");
  EXPECT_THAT(read_text(text), ElementsAre(Row{1, {key}}, Row{0, {key}, {}, 10}));
  EXPECT_DOUBLE_EQ(get_manifest({get_path("input")}).mean_label(), 1.0 / 11);
  for (const std::string weight : {"", "-1", "NaN", "inf", "x"}) {
    EXPECT_THAT(get_text_error(fmt::format("{}0,{},x\n", text, weight)),
                HasSubstr(":4: column \"Weight\" is \"" + weight + '"'));
  }
}

TEST_F(FeaturesTest, NonClicksAreWeightedOnceByTheSamplingRate) {
  options_.schema.set_negative_sampling_rate(0.25);
  const std::string text = "1:3 1:1\n-1:2 2:1\n";
  const std::vector<Row> expected_rows = {{1, {1}, {}, 3}, {0, {2}, {}, 8}};
  EXPECT_EQ(read_text(text), expected_rows);
  EXPECT_EQ(read_text(compress_with_gzip(text)), expected_rows);
  const std::string path = convert_text(text);
  EXPECT_EQ(read_location(path).rows, expected_rows);
  options_.schema.Clear();
  EXPECT_EQ(read_location(path).rows, expected_rows);
  convert_text(text, "binary2");
  EXPECT_THAT(get_location_error(path + "*"), HasSubstr("--negative-sampling-rate was \"0.25\""));
}

TEST_F(FeaturesTest, TheSamplingRateOfAModelDoesNotApplyToOtherInput) {
  options_.schema.set_negative_sampling_rate(0.25);
  train_on("0 1:1\n");
  EXPECT_THAT(get_text_error("0 1:1\n"), HasSubstr("pass this input's rate"));
  options_.is_scoring = true;
  EXPECT_EQ(read_text("0 1:1\n").at(0).weight, 1);
  options_.model_schema->set_validation_negative_sampling_rate(0.5);
  EXPECT_EQ(read_text("0 1:1\n").at(0).weight, 2);
}

TEST_F(FeaturesTest, AListHasOneFeatureForEachElement) {
  options_.schema.add_list_columns("tags");
  for (const std::string cell :
       {"a|7", "a, 7", "a;;7.0", "a 7", "['a', None, 7]", "{a,NULL,7}", R"(["a","7"])"}) {
    EXPECT_THAT(read_text("label\ttags\n1\t" + cell + "\n0\t[]\n"),
                ElementsAre(Row{1, {get_csv_key("tags", "a"), get_csv_key("tags", "7")}}, Row{}))
        << cell;
  }
  const std::string text = "label\ttags\n1\ta,b|c\n";
  EXPECT_THAT(get_text_error(text), HasSubstr("pass --list-separator"));
  options_.schema.set_list_separator("|");
  EXPECT_THAT(read_text(text).at(0).keys,
              ElementsAre(get_csv_key("tags", "a,b"), get_csv_key("tags", "c")));
}

TEST_F(FeaturesTest, ACrossHasOneFeatureForEachCombination) {
  options_.schema.add_list_columns("a");
  add_cross({"a", "b"});
  const std::string text = "label,a,b\n1,x,y\n1,y,x\n1,z|x,y\n1,,y\n";
  const std::vector<Row> rows = read_text(text);
  ASSERT_THAT(rows, SizeIs(4));
  EXPECT_NE(rows[0].keys.at(2), rows[1].keys.at(2));
  EXPECT_EQ(rows[0].keys.at(2), rows[2].keys.at(4));
  EXPECT_THAT(rows[3].keys, SizeIs(1));
  options_.schema.clear_crosses();
  add_cross({"B", "a"});
  add_cross({"a", "b"});
  EXPECT_EQ(read_text(text), rows);
  add_cross({"a", "label"});
  EXPECT_THAT(get_text_error(text), HasSubstr("--cross names \"label\", which is not a feature"));
}

TEST_F(FeaturesTest, ACrossOfLongListsIsRefused) {
  for (const char* name : {"a", "b"}) options_.schema.add_list_columns(name);
  add_cross({"a", "b"});
  const std::string list = absl::StrReplaceAll(std::string(300, 'x'), {{"x", "x|"}});
  EXPECT_THAT(get_text_error(fmt::format("label,a,b\n1,{0},{0}\n", list)),
              HasSubstr(":2: the cross with column \"b\" has 90000 combinations"));
}

TEST_F(FeaturesTest, EveryFormatHasFieldIndexes) {
  const std::string criteo_text =
      make_criteo_row("1", "5", "0000000a") + make_criteo_row("1", "", "x");
  EXPECT_THAT(read_fields(write_file("input", criteo_text)), ElementsAre(0, 13, 13));
  EXPECT_THAT(read_fields(convert_text("1 4:9:1 2:9:1\n")), ElementsAre(4, 2));
  write_file("parts/1", "label,a,b\n1,,y\n");
  write_file("parts/2", compress_with_gzip("b,label,a\ny,0,x\n"));
  EXPECT_THAT(read_fields(get_path("parts")), ElementsAre(1, 1, 0));
  add_cross({"I1", "C1"});
  EXPECT_THAT(read_fields(write_file("input", criteo_text)), ElementsAre(0, 13, 39, 13));
  EXPECT_EQ(get_manifest({get_path("input")}).field_count(), 40);
}

TEST_F(FeaturesTest, TypedCellsHaveTheKeysOfTheirText) {
  options_.schema.add_list_columns("tags");
  options_.schema.add_categorical_columns("size");
  add_cross({"id", "mobile"});
  const std::string text = "label,id,mobile,price,size,site,tags\n0,7,True,2.5,0.1,,a|3\n";
  const std::vector<Row> expected_rows = read_text(text);
  train_on(text);
  FeatureEncoder encoder(*options_.model_schema);
  BatchBuilder builder;
  encoder.start_row();
  const std::pair<const char*, Cell> cells[] = {
      {"ID", 7.0},  {"mobile", true}, {"price", 2.5},      {"size", 0.1F},
      {"site", {}}, {"tags", " a"sv}, {"tags", int64_t{3}}};
  for (const auto& [name, cell] : cells) {
    ASSERT_TRUE(encoder.add_cell(encoder.find_column(name).value(), cell, builder).ok());
  }
  ASSERT_TRUE(encoder.finish_row(builder).ok());
  Contents contents;
  const auto add_batch = [&](const ExampleBatch& batch) {
    contents.add_batch(batch);
    return Status();
  };
  ASSERT_TRUE(builder.flush(add_batch).ok());
  EXPECT_EQ(contents.rows, expected_rows);
}

TEST_F(FeaturesTest, AModelSuppliesItsReading) {
  options_.schema.set_label_column("y");
  options_.schema.set_weight_column("w");
  options_.schema.set_separator("|");
  options_.schema.add_list_columns("tags");
  options_.schema.add_numeric_columns("count");
  add_cross({"tags", "price"});
  const std::string text = "y|w|tags|count|price\n1|2|a;b|17|3\n";
  const Row expected_row = read_text(text + "0|1|||0.5\n").at(0);
  train_on(text + "0|1|||0.5\n");
  for (const bool is_scoring : {false, true}) {
    options_.is_scoring = is_scoring;
    EXPECT_THAT(read_text(absl::StrReplaceAll(text, {{"|", ","}})), ElementsAre(expected_row));
  }
  options_.schema.add_real_columns("count");
  EXPECT_THAT(get_text_error(text), HasSubstr("trained with \"count\" as numeric"));
}

TEST_F(FeaturesTest, AWarmStartAddsAndDropsOnlyTheColumnsThatOptionsName) {
  add_cross({"ad_id", "site"});
  train_on("label,ad_id,site\n1,7,a\n");
  const std::string text = "label,adid,site,count\n1,7,a,3\n";
  EXPECT_THAT(get_text_error(text), HasSubstr("input:1: the feature column \"ad_id\" is missing"));
  options_.schema.add_ignored_columns("ad_id");
  options_.schema.add_numeric_columns("count");
  for (int run = 0; run < 2; ++run) {
    options_.model_schema = get_manifest({write_file("input", text)}).schema();
    EXPECT_THAT(options_.model_schema->feature_columns(), ElementsAre("site", "count"));
    EXPECT_THAT(options_.model_schema->unused_columns(), ElementsAre("adid"));
    EXPECT_THAT(options_.model_schema->numeric_columns(), ElementsAre("count"));
    EXPECT_THAT(options_.model_schema->crosses(), IsEmpty());
  }
}

TEST_F(FeaturesTest, ABinaryFileMustHaveTheKeysOfTheModel) {
  const std::string text = "label,price\n1,3\n";
  const std::string path = convert_text(text);
  const std::string renamed_path = convert_text("label,cost\n1,0.5\n", "renamed");
  train_on("label,price\n1,0.5\n");
  EXPECT_THAT(get_location_error(renamed_path), HasSubstr("column \"price\" is missing"));
  EXPECT_THAT(get_location_error(path),
              AllOf(HasSubstr("\"price\" is read as categorical"), HasSubstr("convert --model")));
  EXPECT_EQ(read_location(convert_text(text)).rows, read_text(text));
}

TEST_F(FeaturesTest, AManifestOfVersion0KeepsItsReading) {
  options_.max_bad_row_count = 2;
  pb::Manifest manifest = get_manifest(
      {write_file("input", "label,a,b\n1,True,0.5\nt,x,1.5\n0,\"x\" y,1.5\n0,NULL,7.00\n")});
  // As spotps 0.1.0 describes this file.
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "format: FORMAT_CSV label_column: 'label' feature_columns: ['a', 'b']",
      manifest.mutable_schema()));
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "separator: ',' column_names: ['label', 'a', 'b'] has_label: true",
      manifest.mutable_layouts(0)));
  const Result<Contents> contents = read_contents(manifest);
  ASSERT_TRUE(contents.ok());
  EXPECT_THAT(contents->rows,
              ElementsAre(Row{1, {get_csv_key("a", "True"), get_csv_key("b", "0.5")}},
                          Row{0, {get_csv_key("a", "NULL"), get_csv_key("b", "7.00")}}));
  EXPECT_EQ(contents->bad_row_count, 2);
}

TEST_F(FeaturesTest, ANewerReadingVersionIsRefused) {
  train_on("label,a\n1,x\n");
  options_.model_schema->set_reading_version(kReadingVersion + 1);
  EXPECT_THAT(get_text_error("label,a\n1,x\n"), HasSubstr("upgrade spotps"));
}

TEST(SchemaCompatibilityTest, RefusesInputWhoseKeysDiffer) {
  pb::InputSchema model_schema;
  model_schema.set_format(pb::FORMAT_CSV);
  model_schema.add_feature_columns("price");
  model_schema.add_numeric_columns("price");
  pb::InputSchema input_schema = model_schema;
  input_schema.set_label_column("other");
  EXPECT_TRUE(check_same_keys(model_schema, input_schema).ok());
  input_schema.clear_numeric_columns();
  EXPECT_THAT(check_same_keys(model_schema, input_schema).message(),
              HasSubstr("\"price\" is read as categorical; the model expects numeric"));
  input_schema.set_format(pb::FORMAT_CRITEO);
  EXPECT_THAT(check_same_keys(model_schema, input_schema).message(), HasSubstr("trained on csv"));
}

}  // namespace
}  // namespace spotps::data
