#include "object_store/credentials/aws_profile.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <fstream>
#include <set>

#include "base/environment.h"

namespace spotps::object_store {
namespace {

// Adds the properties of the sections with these titles, and returns whether there is one. A file
// that cannot be opened counts as empty.
bool read_sections(const char* path_variable, const char* default_path,
                   const std::set<std::string>& titles, AwsProfile& profile) {
  std::string path = base::get_environment_value({path_variable}, default_path);
  if (path.starts_with("~/")) path.replace(0, 1, base::get_environment_value({"HOME"}));
  std::ifstream file(path);
  bool has_section = false;
  bool is_selected = false;
  size_t property_indent = std::string::npos;
  for (std::string raw_line; std::getline(file, raw_line);) {
    const auto line = absl::StripAsciiWhitespace(absl::StripPrefix(raw_line, "\xef\xbb\xbf"));
    if (line.empty() || line[0] == '#' || line[0] == ';') continue;
    if (line[0] == '[') {
      const auto words = absl::StrSplit(line.substr(1, line.find(']') - 1),
                                        absl::ByAnyChar(" \t\"'"), absl::SkipEmpty());
      is_selected = titles.contains(absl::StrJoin(words, " "));
      has_section |= is_selected;
      property_indent = std::string::npos;
      continue;
    }
    // A line that is indented further is a sub-property of the previous one.
    const size_t indent = raw_line.find_first_not_of(" \t");
    const size_t separator_index = line.find('=');
    if (!is_selected || indent > property_indent || separator_index == std::string::npos) continue;
    property_indent = indent;
    const auto name = absl::StripAsciiWhitespace(line.substr(0, separator_index));
    profile.properties[absl::AsciiStrToLower(name)] =
        std::string(absl::StripAsciiWhitespace(line.substr(separator_index + 1)));
  }
  return has_section;
}

std::string read_profile_region() {
  const Result<AwsProfile> profile = read_aws_profile();
  return profile.ok() ? profile->get_setting("region") : "";
}

}  // namespace

std::string AwsProfile::get_setting(const std::string& property, const char* variable) const {
  const auto entry = properties.find(property);
  return base::get_environment_value({variable},
                                     entry == properties.end() ? "" : entry->second.c_str());
}

Result<AwsProfile> read_aws_profile() {
  AwsProfile profile{base::get_environment_value({"AWS_PROFILE"}, "default")};
  const bool is_default = profile.name == "default";
  std::set<std::string> config_titles = {"profile " + profile.name};
  if (is_default) config_titles.insert(profile.name);
  bool is_found = read_sections("AWS_CONFIG_FILE", "~/.aws/config", config_titles, profile);
  is_found |=
      read_sections("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials", {profile.name}, profile);
  if (is_found || is_default) return profile;
  return make_error(ErrorCode::kPermissionDenied,
                    "AWS_PROFILE is \"{}\", which is not in the config or credentials file",
                    profile.name);
}

std::string get_aws_region() {
  std::string region = base::get_environment_value({"AWS_REGION", "AWS_DEFAULT_REGION"});
  if (region.empty() && base::get_environment_value({"AWS_ACCESS_KEY_ID"}).empty()) {
    static const std::string profile_region = read_profile_region();
    region = profile_region;
  }
  return region.empty() ? "us-east-1" : region;
}

std::string get_aws_host(std::string_view service) {
  const std::string region = get_aws_region();
  return fmt::format("{}.{}.amazonaws.com{}", service, region,
                     region.starts_with("cn-") ? ".cn" : "");
}

}  // namespace spotps::object_store
