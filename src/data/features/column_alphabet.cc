#include "data/features/column_alphabet.h"

#include <absl/strings/ascii.h>

#include <bitset>

#include "data/features/cell_text.h"
#include "data/features/time_text.h"

namespace spotps::data {
namespace {

using ClassSet = std::bitset<256>;

// Digits, lowercase letters, uppercase letters and UTF-8 continuation bytes each are one class.
// Every other byte is its own.
ClassSet get_classes(std::string_view text) {
  ClassSet classes;
  for (unsigned char byte : text) {
    if (absl::ascii_isdigit(byte)) byte = '0';
    if (absl::ascii_islower(byte)) byte = 'a';
    if (absl::ascii_isupper(byte)) byte = 'A';
    classes[(byte & 0xc0) == 0x80 ? 0x80 : byte] = true;
  }
  return classes;
}

std::string format_classes(const ClassSet& classes) {
  std::string text;
  for (size_t byte = 0; byte < classes.size(); ++byte) {
    if (classes[byte]) text += static_cast<char>(byte);
  }
  return text;
}

}  // namespace

pb::ColumnAlphabet make_alphabet(std::span<const std::string> cells) {
  ClassSet in_any_cell;
  ClassSet in_every_cell = ~ClassSet();
  for (const std::string& cell : cells) {
    const ClassSet classes = get_classes(normalize_category(cell, kReadingVersion));
    in_any_cell |= classes;
    if (classes.any()) in_every_cell &= classes;
  }
  pb::ColumnAlphabet alphabet;
  alphabet.set_in_any_cell(format_classes(in_any_cell));
  alphabet.set_in_every_cell(format_classes(in_every_cell & in_any_cell));
  return alphabet;
}

std::optional<std::string> find_respelled_cell(const pb::ColumnAlphabet& alphabet,
                                               std::span<const std::string> cells,
                                               bool normalizes_times) {
  const ClassSet unknown_classes = ~get_classes(alphabet.in_any_cell());
  const ClassSet required_classes = get_classes(alphabet.in_every_cell());
  size_t mismatch_count = 0;
  std::string buffer;
  for (const std::string& cell : cells) {
    const ClassSet classes = get_classes(normalize_category(cell, kReadingVersion));
    if (classes.none() || ((classes & unknown_classes) | (required_classes & ~classes)).none())
      continue;
    if (normalizes_times && normalize_time(cell, kReadingVersion, buffer)) continue;
    if (10 * ++mismatch_count >= cells.size()) return cell;
  }
  return std::nullopt;
}

}  // namespace spotps::data
