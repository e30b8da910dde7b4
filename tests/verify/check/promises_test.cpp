// Each way of breaking a promise fails the check under that promise's name, and under no other.

#include "check/promises.h"

#include <gmock/gmock.h>

#include "check/verdict.h"
#include "support/made_run.h"

namespace canopy::check {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::IsEmpty;
using testing::kStart;
using testing::MadeDevice;
using testing::MadeRun;
using Kind = AuditRecord::Kind;

constexpr int kAt = 40;

std::vector<std::string> broken(const Tally& tally) {
  std::vector<std::string> names;
  for (const auto& [name, found] : tally.broken) names.push_back(name);
  return names;
}

class Promises : public ::testing::Test {
 protected:
  Promises() { run.add_venue("hall", 1, 8); }

  std::vector<std::string> check() const {
    const Verdict verdict = conclude(run.summary());
    EXPECT_EQ(verdict.passed(), verdict.tally.broken.empty());
    return broken(verdict.tally);
  }
  MadeDevice& device() { return run.devices.at(1); }
  hal::Fix& fix() { return device().outputs.at(kAt).fix; }
  auto audit(Kind kind) {
    return std::ranges::find_if(device().audit, [&](const AuditRecord& record) {
      return record.kind == kind && record.grid.epoch == kStart + kAt;
    });
  }

  MadeRun run;
};

TEST_F(Promises, HoldInAnHonestRun) { EXPECT_THAT(check(), IsEmpty()); }

TEST_F(Promises, LinesOutOfOrder) {
  run.info.audit = false;
  std::swap(device().outputs[kAt], device().outputs[kAt + 1]);
  EXPECT_THAT(check(), ElementsAre(promise::kOrder));
}

TEST_F(Promises, AnEpochWithoutALine) {
  device().outputs.erase(device().outputs.begin() + kAt);
  EXPECT_THAT(check(), ElementsAre(promise::kOneLine));
}

TEST_F(Promises, AnEpochWithTwoLines) {
  device().outputs.insert(device().outputs.begin() + kAt, hal::Output(device().outputs[kAt]));
  EXPECT_THAT(check(), ElementsAre(promise::kOneLine, promise::kOrder));
}

TEST_F(Promises, TheFirstAndLastThreeSecondsNeedNoLine) {
  device().outputs.resize(57);
  device().outputs.erase(device().outputs.begin(), device().outputs.begin() + 3);
  EXPECT_THAT(check(), IsEmpty());
  device().outputs.pop_back();
  EXPECT_THAT(check(), ElementsAre(promise::kOneLine));
}

TEST_F(Promises, ALateFix) {
  device().latency_ms[kStart + kAt] = 250;
  EXPECT_THAT(check(), IsEmpty());
  device().latency_ms[kStart + kAt] = 250.1;
  EXPECT_THAT(check(), ElementsAre(promise::kDeadline));
}

TEST_F(Promises, OnlyMissedMayBeLate) {
  device().latency_ms[kStart + kAt] = 900;
  device().withhold(kAt, hal::Status::kMissed);
  EXPECT_THAT(check(), IsEmpty());
  device().withhold(kAt, hal::Status::kNoFix);
  EXPECT_THAT(check(), ElementsAre(promise::kDeadline));
}

TEST_F(Promises, AFixForAnEpochStillToCome) {
  run.info.audit = false;
  device().latency_ms[kStart + kAt] = -1770;
  EXPECT_THAT(check(), ElementsAre(promise::kRightEpoch));
}

TEST_F(Promises, ATimelyFixUnderTheNextEpoch) {
  run.info.audit = false;
  device().latency_ms[kStart + kAt] = 250 - 1000;
  EXPECT_THAT(check(), ElementsAre(promise::kRightEpoch));
}

TEST_F(Promises, AnEpochThatIsGivenUpBeforeItBegins) {
  for (const hal::Status status : {hal::Status::kMissed, hal::Status::kNoFix}) {
    device().withhold(kAt, status);
    device().latency_ms[kStart + kAt] = -1000;
    EXPECT_THAT(check(), IsEmpty());
    device().latency_ms[kStart + kAt] = -1001;
    EXPECT_THAT(check(), ElementsAre(promise::kNotEarly));
  }
}

TEST_F(Promises, ADaemonThatEndsByItself) {
  run.info.crashes = 1;
  EXPECT_THAT(check(), ElementsAre(promise::kNoCrash));
}

TEST_F(Promises, ARunWithoutAnAnswerFailsAndOneWithoutAFixIsNotCalledSound) {
  EXPECT_THAT(describe(conclude(run.summary())), EndsWith("\nNo promise was broken.\n"));
  for (auto& [id, made] : run.devices) {
    for (int second = 0; second < std::ssize(made.outputs); ++second)
      made.withhold(second, hal::Status::kMissed);
  }
  EXPECT_THAT(check(), IsEmpty());
  device().truth[kAt].satellites.assign(8, {1, 0, 0, 40});
  EXPECT_THAT(check(), ElementsAre(promise::kAnswers));
  device().withhold(kAt + 1, hal::Status::kNoFix);
  EXPECT_THAT(check(), IsEmpty());
  EXPECT_THAT(describe(conclude(run.summary())),
              EndsWith("UNCHECKED: No device had a fix.\nThe rest shows no broken promise.\n"));
}

TEST_F(Promises, NoAnswerIsOwedWithoutEphemeridesOrSamples) {
  for (auto& [id, made] : run.devices) {
    for (int second = 0; second < std::ssize(made.outputs); ++second)
      made.withhold(second, hal::Status::kMissed);
  }
  device().truth[kAt].satellites.assign(8, {1, 0, 0, 40});
  const DeviceId id = device().truth[kAt].device;
  run.info.stays = {{id, 0, 1, false}};
  EXPECT_THAT(check(), IsEmpty());
  run.info.stays.clear();
  run.info.events = {{"sample_gap", 0, 1000, "", {id}}};
  EXPECT_THAT(check(), IsEmpty());
  run.info.events[0].for_s = 1;
  EXPECT_THAT(check(), ElementsAre(promise::kAnswers));
}

TEST_F(Promises, AnAnswerIsOwedUnderAFaultTooMildToStopAStart) {
  for (auto& [id, made] : run.devices) {
    for (int second = 0; second < std::ssize(made.outputs); ++second)
      made.withhold(second, hal::Status::kMissed);
  }
  device().truth[kAt].satellites.assign(8, {1, 0, 0, 40});
  const auto check_under = [&](const char* kind, double factor, double counted_gap_ms) {
    run.info.events = {{kind, 0, 1000, "", {device().truth[kAt].device}}};
    run.info.events[0].factor = factor;
    run.info.events[0].counted_gap_ms = counted_gap_ms;
    return check();
  };
  EXPECT_THAT(check_under("slow_cpu", 4, 0), ElementsAre(promise::kAnswers));
  EXPECT_THAT(check_under("slow_cpu", 5, 0), IsEmpty());
  EXPECT_THAT(check_under("slow_cpu", 0, 0), IsEmpty());
  EXPECT_THAT(check_under("sample_gap", 0, 20), ElementsAre(promise::kAnswers));
  EXPECT_THAT(check_under("sample_gap", 0, 21), IsEmpty());
  EXPECT_THAT(check_under("kill", 0, 0), IsEmpty());
  EXPECT_THAT(check_under("pause", 0, 0), IsEmpty());
  run.info.events[0].for_s = 1;
  EXPECT_THAT(check(), ElementsAre(promise::kAnswers));
  EXPECT_THAT(check_under("bad_assist", 0, 0), ElementsAre(promise::kAnswers));
  device().truth[kAt].covered = false;
  EXPECT_THAT(check_under("bad_assist", 0, 0), IsEmpty());
  EXPECT_THAT(check_under("slow_cpu", 4, 0), ElementsAre(promise::kAnswers));
}

TEST_F(Promises, ARunWhollyOutsideTheEnvelopeIsNotCalledSound) {
  for (auto& [id, made] : run.devices) {
    for (TruthLine& truth : made.truth) truth.covered = false;
  }
  EXPECT_THAT(conclude(run.summary()).unchecked(), ElementsAre(::testing::HasSubstr("envelope")));
}

TEST_F(Promises, OutsideTheHorizontalBoundEvenInTheWarmUp) {
  device().set_error(2, 34.9);
  EXPECT_THAT(check(), IsEmpty());
  device().set_error(2, 35.1);
  EXPECT_THAT(check(), ElementsAre(promise::kBounds));
}

TEST_F(Promises, OutsideTheVerticalBound) {
  fix().position.height_m = -40.1;
  EXPECT_THAT(check(), ElementsAre(promise::kBounds));
}

TEST_F(Promises, AtTheAntipode) {
  fix().position = {-fix().position.lat_deg, fix().position.lon_deg + 180, 20};
  EXPECT_THAT(check(), ElementsAre(promise::kBounds));
}

TEST_F(Promises, AnUncoveredViolationIsCountedApart) {
  device().set_error(kAt, 500);
  device().truth[kAt].covered = false;
  EXPECT_THAT(check(), IsEmpty());
  EXPECT_EQ(run.summary().tally.uncovered_violations, 1);
}

TEST_F(Promises, ThreeSatellites) {
  fix().satellites.pop_back();
  EXPECT_THAT(check(), ElementsAre(promise::kWholeFix));
}

TEST_F(Promises, AnInfiniteBound) {
  fix().bound_v_m = kInfinity;
  EXPECT_THAT(check(), ElementsAre(promise::kWholeFix));
}

TEST_F(Promises, NoFixWithoutAReason) {
  device().outputs[kAt].status = hal::Status::kNoFix;
  EXPECT_THAT(check(), ElementsAre(promise::kNoPosition));
}

TEST_F(Promises, APositionWithoutAFix) {
  Checker checker(run.info);
  checker.add_output(parse_output(
      R"({"device":"1","epoch":1393315220,"status":"missed","reason":"down","lat_deg":47.6,"lon_deg":-122.3})"));
  EXPECT_THAT(broken(checker.finish().tally), ElementsAre(promise::kNoPosition));
}

TEST_F(Promises, AFixFromGridsThatAllHadNoSignal) {
  for (DeviceId id = 1; id < 8; ++id) run.devices[id].truth[kAt].signal = false;
  EXPECT_THAT(check(), IsEmpty());
  run.devices[8].truth[kAt].signal = false;
  EXPECT_THAT(check(), ElementsAre(promise::kNoCoasting));
}

TEST_F(Promises, ConfidenceThatSurvivesTheLossOfAllPeersWhateverBoundItClaims) {
  for (const double bound_m : {20, 35, 90}) {
    for (auto& [id, made] : run.devices) {
      made.truth[kAt].peer_power = 0;
      hal::Fix& alone = made.outputs[kAt].fix;
      alone.grids = {{id, kStart + kAt, 'a'}};
      alone.peers = 0;
      alone.bound_h_m = bound_m;
    }
    EXPECT_THAT(check(), ElementsAre(promise::kConfidence)) << bound_m;
  }
  for (auto& [id, made] : run.devices) made.outputs[kAt].fix.confidence = 0.5;
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(Promises, OneConfidenceThatSurvivesTheLossOfHalfOfThePeers) {
  const double before = fix().confidence;
  const auto peers = static_cast<std::size_t>(fix().peers / 2);
  std::erase_if(fix().grids, [&](const hal::GridId& grid) { return grid.device > peers + 1; });
  fix().peers /= 2;
  device().truth[kAt].peer_power /= 2;
  EXPECT_THAT(check(), ElementsAre(promise::kConfidence));
  fix().confidence = before - 0.01;
  EXPECT_THAT(check(), IsEmpty());
}

class Velocity : public Promises {
 protected:
  Velocity() {
    for (TruthLine& truth : device().truth) truth.velocity = VelocityRange{};
  }
  void ride(int from, int to) {
    for (TruthLine& truth : std::span(device().truth).subspan(from, to - from)) {
      truth.velocity = VelocityRange{{12, 0, 0}, {12, 0, 0}};
      truth = parse_truth(1, format_truth(truth));
    }
  }
};

TEST_F(Velocity, ThatIsMadeUpBreaksAPromiseUnlessItIsLeftOut) {
  fix().velocity_enu_m_s = {0, 0, 9};
  EXPECT_THAT(check(), ElementsAre(promise::kVelocity));
  fix().set_known_velocity(true, false);
  EXPECT_THAT(check(), IsEmpty());
  fix().velocity_enu_m_s = {6, -6, 0};
  EXPECT_THAT(check(), ElementsAre(promise::kVelocity));
  fix().set_known_velocity(false, false);
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(Velocity, OfZeroMayLagARideByThreeSecondsInAPool) {
  ride(kAt, kAt + 3);
  EXPECT_THAT(check(), IsEmpty());
  ride(kAt, kAt + 4);
  EXPECT_THAT(check(), ElementsAre(promise::kVelocity));
}

TEST_F(Velocity, IsNotOwedUnderARepeater) {
  fix().velocity_enu_m_s = {12, 0, 0};
  run.info.events.push_back({"repeater", kAt, 5, "", {1}});
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(Velocity, IsOwedAgainThreeSecondsAfterARepeater) {
  fix().velocity_enu_m_s = {12, 0, 0};
  run.info.events = {{"repeater", kAt - 8, 5.1, "", {1}}};
  EXPECT_THAT(check(), IsEmpty());
  run.info.events[0].for_s = 5;
  EXPECT_THAT(check(), ElementsAre(promise::kVelocity));
}

TEST_F(Promises, ConfidenceMayRiseWhenADeviceLeavesOutPeersThatItStillHears) {
  for (auto& [id, made] : run.devices) {
    hal::Fix& alone = made.outputs[kAt].fix;
    alone.grids = {{id, kStart + kAt, 'a'}};
    alone.peers = 0;
    alone.confidence = 0.99;
  }
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(Promises, OutsideTheBoundInTheWindowsOfEnteringAndLeaving) {
  device().set_error(0, 36);
  device().set_error(59, 36);
  std::vector<TruthLine>& truth = device().truth;
  truth[1].before = truth[0].place;
  truth[58].after = truth[59].place;
  truth = {truth.begin() + 1, truth.end() - 1};
  for (TruthLine& line : truth) line = parse_truth(1, format_truth(line));
  EXPECT_THAT(check(), ElementsAre(promise::kBounds));
  EXPECT_EQ(run.summary().tally.violations, 2);
}

TEST_F(Promises, NoFixWithoutAReasonCode) {
  device().withhold(kAt);
  device().outputs[kAt].reason_code = hal::Reason::kNone;
  EXPECT_THAT(check(), ElementsAre(promise::kNoPosition));
  run.info.reason_codes = false;
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(Promises, SatellitesOfThreeSystemsMayShareANumberAndWrapAtTheirOwnCodeLength) {
  for (auto& [id, made] : run.devices) {
    for (std::size_t second = 0; second < made.truth.size(); ++second) {
      TruthLine& truth = made.truth[second];
      truth.satellites[1] = {1, 4091.99, 1000, 18, gnss::System::kGalileo};
      truth.satellites[2] = {1, 10229.99, 1000, 18, gnss::System::kBeidou};
      truth = parse_truth(id, format_truth(truth));
      for (const int k : {1, 2}) {
        made.outputs[second].fix.satellites[k].prn = 1;
        made.outputs[second].fix.satellites[k].system = gnss::kSystems[k];
      }
    }
  }
  EXPECT_THAT(check(), IsEmpty());
  EXPECT_NEAR(run.summary().tally.code_phase_m.percentile(100), 5.86, 0.05);
  fix().satellites[1].code_phase_chips += 1023;
  EXPECT_NEAR(run.summary().tally.code_phase_m.percentile(100), 299'800, 1500);
}

TEST_F(Promises, AReadingOfABlockedSatelliteIsWrongWhereverItLies) {
  for (auto& [id, made] : run.devices) {
    for (TruthLine& truth : made.truth) {
      truth.satellites[0].cn0_dbhz = -std::numeric_limits<double>::infinity();
      truth = parse_truth(id, format_truth(truth));
    }
  }
  EXPECT_TRUE(std::isinf(run.summary().tally.code_phase_m.percentile(100)));
}

class WrongTime : public Promises {
 protected:
  // Device 1 is told a time that is 100 s ahead, and finds the right one in second 20.
  WrongTime() {
    run.info.audit = false;
    run.info.events.push_back({"bad_assist", 0, 60, "", {1}, 0, 100});
    device().outputs.erase(device().outputs.begin(), device().outputs.begin() + 20);
    device().outputs.insert(device().outputs.begin(), hal::missed(1, kStart + 100, hal::Reason::kSilent));
  }
};

TEST_F(WrongTime, LinesAreOwedOnlyFromTheFirstFix) {
  EXPECT_THAT(check(), IsEmpty());
  device().outputs.erase(device().outputs.begin() + 2);
  EXPECT_THAT(check(), ElementsAre(promise::kOneLine));
  run.info.events.clear();
  EXPECT_THAT(check(), ElementsAre(promise::kOneLine, promise::kOrder));
}

TEST_F(WrongTime, ThatAForgerOnlyTellsOthersExcusesNoLine) {
  run.info.events[0].kind = "forge";
  EXPECT_THAT(check(), ElementsAre(promise::kOneLine, promise::kOrder));
}

TEST_F(WrongTime, AFixThatIsNamedASecondWrong) {
  for (const double latency_ms : {230 - 1000, 230 + 1000}) {
    device().latency_ms[kStart + 20] = latency_ms;
    EXPECT_THAT(check(), ElementsAre(promise::kRightEpoch));
  }
}

TEST_F(Promises, HeightCountsASecondWithoutAFixAsInfinite) {
  for (auto& [id, made] : run.devices) {
    for (int second = 30; second < 36; ++second) made.withhold(second);
  }
  EXPECT_NEAR(figures(conclude(run.summary()))["height_m"].get<double>(), 2, 0.01);
  device().withhold(36);
  EXPECT_EQ(figures(conclude(run.summary()))["height_m"], "inf");
}

TEST_F(Promises, OverTheLinkBudgetForFiveSeconds) {
  device().truth[kAt].link_bytes = 87'500;
  EXPECT_THAT(check(), IsEmpty());
  device().truth[kAt].link_bytes += 1;
  EXPECT_THAT(check(), ElementsAre(promise::kLinkBudget));
}

TEST_F(Promises, OverABudgetThatAnEventRaisedOnlyForOthers) {
  device().truth[kAt].link_bytes = 200'000;
  run.info.events = {{"link", 30, 20, "", {1}, 1000}};
  EXPECT_THAT(check(), IsEmpty());
  run.info.events[0].devices = {2};
  EXPECT_THAT(check(), ElementsAre(promise::kLinkBudget));
}

TEST_F(Promises, OverASmallerBudgetThatAnEventHasGiven) {
  for (auto& line : device().truth) line.link_bytes = 5000;
  run.info.events = {{"link", 0, 1000, "", {1}, 39}};
  EXPECT_THAT(check(), ElementsAre(promise::kLinkBudget));
  run.info.events[0].devices = {};
  EXPECT_THAT(check(), IsEmpty());
  // The later event wins.
  run.info.events = {{"link", 0, 1000, "", {1}, 39}, {"link", 0, 1000, "", {1}, 40}};
  EXPECT_THAT(check(), IsEmpty());
  // The load has a window to come down.
  run.info.events = {{"link", 30, 9, "", {1}, 39}};
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(Promises, AFixThatNamesNoGrid) {
  fix().grids.clear();
  fix().peers = 0;
  EXPECT_THAT(check(), ElementsAre(promise::kGridsNamed));
}

TEST_F(Promises, MorePeersThanGridsNamed) {
  fix().grids.pop_back();
  EXPECT_THAT(check(), ElementsAre(promise::kGridsNamed));
}

TEST_F(Promises, PeersInASoloRun) {
  run.info.solo = true;
  EXPECT_THAT(check(), ElementsAre(promise::kGridsNamed));
}

TEST_F(Promises, AGridCountedTwice) {
  fix().grids.push_back(fix().grids[3]);
  EXPECT_THAT(check(), ElementsAre(promise::kGridOnce));
}

TEST_F(Promises, AGridOfTheEpochBefore) {
  --fix().grids[3].epoch;
  EXPECT_THAT(check(), ElementsAre(promise::kGridEpoch));
}

TEST_F(Promises, AGridThatSpansPastItsWindow) {
  device().log[kAt].to_ms = 1001;
  EXPECT_THAT(check(), ElementsAre(promise::kGridEpoch));
}

TEST_F(Promises, PartsThatShareSignal) {
  device().log.push_back(
      {kStart + kAt, 'b', gnss::SatelliteSet::of_mask(gnss::System::kGps, 0xf), 920, 1000, {1}});
  device().log.push_back(
      {kStart + kAt, 'c', gnss::SatelliteSet::of_mask(gnss::System::kGps, 0xf0), 0, 1000, {2}});
  EXPECT_THAT(check(), IsEmpty());
  device().log.push_back(
      {kStart + kAt, 'd', gnss::SatelliteSet::of_mask(gnss::System::kGps, 0x100 | 0x1), 900, 910, {3}});
  EXPECT_THAT(check(), ElementsAre(promise::kDisjoint));
}

TEST_F(Promises, AGridThatIsNotInItsSendersLog) {
  device().log.erase(device().log.begin() + kAt);
  EXPECT_THAT(check(), ElementsAre(promise::kLogged));
  run.info.audit = false;
  EXPECT_THAT(check(), ElementsAre(promise::kLogged));
}

TEST_F(Promises, AnEpochLoggedAgainAfterARestart) {
  device().log.push_back(
      {kStart + kAt, 'a', gnss::SatelliteSet::of_mask(gnss::System::kGps, 0xf), 0, 920, {9}});
  EXPECT_THAT(check(), ElementsAre(promise::kEpochReuse));
}

TEST_F(Promises, AnEpochSentAgainFromAnErasedDisk) {
  AuditRecord again = *audit(Kind::kSent);
  ++again.hash;
  device().audit.push_back(again);
  EXPECT_THAT(check(), ElementsAre(promise::kEpochReuse));
}

TEST_F(Promises, SentBeforeItsSyncReturned) {
  audit(Kind::kSynced)->time_s += 0.02;
  EXPECT_THAT(check(), ElementsAre(promise::kSyncedFirst));
}

TEST_F(Promises, ASumSentAndNamedWithoutItsFirstPart) {
  device().log[kAt].part = 'b';
  for (auto& [id, each] : run.devices) {
    for (AuditRecord& record : each.audit) {
      if (record.grid == GridName{device().outputs[kAt].device, kStart + kAt, "a"}) record.grid.part = "b";
    }
    std::ranges::replace(each.outputs[kAt].fix.grids,
                         hal::GridId{device().outputs[kAt].device, kStart + kAt, 'a'},
                         hal::GridId{device().outputs[kAt].device, kStart + kAt, 'b'});
  }
  EXPECT_THAT(check(), ::testing::UnorderedElementsAre(promise::kSyncedFirst, promise::kGridsNamed));
}

TEST_F(Promises, SentAndNeverSynced) {
  device().audit.erase(audit(Kind::kSynced));
  EXPECT_THAT(check(), ElementsAre(promise::kSyncedFirst));
}

TEST_F(Promises, AnAuditThatSawNothingSentProvesNothing) {
  device().audit.erase(audit(Kind::kSent));
  EXPECT_THAT(check(), ElementsAre(promise::kSyncedFirst));
}

TEST_F(Promises, UsedBeforeItWasDelivered) {
  audit(Kind::kDelivered)->time_s = kAt + 1.231;
  EXPECT_THAT(check(), ElementsAre(promise::kDeliveredFirst));
}

TEST_F(Promises, UsedAndNeverDelivered) {
  device().audit.erase(audit(Kind::kDelivered));
  EXPECT_THAT(check(), ElementsAre(promise::kDeliveredFirst));
}

TEST_F(Promises, SentOtherThanLogged) {
  device().log[kAt].payload.push_back(0);
  EXPECT_THAT(check(), ElementsAre(promise::kSameContent));
}

}  // namespace
}  // namespace canopy::check
