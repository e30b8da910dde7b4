#include "snapshot/measure.h"

#include <utility>

#include "snapshot/sidelobes.h"

namespace canopy::snapshot {
namespace {

constexpr int kBitMs = hal::kMsPerQuarter * hal::kQuarters;
constexpr double kDopplerStepHz = 2;
// Cutting the signal in one more place must gain this much power, in units of the noise.
constexpr double kCutPenalty = 3;
constexpr double kDopplerFloorHz2 = 3 * 3;

// One data bit, or the part of it that the snapshot holds. Noise has variance 1 in the sum of its quarters.
struct Bit {
  Eigen::Matrix<std::complex<float>, hal::kTaps, hal::kQuarters> cells;
  double fill = 0;
};

std::int64_t edge_before_start(const Signal& signal, int edge_ms) {
  const auto code_start = std::llround((gnss::kCodeChips - signal.code_phase_at(0)) / hal::kLagChips);
  return code_start + (edge_ms - kBitMs) * hal::kSamplesPerMs;
}

std::vector<Bit> correlate_bits(Snapshot& snapshot, const Signal& signal, std::int64_t edge) {
  std::vector<hal::Replica> replicas;
  for (std::int64_t first = edge; first < snapshot.samples(); first += hal::kSamplesPerBlock) {
    replicas.push_back(signal.replica(first));
  }
  std::vector<hal::BlockGrid> grids(replicas.size());
  snapshot.correlator().correlate(replicas, grids);

  std::vector<Bit> bits;
  for (const hal::BlockGrid& grid : grids) {
    Bit bit;
    for (int q = 0; q < hal::kQuarters; ++q) {
      bit.fill += grid.fill[q] / hal::kQuarters;
      for (int k = 0; k < hal::kTaps; ++k) bit.cells(k, q) = grid.cells[q][k];
    }
    // The correlator cannot measure the noise in less than a code period.
    if (bit.fill < 0.99 / kBitMs) continue;
    bit.cells /= static_cast<float>(std::sqrt(bit.fill * hal::kQuarters));
    bits.push_back(bit);
  }
  return bits;
}

// The sum over the bits of their power above the noise, `offset_hz` from the replica.
device::Taps excess_power(std::span<const Bit> bits, double offset_hz) {
  const auto step = std::polar(1.0F, static_cast<float>(-2 * kPi * offset_hz * hal::kMsPerQuarter * 1e-3));
  const Eigen::Vector4cf turns(1, step, step * step, step * step * step);
  device::Taps sum = device::Taps::Zero();
  for (const Bit& bit : bits) sum.array() += (bit.cells * turns).array().abs2() - 1;
  return sum;
}

struct Hypothesis {
  std::int64_t edge = 0;
  double offset_hz = 0;
  double score = -std::numeric_limits<double>::infinity();
};

void try_edge(Snapshot& snapshot, const Signal& signal, const Doubt& doubt, std::int64_t edge,
              Hypothesis& best) {
  const std::vector<Bit> bits = correlate_bits(snapshot, signal, edge);
  const int taps = std::min(static_cast<int>(doubt.code_m / device::kTapM), hal::kPromptTap);
  const int steps = static_cast<int>(doubt.doppler_hz / kDopplerStepHz);
  for (int step = -steps; step <= steps; ++step) {
    const device::Taps power = excess_power(bits, step * kDopplerStepHz);
    const double score = power.segment(hal::kPromptTap - taps, 2 * taps + 1).maxCoeff() -
                         (kCutPenalty - 1) * static_cast<double>(bits.size());
    if (score > best.score) best = {edge, step * kDopplerStepHz, score};
  }
}

// One device's slice, read as the device reads a sum of many.
device::JointImage read_peak(const device::Taps& excess, int looks) {
  device::Contribution own{};
  own.looks = looks;
  own.slices[0].usable = true;
  own.slices[0].looks = static_cast<float>(looks);
  own.slices[0].taps = excess / looks;
  own.slices[0].level = std::max(own.slices[0].taps.maxCoeff(), 1.0F);
  own.loudness = own.slices[0].level;
  return device::join(std::array{&std::as_const(own)}, 1).images[0];
}

Measurement summarise(const Signal& signal, std::span<const Bit> bits) {
  Measurement result{.signal = signal, .image = {}};
  if (bits.empty()) return result;
  const int looks = static_cast<int>(bits.size());
  result.image = read_peak(excess_power(bits, 0), looks);
  result.signal.advance(std::exchange(result.image.advance_m, 0));

  double length_s = 0;
  double spread_s3 = 0;
  for (const Bit& bit : bits) {
    length_s += bit.fill * gnss::kBitS;
    spread_s3 += std::pow(bit.fill * gnss::kBitS, 3);
  }
  const double excess = std::max(result.image.power * looks, 1e-3);
  result.cn0_dbhz = 10 * std::log10(excess / length_s);
  result.false_alarm = noise_tail(excess, looks);
  result.image.doppler_hz2 = 6 * length_s / (square(2 * kPi) * spread_s3 * excess) + kDopplerFloorHz2;
  return result;
}

}  // namespace

double noise_tail(double excess, int looks) {
  const double power = std::max(excess + looks, 0.0);
  double term = std::exp(-power);
  double sum = 0;
  for (int k = 1; k <= looks; ++k) {
    sum += term;
    term *= power / k;
  }
  return sum;
}

Measurement measure(Snapshot& snapshot, Signal guess, Doubt doubt) {
  Hypothesis best;
  // Edges past the end of a short snapshot are all the same.
  for (int edge_ms = 0; edge_ms < std::min(kBitMs, snapshot.ms() + 1); ++edge_ms) {
    try_edge(snapshot, guess, doubt, edge_before_start(guess, edge_ms), best);
  }
  // A second look, centred on the peak, is free of the first one's errors of interpolation.
  guess.doppler_hz += best.offset_hz;
  guess = summarise(guess, correlate_bits(snapshot, guess, best.edge)).signal;
  Hypothesis closer;
  try_edge(snapshot, guess, {0, doubt.doppler_hz / 2}, best.edge, closer);
  guess.doppler_hz += closer.offset_hz;
  Measurement result = summarise(guess, correlate_bits(snapshot, guess, best.edge));
  result.edge_sample = best.edge;
  if (result.image.readable) {
    const double power = std::pow(10, result.cn0_dbhz / 10) * snapshot.ms() * 1e-3;
    const MainLobe main{result.signal, best.edge, power, std::sqrt(result.image.advance_m2.expected)};
    result.signal.advance(sidelobe_advance_m(snapshot.wideband(), main));
  }
  return result;
}

}  // namespace canopy::snapshot
