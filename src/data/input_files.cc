#include "data/input_files.h"

namespace spotps::data {

Result<std::vector<pb::InputFile>> list_input_files(const std::string& location) {
  ASSIGN_OR_RETURN(std::vector<object_store::FileInfo> listed_files,
                   object_store::list_files(location));
  std::vector<pb::InputFile> files;
  files.reserve(listed_files.size());
  for (object_store::FileInfo& listed_file : listed_files) {
    pb::InputFile& file = files.emplace_back();
    file.set_location(std::move(listed_file.location));
    file.set_byte_count(listed_file.byte_count);
    file.set_version(std::move(listed_file.version));
  }
  return files;
}

Result<std::unique_ptr<object_store::ByteSource>> open_input_file(const pb::InputFile& file) {
  return object_store::open_byte_source({file.location(), file.byte_count(), file.version()});
}

}  // namespace spotps::data
