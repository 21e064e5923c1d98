#include "object_store/table_formats.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "object_store/directory.h"
#include "object_store/file_patterns.h"

namespace spotps::object_store {
namespace {

constexpr const char* kDeltaLogDirectory = "_delta_log/";
constexpr const char* kSparkLogDirectory = "_spark_metadata/";
constexpr const char* kIcebergHintName = "version-hint.text";

using FileNames = std::map<std::string, std::set<std::string>>;  // By directory.

Status make_table_error(const std::string& directory, std::string_view format,
                        std::string_view marker, std::string_view listing_method) {
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} is {} table (it has {}), whose files include deleted and overwritten rows. "
      "Write its rows to a plain Parquet directory, or pass each of its current files "
      "by name: {}",
      directory, format, marker, listing_method);
}

Status make_hudi_error(const std::string& directory, std::string_view marker) {
  return make_table_error(directory, "a Hudi", marker,
                          "the distinct values of _hoodie_file_name, if it is copy-on-write");
}

// Manifests can precede the table's metadata files in a listing.
bool is_iceberg_metadata(const std::string& name) {
  return name == kIcebergHintName || name.find(".metadata.json") != std::string::npos ||
         (name.ends_with(".avro") && (name.starts_with("snap-") || name.ends_with("-m0.avro")));
}

Status check_is_not_table_root(const std::string& directory, MarkerLookup& markers) {
  ASSIGN_OR_RETURN(const bool is_delta,
                   markers.has_directory(directory + kDeltaLogDirectory,
                                         {"00000000000000000000.json", "_last_checkpoint"}));
  if (is_delta) {
    return make_table_error(directory, "a Delta Lake", kDeltaLogDirectory,
                            "DeltaTable(path).file_uris(), if it has no deletion vectors");
  }
  ASSIGN_OR_RETURN(const bool is_hudi,
                   markers.has_directory(directory + ".hoodie/", {"hoodie.properties"}));
  return is_hudi ? make_hudi_error(directory, ".hoodie/") : Status();
}

// Needs no access to the table's root.
Status check_is_not_hudi_partition(const std::string& directory, MarkerLookup& markers) {
  ASSIGN_OR_RETURN(const auto names,
                   markers.list_names(directory, ".hoodie_partition_metadata", {}));
  return names.empty() ? Status() : make_hudi_error(directory, names.front());
}

Status check_is_not_iceberg_root(const std::string& directory, MarkerLookup& markers) {
  ASSIGN_OR_RETURN(const auto names, markers.list_names(directory + "metadata/", "",
                                                        {"v1.metadata.json", kIcebergHintName}));
  const auto name = std::ranges::find_if(names, is_iceberg_metadata);
  if (name == names.end()) return {};
  return make_table_error(directory, "an Iceberg", "metadata/" + *name,
                          "SELECT file_path FROM table.files, if it has no delete files");
}

// Returns the names of the files that the log of Spark's streaming file sink has committed. Batch N
// has the file N, or N.compact, which includes all earlier batches. Each lists JSON lines.
Result<std::set<std::string>> read_spark_log(const std::string& log_directory,
                                             const std::vector<std::string>& names) {
  std::map<uint64_t, std::string, std::greater<>> names_by_batch;
  for (const std::string& name : names) {
    if (uint64_t batch = 0; absl::SimpleAtoi(absl::StripSuffix(name, ".compact"), &batch))
      names_by_batch[batch] = name;
  }
  ASSIGN_OR_RETURN(const auto files, open_directory(log_directory));
  std::set<std::string> committed_names;
  for (const auto& [batch, name] : names_by_batch) {
    ASSIGN_OR_RETURN(const std::string text, files->read_file(name));
    for (const absl::string_view line : absl::StrSplit(text, '\n')) {
      const auto entry = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
      const auto path = entry.find("path");
      if (path == entry.end() || !path->is_string()) continue;
      const auto& uri = path->get_ref<const std::string&>();
      committed_names.insert(uri.substr(uri.rfind('/') + 1));
    }
    if (name.ends_with(".compact")) break;
  }
  return committed_names;
}

// A log that may not be listed shows only batch 0, so the later batches are looked up by name.
Result<std::vector<std::string>> list_spark_log(const std::string& log_directory,
                                                MarkerLookup& markers) {
  ASSIGN_OR_RETURN(auto names, markers.list_names(log_directory, "", {"0"}));
  if (names != std::vector<std::string>{"0"}) return names;
  for (uint64_t batch = 1;; ++batch) {
    const std::string name = std::to_string(batch);
    ASSIGN_OR_RETURN(const auto batch_names,
                     markers.list_names(log_directory, name, {name, name + ".compact"}));
    if (batch_names.empty()) return names;
    names.insert(names.end(), batch_names.begin(), batch_names.end());
  }
}

// A failed micro-batch leaves its files, and its repetition writes their rows under new names.
Status check_spark_commits(const std::string& root, const FileNames& names_by_directory,
                           MarkerLookup& markers) {
  const std::string log_directory = root + kSparkLogDirectory;
  ASSIGN_OR_RETURN(const auto log_names, list_spark_log(log_directory, markers));
  if (log_names.empty()) return {};
  ASSIGN_OR_RETURN(const auto committed_names, read_spark_log(log_directory, log_names));
  for (auto entry = names_by_directory.lower_bound(root);
       entry != names_by_directory.end() && entry->first.starts_with(root); ++entry) {
    for (const std::string& name : entry->second) {
      // Spark writes only files with this prefix.
      if (!name.starts_with("part-") || committed_names.contains(name)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is the output of a Spark stream whose {} has not committed {}{}, so "
                        "its rows may be duplicates. Remove the files of failed batches, or pass "
                        "each committed file by name: DataFrame.inputFiles()",
                        root, kSparkLogDirectory, entry->first, name);
    }
  }
  return {};
}

Status check_ancestors(std::string directory, const FileNames& names_by_directory,
                       MarkerLookup& markers, std::set<std::string>& checked_directories) {
  while (checked_directories.insert(directory).second) {
    RETURN_IF_ERROR(check_is_not_table_root(directory, markers));
    RETURN_IF_ERROR(check_spark_commits(directory, names_by_directory, markers));
    directory.pop_back();
    const std::string name = directory.substr(directory.rfind('/') + 1);
    directory.resize(directory.size() - name.size());
    const bool is_partition = name.find('=') != std::string::npos;
    if (directory.empty() || directory == "s3://" || (is_hidden_name(name) && !is_partition)) break;
    if (name == "data" || name == "metadata") {
      RETURN_IF_ERROR(check_is_not_iceberg_root(directory, markers));
    }
  }
  return {};
}

// Returns N for part-00000-tid-N-..., and otherwise "".
std::string get_transaction_id(const std::string& file_name) {
  constexpr std::string_view kLabel = "-tid-";
  const size_t label_index = file_name.find(kLabel);
  if (label_index == std::string::npos) return "";
  const size_t id_index = label_index + kLabel.size();
  return file_name.substr(id_index, file_name.find('-', id_index) - id_index);
}

Status make_databricks_error(const std::string& directory, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is a Databricks directory in which {}. Wait for its writer and run VACUUM "
                    "on it, or pass each of its current files by name: DataFrame.inputFiles()",
                    directory, problem);
}

Status check_files_are_not_removed(const std::string& directory, const std::string& commit_name,
                                   const std::set<std::string>& file_names) {
  ASSIGN_OR_RETURN(const auto files, open_directory(directory));
  ASSIGN_OR_RETURN(const std::string text, files->read_file(commit_name));
  const auto commit = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  const auto removed_names = commit.find("removed");
  if (removed_names == commit.end()) return {};
  for (const nlohmann::json& name : *removed_names) {
    if (!name.is_string() || !file_names.contains(name.get<std::string>())) continue;
    return make_databricks_error(
        directory, fmt::format("{} has removed {}", commit_name, name.get<std::string>()));
  }
  return {};
}

// Transaction N writes _started_N, its files, and then _committed_N, which lists those it replaces.
Status check_databricks_commits(const std::string& directory,
                                const std::set<std::string>& file_names, MarkerLookup& markers) {
  const std::string started_prefix = "_started_";
  const std::string committed_prefix = "_committed_";
  ASSIGN_OR_RETURN(const auto names, markers.list_names(directory, "_", {}));
  const std::set<std::string> marker_names(names.begin(), names.end());
  std::set<std::string> transaction_ids;
  for (const std::string& name : file_names) transaction_ids.insert(get_transaction_id(name));
  for (const std::string& name : marker_names) {
    const std::string id = name.substr(name.rfind('_') + 1);
    if (name.starts_with(started_prefix) && !marker_names.contains(committed_prefix + id) &&
        (transaction_ids.contains(id) || transaction_ids.contains(""))) {
      return make_databricks_error(
          directory, fmt::format("a write is uncommitted ({} has no _committed_{})", name, id));
    }
    if (name.starts_with(committed_prefix) && transaction_ids != std::set{id}) {
      RETURN_IF_ERROR(check_files_are_not_removed(directory, name, file_names));
    }
  }
  return {};
}

}  // namespace

std::string find_hidden_table_root(const std::string& location,
                                   absl::FunctionRef<bool(const std::string&)> is_denied) {
  size_t end = location.rfind('/');
  while (end > 0 && location.find('=', location.rfind('/', end - 1)) < end) {
    end = location.rfind('/', end - 1);
  }
  std::string root = location.substr(0, end + 1);
  if (is_denied(root + kDeltaLogDirectory)) return root;
  for (end = 0; (end = location.find("/data/", end + 1)) != std::string::npos;) {
    root = location.substr(0, end + 1);
    if (is_denied(root + "metadata/")) return root;
  }
  return "";
}

Status check_files_are_not_in_tables(const std::vector<std::string>& locations,
                                     MarkerLookup& markers) {
  FileNames names_by_directory;
  for (const std::string& location : locations) {
    const size_t name_index = location.rfind('/') + 1;
    names_by_directory[location.substr(0, name_index)].insert(location.substr(name_index));
  }
  std::set<std::string> checked_directories;
  for (const auto& [directory, file_names] : names_by_directory) {
    RETURN_IF_ERROR(check_ancestors(directory, names_by_directory, markers, checked_directories));
    RETURN_IF_ERROR(check_is_not_hudi_partition(directory, markers));
    RETURN_IF_ERROR(check_databricks_commits(directory, file_names, markers));
  }
  return {};
}

}  // namespace spotps::object_store
