#include "data/binary/block_codec.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace spotps::data {
namespace {

// A range decodes whole blocks, so a block should not be much larger than a small unit.
constexpr size_t kMaxBlockRowCount = 1024;
constexpr size_t kTargetBlockKeyCount = 48 << 10;

// Above the target plus the features of the longest possible text row.
constexpr size_t kMaxBlockKeyCount = 9 << 20;

bool are_finite(std::span<const float> numbers) {
  return std::ranges::all_of(numbers, [](float number) { return std::isfinite(number); });
}

template <typename T>
std::span<const T> get_optional_range(const std::vector<T>& elements, size_t begin, size_t count) {
  return elements.empty() ? std::span<const T>() : std::span(elements).subspan(begin, count);
}

}  // namespace

void BlockEncoder::add_batch(const ExampleBatch& batch) {
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    const uint32_t begin = batch.row_offsets[row];
    const uint32_t end = batch.row_offsets[row + 1];
    if (batch.values.empty()) {
      builder_.add_keys(batch.keys.subspan(begin, end - begin));
    } else {
      for (uint32_t index = begin; index < end; ++index) {
        builder_.add_feature(batch.keys[index], batch.values[index]);
      }
    }
    if (!batch.fields.empty()) {
      fields_.insert(fields_.end(), batch.fields.begin() + begin, batch.fields.begin() + end);
    }
    builder_.finish_row(batch.get_labels(row), batch.get_weight(row));
    if (!batch.kept_texts.empty()) {
      builder_.add_kept_text(batch.kept_texts[row]);
      text_size_ += batch.kept_texts[row].size();
    }
    if (builder_.get_row_count() == kMaxBlockRowCount ||
        builder_.get_key_count() + text_size_ / sizeof(uint64_t) >= kTargetBlockKeyCount) {
      finish_block(0);
    }
  }
  if (keeps_bad_rows_ && batch.bad_row_count > 0) finish_block(batch.bad_row_count);
}

std::vector<EncodedBlock> BlockEncoder::take_blocks() {
  finish_block(0);
  return std::exchange(blocks_, {});
}

void BlockEncoder::finish_block(uint32_t bad_row_count) {
  const auto encode = [&](const ExampleBatch& batch) {
    encode_block(batch);
    return Status();
  };
  SPOTPS_CHECK(builder_.flush(encode, bad_row_count).ok());
}

void BlockEncoder::encode_block(const ExampleBatch& batch) {
  std::vector<uint32_t> row_lengths(batch.get_row_count());
  for (size_t row = 0; row < row_lengths.size(); ++row) {
    row_lengths[row] = batch.row_offsets[row + 1] - batch.row_offsets[row];
  }
  std::vector<uint64_t> dictionary;
  std::vector<uint32_t> codes(batch.keys.size());
  codes_by_key_.clear();
  codes_by_key_.reserve(codes.size());
  for (size_t index = 0; index < codes.size(); ++index) {
    const auto [entry, is_new] =
        codes_by_key_.try_emplace(batch.keys[index], dictionary.size() + 1);
    if (is_new) dictionary.push_back(batch.keys[index]);
    codes[index] = is_new ? 0 : entry->second;
  }
  BlockHeader header{};
  header.row_count = row_lengths.size();
  header.bad_row_count = batch.bad_row_count;
  header.key_count = codes.size();
  header.dictionary_size = dictionary.size();
  header.value_count = batch.values.size();
  header.weight_count = batch.weights.size();
  if (fields_.size() != codes.size()) fields_.clear();
  header.field_count = fields_.size();
  std::string payload;
  base::append_scalar(payload, header);
  array_encoder_.append_array<float>(batch.get_all_labels(), payload);
  array_encoder_.append_array<uint32_t>(row_lengths, payload);
  array_encoder_.append_array<uint64_t>(dictionary, payload);
  array_encoder_.append_array<uint32_t>(codes, payload);
  array_encoder_.append_array<float>(batch.values, payload);
  array_encoder_.append_array<float>(batch.weights, payload);
  array_encoder_.append_array<uint32_t>(fields_, payload);
  fields_.clear();
  text_size_ = 0;
  if (!batch.kept_texts.empty()) {
    std::ranges::transform(batch.kept_texts, row_lengths.begin(), &std::string::size);
    array_encoder_.append_array<uint32_t>(row_lengths, payload);
    for (const std::string& text : batch.kept_texts) payload += text;
  }
  blocks_.push_back({header.row_count + header.bad_row_count, make_record(std::move(payload))});
}

bool BlockDecoder::decode_block(std::string_view payload) {
  return take_header(payload) && header_.row_count <= kMaxBlockRowCount &&
         header_.key_count <= kMaxBlockKeyCount && header_.dictionary_size <= header_.key_count &&
         (header_.value_count == 0 || header_.value_count == header_.key_count) &&
         take_labels(payload) &&
         array_decoder_.take_array(payload, header_.row_count, row_offsets_) &&
         array_decoder_.take_array(payload, header_.dictionary_size, dictionary_) &&
         array_decoder_.take_array(payload, header_.key_count, codes_) &&
         array_decoder_.take_array(payload, header_.value_count, values_) && are_finite(labels_) &&
         are_finite(values_) && convert_lengths_to_offsets() && resolve_codes() &&
         (version_ == 1 ? payload.empty() : take_weights_and_fields(payload));
}

bool BlockDecoder::take_header(std::string_view& payload) {
  const size_t size = version_ == 1 ? offsetof(BlockHeader, weight_count) : sizeof(header_);
  if (payload.size() < size) return false;
  std::memcpy(&header_, payload.data(), size);
  payload.remove_prefix(size);
  return true;
}

bool BlockDecoder::take_labels(std::string_view& payload) {
  if (label_count_ == 1) return array_decoder_.take_array(payload, header_.row_count, labels_);
  if (!array_decoder_.take_array(payload, header_.row_count * label_count_, all_labels_))
    return false;
  labels_.resize(header_.row_count);
  for (size_t row = 0; row < labels_.size(); ++row) {
    const float label = all_labels_[row * label_count_];
    labels_[row] = std::isnan(label) ? 0 : label;
  }
  return true;
}

// The fields and texts are last, so that they are decompressed only on request.
bool BlockDecoder::take_weights_and_fields(std::string_view payload) {
  const auto is_weight = [](float weight) { return weight >= 0 && weight <= kMaxFeatureValue; };
  return (header_.weight_count == 0 || header_.weight_count == header_.row_count) &&
         (header_.field_count == 0 || header_.field_count == header_.key_count) &&
         array_decoder_.take_array(payload, header_.weight_count, weights_) &&
         std::ranges::all_of(weights_, is_weight) &&
         ((!includes_fields_ && kept_indexes_.empty()) ||
          array_decoder_.take_array(payload, header_.field_count, fields_)) &&
         (kept_indexes_.empty() || take_kept_texts(payload));
}

bool BlockDecoder::take_kept_texts(std::string_view payload) {
  if (!includes_fields_) fields_.clear();
  kept_texts_.clear();
  std::vector<uint32_t> lengths;
  if (header_.row_count > 0 && !array_decoder_.take_array(payload, header_.row_count, lengths)) {
    return false;
  }
  for (const uint32_t length : lengths) {
    if (length > payload.size()) return false;
    const absl::InlinedVector<absl::string_view, 8> cells =
        absl::StrSplit(absl::string_view(payload.data(), length), '\t');
    std::string& text = kept_texts_.emplace_back();
    for (const size_t index : kept_indexes_) {
      if (index >= cells.size()) return false;
      text.append(cells[index].data(), cells[index].size()).push_back('\t');
    }
    text.pop_back();
    payload.remove_prefix(length);
  }
  return payload.empty();
}

ExampleBatch BlockDecoder::get_rows(uint32_t begin, uint32_t end) {
  const uint32_t first_key = row_offsets_[begin];
  const uint32_t key_count = row_offsets_[end] - first_key;
  batch_offsets_.assign(row_offsets_.begin() + begin, row_offsets_.begin() + end + 1);
  for (uint32_t& offset : batch_offsets_) offset -= first_key;
  return {std::span(labels_).subspan(begin, end - begin),
          batch_offsets_,
          std::span(keys_).subspan(first_key, key_count),
          get_optional_range(values_, first_key, key_count),
          0,
          get_optional_range(weights_, begin, end - begin),
          get_optional_range(fields_, first_key, key_count),
          get_optional_range(kept_texts_, begin, end - begin),
          get_optional_range(all_labels_, begin * label_count_, (end - begin) * label_count_)};
}

bool BlockDecoder::convert_lengths_to_offsets() {
  uint64_t offset = 0;
  for (uint32_t& element : row_offsets_) offset += std::exchange(element, offset);
  row_offsets_.push_back(offset);
  return offset == header_.key_count;
}

// Branch-free, because first occurrences are unpredictable.
bool BlockDecoder::resolve_codes() {
  const uint32_t dictionary_size = dictionary_.size();
  dictionary_.push_back(0);  // The target of out-of-range codes.
  keys_.resize(codes_.size());
  uint32_t used_count = 0;
  uint32_t max_code = 0;
  for (size_t index = 0; index < codes_.size(); ++index) {
    const uint32_t code = codes_[index];
    used_count += code == 0;
    max_code = std::max(max_code, code);
    // Code 0 wraps around, so that the minimum is the newest entry.
    keys_[index] = dictionary_[std::min({code - 1, used_count - 1, dictionary_size})];
  }
  return used_count == dictionary_size && max_code <= dictionary_size;
}

}  // namespace spotps::data
