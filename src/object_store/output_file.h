#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/errors.h"

namespace spotps::object_store {

// A sequentially written file that appears at its path only when it is complete. Standard output
// ("-"), symbolic links, devices and pipes are written directly.
class OutputFile {
 public:
  // Creates missing parent directories.
  static Result<std::unique_ptr<OutputFile>> create(const std::string& path);

  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  // Removes the temporary file unless commit has succeeded.
  ~OutputFile();

  Status append(std::string_view bytes);

  // Calls fdatasync and renames the file to its path.
  Status commit();

 private:
  explicit OutputFile(std::string path) : path_(std::move(path)) {}

  int descriptor_ = -1;
  bool is_unnamed_ = false;
  std::string path_;
  std::string temporary_path_;  // Empty if path_ is written directly.
};

}  // namespace spotps::object_store
