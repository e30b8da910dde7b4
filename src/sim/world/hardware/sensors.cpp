#include "world/hardware/sensors.h"

#include <Eigen/Geometry>
#include <algorithm>
#include <functional>

#include "world/hardware/wifi_fit.h"
#include "world/hardware/wifi_ranging.h"

namespace canopy::world {
namespace {

constexpr double kSpeedScaleSigma = 0.05;
constexpr double kHeadingSigmaRad = 10 * kRadPerDeg;
constexpr double kHeadingWanderS = 60;
constexpr double kSpeedNoiseMS = 0.1;
constexpr double kGravityMS2 = 9.81;
constexpr double kAccelerometerBiasMS2 = 0.1;
constexpr double kAccelerometerNoiseMS2 = 0.05;
constexpr double kAccelerometerScaleSigma = 0.01;
constexpr double kAccelerometerFullScaleMS2 = 16 * kGravityMS2;
// The tilt drifts at this rate, in a direction that changes over a minute. wander() turns through a right
// angle in each period, which gives the tilt's own deviation: 3.8 degrees on each axis.
constexpr double kTiltRateRadS = 0.1 * kRadPerDeg;
constexpr double kTiltWanderS = 60;
constexpr double kTiltSigmaRad = kTiltRateRadS * kTiltWanderS / (kPi / 2);
constexpr double kBarometerDeviceSigmaM = 1;
constexpr double kBarometerVenueSigmaM = 8;
constexpr double kBarometerNoiseM = 0.3;
constexpr double kReferenceBarometerSigmaM = 0.5;
constexpr double kRangingSigmaPerM = 0.01;
constexpr double kBlockedExcessS = 10;
constexpr Interval kTurnaroundS{200e-6, 800e-6};
constexpr Interval kExchangeTimeErrorS{0, 0.02};  // as a driver notes it, with no timestamps
constexpr double kEarthRadiusM = 6371e3;

// A wholly fixed error would let a device read its true motion and clock rate from the differences.
constexpr double kAssistWanderShare = 0.1;
constexpr double kAssistWanderS = 10;

// The errors of one kind of assistance, as shares of its limit: half is the venue's, half the device's.
class AssistError {
 public:
  AssistError(Key key, const Device& device, double time_s)
      : venue_(key.with("venue").with(device.site_at(time_s).index)),
        own_(key.with(device.id())),
        time_s_(time_s) {}

  double scalar() const { return mix(venue_.uniform({-1, 1}), own_.uniform({-1, 1}), wobble(0)); }

  Vec3 venue_vector() const { return in_ball(venue_) / 2; }
  Vec3 own_vector() const {
    return mix<Vec3>(Vec3::Zero(), in_ball(own_),
                     Vec3(wobble(0), wobble(1), wobble(2)) / std::numbers::sqrt3);
  }

 private:
  template <typename T>
  static T mix(const T& venue, const T& own, const T& wobble) {
    return (venue + (1 - kAssistWanderShare) * own + kAssistWanderShare * wobble) / 2;
  }

  static Vec3 in_ball(Key key) {
    const Vec3 direction(key.with(1).normal(), key.with(2).normal(), key.with(3).normal());
    return direction.normalized() * std::cbrt(key.uniform());
  }

  double wobble(int axis) const {
    return std::tanh(wander(own_.with("wander").with(axis), time_s_, kAssistWanderS));
  }

  Key venue_;
  Key own_;
  double time_s_;
};

// A bad_assist event takes the place of the venue's half of the error. The device's half stays, or peers
// could read their true relative positions from their assistance.
gnss::Geodetic assisted_position(const World& world, const Device& device, double time_s) {
  const Site& site = device.site();
  const double taken_s = world.scenario().assist.follows ? time_s : device.member().enter_s;
  const AssistError error(world.key("assisted position"), device, taken_s);
  const double limit_m = world.scenario().assist.position_m;
  const Vec3 here = device.motion(taken_s).position + limit_m * error.own_vector();
  const std::optional<int> bad = device.latest_event(time_s, moves_assistance);
  if (!bad) return gnss::to_geodetic(site.to_ecef(here + limit_m * error.venue_vector()));
  // Along the ground, so that it stays a believable place however far off it is.
  const double angle = world.scenario().events[*bad].position_m / kEarthRadiusM;
  const Vec3 step = std::sin(angle) * world.event_direction(*bad) + (std::cos(angle) - 1) * Vec3::UnitZ();
  gnss::Geodetic place = gnss::to_geodetic(site.to_ecef(here + kEarthRadiusM * step));
  place.height_m = site.centre.height_m + here.z();
  return place;
}

// Devices are told twice the furthest that any link reaches, as a limit.
double told_range_m(const Scenario& scenario) {
  double range_m = scenario.link.range_m;
  for (const Event& event : scenario.events) range_m = std::max(range_m, event.link.range_m.value_or(0));
  return 2 * range_m;
}

// A pair is blocked for the whole run. Its excess is redrawn every ten seconds.
double blocked_excess_m(const World& world, DeviceId a, DeviceId b, double time_s) {
  const RangingSettings& settings = world.scenario().ranging;
  const Key pair = world.key("blocked").with(std::min(a, b)).with(std::max(a, b));
  if (!pair.chance(settings.blocked)) return 0;
  const auto period = static_cast<std::int64_t>(time_s / kBlockedExcessS + pair.with("phase").uniform());
  return pair.with(period).exponential(settings.blocked_excess_m);
}

// An event that drew both ends counts once.
double bad_ranging_m(const World& world, const Device& a, const Device& b, double time_s) {
  const auto excess_m = [&](int index) {
    const Event& event = world.scenario().events[index];
    return event.kind == EventKind::kBadRanging && event.active(time_s) ? event.excess_m : 0;
  };
  double sum_m = 0;
  for (const int index : a.member().events) sum_m += excess_m(index);
  for (const int index : b.member().events) sum_m += a.drawn_by(index) ? 0 : excess_m(index);
  return sum_m;
}

bool gives_timestamps(const World& world, const Device& device) {
  const RangingSettings& settings = world.scenario().ranging;
  return settings.timestamps && !device.member().guest &&
         !world.key("distance only").with(device.id()).chance(settings.distance_only);
}

// What the ranging radio's clock reads at `time_s`, with an error of `late_s` in the stamp. A foreign clock
// is one of three kinds: the oscillator behind a fixed delay, another crystal that was set from it at the
// start, or another crystal whose count wraps, as UWB's does. Radios correct an exchange for the difference
// in rate, so the drift is that at `exchange_s`.
LocalNs stamp(const World& world, const Device& device, double exchange_s, double time_s, double late_s) {
  constexpr Interval kDelayS{0.5e-6, 200e-6};
  constexpr Interval kCrystalError{-20e-6, 20e-6};
  constexpr LocalNs kWrapNs = 17'207'401'025;
  const Oscillator& oscillator = device.oscillator();
  const LocalNs own =
      oscillator.origin_ns() + std::llround((time_s + oscillator.bias_s(time_s) + late_s) * 1e9);
  const Key key = world.key("foreign timestamps").with(device.id());
  if (!key.chance(world.scenario().ranging.foreign_timestamps)) return own;
  const double kind = key.with("kind").uniform({0, 3});
  if (kind < 1) return own + std::llround(1e9 * key.with("delay").uniform(kDelayS));
  const LocalNs drifted = own + std::llround(1e9 * exchange_s * key.with("crystal").uniform(kCrystalError));
  return kind < 2 ? drifted : drifted % kWrapNs;
}

// The far end of an exchange: a device or an anchor.
struct Responder {
  DeviceId id = 0;
  Vec3 ecef = Vec3::Zero();
  double bad_ranging_m = 0;
  bool gives_timestamps = false;
  std::function<LocalNs(double time_s, double late_s)> stamp;
};

hal::RangingResult exchange_with(const World& world, const Device& asker, const Responder& peer,
                                 double time_s, Key noise) {
  Random random(noise);
  const double distance_m = (asker.ecef(time_s) - peer.ecef).norm();
  const bool is_wifi = world.scenario().ranging.errors == RangingErrorKind::kWifi;
  const double sigma_m =
      is_wifi ? wifi_fit::kNoiseM : world.scenario().ranging.sigma_m + kRangingSigmaPerM * distance_m;
  const double path_error_m = is_wifi
                                  ? WifiPath(world, asker.id(), peer.id, time_s).error_m(noise.with("path"))
                                  : blocked_excess_m(world, asker.id(), peer.id, time_s);
  // Half the sum of the two legs' errors is the range's, and half their difference is the clock offset's.
  const double range_error_m = sigma_m * random.normal() + path_error_m + peer.bad_ranging_m;
  const double clock_error_m = sigma_m * random.normal();
  const double flight_s = distance_m / kLightSpeed;
  const double replied_s = time_s + flight_s + random.next().uniform(kTurnaroundS);

  hal::RangingResult result;
  result.peer = peer.id;
  if (!gives_timestamps(world, asker) || !peer.gives_timestamps) {
    result.sent = asker.oscillator().local_ns(time_s + random.next().uniform(kExchangeTimeErrorS));
    result.distance_m = distance_m + range_error_m;
    return result;
  }
  // No driver knows that its radio is on a foreign clock.
  result.sent_is_local = true;
  result.sent = stamp(world, asker, time_s, time_s, 0);
  result.peer_received = peer.stamp(time_s + flight_s, (range_error_m + clock_error_m) / kLightSpeed);
  result.peer_replied = peer.stamp(replied_s, 0);
  result.received =
      stamp(world, asker, time_s, replied_s + flight_s, (range_error_m - clock_error_m) / kLightSpeed);
  return result;
}

// Dead reckoning and the accelerometer take their north from one compass.
Eigen::Rotation2Dd heading_error(const World& world, const Device& device, double time_s) {
  const Key key = world.key("motion").with(device.id()).with("heading");
  return Eigen::Rotation2Dd(kHeadingSigmaRad * wander(key, time_s, kHeadingWanderS));
}

// The instant whose height the device's barometer reads at `time_s`.
double barometer_stuck_at_s(const World& world, const Device& device, double time_s) {
  double at_s = time_s;
  for (const int index : device.member().events) {
    const Event& event = world.scenario().events[index];
    if (event.stuck && event.active(time_s)) at_s = std::min(at_s, event.at_s);
  }
  return at_s;
}

}  // namespace

double assisted_frequency_ppm(const World& world, const Device& device, double time_s) {
  return 1e6 * device.oscillator().frequency_error(time_s) +
         world.scenario().assist.frequency_ppm *
             AssistError(world.key("assisted frequency"), device, time_s).scalar();
}

hal::Assistance read_assistance(const World& world, const Device& device, double time_s) {
  const AssistSettings& limits = world.scenario().assist;
  hal::Assistance assistance;
  assistance.at = device.oscillator().local_ns(time_s);
  assistance.time_limit_s = limits.time_ms / 1000;
  assistance.time =
      world.gps_time(time_s) +
      assistance.time_limit_s * AssistError(world.key("assisted time"), device, time_s).scalar();
  if (const auto bad = device.latest_event(time_s, [](const Event& event) { return event.time_s != 0; })) {
    assistance.time = assistance.time + world.scenario().events[*bad].time_s;
  }
  assistance.position = assisted_position(world, device, time_s);
  assistance.position_limit_m = limits.position_m;
  assistance.sample_delay_s = 0;
  assistance.position_follows = limits.follows;
  assistance.frequency_ppm = assisted_frequency_ppm(world, device, time_s);
  assistance.frequency_limit_ppm = limits.frequency_ppm;
  assistance.link_kbit_s = world.link_settings(device.id(), device.id(), time_s).kbit_s;
  const Interval& tuner_hz = world.scenario().clock.carrier_offset_hz;
  assistance.tuner_limit_hz = std::max(-tuner_hz.low, tuner_hz.high);
  assistance.link_range_m = told_range_m(world.scenario());
  assistance.ranging_partners = world.scenario().ranging.partners.value_or(0);
  return assistance;
}

hal::MotionSample read_motion(const World& world, const Device& device, double time_s, Key noise) {
  const Key key = world.key("motion").with(device.id());
  const Vec3 step = device.walk(time_s).position - device.walk(time_s - kMotionPeriodS).position;
  Vec2 velocity = step.head<2>() / kMotionPeriodS;
  if (!velocity.isZero(0))
    velocity = (1 + kSpeedScaleSigma * key.normal()) * (heading_error(world, device, time_s) * velocity);
  return {device.oscillator().local_ns(time_s), velocity.x() + kSpeedNoiseMS * noise.with(1).normal(),
          velocity.y() + kSpeedNoiseMS * noise.with(2).normal()};
}

hal::AccelerationSample read_acceleration(const World& world, const Device& device, double time_s,
                                          Key noise) {
  const Key key = world.key("accelerometer").with(device.id());
  const Vec3 change_m_s = device.motion(time_s).velocity - device.motion(time_s - kMotionPeriodS).velocity;
  const Vec2 felt_m_s2 = heading_error(world, device, time_s) * Vec2(change_m_s.head<2>() / kMotionPeriodS);
  // A start and a stop between two readings cancel in the mean, but the sensor has reached its full scale.
  if (felt_m_s2.norm() < 2 * kGravityMS2 &&
      device.is_jolted({time_s - kMotionPeriodS, time_s}, kAccelerometerFullScaleMS2))
    return {device.oscillator().local_ns(time_s), kAccelerometerFullScaleMS2, 0};
  const auto read_m_s2 = [&](int axis) {
    const Key own = key.with(axis);
    const double tilt_rad = kTiltSigmaRad * wander(own.with("tilt"), time_s, kTiltWanderS);
    return std::clamp((1 + kAccelerometerScaleSigma * own.with("scale").normal()) * felt_m_s2[axis] +
                          kGravityMS2 * std::sin(tilt_rad) +
                          kAccelerometerBiasMS2 * own.with("bias").normal() +
                          kAccelerometerNoiseMS2 * noise.with("accelerometer").with(axis).normal(),
                      -kAccelerometerFullScaleMS2, kAccelerometerFullScaleMS2);
  };
  return {device.oscillator().local_ns(time_s), read_m_s2(0), read_m_s2(1)};
}

bool has_barometer(const World& world, const Device& device, double time_s) {
  const auto silences = [](const Event& event) {
    return event.kind == EventKind::kBadBarometer && event.silent;
  };
  return world.key("has barometer").with(device.id()).chance(device.venue().barometers) &&
         !device.latest_event(time_s, silences);
}

// A stuck barometer keeps its noise, as one whose vent is blocked does, so no device can tell it by that.
hal::BarometerSample read_barometer(const World& world, const Device& device, double time_s, Key noise) {
  const Key key = world.key("barometer");
  const Key site = key.with("venue").with(device.site_at(time_s).index);
  const double weather_m = kBarometerVenueSigmaM * site.normal();
  const double bias_m = weather_m + kBarometerDeviceSigmaM * key.with(device.id()).normal() +
                        device.sum_of(EventKind::kBadBarometer, &Event::offset_m, time_s);
  const double height_m =
      gnss::to_geodetic(device.ecef(barometer_stuck_at_s(world, device, time_s))).height_m;
  hal::BarometerSample sample{device.oscillator().local_ns(time_s),
                              height_m + bias_m + kBarometerNoiseM * noise.normal()};
  if (device.venue_at(time_s).reference_pressure) {
    sample.reference_error_m = weather_m + kReferenceBarometerSigmaM * site.with("reference").normal() +
                               kBarometerNoiseM * noise.with("reference").normal();
  }
  return sample;
}

hal::RangingResult exchange_ranging(const World& world, const Device& asker, const Device& peer,
                                    double time_s, Key noise) {
  const Responder responder{
      peer.id(), peer.ecef(time_s), bad_ranging_m(world, asker, peer, time_s), gives_timestamps(world, peer),
      [&](double at_s, double late_s) { return stamp(world, peer, time_s, at_s, late_s); }};
  return exchange_with(world, asker, responder, time_s, noise);
}

// An anchor's crystal is of the devices' kind, and its rate swings as fast as theirs can ramp.
hal::RangingResult exchange_ranging(const World& world, const Device& asker, const Anchor& anchor,
                                    double time_s, Key noise) {
  const auto read_clock = [&](double at_s, double late_s) {
    constexpr double kSwingS = 60;
    const ClockSettings& clock = world.scenario().clock;
    Random random(world.key("anchor clock").with(anchor.id));
    const LocalNs origin_ns = std::llround(random.uniform(1e12, 1e15));
    const double rate = 1 + 1e-6 * random.next().uniform(clock.offset_ppm);
    const double swing_s = 1e-9 * random.next().uniform(clock.ramp_ppb_s) * square(kSwingS);
    return origin_ns + std::llround((rate * at_s - swing_s * std::cos(at_s / kSwingS) + late_s) * 1e9);
  };
  const Responder responder{anchor.id, true_ecef(world, anchor, time_s),
                            bad_ranging_m(world, asker, asker, time_s), true, read_clock};
  return exchange_with(world, asker, responder, time_s, noise);
}

}  // namespace canopy::world
