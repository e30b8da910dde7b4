#include "frontend/remote_correlator.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "frontend/receiver.h"

namespace canopy::frontend {
namespace {

// Its answers name the replicas that they are for.
struct Echo final : hal::Correlator {
  hal::Capabilities capabilities() const override { return {gnss::SystemSet::all(), hal::Band::kWide}; }
  std::atomic<int> looks = 0;
  std::int64_t end_sample() override { return ++looks; }
  hal::SleepPlan sleep;
  void allow_sleep(const hal::SleepPlan& samples) override { sleep = samples; }
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills) override {
    for (std::size_t r = 0; r < pilots.size(); ++r) {
      fills[r] = static_cast<float>(pilots[r].first_sample);
      for (int k = 0; k < shifts; ++k) prompts[r * shifts + k] = {fills[r], static_cast<float>(k)};
    }
  }
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) override {
    for (const hal::Replica& pilot : pilots) {
      for (std::size_t k = 0; k < sums.size(); ++k)
        sums[k][5] += static_cast<float>(pilot.code_phase_chips / gnss::kChipsPerMs + k);
    }
  }
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) override {
    for (std::size_t k = 0; k < replicas.size(); ++k)
      grids[k].fill.fill(static_cast<float>(replicas[k].first_sample));
  }
  void scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) override {
    sum[5] += static_cast<float>(replicas.size());
  }
};

class Remote : public ::testing::Test {
 protected:
  Remote() {
    feeder_.set_clock(0, 0);
    clock_ = std::make_unique<Receiver>(feeder_.path());
    remote_ = std::make_unique<RemoteCorrelator>(os::Endpoint(server_.endpoint()), *clock_);
  }

  std::jthread serve() {
    return std::jthread([this](const std::stop_token& stop) {
      for (pollfd readable{server_.fd(), POLLIN, 0}; !stop.stop_requested(); ::poll(&readable, 1, 10)) {
        server_.serve(echo_);
      }
    });
  }
  static std::vector<hal::Replica> replicas(std::int64_t first, int count) {
    std::vector<hal::Replica> list(count, {.prn = 1});
    for (hal::Replica& replica : list) replica.first_sample = first++;
    return list;
  }

  Feeder feeder_{1};
  Echo echo_;
  CorrelatorServer server_;
  std::unique_ptr<Receiver> clock_;
  std::unique_ptr<RemoteCorrelator> remote_;
};

TEST_F(Remote, PassesOnWhenTheFrontEndMaySleep) {
  remote_->allow_sleep({{{{10, 20}, {}, {50, 90}}}});
  remote_->allow_sleep({{{{0, std::numeric_limits<std::int64_t>::max()}}}});
  server_.serve(echo_);
  EXPECT_NE(echo_.sleep.around(15), nullptr);
  EXPECT_EQ(echo_.sleep.around(30), nullptr);
  EXPECT_NE(echo_.sleep.around(89), nullptr);
}

TEST_F(Remote, CarriesMoreReplicasThanFitInOneCall) {
  const std::jthread server = serve();
  std::vector<hal::BlockGrid> grids(600);
  remote_->correlate(replicas(0, 600), grids);
  for (std::size_t k = 0; k < grids.size(); ++k) ASSERT_EQ(grids[k].fill[3], k);
  hal::LagProfile sum{};
  sum[5] = 1;
  remote_->scan(replicas(0, 600), sum);
  EXPECT_EQ(sum[5], 601);
}

TEST_F(Remote, CarriesCapabilitiesAndThePilotsCalls) {
  constexpr int kPilots = 40;
  constexpr int kShifts = 500;
  const std::jthread server = serve();
  EXPECT_EQ(remote_->capabilities().systems, gnss::SystemSet::all());
  EXPECT_EQ(remote_->capabilities().band, hal::Band::kWide);
  std::vector<hal::Replica> pilots = replicas(0, kPilots);
  for (hal::Replica& pilot : pilots) pilot.system = gnss::System::kBeidou;
  std::vector<std::complex<float>> prompts(kPilots * kShifts);
  std::vector<float> fills(kPilots);
  remote_->correlate_shifts(pilots, kShifts, prompts, fills);
  for (int r = 0; r < kPilots; ++r) {
    EXPECT_EQ(fills[r], r);
    EXPECT_EQ(prompts[r * kShifts + 499], std::complex<float>(r, 499));
  }
  std::vector<hal::LagProfile> sums(50);
  remote_->scan_shifts(pilots, sums);
  for (std::size_t k = 0; k < sums.size(); ++k) EXPECT_EQ(sums[k][5], kPilots * k);
}

TEST_F(Remote, ServerLooksForNewSamplesBeforeEachCall) {
  const std::jthread server = serve();
  std::vector<hal::BlockGrid> grids(1);
  for (int calls = 1; calls <= 2; ++calls) {
    remote_->correlate(replicas(0, 1), grids);
    EXPECT_EQ(echo_.looks, calls);
  }
}

TEST_F(Remote, UnansweredCallIsLostSignalAndItsLateAnswerIsNotUsed) {
  std::vector<hal::BlockGrid> grids(1);
  grids[0].fill.fill(1);
  remote_->correlate(replicas(11, 1), grids);
  EXPECT_EQ(grids[0].fill[0], 0);
  const std::jthread server = serve();
  remote_->correlate(replicas(22, 1), grids);
  EXPECT_EQ(grids[0].fill[0], 22);
}

}  // namespace
}  // namespace canopy::frontend
