// Solves where each peer is and what its clock reads, relative to this device, from raw measurements alone.
#pragma once

#include <limits>
#include <memory>
#include <optional>
#include <string_view>

#include "hal/hardware.h"
#include "relative_nav/effort.h"
#include "relative_nav/measurements/anchor.h"
#include "relative_nav/measurements/slots.h"

namespace canopy::relative_nav {

// A peer at the solved instant. Vectors are east, north, up.
struct Relative {
  // Whether timestamps give its clock. If not, the offset is good only to the delay of the link, the rate is
  // zero, and their sigmas say so.
  bool clock_known = true;
  // The peer's oscillator reading minus this device's, and how much faster it runs (1e-6 is 1 ppm).
  std::int64_t clock_offset_ns = 0;
  double clock_rate = 0;
  double clock_sigma_m = 0;
  double clock_rate_sigma = 0;
  // The peer's position minus this device's. Where the geometry is open, this is the best guess, even zero,
  // and the horizontal sigma is as large as the doubt.
  Vec3 offset_m = Vec3::Zero();
  double offset_sigma_m = 0;
  // The same in the ranges' own frame, whose rotation and mirror image are arbitrary. None until it is
  // placed.
  std::optional<Vec2> layout_m{};
  double layout_sigma_m = 0;         // of its own place there, on each axis
  Vec2 velocity_m_s = Vec2::Zero();  // the peer's over the ground, as far as sensors and ranges show it
  // When this device last ranged with it. Otherwise the offset came through others, and its whole
  // milliseconds can lag a step of either oscillator by some seconds.
  LocalNs ranged_at = std::numeric_limits<LocalNs>::min();
};

// This device's own motion.
struct OwnMotion {
  Vec2 velocity_m_s = Vec2::Zero();  // at the solved instant, in the same sense as Relative::velocity_m_s
  Vec3 travel_m = Vec3::Zero();      // from the solved instant to the fix's
  bool has_barometer = false;        // which gives the vertical part of that
  // By its barometer, less the bias that has been learned. The sigma holds unless the barometer is wrong.
  std::optional<double> height_m;
  double height_sigma_m = 0;
  double height_doubt_m2 = 0;  // what the chance of that adds to the expected variance
};

// What each satellite adds to the error of a sky position, on each axis. A satellite keeps its bin from grid
// to grid, and a few share one.
struct SatelliteErrors {
  using Bins = Eigen::Array<float, 64, 1>;
  Bins shown_m = Bins::Zero();   // as its residual shows it, with that residual's sign
  Bins excess_m = Bins::Zero();  // under the envelope's mean excess path
};

// The error of a sky position anywhere in the envelope, as deviations on each axis.
struct SkyError {
  double overbound_m = 0;  // covers the whole error, whichever satellites are reflections
  double lasting_m = 0;    // covers the part that a mean over epochs keeps
  double venue_m = 0;      // of the excess paths that the devices of one venue share
  SatelliteErrors satellites{};
  double by_height = 0;  // how far the position moves for each metre by which its grid is aimed too high
  bool has_lost_signal = false;  // in some direction, as a rider's grid has. It then shows nothing of a ride
};

// Where one device's own grid of this epoch puts it, whatever the others' say. The positions of an epoch
// share an unknown translation, so they tell only of relative geometry: above all its rotation and mirror
// image. Up to a fifth may be wrong by any amount, and a standing device's error persists between epochs.
struct SkyPosition {
  DeviceId device = 0;
  Vec2 position_m = Vec2::Zero();
  double sigma_m = 0;  // as expected, on each axis
  // Its oscillator's reading at one GPS time that is the same for all, within a millisecond, by its own
  // signal.
  std::optional<LocalNs> middle = std::nullopt;
  // None if the grid's satellites cannot bound the position. The geometry then takes only its clock.
  std::optional<SkyError> error = std::nullopt;
  Vec2 velocity_m_s = Vec2::Zero();  // at which the grid looked, and found its signal
  double up_m = 0;  // the height at which the grid looked, from an origin that is the same for all
  // False if the lock may be a false one: it is only a find, or few devices are here and it shows little sky.
  bool is_confirmed = true;
  // The degrees of freedom of the grid's residuals. The median misfit of an epoch's grids scales `sigma_m`.
  double freedom = 0;
};

struct Share {
  DeviceId device = 0;  // this device may be among them
  double weight = 0;    // the weights add up to 1
  // How far a ride that began in the window can have taken a peer by the fix's instant, by its own word.
  std::optional<double> ride_reach_m{};
};

// What may be wrong, from the threat model. Blocked pairs and wrong barometers are always allowed for.
struct Faults {
  int peers = 0;            // whose ranges are too long and whose sky positions are wrong, by any amount
  bool own_ranges = false;  // the same of this device
  bool own_signal = false;
  double ride_m_s = 0;  // at which any devices may start or stop, unnoticed by their sensors
  // The own signal shows that no ride has moved this device further, so ranges need not be searched for that.
  double own_ride_m = std::numeric_limits<double>::infinity();
  // If the own signal leaves open a ride that began before it, this is the window's start, from the instant.
  std::optional<double> older_ride_before_s{};
  // How far a ride can have taken this device from its place by the last epoch's fix.
  double last_parted_m = std::numeric_limits<double>::infinity();
  // By its accelerometer, this device has kept within this of a steady way since the window's start.
  double felt_m = std::numeric_limits<double>::infinity();
  // Some signal begins only this long after the instant, so no window shows a ride that has ended by then.
  double unwatched_s = 0;
  // False if so many are so seldom wrong that a ride at the worst moment beside them is within the risk.
  bool bounds_a_ride = true;
  // The signal of every device with a share is sound, so none loses its share. The wrong `peers` can still
  // have misled the layout and its rotation.
  bool pool_is_sound = false;
  // The own window shows nothing of so much of its second.
  double own_gap_s = 0;
  // A ride that takes this device along is no faster than this, whatever a moving peer could do.
  double own_ride_m_s = std::numeric_limits<double>::infinity();
};

// The largest term of a bound.
enum class GeometryCause : std::uint8_t {
  kRanges,
  kRotation,
  kMirrorImage,
  kOtherLayout,
  kSkyDisagrees,
  kReach
};
std::string_view name_of(GeometryCause cause);

// An error of the layout's rotation that is within the offset of a Gaussian.
struct AngleError {
  double offset_rad = kPi;
  double variance_rad2 = 0;
};

// The error that relative geometry adds to a fix pooled with given shares: that of
// travel_m - sum(weight * offset_m). The bounds also hold for the pool without any devices that can be wrong.
struct GeometryError {
  Mat2 expected_m2 = Mat2::Zero();  // its honest horizontal covariance
  Mat2 overbound_m2 =
      Mat2::Zero();  // a Gaussian that covers its tails under the faults, with ambiguity_m added
  double ambiguity_m = 0;
  // The same for the height.
  double expected_up_m2 = 0;
  double vertical_sigma_m = 0;
  double vertical_bias_m = 0;
  // A hypothesis of its own: the whole error, if a ride has begun or ended too lately for the layout to have
  // followed it. Ranges never show a ride of the whole cluster.
  double ride_m = 0;
  // The part of that which the own signal cannot date: a ride of the peers, or one that has ended.
  double peers_ride_m = 0;
  // What becomes of Faults::own_ride_m if the own signal may be a repeater's. Zero if it may not.
  double repeated_ride_m = 0;
  // What becomes of `ride_m` and `peers_ride_m` on the level, between devices whose accelerometers are calm.
  double calm_ride_m = std::numeric_limits<double>::infinity();
  double calm_peers_ride_m = std::numeric_limits<double>::infinity();
  GeometryCause cause = GeometryCause::kRanges;
};

// What the bound of one epoch has found that later epochs may rest on.
struct GeometryLesson {
  Faults most;  // that can be wrong
  // The rotation's error, if the mirror image is ruled out firmly enough.
  std::optional<AngleError> proven_angle{};
  // How far a ride can have parted this device from each peer, by slot, if its accelerometer is calm.
  std::optional<BySlot<float>> parted_m{};
};

struct GeometryErrors {
  std::vector<GeometryError> rungs;
  GeometryLesson lesson;
};

enum class RangingState : std::uint8_t {
  kAlone,       // there is no peer to range with
  kTimestamps,  // it gives distances and clocks
  kDistances,   // it gives distances alone, or its timestamps are not on the samples' oscillator
  kNone,        // peers are listed, and no exchange succeeds
  kDisagrees,   // this device's ranges fit no place among its peers, or are all too long
};

class Neighbourhood {
 public:
  static constexpr std::size_t kMaxPeers = 127;
  static constexpr std::size_t kMaxReportBytes = 120;

  explicit Neighbourhood(DeviceId self);
  ~Neighbourhood();

  // Takes this device's ranging, motion, barometer and assistance.
  void add_readings(const hal::Readings& readings, LocalNs now);
  // Whom to range with next among `peers`, or 0. Called up to 8 times a second, evenly. The `resting` among
  // them may not be asked now. Both are sorted by id.
  DeviceId next_ranging_target(std::span<const DeviceId> peers, std::span<const DeviceId> resting = {});

  // Sorted by id. Ranges to them, among the readings or in reports, then count in the layout.
  void set_anchors(std::vector<Anchor> anchors);

  // This device's raw measurements of the last second. It may be called at any time.
  Bytes make_report(LocalNs now);
  // What the height in that report counts from. Nothing without a barometer.
  std::optional<Bytes> make_datum() const;
  // For how long before that report the accelerometer has been calm. `now` is the report's.
  std::optional<std::uint8_t> make_calm(LocalNs now) const;
  // False if the report is malformed. Reports can be lost, late and out of order. `age_s` is that of its
  // datagram, by the two devices' times, if both know the time.
  bool add_report(DeviceId from, ByteView report, LocalNs now, std::optional<ByteView> datum = ByteView(),
                  std::optional<std::uint8_t> calm = {}, std::optional<double> age_s = {});

  // Work that need not wait for the deadline. Called once a second, between two calls of solve().
  void prepare(LocalNs now);

  // Called once a second, when the peers' reports are in. `instant` is the middle of the shared signal, about
  // 750 ms ago, and `fix_instant` is 570 ms after it. Both can jump by seconds when the device finds the
  // time.
  void solve(LocalNs instant, LocalNs fix_instant, std::span<const SkyPosition> sky);
  // The height at the solved instant by the satellites alone, from which the barometer's bias is learned.
  // `lasting_sigma_m` is the part of its error that a mean over epochs keeps.
  void observe_height(double height_m, double sigma_m, double lasting_sigma_m);

  // The results of the last solve(). A peer that has not been heard lately has none.
  std::optional<Relative> relative(DeviceId peer) const;
  // Roughly, for any neighbour that this device or a peer has lately ranged with. No bound may rest on it.
  std::optional<double> distance_m(DeviceId neighbour) const;
  // The shortest chain of ranges between each two of these devices, which are this one or have a `relative`.
  // Faults only lengthen it, whereas a layout that few ranges hold can be folded.
  Eigen::MatrixXf chains_m(std::span<const DeviceId> devices) const;
  // For each of those devices, a number that it shares with all whom the last second's ranges show to have
  // stayed with it.
  std::vector<int> parties(std::span<const DeviceId> devices) const;
  // The longest distance that ranging has lately measured.
  double ranging_reach_m() const;
  OwnMotion own_motion() const;
  RangingState ranging_state() const;
  // Whether this device's ranging gives distances alone, while that of some peers gives timestamps.
  bool lacks_its_peers_timestamps() const;
  // As in Survey.
  std::uint64_t undated_rangings() const;
  // One error for each of `ladder`, whose members differ only in their rising counts of peers and in what
  // follows from those.
  GeometryErrors geometry_errors(std::span<const Share> shares, std::span<const Faults> ladder,
                                 const Effort& effort = {}) const;
  GeometryError geometry_error(std::span<const Share> shares, const Faults& faults) const {
    return geometry_errors(shares, {&faults, 1}).rungs.front();
  }
  // The error on the first rung of `ladder` if this device and every peer with a share are sound, which the
  // sound bounds assume.
  GeometryError sound_geometry_error(std::span<const Share> shares, std::span<const Faults> ladder,
                                     const Effort& effort = {}) const;
  // Called at most once after each solve(), with the lesson of a ladder that allows for all that can be
  // wrong.
  void remember(const GeometryLesson& lesson);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy::relative_nav
