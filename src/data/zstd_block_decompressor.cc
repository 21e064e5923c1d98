// libzstd cannot export a decoder's state, but a synthetic frame prefix can recreate it. Replaying
// the latest compressed blocks sets the entropy tables and the repeated offsets. Raw blocks change
// neither, and then set the window. RFC 8878 defines the fields.
#include "data/zstd_block_decompressor.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <optional>

#include "base/errors.h"
#include "base/hash.h"

namespace spotps::data {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxBlockSize = 128 << 10;
constexpr size_t kBlockHeaderSize = 3;
constexpr size_t kChecksumSize = 4;
constexpr uint8_t kMinWindowDescriptor = (17 - 10) << 3;  // Holds the largest block.
constexpr uint8_t kMaxWindowDescriptor = (23 - 10) << 3;  // That of `zstd -19`.
constexpr size_t kMaxReplayedBlockCount = 16;

enum BlockType : uint8_t { kRawBlock, kRleBlock, kCompressedBlock };

// These blocks have no literals, and three matches of 16 bytes whose codes are in RLE mode. The
// first sets all repeated offsets to 65,533, and the second copies from each repeated offset.
constexpr std::string_view kOffsetSetter = "\0\x03\x54\0\x10\x0d\0\0\0\0\0\0\x01"sv;
constexpr std::string_view kOffsetProbe = "\0\x03\x54\0\x01\x0d\x08"sv;
constexpr size_t kProbeOutputSize = 48;

// Returns the little-endian value of the first 8 bytes, or of all if there are fewer.
uint64_t load_bits(std::string_view bytes) {
  uint64_t bits = 0;
  bytes.copy(reinterpret_cast<char*>(&bits), sizeof(bits));
  return bits;
}

size_t get_window_size(uint8_t descriptor) {
  return (size_t{8} + (descriptor & 7)) << (7 + (descriptor >> 3));
}

std::string make_block_header(BlockType type, size_t size) {
  const size_t header = size << 3 | type << 1;
  return {reinterpret_cast<const char*>(&header), kBlockHeaderSize};
}

std::string make_compressed_block(std::string_view contents) {
  return make_block_header(kCompressedBlock, contents.size()).append(contents);
}

// Returns a block with only the literals of block, or nullopt unless those define a Huffman table.
std::optional<std::string> extract_huffman_block(std::string_view block) {
  constexpr uint64_t kCompressedLiterals = 2;
  const std::string_view contents = block.substr(kBlockHeaderSize);
  const uint64_t header = load_bits(contents);
  if ((header & 3) != kCompressedLiterals) return std::nullopt;
  const size_t header_size = 2 + std::max<size_t>(header >> 2 & 3, 1);
  const size_t size_bit_count = 4 * header_size - 2;
  const size_t size = header >> (4 + size_bit_count) & ((1U << size_bit_count) - 1);
  return make_compressed_block(std::string(contents.substr(0, header_size + size)) + '\0');
}

// Returns the start of a frame without a checksum, after which the window is history. The replayed
// blocks copy from a window of zeros, so their output is meaningless.
std::string make_frame_prefix(uint8_t window_descriptor, std::string_view replayed_blocks,
                              std::string_view history) {
  std::string prefix("\x28\xb5\x2f\xfd\0"sv);
  prefix += static_cast<char>(window_descriptor);
  for (size_t size = 0; size < get_window_size(window_descriptor); size += kMaxBlockSize) {
    prefix += make_block_header(kRleBlock, kMaxBlockSize) + '\0';
  }
  prefix += replayed_blocks;
  for (size_t offset = 0; offset < history.size(); offset += kMaxBlockSize) {
    const std::string_view contents = history.substr(offset, kMaxBlockSize);
    prefix.append(make_block_header(kRawBlock, contents.size())).append(contents);
  }
  return prefix;
}

// Returns whether the state after blocks is independent of the state before them. The library
// refuses a block that repeats an undefined table. An inherited offset is at most 8 at the start
// of a frame, and far more after kOffsetSetter, so the two probes would copy different bytes.
bool is_self_contained(uint8_t window_descriptor, const std::string& blocks) {
  std::string noise(get_window_size(window_descriptor), '\0');
  for (size_t offset = 0; offset < noise.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = base::mix64(offset);
    std::memcpy(&noise[offset], &word, sizeof(word));
  }
  std::string last_block = make_compressed_block(kOffsetProbe);
  last_block[0] |= 1;
  std::string text(2 * noise.size() + (kMaxReplayedBlockCount + 3) * kMaxBlockSize, '\0');
  const auto probe_offsets = [&](const std::string& replayed_blocks) -> std::optional<std::string> {
    const std::string frame =
        make_frame_prefix(window_descriptor, replayed_blocks, noise) + last_block;
    const size_t size = ZSTD_decompress(text.data(), text.size(), frame.data(), frame.size());
    if (ZSTD_isError(size)) return std::nullopt;
    return text.substr(size - kProbeOutputSize, kProbeOutputSize);
  };
  const std::optional<std::string> copied_bytes = probe_offsets(blocks);
  return copied_bytes &&
         copied_bytes == probe_offsets(make_compressed_block(kOffsetSetter) + blocks);
}

// Gives the library one element at a time: a frame's header, a block, or a checksum.
class ZstdBlockDecompressor final : public Decompressor {
 public:
  // A window of 2^31 bytes admits files from `zstd --long=31`; only such files allocate it.
  ZstdBlockDecompressor() { ZSTD_DCtx_setParameter(context_, ZSTD_d_windowLogMax, 31); }
  ~ZstdBlockDecompressor() override { ZSTD_freeDCtx(context_); }

  const char* decompress(std::string_view& input, std::span<char>& output) override {
    if (unread_size_ == 0 && !input.empty()) {
      if (is_at_frame_end) anchor_ = {};
      const std::string_view bytes = input.substr(0, get_element_size() - element_.size());
      element_ += bytes;
      input.remove_prefix(bytes.size());
      anchor_.input_size += bytes.size();
      if (element_.size() == get_element_size()) {
        if (const char* message = decode_element()) return message;
        element_.clear();
      }
    }
    const size_t size = history_.copy(output.data(), output.size(), history_.size() - unread_size_);
    output = output.subspan(size);
    unread_size_ -= size;
    anchor_.output_size += size;
    is_at_frame_end = next_type_ == ElementType::kHeader && element_.empty() && unread_size_ == 0;
    return nullptr;
  }

  void save_state(pb::ByteStreamState& state) override {
    // Reading less than a window again costs less than sending one.
    if (window_descriptor_ && next_type_ == ElementType::kBlock && element_.empty() &&
        anchor_.input_size > get_window_size(*window_descriptor_)) {
      advance_anchor(*window_descriptor_);
    }
    state.set_compression(pb::ByteStreamState::ZSTD);
    state.set_stored_offset(state.stored_offset() - anchor_.input_size);
    state.set_skipped_byte_count(anchor_.output_size);
    if (anchor_.frame) *state.mutable_zstd_frame() = *anchor_.frame;
  }

  // Returns whether frame is valid.
  bool restore_state(const pb::ZstdFrameState& frame) {
    has_checksum_ = !frame.checksum_state().empty();
    if (frame.window_descriptor() > kMaxWindowDescriptor ||
        (has_checksum_ && frame.checksum_state().size() != sizeof(checksum_))) {
      return false;
    }
    const auto window_descriptor = static_cast<uint8_t>(frame.window_descriptor());
    std::string history(get_window_size(window_descriptor), '\0');
    const size_t size = ZSTD_decompress(history.data(), history.size(), frame.history().data(),
                                        frame.history().size());
    if (ZSTD_isError(size) || frame.unread_byte_count() > size) return false;
    history.resize(size);
    if (decode_bytes(make_frame_prefix(window_descriptor, frame.replayed_blocks(), history)))
      return false;
    history_ = std::move(history);
    unread_size_ = frame.unread_byte_count();
    frame.checksum_state().copy(reinterpret_cast<char*>(&checksum_), sizeof(checksum_));
    window_descriptor_ = window_descriptor;
    next_type_ = ElementType::kBlock;
    is_resumed_ = true;
    anchor_.frame = frame;
    for (std::string_view blocks = frame.replayed_blocks(); !blocks.empty();) {
      const std::string_view block = blocks.substr(0, get_block_size(blocks));
      retain_block(block);
      blocks.remove_prefix(block.size());
    }
    return true;
  }

 private:
  enum class ElementType { kHeader, kBlock, kChecksum, kSkippedBytes };

  // The latest position at which decompression can resume.
  struct Anchor {
    std::optional<pb::ZstdFrameState> frame;  // Or else the frame's start.
    uint64_t input_size = 0;                  // Consumed since then.
    uint64_t output_size = 0;                 // Delivered since then.
  };

  struct RetainedBlock {
    std::string bytes;
    std::shared_ptr<const std::string> earlier_huffman_block;  // Null if bytes defines the table.
  };

  static size_t get_block_size(std::string_view block) {
    const uint64_t header = load_bits(block.substr(0, kBlockHeaderSize));
    return kBlockHeaderSize + ((header >> 1 & 3) == kRleBlock ? 1 : header >> 3);
  }

  bool is_skippable_frame() const {
    return (load_bits(element_) & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
  }

  // Returns a lower bound above element_.size() for as long as element_ does not tell the size.
  size_t get_element_size() const {
    constexpr size_t kMinHeaderSize = 5;
    constexpr size_t kSkippableHeaderSize = 8;
    if (next_type_ == ElementType::kChecksum) return kChecksumSize;
    if (next_type_ == ElementType::kSkippedBytes) return std::min(skipped_size_, kMaxBlockSize);
    if (next_type_ == ElementType::kBlock)
      return element_.size() < kBlockHeaderSize ? kBlockHeaderSize : get_block_size(element_);
    if (element_.size() < kMinHeaderSize) return kMinHeaderSize;
    if (is_skippable_frame()) return kSkippableHeaderSize;
    const auto flags = static_cast<uint8_t>(element_[4]);
    const bool is_single_segment = flags >> 5 & 1;
    const size_t dictionary_id_size = 1U << (flags & 3) >> 1;
    const size_t content_size_size = flags >> 6 ? 1U << (flags >> 6) : is_single_segment;
    return kMinHeaderSize + !is_single_segment + dictionary_id_size + content_size_size;
  }

  const char* decode_element() {
    const bool is_checksum = next_type_ == ElementType::kChecksum;
    if (is_checksum && is_resumed_) {
      next_type_ = ElementType::kHeader;
      const auto checksum = static_cast<uint32_t>(XXH64_digest(&checksum_));
      return load_bits(element_) == checksum ? nullptr : "incorrect checksum";
    }
    if (const char* message = decode_bytes(element_)) return message;
    if (next_type_ == ElementType::kHeader) return start_frame();
    if (next_type_ == ElementType::kBlock) {
      finish_block();
    } else if (is_checksum || (skipped_size_ -= element_.size()) == 0) {
      next_type_ = ElementType::kHeader;
    }
    return nullptr;
  }

  // Appends the output to history_, as unread bytes.
  const char* decode_bytes(std::string_view bytes) {
    const size_t window_size = window_descriptor_ ? get_window_size(*window_descriptor_) : 0;
    if (history_.size() > 4 * window_size) history_.erase(0, history_.size() - window_size);
    ZSTD_inBuffer source = {bytes.data(), bytes.size(), 0};
    ZSTD_outBuffer target = {block_text_.data(), block_text_.size(), 0};
    do {
      target.pos = 0;
      const size_t code = ZSTD_decompressStream(context_, &target, &source);
      if (ZSTD_isError(code)) return ZSTD_getErrorName(code);
      history_.append(block_text_, 0, target.pos);
      unread_size_ += target.pos;
    } while (source.pos < source.size || target.pos == target.size);
    return nullptr;
  }

  const char* start_frame() {
    window_descriptor_.reset();
    if (is_skippable_frame()) {
      skipped_size_ = load_bits(element_) >> 32;
      if (skipped_size_ > 0) next_type_ = ElementType::kSkippedBytes;
      return nullptr;
    }
    if (static_cast<uint32_t>(load_bits(element_)) != ZSTD_MAGICNUMBER) return "unsupported frame";
    const bool is_single_segment = element_[4] >> 5 & 1;
    const auto descriptor = static_cast<uint8_t>(element_[5]);
    if (!is_single_segment && descriptor <= kMaxWindowDescriptor)
      window_descriptor_ = std::max(descriptor, kMinWindowDescriptor);
    has_checksum_ = element_[4] >> 2 & 1;
    XXH64_reset(&checksum_, 0);
    is_resumed_ = false;
    history_.clear();
    blocks_.clear();
    huffman_block_.reset();
    next_type_ = ElementType::kBlock;
    return nullptr;
  }

  void finish_block() {
    if (has_checksum_)
      XXH64_update(&checksum_, &history_[history_.size() - unread_size_], unread_size_);
    if (element_[0] & 1) {
      next_type_ = has_checksum_ ? ElementType::kChecksum : ElementType::kHeader;
    } else if ((element_[0] >> 1 & 3) == kCompressedBlock) {
      retain_block(element_);
    }
  }

  void retain_block(std::string_view block) {
    std::optional<std::string> huffman_block = extract_huffman_block(block);
    blocks_.push_back({std::string(block), huffman_block ? nullptr : huffman_block_});
    if (huffman_block) huffman_block_ = std::make_shared<std::string>(*std::move(huffman_block));
    if (blocks_.size() > kMaxReplayedBlockCount) blocks_.pop_front();
  }

  // Returns the fewest of the latest blocks that determine the state, or nullopt if none do.
  std::optional<std::string> choose_replayed_blocks(uint8_t window_descriptor) const {
    if (blocks_.empty()) return "";
    std::string blocks;
    for (auto block = blocks_.rbegin(); block != blocks_.rend(); ++block) {
      blocks.insert(0, block->bytes);
      const auto& huffman_block = block->earlier_huffman_block;
      std::string replayed_blocks = huffman_block ? *huffman_block + blocks : blocks;
      if (is_self_contained(window_descriptor, replayed_blocks)) return replayed_blocks;
    }
    return std::nullopt;
  }

  void advance_anchor(uint8_t window_descriptor) {
    std::optional<std::string> replayed_blocks = choose_replayed_blocks(window_descriptor);
    if (!replayed_blocks) return;
    pb::ZstdFrameState frame;
    frame.set_window_descriptor(window_descriptor);
    frame.set_replayed_blocks(*std::move(replayed_blocks));
    const size_t size = std::min(history_.size(), get_window_size(window_descriptor));
    std::string& history = *frame.mutable_history();
    history.resize(ZSTD_compressBound(size));
    const size_t stored_size =
        ZSTD_compress(history.data(), history.size(), &history_[history_.size() - size], size, 3);
    SPOTPS_CHECK(!ZSTD_isError(stored_size));
    history.resize(stored_size);
    frame.set_unread_byte_count(unread_size_);
    if (has_checksum_) frame.set_checksum_state(&checksum_, sizeof(checksum_));
    anchor_ = {std::move(frame)};
  }

  ZSTD_DCtx* context_ = ZSTD_createDCtx();
  std::string block_text_ = std::string(kMaxBlockSize + 1, '\0');  // No block fills it.
  ElementType next_type_ = ElementType::kHeader;
  std::string element_;  // As much as has been consumed.
  size_t skipped_size_ = 0;
  std::string history_;     // The end of the frame's output.
  size_t unread_size_ = 0;  // At the end of history_.
  Anchor anchor_;

  // Of the current frame.
  std::optional<uint8_t> window_descriptor_;  // Unless the frame gets no anchors.
  bool has_checksum_ = false;
  bool is_resumed_ = false;  // The library then does not know of the checksum.
  XXH64_state_t checksum_{};
  std::deque<RetainedBlock> blocks_;  // The latest compressed ones.
  std::shared_ptr<const std::string> huffman_block_;
};

}  // namespace

std::unique_ptr<Decompressor> make_zstd_block_decompressor() {
  return std::make_unique<ZstdBlockDecompressor>();
}

std::unique_ptr<Decompressor> resume_zstd_frame(const pb::ZstdFrameState& state) {
  auto decompressor = std::make_unique<ZstdBlockDecompressor>();
  return decompressor->restore_state(state) ? std::move(decompressor) : nullptr;
}

}  // namespace spotps::data
