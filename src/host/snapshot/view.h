// The signals that a guess of place and clock predicts in a snapshot, and how measurements differ from them.
#pragma once

#include "fusion/accuracy.h"
#include "snapshot/measure.h"

namespace canopy::snapshot {

// All for the snapshot's middle.
struct Guess {
  Vec3 ecef = Vec3::Zero();
  double late_s = 0;   // GPS time past the stamp, as the satellites' motion tells it
  double clock_m = 0;  // the same, as the code tells it: within a code period
  double clock_rate = 0;
  Vec2 velocity_m_s = Vec2::Zero();  // east, north
};

class View {
 public:
  // The sky has every system that `navigation` has. `stamp` is the rough time of the snapshot's middle, which
  // is `middle_sample`.
  View(const gnss::NavigationData& navigation, gnss::GpsTime stamp, double middle_sample, const Guess& guess);

  const Guess& guess() const { return guess_; }
  // Of the snapshot's middle, under the guess.
  gnss::GpsTime time() const { return stamp_ + guess_.late_s; }
  const device::Sky& sky() const { return sky_; }
  // The same snapshot under another guess.
  View with(const Guess& guess) const { return {*navigation_, stamp_, middle_sample_, guess}; }

  // Without the satellites that were not found, so that the threats are those to the systems in use.
  View showing(std::span<const Measurement> found) const;

  // Its code phase is right within a millisecond, if the guess is.
  Signal expected(const device::Satellite& satellite) const;
  // In the order of the sky. A satellite without a measurement is not readable.
  std::vector<device::JointImage> images(std::span<const Measurement> measurements) const;

 private:
  const gnss::NavigationData* navigation_;
  gnss::GpsTime stamp_;
  double middle_sample_;
  Guess guess_;
  device::Reference reference_;
  device::Sky sky_;
};

}  // namespace canopy::snapshot
