#pragma once

#include <functional>
#include <string>

#include "data/manifest.h"
#include "data/parallel_scan.h"
#include "data/text/text_header.h"
#include "data/version_dependence.h"
#include "object_store/retry_policy.h"

namespace spotps::data {

// May change the schema that a file stores, once its rows are written.
using SchemaFinisher = std::function<Status(const FieldChecksums&, pb::InputSchema&)>;

// Writes all rows of the input to one file of the binary format. With keeps_bad_rows, the malformed
// ones stay in it as counts.
Result<RowCounts> convert_input(const pb::Manifest& manifest, const std::string& output_path,
                                const SchemaFinisher& finish_schema = nullptr,
                                bool keeps_bad_rows = false);

// Returns the threads for each of file_count text streams that are converted together.
int count_conversion_threads(size_t file_count);

// Writes all rows of a text file that must be read sequentially to a binary file at location. Bad
// rows stay as counts. options.schema must be resolved. The footer stores copy_name.
Status convert_text_stream(const pb::InputFile& file, object_store::ByteSource& source,
                           const TextHeader& header, const InputOptions& options, int thread_count,
                           const std::string& location, const std::string& copy_name = {},
                           const object_store::RetryPolicy& retry = {});

// Converts a text file that must be read sequentially, and returns the binary file. Its name in
// scratch_directory is a hash of all that determines its contents, so an existing file is reused.
// Bad rows stay in it as counts. options.schema must be resolved.
Result<pb::InputFile> convert_unsplittable_file(const pb::InputFile& file, const TextHeader& header,
                                                const InputOptions& options,
                                                const std::string& scratch_directory,
                                                int thread_count);

}  // namespace spotps::data
