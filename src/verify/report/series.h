// What the plots against time draw, over all devices.
#pragma once

#include <nlohmann/json.hpp>

#include "check/folder.h"

namespace canopy::report {

class Series {
 public:
  explicit Series(const check::RunInfo& run);

  void add(const check::DeviceRecords& records);
  nlohmann::json to_json(const check::Timeline& timeline) const;

 private:
  void count(std::vector<check::Histogram>& series, Epoch epoch, double value) const;

  Epoch start_;
  Epoch step_s_;  // more than a second in a long run
  std::vector<check::Histogram> latency_ms_;
  std::vector<check::Histogram> link_kbit_s_;
};

}  // namespace canopy::report
