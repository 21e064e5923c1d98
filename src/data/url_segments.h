#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "data/manifest.pb.h"
#include "object_store/byte_source.h"

// No request can tell that a remote file without a version has changed, so its readers verify the
// bytes against InputFile::url_segment_hashes.
namespace spotps::data {

// Sets url_segment_bytes, and a zero hash for each segment, in those of files that lack a version.
void plan_url_segments(std::span<pb::InputFile* const> files);

// As plan_url_segments for one file, whatever its version.
void plan_file_segments(uint64_t min_segment_bytes, pb::InputFile& file);

// Returns the hashes of the blocks of bytes, which is at offset in its file. Both ends of bytes are
// multiples of 1 MiB or the end of the file.
std::vector<uint64_t> hash_url_blocks(uint64_t offset, std::string_view bytes);

// Adds a result of hash_url_blocks to the hashes of file's segments, if it has any.
void add_url_block_hashes(uint64_t offset, std::span<const uint64_t> hashes, pb::InputFile& file);

// Returns a source whose reads fail with kFailedPrecondition unless they have the hashed bytes. The
// first read in a segment fetches all of it. Returns source itself if file has no segment hashes.
std::unique_ptr<object_store::ByteSource> make_verifying_source(
    const pb::InputFile& file, std::unique_ptr<object_store::ByteSource> source);

}  // namespace spotps::data
