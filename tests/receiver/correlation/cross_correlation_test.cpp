#include "correlation/cross_correlation.h"

#include "sim/generator/both_modes.h"

namespace canopy::device {
namespace {

using generator::Mode;

// Of codes that are not in the signal. A leak's power shows in the mean product of neighbouring quarters, to
// which noise adds nothing.
struct Leak {
  std::complex<double> before;
  std::complex<double> after;
  double noise = 0;  // the power that is left in a cell
};

// Their Doppler shifts lie `from_line_hz` from a whole number of kilohertz beside the strong satellite's.
Leak leak_of(Mode mode, double from_line_hz) {
  constexpr int kBlocks = 500;
  constexpr int kMostLine = 5;
  generator::BothModes modes(generator::venue(
      1, "cn0_dbhz = [5, 6]" + generator::always("strong_satellite", "satellites = 1\ncn0_dbhz = 55")));
  LeakCanceller canceller;
  Leak leak;
  for (int block = 0; block < kBlocks; ++block) {
    const auto& strong = *std::ranges::max_element(modes.next().arrivals, {}, &generator::Arrival::power_hz);
    std::vector<hal::Replica> replicas{modes.replica(strong)};
    for (int line = -kMostLine; line <= kMostLine; ++line) {
      hal::Replica weak = replicas.front();
      weak.prn = (strong.id.prn + line + 10) % gnss::kMaxPrn + 1;
      weak.first_sample += 7 * hal::kSamplesPerMs + 300;  // across the strong satellite's bit edges
      weak.doppler_hz += 1000 * line + from_line_hz;
      weak.code_phase_chips = 7.3 * block;
      replicas.push_back(weak);
    }
    replicas.front().code_phase_chips += 0.1;  // a reference that is 30 m off
    std::vector<hal::BlockGrid> grids(replicas.size());
    const auto mean_product = [&](int quarters_apart) {
      std::complex<double> sum;
      for (const hal::BlockGrid& grid : std::span(grids).subspan(1)) {
        for (int q = quarters_apart; q < hal::kQuarters; ++q) {
          for (int k = 0; k < hal::kTaps; ++k)
            sum += std::conj(grid.cells[q - quarters_apart][k]) * grid.cells[q][k];
        }
      }
      return sum / (1.0 * kBlocks * (2 * kMostLine + 1) * (hal::kQuarters - quarters_apart) * hal::kTaps);
    };
    modes.correlator(mode).correlate(replicas, grids);
    leak.before += mean_product(1);
    canceller.cancel(modes.correlator(mode), replicas, grids);
    leak.after += mean_product(1);
    leak.noise += mean_product(0).real();
  }
  return leak;
}

TEST(CrossCorrelation, IsCancelledInBothSignalModes) {
  for (const Mode mode : {generator::kSamples, generator::kDrawn}) {
    for (const double from_line_hz : {0, 60}) {
      SCOPED_TRACE(testing::Message() << "mode " << mode << ", " << from_line_hz << " Hz");
      const Leak leak = leak_of(mode, from_line_hz);
      EXPECT_GT(std::abs(leak.before), 0.1);
      EXPECT_LT(std::abs(leak.after), kUncancelledShare * std::abs(leak.before));
      EXPECT_NEAR(leak.noise, 1, 0.1);
    }
  }
}

}  // namespace
}  // namespace canopy::device
