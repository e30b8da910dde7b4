// Averages each device's sky positions over the last few epochs, along the way that its sensors give. The
// means need no layout and no rotation, so they are as independent of both as one epoch's positions are.
#pragma once

#include "relative_nav/layout/sky_places.h"

namespace canopy::relative_nav {

// The part of its error that a weighted mean of sky places keeps. The members are the means of SkyPlace's.
struct LastingError {
  double lasting_m2 = 0;
  double standing_m = 0;
  double venue_m = 0;

  // `share` is the new place's weight in the mean.
  void add(const SkyPlace& place, double share);
  double variance_m2() const { return lasting_m2 + square(standing_m); }
};

class SkyMeans {
 public:
  // East and north, with the translation of `latest`. Only a device that has a place in `latest` gets a mean.
  // `layout` is the last epoch's, and `renewed` has the slots that have changed hands since.
  SkyPlaces update(const SkyPlaces& latest, const Survey& survey, const Layout& layout,
                   const SlotSet& renewed, LocalNs instant);

 private:
  struct Mean {
    Vec2 position_m = Vec2::Zero();
    Vec2 walked_m = Vec2::Zero();  // along the device's track, at the last instant
    double weight = 0;
    double noise_m2 = 0;
    LastingError lasting{};
    int steady_epochs = 0;
    double age_s = 0;  // of its positions, on average

    double variance_m2() const;
    void add(const SkyPlace& place);
  };

  BySlot<Mean> means_;
  LocalNs instant_ = kLongAgo;
};

}  // namespace canopy::relative_nav
