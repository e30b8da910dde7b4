// Correlation images of fixes, alone and pooled, recomputed from the logs of an audited run.
#pragma once

#include <nlohmann/json.hpp>

#include "report/outcome.h"

namespace canopy::report {

// A fix whose images the page may carry.
struct ImageRequest {
  const check::RunFolder* home = nullptr;
  Epoch epoch = 0;
  double priority = 0;
  std::vector<hal::GridId> grids;
  gnss::SatelliteSet used;
};

// The images of every fix would be too many, so this keeps those most worth seeing.
class Images {
 public:
  explicit Images(std::span<const check::RunFolder> machines) : machines_(machines) {}

  // Asks for the device's wrong fixes, its worst fix, and its fix of every `stride_s`-th second. Those of a
  // `featured` device come before all others.
  void request(const check::RunFolder& home, DeviceId device, std::span<const Outcome> outcomes, int stride_s,
               bool featured);
  // page/images.js describes the form.
  nlohmann::json to_json();

 private:
  void keep_most_wanted();

  std::span<const check::RunFolder> machines_;
  std::map<std::pair<DeviceId, Epoch>, ImageRequest> requests_;
};

}  // namespace canopy::report
