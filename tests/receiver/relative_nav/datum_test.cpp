#include <gtest/gtest.h>

#include <deque>

#include "relative_nav/neighbourhood.h"
#include "support/expected_failure.h"

namespace canopy::relative_nav {
namespace {

// How a driver writes its barometer's line.
struct Driver {
  double error_m = 0;
  bool is_pressure = false;
  bool has_reference = false;
  bool is_old = false;    // its daemon neither states nor reads a datum
  bool is_guest = false;  // it sends no reports
};

constexpr double kWeatherM = 73;
constexpr Driver kHeight{};
constexpr Driver kReferencedHeight{0, false, true};
constexpr Driver kPressure{kWeatherM, true};
constexpr Driver kReferencedPressure{kWeatherM, true, true};

// Devices on floors that are 5 m apart, after some epochs in which all hear each other.
std::deque<Neighbourhood> stacked(const std::vector<Driver>& drivers) {
  std::deque<Neighbourhood> devices;
  for (DeviceId id = 1; id <= drivers.size(); ++id) devices.emplace_back(id);
  for (LocalNs now = kNsPerSecond; now < 5 * kNsPerSecond; now += kNsPerSecond) {
    for (DeviceId i = 0; const Driver& driver : drivers) {
      hal::Readings readings;
      readings.barometer.push_back({now, 20 + 5 * i + driver.error_m,
                                    driver.has_reference ? std::optional(driver.error_m) : std::nullopt,
                                    false, driver.is_pressure});
      Neighbourhood& sender = devices[i++];
      sender.add_readings(readings, now);
      if (driver.is_guest) continue;
      const Bytes report = sender.make_report(now);
      for (Neighbourhood& device : devices)
        device.add_report(i, report, now, driver.is_old ? std::nullopt : sender.make_datum());
    }
    for (Neighbourhood& device : devices) device.solve(now, now, {});
  }
  return devices;
}

void expect_true_differences(const std::vector<Driver>& drivers) {
  const std::deque<Neighbourhood> devices = stacked(drivers);
  for (DeviceId own = 0; own < devices.size(); ++own) {
    if (drivers[own].has_reference) {
      EXPECT_NEAR(devices[own].own_motion().height_m.value_or(NAN), 20 + 5 * own, 0.3) << own;
    }
    for (DeviceId peer = 0; peer < devices.size(); ++peer) {
      if (peer == own) continue;
      EXPECT_NEAR(devices[own].relative(peer + 1).value().offset_m.z(), 5.0 * peer - 5.0 * own, 0.3)
          << own << " sees " << peer;
    }
  }
}

TEST(Datum, ReferencesTieEveryFormOfTheLine) {
  expect_true_differences({kReferencedHeight, kReferencedPressure});
  expect_true_differences({kReferencedHeight, {-30, false, true}});
  expect_true_differences({kPressure, kReferencedPressure});
  expect_true_differences({kHeight, kReferencedPressure});
  expect_true_differences({{8}, {8, false, true}});
  expect_true_differences({kPressure, kHeight, kReferencedHeight, kReferencedPressure});
}

TEST(Datum, APeerThatStatesNoneIsTakenToWriteTheSameForm) {
  expect_true_differences({kReferencedPressure, {kWeatherM, true, true, true}});
}

TEST(Datum, OpenSuchAPeerMayWriteAnotherForm) {
  const double above_m =
      stacked({kReferencedHeight, {kWeatherM, true, true, true}}).front().relative(2).value().offset_m.z();
  testing::expect_failure("above_m", [&] { EXPECT_NEAR(above_m, 5, 0.3); });
}

TEST(Datum, AGuestsPressureIsComparedWithPlainHeightsOnlyByItsReference) {
  const auto host_above_m = [](Driver guest) {
    guest.is_guest = true;
    return stacked({kHeight, guest}).back().relative(1).value().offset_m.z();
  };
  EXPECT_NEAR(host_above_m(kReferencedPressure), -5, 0.3);
  EXPECT_EQ(host_above_m(kPressure), 0);
}

TEST(Datum, WithoutAReferenceAPressureIsComparedOnlyWithPressures) {
  const std::deque<Neighbourhood> devices = stacked({kPressure, kHeight, kPressure, kHeight});
  for (const DeviceId own : {0, 1}) {
    EXPECT_NEAR(devices[own].relative(own + 3).value().offset_m.z(), 10, 0.3);
    EXPECT_EQ(devices[own].relative(own + 2).value().offset_m.z(), 0);
  }
}

TEST(Datum, APlainHeightsIsEmpty) {
  EXPECT_TRUE(stacked({kHeight, kHeight}).front().make_datum().value().empty());
}

}  // namespace
}  // namespace canopy::relative_nav
