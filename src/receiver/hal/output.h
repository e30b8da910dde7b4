// What a device tells its clients.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"
#include "gnss/geodesy.h"
#include "gnss/satellite.h"
#include "hal/claims.h"
#include "hal/reason.h"

namespace canopy::hal {

enum class Status { kFix, kNoFix, kMissed };

struct GridId {
  DeviceId device = 0;
  Epoch epoch = 0;
  char part = 'a';
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  friend auto operator<=>(const GridId&, const GridId&) = default;
};

struct SatelliteReading {
  int prn = 0;
  double code_phase_chips = 0;
  double doppler_hz = 0;
  double cn0_dbhz = 0;
  double pseudorange_m = 0;  // the code phase with its whole milliseconds. Zero if not stated
  double elevation_deg = 0;
  double azimuth_deg = 0;
  gnss::System system = gnss::System::kGps;

  gnss::SatelliteId id() const { return {system, prn}; }
  bool has_direction() const { return elevation_deg != 0 || azimuth_deg != 0; }
};

struct Fix {
  int peers = 0;          // other devices whose grids were used; none is solo mode
  bool coherent = false;  // most of the weight is in pilots that were integrated past 20 ms
  std::vector<GridId> grids;
  gnss::Geodetic position;
  double bound_h_m = 0;
  double bound_v_m = 0;
  double confidence = 0;
  Vec3 sigma_enu_m = Vec3::Zero();       // expected error, not a bound. Zero if not stated
  Vec3 velocity_enu_m_s = Vec3::Zero();  // exactly zero if neither sensors nor Doppler show a motion
  int excluded_prn = 0;                  // the first GPS satellite of `excluded`, or 0
  std::vector<SatelliteReading> satellites;
  std::vector<gnss::SatelliteId> excluded{};  // left out as wrong
  // The fault hypothesis that set each bound, as docs/integrity.md names them.
  std::string bound_h_hypothesis{};
  std::string bound_v_hypothesis{};
  Claims claims{};  // only in an audit, and never sent to a client
  // The horizontal and the vertical error that 95% of such fixes stay within. Zero if not stated.
  double radius95_m = 0;
  double height95_m = 0;
  // The bounds that hold if the device's own signal and all of its peers are sound. Zero if not stated.
  double sound_bound_h_m = 0;
  double sound_bound_v_m = 0;
  // Whether the device knows all of `velocity_enu_m_s`. A component that it does not know means nothing.
  bool has_velocity = true;
  bool lacks_only_climb = false;  // without `has_velocity`, it still knows east and north
  std::string floor{};            // the likely one, where a bulletin names the venue's floors. It is no bound
  std::string sound_bound_h_hypothesis{};

  bool has_horizontal_velocity() const { return has_velocity || lacks_only_climb; }
  void set_known_velocity(bool horizontal, bool climb) {
    has_velocity = horizontal && climb;
    lacks_only_climb = horizontal && !climb;
  }

  void exclude(gnss::SatelliteId satellite) {
    if (excluded_prn == 0 && satellite.system == gnss::System::kGps) excluded_prn = satellite.prn;
    excluded.push_back(satellite);
  }
};

// Where a device without a fix is likely to be. It is no fix and no bound.
struct Estimate {
  enum class Source : std::uint8_t { kAnchors, kDeadReckoning };

  double lat_deg = 0;
  double lon_deg = 0;
  double radius95_m = 0;
  double age_s = 0;  // since the last fix or range to an anchor that it rests on
  Source source = Source::kDeadReckoning;
};

struct Output {
  DeviceId device = 0;
  Epoch epoch = 0;
  Status status = Status::kNoFix;
  std::string reason;  // unless it is a fix
  Fix fix;             // only if it is one
  Reason reason_code = Reason::kNone;
  // Added by the host: leap seconds that its navigation data knows, and the table of gnss/time.h does not.
  int unlisted_leap_seconds = 0;
  // The device may not know of a jump of its oscillator after this reading. A host that has a second clock
  // brings the deadline forward by any jump back since then.
  LocalNs time_shown_at = 0;
  // Added by the host: the fix's instant is the last of those leap seconds, which UTC calls second 60.
  bool in_unlisted_leap_second = false;
  // Without such a jump, the true deadline is at most this much later than the output's `due`.
  LocalNs due_doubt_ns = 0;
  // Why a fix's `bound_h_m` is over 75 m, as docs/daemon.md names the causes. Otherwise empty.
  std::string bound_cause{};
  std::optional<Estimate> estimate{};  // only with kNoFix
};

// Outputs without a position, each with its reason's sentence.
inline Output no_fix(DeviceId device, Epoch epoch, Reason reason) {
  return {device, epoch, Status::kNoFix, std::string(reason_sentence(reason)), {}, reason};
}
inline Output missed(DeviceId device, Epoch epoch, Reason reason) {
  return {device, epoch, Status::kMissed, std::string(reason_sentence(reason)), {}, reason};
}

inline Output missed_instead(const Output& output, Reason reason) {
  return missed(output.device, output.epoch, reason);
}

class OutputSink {
 public:
  virtual ~OutputSink() = default;
  // Must not block. `due` is the latest local time at which a client may still be handed this as a fix.
  virtual void emit(const Output& output, LocalNs due) = 0;
  // Only in audit mode, just after each fix: what device::recompute_fix needs besides the grids.
  virtual void keep_alignment(Epoch epoch, ByteView alignment) = 0;
};

}  // namespace canopy::hal
