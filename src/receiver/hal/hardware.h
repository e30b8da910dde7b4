// What a device's hardware gives it besides the satellite signal.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "base/types.h"
#include "gnss/geodesy.h"
#include "gnss/navigation.h"

namespace canopy::hal {

// The largest offset of a tuner that the searches cover.
inline constexpr double kMostCarrierOffsetHz = 1200;
// Behind a longer delay of the samples, the shortest window and its fusion do not fit before the deadline.
inline constexpr double kMostSampleDelayS = 0.5;

// Coarse knowledge from the phone's network, renewed about once a second. Its errors persist.
struct Assistance {
  LocalNs at = 0;
  gnss::GpsTime time;  // GPS time when the oscillator read `at`
  double time_limit_s = 0;
  gnss::Geodetic position;
  double position_limit_m = 0;
  double frequency_ppm = 0;  // positive if the oscillator runs fast
  double frequency_limit_ppm = 0;
  double link_kbit_s = 0;
  // The most by which the oscillator's reading lags the samples at the antenna, as it does when samples are
  // dated by their arrival. It is 0 if they are dated at the antenna. A device gives no output until it is
  // stated.
  std::optional<double> sample_delay_s{};
  double link_range_m = 0;  // no neighbour that is heard is further off; 0 if that is not known
  // The most that the tuner adds to every carrier. It is 0 if the tuner runs from the samples' oscillator.
  double tuner_limit_hz = kMostCarrierOffsetHz;
  // Whether `position` goes with the device in each second, in a tunnel too, to within a tenth of its limit.
  // A fixed place does not, and nor does that of a cell or an access point.
  // It keeps a witnessed bound from growing by 100 m a second. It is off because a false yes breaks bounds.
  // Turn it on only for such a source. See journal/bugs/device-04-witnessed-place-stays-behind.md.
  bool position_follows = false;
  // Whether the present time is within the limit too, and not only the time of the newest sample. So it is if
  // `time` is the host's clock. A stated delay then need not be allowed for on top of the limit.
  // That took one device behind a slow radio from 30 missed epochs of 30 to none. It is off because a false
  // yes makes deadlines late. See journal/bugs/pooler-06-delay-counted-twice.md.
  bool time_covers_present = false;
  // Whether `position` moves in jumps, as that of a cell or an access point does. Its changes then show no
  // ride.
  bool position_jumps = false;
  // The most peers with which the ranging radio holds sessions at one time, or 0 if it needs no sessions.
  int ranging_partners = 0;
};

// The oscillator's reading is good to a millisecond, so two readings of one instant differ by up to this.
inline constexpr LocalNs kReadingErrorNs = 2 * kNsPerMs;
// A radio starts an exchange within this of its request. A busy one may start some of them later.
inline constexpr LocalNs kLatestRangingStartNs = 40 * kNsPerMs;
// On a radio with sessions, the first request for a peer opens one, and requests get results from this long
// after. A session that neither end has used for the idle time gives up its place.
inline constexpr LocalNs kSessionSetUpNs = 2 * kNsPerSecond;
inline constexpr LocalNs kSessionIdleNs = 10 * kNsPerSecond;

// Names a request for ranging. It is the oscillator's reading at the request, but a driver only echoes it.
using RangingToken = LocalNs;

// A two-way exchange. Only the device that began it gets the result.
//
// A result echoes its request's token, or states its own time in `sent`. Any other is dropped and counted,
// because its arrival does not show its age. With a token the timestamps may count on any clock, and may
// wrap.
struct RangingResult {
  DeviceId peer = 0;
  LocalNs sent = 0;           // on this device's radio
  LocalNs peer_received = 0;  // on the peer's
  LocalNs peer_replied = 0;   // on the peer's, under a millisecond later
  LocalNs received = 0;       // on this device's
  // From a radio that gives no timestamps. `sent` is then the oscillator's reading at the exchange, to about
  // 50 ms, or 0 if the driver does not know it. The other three are not read.
  std::optional<double> distance_m = std::nullopt;
  std::optional<RangingToken> token = std::nullopt;
  // The driver states that this radio counts on the samples' oscillator. Timestamps without a token need
  // that. With one, it spares the deadline `kLatestRangingStartNs`, if the radio also starts at once.
  bool sent_is_local = false;
};

// Dead-reckoned velocity over the 100 ms that end at `at`. Height changes show in the barometer.
struct MotionSample {
  LocalNs at = 0;
  double east_m_s = 0;
  double north_m_s = 0;
};

// The mean horizontal acceleration over the `span` that ends at `at`, without gravity. It feels walking and
// vehicles alike. A driver leaves out a span in which its sensor lost samples or reached its full scale.
struct AccelerationSample {
  static constexpr LocalNs kShortestSpanNs = 5 * kNsPerMs;
  static constexpr LocalNs kLongestSpanNs = 100 * kNsPerMs;

  LocalNs at = 0;
  double east_m_s2 = 0;
  double north_m_s2 = 0;
  LocalNs span = kLongestSpanNs;
};

struct BarometerSample {
  // A reading is used for this long.
  static constexpr LocalNs kLifeNs = 3 * kNsPerSecond;

  LocalNs at = 0;
  double height_m = 0;  // above the ellipsoid
  // Where the venue has a reference barometer: the height that it reads, less its surveyed height.
  std::optional<double> reference_error_m = std::nullopt;
  // The height counts from a datum that the neighbours share but that is not known, as in a local survey.
  bool relative_only = false;
  // The height is the standard atmosphere's for a pressure, so it is off by the weather and the geoid.
  bool is_pressure_height = false;
};

// Antennas that stand still at surveyed places.
struct Site {
  std::map<DeviceId, Vec3> offsets_m;  // east, north and up from any one origin
  double limit_m = 1;                  // on the error of each offset: a tape's, or a floor plan's
  double heading_limit_deg = 3;        // on the error of the survey's north: a map's, or a careful compass's
  // For a survey that also gives the ranges: how far a slip may have put each height off, unseen by them.
  std::map<DeviceId, double> height_doubts_m{};
  // The same in the plane, where an antenna's own signal has checked the survey: its mean place by that
  // signal, from any one origin, and a deviation on each axis that covers the tails of its error.
  struct Seen {
    Vec2 position_m = Vec2::Zero();
    double overbound_m = 0;
  };
  std::map<DeviceId, Seen> seen{};
  // Where nothing has checked an antenna's place or time: how far from its peers' guess it may be.
  std::map<DeviceId, double> unchecked_m{};
};

// Everything new since the last poll.
struct Readings {
  std::shared_ptr<const gnss::NavigationData> navigation;  // null if unchanged
  std::optional<Assistance> assistance;
  std::optional<std::vector<DeviceId>> neighbours;  // the whole list
  // That list is never out of date, as a fixed one is. Any other may lack a crowd that has just come into
  // reach.
  bool neighbours_are_exact = false;
  std::vector<RangingResult> ranging;
  std::vector<MotionSample> motion;
  std::vector<BarometerSample> barometer;
  std::shared_ptr<const Site> site{};  // null if unchanged, or if there is none
  // Whether the ranging radio's timestamps are known to count on another clock than the samples.
  bool foreign_timestamps = false;
  // Breaks in the count of the samples, either of which puts the time in doubt. The front end has moved the
  // count on past samples that were lost earlier, or the count may have stood still while the host slept.
  double skipped_s = 0;
  double slept_s = 0;
  // The samples lag their count by this much more than they did, so as much may have been lost. It holds only
  // until the next poll.
  double overdue_s = 0;
  // From a host with a second clock: by how much the count has fallen behind that, as when samples are lost.
  // It is negative if the count has gained.
  double fell_behind_s = 0;
  std::vector<AccelerationSample> acceleration{};  // if the device has an accelerometer
};

class Hardware {
 public:
  virtual ~Hardware() = default;
  // The oscillator's present reading, good to about a millisecond. It runs on while the process is down.
  virtual LocalNs now() = 0;
  // A second clock that never steps, if the host has one.
  virtual std::optional<std::int64_t> host_now_ns() { return std::nullopt; }
  // How long the calling thread has computed so far, if the host can tell. Otherwise a wait for a core passes
  // for a slow processor.
  virtual std::optional<std::int64_t> computed_ns() { return std::nullopt; }
  virtual Readings poll() = 0;
  // The result must carry `token`. Requests past 8 in 0.999 s are dropped.
  virtual void request_ranging(DeviceId peer, RangingToken token) = 0;
};

}  // namespace canopy::hal
