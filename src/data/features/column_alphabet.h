#pragma once

#include <optional>
#include <span>
#include <string>

#include "data/manifest.pb.h"

// Categories are compared byte for byte, so a column with another date format, letter case or
// encoding would lose every learnt weight. These functions detect that from its characters.
namespace spotps::data {

// Returns the alphabet of cells, without its name.
pb::ColumnAlphabet make_alphabet(std::span<const std::string> cells);

// Returns a cell that does not fit alphabet, if at least a tenth of cells do not. With
// normalizes_times, every ISO 8601 spelling of a time fits.
std::optional<std::string> find_respelled_cell(const pb::ColumnAlphabet& alphabet,
                                               std::span<const std::string> cells,
                                               bool normalizes_times);

}  // namespace spotps::data
