#include "relative_nav/bound/sound_premise.h"

#include "relative_nav/bound/sky_lever.h"

namespace canopy::relative_nav {
namespace {

// Peers that have no share, but whose sky positions have helped to turn or to shape the layout. The premise
// says nothing of them, and a liar that the gate has left out of the pool is just such a peer.
SlotSet seen_outsiders(const Weights& weights, const LayoutTracker& tracker,
                       const RotationEvidence& evidence) {
  SlotSet seen;
  for (const Match& match : evidence.groups[RotationEvidence::kSky]) seen.set(match.slot);
  for (int slot = 0; slot < kSlots; ++slot) {
    seen[slot] = (seen[slot] || tracker.sky()[slot]) && tracker.layout().places[slot].placed &&
                 !(weights.peers[slot] > 0);
  }
  return seen;
}

// Peers whose ranges are all too long, or have lately changed. The layout keeps ranges for most of a minute,
// so it may still hold wrong ones of a peer that is sound by now.
SlotSet with_doubtful_ranges(const LayoutTracker& tracker) {
  SlotSet doubtful;
  for (int slot = 0; slot < kSlots; ++slot) {
    const Place& place = tracker.layout().places[slot];
    doubtful[slot] = place.placed && (place.biased || tracker.quality(slot).has_changed);
  }
  return doubtful;
}

// Devices whose mean sky position is far sharper than their latest, which therefore cannot contradict it. The
// mean may still hold the signal of a liar or a repeater that has ended. A faint device's mean is that much
// sharper too, but only because it holds many positions like the latest.
SlotSet with_unchecked_means(const RotationEvidence& evidence) {
  constexpr double kFarVaguer = 3;
  constexpr double kUnlikeItsOwn = 1.5;
  SlotSet unchecked;
  for (const Match& mean : evidence.groups[RotationEvidence::kSky]) {
    const std::optional<SkyPlace>& latest = evidence.latest_sky[mean.slot];
    unchecked[mean.slot] =
        !latest || latest->variance_m2 > std::max(square(kFarVaguer) * mean.variance_m2,
                                                  square(kUnlikeItsOwn) * evidence.single_m2[mean.slot]);
  }
  return unchecked;
}

}  // namespace

// Blocked paths can mimic a wrong peer, and wrong ranges need not show. So a fifth of the pool counts as
// wrong even where nothing points to anyone. The own ranges stay in question for the same reason.
Faults if_pool_is_sound(Faults faults, const Weights& weights, const LayoutTracker& tracker,
                        const RotationEvidence& evidence) {
  const SlotSet unchecked = with_unchecked_means(evidence);
  const SlotSet suspects =
      (seen_outsiders(weights, tracker, evidence) | with_doubtful_ranges(tracker) | unchecked).reset(kSelf);
  const auto pool = std::ranges::count_if(weights.peers, [](double weight) { return weight > 0; });
  faults.peers = std::min(
      faults.peers, std::max(static_cast<int>(pool / kPeersPerWrong), static_cast<int>(suspects.count())));
  faults.own_signal = faults.own_signal && unchecked[kSelf];
  faults.pool_is_sound = true;
  return faults;
}

// The premise is of this epoch's signal. A position that has been steady for some epochs holds no lie that
// has ended and no false lock, and a sharp one does not merely repeat where its grid was aimed.
SlotSet with_sound_sky(const Weights& weights, const LayoutTracker& tracker,
                       const RotationEvidence& evidence) {
  SlotSet sound;
  for (int slot = 1; slot < kSlots; ++slot)
    sound[slot] = weights.peers[slot] > 0 && is_sharp(tracker.sky()[slot]);
  return sound & ~with_unchecked_means(evidence);
}

}  // namespace canopy::relative_nav
