#pragma once

#include <memory>
#include <span>
#include <string>

#include "data/binary/binary_format.pb.h"
#include "data/binary/block_codec.h"
#include "object_store/directory.h"
#include "object_store/output_file.h"

namespace spotps::data {

// Writes a file of the binary format. The file appears only when finish succeeds.
class BinaryWriter {
 public:
  // location is a path, or an s3:// URL, to which retry applies.
  static Result<BinaryWriter> create(const std::string& location, const pb::InputSchema& schema,
                                     const std::string& source_location,
                                     const object_store::RetryPolicy& retry = {});

  Status append_blocks(std::span<const EncodedBlock> blocks);

  // The schema that finish stores.
  pb::InputSchema& get_schema() { return *footer_.mutable_schema(); }

  void set_copy_name(const std::string& name) { footer_.set_copy_name(name); }

  Status finish();

 private:
  BinaryWriter() = default;

  Status append_bytes(std::string_view bytes);
  Status append_record(std::string_view record, pb::BinaryIndex& index);
  Status finish_page();

  // Either the first or the other two are set.
  std::unique_ptr<object_store::OutputFile> file_;
  std::unique_ptr<object_store::Directory> bucket_directory_;
  std::unique_ptr<object_store::FileWriter> upload_;
  pb::BinaryFooter footer_;
  pb::BinaryIndex page_;
  uint64_t offset_ = 0;
  uint64_t row_count_ = 0;
};

}  // namespace spotps::data
