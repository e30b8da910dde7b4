// Searches the minima of one device's ranges, with all other devices held still.
//
// The best minimum is chosen by the layout's usual loss. Another is ruled out only if it is unlikely in every
// venue of the envelope: a range is the distance plus Gaussian noise, or plus an exponential excess if its
// pair is blocked, and any share of the pairs may be. So a range that is too long is weak evidence against a
// place, and one that is too short is strong evidence. The rangings of a pair share their excess, and count
// as one.
#pragma once

#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/layout/leg_kernel.h"
#include "relative_nav/layout/sky_places.h"

namespace canopy::relative_nav {

// One minimum, reached from two sides, does not come out at quite one point.
inline constexpr double kSamePlaceM = 4;

// The other minima of one device's loss.
struct Minima {
  Ambiguity with_sky;  // if its own sky place is right
  Ambiguity by_ranges;
  // The same for those that need a wrong barometer, or a bias that the ranges do not call for.
  Ambiguity biased_with_sky;
  Ambiguity biased_by_ranges;

  void include(const Minima& other) {
    with_sky.include(other.with_sky);
    by_ranges.include(other.by_ranges);
    biased_with_sky.include(other.biased_with_sky);
    biased_by_ranges.include(other.biased_by_ranges);
  }
};

// Whether a device goes to a better minimum, or only notes it among the others.
enum class Move : std::uint8_t { kIfBetter, kNever };

// If a device's ranging is in question, each of its ranges may be too long by any amount.
enum class Radio : std::uint8_t { kSound, kInQuestion };

struct PairFit;

class PlaceSearch {
 public:
  PlaceSearch(int slot, const RangeGraph& graph, const Layout& layout, const std::optional<SkyPlace>& sky);

  // Adds a place as a minimum, without moving it.
  void add(const Place& place);
  // Adds the minimum that a descent from `start` reaches. The ranges are first taken to be `slack_m` less
  // precise than they are, so that none is rejected before the place has come near.
  void descend(const Place& start, double slack_m);
  // Adds the minima above and below its partners, where the device may be if its barometer is wrong.
  void descend_raised(const Vec2& start_m);

  struct Choice {
    Place place;
    Minima others;
  };
  // Keeps the first minimum unless another is clearly better, so that a device does not hop between equals.
  // A raised minimum is never chosen, since a layout takes its heights from the barometers.
  Choice choose(Move move) const;

  // The place that the device has if its ranges that are too short for `place` are true, and `wrong` partners
  // that hold it there have forged their own places or their ranges to it.
  Ambiguity place_if_disputes_hold(const Place& place, int wrong, Radio radio);

 private:
  // The device and one of its partners.
  struct Pair {
    double variance_m2 = 0;       // of the mean of its residuals, on a direct path
    double wide_variance_m2 = 0;  // of one residual, with a margin for the partner's place
    double weight = 0;            // the sum of its rangings' inverse variances
    double spread_m2 = 0;         // of its excess
    int rangings = 0;
  };
  // One ranging, seen from the device.
  struct Leg {
    int pair;
    Vec2 partner_m;  // at the time of the ranging, less the device's own steps since the instant
    double rise_m;   // of the partner above the device
    double dt_s;
    double length_m;  // without the partner's bias and the excess that all ranges share
    double share;     // in its pair's mean. An old ranging has less, for the errors of the steps since
  };
  struct Candidate {
    Place place;
    std::optional<double> raised_m{};
    Radio radio = Radio::kSound;
    double usual_loss = 0;     // of its ranges, by which the best is chosen
    double envelope_loss = 0;  // by which the others are ruled out
    double sky_loss = 0;

    double loss() const;
  };

  // From the partner to the candidate, and upwards.
  static Vec3 offset_m(const Leg& leg, const Candidate& candidate);
  void settle(Candidate candidate, double slack_m, const SlotSet& left_out = {});
  // Returns the fits of the pairs that are left.
  std::vector<PairFit> settle_trimmed(Candidate& candidate, double slack_m, int wrong);
  void leave_out(const SlotSet& pairs);
  double step(Candidate& candidate, double slack_m, const SlotSet& left_out);
  double sky_evidence(const Candidate& other, const Candidate& best) const;
  std::vector<PairFit> fits_at(const Candidate& candidate) const;
  void keep(Candidate candidate);

  std::vector<Leg> legs_;
  std::vector<Pair> pairs_;
  SlotSet with_biased_;                 // the pairs whose partners are clearly biased
  std::vector<LegBlock> blocks_;        // the legs again
  SlotSet left_out_ = SlotSet().set();  // the pairs that have no share in those
  std::optional<SkyPlace> sky_;
  std::vector<Candidate> minima_;
};

}  // namespace canopy::relative_nav
