#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "daemon/diagnosis.h"
#include "daemon/input_monitor.h"
#include "frontend/feeder.h"
#include "gnss/orbit.h"
#include "support/outputs.h"
#include "support/scratch.h"

namespace canopy::daemon {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

// A device among neighbours, whose counters move as each second's `change` says.
class Diagnosing : public ::testing::Test {
 protected:
  Diagnosing() { status_.health.neighbours = 5; }

  std::vector<Problem> after(int seconds, const std::function<void(Status&)>& change) {
    for (int second = 0; second < seconds; ++second) {
      change(status_);
      diagnosis_.record(status_, ++age_s_);
    }
    return diagnosis_.problems(status_);
  }
  static void sound(Status& status) {
    status.health.link.sent += 5;
    status.health.link.accepted += 5;
    status.inputs.rangings += 8;
  }

  Status status_;
  Diagnosis diagnosis_;
  double age_s_ = 0;
};

TEST_F(Diagnosing, NewDeviceIsGivenTimeToHearAndToRange) {
  EXPECT_THAT(after(5, [](Status&) {}), IsEmpty());
  EXPECT_THAT(after(10, [](Status&) {}), ElementsAre(Problem::kPeersSilent, Problem::kNoRanging));
}

TEST_F(Diagnosing, ARadiosDelayIsAProblemOnlyWhileFixesAreNotGood) {
  status_.health.deadline_lead_s = 0.1;
  hal::Output good = testing::some_fix(5);
  good.fix.confidence = 1;
  status_.last = last_output(good);
  EXPECT_THAT(after(30, sound), IsEmpty());
  status_.last->confidence = 0;
  EXPECT_THAT(after(1, sound), IsEmpty());
  const auto loses_some_grids = [](Status& status) {
    const std::uint64_t accepted = status.health.link.accepted;
    sound(status);
    status.health.grids_late += (status.health.link.accepted - accepted + 3) / 4;
  };
  EXPECT_THAT(after(12, loses_some_grids), ElementsAre(Problem::kDeadlineEarly));
  EXPECT_THAT(after(12, sound), IsEmpty());
  status_.health.deadline_lead_s = 0.2;
  EXPECT_THAT(after(1, sound), ElementsAre(Problem::kDeadlineEarly));
}

TEST_F(Diagnosing, RangesToAnchorsShowNoPeer) {
  const auto ranges_anchors = [](Status& status) {
    status.health.anchor_rangings = status.inputs.rangings += 8;
  };
  EXPECT_THAT(after(30, ranges_anchors), ElementsAre(Problem::kPeersSilent, Problem::kNoRanging));
}

TEST_F(Diagnosing, RangingThatStopsOrDisagreesIsNamedUntilItMends) {
  EXPECT_THAT(after(100, sound), IsEmpty());
  EXPECT_THAT(after(12, [](Status& s) { ++s.health.link.accepted; }), ElementsAre(Problem::kNoRanging));
  EXPECT_THAT(
      after(12, [](Status& s) { sound(s), s.health.ranging = relative_nav::RangingState::kDisagrees; }),
      ElementsAre(Problem::kRangingDisagrees));
  EXPECT_THAT(
      after(12, [](Status& s) { sound(s), s.health.ranging = relative_nav::RangingState::kDistances; }),
      IsEmpty());
}

TEST_F(Diagnosing, SensorLinesThatAreDroppedAreNamedUntilTheyStop) {
  EXPECT_THAT(after(100, sound), IsEmpty());
  EXPECT_THAT(after(2, [](Status& s) { sound(s), ++s.inputs.dropped_sensor_lines; }),
              ElementsAre(Problem::kSensorLinesDropped));
  EXPECT_THAT(after(12, sound), IsEmpty());
}

TEST_F(Diagnosing, RangingThatCannotBeDatedIsNamedUntilItMends) {
  EXPECT_THAT(after(100, sound), IsEmpty());
  EXPECT_THAT(after(12, [](Status& s) { sound(s), s.health.undated_rangings = s.inputs.rangings; }),
              ElementsAre(Problem::kRangingUndated));
  EXPECT_THAT(after(12, sound), IsEmpty());
}

TEST_F(Diagnosing, KeyThatBecomesWrongIsNamedButAStrangerIsNot) {
  EXPECT_THAT(after(100, [](Status& s) { sound(s), ++s.health.link.unauthentic; }), IsEmpty());
  EXPECT_THAT(after(12, [](Status& s) { ++s.health.link.unauthentic, ++s.inputs.rangings; }),
              ElementsAre(Problem::kWrongKey));
}

TEST_F(Diagnosing, ALackOfCpuIsNamedUntilItEndsButOnePauseIsNot) {
  after(20, sound);
  EXPECT_THAT(after(1, [](Status& s) { sound(s), ++s.health.epochs_behind; }), IsEmpty());
  EXPECT_THAT(after(3, [](Status& s) { sound(s), ++s.health.epochs_behind; }),
              ElementsAre(Problem::kOverloaded));
  EXPECT_THAT(after(12, sound), IsEmpty());
}

TEST_F(Diagnosing, SendsThatFailAreNotBlamedOnTheNeighbours) {
  EXPECT_THAT(after(100, [](Status& s) { sound(s), ++s.send_errors; }), IsEmpty());
  EXPECT_THAT(after(12, [](Status& s) { ++s.send_errors, ++s.inputs.rangings; }),
              ElementsAre(Problem::kSendsFailing));
}

TEST_F(Diagnosing, ADeviceThatHearsItsPeersAndCannotSendSaysSo) {
  EXPECT_THAT(after(12, [](Status& s) { sound(s), s.send_errors += 5; }),
              ElementsAre(Problem::kSendsFailing));
  EXPECT_THAT(after(12, sound), IsEmpty());
}

TEST_F(Diagnosing, ALinkThatIsSlowThinOrEmptyIsNamedWhileTheFixIsNotGood) {
  EXPECT_THAT(after(12, [](Status& s) { sound(s), s.health.grids_late += 3; }),
              ElementsAre(Problem::kLinkSlow));
  status_.health.places = 2;
  EXPECT_THAT(after(12, sound), ElementsAre(Problem::kLinkThin));
  status_.health.neighbours = 0;
  EXPECT_THAT(after(12, [](Status&) {}), ElementsAre(Problem::kNoNeighbours));

  status_.last = last_output(testing::some_fix(5));
  status_.last->confidence = 0.2;
  EXPECT_THAT(why_no_good_fix(status_), HasSubstr("likely over 15 m"));
  status_.last->confidence = 0.99;
  status_.health.bound_cause = device::BoundCause::kNoCrowd;
  EXPECT_THAT(why_no_good_fix(status_), HasSubstr("the bound is wide because"));
  status_.health.bound_cause = device::BoundCause::kNarrow;
  EXPECT_EQ(why_no_good_fix(status_), "");
  EXPECT_THAT(after(1, [](Status&) {}), IsEmpty());
}

TEST_F(Diagnosing, AGuestThatGetsPassesAndNoGridsWaitsForItsTurnOrForTheTime) {
  status_.guest = true;
  EXPECT_THAT(after(12, [](Status& s) { ++s.health.link.passes, ++s.health.link.stale; }),
              ElementsAre(Problem::kLinkSlow));
  EXPECT_THAT(after(12, sound), ElementsAre(Problem::kHostsBusy));
  status_.health.assisted_time_error_s = 0;
  EXPECT_THAT(after(12, [](Status& s) { ++s.health.link.passes; }), ElementsAre(Problem::kHostsBusy));
  status_.health.neighbours = 0;
  EXPECT_THAT(after(1, [](Status&) {}), ElementsAre(Problem::kNoNeighbours));
}

TEST_F(Diagnosing, LostSamplesOldEphemeridesAndAWrongTime) {
  after(20, sound);
  status_.inputs.lost_sample_ms = 4;
  status_.inputs.ephemeris_left_s = 600;
  status_.health.assisted_time_error_s = -1;
  status_.problems = after(1, sound);
  EXPECT_THAT(nlohmann::json::parse(status_json(status_))["problems"],
              ElementsAre("samples_lost", "ephemeris_expiring", "time_wrong"));
  EXPECT_THAT(status_metrics(status_), AllOf(HasSubstr("\ncanopy_problem{cause=\"samples_lost\"} 1\n"),
                                             HasSubstr("\ncanopy_problem{cause=\"no_ranging\"} 0\n")));
}

TEST(Status, EveryProblemIsDocumentedAndFitsALabel) {
  const std::string manual = testing::read_text(CANOPY_SOURCE_DIR "/docs/daemon.md");
  for (std::size_t k = 0; k < problem_texts().size(); ++k) {
    const auto& [problem, code, sentence] = problem_texts()[k];
    EXPECT_EQ(static_cast<std::size_t>(problem), k);
    EXPECT_NE(manual.find("| `" + std::string(code) + "` |"), std::string::npos) << code;
    EXPECT_EQ(sentence.find_first_of("0123456789\"\\\n"), std::string::npos) << sentence;
  }
  for (const hal::ReasonText& text : hal::reasons())
    EXPECT_EQ(text.sentence.find_first_of("\"\\\n"), std::string::npos);
}

TEST(Status, GivesBothBoundsAndSaysWhyOneIsWide) {
  hal::Output output = testing::some_fix(5);
  output.fix.bound_h_m = 13'200;
  output.fix.sound_bound_h_m = 41.5;
  Status status;
  status.last = last_output(output);
  status.health.bound_cause = device::BoundCause::kNoCrowd;
  status.nmea_bound = formats::StatedBound::kSound;
  const auto json = nlohmann::json::parse(status_json(status));
  EXPECT_THAT(json.value("bound", ""),
              AllOf(HasSubstr("within 20000 m, and within 42 m if"), HasSubstr("no crowd")));
  EXPECT_EQ(json["bound_cause"], "no_crowd");
  EXPECT_EQ(json["sound_bound_h_meters"], 41.5);
  EXPECT_EQ(json["nmea_bound"], "sound");
  EXPECT_THAT(status_metrics(status), HasSubstr("canopy_bound_cause{cause=\"no_crowd\"} 1\n"));

  status.output_age_s = 5;
  EXPECT_FALSE(nlohmann::json::parse(status_json(status)).contains("bound_cause"));
  EXPECT_THAT(status_metrics(status), HasSubstr("canopy_bound_cause{cause=\"no_crowd\"} 0\n"));
  const std::string manual = testing::read_text(CANOPY_SOURCE_DIR "/docs/daemon.md");
  for (const device::BoundCauseText& text : device::bound_cause_texts())
    EXPECT_THAT(manual, HasSubstr("| `" + std::string(text.code) + "` |"));
}

TEST(Status, AWideBoundDoesNotShowHowFarTheDeviceHasMoved) {
  const auto pages = [](double bound_m) {
    hal::Output output = testing::some_fix(5);
    output.fix.bound_h_m = bound_m;
    Status status;
    status.last = last_output(output);
    EXPECT_GE(nlohmann::json::parse(status_json(status)).value("bound_h_meters", 0.0), bound_m);
    return status_json(status) + status_metrics(status);
  };
  EXPECT_EQ(pages(13'210), pages(16'190));
  EXPECT_NE(pages(40), pages(41));
}

TEST(Status, AnErrorOfTheTimeThatIsNoNumberIsLeftOut) {
  Status status;
  status.has_locked = true;
  status.health.assisted_time_error_s = NAN;
  EXPECT_THAT(status_metrics(status), Not(HasSubstr("time_error_seconds")));
}

TEST(Status, CountsEachSystemAndAnOldFixIsNoFix) {
  Status status;
  status.systems = {gnss::System::kGps, gnss::System::kBeidou};
  status.last = last_output(testing::fix_of_three_systems(5));
  EXPECT_EQ(why_no_fix(status), hal::Reason::kNone);
  EXPECT_THAT(status_metrics(status),
              HasSubstr("{system=\"G\"} 5\ncanopy_system_satellites{system=\"C\"} 1\n"));
  status.output_age_s = 5;
  EXPECT_THAT(status_metrics(status), AllOf(HasSubstr("\ncanopy_has_fix 0\n"), Not(HasSubstr("bound_meters")),
                                            Not(HasSubstr("bound_h"))));
}

// The rules of `promtool check metrics` that a name can break.
TEST(Status, MetricsAreNamedByPrometheusRulesAndTheJsonKeepsItsNames) {
  Status status;
  status.last = last_output(testing::some_fix(5));
  status.inputs.ephemeris_left_s = status.inputs.gross_time_error_s = 1;
  status.problems = {Problem::kPeerUnlisted};
  const std::string metrics = status_metrics(status);
  EXPECT_THAT(metrics, HasSubstr("\ncanopy_horizontal_bound_meters 31."));
  EXPECT_THAT(metrics,
              Not(::testing::ContainsRegex(
                  "TYPE [a-z_]*_(s|ms|us|ns|sec|b|kb|mb|gb|m|h|d|minutes|hours|days|bits|percent|counter|"
                  "gauge|count|sum|bucket)[_ ]")));
  EXPECT_TRUE(nlohmann::json::parse(status_json(status)).contains("bound_h_meters"));
}

// systemd.special(7): a service is ordered after this target, and only a time service pulls it in.
TEST(Service, WaitsForTheClockWithoutPullingInItsTarget) {
  const std::string unit = testing::read_text(CANOPY_SOURCE_DIR "/packaging/canopyd.service");
  EXPECT_THAT(unit, ::testing::ContainsRegex("\nAfter=[^\n]*time-sync.target"));
  EXPECT_THAT(unit, Not(::testing::ContainsRegex("\n(Wants|Requires)=[^\n]*time-sync.target")));
}

TEST(Status, FixFromPeersStandsBesideASilentRadioUntilTheNextDeadline) {
  Status status;
  status.last = last_output(testing::some_fix(5));
  status.inputs.sample_age_s = 20;
  EXPECT_EQ(why_no_fix(status), hal::Reason::kNone);
  EXPECT_THAT(Diagnosis().problems(status), ElementsAre(Problem::kNoSamples));
  status.next_is_overdue = true;
  EXPECT_EQ(why_no_fix(status), hal::Reason::kNoSamples);
  status.inputs.sample_age_s = 0;
  EXPECT_EQ(why_no_fix(status), hal::Reason::kSilent);
}

TEST(InputMonitor, CountsTheFramesThatADriverLeftOut) {
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  frontend::Receiver receiver(feeder.path(), [] { return kNsPerSecond; });
  InputMonitor monitor(receiver, {}, true);
  for (const std::int64_t frame : {100, 101, 106, 107}) {
    feeder.begin_frame(frame);
    feeder.commit_frame(frame);
    monitor.count_frames();
  }
  EXPECT_EQ(monitor.inputs().lost_sample_ms, 4);
}

TEST(InputMonitor, CountsNoFailedExchange) {
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  frontend::Receiver receiver(feeder.path(), [] { return kNsPerSecond; });
  InputMonitor monitor(receiver, {}, true);
  for (const double distance_m : {0.0, 12.0, -1.0})
    feeder.push(hal::RangingResult{.peer = 2, .distance_m = distance_m}, kNsPerSecond);
  monitor.poll();
  EXPECT_EQ(monitor.inputs().rangings, 1);
}

TEST(InputMonitor, CountsAllOfALongGap) {
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  frontend::Receiver receiver(feeder.path(), [] { return 2000 * kNsPerSecond; });
  InputMonitor monitor(receiver, {}, true);
  for (const std::int64_t frame : {100, 1'000'101}) {
    feeder.begin_frame(frame);
    feeder.commit_frame(frame);
    monitor.count_frames();
  }
  EXPECT_NEAR(static_cast<double>(monitor.inputs().lost_sample_ms), 1e6, 1e4);
}

TEST(InputMonitor, TheUsersDelayGuardsAgainstLateSamplesAsADriversDoes) {
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  hal::Assistance assistance;
  assistance.sample_delay_s = 0;
  feeder.set_assistance(assistance);
  std::int64_t now_ns = 0;
  frontend::Receiver receiver(feeder.path(), [&] { return now_ns; });
  InputMonitor(receiver, {}, true, 0.1).poll();
  EXPECT_EQ(receiver.deadline(testing::some_fix(1), kNsPerSecond).why_missed, hal::Reason::kNone);
  now_ns = 4 * kNsPerSecond;
  EXPECT_EQ(receiver.deadline(testing::some_fix(2), 5 * kNsPerSecond).why_missed, hal::Reason::kSamplesLate);
}

TEST(InputMonitor, SkipsAssistanceThatIsNoNumber) {
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  frontend::Receiver receiver(feeder.path());
  InputMonitor monitor(receiver, {}, true, 0.1);
  hal::Assistance told;
  for (double* field :
       {&told.position.lat_deg, &told.position.height_m, &told.position_limit_m, &told.frequency_ppm}) {
    for (const double value : {std::nan(""), 1.0}) {
      *field = value;
      feeder.set_assistance(told);
      EXPECT_EQ(monitor.poll().assistance.has_value(), value == 1);
    }
  }
}

TEST(InputMonitor, PassesOnOnlyTheChosenSystems) {
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  frontend::Receiver receiver(feeder.path());
  gnss::NavigationData navigation;
  for (const gnss::System system : gnss::kSystems) navigation.ephemerides.emplace_back().system = system;
  feeder.set_navigation(navigation);
  InputMonitor monitor(receiver, {{gnss::System::kBeidou}, {}}, true);
  EXPECT_THAT(monitor.poll().navigation->ephemerides,
              ElementsAre(::testing::Field(&gnss::Ephemeris::system, gnss::System::kBeidou)));
}

TEST(InputMonitor, EphemeridesLastUntilHalfOfTheSatellitesHaveNone) {
  const gnss::GpsTime now{1'400'000'000, 0};
  gnss::NavigationData navigation;
  for (const auto& [prn, toe_s] : {std::pair{1, 7200}, {2, -7000}, {2, -20000}, {3, -6000}, {4, -20000}}) {
    navigation.ephemerides.emplace_back().prn = prn;
    navigation.ephemerides.back().toe = now + toe_s;
  }
  EXPECT_EQ(ephemeris_left_s(navigation, now), gnss::kEphemerisValidS - 7000);
  // Those that have expired still count, so the figure does not leap up to that of the rest.
  EXPECT_EQ(ephemeris_left_s(navigation, now + (gnss::kEphemerisValidS - 6500)), 0);
  EXPECT_EQ(ephemeris_left_s(navigation, now + 30'000), 0);
}

TEST(InputMonitor, TheOldRecordsOfSatellitesThatHaveSetBringNoWarning) {
  const gnss::GpsTime now{1'400'000'000, 0};
  gnss::NavigationData navigation;
  for (int prn = 1; prn <= 3; ++prn) {
    navigation.ephemerides.push_back({.prn = prn,
                                      .toe = now - (prn == 1 ? 0 : 9000),
                                      .toc = now,
                                      .sqrt_a = 5153,
                                      .m0 = prn == 1 ? 0.0 : 2.0});
  }
  const gnss::Geodetic below_first =
      gnss::to_geodetic(gnss::satellite_state(navigation.ephemerides[0], now).position / 4.16);
  EXPECT_EQ(ephemeris_left_s(navigation, now, below_first), gnss::kEphemerisValidS);
  EXPECT_EQ(ephemeris_left_s(navigation, now), 0);
}

TEST(Status, GivesTheSignalsLevelOnlyWithAFix) {
  Status status;
  EXPECT_THAT(status_json(status), Not(HasSubstr("cn0")));
  status.last = last_output(testing::some_fix(5));
  EXPECT_THAT(status_metrics(status), HasSubstr("\ncanopy_cn0_dbhz 17.5\n"));
  EXPECT_THAT(status_json(status), HasSubstr("\"strongest_cn0_dbhz\":19.0"));
}

}  // namespace
}  // namespace canopy::daemon
