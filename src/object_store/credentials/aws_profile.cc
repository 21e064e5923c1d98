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
  std::string parent_name;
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
    if (!is_selected || separator_index == std::string::npos) continue;
    std::string name =
        absl::AsciiStrToLower(absl::StripAsciiWhitespace(line.substr(0, separator_index)));
    if (indent > property_indent) {
      name = fmt::format("{}.{}", parent_name, name);
    } else {
      property_indent = indent;
      parent_name = name;
    }
    profile.properties[name] =
        std::string(absl::StripAsciiWhitespace(line.substr(separator_index + 1)));
  }
  return has_section;
}

struct SharedConfiguration {
  AwsProfile profile;
  AwsProfile services;  // The section that the profile's property "services" names.
};

// Unlike credentials, the region and the endpoints are read once.
const SharedConfiguration& get_shared_configuration() {
  static const SharedConfiguration configuration = [] {
    SharedConfiguration result;
    if (Result<AwsProfile> profile = read_aws_profile(); profile.ok()) {
      result.profile = *std::move(profile);
    }
    read_sections("AWS_CONFIG_FILE", "~/.aws/config",
                  {"services " + result.profile.get_setting("services")}, result.services);
    return result;
  }();
  return configuration;
}

std::string get_environment_endpoint_url(const std::string& service) {
  const std::string variable = "AWS_ENDPOINT_URL_" + absl::AsciiStrToUpper(service);
  return base::get_environment_value({variable.c_str(), "AWS_ENDPOINT_URL"});
}

std::string get_profile_endpoint_url(const std::string& service) {
  const auto& [profile, services] = get_shared_configuration();
  std::string url = services.get_setting(service + ".endpoint_url");
  if (url.empty()) url = profile.get_setting(service + ".endpoint_url");
  return url.empty() ? profile.get_setting("endpoint_url") : url;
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
  const bool uses_profile =
      base::get_environment_value({"AWS_ACCESS_KEY_ID"}).empty() ||
      (get_environment_endpoint_url("s3").empty() && !get_profile_endpoint_url("s3").empty());
  if (region.empty() && uses_profile) {
    region = get_shared_configuration().profile.get_setting("region");
  }
  return region.empty() ? "us-east-1" : region;
}

std::string get_aws_endpoint_url(const std::string& service) {
  const std::string ignores_urls = get_shared_configuration().profile.get_setting(
      "ignore_configured_endpoint_urls", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS");
  if (absl::AsciiStrToLower(ignores_urls) == "true") return "";
  std::string url = get_environment_endpoint_url(service);
  if (url.empty()) url = get_profile_endpoint_url(service);
  return url.substr(0, url.find_last_not_of('/') + 1);
}

std::string get_aws_host(std::string_view service, std::string_view region) {
  return fmt::format("{}.{}.amazonaws.com{}", service, region,
                     region.starts_with("cn-") ? ".cn" : "");
}

}  // namespace spotps::object_store
