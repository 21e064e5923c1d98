#pragma once

#include <memory>

#include "data/synthetic/row_generator.h"

namespace spotps::data {

// Rows of one user key and one item key, labelled from a planted low-rank matrix.
std::unique_ptr<RowGenerator> make_rating_generator(const pb::SyntheticSpec& spec);

}  // namespace spotps::data
