#include "integrity/late_spells.h"

#include <algorithm>

#include "integrity/past_witnesses.h"
#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// A fix is due this long after its window began, and its census is taken before then.
constexpr double kOldestWindowS = 1.25;

}  // namespace

// The stamp may be earlier than the sending. So a spell begins at the latest time of sending, and lasts for
// 4 s from the earliest.
void LateSpells::hear(const link::Voice& voice) {
  const double stamped_s = voice.read_s - voice.age_s;
  // A witness needs its link only since this process started.
  if (!voice.is_fresh || !is_late(voice) || stamped_s < 0) return;
  const Spell spell{voice.read_s - voice.least_transit_s, stamped_s + kEnvelope.witness_s};
  spells_.insert(std::ranges::upper_bound(spells_, spell.from_s, {}, &Spell::from_s), spell);
}

void LateSpells::advance_to(double now_s) {
  now_s_ = now_s;
  // A step of the oscillator can put a spell into the future.
  std::erase_if(spells_, [&](const Spell& spell) {
    return spell.from_s > now_s || spell.to_s < now_s - kOldestWindowS;
  });
}

bool LateSpells::excludes_for_window() const { return excludes_since(now_s_ - kOldestWindowS); }

bool LateSpells::excludes_since(double from_s) const {
  for (const Spell& spell : spells_) {
    if (spell.from_s > from_s) return false;
    if (spell.to_s >= now_s_) return true;
    from_s = std::max(from_s, spell.to_s);
  }
  return false;
}

}  // namespace canopy::integrity
