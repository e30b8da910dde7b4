#include "integrity/late_spells.h"

#include <gtest/gtest.h>

namespace canopy::integrity {
namespace {

// The census of the window from 10 to 11 s.
constexpr double kNowS = 11.2;

link::Voice late_voice(double sent_s) {
  return {.read_s = sent_s + 0.9, .age_s = 0.9, .least_transit_s = 0.85, .is_dated = true};
}

LateSpells after(const std::vector<link::Voice>& voices, double now_s = kNowS) {
  LateSpells spells;
  for (const link::Voice& voice : voices) spells.hear(voice);
  spells.advance_to(now_s);
  return spells;
}

TEST(LateSpells, ADatagramExcludesItsSenderForFourSeconds) {
  EXPECT_TRUE(after({late_voice(10.2)}).excludes_now());
  EXPECT_FALSE(after({late_voice(6.9)}).excludes_now());
}

TEST(LateSpells, AStampThatMayLagStillExcludesItsSender) {
  const link::Voice lagging{.read_s = 11.1, .age_s = 1.4, .least_transit_s = 0.85, .is_dated = true};
  EXPECT_TRUE(after({lagging}).excludes_now());
}

TEST(LateSpells, ReplaysUndatedDatagramsAndThoseFromBeforeTheStartExcludeNoOne) {
  link::Voice replayed = late_voice(9);
  replayed.is_fresh = false;
  link::Voice undated = late_voice(9);
  undated.is_dated = false;
  EXPECT_FALSE(after({replayed, undated}).excludes_now());
  EXPECT_FALSE(after({late_voice(-0.5)}, 2.2).excludes_now());
}

}  // namespace
}  // namespace canopy::integrity
