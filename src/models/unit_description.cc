#include "models/unit_description.h"

#include <algorithm>

#include "data/input_files.h"
#include "input/unit_layout.h"
#include "models/workload.h"
#include "object_store/byte_source.h"

namespace spotps::models {

std::string describe_unit_input(const pb::JobSpec& spec, protocol::UnitId unit) {
  pb::Workload packed;
  if (!packed.ParseFromString(spec.workload()) || !packed.packed().directory().empty()) return "";
  const Result<pb::Workload> workload = parse_workload(spec.workload());
  if (!workload.ok() || workload->manifest().files().empty() || unit.clock < 0) return "";
  const pb::Manifest& manifest = workload->manifest();
  const input::UnitLocator locator(workload->layout(), manifest.position_count());
  const uint64_t number = unit.clock * spec.partition_count() + unit.partition;
  if (number >= locator.get_unit_count()) return "";
  std::vector<data::PositionRange> ranges = locator.list_ranges({number, number + 1});
  std::ranges::sort(ranges, {}, &data::PositionRange::begin);
  if (ranges.empty()) return "";
  const auto& files = manifest.files();
  const auto file =
      std::ranges::upper_bound(files, ranges.front().begin, {}, &pb::InputFile::end_position);
  if (file == files.end()) return "";
  std::string text = object_store::redact_location(file->location());
  if (data::is_text_file(*file) && !file->is_compressed()) {
    const uint64_t file_position = file == files.begin() ? 0 : std::prev(file)->end_position();
    text +=
        fmt::format(" from byte {}", file->data_offset() + ranges.front().begin - file_position);
  }
  if (ranges.size() > 1 || ranges.front().end > file->end_position()) {
    text += ", and further blocks or files";
  }
  return text;
}

}  // namespace spotps::models
