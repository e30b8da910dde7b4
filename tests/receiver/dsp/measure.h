// Figures that several tests read from a correlator.
#pragma once

#include "dsp/sample_correlator.h"
#include "synthetic_pilot.h"

namespace canopy::synthetic {

inline hal::BlockGrid correlate_one(hal::Correlator& correlator, const hal::Replica& replica) {
  hal::BlockGrid grid;
  correlator.end_sample();
  correlator.correlate({&replica, 1}, {&grid, 1});
  return grid;
}

// The mean cell power over the mean fill, for random replicas of satellites 1 to 8. It should be 1.
inline double noise_floor(hal::SampleSource& source, int blocks) {
  dsp::SampleCorrelator correlator(source);
  const auto last_start = static_cast<double>(correlator.end_sample() - hal::kSamplesPerBlock);
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> share;
  double power = 0;
  double fill = 0;
  for (int block = 0; block < blocks; ++block) {
    const hal::BlockGrid grid =
        correlate_one(correlator, {.prn = 1 + block % 8,
                                   .first_sample = std::llround(last_start * block / blocks),
                                   .code_phase_chips = gnss::kCodeChips * share(random),
                                   .doppler_hz = 16000 * share(random) - 8000});
    for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
      for (const auto& cell : grid.cells[quarter]) power += std::norm(cell);
      fill += grid.fill[quarter] * hal::kTaps;
    }
  }
  return power / fill;
}

// From the coherent mean of the prompts in every whole block from this millisecond on.
inline double measured_cn0_dbhz(hal::SampleSource& source, const hal::Replica& truth, int from_ms = 0) {
  dsp::SampleCorrelator correlator(source, random_book());
  std::complex<double> sum = 0;
  int quarters = 0;
  for (std::int64_t at = from_ms * hal::kSamplesPerMs + 77;
       at + hal::kSamplesPerBlock <= correlator.end_sample(); at += hal::kSamplesPerBlock) {
    for (const auto& cells : correlate_one(correlator, from_sample(truth, at)).cells)
      sum += cells[hal::kPromptTap];
    quarters += hal::kQuarters;
  }
  return 10 * std::log10(square(sum.real() / quarters) / 5e-3);
}

// How far the signal's code is ahead of the replica's, from the balance of an early and a late tap.
inline double code_offset_m(const hal::BlockGrid& grid, int prn) {
  const auto balance = [](double early, double late) { return (early - late) / (early + late); };
  std::complex<double> early = 0;
  std::complex<double> late = 0;
  for (const auto& cells : grid.cells) {
    early += cells[hal::kPromptTap + 2];
    late += cells[hal::kPromptTap - 2];
  }
  const SmoothCode& code = SmoothCode::of(prn);
  const auto shape = [&](double lag_chips) {
    double sum = 0;
    for (int n = 0; n < hal::kSamplesPerMs; ++n)
      sum += code(n * hal::kLagChips) * code(n * hal::kLagChips + lag_chips);
    return sum;
  };
  double low = -0.3;
  double high = 0.3;
  while (high - low > 1e-5) {
    const double middle = (low + high) / 2;
    const double model = balance(shape(2 * hal::kTapChips - middle), shape(2 * hal::kTapChips + middle));
    (model < balance(std::abs(early), std::abs(late)) ? low : high) = middle;
  }
  return low * gnss::kChipM;
}

}  // namespace canopy::synthetic
