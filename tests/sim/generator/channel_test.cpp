// The channel against the world's model and against its truth lines.
#include <gtest/gtest.h>

#include "support.h"
#include "world/truth.h"

namespace canopy::generator {
namespace {

const std::string kClean = "rician_k_db = 40\necho_delay_m = 0\nshared_excess_m = 0\n";

Slot slot_of(const world::World& world, DeviceId id, double time_s) {
  Slot slot;
  WorldChannel(world, id).describe(slot_at(world.device(id), time_s), slot);
  return slot;
}

// How much longer than in the truth line each direct path is at the end of a second, beyond
// the delay in the device's radio.
std::map<gnss::SatelliteId, double> excess_over_truth_m(const world::World& world, DeviceId id, int second) {
  const LocalNs local = world.device(id).oscillator().local_ns(second + 1);
  const double into_slot_s = static_cast<double>(local % (kMsPerSlot * kNsPerMs)) * 1e-9;
  const std::vector<world::TrueSatellite> truth = world::truth_at(world, id, second, 0).satellites;
  std::map<gnss::SatelliteId, double> excess_m;
  for (const Arrival& arrival : slot_of(world, id, second + 1).arrivals) {
    const auto satellite = std::ranges::find(truth, arrival.id, &world::TrueSatellite::id);
    if (arrival.power_hz == 0 || satellite == truth.end()) continue;
    const double chips = arrival.chips_at(into_slot_s) - arrival.rays[0].delay_chips;
    excess_m[arrival.id] =
        std::remainder(satellite->code_phase_chips - chips, gnss::signal_of(arrival.id).code_chips) *
            gnss::kChipM -
        world.device(id).signal_delay_m(arrival.id.system);
  }
  EXPECT_GE(excess_m.size(), 6);
  return excess_m;
}

TEST(Channel, CodePhaseIsTheTruthsThroughClockJumpsAndRides) {
  const world::World world(
      venue(5,
            kClean + always("carry", "speed_m_s = 15") +
                "[[event]]\nkind = 'clock_jump'\nat_s = 30\njump_us = -730\njump_ppm = 1",
            kAllSystems));
  for (DeviceId id = 1; id <= 5; ++id) {
    for (const int second : {0, 28, 31, 110}) {
      for (const auto& [satellite, excess_m] : excess_over_truth_m(world, id, second))
        EXPECT_NEAR(excess_m, 0, 0.2);
    }
  }
}

TEST(Channel, DopplerIsTheTruthsLessTheOscillators) {
  const world::World world(venue(3, "walking = 0", kAllSystems));
  for (DeviceId id = 1; id <= 3; ++id) {
    const double oscillator_hz = world.device(id).oscillator().frequency_error(20.5) * gnss::kCarrierHz;
    const std::vector<Arrival> arrivals = slot_of(world, id, 20.5).arrivals;
    for (const world::TrueSatellite& satellite : world::truth_at(world, id, 20, 0).satellites) {
      const Arrival& arrival = *std::ranges::find(arrivals, satellite.id, &Arrival::id);
      if (arrival.power_hz == 0) continue;
      const double doppler_hz = arrival.rays[0].carrier.frequency_hz;
      EXPECT_NEAR(doppler_hz, satellite.doppler_hz - oscillator_hz, 0.3);
      EXPECT_NEAR((arrival.chip_rate_hz / gnss::kChipRateHz - 1) * gnss::kCarrierHz, doppler_hz, 0.1);
    }
  }
}

TEST(Channel, ReflectionDelaysOnlyItsSatellites) {
  const world::World world(
      venue(1, kClean + always("reflection", "satellites = 2\nexcess_m = 80"), kAllSystems));
  const gnss::SatelliteSet reflected = world.event_satellites(0, 0);
  ASSERT_EQ(reflected.size(), 2);
  for (const auto& [satellite, excess_m] : excess_over_truth_m(world, 1, 10)) {
    EXPECT_NEAR(excess_m, reflected.contains(satellite) ? 80 : 0, 0.2);
  }
}

TEST(Channel, LiarHearsAnotherPlaceLouder) {
  const world::World sound(venue(1, kClean));
  const world::World lying(venue(1, kClean + always("liar", "offset_m = 100")));
  for (const auto& [satellite, excess_m] : excess_over_truth_m(lying, 1, 10)) {
    EXPECT_NEAR(excess_m, -100 * lying.event_direction(0).dot(lying.sky(0).path(satellite, 11, {}).direction),
                0.2);
  }
  EXPECT_NEAR(to_db(slot_of(lying, 1, 10).arrivals[0].power_hz / slot_of(sound, 1, 10).arrivals[0].power_hz),
              20, 0.01);
}

TEST(Channel, PowerEchoesAndDropoutsFollowTheModel) {
  const world::World world(venue(300, "rician_k_db = 5\necho_delay_m = 20\nwalking = 1"));
  Moments shadowing_db;
  Moments echo_delay_m;
  Moments dropped;
  double fastest_turn_hz = 0;
  for (DeviceId id = 1; id <= 300; ++id) {
    for (const double time_s : {5.0, 45.0, 85.0}) {
      for (const Arrival& arrival : slot_of(world, id, time_s).arrivals) {
        if (!world.sky(0).visible(arrival.id, time_s)) continue;
        dropped.add(arrival.power_hz == 0 ? 1 : 0);
        if (arrival.power_hz == 0) continue;
        shadowing_db.add(to_db(arrival.power_hz) - world.device(id).drawn_cn0_dbhz(arrival.id));
        const Ray& direct = arrival.rays[0];
        double echo_power_hz = 0;
        for (const Ray& echo : std::span(arrival.rays).subspan(1)) {
          echo_power_hz += square(echo.carrier.amplitude);
          echo_delay_m.add((echo.delay_chips - direct.delay_chips) * gnss::kChipM);
          fastest_turn_hz =
              std::max(fastest_turn_hz, echo.carrier.frequency_hz - direct.carrier.frequency_hz);
        }
        ASSERT_NEAR(to_db(square(direct.carrier.amplitude) / echo_power_hz), 5, 1e-6);
        ASSERT_NEAR((square(direct.carrier.amplitude) + echo_power_hz) / arrival.power_hz, 1, 1e-6);
      }
    }
  }
  EXPECT_NEAR(shadowing_db.mean(), 0, 0.1);
  EXPECT_NEAR(shadowing_db.sigma(), 2, 0.1);
  EXPECT_NEAR(echo_delay_m.mean(), 20, 1);
  EXPECT_NEAR(echo_delay_m.sigma(), 20, 1);
  EXPECT_NEAR(dropped.mean(), 1.55 / 60, 0.006);
  // A walker at 1.8 m/s covers 9.5 wavelengths a second, towards one path and away from the other.
  EXPECT_GT(fastest_turn_hz, 7);
  EXPECT_LT(fastest_turn_hz, 19);
}

TEST(Channel, ExcessPathIsSharedWithinAVenue) {
  const world::World world(venue(2, "copies = 200"));
  Moments excess_m;
  for (DeviceId id = 1; id < 400; id += 2) {
    ASSERT_EQ(world.member(id).site, world.member(id + 1).site);
    const Slot first = slot_of(world, id, 50);
    const Slot second = slot_of(world, id + 1, 50);
    for (std::size_t k = 0; k < first.arrivals.size(); ++k) {
      if (first.arrivals[k].power_hz == 0 || second.arrivals[k].power_hz == 0) continue;
      const double metres = first.arrivals[k].rays[0].delay_chips * gnss::kChipM;
      EXPECT_NEAR(second.arrivals[k].rays[0].delay_chips * gnss::kChipM, metres, 0.02);
      EXPECT_LE(metres, 15.001);
      excess_m.add(metres);
    }
  }
  EXPECT_NEAR(excess_m.mean(), 3, 0.25);
  EXPECT_NEAR(excess_m.sigma(), 3, 0.3);
}

}  // namespace
}  // namespace canopy::generator
