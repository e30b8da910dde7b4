#include "coherent/integrate.h"

#include <Eigen/Cholesky>

namespace canopy::coherent {
namespace {

using Form = Eigen::Matrix<std::complex<float>, kBits, kBits>;

bool is_shared(const Block& block) { return block.bit >= kFirstBit && block.bit < kFirstBit + kBits; }

Row make_row(const Series& series) {
  Row row{series.prn, series.level};
  for (const Block& block : series.blocks) {
    if (is_shared(block)) row.prompts[block.bit - kFirstBit] = block.taps[hal::kPromptTap];
  }
  return row;
}

// The sums that make up a quadratic form and its statistics.
struct Sums {
  Eigen::Matrix<float, hal::kTaps, 1> taps = Eigen::Matrix<float, hal::kTaps, 1>::Zero();
  float signal = 0;  // the form's mean for a signal of power 1
  float noise = 0;   // its variance without signal
};

void add_alone(const Block& block, float level, Sums& sums) {
  const float weight = level / (1 + level * block.fill);
  for (int k = 0; k < hal::kTaps; ++k) sums.taps[k] += weight * (std::norm(block.taps[k]) - block.fill);
  sums.signal += weight * block.fill * block.fill;
  sums.noise += weight * weight * block.fill * block.fill;
}

// The form is the one that best estimates the signal from the blocks, which also best measures its delay.
void add_shared(const Series& series, const Bits& bits, const Kernel& kernel, Sums& sums) {
  Eigen::Matrix<std::complex<float>, kBits, hal::kTaps> taps = decltype(taps)::Zero();
  Lags root_fill = Lags::Zero();
  for (const Block& block : series.blocks) {
    if (!is_shared(block) || !(block.fill > 0)) continue;
    const int k = block.bit - kFirstBit;
    root_fill[k] = std::sqrt(block.fill);
    for (int tap = 0; tap < hal::kTaps; ++tap) taps(k, tap) = block.taps[tap] / root_fill[k];
  }
  Form signal;
  for (int d = 0; d < kBits; ++d) {
    for (int k = 0; k + d < kBits; ++k) {
      signal(k + d, k) = kernel[d] * (bits.products(k, d) * root_fill[k] * root_fill[k + d]);
      signal(k, k + d) = std::conj(signal(k + d, k));
    }
  }
  const Form form = (Form::Identity() + series.level * signal).llt().solve(series.level * signal);
  sums.taps +=
      (taps.conjugate().cwiseProduct(form * taps).colwise().sum().real().array() - form.trace().real())
          .matrix()
          .transpose();
  sums.signal += form.cwiseProduct(signal.conjugate()).sum().real();
  sums.noise += form.squaredNorm();
}

// For this form, the slope's variance from noise alone and from signal times noise add up to level * signal.
Power normalise(const Sums& sums, float level) {
  if (!(sums.noise > 0)) return {};
  return {sums.taps / sums.signal, sums.signal * sums.signal / sums.noise,
          sums.signal / sums.noise - 1 / level};
}

}  // namespace

void unturn(double offset_hz, std::span<Series> own) {
  Kernel turns;
  for (int k = 0; k < kBits; ++k)
    turns[k] = std::polar(1.0F, static_cast<float>(-2 * kPi * offset_hz * k * gnss::kBitS));
  for (Series& series : own) {
    for (Block& block : series.blocks) {
      if (!is_shared(block)) continue;
      for (std::complex<float>& tap : block.taps) tap *= turns[block.bit - kFirstBit];
    }
  }
}

Sheet make_sheet(std::span<const Series> own, double sigma_hz) {
  Sheet sheet{sigma_hz, {}};
  for (const Series& series : own) sheet.rows.push_back(make_row(series));
  return sheet;
}

Integrated integrate(std::span<const Series> own, double sigma_hz, const PooledBits& pooled) {
  const Carrier carrier = align_carrier(make_sheet(own, sigma_hz), pooled);
  Integrated result{{}, carrier.odds.offset()};
  for (std::size_t s = 0; s < own.size(); ++s) {
    Sums sums;
    const auto bits = pooled.find(own[s].prn);
    if (bits != pooled.end()) add_shared(own[s], bits->second, carrier.kernels[s], sums);
    for (const Block& block : own[s].blocks) {
      if (bits == pooled.end() || !is_shared(block)) add_alone(block, own[s].level, sums);
    }
    result.powers.push_back(normalise(sums, own[s].level));
  }
  return result;
}

}  // namespace canopy::coherent
