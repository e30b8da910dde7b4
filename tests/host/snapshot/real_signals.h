// The two outside recordings, and the satellites that their own notes list.
#pragma once

#include "snapshot/search.h"
#include "support/data.h"

namespace canopy::snapshot {

struct Listed {
  int prn = 0;
  double code_start_ms = 0;  // good to 0.0002
  double doppler_hz = 0;     // good to 50

  gnss::SatelliteId id() const { return {gnss::System::kGps, prn}; }
  double error_m(double code_phase_chips) const {
    return std::remainder(code_phase_chips + code_start_ms * gnss::kCodeChips, gnss::kCodeChips) *
           gnss::kChipM;
  }
};
inline constexpr double kListedWithinM = 0.0002e-3 * kLightSpeed;

struct RealRecording {
  recording::Description description;
  std::vector<Listed> listed;

  recording::Reader open() const {
    return {description, [](const std::string& warning) { ADD_FAILURE() << warning; }, hal::Band::kWide};
  }
};

inline std::filesystem::path galileo_codes() { return testing::outside_data("codes/galileo_e1.txt"); }

inline RealRecording long_recording() {
  return {recording::describe(testing::outside_data("iq/L1_20211202_084700_4MHz_IQ.bin"),
                              {"ci8", 4e6, 0, true, {}}, {}),
          {{16, 0.98943, 2578},
           {18, 0.61008, 2724},
           {26, 0.89981, 648},
           {29, 0.41321, -2215},
           {31, 0.28972, -203},
           {32, 0.69147, -3280}}};
}

inline RealRecording real_if_recording() {
  return {recording::describe(testing::outside_data("iq/L1_20211125_004000_12MHz_I.bin"),
                              {"ri8", 12e6, 3e6, false, {}}, {}),
          {{2, 0.44395, -2748},
           {5, 0.46757, 147},
           {11, 0.91693, -3273},
           {13, 0.50032, -243},
           {15, 0.77641, 1744},
           {18, 0.54840, 3231},
           {20, 0.68096, -1348},
           {29, 0.75621, -2011},
           {30, 0.39329, -1861}}};
}

}  // namespace canopy::snapshot
