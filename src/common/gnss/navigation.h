// Broadcast navigation data, with the names and units of IS-GPS-200. Angles are in radians, and every time
// is GPS time, whatever the system.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "gnss/satellite.h"
#include "gnss/time.h"

namespace canopy::gnss {

struct Ephemeris {
  int prn = 0;
  int iode = 0;
  int iodc = 0;
  int health = 0;  // zero if the signal on L1 is sound
  GpsTime toe;
  GpsTime toc;
  double af0 = 0, af1 = 0, af2 = 0, tgd = 0;
  double sqrt_a = 0, e = 0, i0 = 0, omega0 = 0, omega = 0, m0 = 0;
  double delta_n = 0, omega_dot = 0, idot = 0;
  double cuc = 0, cus = 0, crc = 0, crs = 0, cic = 0, cis = 0;
  System system = System::kGps;
  // The range error that the system predicts, 1 sigma: URA or SISA. Zero if the record does not say.
  double accuracy_m = 0;
  double a_dot = 0, delta_n_dot = 0;  // only BeiDou's CNV1 message has these
  std::optional<GpsTime> sent{};      // a time at which it was on the air, if its file says

  SatelliteId id() const { return {system, prn}; }
};

struct Klobuchar {
  std::array<double, 4> alpha{};
  std::array<double, 4> beta{};
};

// Whether GPS's message can carry these terms.
bool can_be_sent(const Klobuchar& terms);

struct NavigationData {
  std::vector<Ephemeris> ephemerides;  // any number for each satellite, right or wrong
  Klobuchar ionosphere;
  int leap_seconds = 18;
  // A leap second that is announced: the count from `next_leap` on.
  int next_leap_seconds = 0;
  std::optional<GpsTime> next_leap{};
  // Lines of its file that hold impossible values and were not used, each with its number and the cause.
  std::vector<std::string> passed_over{};
};

// A record that predicts a larger range error is not used. GPS's "at your own risk" and Galileo's "no
// accuracy prediction" both lie beyond it.
inline constexpr double kWorstAccuracyM = 48;
inline constexpr double kNoAccuracyPredictionM = 8192;

// The health of a record whose satellite has no signal on L1 at all. No message has this value.
inline constexpr int kSendsNoSignal = 1024;

inline bool usable(const Ephemeris& record) {
  return record.health == 0 && record.accuracy_m <= kWorstAccuracyM;
}

// What nearly all of a system's records predict.
double usual_accuracy_m(System system);

// The range error, 1 sigma, that a record predicts beyond what its system's records usually do. Its square
// adds to a range's variance.
double excess_sigma_m(const Ephemeris& record);

// Orders a satellite's records as they were sent, as far as their toes show that.
std::int64_t recency(const Ephemeris& record);

// Without copies, usable records that are no orbit of their system or that others contradict, and ionosphere
// terms that cannot be sent. The records that are not usable stay, because they say when their satellite must
// be left out. A record that was sent before a warning with an earlier toe becomes a warning too, and a
// warning lasts until the record that lifts it was sent. So from here on the toes alone decide, and no record
// says when it was sent.
NavigationData vetted(const NavigationData& data);

// A position takes this many.
inline constexpr std::ptrdiff_t kLeastValidSatellites = 4;

// No record is used further than this from its toe. The extra minutes let a run cross the edge of two hours.
inline constexpr double kEphemerisValidS = 7200 + 600;

// The valid record whose toe is nearest to `time`. Null if there is none, or if the satellite's present word
// is that it must not be used: an earlier record never stands in.
const Ephemeris* select_ephemeris(const NavigationData& data, SatelliteId satellite, GpsTime time);
// For a GPS satellite.
const Ephemeris* select_ephemeris(const NavigationData& data, int prn, GpsTime time);
// select_ephemeris for every satellite that has a record then, in order, in one pass.
std::vector<const Ephemeris*> select_ephemerides(const NavigationData& data, GpsTime time);
// The systems that have records at `time`. A search starts from GPS wherever it can, so GPS counts only with
// enough satellites for that.
SystemSet navigated_systems(const NavigationData& data, GpsTime time);
// Of vetted data, at most `most` records within six hours of `time`. They give the same choice as all do, for
// the next ten minutes or more.
NavigationData records_near(const NavigationData& data, GpsTime time, std::size_t most);

// The leap seconds that `data` states at `time`, beyond the table of gnss/time.h.
int claimed_leap_seconds(const NavigationData& data, GpsTime time);
// Those, or none if there cannot have been so many by then. Add them to a GPS time that was read from UTC,
// and take them from one before it is written as UTC.
int unlisted_leap_seconds(const NavigationData& data, GpsTime time);

}  // namespace canopy::gnss
