#include "integrity/own_signal.h"

#include <utility>

#include "gnss/geodesy.h"
#include "gnss/signal.h"

namespace canopy::integrity {
namespace {

// Half of the own grid's level is left to its noise. A step of more than the other half is a jump.
constexpr double kStepShare = 0.5;
// Dead reckoning errs by this share of the way: three deviations of a heading that is good to 10 degrees.
constexpr double kReckoningShare = 0.5;
// The track follows the signal this slowly, so that a few small steps add up to a jump.
constexpr double kTrackGain = 0.3;
// The mean of comparisons with peers remembers about this many.
constexpr double kMostComparisons = 30;
// Two windows that show the signal were free of a ride for this much of the time between their middles.
constexpr double kSteadyS = 0.5;
// Peers clear a doubt in so many comparisons running. One may fall in a moment outside the envelope.
constexpr int kAcquittals = 3;
// Doppler shows a vehicle from this speed on.
constexpr double kRidingMS = 3;

Eigen::Matrix<double, 2, 3> east_north_at(const SignalPosition& place) {
  return gnss::enu_from_ecef(gnss::to_geodetic(place.ecef)).topRows<2>();
}

Vec2 way_m(const SignalPosition& from, const SignalPosition& to) {
  return east_north_at(from) * (to.ecef - from.ecef);
}

void move(SignalPosition& place, const Vec2& way_m) {
  place.ecef += east_north_at(place).transpose() * way_m;
}

double noise_m(const SignalPosition& a, const SignalPosition& b) {
  return kStepShare * std::max(a.level_m, b.level_m);
}

bool lies_outside(const SignalPosition& assisted, const SignalPosition& place) {
  return way_m(assisted, place).norm() > assisted.level_m + kStepShare * place.level_m;
}

// A vague place replaces a sharp one only if it contradicts it.
void keep_sharper(std::optional<SignalPosition>& held, const SignalPosition& fresh) {
  if (!held || fresh.level_m <= held->level_m || way_m(*held, fresh).norm() > fresh.level_m) held = fresh;
}

}  // namespace

void OwnSignal::advance(double elapsed_s, const Vec2& travel_m, const Witnesses& witnesses) {
  most_wrong_peers_ = std::max(most_wrong_peers_, witnesses.wrong_peers.likely());
  // Those who bore the signal out may all be among the wrong ones of a larger crowd.
  if (comparisons_.weight == 0 ||
      witnesses.wrong_peers.likely() > comparisons_.wrong_peers + 1 + comparisons_.wrong_peers / 4)
    comparisons_ = {Vec2::Zero(), 0, witnesses.wrong_peers.likely()};
  comparisons_.wrong_peers = std::min(comparisons_.wrong_peers, witnesses.wrong_peers.likely());
  unseen_s_ += elapsed_s;
  sighted_.reset();
  age_epochs_ = std::min(age_epochs_ + 1, kEnvelope.before_jump_s);
  for (std::optional<SignalPosition>* place : {&track_, &anchor_}) {
    if (!*place) continue;
    move(**place, travel_m);
    (*place)->level_m += kReckoningShare * travel_m.norm();
  }
}

void OwnSignal::blur(double metres) {
  if (track_ && !track_->is_timed) track_->level_m += metres;
}

void OwnSignal::observe(const SignalPosition& own, const Witnesses& witnesses) {
  // A signal that is found late, or after a loss, and is strong for the first time may have jumped unseen.
  // The first sightings may be off the peak, and show less than its power.
  const bool is_found = !track_ || unseen_s_ > kEnvelope.later_inquiry_s;
  if (is_found) late_sightings_ = age_epochs_ == kEnvelope.before_jump_s ? kEnvelope.later_inquiry_s : 0;
  // So may a weaker one that witnesses had no time to test, who cover the device even after they have gone.
  const bool is_covered = own.is_strong || witnesses.known >= witnesses.needed;
  if (late_sightings_ > 0 && is_covered && !is_familiar_ && witnesses.is_crowd) is_unplaced_ = true;
  late_sightings_ = std::max(late_sightings_ - 1, 0);
  is_familiar_ = is_familiar_ || own.is_strong;
  sighted_ = own;
  const SignalPosition track = track_.value_or(own);
  const Vec2 step_m = way_m(track, own);
  const double unseen_s = std::exchange(unseen_s_, 0);
  if (step_m.norm() <= noise_m(track, own)) {
    // The signal has stayed far from a place that no peer bore out. Either may be a repeater's, or both.
    const bool is_far = anchor_ && way_m(*anchor_, own).norm() > gnss::kChipM;
    if (is_far && witnesses.is_crowd && anchor_tested_m_ == kUnbounded) is_unplaced_ = true;
    // Dead reckoning may have blurred the track enough to hide a jump, of which the peers' word knew nothing.
    if (is_found) comparisons_ = {Vec2::Zero(), 0, witnesses.wrong_peers.likely()};
    // A vague place must not blur a sharp track.
    const double gain = std::min(square(track.level_m / own.level_m), 1.0) *
                        std::max(kTrackGain, 1 - 1 / std::max(unseen_s, 1.0));
    track_ = {track.ecef, std::lerp(track.level_m, own.level_m, gain), own.speed_m_s};
    track_->is_timed = track.is_timed || own.is_timed;
    move(*track_, gain * step_m);
    return;
  }
  track_ = own;
  const double tested_m = tested_level_m() + comparisons_.gap_m.norm();
  comparisons_ = {Vec2::Zero(), 0, witnesses.wrong_peers.likely()};
  const bool vehicle_could = step_m.norm() < noise_m(track, own) + kEnvelope.ride_m_s * (unseen_s - kSteadyS);
  const bool vehicle_seen = std::max(own.speed_m_s, track.speed_m_s) > kRidingMS;
  // No real vehicle starts and stops again within moments.
  const bool is_abrupt = unseen_s <= kEnvelope.later_inquiry_s;
  const bool was_in_crowd = most_wrong_peers_ * kEnvelope.neighbours_per_wrong >= kEnvelope.sound_neighbours;

  if (anchor_) {
    const double off_m = way_m(*anchor_, own).norm();
    if (off_m <= noise_m(*anchor_, own) && off_m < way_m(*anchor_, track).norm() / 2) anchor_.reset();
  } else if (!vehicle_could || (!vehicle_seen && (witnesses.is_crowd || (was_in_crowd && is_abrupt)))) {
    anchor_ = track;
    anchor_tested_m_ = tested_m;
    is_unexplained_ = !vehicle_seen && (!vehicle_could || is_abrupt);
  }
}

void OwnSignal::compare(const SignalPosition& by_peers, const SignalPosition& assisted) {
  const std::optional<SignalPosition>& own = sighted_;
  if (!own) {
    // The own signal is too weak to place. A sound one is where the peers are, and a doubted one stays so.
    keep_sharper(anchor_ ? anchor_ : track_, by_peers);
    if (anchor_) anchor_tested_m_ = by_peers.level_m + way_m(*anchor_, by_peers).norm();
    if (!anchor_ && track_->level_m >= by_peers.level_m) unseen_s_ = 0;
    return;
  }
  is_unplaced_ = false;
  is_familiar_ = true;
  const Vec2 gap_m = way_m(by_peers, *own);
  const double weight = 1 / square(by_peers.level_m);
  comparisons_.weight = (1 - 1 / kMostComparisons) * comparisons_.weight + weight;
  comparisons_.gap_m += (gap_m - comparisons_.gap_m) * weight / comparisons_.weight;
  comparisons_.lasting_m =
      std::max(std::lerp(comparisons_.lasting_m, by_peers.lasting_m, weight / comparisons_.weight),
               by_peers.lasting_m);
  if (gap_m.norm() > noise_m(by_peers, *own)) {
    is_unexplained_ = is_unexplained_ && anchor_;
    keep_sharper(anchor_, by_peers);
    anchor_tested_m_ = by_peers.level_m + way_m(*anchor_, by_peers).norm();
    acquittals_ = 0;
    return;
  }
  if (!anchor_) {
    // A sound signal is where the peers are, and a sharper track shows a smaller jump.
    if (by_peers.level_m < track_->level_m) track_ = {by_peers.ecef, by_peers.level_m, track_->speed_m_s};
    return;
  }
  // The peers side with the signal. That counts if they can tell the two places apart, or those are as one.
  const bool are_as_one =
      by_peers.level_m < track_->level_m && way_m(*anchor_, *track_).norm() < noise_m(*anchor_, *track_);
  // After a jump that no vehicle made, they cannot prevail against the assistance too: it may have moved them
  // all.
  const bool is_overruled =
      is_unexplained_ && lies_outside(assisted, *own) && !lies_outside(assisted, *anchor_);
  const bool is_acquitted =
      are_as_one || (!is_overruled && way_m(*anchor_, by_peers).norm() > by_peers.level_m);
  acquittals_ = is_acquitted ? acquittals_ + 1 : 0;
  if (acquittals_ < kAcquittals) return;
  anchor_.reset();
  acquittals_ = 0;
}

std::optional<SignalPosition> OwnSignal::sharper_track() const {
  return sighted_ && track_->level_m < kStepShare * sighted_->level_m ? track_ : std::nullopt;
}

double OwnSignal::tested_level_m() const {
  return comparisons_.weight > 0 ? std::sqrt(1 / comparisons_.weight + square(comparisons_.lasting_m))
                                 : kUnbounded;
}

OwnDoubt OwnSignal::doubt(const Witnesses& witnesses, const SignalPosition& assisted) const {
  // Neighbours who find no signal may only have been led too far from it, if the assistance is right.
  const std::optional<SignalPosition>& believed = anchor_ ? anchor_ : track_;
  const bool is_astray = believed && comparisons_.weight == 0 && witnesses.is_crowd &&
                         witnesses.deaf >= witnesses.needed && lies_outside(assisted, *believed);
  const bool needs_peers = is_astray || is_unplaced_;
  if (anchor_ && track_) {
    // The place that the signal left is only as sure as the signal was before.
    const double tested_m =
        needs_peers || witnesses.can_object() ? std::max(anchor_tested_m_, comparisons_.lasting_m) : 0;
    // After a jump that only a repeater can make, a pocket of peers who agree may be under it too.
    return {.is_open = true,
            .is_displaced = true,
            .offset_m = way_m(*anchor_, *track_).norm(),
            .offset_level_m = std::max(anchor_->level_m, tested_m),
            .wrong_peers = is_unexplained_ ? most_wrong_peers_ : 0};
  }
  if (needs_peers) return {.is_open = true};
  if (!witnesses.can_object()) return {};
  // Witnesses who cannot publish might be objecting, and the memory is then out of date.
  return {.is_open = true,
          .spare_witnesses = witnesses.spare(),
          .offset_m = comparisons_.gap_m.norm(),
          .offset_level_m = witnesses.withholding < witnesses.needed ? tested_level_m() : kUnbounded};
}

}  // namespace canopy::integrity
