#include "integrity/late_spells.h"

#include "integrity/past_witnesses.h"
#include "integrity/threats.h"

namespace canopy::integrity {

// The stamp may be earlier than the sending. So a spell begins at the latest time of sending, and lasts for
// 4 s from the earliest.
void LateSpells::hear(const link::Voice& voice) {
  const double stamped_s = voice.read_s - voice.age_s;
  // A witness needs its link only since this process started.
  if (!voice.is_fresh || !is_late(voice) || stamped_s < 0) return;
  spells_.push_back({voice.read_s - voice.least_transit_s, stamped_s + kEnvelope.witness_s});
}

void LateSpells::advance_to(double now_s) {
  // A step of the oscillator can put a spell into the future.
  std::erase_if(spells_, [&](const Spell& spell) { return spell.from_s > now_s || spell.to_s < now_s; });
}

}  // namespace canopy::integrity
