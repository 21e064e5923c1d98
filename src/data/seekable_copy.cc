#include "data/seekable_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "data/binary/binary_format.h"
#include "data/binary/binary_reader.h"
#include "data/conversion.h"
#include "data/input_files.h"
#include "data/text/compressed_reader.h"
#include "object_store/directory.h"

namespace spotps::data {
namespace {

// One worker downloads this many bytes, or decodes this many rows and features, in about 3 s.
constexpr uint64_t kMaxStreamedByteCount = 256 << 20;
constexpr double kMaxStreamedEntryCount = 1 << 27;
// On a link of any speed, a reread then takes a small part of the job's time.
constexpr uint64_t kMinStreamedFileCount = 64;
// The read-ahead of one conversion.
constexpr uint64_t kBufferCapacity = 64 << 20;

}  // namespace

std::vector<int> list_files_to_copy(const pb::Manifest& manifest, bool is_shuffled) {
  uint64_t total_byte_count = 0;
  for (const pb::InputFile& file : manifest.files()) total_byte_count += file.byte_count();
  // A shuffled unit has rows of many files, which together exceed the limits.
  const uint64_t max_byte_count = is_shuffled
                                      ? kMaxCountedFileSize
                                      : std::clamp(total_byte_count / kMinStreamedFileCount,
                                                   kMaxCountedFileSize, kMaxStreamedByteCount);
  const double max_row_count = kMaxStreamedEntryCount / (manifest.mean_feature_count() + 1);
  std::vector<int> indexes;
  for (int index = 0; index < manifest.files_size(); ++index) {
    const pb::InputFile& file = manifest.files(index);
    if (file.is_compressed() && (file.byte_count() > max_byte_count ||
                                 static_cast<double>(file.estimated_row_count()) > max_row_count)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// A renewed signature in the file's URL does not change the name.
std::string make_seekable_copy_name(const pb::Manifest& manifest, int file_index) {
  const pb::InputFile& file = manifest.files(file_index);
  const std::string identity =
      fmt::format("{} {} {} {} {} {} {} {} {} {}", kBinaryVersion,
                  object_store::redact_location(file.location()), file.byte_count(), file.version(),
                  file.url_content_hash(), file.data_offset(), file.has_multiline_rows(),
                  static_cast<int>(manifest.label_type()), manifest.schema().SerializeAsString(),
                  manifest.layouts(file.layout_index()).SerializeAsString());
  return fmt::format("seekable-{:016x}.spotps", base::hash_bytes(identity));
}

Result<pb::InputFile> find_seekable_copy(const pb::InputFile& file, const std::string& location) {
  ASSIGN_OR_RETURN(std::vector<pb::InputFile> files, list_input_files(location));
  if (files.size() != 1) return make_error(ErrorCode::kNotFound, "{} is not a file", location);
  pb::InputFile copy = std::move(files.front());
  copy.clear_unlisted_table_root();
  ASSIGN_OR_RETURN(const auto source, open_input_file(copy));
  ASSIGN_OR_RETURN(const pb::BinaryFooter footer, read_binary_footer(copy, *source));
  const std::string source_location = object_store::redact_location(file.location());
  if (footer.source_location() != source_location) {
    return make_error(ErrorCode::kDataLoss, "{} is a copy of \"{}\"; expected {}", location,
                      footer.source_location(), source_location);
  }
  // Release 0.5.0 stored no name, so only the job's record can vouch for its copies.
  const bool has_name = !footer.copy_name().empty();
  if (has_name ? !location.ends_with(footer.copy_name())
               : file.seekable_copy().location().empty()) {
    return make_error(ErrorCode::kDataLoss, "{} was written with the name \"{}\"", location,
                      footer.copy_name());
  }
  copy.set_format(pb::FORMAT_BINARY);
  copy.set_end_position(get_end_row(footer.pages()));
  return copy;
}

Status write_seekable_copies(const pb::Manifest& manifest, const std::vector<int>& file_indexes,
                             const std::string& directory, const std::stop_token& stop_token) {
  const InputOptions options = {.schema = manifest.schema(),
                                .label_type = manifest.label_type(),
                                .max_bad_row_count = manifest.max_bad_row_count()};
  return base::run_parallel_tasks(
      file_indexes.size(), base::get_cpu_count(), [&](uint64_t task_index) -> Status {
        const int file_index = file_indexes[task_index];
        const auto buffer =
            std::make_shared<object_store::ReadBuffer>(kBufferCapacity, std::nullopt);
        const std::stop_callback cancel_reads(stop_token, [&] { buffer->cancel_reads(); });
        ASSIGN_OR_RETURN(auto source, open_input_file(manifest.files(file_index), buffer.get()));
        ASSIGN_OR_RETURN(const std::optional<OpenFile> file,
                         inspect_manifest_file(manifest, file_index, std::move(source)));
        if (!file || !file->entry.is_compressed()) return {};
        const std::string name = make_seekable_copy_name(manifest, file_index);
        RETURN_IF_ERROR(convert_text_stream(file->entry, *file->source, file->get_text_header(),
                                            options, count_conversion_threads(file_indexes.size()),
                                            object_store::join_location(directory, name), name,
                                            {.stop_token = stop_token}));
        spdlog::info("converted {}", file->get_redacted_location());
        return {};
      });
}

}  // namespace spotps::data
