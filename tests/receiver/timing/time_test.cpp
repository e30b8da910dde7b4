// The rules by which evidence establishes the time, and puts it in doubt.
#include <gtest/gtest.h>

#include <random>

#include "gnss/parity.h"
#include "timing/time_poll.h"
#include "timing/time_solver.h"

namespace canopy::device {
namespace {

using gnss::System;

constexpr Epoch kSubframeVote = 601;

std::vector<PeerTime> crowd(const TimeVote& vote, std::int64_t ahead_ms = 0, std::size_t count = 20) {
  return std::vector<PeerTime>(count, {vote, ahead_ms});
}

TimeVote subframe_at(int error_ms) { return {.proposal = {error_ms, 4}, .from_subframe = true}; }

TimeVote pilots(System system, double sigmas) {
  TimeVote vote;
  vote.pilot_sigmas[gnss::index_of(system)] = sigmas;
  return vote;
}

// Under a sky whose motion rules out every other subframe.
TimeSolver under_a_full_sky() {
  TimeSolver solver;
  EXPECT_EQ(solver.observe_motion({0, 0.1, false, TimeRange{-1, 1}}, kSubframeVote - 1), 0);
  return solver;
}

TimeSolver established() {
  TimeSolver solver = under_a_full_sky();
  EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote), 0);
  EXPECT_TRUE(solver.is_known());
  return solver;
}

TEST(TimeVote, SurvivesTheWire) {
  TimeVote vote{TimeStatus::kConfirmed, std::polar(9.0, 2.0), {0, -1.25, 12.5}, {-387, 16}, true};
  Bytes bytes;
  BitWriter out(bytes);
  write_time_vote(out, vote);
  ASSERT_LE(bytes.size(), 7);
  BitReader in(bytes);
  const TimeVote read = read_time_vote(in);
  EXPECT_EQ(read.status, vote.status);
  EXPECT_LT(std::abs(read.bit_edge - vote.bit_edge), 0.6);
  EXPECT_EQ(read.pilot_sigmas, vote.pilot_sigmas);
  EXPECT_EQ(read.proposal.error_ms, -387);
  EXPECT_EQ(read.proposal.weight, 16);
  EXPECT_TRUE(read.from_subframe);
}

TEST(TimeSolver, AssistanceEstablishesNothing) {
  TimeSolver solver;
  solver.assist({-0.001, 0.001}, 0);
  for (Epoch epoch = 600; epoch < 620; ++epoch) EXPECT_EQ(solver.decide({}, epoch), 0);
  EXPECT_FALSE(solver.range());
}

TEST(TimeSolver, AConfirmationDoesNotExpire) {
  TimeSolver solver = established();
  for (Epoch epoch = kSubframeVote + 1; epoch < 1000; ++epoch) EXPECT_EQ(solver.decide({}, epoch), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, PeersDoNotSetBackATimeThatTheOscillatorHasKept) {
  for (const std::int64_t ahead_ms : {-44, 44}) {
    TimeSolver solver = established();
    std::int64_t moved_ms = 0;
    for (Epoch epoch = kSubframeVote + 1; epoch < kSubframeVote + 6; ++epoch)
      moved_ms += solver.decide({crowd({.status = TimeStatus::kConfirmed}, ahead_ms - moved_ms)}, epoch);
    ASSERT_EQ(moved_ms, ahead_ms);
    EXPECT_EQ(solver.is_known(), ahead_ms > 0);
    EXPECT_GE(solver.range().value_or(TimeRange{}).most_s, -1e-3 * static_cast<double>(ahead_ms));
  }
}

TEST(TimeSolver, ADoubtDoesNotExpire) {
  TimeSolver solver = established();
  solver.doubt(kSubframeVote);
  for (Epoch epoch = kSubframeVote + 1; epoch < 1000; ++epoch) EXPECT_EQ(solver.decide({}, epoch), 0);
  EXPECT_FALSE(solver.is_known());
}

TEST(TimeSolver, NoSolutionBlamesAStepOnTheAssistance) {
  TimeSolver solver = established();
  EXPECT_EQ(solver.note_step(-2, kSubframeVote + 1), 0);
  EXPECT_EQ(solver.observe_motion({0, 0.03, false}, kSubframeVote + 2), 0);
  EXPECT_FALSE(solver.is_known());
  EXPECT_EQ(solver.observe_motion({0, 0.03, true}, kSubframeVote + 3), 0);
  EXPECT_FALSE(solver.is_known());
}

TEST(TimeSolver, AfterAnUnseenStepASecondSubframeMustAgree) {
  TimeSolver solver = established();
  EXPECT_EQ(solver.decide({crowd(subframe_at(120))}, kSubframeVote + 6), 120);
  EXPECT_FALSE(solver.is_known());
  EXPECT_EQ(solver.decide({crowd(subframe_at(120))}, kSubframeVote + 12), 120);
  EXPECT_FALSE(solver.is_known());
  EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote + 18), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, ASubframeThatContradictsTheAssistanceNeedsASecond) {
  TimeSolver solver = under_a_full_sky();
  solver.assist({-0.02, 0.02}, 0);
  EXPECT_EQ(solver.decide({crowd(subframe_at(200))}, kSubframeVote), 200);
  EXPECT_FALSE(solver.range());
  EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote + 6), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, OneSubframeCannotMoveTheDeadlineLater) {
  TimeSolver solver = established();
  EXPECT_EQ(solver.decide({crowd(subframe_at(-200))}, kSubframeVote + 6), -200);
  EXPECT_GE(solver.range().value_or(TimeRange{}).most_s, 0.2);
}

TEST(TimeSolver, ASubframeIsNotTakenForAnotherWithoutSatellitesToSpare) {
  TimeSolver solver;
  solver.assist({5.98, 6.02}, 0);
  EXPECT_EQ(solver.observe_motion({0, 0.2, false}, kSubframeVote - 1), 0);
  for (const Epoch later : {0, 6, 12})
    EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote + later), 0);
  EXPECT_FALSE(solver.range());
  EXPECT_EQ(solver.observe_motion({0, 0.2, false, TimeRange{-1, 1}}, kSubframeVote + 13), 0);
  for (const Epoch later : {18, 24})
    EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote + later), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, AFalseFindOneSubframeOffDoesNotReplaceAHeldTime) {
  TimeSolver solver = established();
  solver.shift(-6);
  for (const Epoch later : {6, 12})
    EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote + later), 0);
  EXPECT_FALSE(solver.is_known());
  EXPECT_TRUE(solver.range().value_or(TimeRange{}).holds(6, 0));
}

TEST(TimeSolver, AStepOfTheAssistanceCoversBothTimes) {
  TimeSolver solver = established();
  EXPECT_EQ(solver.note_step(5, kSubframeVote + 1), 0);
  EXPECT_FALSE(solver.is_known());
  const TimeRange range = solver.range().value_or(TimeRange{});
  EXPECT_LT(range.least_s, 0);
  EXPECT_GT(range.most_s, 5);
  EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote + 6), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, FollowsEqualStepsOnlyWhereTheHostsSteadyClockShowsALoss) {
  const auto followed_ms = [](double step_s, double fell_behind_s) {
    TimeSolver solver = established();
    EXPECT_EQ(solver.note_step(step_s, kSubframeVote + 1, fell_behind_s), 0);
    return solver.note_step(step_s, kSubframeVote + 2, fell_behind_s);
  };
  EXPECT_EQ(followed_ms(0.004, 0.004), 4);
  EXPECT_EQ(followed_ms(0.004, 0), 0);
  EXPECT_EQ(followed_ms(18, 0.004), 0);
  EXPECT_EQ(followed_ms(-18, 0), 0);
  // A backlog that drains gains on both clocks, and moves no sample against GPS time.
  EXPECT_EQ(followed_ms(-0.05, -0.05), 0);
}

TEST(TimeSolver, AStepThatAFalseClockDatedEndsWithTheFirstEvidenceOnTheTrueOne) {
  TimeSolver solver;
  EXPECT_EQ(solver.note_step(-3600, kSubframeVote + 3590), 0);
  solver.shift(-3600);
  EXPECT_EQ(solver.observe_motion({0, 0.1, false, TimeRange{-1, 1}}, kSubframeVote - 1), 0);
  solver.assist({-0.2, 0.2}, 0);
  EXPECT_EQ(solver.decide({crowd(subframe_at(0))}, kSubframeVote), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, AssistanceThatJittersWithinItsLimitCostsNoFix) {
  TimeSolver solver = established();
  solver.assist({-0.2, 0.2}, 0.01);
  for (Epoch epoch = kSubframeVote + 1; epoch < kSubframeVote + 20; ++epoch) {
    EXPECT_EQ(solver.note_step(epoch % 2 == 0 ? 0.03 : -0.03, epoch), 0);
    EXPECT_TRUE(solver.is_known()) << epoch;
  }
}

TEST(TimeSolver, PeersWhoMayShareAStepAreNotBelievedAtOnce) {
  TimeSolver solver = established();
  const auto confirmed = crowd({.status = TimeStatus::kConfirmed});
  EXPECT_EQ(solver.note_step(0.1, 602), 0);
  EXPECT_EQ(solver.decide({confirmed}, 602), 0);
  EXPECT_EQ(solver.decide({confirmed}, 603), 0);
  EXPECT_FALSE(solver.is_known());
  EXPECT_EQ(solver.decide({confirmed}, 604), 0);
  EXPECT_TRUE(solver.is_known());
}

TEST(TimeSolver, AClockOffsetFromBeforeAStepCannotEndTheDoubt) {
  TimeSolver solver = established();
  TimeVote vote = pilots(System::kBeidou, 10);
  vote.status = TimeStatus::kConfirmed;
  std::vector<PeerTime> stale(20, {vote, 0, false});
  EXPECT_EQ(solver.note_step(0.1, 602), 0);
  for (Epoch epoch = 602; epoch < 606; ++epoch) EXPECT_EQ(solver.decide({stale}, epoch), 0);
  EXPECT_FALSE(solver.is_known());
  stale.insert(stale.end(), 5, {vote, 100, true});
  EXPECT_EQ(solver.decide({stale}, 606), 100);
}

TEST(TimeSolver, ANewcomerTakesItsPeersTimeButDoesNotPassItOn) {
  TimeSolver solver;
  EXPECT_EQ(solver.decide({crowd({.status = TimeStatus::kConfirmed}, -37)}, 600), -37);
  EXPECT_TRUE(solver.is_known());
  EXPECT_EQ(solver.observe({}, {}, {}).status, TimeStatus::kUnknown);
}

// The same votes as in established(), and in the next test. They would come at any other period too.
TEST(TimeSolver, WithoutTheSkyNeitherASubframeNorASecondaryCodeSaysWhichItIs) {
  TimeSolver by_bits;
  EXPECT_EQ(by_bits.decide({crowd(subframe_at(0))}, kSubframeVote), 0);
  EXPECT_FALSE(by_bits.is_known());
  TimeSolver by_pilots;
  EXPECT_EQ(by_pilots.decide({crowd(pilots(System::kBeidou, 5))}, 602), 0);
  EXPECT_TRUE(by_pilots.is_exact());
  EXPECT_FALSE(by_pilots.is_known());
}

TEST(TimeSolver, OnlyALongSecondaryCodeEstablishesTheTime) {
  TimeSolver solver = under_a_full_sky();
  EXPECT_EQ(solver.decide({crowd(pilots(System::kGalileo, 5))}, 602), 0);
  EXPECT_TRUE(solver.is_exact());
  EXPECT_FALSE(solver.is_known());
  TimeSolver other = under_a_full_sky();
  EXPECT_EQ(other.decide({crowd(pilots(System::kBeidou, 5))}, 602), 0);
  EXPECT_TRUE(other.is_known());
}

TEST(TimeSolver, StrongPilotsThatVanishRaiseADoubtInThatEpoch) {
  TimeSolver solver = under_a_full_sky();
  for (Epoch epoch = 602; epoch < 606; ++epoch)
    EXPECT_EQ(solver.decide({crowd(pilots(System::kBeidou, 5))}, epoch), 0);
  EXPECT_EQ(solver.decide({crowd(pilots(System::kBeidou, 0.25))}, 606), 0);
  EXPECT_FALSE(solver.is_known());
}

TEST(TimeSolver, ALockFromBeforeAStepDoesNotShowTheTimeAgain) {
  TimeSolver solver = under_a_full_sky();
  for (Epoch epoch = 602; epoch < 612; ++epoch)
    EXPECT_EQ(solver.decide({crowd(pilots(System::kBeidou, 0.75))}, epoch), 0);
  ASSERT_TRUE(solver.is_known());
  EXPECT_EQ(solver.note_step(0.1, 612), 0);
  EXPECT_EQ(solver.decide({crowd(pilots(System::kBeidou, 0.75))}, 613), 0);
  EXPECT_TRUE(solver.is_exact());
  EXPECT_FALSE(solver.is_known());
}

TEST(TimePoll, AFifthOfThePeersCannotMakeEvidence) {
  std::vector<PeerTime> peers = crowd(pilots(System::kBeidou, -0.25), 0, 16);
  TimeVote forged = pilots(System::kBeidou, 27);
  forged.status = TimeStatus::kConfirmed;
  forged.proposal = {200, 60};
  forged.from_subframe = true;
  for (PeerTime& peer : peers) peer.vote.status = TimeStatus::kDoubted;
  peers.insert(peers.end(), 4, {forged, 0});
  EXPECT_LE(pool_pilot_sigmas({}, {peers}, System::kBeidou), 0);
  EXPECT_FALSE(confirmed_peers_ahead_ms({peers}));
  TimeScores tally;
  add_proposals({}, {peers}, true, 0, tally);
  EXPECT_EQ(tally.at(200), 0);
}

TEST(TimePoll, TheOnlyPeerWithAnOpinionMayBeAForger) {
  TimeVote forged = pilots(System::kBeidou, 27);
  forged.status = TimeStatus::kConfirmed;
  const std::vector<PeerTime> first_heard = crowd(forged, 0, 2);
  EXPECT_FALSE(confirmed_peers_ahead_ms({first_heard, 10}));
  EXPECT_EQ(pool_pilot_sigmas({}, {first_heard, 10}, System::kBeidou), 0);
  EXPECT_EQ(confirmed_peers_ahead_ms({first_heard, 4}), 0);
}

// Nine pilots. A block holds `power` times its noise, turns at `hz` and, if `wrong`, has a random sign.
std::vector<BlockSeries> pilot_tracks(unsigned seed, double power, double hz, bool wrong) {
  std::mt19937 random(seed);
  std::normal_distribution<float> noise(0, std::sqrt(0.5F));
  std::vector<BlockSeries> tracks;
  for (int prn = 1; prn <= 9; ++prn) {
    BlockSeries& track = tracks.emplace_back();
    track.id = {System::kBeidou, prn};
    for (int b = 0; b < 42; ++b) {
      const double sign = wrong && random() % 2 == 0 ? -1 : 1;
      Block& block = track.blocks.emplace_back(Block{b, 1});
      block.taps[hal::kPromptTap] =
          std::complex<float>(sign * std::polar(std::sqrt(power), prn + 2 * kPi * hz * b * gnss::kBitS)) +
          std::complex<float>(noise(random), noise(random));
    }
  }
  return tracks;
}

TEST(PilotSync, ConfirmsTheRightTimeWhateverTheFrequency) {
  EXPECT_GT(pilot_sigmas(pilot_tracks(1, 0.4, 0, false), System::kBeidou), 7);
  EXPECT_GT(pilot_sigmas(pilot_tracks(1, 2, 15, false), System::kBeidou), 5);
}

TEST(PilotSync, PowerAtAWrongTimeConfirmsNothing) {
  for (const double power : {0.0, 0.2, 2.0, 200.0}) {
    double sum = 0;
    double most = 0;
    for (unsigned seed = 0; seed < 200; ++seed) {
      const double sigmas = pilot_sigmas(pilot_tracks(seed, power, 0, true), System::kBeidou);
      sum += sigmas;
      most = std::max(most, sigmas);
    }
    EXPECT_LT(sum / 200, 0.2) << power;
    // Strong signs are the same on every device, so pooling would multiply what is left of them.
    EXPECT_LE(most, power < 1 ? 4 : 0) << power;
  }
}

// Strong satellites that send different words, seen by a reference that is `error_ms` early.
std::vector<BlockSeries> word_tracks(Epoch epoch, int error_ms, unsigned seed = 7, int satellites = 8) {
  std::mt19937 random(seed);
  std::vector<BlockSeries> tracks;
  for (int prn = 1; prn <= satellites; ++prn) {
    std::vector<float> bits;  // from a word before the epoch's start
    for (std::uint32_t word = 0; bits.size() < 150;) {
      word = gnss::lnav_word(random() & 0xFFFFFF, word);
      for (int k = gnss::kLnavWordBits - 1; k >= 0; --k) bits.push_back((word >> k & 1) != 0 ? -1 : 1);
    }
    BlockSeries& track = tracks.emplace_back();
    track.id = {System::kGps, prn};
    const auto first =
        static_cast<int>(epoch * gnss::kBitsPerSecond % gnss::kLnavWordBits) + gnss::kLnavWordBits;
    for (int b = 0; b < 64; ++b) {
      Block& block = track.blocks.emplace_back(Block{b, 1});
      block.taps[hal::kPromptTap] = 8 * bits[first + b + error_ms / 20];
      block.quarters.fill(block.taps[hal::kPromptTap] / 4.0F);
    }
  }
  return tracks;
}

TEST(TimeSolver, TheOwnSignalRefutesATimeThatOffsetTimestampsGave) {
  TimeVote vote = pilots(System::kBeidou, 8);
  vote.status = TimeStatus::kConfirmed;
  for (const int error_ms : {0, 120}) {
    TimeSolver solver;
    solver.question_stamps(true);
    EXPECT_EQ(solver.decide({crowd(vote)}, 601), 0);
    ASSERT_TRUE(solver.is_known() && solver.rests_on_peers());
    EXPECT_EQ(solver.pilot_search_reach_ms(), kTimeReachMs);
    Grid grid;
    grid.reference.epoch = 602;
    solver.observe(word_tracks(602, error_ms), grid, {});
    EXPECT_EQ(solver.decide({crowd(vote)}, 602), 0);
    EXPECT_EQ(solver.refutes_stamps(), error_ms != 0);
    EXPECT_EQ(solver.is_known(), error_ms == 0);
    EXPECT_TRUE(solver.range().value_or(TimeRange{}).holds(error_ms * 1e-3, 0));
  }
}

// Satellites of 14 dB-Hz that send different bits around the known ones, seen by a reference that is
// `error_ms` early.
TimeVote observe_faint_bits(TimeSolver& solver, Epoch epoch, int error_ms) {
  constexpr float kLevel = 0.5;
  std::mt19937 random(static_cast<unsigned>(epoch));
  std::vector<BlockSeries> tracks;
  Grid grid;
  grid.reference.epoch = epoch;
  for (int prn = 1; prn <= 10; ++prn) {
    BlockSeries& track = tracks.emplace_back();
    track.id = grid.slices.emplace_back().id = {System::kGps, prn};
    grid.slices.back().level = kLevel;
    float sign = 1;
    for (int bit = 0; bit < 43; ++bit) {
      const int known = known_bit_change(epoch * gnss::kBitsPerSecond + bit + error_ms / 20);
      if (known < 0 || (known == 0 && random() % 2 == 0)) sign = -sign;
      Block& block = track.blocks.emplace_back(Block{bit, 1});
      block.taps[hal::kPromptTap] = std::sqrt(kLevel) * sign;
      block.quarters.fill(block.taps[hal::kPromptTap] / 4.0F);
    }
  }
  return solver.observe(tracks, grid, {});
}

// The break comes in the last epoch that shows the pilots, or just before that epoch is decided.
TEST(TimeSolver, SearchesForThePilotsAtOnceAfterAShortBreakInTheCount) {
  TimeVote vote{TimeStatus::kConfirmed};
  vote.pilot_sigmas[gnss::index_of(gnss::System::kBeidou)] = 2;
  const std::vector<PeerTime> peers(10, {vote, 0});
  for (const Epoch broken_at : {610, 611}) {
    TimeSolver solver;
    for (Epoch epoch = 600; epoch <= 610; ++epoch) {
      if (epoch == 610) {
        ASSERT_TRUE(solver.is_exact());
        solver.note_break(-0.032, broken_at);
      }
      EXPECT_EQ(solver.decide({peers, peers.size()}, epoch), 0);
    }
    EXPECT_FALSE(solver.is_exact());
    EXPECT_GE(solver.pilot_search_reach_ms(), 32);
    for (Epoch epoch = 611; epoch < 616; ++epoch) EXPECT_EQ(solver.decide({peers, peers.size()}, epoch), 0);
    EXPECT_TRUE(solver.is_exact());
    EXPECT_LT(solver.limit_s(), 0.002);
  }
}

TEST(TimeSolver, TheSubframesThatRefuteTheTimestampsGiveTheTimeIfTheAssistanceAllowsIt) {
  TimeVote vote = pilots(System::kBeidou, 8);
  vote.status = TimeStatus::kConfirmed;
  for (const double limit_s : {0.2, 0.02}) {
    TimeSolver solver;
    solver.question_stamps(true);
    solver.assist({-limit_s, limit_s}, 0);
    std::int64_t moved_ms = 0;
    for (Epoch epoch = 602; epoch < 700 && !solver.refutes_stamps(); ++epoch) {
      observe_faint_bits(solver, epoch, 60);
      moved_ms += solver.decide({crowd(vote)}, epoch);
    }
    ASSERT_TRUE(solver.refutes_stamps());
    EXPECT_NEAR(static_cast<double>(moved_ms), 60, 5);
    EXPECT_EQ(solver.is_known() && !solver.rests_on_peers(), limit_s == 0.2);
  }
}

TEST(TimeSolver, PeersWithDifferentOffsetsNeitherDoubtAStrongSignalsTimeNorKeepTheirTimestamps) {
  TimeSolver solver = established();
  solver.question_stamps(true);
  Grid grid;
  grid.slices.emplace_back().looks = 43;
  grid.slices.back().taps[hal::kPromptTap] = 20;
  const TimeVote confirmed{TimeStatus::kConfirmed};
  grid.reference.epoch = 602;
  solver.observe({}, grid, {});
  EXPECT_EQ(solver.decide({crowd(confirmed, 300, 1)}, 602), 0);
  EXPECT_TRUE(solver.is_known());
  grid.reference.epoch = 603;
  solver.observe(word_tracks(603, 0), grid, {});
  const std::vector<PeerTime> peers{{confirmed, 300}, {confirmed, -40}};
  EXPECT_EQ(solver.decide({peers}, 603), 0);
  EXPECT_TRUE(solver.is_known());
  EXPECT_TRUE(solver.refutes_stamps());
}

TEST(PilotLock, AStrongPinEndsAtOnceIfThePilotsDoNotShowThere) {
  PilotEvidence search;
  search.add(System::kBeidou, 0, 40, 1);
  PilotLock lock;
  const PilotLock::Proposal found = lock.propose(search, {}, {});
  ASSERT_TRUE(found.is_certain);
  lock.pin(found.sigmas);
  EXPECT_EQ(lock.test({}, {}), PilotLock::Event::kLost);
}

TEST(WordSync, ChanceOfParityIsThatOfRandomWords) {
  constexpr int kWords = 40000;
  std::mt19937 random(1);
  std::array<int, gnss::kLnavWordBits> passes{};
  std::uint32_t bits = 0;
  for (int i = 0; i < kWords; ++i) {
    const std::uint32_t word = gnss::lnav_word(random() & 0xFFFFFF, bits);
    for (int k = gnss::kLnavWordBits - 1; k >= 0; --k) {
      bits = bits << 1U | (word >> k & 1U);
      passes.at((gnss::kLnavWordBits - k) % gnss::kLnavWordBits) += gnss::lnav_parity_holds(bits) ? 1 : 0;
    }
  }
  for (int shift = 1; shift < gnss::kLnavWordBits; ++shift) {
    const double expected = kWords * gnss::lnav_chance_of_parity(shift);
    EXPECT_NEAR(passes.at(shift), expected, 4 * std::sqrt(expected)) << shift;
  }
}

// One word in eight also passes a bit away from its start, and among many skies that happens to most at once.
TEST(WordSync, NeverTakesTheNextBitForTheStart) {
  constexpr unsigned kSkies = 20000;
  unsigned found = 0;
  for (unsigned seed = 0; seed < kSkies; ++seed) {
    const std::optional<int> error_ms = find_words(word_tracks(602, 0, seed, 7), 602, 0).error_ms;
    ASSERT_EQ(error_ms.value_or(0), 0) << seed;
    found += error_ms ? 1 : 0;
  }
  EXPECT_GT(found, 0.8 * kSkies);
}

TEST(WordSync, FindsTheTimeAndRefutesAnother) {
  const WordSync right = find_words(word_tracks(602, 0), 602, 0);
  EXPECT_EQ(right.error_ms, 0);
  EXPECT_FALSE(right.refutes);
  for (const int error_ms : {-200, 60}) {
    const WordSync wrong = find_words(word_tracks(602, error_ms), 602, 0);
    EXPECT_EQ(wrong.error_ms, error_ms);
    EXPECT_TRUE(wrong.refutes);
  }
}

TEST(TimeSolver, FollowsAVagueMotionOutOfReachOnlyIfItLastsAndTheAssistanceAgrees) {
  for (const auto& [assisted_s, expected_ms] : {std::pair{1.3, 1400}, {0.0, 0}, {-1.3, 0}}) {
    TimeSolver solver;
    solver.assist({assisted_s - 0.2, assisted_s + 0.2}, 0.01);
    for (Epoch epoch = 600; epoch < 612; ++epoch) EXPECT_EQ(solver.observe_motion({1.4, 0.7}, epoch), 0);
    EXPECT_EQ(solver.observe_motion({1.4, 0.7}, 612), expected_ms) << assisted_s;
  }
}

// The first step is a suspend, or a step of the assistance that the clock has followed.
TEST(TimeBelief, JitterOfTheAssistanceTakesBackNoStepOfAnotherKind) {
  TimeBelief belief;
  belief.establish(0.001, 10);
  belief.add_step(0.038, 11, 0);
  belief.add_step(-0.026, 12, 0.4);
  EXPECT_TRUE(belief.range().value_or(TimeRange{}).holds(0.038, 0));
}

}  // namespace
}  // namespace canopy::device
