// Settles how the layout's frame lies on the ground, from sky positions and from dead reckoning.
#pragma once

#include "relative_nav/layout/sky_means.h"
#include "relative_nav/layout/tracker.h"
#include "relative_nav/math/rotation_fit.h"
#include "relative_nav/rotation.h"
#include "relative_nav/shape_memory.h"

namespace canopy::relative_nav {

// The evidence of the last seconds, device by device.
struct RotationEvidence {
  static constexpr std::size_t kSky = 0;    // each device's mean place, and its mean sky position
  static constexpr std::size_t kSteps = 1;  // its way in the frame, and its dead-reckoned way
  std::array<MatchGroup, 2> groups;
  ProvenShape shape;
  // This epoch's sky positions alone, east and north. The tracker has their means over a few epochs.
  SkyPlaces latest_sky;
  BySlot<double> venue_m{};            // of each mean sky position, as SkyError::venue_m
  BySlot<double> single_m2{};          // the variance of one of the positions in each, by their weights
  BySlot<SatelliteErrors> satellites;  // the means of those that went into each
  // The most that the frame can have turned since, by motion that no sensor noticed.
  double slip_rad = kPi;

  // With more slip, devices have moved unexplained by a good part of the layout's width, and may have crossed
  // it.
  bool keeps_hand() const { return slip_rad < 0.5; }
};

// The most that the frame can have turned unseen, by the motion that `matrix` leaves unexplained in `steps`.
double slip_rad(const Layout& layout, const MatchGroup& steps, const Mat2& matrix);

class Orientation {
 public:
  // `latest_sky` has the places that were taken from `positions`.
  void solve(const Survey& survey, const LayoutTracker& tracker, const SkyPlaces& latest_sky,
             std::span<const SkyPosition> positions, const SlotSet& renewed, LocalNs instant);
  // The bound of the last solve has ruled the mirror image out, and limited the angle. This changes nothing
  // until the next solve.
  void note_proof(const AngleError& angle) { shape_.keep_latest(angle); }
  const Rotation& rotation() const { return rotation_; }
  const RotationEvidence& evidence() const { return evidence_; }

 private:
  // Running means of one device's position in the frame and as another source sees it. The rotation is
  // linear, so it takes one mean to the other however the device has moved.
  struct Means {
    Vec2 frame_m = Vec2::Zero();
    Vec2 seen_m = Vec2::Zero();
    double weight = 0;
    double squared_weights_m2 = 0;  // the sum of weight^2 * variance
    LastingError lasting;
    bool is_contradicted = false;  // by the latest sky position

    void add(const Match& match, double match_weight);
    void fade(double factor);
  };

  void forget_if_contradicted(const MatchGroup& fresh);
  BySlot<double> take_sky(const MatchGroup& fresh);
  void take_satellites(std::span<const SkyPosition> positions, const BySlot<double>& shares,
                       const Survey& survey);
  MatchGroup sky_matches(const LayoutTracker& tracker) const;
  MatchGroup take_steps(const Survey& survey, const LayoutTracker& tracker, LocalNs instant);
  void decide();

  BySlot<Means> sky_means_;
  BySlot<Means> step_means_;
  BySlot<double> unseen_epochs_{};    // since each device last had a sky position
  double fresh_variance_rad2_ = 1e4;  // of the angle by one epoch's sky
  ShapeMemory shape_;
  RotationEvidence evidence_;
  Rotation rotation_;
};

}  // namespace canopy::relative_nav
