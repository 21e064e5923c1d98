// Files as other programs export them.

#include <absl/strings/str_replace.h>

#include "data/feature_keys.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

using QuotingTest = InputTest;
using HeaderTest = InputTest;
using DialectTest = InputTest;

Row make_query_row(float label, std::string_view query) {
  return {label, {get_csv_key("query", query)}};
}

// Returns prefix0,prefix1,...,prefix39 and a newline.
std::string make_numbered_header(const std::string& prefix) {
  std::string header;
  for (int index = 0; index <= kCriteoFieldCount; ++index) {
    header += fmt::format("{}{}{}", prefix, index, index < kCriteoFieldCount ? ',' : '\n');
  }
  return header;
}

TEST_F(QuotingTest, StrayQuotesInTabSeparatedTextAreLiteral) {
  const std::string text =
      "label\tquery\n1\t\"red shoes\n0\tlamp\n0\ttv 55\"\n1\t\"red\" sale\n0\t\"\n1\tdesk\n";
  for (const std::string& bytes : {text, compress_with_gzip(text)}) {
    EXPECT_THAT(read_text(bytes),
                ElementsAre(make_query_row(1, "\"red shoes"), make_query_row(0, "lamp"),
                            make_query_row(0, "tv 55\""), make_query_row(1, "\"red\" sale"),
                            make_query_row(0, "\""), make_query_row(1, "desk")));
  }
}

TEST_F(QuotingTest, QuotesThatJoinCompleteRowsRequireAnOption) {
  options_.max_bad_row_count = 100;
  const std::string text = "label,query\n1,\"red\n0,lamp\n0,tv 55\"\n";
  EXPECT_THAT(get_text_error(text),
              AllOf(HasSubstr("input:2: quotes join 3 lines"), HasSubstr("--quoting none"),
                    HasSubstr("--multiline-rows")));
  options_.schema.set_multiline_rows(true);
  EXPECT_THAT(read_text(text), ElementsAre(make_query_row(1, "red\n0,lamp\n0,tv 55")));
  options_.schema.set_quoting(pb::QUOTING_NONE);
  EXPECT_THAT(read_text(text), SizeIs(3));
}

TEST_F(QuotingTest, StrayQuotesMergeNoRowsWhateverTheirLabels) {
  options_.label_type = pb::LABEL_IGNORED;
  for (const char* label : {"\\N", "NULL", "NA", "?"}) {
    EXPECT_THAT(read_text(fmt::format("label\tquery\n{0}\t\"red\n{0}\ttv 55\"\n", label)),
                SizeIs(2))
        << label;
  }
  for (const char* label : {"\\N", "unknown"}) {
    EXPECT_THAT(get_text_error(fmt::format("label,query\n{0},\"red\n{0},tv 55\"\n", label)),
                HasSubstr("input:2: quotes join 2 lines"));
  }
  options_.label_type = pb::LABEL_REAL;
  for (const char* last_line : {"NULL,tv 55\"", "yes,tv 55\"", "tv 55\""}) {
    EXPECT_THAT(
        get_text_error(fmt::format("label,query\n1,\"red\n0,lamp\n1,desk\n{}\n", last_line)),
        HasSubstr("input:2: quotes join 4 lines"));
  }
  EXPECT_THAT(read_text("label,query\n1,\"red\nblue, green\nand, more\"\n"), SizeIs(1));
  options_.schema.set_decimal_separator(",");
  EXPECT_THAT(get_text_error("rating;query\n4,5;\"red\n3,5;tv 55\"\n"),
              HasSubstr("input:2: quotes join 2 lines"));
}

TEST_F(QuotingTest, StrayQuotesMergeNoRowsIfTheLastLineHasAnExtraSeparator) {
  for (const char* text : {"label,query,site\n1,\"red,a\n0,lamp,b\n0,tv, 55\",c\n",
                           "query,label\n\"red,1\nlamp,0\ntv, 55\",0\n"}) {
    EXPECT_THAT(get_text_error(text), HasSubstr("input:2: quotes join 3 lines")) << text;
  }
  EXPECT_THAT(read_text("label,address\n1,\"Ann\n12, Main St, Apt 4\"\n"), SizeIs(1));
}

TEST_F(QuotingTest, AStrayQuoteInTheHeaderMergesNoRows) {
  for (const char* text :
       {"label,\"query\n1,tv 55\"\n0,x\n", "label,\"query\n0,lamp\n1,tv 55\"\n0,x\n"}) {
    EXPECT_THAT(get_text_error(text), HasSubstr("input:1: quotes join"));
  }
  EXPECT_THAT(read_text("label,\"search\nquery\",site\n1,a,b\n"), SizeIs(1));
}

TEST_F(QuotingTest, BackslashEscapesBeforeAnEmptyLastCellAreNoTrailingSeparator) {
  for (const auto& [escaped_cell, cell] : {std::pair(R"({\"os\":1,\"v\":2})", R"({"os":1,"v":2})"),
                                           std::pair(R"(55\", led)", R"(55", led)")}) {
    const std::string row = fmt::format("1,\"{}\",s,\n", escaped_cell);
    EXPECT_EQ(read_text(fmt::format("label,device,site,coupon\n{0}{0}", row)).at(0),
              (Row{1, {get_csv_key("device", cell), get_csv_key("site", "s")}}));
  }
}

TEST_F(QuotingTest, StrayQuotesAfterTheSampleOfACompressedFileAreRefused) {
  std::string text = "label\tquery\n";
  while (text.size() < 33 << 20) text += "1\t" + std::string(1000, 'x') + "\n";
  EXPECT_THAT(get_text_error(compress_with_zstd(text + "1\t\"red\n0\ttv 55\"\n")),
              HasSubstr("quotes join 2 lines"));
}

TEST_F(QuotingTest, TabSeparatedTextMayStillHaveQuotedCells) {
  EXPECT_THAT(read_text("label\tquery\n1\t\"a\tb\"\n0\t\"two\nlines\"\n1\t\"5\"\"\"\n"),
              ElementsAre(make_query_row(1, "a\tb"), make_query_row(0, "two\nlines"),
                          make_query_row(1, "5\"")));
}

TEST_F(QuotingTest, ReadsBackslashEscapes) {
  const std::string text = R"(label,query
1,"tv 55\" led"
0,"tv 55\""
1,"\"a\", b"
0,"C:\"
)";
  for (const std::string& bytes : {text, compress_with_gzip(text)}) {
    EXPECT_THAT(read_text(bytes),
                ElementsAre(make_query_row(1, "tv 55\" led"), make_query_row(0, "tv 55\""),
                            make_query_row(1, "\"a\", b"), make_query_row(0, "C:\\")));
  }
  options_.schema.set_quoting(pb::QUOTING_BACKSLASH);
  EXPECT_THAT(read_text("label,query\n1,\"a\\\"\nb\\\\\"\n"),
              ElementsAre(make_query_row(1, "a\"\nb\\")));
}

TEST_F(QuotingTest, TheSampledEscapesDecideARowWithTwoReadings) {
  const std::string text =
      "label,query\n"
      R"(1,"a\\b")"
      "\n";
  EXPECT_THAT(get_text_error(text), AllOf(HasSubstr("input:2: "), HasSubstr("--quoting double")));
  EXPECT_EQ(read_text(text + R"(0,"55\" tv")").at(0), make_query_row(1, R"(a\b)"));
  for (const char* row : {R"(0,"55"" tv")", R"(0,"C:\a")"}) {
    EXPECT_EQ(read_text(text + row).at(0), make_query_row(1, R"(a\\b)")) << row;
  }
  const std::string pair =
      "label,a,b\n"
      R"(1,"\",",",\"")"
      "\n";
  EXPECT_EQ(read_text(pair + R"(0,"55\" tv",)").at(0).keys.at(0), get_csv_key("a", "\","));
}

TEST_F(HeaderTest, ANumberedCriteoHeaderIsNoRow) {
  const std::string row = make_criteo_row("0", "5", "0000000a", ',');
  for (const pb::LabelType label_type : {pb::LABEL_BINARY, pb::LABEL_IGNORED}) {
    options_.label_type = label_type;
    const std::string header = make_numbered_header("");
    const std::vector<Row> expected_rows = read_text(row + row);
    EXPECT_EQ(read_text(fmt::format("{0}{1}{0}{1}", header, row)), expected_rows);
    EXPECT_EQ(read_text(fmt::format(",{0}0,{1}1,{1}", header, row)), expected_rows);
  }
}

TEST_F(HeaderTest, OtherCriteoNamesAreMatchedToTheFirstHeader) {
  options_.schema.set_format(pb::FORMAT_CRITEO);
  const std::string header = make_numbered_header("f");
  const std::string text = header + make_criteo_row("1", "5", "0000000a", ',');
  const std::string swapped_text =
      absl::StrReplaceAll(text, {{"f1,f2,", "f2,f1,"}, {",5,,", ",,5,"}});
  EXPECT_THAT(get_text_error(swapped_text), HasSubstr(":1: column \"f1\" follows \"f2\""));
  const std::vector<Row> expected_rows = read_text(text);
  options_.model_schema = get_manifest({write_file("input", text)}).schema();
  options_.is_scoring = true;
  EXPECT_EQ(read_text(swapped_text), expected_rows);
  EXPECT_EQ(read_text(text.substr(header.size())), expected_rows);
  EXPECT_THAT(get_text_error(absl::StrReplaceAll(text, {{"f7", "g7"}})),
              HasSubstr(":1: the feature column \"f7\" is missing"));
}

TEST_F(HeaderTest, ASecondHeaderIsSkippedOnlyIfItHasTheSameOrder) {
  options_.max_bad_row_count = 100;
  for (const pb::LabelType label_type : {pb::LABEL_BINARY, pb::LABEL_IGNORED}) {
    options_.label_type = label_type;
    EXPECT_THAT(read_text("label,ad,site\n1,x,y\nLabel,AD,Site\n0,x,y\n"), SizeIs(2));
    for (const std::string header : {"label,site,ad", "label,ad,site,hour", "click,adid,host"}) {
      EXPECT_THAT(get_text_error("label,ad,site\n1,x,y\n" + header + "\n0,y,x\n"),
                  HasSubstr(":3: the row looks like a second header"));
    }
  }
  EXPECT_THAT(get_text_error("ad,site\nx,y\nsite,ad\ny,x\n"),
              HasSubstr(":3: the row looks like a second header"));
}

TEST_F(HeaderTest, SkipsTitlesAboveTheHeader) {
  for (const std::string titles :
       {"Report\n", "Clicks,,\n,,\nExported: today,,\n", "sep=,\n", "# by a, b, c\n"}) {
    EXPECT_THAT(read_text(titles + "label,query,site\n1,x,\n"),
                ElementsAre(make_query_row(1, "x")));
  }
  EXPECT_THAT(get_text_error("Report\n\nlabel,query\n2,x\n"), HasSubstr(":4: label is \"2\""));
}

TEST_F(HeaderTest, PredictionRefusesARowOfUnits) {
  options_.label_type = pb::LABEL_IGNORED;
  EXPECT_THAT(get_text_error("label,a\n-,text\n1,x\n0,y\n"), HasSubstr("a row of units"));
  EXPECT_THAT(read_text("label,a\n?,x\n1,x\n0,y\n"), SizeIs(3));
  EXPECT_THAT(read_text("label,a\nunknown,x\nunknown,y\n"), SizeIs(2));
}

TEST_F(HeaderTest, ColumnsNamesAFileWithoutAHeader) {
  const std::string text = "0,red\n1,blue\n";
  EXPECT_THAT(get_text_error(text), AllOf(HasSubstr("input:1: "), HasSubstr("--columns")));
  options_.schema.set_label_column("0");
  EXPECT_THAT(get_text_error(text), AllOf(HasSubstr("input:1: "), HasSubstr("--columns")));
  options_.schema.Clear();
  options_.schema.add_headerless_columns("label");
  options_.schema.add_headerless_columns("query");
  for (const std::string& variant : {text, "\xef\xbb\xbf" + text, "label,query\n" + text,
                                     std::string("Query\tLabel\nred\t0\nblue\t1\n")}) {
    EXPECT_THAT(read_text(variant),
                ElementsAre(make_query_row(0, "red"), make_query_row(1, "blue")));
  }
  options_.label_type = pb::LABEL_IGNORED;
  EXPECT_THAT(get_text_error("outcome,search\n" + text), HasSubstr("looks like a header"));
  EXPECT_THAT(get_text_error("red\nblue\n"), HasSubstr(":1: found 1 columns"));
}

TEST_F(HeaderTest, TwoPossibleLabelsAreRefused) {
  const std::string text = "user,rating,clicked\na,5,1\nb,3,0\n";
  EXPECT_EQ(get_manifest({write_file("input", text)}).schema().label_column(), "clicked");
  options_.label_type = pb::LABEL_REAL;
  EXPECT_THAT(get_text_error(text),
              HasSubstr(":1: both \"clicked\" and \"rating\" could be the label"));
  options_.schema.add_ignored_columns("clicked");
  EXPECT_EQ(read_text(text).at(0).label, 5);
}

TEST_F(DialectTest, ReadsPostgresBooleansAsLabels) {
  EXPECT_THAT(read_text("clicked,query\nt,a\nf,b\n"),
              ElementsAre(make_query_row(1, "a"), make_query_row(0, "b")));
}

TEST_F(DialectTest, RowsThatEndWithACarriageReturnAreNotOneBadRow) {
  options_.max_bad_row_count = 1;
  EXPECT_THAT(get_text_error("label,a\n1,x\n0,x\r1,y\r0,y\r1,z\r"),
              HasSubstr(":3: lines end with a carriage return alone"));
}

TEST_F(DialectTest, AcceptsTrailingSeparators) {
  for (const char* text : {"label\tquery\n1\ta\t\n0\t\t\n", "label,query,\n1,a\n0,\n"}) {
    EXPECT_THAT(read_text(text), ElementsAre(make_query_row(1, "a"), Row{}));
  }
  EXPECT_THAT(get_text_error("label,query,site\n1,a,b\n0,a,\n1,red,shoes,\n"),
              HasSubstr(":4: found 4 columns"));
  const std::string row = make_criteo_row("0", "5", "00000012");
  const std::string padded_row = absl::StrReplaceAll(row, {{"\n", "\t\n"}});
  EXPECT_EQ(read_text(padded_row), read_text(row));
  EXPECT_THAT(read_text(row + row + padded_row), SizeIs(3));
  options_.label_type = pb::LABEL_IGNORED;
  EXPECT_EQ(read_text(padded_row.substr(2)), read_text(row));
}

TEST_F(DialectTest, PredictionScoresEveryRowWithoutCells) {
  options_.label_type = pb::LABEL_IGNORED;
  const Row row = make_query_row(0, "query");
  for (const char* text : {"query,b\n,\n\nquery,\n", "label,query\n,\n\n1,query\n",
                           "query\n\"\"\nquery\n", "query\n\nquery\n"}) {
    EXPECT_THAT(read_text(text), ElementsAre(Row{}, row)) << text;
  }
  EXPECT_THAT(read_text("3:1\n\n# comment\n4:1\n"), ElementsAre(Row{0, {3}}, Row{}, Row{0, {4}}));
  EXPECT_THAT(read_text(make_criteo_row("", "", "") + make_criteo_row("1", "", "")), SizeIs(2));
}

TEST_F(DialectTest, ReadsLibsvmDialects) {
  EXPECT_THAT(read_text("1 0:5:1 1:9:0.5\n0 0:6:1\n"),
              ElementsAre(Row{1, {5, 9}, {1, 0.5}}, Row{0, {6}}));
  EXPECT_THAT(read_text("1:0.5 3:1\n0:2 4:1\n"),
              ElementsAre(Row{1, {3}, {}, 0.5}, Row{0, {4}, {}, 2}));
  EXPECT_THAT(read_text("1 -77:1\n"), ElementsAre(Row{1, {UINT64_MAX - 76}}));
  EXPECT_THAT(read_text("1 1:nan 2:1\n"), ElementsAre(Row{1, {2}}));
  EXPECT_THAT(get_text_error("1 |user a b\n"), HasSubstr("Vowpal Wabbit"));
  EXPECT_THAT(get_text_error("1 3 7\n0 4 9\n"),
              HasSubstr("indexes and no values (pass --format libsvm)"));
  options_.schema.set_format(pb::FORMAT_LIBSVM);
  EXPECT_THAT(read_text("1 3 7\n0 4\n"), ElementsAre(Row{1, {3, 7}}, Row{0, {4}}));
}

TEST_F(DialectTest, ALeadingFeatureIsNotTakenForAWeightedLabel) {
  const std::string text = "1:0.5 3:1\n1:0.7 4:1\n";
  EXPECT_THAT(get_text_error(text),
              AllOf(HasSubstr(":1: label is"), HasSubstr("--weight-column label")));
  options_.label_type = pb::LABEL_IGNORED;
  EXPECT_THAT(get_text_error(text), HasSubstr("--unlabeled"));
  options_.schema.set_row_start(pb::ROW_START_FEATURE);
  EXPECT_THAT(read_text(text).at(0).keys, ElementsAre(1, 3));
  options_.schema.clear_row_start();
  options_.schema.set_weight_column("label");
  EXPECT_THAT(read_text(text).at(0).keys, ElementsAre(3));
}

TEST_F(DialectTest, NamesTheLineOfAFeatureThatTrainingCannotUse) {
  EXPECT_THAT(get_text_error("1 1:1\n1 9:3e38\n"), HasSubstr("input:2: feature is \"9:3e38\""));
  options_.schema.set_reserves_intercept_key(true);
  EXPECT_THAT(get_text_error("1 1:1\n1 18446744073709551615:1 \n"),
              AllOf(HasSubstr("input:2: "), HasSubstr("reserved for the intercept")));
}

}  // namespace
}  // namespace spotps::data
