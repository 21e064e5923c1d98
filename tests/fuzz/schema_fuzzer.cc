// Reads the bytes as a schema file. An error must name the file and a line. An accepted schema must
// be accepted again in its printed form.

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <string>
#include <string_view>

#include "cli/schema_file.h"

namespace {

const std::string& get_schema_path() {
  static const std::string kPath = fmt::format("/proc/self/fd/{}", ::memfd_create("schema", 0));
  return kPath;
}

spotps::Result<spotps::pb::InputSchema> parse_schema(std::string_view text) {
  std::ofstream(get_schema_path(), std::ios::binary) << text;
  return spotps::cli::read_schema_file(get_schema_path());
}

void check_property(bool is_met, std::string_view description) {
  if (is_met) return;
  fmt::print(stderr, "{}\n", description);
  std::abort();
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const auto schema = parse_schema({data, size});
  if (!schema.ok()) {
    const std::string message = schema.status().message();
    check_property(message.starts_with(get_schema_path() + ":"), message);
    return 0;
  }
  const std::string text = spotps::cli::format_schema(*schema);
  const auto printed_schema = parse_schema(text);
  check_property(printed_schema.ok(), text + printed_schema.status().message());
  return 0;
}
