#include "object_store/file_patterns.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fnmatch.h>
#include <glob.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <set>
#include <span>
#include <utility>

#include "object_store/name_order.h"

namespace spotps::object_store {
namespace {

// text is a relative path or a pattern.
bool contains_hidden_name(const std::string& text) {
  const std::vector<std::string> names = absl::StrSplit(text, absl::ByAnyChar("/{,}"));
  return absl::c_any_of(names, is_hidden_name);
}

// Splits pattern after each slash outside braces.
std::vector<std::string> split_components(const std::string& pattern) {
  std::vector<std::string> components(1);
  int brace_depth = 0;
  for (const char character : pattern) {
    if (brace_depth <= 0 && components.back().ends_with('/')) components.emplace_back();
    components.back() += character;
    if (character == '{') ++brace_depth;
    if (character == '}') --brace_depth;
  }
  return components;
}

// The paths that glob could not examine, with errno. Its callbacks have no context argument.
thread_local std::vector<std::pair<std::string, int>> glob_errors;

bool is_absent_path_error(int error_number) {
  return absl::c_linear_search(std::array{ENOENT, ENOTDIR, ELOOP, ENAMETOOLONG}, error_number);
}

void record_glob_error(const char* path) {
  const int error_number = errno;
  if (!is_absent_path_error(error_number)) glob_errors.emplace_back(path, error_number);
  errno = error_number;
}

// glob takes any failure for an absent path, and examines a link before it matches its name. So a
// path that cannot be examined counts as a directory, and its error is reported if it matches.
template <auto stat_function>
int read_attributes(const char* path, struct stat* attributes) {
  const int result = stat_function(path, attributes);
  if (result == 0 || is_absent_path_error(errno)) return result;
  *attributes = {};
  attributes->st_mode = S_IFDIR;
  return 0;
}

glob_t make_recording_glob() {
  glob_t state{};
  state.gl_opendir = [](const char* path) -> void* {
    DIR* const directory = ::opendir(path);
    if (directory == nullptr) record_glob_error(path);
    return directory;
  };
  state.gl_readdir = [](void* directory) { return ::readdir(static_cast<DIR*>(directory)); };
  state.gl_closedir = [](void* directory) { ::closedir(static_cast<DIR*>(directory)); };
  state.gl_stat = read_attributes<::stat>;
  state.gl_lstat = read_attributes<::lstat>;
  return state;
}

// parent is empty or ends with a slash.
Status append_matches(const std::string& parent, const std::string& component,
                      std::vector<std::string>& paths) {
  std::error_code error;
  if (std::filesystem::exists(parent + component, error)) {
    paths.push_back(parent + component);
    return {};
  }
  const std::string escaped_parent = absl::StrReplaceAll(
      parent,
      {{"\\", "\\\\"}, {"*", "\\*"}, {"?", "\\?"}, {"[", "\\["}, {"{", "\\{"}, {"~", "\\~"}});
  const bool is_home_directory = parent.empty() && component.starts_with('~');
  const bool matches_hidden_names = is_home_directory || contains_hidden_name(component);
  const auto is_skipped = [&](std::string_view path) {
    const std::filesystem::path names(path.substr(std::min(parent.size(), path.size())));
    return !matches_hidden_names &&
           absl::c_any_of(names, [](const auto& name) { return is_hidden_name(name.native()); });
  };
  glob_t matches = make_recording_glob();
  ::glob((escaped_parent + component).c_str(),
         GLOB_BRACE | GLOB_TILDE | GLOB_NOSORT | GLOB_ALTDIRFUNC, nullptr, &matches);
  for (const char* path : std::span(matches.gl_pathv, matches.gl_pathc)) {
    if (is_skipped(path)) continue;
    struct stat attributes {};
    if (::stat(path, &attributes) != 0) record_glob_error(path);
    paths.emplace_back(path);
  }
  ::globfree(&matches);
  for (const auto& [path, error_number] : std::exchange(glob_errors, {})) {
    if (is_skipped(path)) continue;
    errno = error_number;
    return make_errno_error("open", path);
  }
  return {};
}

// Appends directory and those below it. As in a shell, it does not descend through symbolic links.
Status append_directory_tree(const std::string& directory, std::vector<std::string>& paths) {
  paths.push_back(directory);
  std::vector<std::string> children;
  RETURN_IF_ERROR(append_matches(directory, "*/", children));
  for (const std::string& child : children) {
    std::error_code error;
    if (is_directory(std::filesystem::symlink_status(child.substr(0, child.size() - 1), error))) {
      RETURN_IF_ERROR(append_directory_tree(child, paths));
    } else {
      paths.push_back(child);
    }
  }
  return {};
}

// An object, with the offset in its location of the first component that is not yet matched.
struct PartialMatch {
  FileInfo* object = nullptr;
  size_t offset = 0;

  bool has_name() const { return offset < object->location.size(); }
  std::string_view get_parent() const { return {object->location.data(), offset}; }
  std::string get_name() const {
    return object->location.substr(offset, object->location.find('/', offset) - offset);
  }
  void skip_name() { offset += get_name().size() + 1; }
};

void match_component(const std::string& component, std::vector<PartialMatch>& matches) {
  std::erase_if(matches, [](const PartialMatch& match) { return !match.has_name(); });
  std::set<std::string_view> literal_parents;
  for (const PartialMatch& match : matches) {
    if (match.get_name() == component) literal_parents.insert(match.get_parent());
  }
  std::erase_if(matches, [&](const PartialMatch& match) {
    const std::string name = match.get_name();
    if (literal_parents.contains(match.get_parent())) return name != component;
    return (is_hidden_name(name) && !is_hidden_name(component)) ||
           ::fnmatch(component.c_str(), name.c_str(), FNM_NOESCAPE) != 0;
  });
  for (PartialMatch& match : matches) match.skip_name();
}

// Matches `**`: any number of directories.
void match_directories(std::vector<PartialMatch>& matches) {
  std::set<std::pair<FileInfo*, size_t>> distinct_matches;
  for (PartialMatch match : std::exchange(matches, {})) {
    for (; match.has_name() && distinct_matches.emplace(match.object, match.offset).second;
         match.skip_name()) {
      matches.push_back(match);
      if (is_hidden_name(match.get_name())) break;
    }
  }
}

void add_matching_objects(const std::string& pattern, std::span<FileInfo> objects,
                          std::set<FileInfo*>& selection) {
  std::vector<PartialMatch> matches;
  for (FileInfo& object : objects) {
    if (!object.location.ends_with('/')) matches.push_back({&object});
  }
  const std::vector<std::string> components =
      absl::StrSplit(pattern.substr(0, pattern.find_last_not_of('/') + 1), '/');
  for (const std::string& component : components) {
    if (component == "**") {
      match_directories(matches);
    } else {
      match_component(component, matches);
    }
  }
  for (PartialMatch& match : matches) {
    while (match.has_name() && !is_hidden_name(match.get_name())) match.skip_name();
    if (!match.has_name()) selection.insert(match.object);
  }
  // Unless they are part of a name, the innermost braces list alternatives.
  const size_t end = pattern.find('}');
  const size_t begin = pattern.rfind('{', end);
  if (!matches.empty() || end == std::string::npos || begin == std::string::npos) return;
  const std::vector<std::string> alternatives =
      absl::StrSplit(pattern.substr(begin + 1, end - begin - 1), ',');
  for (const std::string& alternative : alternatives) {
    add_matching_objects(std::string(pattern).replace(begin, end + 1 - begin, alternative), objects,
                         selection);
  }
}

}  // namespace

bool is_hidden_name(std::string_view name) {
  return name.starts_with('.') ||
         (name.starts_with('_') && name.find('=') == std::string_view::npos) ||
         name.ends_with(".metadata") || name == "lost+found";
}

Result<std::vector<std::string>> expand_local_pattern(const std::string& pattern) {
  if (pattern.find_first_of("*?[{~\\") == std::string::npos) return std::vector{pattern};
  std::vector<std::string> paths = {""};
  for (const std::string& component : split_components(pattern)) {
    for (const std::string& parent : std::exchange(paths, {})) {
      RETURN_IF_ERROR(component == "**/" ? append_directory_tree(parent, paths)
                                         : append_matches(parent, component, paths));
    }
  }
  std::ranges::sort(paths, precedes_in_name_order);
  return paths;
}

std::vector<FileInfo> select_objects(std::string_view pattern, std::vector<FileInfo> objects) {
  std::set<FileInfo*> matches;
  add_matching_objects(std::string(pattern), objects, matches);
  std::vector<FileInfo> selected_objects;
  selected_objects.reserve(matches.size());
  for (FileInfo* object : matches) selected_objects.push_back(std::move(*object));
  return selected_objects;
}

}  // namespace spotps::object_store
