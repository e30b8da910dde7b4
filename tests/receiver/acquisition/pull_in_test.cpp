#include "acquisition/pull_in.h"

#include <gtest/gtest.h>

#include "acquisition/cold_search.h"
#include "generator/correlator/simulated_correlator.h"
#include "hal/hardware.h"
#include "steering/clock_model.h"

namespace canopy::device {
namespace {

constexpr double kTunerHz = 900;
constexpr double kWindowS = 0.86;

// One device, whose search takes all of its tuner's offset for a clock rate, and is off in all else too.
class Receiver {
 public:
  Receiver(int seed, const std::string& events)
      : world_(world::parse_scenario("seed = " + std::to_string(seed) + R"(
          clock = {carrier_offset_hz = [900, 900]}
          venue = [{devices = 1, cn0_dbhz = [15, 15], walking = 0, churn_per_min = 0}]
          )" + events)),
        correlator_(world_, 1) {}

  Reference truth() const {
    const world::Device& device = world_.device(1);
    const double time_s = second_ + kMiddleS;
    Reference truth{world_.first_epoch() + second_, device.oscillator().local_ns(time_s),
                    device.oscillator().frequency_error(time_s), device.ecef(time_s)};
    truth.carrier_offset_hz = kTunerHz;
    return truth;
  }

  std::vector<PullIn> search(const SearchPlan& plan) {
    Reference centre = truth().moved({1200, -700, 0});
    separate_carrier(-kTunerHz, centre);
    SearchRound round(centre, sky_at(navigation(), centre), plan, {{10'000, 2.5}, 2000}, 0, kWindowS);
    play([&] { round.advance(correlator_); });
    std::vector<PullIn> pull_ins;
    for (Hit& hit : round.finish().hits) {
      hit.belief.sigma[term::kRunMS] = hal::kMostCarrierOffsetHz * gnss::kWavelengthM;
      pull_ins.emplace_back(std::move(hit));
    }
    return pull_ins;
  }

  void follow(std::span<PullIn> pull_ins) {
    ++second_;
    for (PullIn& each : pull_ins) each.begin(navigation(), truth().middle, kWindowS);
    play([&] { PullIn::advance(pull_ins, correlator_); });
    for (PullIn& each : pull_ins) each.finish();
  }

 private:
  const gnss::NavigationData& navigation() const { return *world_.broadcast_navigation(); }

  template <typename Step>
  void play(const Step& step) {
    for (int quarter = 1; quarter <= 4; ++quarter) {
      correlator_.set_now(truth().local_at(quarter / 4.0));
      step();
    }
  }

  world::World world_;
  generator::SimulatedCorrelator correlator_;
  int second_ = 2;
};

double carrier_hz(const Reference& reference) {
  return reference.carrier_offset_hz - reference.clock_rate * gnss::kCarrierHz;
}

TEST(PullIn, GivesThePlaceTheCarrierTheEdgeAndTheTunersOffset) {
  constexpr int kSeeds = 40;
  Eigen::Array4d squares = Eigen::Array4d::Zero();
  int confirmed = 0;
  for (int seed = 1; seed <= kSeeds; ++seed) {
    Receiver receiver(seed, "");
    std::vector<PullIn> pull_ins = receiver.search({{Guess{12, 3}}});
    for (int epoch = 0; epoch < 3; ++epoch) receiver.follow(pull_ins);
    if (pull_ins.empty() || !pull_ins.front().is_confirmed() || !pull_ins.front().shows_most()) continue;
    ++confirmed;
    const Reference found = pull_ins.front().reference();
    const Reference truth = receiver.truth();
    squares += Eigen::Array4d((found.ecef - truth.ecef).norm(), carrier_hz(found) - carrier_hz(truth),
                              found.carrier_offset_hz - kTunerHz, found.since_middle_s(truth.middle))
                   .square();
    EXPECT_GT(pull_ins.front().share_at(truth), 0.7) << seed;
    EXPECT_LT(pull_ins.front().share_at(truth.moved({400, 0, 0})), 0.65) << seed;
  }
  // One window at so poor a guess does not always give a hit.
  EXPECT_GT(confirmed, kSeeds / 2);
  const Eigen::Array4d errors = (squares / confirmed).sqrt();
  EXPECT_LT(errors[0], 60);
  EXPECT_LT(errors[1], 4);
  EXPECT_LT(errors[2], 60);
  EXPECT_LT(errors[3], 2e-3);
}

TEST(PullIn, DropsTheHitsOfNoise) {
  Receiver receiver(1, R"(event = [{kind = "fade", at_s = 0, for_s = 999, db = 99}])");
  std::size_t hits = 0;
  for (int round = 0; round < 15; ++round) {
    std::vector<PullIn> pull_ins = receiver.search(SearchPlanner::bank(140));
    hits += pull_ins.size();
    for (int epoch = 0; epoch < 5; ++epoch) {
      receiver.follow(pull_ins);
      EXPECT_TRUE(std::ranges::none_of(pull_ins, &PullIn::is_confirmed));
      std::erase_if(pull_ins, [](const PullIn& each) { return each.has_failed(); });
    }
    EXPECT_TRUE(pull_ins.empty());
  }
  EXPECT_GT(hits, 15U);
}

}  // namespace
}  // namespace canopy::device
