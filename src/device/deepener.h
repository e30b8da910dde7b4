// The device's side of coherent fusion: when to share a sheet, and what peers' sheets do to its slices.
#pragma once

#include <map>

#include "coherent/integrate.h"
#include "device/window.h"
#include "hal/grid_log.h"
#include "hal/network.h"
#include "link/message.h"

namespace canopy::device {

// A sheet is logged like a grid. It adds no energy to any image, so its record names no satellite.
inline constexpr char kSheetPart = 'p';

// What a device spends on coherent fusion.
struct SheetPlan {
  int turns = 0;  // the epochs of every five in which each peer gets its sheet
  int most_rangings = hal::kRangingsPerSecond;
};

class Deepener {
 public:
  static constexpr std::size_t kMostSheets = 48;

  void begin(Epoch epoch, const std::optional<Reference>& reference);
  void hear(DeviceId sender, const link::SharedGrid& shared);

  SheetPlan plan(std::size_t peers, std::size_t neighbours) const;
  // Nothing if the last epoch had no slices.
  std::optional<hal::GridRecord> sheet(const Window& window) const;

  // Replaces the taps of each slice whose data bits peers' sheets reveal. The slices have their levels.
  void deepen(const Window& window, Grid& grid);

 private:
  std::vector<coherent::Series> series(const Window& window) const;
  void note_levels(const Grid& grid);

  Epoch epoch_ = 0;
  std::map<DeviceId, coherent::Sheet> sheets_;
  std::map<int, float> levels_;  // by PRN, as of the latest slices
  coherent::Tuner tuner_;
  coherent::Offset offset_;
  bool weak_ = false;
  double typical_level_ = 0;
};

}  // namespace canopy::device
