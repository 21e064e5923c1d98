#include "cli/yaml_document.h"

#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/yaml.h>

#include <sstream>

namespace spotps::cli {
namespace {

struct DocumentLocator final : YAML::EventHandler {
  void OnDocumentStart(const YAML::Mark& mark) override { start = mark; }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark&, YAML::anchor_t) override {}
  void OnAlias(const YAML::Mark&, YAML::anchor_t) override {}
  void OnScalar(const YAML::Mark&, const std::string&, YAML::anchor_t,
                const std::string&) override {}
  void OnSequenceStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                       YAML::EmitterStyle::value) override {}
  void OnSequenceEnd() override {}
  void OnMapStart(const YAML::Mark&, const std::string&, YAML::anchor_t,
                  YAML::EmitterStyle::value) override {}
  void OnMapEnd() override {}

  YAML::Mark start;
};

}  // namespace

// YAML::LoadAll of yaml-cpp 0.7 appends empty documents forever at a comma outside any collection.
Result<YAML::Node> parse_yaml_document(const std::string& path, const std::string& text) {
  std::istringstream stream(text);
  YAML::Parser parser(stream);
  DocumentLocator locator;
  if (!parser.HandleNextDocument(locator)) {
    return make_error(ErrorCode::kInvalidArgument, "{}:1: found 0 YAML documents; expected 1",
                      path);
  }
  if (!parser.HandleNextDocument(locator)) return YAML::Load(text);
  return make_error(ErrorCode::kInvalidArgument,
                    "{}:{}: expected 1 YAML document, but more text follows at column {}", path,
                    locator.start.line + 1, locator.start.column + 1);
}

}  // namespace spotps::cli
