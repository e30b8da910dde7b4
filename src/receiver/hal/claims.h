// What a fix rests on, stated as plain data in an audit. The device only writes claims. A checker that knows
// the truth holds each against it, even where a wider level hides a miss. docs/verification.md lists the
// kinds.
#pragma once

#include <array>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace canopy::hal {

inline constexpr double kNoLimit = std::numeric_limits<double>::infinity();

// The hypothesis under which a claim is made. The claim is judged only if every condition is true. A device
// is "wrong" while a liar or a repeater gives it another place's signal, or it ranges wrongly or forges. So
// is a peer in a venue outside the limits of the envelope.
struct Premise {
  enum class OwnSignal : std::uint8_t { kAny, kSound, kMoved };  // for the whole window
  // A ride counts if it has changed the speed of this device or of a peer within `ride_s` before the fix, or
  // if they are carried at different speeds.
  enum class Ride : std::uint8_t { kAny, kNone, kSome };

  OwnSignal own_signal = OwnSignal::kAny;
  Ride ride = Ride::kAny;
  double ride_s = 10;
  bool no_clock_step = false;  // no oscillator of this device or of a neighbour has ever stepped
  std::optional<std::size_t> wrong_peers{};  // at most this many of the peers are wrong
  bool no_storm = false;                     // the ionosphere has had no storm so far
};

// One device's true place, times a weight.
struct Place {
  DeviceId device = 0;  // 0 is the device that makes the claim
  double weight = 1;
  double at_s = 1;         // from the start of the epoch's window; earlier epochs are negative
  bool of_signal = false;  // the place whose signal it receives: a repeater's antenna, if it is under one
  Vec3 offset_m =
      Vec3::Zero();  // in a region of offsets: this place less the claimant's, as claimed, in ECEF
};

struct Claim {
  std::string kind;  // under which it is counted
  Premise premise;
  std::vector<DeviceId> peers;  // whom the premise and the quantity speak of; if empty, Claims::peers
};

// The sum of `places` lies within these distances of `ecef_m`. By default that sum is the device's own place
// at the instant of the fix. With weights that add up to zero it is a step, such as a peer's offset.
struct Region : Claim {
  Vec3 ecef_m = Vec3::Zero();
  double horizontal_m = kNoLimit;
  double vertical_m = kNoLimit;
  std::vector<Place> places{Place{}};
  // If set, the region is instead of the error in the places' claimed offsets: its weighted mean over the
  // devices that are not wrong, which is what remains under the true hypothesis. `ecef_m` is then zero.
  bool of_offsets = false;
};

// What a limit can be set on. Where a value changes within the window, the kindest instant counts.
enum class Quantity : std::uint8_t {
  kOwnSignalOffsetM,  // how far a liar or a repeater has moved the own signal; 0 if it is sound
  kWrongPeers,        // among the claim's peers
  kWrongBeyondFifth,  // wrong neighbours, less the fifth that the envelope allows
  kNeighbours,        // within the link's range, heard or not
  // The neighbours, besides any that the claim names, whose honest beacons have had a witness's link for
  // Limit::for_s.
  kHiddenNeighbours,
  kWitnesses,            // as the envelope counts them
  kReflectedSatellites,  // at this device or at its peers, of whom Premise::wrong_peers may be left out
  kTimeErrorS,           // of Claims::fix_instant, either way
  kIonosphereErrorM,     // of Limit::delay_m, either way
};

// The quantity lies between `least` and `most`.
struct Limit : Claim {
  Quantity quantity = Quantity::kOwnSignalOffsetM;
  double most = kNoLimit;
  double least = -kNoLimit;
  // Zero for a claim that shares the fix's risk, so that one miss fails a run. Otherwise it is a lower rung,
  // which is passed with this probability. The checker allows that only beside a higher limit that shares the
  // risk.
  double risk = 0;
  double for_s = 0;  // or since the process started, if that is less
  // Only neighbours within this distance on the link's ring count.
  std::uint32_t ring_distance = std::numeric_limits<std::uint32_t>::max();
  // The ionosphere delays the first of two satellites, given by their indices, by this much more than the
  // second.
  std::array<std::size_t, 2> satellites{};
  double delay_m = 0;
};

struct Claims {
  std::vector<DeviceId> peers;  // whose grids the fix names
  LocalNs fix_instant = 0;      // the oscillator's reading that the device takes for the end of the window
  std::vector<Region> regions;
  std::vector<Limit> limits;

  // Each returns the new claim, so that the caller can set its other members.
  Region& region(std::string_view kind, const Vec3& ecef_m, double horizontal_m, double vertical_m = kNoLimit,
                 const Premise& premise = {}) {
    Region& added = regions.emplace_back();
    added.kind = kind;
    added.premise = premise;
    added.ecef_m = ecef_m;
    added.horizontal_m = horizontal_m;
    added.vertical_m = vertical_m;
    return added;
  }
  Limit& limit(std::string_view kind, Quantity quantity, double most, const Premise& premise = {}) {
    Limit& added = limits.emplace_back();
    added.kind = kind;
    added.premise = premise;
    added.quantity = quantity;
    added.most = most;
    return added;
  }
};

}  // namespace canopy::hal
