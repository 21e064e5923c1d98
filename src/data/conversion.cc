#include "data/conversion.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <filesystem>
#include <limits>
#include <mutex>

#include "base/hash.h"
#include "data/binary/binary_format.h"
#include "data/binary/binary_writer.h"
#include "data/text/chunk_stream.h"

namespace spotps::data {
namespace {

// Reads chunks one at a time, parses and encodes them in parallel, and writes them in order.
class StreamConverter {
 public:
  StreamConverter(const pb::InputFile& file, const TextHeader& header, const InputOptions& options,
                  BinaryWriter& writer)
      : file_(file),
        header_(header),
        options_(options),
        delimiter_(make_row_delimiter(options.schema, header)),
        writer_(writer),
        bad_row_budget_(options.max_bad_row_count) {}

  Status convert_rows(object_store::ByteSource& source, int thread_count) {
    source.prefetch_ranges({{0, file_.byte_count()}});
    ASSIGN_OR_RETURN(stream_, ChunkStream::open(file_, source, header_.data_offset, delimiter_));
    const Status status = base::run_ordered_tasks(
        std::numeric_limits<uint64_t>::max(), thread_count,
        [&](uint64_t chunk_index, int) { return convert_chunk(chunk_index); });
    return is_complete_ ? Status() : status;
  }

 private:
  Result<TextChunk> read_chunk(uint64_t chunk_index) {
    std::unique_lock lock(mutex_);
    chunk_read_.wait(lock, [&] { return read_count_ == chunk_index; });
    Result<TextChunk> chunk = is_stream_ended_ ? TextChunk() : stream_->read_chunk();
    is_stream_ended_ = !chunk.ok() || chunk->get_text().empty();
    ++read_count_;
    chunk_read_.notify_all();
    return chunk;
  }

  Status decode_chunk(const TextChunk& chunk, uint64_t& bad_row_budget, BatchCallback callback) {
    const auto locate_row = [&](size_t index) {
      return chunk.locate_row(object_store::redact_location(file_.location()), index);
    };
    TextDecoder decoder(options_.schema, header_.layout, options_.label_type, delimiter_,
                        {.includes_fields = true});
    return decoder.decode_rows(chunk.get_text(), bad_row_budget, locate_row, callback);
  }

  Result<base::Completion> convert_chunk(uint64_t chunk_index) {
    ASSIGN_OR_RETURN(TextChunk chunk, read_chunk(chunk_index));
    if (chunk.get_text().empty()) {
      // The number of chunks is unknown, so the task after the last one stops the others.
      return base::Completion([this] {
        is_complete_ = true;
        return Status(ErrorCode::kAborted, "the stream has ended");
      });
    }
    BlockEncoder encoder(/*keeps_bad_rows=*/true);
    uint64_t budget = options_.max_bad_row_count;
    RETURN_IF_ERROR(decode_chunk(chunk, budget, [&](const ExampleBatch& batch) {
      encoder.add_batch(batch);
      return Status();
    }));
    const uint64_t bad_row_count = options_.max_bad_row_count - budget;
    return base::Completion([this, bad_row_count, chunk = std::move(chunk),
                             blocks = encoder.take_blocks()] {
      if (bad_row_count > bad_row_budget_) {  // Decoding again names the offending row.
        return decode_chunk(chunk, bad_row_budget_, [](const ExampleBatch&) { return Status(); });
      }
      bad_row_budget_ -= bad_row_count;
      return writer_.append_blocks(blocks);
    });
  }

  const pb::InputFile& file_;
  const TextHeader& header_;
  const InputOptions& options_;
  RowDelimiter delimiter_;
  BinaryWriter& writer_;
  uint64_t bad_row_budget_;
  bool is_complete_ = false;  // All rows are written.

  std::mutex mutex_;
  std::condition_variable chunk_read_;
  std::unique_ptr<ChunkStream> stream_;
  uint64_t read_count_ = 0;
  bool is_stream_ended_ = false;
};

// Rows whose labels are ignored have a single one.
pb::InputSchema make_stored_schema(pb::InputSchema schema, pb::LabelType label_type) {
  if (label_type == pb::LABEL_IGNORED) schema.clear_further_label_columns();
  return schema;
}

std::string make_converted_name(const pb::InputFile& file, const InputOptions& options) {
  const std::string identity = fmt::format(
      "{} {} {} {} {}", kBinaryVersion, static_cast<int>(options.label_type),
      options.max_bad_row_count, file.SerializeAsString(), options.schema.SerializeAsString());
  return fmt::format("{:016x}.spotps", base::hash_bytes(identity));
}

}  // namespace

Result<RowCounts> convert_input(const pb::Manifest& manifest, const std::string& output_path,
                                const SchemaFinisher& finish_schema, bool keeps_bad_rows) {
  ASSIGN_OR_RETURN(
      BinaryWriter writer,
      BinaryWriter::create(output_path,
                           make_stored_schema(manifest.schema(), manifest.label_type()), {}));
  FieldChecksums totals;
  const auto encode_chunk = [&](ChunkReader read_chunk) -> Result<base::Completion> {
    BlockEncoder encoder(keeps_bad_rows);
    FieldChecksums checksums;
    RETURN_IF_ERROR(read_chunk([&](const ExampleBatch& batch) {
      encoder.add_batch(batch);
      if (finish_schema) checksums.add_batch(batch);
      return Status();
    }));
    return base::Completion([&, checksums = std::move(checksums), blocks = encoder.take_blocks()] {
      totals.add_checksums(checksums);
      return writer.append_blocks(blocks);
    });
  };
  // The file's schema keeps the rate, which is applied when the file is read.
  pb::Manifest unweighted_manifest = manifest;
  unweighted_manifest.mutable_schema()->clear_negative_sampling_rate();
  ASSIGN_OR_RETURN(const RowCounts counts, scan_chunks(unweighted_manifest, base::get_cpu_count(),
                                                       encode_chunk, {.includes_fields = true}));
  if (finish_schema) RETURN_IF_ERROR(finish_schema(totals, writer.get_schema()));
  RETURN_IF_ERROR(writer.finish());
  return counts;
}

int count_conversion_threads(size_t file_count) {
  // Decompression is sequential within a file, and keeps about this many parsing threads busy.
  constexpr size_t kMaxThreadsPerFile = 8;
  return static_cast<int>(
      std::clamp<size_t>(base::get_cpu_count() / file_count, 2, kMaxThreadsPerFile));
}

Status convert_text_stream(const pb::InputFile& file, object_store::ByteSource& source,
                           const TextHeader& header, const InputOptions& options, int thread_count,
                           const std::string& location, const std::string& copy_name,
                           const object_store::RetryPolicy& retry) {
  ASSIGN_OR_RETURN(
      BinaryWriter writer,
      BinaryWriter::create(location, make_stored_schema(options.schema, options.label_type),
                           object_store::redact_location(file.location()), retry));
  writer.set_copy_name(copy_name);
  RETURN_IF_ERROR(
      StreamConverter(file, header, options, writer).convert_rows(source, thread_count));
  return writer.finish();
}

Result<pb::InputFile> convert_unsplittable_file(const pb::InputFile& file, const TextHeader& header,
                                                const InputOptions& options,
                                                const std::string& scratch_directory,
                                                int thread_count) {
  if (scratch_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} cannot be split by byte range, and there is no scratch directory; run "
                      "`spotps convert` on it first",
                      object_store::redact_location(file.location()));
  }
  const std::string path = scratch_directory + "/" + make_converted_name(file, options);
  std::error_code error;
  if (!std::filesystem::exists(path, error)) {
    spdlog::info("converting {} to a splittable file",
                 object_store::redact_location(file.location()));
    ASSIGN_OR_RETURN(const auto source, open_input_file(file));
    RETURN_IF_ERROR(convert_text_stream(file, *source, header, options, thread_count, path));
  }
  ASSIGN_OR_RETURN(std::vector<pb::InputFile> files, list_input_files(path));
  if (files.size() != 1) return make_error(ErrorCode::kNotFound, "{} is not a file", path);
  files.front().set_is_converted(true);
  *files.front().mutable_source() = file;
  return files.front();
}

}  // namespace spotps::data
