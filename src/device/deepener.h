// The device's side of coherent fusion: its own sheet, and what peers' sheets do to its slices.
#pragma once

#include <map>

#include "coherent/integrate.h"
#include "device/pilot_integration.h"
#include "device/window.h"
#include "hal/grid_log.h"
#include "link/message.h"

namespace canopy::device {

// A sheet is logged like a grid. It adds no energy to any image, so its record names no satellite.
inline constexpr char kSheetPart = 'p';

class Deepener {
 public:
  static constexpr std::size_t kMostSheets = 48;

  void begin(Epoch epoch, const std::optional<Reference>& reference);
  void hear(DeviceId sender, const link::SharedGrid& shared);
  std::size_t heard() const { return senders_.size(); }

  // Nothing if the last epoch had no slices.
  std::optional<hal::GridRecord> sheet(const Window& window) const;

  // Replaces the taps of each slice whose data bits peers' sheets reveal. The slices have their levels.
  void deepen(const Window& window, Grid& grid);

 private:
  std::vector<coherent::Series> series(const Window& window) const;

  Epoch epoch_ = 0;
  std::vector<DeviceId> senders_;
  std::vector<coherent::Sheet> sheets_;
  std::map<gnss::SatelliteId, float> levels_;  // as of the latest slices
  PilotIntegrator pilots_;
  coherent::Tuner tuner_;
  coherent::Offset offset_;
};

}  // namespace canopy::device
