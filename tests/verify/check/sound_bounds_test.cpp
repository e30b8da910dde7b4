// The promise of sound_bound_h_m and sound_bound_v_m.

#include <gmock/gmock.h>

#include "check/folder.h"
#include "support/made_run.h"
#include "support/scratch.h"

namespace canopy::check {
namespace {

// In second 40, device 1 is 3 m off horizontally and 2 m vertically, and pools with 2 and 3 but not with 4.
class SoundBounds : public ::testing::Test {
 protected:
  SoundBounds() { run.add_venue("hall", 1, 3).add_venue("shop", 4, 1); }
  hal::Fix& fix() { return run.devices[1].outputs[40].fix; }
  std::uint64_t violations() const { return run.summary().tally.violations; }

  testing::MadeRun run;
};

TEST_F(SoundBounds, AFixOutsideEitherIsAViolation) {
  fix().sound_bound_h_m = 3.1;
  fix().sound_bound_v_m = 2.1;
  EXPECT_EQ(violations(), 0);
  fix().sound_bound_h_m = 2.9;
  EXPECT_EQ(violations(), 1);
  fix().sound_bound_h_m = 3.1;
  fix().sound_bound_v_m = 1.9;
  const testing::Scratch scratch;
  run.write(scratch.path());
  const Tally tally = check_folder(scratch.path()).tally;
  EXPECT_EQ(tally.violations, 1);
  EXPECT_THAT(tally.broken, ::testing::ElementsAre(::testing::Key(promise::kSoundBounds)));
}

TEST_F(SoundBounds, AFixOutsideBothKindsIsOneViolation) {
  fix().sound_bound_h_m = fix().bound_h_m = 2;
  EXPECT_EQ(violations(), 1);
}

TEST_F(SoundBounds, AreNotOwedOutsideTheEnvelope) {
  fix().sound_bound_h_m = 2;
  run.devices[1].truth[40].covered = false;
  EXPECT_EQ(violations(), 0);
}

TEST_F(SoundBounds, OnlyAnUnsoundDeviceInTheFixExcusesThem) {
  fix().sound_bound_h_m = 2;
  const auto violations_under = [&](const char* kind, double at_s, DeviceId drawn) {
    run.info.events = {{kind, at_s, 5, "", {drawn}}};
    return violations();
  };
  for (const char* kind : {"liar", "repeater", "bad_ranging", "forge"}) {
    EXPECT_EQ(violations_under(kind, 40.9, 1), 0) << kind;
    EXPECT_EQ(violations_under(kind, 35.1, 3), 0) << kind;
    EXPECT_EQ(violations_under(kind, 38, 4), 1) << kind;
    EXPECT_EQ(violations_under(kind, 35, 1), 1) << kind;
    EXPECT_EQ(violations_under(kind, 41, 1), 1) << kind;
  }
  EXPECT_EQ(violations_under("reflection", 38, 1), 1);
}

TEST_F(SoundBounds, AreOwedBesideAPeerThatSpoilsOnlyBulletins) {
  fix().sound_bound_h_m = 2;
  run.info.events = {{"forge", 38, 5, "", {1, 3}}};
  run.info.events[0].only_bulletins = true;
  const testing::Scratch scratch;
  run.write(scratch.path());
  EXPECT_EQ(check_folder(scratch.path()).tally.violations, 1);
}

}  // namespace
}  // namespace canopy::check
