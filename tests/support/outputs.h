// Outputs as a device might give them.
#pragma once

#include "hal/output.h"

namespace canopy::testing {

// 2024-03-01T08:00:00Z is the end of this epoch.
inline constexpr Epoch kSomeEpoch = 1393315217;

inline hal::Output some_fix(Epoch epoch, DeviceId device = 7) {
  hal::Output output{device, epoch, hal::Status::kFix, "", {}};
  hal::Fix& fix = output.fix;
  fix.peers = 1;
  fix.grids = {{device, epoch, 'a'}, {4000000000, epoch, 'b'}};
  fix.position = {47.6, -122.34, 20.5};
  fix.bound_h_m = 31.25;
  fix.bound_v_m = 48;
  fix.confidence = 0.97;
  fix.sigma_enu_m = {3, 4, 6.5};
  fix.velocity_enu_m_s = {-1, 1, 0};
  fix.exclude({gnss::System::kGps, 9});
  fix.satellites = {{2, 100.5, -1200.25, 17.5, 21e6, 80, 10},
                    {7, 1022.25, 300, 15, 22e6, 30, 0},
                    {13, 0, 2500, 19, 23e6, 25, 120},
                    {21, 511, -3000, 16, 24e6, 20, 240},
                    {32, 7, 12, 18, 25e6, 10, 359.8}};
  return output;
}

inline hal::Output fix_of_three_systems(Epoch epoch) {
  hal::Output output = some_fix(epoch);
  output.fix.excluded = {{gnss::System::kBeidou, 20}, {gnss::System::kGps, 9}};
  output.fix.bound_h_hypothesis = "two_satellites";
  output.fix.satellites.push_back({11, 4091.5, 700, 16, 26e6, 45, 90, gnss::System::kGalileo});
  output.fix.satellites.push_back({45, 10229.25, -800, 14, 27e6, 55, 200, gnss::System::kBeidou});
  return output;
}

inline hal::Output no_fix(Epoch epoch, hal::Status status = hal::Status::kNoFix) {
  return {7, epoch, status, "too weak", {}};
}

}  // namespace canopy::testing
