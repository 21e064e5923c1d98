#pragma once

#include <cstdint>

#include "data/features/type_inference.h"
#include "data/text/text_header.h"

// Both functions read about sample_size bytes of a Criteo or CSV file: from across it, or from its
// start if it is compressed.
namespace spotps::data {

// Whether a quoted cell may continue on the next line. An uncompressed file must show such a cell;
// a compressed file, which is read sequentially anyway, must only lack stray quotes.
Result<bool> detect_multiline_rows(const pb::InputFile& file, const TextHeader& header,
                                   const pb::InputSchema& schema, uint64_t sample_size);

Result<TableSample> sample_text_cells(const pb::InputFile& file, const TextHeader& header,
                                      const pb::InputSchema& schema, uint64_t sample_size);

}  // namespace spotps::data
