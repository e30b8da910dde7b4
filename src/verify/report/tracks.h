// What the map and the list of devices show: each device's truth, fix, bounds and peers through the run.
#pragma once

#include <nlohmann/json.hpp>

#include "report/outcome.h"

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
  Tracks(const check::RunInfo& run, int stride_s) : run_(run), stride_s_(stride_s) {}

  // `outcomes` is not empty.
  void add(DeviceId device, std::span<const Outcome> outcomes);
  void add(DeviceId device, const check::Seconds& seconds);
  // page/run.js describes the form. Call once.
  nlohmann::json take_json();

 private:
  nlohmann::json point(const Outcome& outcome, const Vec3& moved_m, Numbering<DeviceId>& peers);

  const check::RunInfo& run_;
  int stride_s_;
  std::optional<check::Place> origin_;
  std::map<DeviceId, nlohmann::json> devices_;
  Numbering<std::array<std::string, 3>> reasons_;  // status, code and sentence
  Numbering<std::string> hypotheses_;
};

}  // namespace canopy::report
