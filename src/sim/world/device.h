// The truth about one device. Times are true seconds since the start of the run.
#pragma once

#include "world/conditions.h"
#include "world/hardware/oscillator.h"
#include "world/population.h"
#include "world/rides.h"
#include "world/sky.h"
#include "world/trajectory.h"

namespace canopy::world {

class World;

// The point whose signals a device receives.
struct Antenna : Motion {
  double relay_m = 0;  // every signal, code and carrier alike, then travels this much further
};

// Whether the event gives its devices another place's signals.
inline bool moves_signal(const Event& event) {
  return event.kind == EventKind::kLiar || event.kind == EventKind::kRepeater;
}

// Any peer may withhold, damage or replay a bulletin, so a forger that does nothing else stays sound.
inline bool spoils_only_bulletins(const Event& event) {
  return event.kind == EventKind::kForge && event.bulletins != Relaying::kHonest &&
         event.grids == Forgery::kHonest && event.db == 0 && event.precision == 1 &&
         event.reports == Forgery::kHonest && event.beacons == Beacons::kHonest && event.time_s == 0;
}

inline bool forges_messages(const Event& event) {
  return event.kind == EventKind::kForge && !spoils_only_bulletins(event);
}

// Whether it makes its devices unsound.
inline bool corrupts(const Event& event) {
  return moves_signal(event) || event.kind == EventKind::kBadRanging || forges_messages(event);
}

// Whether it puts its devices' assistance in the wrong place.
inline bool moves_assistance(const Event& event) { return event.position_m != 0; }

// Immutable, so any thread may ask anything.
class Device {
 public:
  Device(const World& world, const Member& member);

  DeviceId id() const { return member_.id; }
  const Member& member() const { return member_; }
  // Where it entered. Its places and its satellites' paths are given in that site for the whole run.
  const Site& site() const { return site_; }
  const Venue& venue() const { return venue_; }
  const Sky& sky() const;
  // Whose conditions it has. A `transfer` changes them.
  const Site& site_at(double time_s) const;
  const Venue& venue_at(double time_s) const;
  // The site in which an event drew it, which has that event's antenna and satellites.
  int site_of(int event) const;
  // As those of Sky, under the blocked sector of each venue that it is in.
  const std::vector<gnss::SatelliteId>& satellites() const {
    return member_.moves.empty() ? sky().satellites() : satellites_;
  }
  bool sees(gnss::SatelliteId satellite, double time_s) const;
  std::vector<gnss::SatelliteId> blocked(double time_s) const;
  const Oscillator& oscillator() const { return oscillator_; }

  // On foot alone: what motion sensors feel.
  Motion walk(double time_s) const { return trajectory_.at(time_s); }
  // Where it really is: `walk` and `carry`.
  Motion motion(double time_s) const;
  Vec3 ecef(double time_s) const { return site_.to_ecef(motion(time_s).position); }
  // Its own `motion`, unless a `liar` or `repeater` has drawn it.
  Antenna antenna(double time_s) const;

  // The draw from the venue's cn0_dbhz, before any event.
  double drawn_cn0_dbhz(gnss::SatelliteId satellite, double time_s = 0) const;
  // How much its radio delays one system's signals.
  double signal_delay_m(gnss::System system) const;
  SignalConditions signal_conditions(double time_s) const;
  // Over the satellites that are not blocked, after every event and before shadowing.
  double median_cn0_dbhz(double time_s) const;
  // Whether a sample_gap event openly drops the samples of this instant. A silent gap is a step back of the
  // oscillator instead, since the count of samples is the device's clock.
  bool sample_dropped(double time_s) const;

  ProcessConditions process_conditions(double time_s) const;
  // When its latest process started.
  double started_s(double time_s) const;
  // Whether no event has its process dead or paused at any time in [from_s, to_s).
  bool runs_throughout(double from_s, double to_s) const;

  // The index of the latest event of this kind that is in force for it.
  std::optional<int> latest_event(EventKind kind, double time_s) const;
  // The same, among the events that `counts`.
  std::optional<int> latest_event(double time_s, bool (*counts)(const Event&)) const;
  // The sum of one key over the events of this kind that are in force for it.
  double sum_of(EventKind kind, double Event::*key, double time_s) const;
  bool drawn_by(int event) const;
  // Whether a level ride starts or stops in this time, faster than `over_m_s2`.
  bool is_jolted(Interval time_s, double over_m_s2) const;

 private:
  const World& world_;
  const Member& member_;
  const Site& site_;
  const Venue& venue_;
  Key key_;
  Key hardware_key_;  // the same on an earlier day
  Trajectory trajectory_;
  Oscillator oscillator_;
  std::vector<gnss::SatelliteId> satellites_;  // if it has moves
};

}  // namespace canopy::world
