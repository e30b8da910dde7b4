#include "acquisition/carrier_scan.h"

#include <gtest/gtest.h>

#include <random>

namespace canopy::device {
namespace {

// One window of nine satellites whose carrier is off by `offset_hz`.
CarrierSpectrum window(double cn0_dbhz, double offset_hz, std::mt19937& random) {
  constexpr double kQuarterS = hal::kMsPerQuarter * 1e-3;
  Sky sky;
  for (int prn = 1; prn <= 9; ++prn) sky.push_back({{gnss::System::kGps, prn}});
  CarrierSpectrum spectrum(sky, {-1500, 1500});
  std::normal_distribution<double> noise(0, std::sqrt(0.5));
  for (std::size_t k = 0; k < spectrum.frequencies(); ++k) {
    const double rad = 2 * kPi * (offset_hz - spectrum.frequency_hz(k)) * kQuarterS + 1e-9;
    const double amplitude =
        std::sqrt(std::pow(10, cn0_dbhz / 10) * kQuarterS) * std::sin(rad / 2) / (rad / 2);
    for (std::size_t b = 0; b < 43 * sky.size(); ++b) {
      hal::BlockGrid block;
      block.fill.fill(1);
      for (int q = 0; q < hal::kQuarters; ++q)
        block.cells[q][hal::kPromptTap] =
            amplitude * std::polar(1.0, rad * q) + std::complex<double>{noise(random), noise(random)};
      spectrum.add(b % sky.size(), k, block);
    }
  }
  return spectrum;
}

TEST(CarrierSpectrum, OneWindowGivesTheOffsetOfAWeakOrAStrongSignalAnywhereInTheRange) {
  std::mt19937 random(1);
  for (const double cn0_dbhz : {18, 45}) {
    for (int hz = -1490; hz < 1500; hz += 173)
      EXPECT_NEAR(window(cn0_dbhz, hz, random).peak_hz().value_or(NAN), hz, 6) << cn0_dbhz;
  }
}

TEST(CarrierSpectrum, EightWindowsFindNineDbHzAndNothingInNoise) {
  std::mt19937 random(2);
  const auto summed_hz = [&](double cn0_dbhz) {
    CarrierSpectrum sum = window(cn0_dbhz, 630, random);
    for (int k = 1; k < 8; ++k) sum.add(window(cn0_dbhz, 630, random));
    return sum.peak_hz();
  };
  EXPECT_NEAR(summed_hz(9).value_or(NAN), 630, 10);
  EXPECT_FALSE(summed_hz(-99));
}

}  // namespace
}  // namespace canopy::device
