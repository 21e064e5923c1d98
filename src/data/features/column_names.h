#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <google/protobuf/repeated_field.h>

#include <algorithm>
#include <string>
#include <string_view>

// Column names are compared without ASCII case.
namespace spotps::data {

using NameList = google::protobuf::RepeatedPtrField<std::string>;

inline std::string convert_to_lowercase(std::string_view text) {
  return absl::AsciiStrToLower(absl::string_view(text.data(), text.size()));
}

inline bool equals_ignoring_case(std::string_view left, std::string_view right) {
  return left.size() == right.size() &&
         absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
}

// As std::erase_if, for a repeated field of names or columns.
template <typename Elements, typename Predicate>
void remove_elements(Elements& elements, Predicate is_removed) {
  elements.erase(std::remove_if(elements.begin(), elements.end(), is_removed), elements.end());
}

class NameSet {
 public:
  NameSet() = default;
  explicit NameSet(const NameList& names) { insert_all(names); }

  // Returns false if name was present.
  bool insert(std::string_view name) { return names_.insert(convert_to_lowercase(name)).second; }
  void insert_all(const NameList& names) {
    for (const std::string& name : names) insert(name);
  }

  bool contains(std::string_view name) const { return names_.contains(convert_to_lowercase(name)); }
  bool contains_all(const NameList& names) const {
    return std::ranges::all_of(names, [&](const std::string& name) { return contains(name); });
  }

  bool operator==(const NameSet&) const = default;

 private:
  absl::flat_hash_set<std::string> names_;
};

}  // namespace spotps::data
