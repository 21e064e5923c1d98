#pragma once

#include <parquet/metadata.h>
#include <parquet/page_index.h>

#include <memory>

#include "arrow_module/source_file.h"

namespace spotps::arrow_module {

// page_index may be null. file and metadata must outlive the chunk. Throws on corrupt metadata.
std::unique_ptr<data::ColumnChunk> make_column_chunk(SourceFile& file,
                                                     const parquet::FileMetaData& metadata,
                                                     int group_index, int column_index,
                                                     const parquet::OffsetIndex* page_index);

}  // namespace spotps::arrow_module
