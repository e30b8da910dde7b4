// Keeps wrong peers out of the sum: repeaters by their power, and misaligned ones by where their peaks lie.
#pragma once

#include "device/joint.h"
#include "device/suspects.h"

namespace canopy::device {

// The power above which a device is taken to be under a repeater, or nothing if no device is surely sound.
std::optional<double> loudness_limit(Contributions contributions, const Suspects& suspects);

// How slices pull on the joint peaks, in east, north and clock.
struct Pull {
  Vec3 score = Vec3::Zero();
  Mat3 covariance = 1e-12 * Mat3::Identity();  // of the score, if the slices' own peaks are there
  Mat3 response = Mat3::Zero();                // of the score to each metre, if their power is at their level
  double power = 0;                            // at the peaks
  double level = 0;                            // with the same weights

  // Chi-square of the test for the signal being elsewhere. It needs no knowledge of the power.
  double misfit() const;
};

std::vector<Pull> pulls(Contributions contributions, const Sky& sky, const Joint& joint);

struct Gated {
  std::vector<const Contribution*> kept;
  Joint joint;  // of exactly those
};

// Leaves out the devices whose slices disagree with the sum of the rest.
Gated gate(Contributions contributions, const Sky& sky);

// Whether the joint peaks are more than noise could make, taken together.
bool has_signal(const Joint& joint);

}  // namespace canopy::device
