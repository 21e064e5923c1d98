#include "data/features/columns.h"
#include "data/features/text_key.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

using CriteoTest = InputTest;
using LibsvmTest = InputTest;
using CsvTest = InputTest;

std::string make_criteo_header() {
  std::string header = "label";
  for (int field = 1; field <= kCriteoFieldCount; ++field) {
    header += "," + get_criteo_field_name(field);
  }
  return header;
}

TEST_F(CriteoTest, BucketsEverySpellingOfAnInteger) {
  const struct {
    const char* text;
    uint32_t expected_bucket;
  } test_cases[] = {{"0", 0},          {"-0", 0},        {"1", 0x3f8},
                    {"15", 0x417},     {"16", 0x418},    {"17", 0x418},
                    {"-3", 0xc04},     {"260", 0x438},   {"260.0", 0x438},
                    {"+2.6e2", 0x438}, {" 260 ", 0x438}, {"18446744073709551616", 0x5f8},
                    {"1e400", 0x7f8}};
  for (const auto& [text, expected_bucket] : test_cases) {
    EXPECT_THAT(read_text(make_criteo_row("1", text, "05db9164")),
                ElementsAre(Row{1, {0x100000000U | expected_bucket, 0xe05db9164}}))
        << text;
  }
}

TEST_F(CriteoTest, OmitsEmptyCellsAndHashesIrregularTokens) {
  EXPECT_THAT(read_text(make_criteo_row("0", "", "") + make_criteo_row("-1", "NaN", "red")),
              ElementsAre(Row{0, {}}, Row{0, {make_text_key(14, "red")}}));
}

TEST_F(CriteoTest, TakesNamedColumnsInAnyOrder) {
  std::string header = "id,C26";
  for (int field = 1; field <= 13; ++field) header += fmt::format(",i{}", field);
  for (int field = 1; field <= 25; ++field) header += fmt::format(",C{}", field);
  options_.schema.set_format(pb::FORMAT_CRITEO);
  EXPECT_THAT(read_text(header + ",Label\n7,0000000a,1" + std::string(38, ',') + "1\n"),
              ElementsAre(Row{1, {make_field_key(39, 10), make_field_key(1, 0x3f8)}}));
}

TEST_F(CriteoTest, DetectsAHeaderWithUnnamedColumnsAndRefusesOtherColumns) {
  const std::string row = make_criteo_row("1", "260", "0000000a", ',');
  const std::vector<Row> expected_rows = read_text(row);
  const std::string cells = row.substr(0, row.find('\n'));
  EXPECT_EQ(read_text(make_criteo_header() + ",\n" + cells + ",\n"), expected_rows);
  EXPECT_EQ(read_text("," + make_criteo_header() + "\n0," + row), expected_rows);
  EXPECT_THAT(get_text_error("Id," + make_criteo_header() + "\n7," + row),
              AllOf(HasSubstr("also \"Id\""), HasSubstr("--format criteo")));
  EXPECT_THAT(get_text_error(row + cells + ",x\n"), HasSubstr(":2: found 41 columns"));
}

TEST_F(CriteoTest, RefusesALabeledHeaderThatLacksAColumnForPrediction) {
  options_.label_type = pb::LABEL_IGNORED;
  options_.schema.set_format(pb::FORMAT_CRITEO);
  std::string header = make_criteo_header();
  header.erase(header.find(",C7"), 3);
  EXPECT_THAT(get_text_error(header + "\n1,5" + std::string(37, ',') + "\n"),
              AllOf(HasSubstr("39 Criteo columns"), HasSubstr("found 39 columns in all")));
}

TEST_F(CriteoTest, AcceptsRowsWithoutLabelsOnlyForPrediction) {
  const std::string row = make_criteo_row("0", "1", "0000000a").substr(2);
  EXPECT_THAT(get_text_error(row), HasSubstr("found 39 columns"));
  options_.label_type = pb::LABEL_IGNORED;
  EXPECT_THAT(read_text(row), ElementsAre(Row{0, {0x1000003f8, 0xe0000000a}}));
}

TEST_F(CriteoTest, NamesFileLineAndTextOfAMalformedRow) {
  const std::string row = make_criteo_row("1", "5", "05db9164");
  EXPECT_THAT(get_text_error(row + "\n" + make_criteo_row("1-2", "5", "")),
              HasSubstr(get_path("input") + ":3: label is \"1-2\""));
  EXPECT_THAT(get_text_error(make_criteo_row("yes", "5", "") + row),
              HasSubstr(":1: label is \"yes\""));
  EXPECT_THAT(get_text_error(row + make_criteo_row("1", "5x", "")),
              HasSubstr(":2: column \"I1\" is \"5x\""));
  EXPECT_THAT(get_text_error(row + row.substr(0, 20)), HasSubstr(":2: found 15 columns"));
}

TEST_F(LibsvmTest, AcceptsEveryLegalForm) {
  EXPECT_THAT(read_text("# comment\n+1 0:1 18446744073709551615:-2.5e-1  \n\n-1\n"
                        "0\tqid:7\t3:0 3:1 # 4:1\r\n1.0 9223372036854775808:1"),
              ElementsAre(Row{1, {0, UINT64_MAX}, {1, -0.25}}, Row{0, {}}, Row{0, {3, 3}, {0, 1}},
                          Row{1, {uint64_t{1} << 63}}));
}

TEST_F(LibsvmTest, AcceptsARowOf20000Features) {
  std::string row = "1";
  for (int index = 0; index < 20000; ++index) row += fmt::format(" {}:0.123456789", index);
  const std::vector<Row> rows = read_text(row + "\n0 1:1\n" + row);
  ASSERT_THAT(rows, SizeIs(3));
  EXPECT_THAT(rows[0].keys, SizeIs(20000));
  EXPECT_EQ(rows[0], rows[2]);
}

TEST_F(LibsvmTest, ReadsIndexesOfEveryLength) {
  const std::string digits = "12345678909876543210";
  for (size_t size = 1; size <= digits.size(); ++size) {
    const uint64_t index = std::stoull(digits.substr(0, size));
    EXPECT_THAT(read_text(fmt::format("1 {0}:1 {0}:10 {0}:1", index)),
                ElementsAre(Row{1, {index, index, index}, {1, 10, 1}}));
  }
}

TEST_F(LibsvmTest, KeepsRealLabelsForRegression) {
  options_.label_type = pb::LABEL_REAL;
  EXPECT_THAT(read_text("4.5 1:1 7:1\n-1 2:1\n"), ElementsAre(Row{4.5, {1, 7}}, Row{-1, {2}}));
}

TEST_F(LibsvmTest, RejectsMalformedTokens) {
  for (const std::string feature :
       {"3", "3:", ":1", "-:1", "3:x", "3:inf", "3:1e39", "3:1:1", "18446744073709551616:1"}) {
    EXPECT_THAT(get_text_error("1 1:1\n0 " + feature + " 5:1\n"),
                HasSubstr(":2: feature is \"" + feature + '"'));
  }
  for (const std::string label : {"1-2", "2", "0.5", "nan", "1:1"}) {
    EXPECT_THAT(get_text_error("1 1:1\n" + label + " 5:1\n"),
                HasSubstr(":2: label is \"" + label + '"'));
  }
}

TEST_F(CsvTest, ReadsTheSameRowsHoweverTheFileWasSaved) {
  const Row first = {1, {get_csv_key("site", "a,b"), get_csv_key("ad", "7")}};
  const Row second = {0, {get_csv_key("site", "5\" disk")}};
  for (const char* text : {
           "click,site,ad\n1,\"a,b\",7\n0,5\" disk,\n",
           "\xef\xbb\xbf\"click\",site,ad\r\n\"1\",\"a,b\",\"7\"\r\n0,\"5\"\" disk\",\"\"",
           "Site;Click;AD\na,b;1;7.0\n5\" disk;0;\n",
           "site\tad\tclick\na,b\t7\tTrue\n5\" disk\t\tFalse\n",
           "\n,,\nclick, site, ad\n1, \"a,b\", 7\n\n,,\nclick, site, ad\n0, 5\" disk ,\n",
           ",click,site,ad,\n0,1,\"a,b\",7,\n\xef\xbb\xbf,click,site,ad,\n1,0,5\" disk,,\n",
       }) {
    EXPECT_THAT(read_text(text), ElementsAre(first, second)) << text;
  }
}

TEST_F(CsvTest, ALeadingCommentDoesNotImplyLibsvm) {
  EXPECT_THAT(read_text("#id,label\nx,1\n"), ElementsAre(Row{1, {get_csv_key("#id", "x")}}));
  EXPECT_THAT(get_text_error("# exported today\ny,a\n1,x\n"),
              AllOf(HasSubstr(":1: "), HasSubstr("the first row must be the header")));
  EXPECT_THAT(read_text("# a, b\n\n#\n1 7:1\n"), ElementsAre(Row{1, {7}}));
  EXPECT_THAT(get_text_error(make_criteo_row("#N/A", "1", "a") + make_criteo_row("1", "1", "a")),
              HasSubstr(":1: label is \"#N/A\""));
}

TEST_F(CsvTest, DetectsFortyColumnsWithAnUnnamedIndex) {
  std::string header = ",label";
  for (int index = 0; index < 38; ++index) header += fmt::format(",f{}", index);
  EXPECT_THAT(read_text(header + "\n0,1,x" + std::string(37, ',') + "\n"),
              ElementsAre(Row{1, {get_csv_key("f0", "x")}}));
}

TEST_F(CsvTest, AppliesColumnOptions) {
  options_.schema.set_label_column("y");
  options_.schema.add_ignored_columns("id");
  options_.schema.add_numeric_columns("count");
  options_.schema.add_real_columns("price");
  EXPECT_THAT(read_text("id,count,y,price\n1,260,1,2.5\n2,NA,0,\n"),
              ElementsAre(Row{1,
                              {make_bucket_key(base::hash_bytes("count"), 260),
                               make_hashed_key(base::hash_bytes("price"))},
                              {1, 2.5}},
                          Row{0, {}}));
  EXPECT_THAT(get_text_error("id,count,y,price\n1,2,1,inf\n"),
              HasSubstr(":2: column \"price\" is \"inf\""));
  EXPECT_THAT(get_text_error("id,y,price\n1,1,1\n"),
              HasSubstr("--numeric-columns names \"count\""));
  EXPECT_THAT(get_text_error("id,count,price\n1,1,1\n"),
              HasSubstr(":1: the label column \"y\" is missing"));
}

TEST_F(CsvTest, ReadsQuotedNewlinesAndCountsTheirLines) {
  const std::string text = "label,\"two\nlines\"\n1,\"a\n0,b\n\"\n0,c\n";
  EXPECT_THAT(read_text(text), ElementsAre(Row{1, {get_csv_key("two\nlines", "a\n0,b\n")}},
                                           Row{0, {get_csv_key("two\nlines", "c")}}));
  EXPECT_THAT(get_text_error(text + "x,c\n"), HasSubstr(":7: label is \"x\""));
}

TEST_F(CsvTest, NeverSkipsRowsWhoseBoundariesAreInDoubt) {
  options_.max_bad_row_count = 100;
  EXPECT_THAT(get_text_error("label,a\n1,\"x\n0,y\n1,z\n"),
              HasSubstr(":2: the quote in column 2 is not closed"));
  EXPECT_THAT(get_text_error("label,a\n1,\"x\n0,y\n1,\"z\"\n"),
              HasSubstr(":2: text follows the closing quote"));
}

TEST_F(CsvTest, NamesAQuotedNewlineThatTheSamplesMissed) {
  const std::string row = "1," + std::string(1000, 'x') + "\n";
  std::string text = "label,a\n";
  while (text.size() < 40 << 20) text += row;
  const std::string path = write_file("input", text + "0,\"a\nb\"\n");
  EXPECT_THAT(get_location_error(path), HasSubstr("pass --multiline-rows"));
  options_.schema.set_multiline_rows(true);
  EXPECT_EQ(read_location(path).rows.back(), (Row{0, {get_csv_key("a", "a\nb")}}));
}

TEST_F(CsvTest, ChecksTheHeaderOfEveryFile) {
  write_file("parts/1.csv", "label,a,b\n1,x,y\n");
  write_file("parts/2.csv", "b;label;a\ny;0;x\n");
  EXPECT_THAT(read_location(get_path("parts")).rows[1].keys,
              ElementsAre(get_csv_key("b", "y"), get_csv_key("a", "x")));
  write_file("parts/3.csv", "label,a\n1,x\n");
  EXPECT_THAT(get_location_error(get_path("parts")),
              HasSubstr("3.csv:1: the feature column \"b\" is missing"));
  EXPECT_THAT(get_text_error("label,a,A\n1,x,y\n"), HasSubstr("column \"A\" appears twice"));
  EXPECT_THAT(get_text_error("Report\ny,a\n1,x\n"),
              AllOf(HasSubstr("--label-column"), HasSubstr("\"Report\"")));
}

TEST_F(InputTest, NamesTheCauseOfAnUnreadableFile) {
  using namespace std::string_literals;
  const std::pair<std::string, const char*> test_cases[] = {
      {"", "no usable rows"},
      {"\n \n", "no usable rows"},
      {"label,a\n", "no usable rows"},
      {"# comment\n", "no usable rows"},
      {"1 1:1\r0 2:1\r", "carriage return"},
      {"\xff\xfe"
       "1\0\n\0"s,
       "UTF-16"},
      {"1\0 \0\n"s, "NUL bytes"},
      {"BZh11AY&SY", "bzip2"},
      {"\x04\x22\x4d\x18", "LZ4"},
      {"PAR1\x15\x04", "Parquet"},
      {"1 1:1\n" + std::string(17 << 20, '1'), ":2: the row is longer than the limit"},
      {std::string(17 << 20, '1'), ":1: the row is longer than the limit"}};
  for (const auto& [text, expected_message] : test_cases) {
    EXPECT_THAT(get_text_error(text), HasSubstr(expected_message));
    EXPECT_THAT(get_text_error(compress_with_zstd(text)), HasSubstr(expected_message));
  }
  EXPECT_THAT(get_location_error(get_path("absent.tsv")), HasSubstr("absent.tsv: No such file"));
  EXPECT_THAT(get_location_error(get_path("*.tsv")), HasSubstr("no file matches"));
  EXPECT_THAT(get_location_error("/dev/null"), HasSubstr("not a regular file"));
}

}  // namespace
}  // namespace spotps::data
