// How the receiver's place and clock differ from what the survey was told, and the signals that this
// predicts.
#pragma once

#include "correlation/sky.h"
#include "survey/site.h"

namespace canopy::survey {

// The elements of a State.
enum Element : std::uint8_t {
  kEastM,
  kNorthM,
  kUpM,
  kLateS,      // GPS time past the stamp, as the satellites' motion tells it
  kClockM,     // the same, as the code tells it: within a code period
  kCarrierHz,  // the shift that all carriers share
  kTunerHz,    // the part of that shift which the code lacks
  kRampHzS,
  kElements
};
using State = Eigen::Matrix<double, kElements, 1>;

struct Course {
  std::vector<State> seconds;
  // GPS time past the stamp, as the data bits and the secondary codes tell it. It moves no code phase.
  int whole_ms = 0;
};

// The correlator holds under a third of a second, so a second is worked through in pieces.
inline constexpr int kPieces = 5;

// One second of the recording, as a state predicts it.
class Second {
 public:
  // `number` counts from the GPS second in which the recording starts.
  Second(const Site& site, int number, const State& state, int whole_ms);

  // The satellites that were above the mask at the start, in the same order for every second.
  const device::Sky& sky() const { return sky_; }
  // The blocks of 20 ms that begin in this piece.
  std::vector<hal::Replica> blocks(std::size_t satellite, int piece) const;

 private:
  device::Reference reference_;
  device::Sky sky_;
  std::vector<bool> is_up_;
};

}  // namespace canopy::survey
