#include "cli/configuration_file.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <sstream>

#include "base/environment.h"
#include "base/file_system.h"
#include "base/text_format.h"
#include "object_store/byte_source.h"

namespace spotps::cli {
namespace {

constexpr const char* kConfigOption = "--config";
constexpr const char* kConfigVariable = "SPOTPS_CONFIG";
constexpr std::string_view kHostNamePlaceholder = "{hostname}";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

struct Entry {
  std::string location;  // "path:line".
  std::string section;   // A command's name; empty above the first section.
  std::string option;    // With the leading dashes.
  std::string value;
};

std::string parse_value(const std::string& text) {
  std::string value = CLI::detail::trim_copy(text);
  CLI::detail::remove_quotes(value);
  return CLI::detail::find_and_replace(value, std::string(kHostNamePlaceholder),
                                       asio::ip::host_name());
}

// Returns the commands that are called name, or all of them if name is empty.
std::vector<const CLI::App*> find_commands(const CLI::App& app, const std::string& name) {
  return app.get_subcommands(
      [&name](const CLI::App* command) { return name.empty() || command->get_name() == name; });
}

Status validate_section(const CLI::App& app, const std::string& section,
                        const std::string& location) {
  if (!find_commands(app, section).empty()) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}: [{}] is not a command", location, section);
}

Status validate_entry(const CLI::App& app, const Entry& entry) {
  if (entry.value.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: {} is empty; give it a value, or omit the line for its default",
                      entry.location, entry.option);
  }
  RETURN_IF_ERROR(validate_section(app, entry.section, entry.location));
  const auto commands = find_commands(app, entry.section);
  if (std::ranges::any_of(commands, [&entry](const CLI::App* command) {
        return command->get_option_no_throw(entry.option) != nullptr;
      })) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{}: {} is not an option of {}", entry.location,
                    entry.option, entry.section.empty() ? "any command" : entry.section);
}

Result<std::vector<Entry>> parse_file(const CLI::App& app, const std::string& path) {
  ASSIGN_OR_RETURN(std::string text, base::get_posix_file_system().read_file(path));
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  std::istringstream lines(text);
  std::vector<Entry> entries;
  std::string section;
  Status section_status;  // For a section without entries.
  int line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    const std::string location = fmt::format("{}:{}", path, ++line_number);
    CLI::detail::trim(line);
    const size_t separator = line.find('=');
    if (line.empty() || line.front() == '#') continue;
    if (line.front() == '[' && line.back() == ']') {
      section = line.substr(1, line.size() - 2);
      if (section_status.ok()) section_status = validate_section(app, section, location);
    } else if (separator != std::string::npos && separator + 1 < line.size()) {
      entries.push_back({location, section,
                         "--" + CLI::detail::trim_copy(line.substr(0, separator)),
                         parse_value(line.substr(separator + 1))});
      RETURN_IF_ERROR(validate_entry(app, entries.back()));
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: the line is \"{}\"; expected \"option = value\" or \"[command]\"",
                        location, line);
    }
  }
  RETURN_IF_ERROR(section_status);
  return entries;
}

auto find_argument(const std::vector<std::string>& arguments, const std::string& option) {
  return std::ranges::find_if(arguments, [&option](const std::string& argument) {
    return argument == option || argument.starts_with(option + "=");
  });
}

bool ignores_defaults(const CLI::Option& option, const std::vector<std::string>& arguments) {
  return option.get_group() == kFleetGroup &&
         find_argument(arguments, "--output") == arguments.end();
}

// Returns the empty string if there is none.
std::string find_configuration_path(const std::vector<std::string>& arguments) {
  const auto argument = find_argument(arguments, kConfigOption);
  if (argument == arguments.end()) return base::get_environment_value({kConfigVariable});
  if (*argument != kConfigOption) return argument->substr(argument->find('=') + 1);
  return argument + 1 == arguments.end() ? "" : argument[1];
}

// Precedence: the command line, the environment, the command's section, the entries above it.
Result<std::vector<Entry>> select_entries(const CLI::App& app,
                                          const std::vector<std::string>& arguments) {
  const std::string path = find_configuration_path(arguments);
  if (path.empty() || arguments.empty()) return std::vector<Entry>();
  const std::string& name = arguments.front();
  const auto commands = find_commands(app, name);
  if (commands.size() != 1) return std::vector<Entry>();
  ASSIGN_OR_RETURN(const std::vector<Entry> entries, parse_file(app, path));
  std::vector<Entry> selected_entries;
  for (const Entry& entry : entries) {
    const CLI::Option* option = commands.front()->get_option_no_throw(entry.option);
    if (option == nullptr || ignores_defaults(*option, arguments) ||
        !base::get_environment_value({option->get_envname().c_str()}).empty() ||
        find_argument(arguments, entry.option) != arguments.end()) {
      continue;
    }
    const bool has_section_entry = std::ranges::any_of(entries, [&](const Entry& other) {
      return other.section == name && other.option == entry.option;
    });
    if (entry.section == (has_section_entry ? name : "")) selected_entries.push_back(entry);
  }
  return selected_entries;
}

// An option that also takes URLs has the type name LOCATION.
void refuse_urls_in_path_options(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = CLI::detail::split(option->get_type_name(), ':').front();
    if (type_name != "DIRECTORY" && type_name != "FILE" && type_name != "PATH") continue;
    option->check([](const std::string& value) -> std::string {
      return object_store::check_is_local_path(value).message();
    });
  }
}

// An unset shell variable must not select a default or 0, such as a job without its --init-model.
// Only a column's name, a key prefix and the address of a disabled dashboard can be empty.
void refuse_empty_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0 || option->get_type_name() == "NAME,..." ||
        option->check_name("--etcd-key-prefix") || option->check_name("--dashboard")) {
      continue;
    }
    option->check([](const std::string& value) -> std::string {
      return value.empty() ? "the value is empty; give one, or omit the option for its default"
                           : "";
    });
  }
}

// CLI11 reads and validates the variables of every command, also of those that do not run.
void ignore_variables(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) option->envname("");
}

// CLI11 takes the argument that follows "--option=" for its value.
void separate_empty_values(const CLI::App& command, std::vector<std::string>& arguments) {
  for (size_t index = 0; index < arguments.size() && arguments[index] != "--"; ++index) {
    std::string& argument = arguments[index];
    if (!argument.starts_with("--") || !argument.ends_with('=')) continue;
    const CLI::Option* option =
        command.get_option_no_throw(argument.substr(0, argument.size() - 1));
    if (option == nullptr || option->get_items_expected_max() == 0) continue;
    argument.pop_back();
    arguments.emplace(arguments.begin() + static_cast<ptrdiff_t>(index) + 1);
  }
}

// Removes the password and query of each URL among arguments from text.
std::string redact_arguments(const std::string& text, const std::vector<std::string>& arguments) {
  std::vector<std::pair<std::string, std::string>> replacements;
  for (const std::string& argument : arguments) {
    const std::string value =
        argument.starts_with('-') ? argument.substr(argument.find('=') + 1) : argument;
    std::string redacted_value = object_store::redact_location(value);
    if (redacted_value != value) replacements.emplace_back(value, std::move(redacted_value));
  }
  return absl::StrReplaceAll(text, replacements);
}

}  // namespace

int run_command_line(CLI::App& app, int argc, char** argv) {
  std::vector<std::string> arguments(argv + 1, argv + argc);
  for (CLI::App* command : app.get_subcommands([](CLI::App*) { return true; })) {
    command->add_option(kConfigOption, "File of \"option = value\" defaults")
        ->type_name("FILE")
        ->envname(kConfigVariable);
    refuse_urls_in_path_options(*command);
    refuse_empty_values(*command);
    if (!arguments.empty() && arguments.front() == command->get_name()) {
      separate_empty_values(*command, arguments);
      for (CLI::Option* option : command->get_options()) {
        if (ignores_defaults(*option, arguments)) option->envname("");
      }
    } else {
      ignore_variables(*command);
    }
  }
  const Result<std::vector<Entry>> entries = select_entries(app, arguments);
  if (!entries.ok()) {
    base::print_diagnostic("spotps: error: {}\n",
                           redact_arguments(entries.status().message(), arguments));
    return 1;
  }
  for (const Entry& entry : *entries) arguments.push_back(entry.option + "=" + entry.value);
  std::ranges::reverse(arguments);  // The order that CLI11 expects.
  try {
    app.parse(std::vector(arguments));
    return 0;
  } catch (const CLI::ParseError& error) {
    for (const Entry& entry : *entries) {
      if (std::string_view(error.what()).find(entry.option) == std::string_view::npos) continue;
      base::print_diagnostic("{}: {} is \"{}\"\n", entry.location, entry.option,
                             object_store::redact_location(entry.value));
    }
    std::ostringstream message;
    const int exit_status = app.exit(error, std::cout, message);
    base::print_diagnostic("{}", redact_arguments(message.str(), arguments));
    return exit_status;
  }
}

}  // namespace spotps::cli
