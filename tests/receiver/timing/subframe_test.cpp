// Which subframe, word or period of the pilots it is: only the count in the bits says so, or the motion of
// satellites with some to spare.
#include <gtest/gtest.h>

#include <random>

#include "support/cluster.h"
#include "timing/time_solver.h"

namespace canopy::device {
namespace {

constexpr Epoch kStart = 1'393'315'302;  // of a subframe

// What a count_window() of four strong satellites holds if its reference is `error_ms` early.
CountReading reading(Epoch start, std::int64_t error_ms) {
  std::mt19937 random(static_cast<unsigned>(start));
  std::vector<BlockSeries> tracks;
  Grid grid;
  for (int prn = 1; prn <= 4; ++prn) {
    BlockSeries& track = tracks.emplace_back();
    track.id = grid.slices.emplace_back().id = {gnss::System::kGps, prn};
    grid.slices.back().level = 25;
    float sign = 1;
    for (int bit = 8; bit < 75; ++bit) {
      const std::int64_t number = start * gnss::kBitsPerSecond + bit + error_ms / 20;
      int known = known_bit_change(number);
      // The highest bit of the time of week.
      if (number % gnss::kBitsPerSubframe == 30)
        known = (number / gnss::kBitsPerSubframe + 1) % 100'800 >= 65'536 ? -1 : 1;
      if (known < 0 || (known == 0 && random() % 2 == 0)) sign = -sign;
      Block& block = track.blocks.emplace_back(Block{bit, 1});
      block.taps[hal::kPromptTap] = 5 * sign;
      block.quarters.fill(block.taps[hal::kPromptTap] / 4.0F);
    }
  }
  return {tracks, grid, 0};
}

std::vector<PeerTime> voters(const std::optional<CountEvidence>& count = std::nullopt) {
  return std::vector<PeerTime>(20, {{.proposal = {0, 4}, .from_subframe = true, .count = count}, 0});
}

std::vector<integrity::Pseudorange> ranges_with(int satellites, double time_s, double excess_m) {
  std::vector<integrity::Pseudorange> ranges;
  for (const Satellite& each : some_sky(satellites))
    ranges.push_back(
        {each.id.system, each.direction, each.rate_m_s, Vec3::Zero(), -each.rate_m_s * time_s, {25, 0}, {}});
  ranges.front().advance_m -= excess_m;
  return ranges;
}

TEST(SubframeCount, NamesTheSubframeAtAnyDistanceAndAnyErrorWithinReach) {
  for (const std::int64_t error : {0, 1, -1, 3, 5, -10, 600, -14400}) {
    for (const int error_ms : {0, -380, 140}) {
      SubframeCount count;
      count.add(kStart, reading(kStart, error * kSubframeMs + error_ms).at(error_ms));
      EXPECT_EQ(count.best().error, error);
      EXPECT_GT(count.best().lead, kCertainEvidence);
    }
  }
}

TEST(SubframeCount, SurvivesTheWire) {
  TimeVote vote{.status = TimeStatus::kDoubted, .count = CountEvidence{-1.25, 0.5}};
  Bytes bytes;
  BitWriter out(bytes);
  write_time_vote(out, vote);
  BitReader in(bytes);
  const TimeVote read = read_time_vote(in);
  EXPECT_EQ(read.status, vote.status);
  EXPECT_EQ(read.count, vote.count);
}

TimeVote sent(const TimeVote& vote) {
  Bytes bytes;
  BitWriter out(bytes);
  write_time_vote(out, vote);
  BitReader in(bytes);
  return read_time_vote(in);
}

TEST(TimeVote, CarriesTheIntervalOfItsTimestampsRoundedOutwardsBesideAnyBitEdge) {
  for (const auto& [stamps, expected] : {std::pair{TimeRange{}, TimeRange{}},
                                         {{-0.002, 0.081}, {-0.005, 0.085}},
                                         {{-0.201, -0.162}, {-0.205, -0.16}},
                                         {{0.311, 0.7}, {0.31, 0.7}},
                                         {{-9, 9}, {-2.55, 2.55}},
                                         {{-INFINITY, 0.32}, {-INFINITY, 0.32}},
                                         {kAnyTime, kAnyTime}}) {
    for (const std::complex<double> edge : {0.0, 2.0}) {
      const TimeVote read = sent({.bit_edge = edge, .proposal = {7, 4}, .stamps = stamps});
      EXPECT_DOUBLE_EQ(read.stamps.least_s, expected.least_s);
      EXPECT_DOUBLE_EQ(read.stamps.most_s, expected.most_s);
      EXPECT_EQ(sent(read).stamps, read.stamps);
      EXPECT_LT(std::abs(read.bit_edge - edge), 0.1);
      EXPECT_EQ(read.proposal.error_ms, 7);
    }
  }
}

// They had a limit, and perhaps signs of an offset, each as an edge of no length.
TEST(TimeVote, OfAnOlderLogIsReadToItsEnd) {
  for (const std::vector<unsigned>& codes : {std::vector{17U}, {127U}, {0U, 1U}, {0U, 64U}, {100U, 127U}}) {
    for (const bool has_edge : {false, true}) {
      Bytes bytes;
      BitWriter out(bytes);
      const auto put_edge = [&](unsigned phase, unsigned octaves) {
        out.put_flag(true);
        out.put(phase, 7);
        out.put(octaves, 7);
      };
      out.put(2, 2);
      out.put(0, 14);
      for (const unsigned code : codes) put_edge(code, 0);
      has_edge ? put_edge(64, 64) : out.put_flag(false);
      out.put_flag(false);
      out.put(0xABC, 12);
      BitReader in(bytes);
      const TimeVote read = read_time_vote(in);
      EXPECT_EQ(read.status, TimeStatus::kConfirmed);
      EXPECT_EQ(read.stamps, kAnyTime);
      EXPECT_NEAR(std::abs(read.bit_edge), has_edge ? 2 : 0, 1e-9);
      EXPECT_EQ(in.get(12), 0xABC);
    }
  }
}

TEST(TimeSolver, AssistanceDoesNotSayWhichSubframeItIs) {
  TimeSolver solver;
  solver.assist({-0.02, 0.02}, 0);
  for (const Epoch later : {1, 7, 13}) EXPECT_EQ(solver.decide({voters()}, kStart + later), 0);
  EXPECT_FALSE(solver.range());
}

TEST(TimeSolver, TheCountMovesAClockThatIsASubframeAheadThoughTheMotionAgreesWithIt) {
  TimeSolver solver;
  solver.assist({-0.02, 0.02}, 0);
  EXPECT_EQ(solver.observe_motion({0, 0.1, true, TimeRange{-1, 1}}, kStart), 0);
  Grid grid;
  grid.reference.epoch = kStart + 1;
  solver.observe({}, grid, {}, reading(kStart, -kSubframeMs));
  EXPECT_EQ(solver.decide({voters()}, kStart + 1), -kSubframeMs);
  EXPECT_FALSE(solver.range());
}

TEST(TimeSolver, PeersThatAreTooWeakAloneReadTheCountTogetherAndAFifthCannotForgeIt) {
  CountEvidence faint = reading(kStart, 0).at(0);
  for (double& change : faint) change = std::clamp(change, -1.0, 1.0);
  TimeSolver solver;
  EXPECT_EQ(solver.decide({voters(faint)}, kStart + 1), 0);
  EXPECT_TRUE(solver.is_known());

  std::vector<PeerTime> peers = voters(CountEvidence{});
  for (PeerTime& forger : std::span(peers).first(4)) forger.vote.count = reading(kStart, 0).at(0);
  EXPECT_EQ(pool_count({peers, peers.size()}, 0), CountEvidence{});
}

TEST(TimeSolver, PilotsDoNotSayWhichOfTheirPeriodsItIs) {
  TimeVote pilots;
  pilots.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
  const std::vector<PeerTime> peers(20, {pilots, 0});
  TimeSolver solver;
  EXPECT_EQ(solver.decide({peers}, kStart + 2), 0);
  EXPECT_EQ(solver.observe_motion({0, 0.1, true}, kStart + 2), 0);
  EXPECT_FALSE(solver.range());
  EXPECT_EQ(solver.decide({peers}, kStart + 3), 0);
  EXPECT_EQ(solver.observe_motion({0, 0.1, true, TimeRange{-9, 9}}, kStart + 3), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, OneConfirmedPeerNamesThePilotsPeriodUnlessTheAssistanceNamesAnother) {
  TimeVote pilots;
  pilots.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 8;
  std::vector<PeerTime> peers(20, {pilots, 0});
  peers.front().vote.status = TimeStatus::kConfirmed;
  for (const double assisted_s : {0, 18}) {
    TimeSolver solver;
    solver.assist({assisted_s - 0.2, assisted_s + 0.2}, 0);
    EXPECT_EQ(solver.decide({peers}, kStart + 2), 0);
    EXPECT_EQ(solver.is_known(), assisted_s == 0);
  }
}

TEST(SkyTally, NeedsMoreSatellitesThanAFalsePlaceFitsHoweverStrongTheyAre) {
  const auto after_ten_epochs = [](int showing, float level) {
    Grid grid;
    for (int prn = 1; prn <= 28; ++prn) {
      Slice& slice = grid.slices.emplace_back();
      slice.id = {gnss::System::kBeidou, prn};
      slice.looks = 43;
      slice.taps[hal::kPromptTap] = prn <= showing ? level : 0;
    }
    SkyTally tally;
    for (int epoch = 0; epoch < 10; ++epoch) tally.observe(grid);
    return tally.rules_out_other_periods();
  };
  EXPECT_FALSE(after_ten_epochs(10, 1000));
  EXPECT_TRUE(after_ten_epochs(22, 0.15F));
}

TEST(MotionRange, HoldsTheTimeWhateverOneReflectionAdds) {
  EXPECT_FALSE(motion_range(ranges_with(5, 0, 0), {}, 1));
  for (const int satellites : {6, 7, 10}) {
    for (const double excess_m : {0, 376, 8066}) {
      const auto range = motion_range(ranges_with(satellites, 0.1, excess_m), {}, 1);
      EXPECT_TRUE(range.value_or(TimeRange{}).holds(0.1, 0)) << satellites << " " << excess_m;
    }
  }
  EXPECT_LT(motion_range(ranges_with(10, 0, 0), {}, 1).value_or(TimeRange{1, 1}).limit_s(), 0.3);
}

}  // namespace
}  // namespace canopy::device
