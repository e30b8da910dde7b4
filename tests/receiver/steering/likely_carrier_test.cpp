#include "steering/likely_carrier.h"

#include <gtest/gtest.h>

#include "support/cluster.h"

namespace canopy::device {
namespace {

constexpr double kOwnRate = 1.5e-6;
constexpr double kPeersRate = -0.7e-6;
constexpr DeviceId kPeer = 2;

hal::Assistance default_limits() {
  return {100 * kNsPerSecond, {kEpoch, 0.4}, 0.2, {47.6, -122.3, 20}, 3000, 0, 2, 300};
}

double hz(double rate) { return rate * gnss::kCarrierHz; }

// Four seconds of exchanges. The peer's count runs at `stamps_rate`, and steps by 250 us in the last of them.
void range(LikelyCarrier& likely, double stamps_rate) {
  for (int turn = 0; turn <= 32; ++turn) {
    const double true_ns = turn * 125e6;
    const LocalNs sent = 100 * kNsPerSecond + std::llround(true_ns * (1 + kOwnRate));
    const LocalNs received = std::llround(7e9 + true_ns * (1 + stamps_rate)) + (turn > 28 ? 250'000 : 0);
    const hal::RangingResult result{kPeer, sent, received, received + 300'000, sent + 300'200};
    likely.note_exchanges({&result, 1}, sent);
  }
}

std::optional<CarrierBand> beside_peer(const LikelyCarrier& likely, Epoch epoch,
                                       LockState lock_state = LockState::kConfirmed) {
  NamedGrid peer;
  peer.id.device = kPeer;
  peer.grid.reference.clock_rate = kPeersRate;
  peer.grid.lock_state = lock_state;
  return likely.band(epoch, default_limits(), std::array<const NamedGrid*, 1>{&peer});
}

LikelyCarrier proven_at(double clock_rate) {
  Reference reference = some_reference();
  reference.clock_rate = clock_rate;
  reference.carrier_offset_hz = 220;
  reference.velocity_m_s = {25, -3};
  LikelyCarrier likely;
  likely.note_proven(reference);
  return likely;
}

TEST(LikelyCarrier, TimestampsThatGiveNoClockStillGiveTheRate) {
  LikelyCarrier likely;
  EXPECT_FALSE(beside_peer(likely, kEpoch));
  range(likely, kPeersRate);
  EXPECT_NEAR(hz(beside_peer(likely, kEpoch).value_or(CarrierBand{}).clock_rate), hz(kOwnRate), 5);
  EXPECT_FALSE(beside_peer(likely, kEpoch, LockState::kFound));
}

TEST(LikelyCarrier, TakesNoRateThatTheAssistanceRulesOut) {
  LikelyCarrier likely = proven_at(10e-6);
  range(likely, 15e-6);
  EXPECT_FALSE(beside_peer(likely, kEpoch));
}

TEST(LikelyCarrier, TheLastFixesWidenWithAgeAndThenYieldToPeers) {
  LikelyCarrier likely = proven_at(1e-6);
  EXPECT_GT(beside_peer(likely, kEpoch + 200).value_or(CarrierBand{}).limit_hz, hz(200 * 1.9e-9));
  EXPECT_NEAR(beside_peer(likely, kEpoch + 86400).value_or(CarrierBand{}).limit_hz, hz(0.5e-6), 1);
  range(likely, kPeersRate);
  EXPECT_EQ(beside_peer(likely, kEpoch + 10).value_or(CarrierBand{}).clock_rate, 1e-6);
  const CarrierBand later = beside_peer(likely, kEpoch + 600).value_or(CarrierBand{});
  EXPECT_NEAR(hz(later.clock_rate), hz(kOwnRate), 5);
  EXPECT_EQ(later.carrier_offset_hz, 220);
}

TEST(LikelyCarrier, OutlastsARestartAndLeavesTheMonitorItsState) {
  for (const std::size_t size : {0, 5, 56}) {
    const Bytes monitors(size, 7);
    LikelyCarrier restarted;
    EXPECT_TRUE(std::ranges::equal(restarted.restore(monitors), monitors));
    EXPECT_FALSE(beside_peer(restarted, kEpoch));

    Bytes state = monitors;
    proven_at(kOwnRate).append_to(state);
    EXPECT_TRUE(std::ranges::equal(restarted.restore(state), monitors));
    const CarrierBand band = beside_peer(restarted, kEpoch + 5).value_or(CarrierBand{});
    EXPECT_NEAR(hz(band.clock_rate), hz(kOwnRate), 0.1);
    EXPECT_EQ(band.carrier_offset_hz, 220);
    const Reference last = restarted.last_fix().value_or(Reference{});
    EXPECT_EQ(last.epoch, kEpoch);
    EXPECT_LT((last.ecef - some_reference().ecef).norm(), 1);
    EXPECT_EQ(last.velocity_m_s, Vec2(25, -3));
  }
}

TEST(LikelyCarrier, ReadsAnEarlierVersionsStateWhichHasNoPlace) {
  const Bytes monitors(56, 7);
  Bytes state = monitors;
  ByteWriter out(state);
  out.put(kEpoch);
  out.put(static_cast<float>(kOwnRate));
  out.put(220.0F);
  out.put(std::uint32_t{0xFFC0'0001});
  LikelyCarrier restarted;
  EXPECT_TRUE(std::ranges::equal(restarted.restore(state), monitors));
  EXPECT_EQ(beside_peer(restarted, kEpoch).value_or(CarrierBand{}).carrier_offset_hz, 220);
  EXPECT_FALSE(restarted.last_fix());
}

}  // namespace
}  // namespace canopy::device
