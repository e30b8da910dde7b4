// What the map draws: each device's truth, fix, bound and peers through the run.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "check/folder.h"
#include "check/verdict.h"

namespace canopy::report {

// Numbers its keys in the order in which it meets them.
template <typename Key>
class Numbering {
 public:
  std::size_t number(const Key& key) {
    const auto [entry, is_new] = numbers_.try_emplace(key, keys_.size());
    if (is_new) keys_.push_back(key);
    return entry->second;
  }
  const std::vector<Key>& keys() const { return keys_; }

 private:
  std::map<Key, std::size_t> numbers_;
  std::vector<Key> keys_;
};

class Tracks {
 public:
  Tracks(Epoch start, int stride_s) : start_(start), stride_s_(stride_s) {}

  void add(const check::DeviceRecords& records);
  bool has(DeviceId device) const { return ids_.contains(device); }
  DeviceId most_fixed() const { return most_fixed_; }
  // page/map.js describes the form. Call once.
  nlohmann::json take_json(const check::Verdict& verdict);

 private:
  nlohmann::json point(const check::TruthLine& truth, const check::OutputLine* output, const Vec3& moved_m,
                       Numbering<DeviceId>& peers);

  Epoch start_;
  int stride_s_;
  std::optional<check::Place> origin_;
  nlohmann::json devices_ = nlohmann::json::array();
  Numbering<std::string> venues_;
  Numbering<std::string> reasons_;
  std::set<DeviceId> ids_;
  DeviceId most_fixed_ = 0;
  std::ptrdiff_t most_fixes_ = -1;
};

}  // namespace canopy::report
