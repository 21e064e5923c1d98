#include "data/byte_stream.h"

#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/hash.h"
#include "data/zstd_block_decompressor.h"

namespace spotps::data {
namespace {

// Small, because make_manifest reads only the first line of each file.
constexpr size_t kFirstReadSize = 16 << 10;
// The first line of a compressed file needs its whole first block.
constexpr size_t kMaxFirstBlockSize = 256 << 10;

// Identifies the size of inflate_state and the encoding of its Huffman tables in the loaded ISA-L.
uint64_t get_inflate_layout_hash() {
  static const uint64_t kHash = [] {
    std::array<uint8_t, 2> empty_block = {3, 0};  // With the fixed Huffman codes.
    const auto state = std::make_unique<inflate_state>();
    isal_inflate_init(state.get());
    uint8_t output = 0;
    state->next_in = empty_block.data();
    state->avail_in = empty_block.size();
    state->next_out = &output;
    state->avail_out = 1;
    isal_inflate(state.get());
    const auto hash_table = [](const auto& table) {
      return base::hash_bytes({reinterpret_cast<const char*>(&table), sizeof(table)});
    };
    return hash_table(state->lit_huff_code) + hash_table(state->dist_huff_code) + sizeof(*state);
  }();
  return kHash;
}

class GzipDecompressor final : public Decompressor {
 public:
  GzipDecompressor() { start_member(); }

  const char* decompress(std::string_view& input, std::span<char>& output) override {
    if (is_at_frame_end) {
      // As in gzip, zero padding may follow a member.
      input.remove_prefix(std::min(input.find_first_not_of('\0'), input.size()));
      if (input.empty()) return nullptr;
      start_member();
    }
    state_.next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(input.data()));
    state_.avail_in = input.size();
    state_.next_out = reinterpret_cast<uint8_t*>(output.data());
    state_.avail_out = output.size();
    // isal_inflate could parse the header, but keeps no isal_gzip_header between calls.
    const int code = has_header_ ? isal_inflate(&state_) : isal_read_gzip_header(&state_, &header_);
    has_header_ |= code == ISAL_DECOMP_OK;
    input.remove_prefix(input.size() - state_.avail_in);
    output = output.last(state_.avail_out);
    is_at_frame_end = state_.block_state == ISAL_BLOCK_FINISH;
    if (code == ISAL_DECOMP_OK || code == ISAL_END_INPUT) return nullptr;
    if (!has_header_) return "invalid gzip header";
    return code == ISAL_INCORRECT_CHECKSUM ? "incorrect checksum" : "invalid deflate stream";
  }

  // A stream stops only after some output or at its end, so never inside a gzip header.
  void save_state(pb::ByteStreamState& state) override {
    const auto copy = std::make_unique<inflate_state>(state_);
    copy->next_in = copy->next_out = nullptr;
    const size_t size = offsetof(inflate_state, tmp_out_buffer) + state_.tmp_out_valid;
    std::string& frame = *state.mutable_inflate_state();
    frame.resize(ZSTD_compressBound(size));
    const size_t frame_size = ZSTD_compress(frame.data(), frame.size(), copy.get(), size, 1);
    SPOTPS_CHECK(has_header_ && !ZSTD_isError(frame_size));
    frame.resize(frame_size);
    state.set_compression(pb::ByteStreamState::GZIP);
    state.set_inflate_layout_hash(get_inflate_layout_hash());
  }

  // Returns whether frame is a valid ByteStreamState.inflate_state.
  bool restore_state(std::string_view frame) {
    const size_t size = ZSTD_decompress(&state_, sizeof(state_), frame.data(), frame.size());
    has_header_ = true;
    is_at_frame_end = state_.block_state == ISAL_BLOCK_FINISH;
    return size == offsetof(inflate_state, tmp_out_buffer) + state_.tmp_out_valid;
  }

 private:
  void start_member() {
    isal_inflate_init(&state_);
    state_.crc_flag = ISAL_GZIP_NO_HDR_VER;
    header_ = {};
    has_header_ = false;
  }

  inflate_state state_{};
  isal_gzip_header header_{};
  bool has_header_ = false;
};

class ZstdDecompressor final : public Decompressor {
 public:
  // A window of 2^31 bytes admits files from `zstd --long=31`; only such files allocate it.
  ZstdDecompressor() { ZSTD_DCtx_setParameter(context_, ZSTD_d_windowLogMax, 31); }
  ~ZstdDecompressor() override { ZSTD_freeDCtx(context_); }

  const char* decompress(std::string_view& input, std::span<char>& output) override {
    if (is_at_frame_end && input.empty()) return nullptr;
    if (is_at_frame_end) frame_input_size_ = frame_output_size_ = 0;
    ZSTD_inBuffer source = {input.data(), input.size(), 0};
    ZSTD_outBuffer target = {output.data(), output.size(), 0};
    const size_t code = ZSTD_decompressStream(context_, &target, &source);
    if (ZSTD_isError(code)) return ZSTD_getErrorName(code);
    input.remove_prefix(source.pos);
    output = output.subspan(target.pos);
    frame_input_size_ += source.pos;
    frame_output_size_ += target.pos;
    is_at_frame_end = code == 0;
    return nullptr;
  }

  // Decompression resumes at the frame's start.
  void save_state(pb::ByteStreamState& state) override {
    state.set_compression(pb::ByteStreamState::ZSTD);
    state.set_stored_offset(state.stored_offset() - frame_input_size_);
    state.set_skipped_byte_count(frame_output_size_);
  }

 private:
  ZSTD_DCtx* context_ = ZSTD_createDCtx();
  uint64_t frame_input_size_ = 0;
  uint64_t frame_output_size_ = 0;
};

// Only a file that is long enough for a copy is worth seek points of a window's size.
std::unique_ptr<Decompressor> make_zstd_decompressor(const pb::InputFile& file) {
  if (file.has_seekable_copy()) return make_zstd_block_decompressor();
  return std::make_unique<ZstdDecompressor>();
}

std::unique_ptr<Decompressor> select_decompressor(const pb::InputFile& file,
                                                  std::string_view prefix) {
  if (prefix.starts_with("\x1f\x8b")) return std::make_unique<GzipDecompressor>();
  // A skippable frame, with which pzstd starts its output, has one of 16 magic numbers.
  const bool is_skippable_frame =
      prefix.size() >= 4 && (prefix[0] & 0xf0) == 0x50 && prefix.substr(1, 3) == "\x2a\x4d\x18";
  if (prefix.starts_with("\x28\xb5\x2f\xfd") || is_skippable_frame) {
    return make_zstd_decompressor(file);
  }
  return nullptr;
}

}  // namespace

ByteStream::ByteStream(const pb::InputFile& file, object_store::ByteSource& source)
    : file_(file), source_(source) {}

ByteStream::~ByteStream() = default;

Result<std::unique_ptr<ByteStream>> ByteStream::open(const pb::InputFile& file,
                                                     object_store::ByteSource& source) {
  std::unique_ptr<ByteStream> stream(new ByteStream(file, source));
  RETURN_IF_ERROR(stream->refill_input());
  stream->decompressor_ = select_decompressor(file, stream->input_);
  if (stream->is_compressed()) source.prefetch_ranges({{0, kMaxFirstBlockSize}});
  return stream;
}

bool ByteStream::can_resume(const pb::ByteStreamState& state) {
  return state.compression() != pb::ByteStreamState::GZIP ||
         state.inflate_layout_hash() == get_inflate_layout_hash();
}

Result<std::unique_ptr<ByteStream>> ByteStream::resume(const pb::InputFile& file,
                                                       object_store::ByteSource& source,
                                                       const pb::ByteStreamState& state) {
  std::unique_ptr<ByteStream> stream(new ByteStream(file, source));
  stream->next_offset_ = state.stored_offset();
  uint64_t rest = state.skipped_byte_count();
  bool is_valid = state.stored_offset() <= file.byte_count();
  if (state.compression() == pb::ByteStreamState::GZIP) {
    auto decompressor = std::make_unique<GzipDecompressor>();
    is_valid &= decompressor->restore_state(state.inflate_state());
    stream->decompressor_ = std::move(decompressor);
  } else if (state.compression() == pb::ByteStreamState::ZSTD) {
    stream->decompressor_ = state.has_zstd_frame() ? resume_zstd_frame(state.zstd_frame())
                                                   : make_zstd_decompressor(file);
    is_valid &= stream->decompressor_ != nullptr;
  }
  std::string text;
  for (; is_valid && rest > 0; rest -= text.size()) {
    text.clear();
    RETURN_IF_ERROR(stream->append_to(text, std::min(rest, kMaxFirstBlockSize)).status());
    is_valid = !text.empty();
  }
  if (is_valid) return stream;
  return make_error(ErrorCode::kIoError, "the seek point at byte {} of {} is invalid",
                    state.stored_offset(), object_store::redact_location(file.location()));
}

pb::ByteStreamState ByteStream::save_state() {
  pb::ByteStreamState state;
  state.set_stored_offset(get_stored_offset());
  if (decompressor_) decompressor_->save_state(state);
  return state;
}

Result<size_t> ByteStream::append_to(std::string& output, size_t byte_count) {
  output.resize(output.size() + byte_count);
  std::span<char> remaining = std::span(output).last(byte_count);
  while (!remaining.empty()) {
    if (input_.empty()) RETURN_IF_ERROR(refill_input());
    const bool is_input_exhausted = input_.empty();
    const size_t previous_size = remaining.size();
    RETURN_IF_ERROR(produce_output(remaining));
    if (!is_input_exhausted || remaining.size() < previous_size) continue;
    if (is_compressed() && !decompressor_->is_at_frame_end) {
      return make_error(ErrorCode::kDataLoss,
                        "{} is truncated: the compressed stream is incomplete after {} bytes",
                        object_store::redact_location(file_.location()), file_.byte_count());
    }
    break;
  }
  output.resize(output.size() - remaining.size());
  return byte_count - remaining.size();
}

Status ByteStream::refill_input() {
  const size_t read_size =
      std::clamp<uint64_t>(next_offset_, kFirstReadSize, source_.get_preferred_read_size());
  input_buffer_.resize(std::min<uint64_t>(read_size, file_.byte_count() - next_offset_));
  if (!input_buffer_.empty()) RETURN_IF_ERROR(source_.read_at(next_offset_, input_buffer_));
  next_offset_ += input_buffer_.size();
  input_ = input_buffer_;
  return {};
}

Status ByteStream::produce_output(std::span<char>& output) {
  if (!is_compressed()) {
    const size_t count = input_.copy(output.data(), output.size());
    input_.remove_prefix(count);
    output = output.subspan(count);
  } else if (const char* message = decompressor_->decompress(input_, output)) {
    return make_error(ErrorCode::kDataLoss, "{} has corrupt compressed data near byte {}: {}",
                      object_store::redact_location(file_.location()), next_offset_ - input_.size(),
                      message);
  }
  return {};
}

}  // namespace spotps::data
