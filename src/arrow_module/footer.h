#pragma once

#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <map>
#include <string>
#include <vector>

#include "arrow_module/source_file.h"

namespace spotps::arrow_module {

struct Footer {
  std::shared_ptr<parquet::FileMetaData> metadata;
  // The logical types that are newer than Arrow 17, which would refuse the file. metadata lacks
  // them.
  std::map<const parquet::schema::Node*, std::string> new_type_names;
  // By column index: whether the statistics of every row group count only nulls.
  std::vector<bool> has_only_nulls;
};

// Throws on corrupt input.
Footer read_footer(SourceFile& file);

}  // namespace spotps::arrow_module
