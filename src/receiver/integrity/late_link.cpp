#include "integrity/late_link.h"

#include <cmath>

#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

constexpr double kSlotS = 0.5;
// Longer than PastWitnesses waits for a verdict.
constexpr double kMemoryS = 80;

static_assert([] {
  double chance = 1;
  for (int lost = 0; lost < kMostLostInARow; ++lost) chance *= kEnvelope.witness_loss;
  return chance <= kRareRisk && chance > kRareRisk * kEnvelope.witness_loss;
}());

std::int64_t slot_of(double time_s) { return static_cast<std::int64_t>(std::floor(time_s / kSlotS)); }

}  // namespace

void LateLink::hear(const link::Sample& sample) {
  for (const link::Voice& voice : sample.voices) {
    if (voice.least_transit_s <= kEnvelope.witness_delay_s) {
      // Its sender's clock may be ahead by any amount.
      slots_[slot_of(voice.read_s - std::max(voice.age_s, 0.0))].has_timely = true;
    } else if (voice.is_fresh) {
      ++slots_[slot_of(voice.read_s - voice.age_s)].late;
    }
  }
  // A step of the oscillator can put a slot into the future.
  slots_.erase(slots_.upper_bound(slot_of(sample.age_s)), slots_.end());
  slots_.erase(slots_.begin(), slots_.lower_bound(slot_of(sample.age_s - kMemoryS)));
}

bool LateLink::is_shown(double from_s, double to_s) const {
  const std::int64_t first = slot_of(from_s);
  const std::int64_t last = slot_of(to_s);
  int run = 0;
  for (const auto& [at, slot] : slots_) {
    if (slot.has_timely && at > last) break;
    if (slot.has_timely && at >= first) return false;
    run = slot.has_timely ? 0 : run + slot.late;
  }
  return run >= kMostLostInARow;
}

}  // namespace canopy::integrity
