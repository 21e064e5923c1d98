#include "etcd/etcd_executable.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>

#include <array>
#include <optional>
#include <regex>

#include "base/environment.h"
#include "etcd/host/member_process.h"

namespace spotps::etcd {
namespace {

using Version = std::array<int, 3>;

// In earlier releases of each series, a single member can acknowledge a write before it is synced.
constexpr Version kMinVersion34 = {3, 4, 21};
constexpr Version kMinVersion35 = {3, 5, 5};
constexpr Version kMinUntestedVersion = {3, 6, 0};
// Off by default. Turn it on to run the tests against a later release series; see
// journal/external-contracts.md.
constexpr const char* kAllowUntestedVariable = "SPOTPS_ALLOW_UNTESTED_ETCD";
constexpr const char* kCheckedVariable = "SPOTPS_CHECKED_ETCD";

// The result changes when the file is modified or replaced.
std::string identify_file(const std::string& path) {
  struct stat attributes {};
  ::stat(path.c_str(), &attributes);
  return fmt::format("{}:{}:{}.{:09}", path, attributes.st_ino, attributes.st_ctim.tv_sec,
                     attributes.st_ctim.tv_nsec);
}

bool is_checked_by_parent(const std::string& path) {
  return base::get_environment_value({kCheckedVariable}) == identify_file(path);
}

std::optional<Version> find_version(const std::string& text, const std::string& prefix) {
  std::smatch match;
  if (!std::regex_search(text, match, std::regex(prefix + R"((\d{1,4})\.(\d{1,4})\.(\d{1,4}))"))) {
    return std::nullopt;
  }
  return Version{std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3])};
}

Status check_min_version(const std::string& member_name, const Version& version) {
  const Version& min_version = version < Version{3, 5, 0} ? kMinVersion34 : kMinVersion35;
  if (version >= min_version) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} has version {}, which can lose acknowledged writes; expected {} or later",
                    member_name, fmt::join(version, "."), fmt::join(min_version, "."));
}

Result<Version> read_version(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string output,
                   base::capture_output({path, "--version"}, make_etcd_environment()));
  if (const auto version = find_version(output, "etcd Version: ")) return *version;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} --version prints \"{}\"; expected \"etcd Version: X.Y.Z\"", path,
                    std::string(absl::StripAsciiWhitespace(output)));
}

}  // namespace

Status check_durable_version(const std::string& member_name, const std::string& version_text) {
  if (const auto version = find_version(version_text, "^")) {
    return check_min_version(member_name, *version);
  }
  return make_error(ErrorCode::kFailedPrecondition, "{} has version \"{}\"; expected X.Y.Z",
                    member_name, version_text);
}

Result<std::string> find_etcd_executable() {
  Result<std::string> path = base::find_executable("etcd");
  if (!path.ok()) {
    return make_error(ErrorCode::kNotFound, "{}; install the package etcd-server",
                      path.status().message());
  }
  if (is_checked_by_parent(*path)) return path;
  ASSIGN_OR_RETURN(const Version version, read_version(*path));
  RETURN_IF_ERROR(check_min_version(*path, version));
  if (version >= kMinUntestedVersion &&
      base::get_environment_value({kAllowUntestedVariable}) != "1") {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has version {}, with which recovery is untested; put etcd 3.4 or 3.5 "
                      "first in PATH, or set {}=1",
                      *path, fmt::join(version, "."), kAllowUntestedVariable);
  }
  return path;
}

Result<uint32_t> read_etcd_series(const std::string& path) {
  if (is_checked_by_parent(path)) return 0;
  ASSIGN_OR_RETURN(const Version version, read_version(path));
  return 1000 * version[0] + version[1];
}

base::Environment make_checked_etcd_environment(const std::string& path) {
  return {{kCheckedVariable, identify_file(path)}};
}

}  // namespace spotps::etcd
