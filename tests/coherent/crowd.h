// Made-up blocks of a cluster of devices that all see the same data bits.
#pragma once

#include <random>

#include "coherent/integrate.h"

namespace canopy::coherent {

inline constexpr int kBlocks = 42;
inline constexpr std::array kPrns = {2, 5, 9, 12, 17, 23, 28, 32};
// The signal is on the prompt alone, and the taps' noise is independent. This one stands for the slope's.
inline constexpr int kEmptyTap = 0;

struct Looks {
  float level = 0.15F;  // as the device believes it
  float power = 0.15F;  // as it is
  double offset_sigma_hz = 1.2;
  double scatter_hz = 0;  // of each satellite's own frequency, as for a walker
  int late_bits = 0;      // the error of the device's time
};

class Crowd {
 public:
  explicit Crowd(unsigned seed) : random_(seed) { next_epoch(); }

  void next_epoch() {
    for (auto& row : bits) {
      for (float& bit : row) bit = random_() % 2 == 0 ? 1 : -1;
    }
  }

  std::vector<Series> device(const Looks& looks = {}) {
    const double offset_hz = normal_(random_) * looks.offset_sigma_hz;
    std::vector<Series> own;
    for (std::size_t s = 0; s < kPrns.size(); ++s) {
      Series& series = own.emplace_back(Series{kPrns[s], looks.level, {}});
      const double phase_rad = 10 * normal_(random_);
      const double step_rad = 2 * kPi * gnss::kBitS * (offset_hz + normal_(random_) * looks.scatter_hz);
      for (int k = 0; k < kBlocks; ++k) {
        Block& block = series.blocks.emplace_back(Block{kFirstBit + k, 1, {}});
        block.taps[kEmptyTap] = noise();
        block.taps[hal::kPromptTap] =
            noise() + bits[s][(k + looks.late_bits) % kBlocks] *
                          std::polar<float>(std::sqrt(looks.power), phase_rad + k * step_rad);
      }
    }
    return own;
  }

  static Sheet sent(std::span<const Series> own) {
    return decode_sheet(encode_sheet(make_sheet(own, 1.2))).value_or(Sheet{});
  }

  std::vector<Sheet> sheets(int count, const Looks& looks = {}) {
    std::vector<Sheet> all;
    all.reserve(count);
    for (int i = 0; i < count; ++i) {
      std::vector<Series> own = device(looks);
      // Levels that differ by a hair give each device its own strongest rows.
      for (Series& series : own) series.level *= 1 + 0.001F * static_cast<float>(normal_(random_));
      all.push_back(sent(own));
    }
    return all;
  }

  // The mean of believed times true products of bits eight apart: 1 if all are known.
  double agreement(const PooledBits& pooled) const {
    constexpr int kApart = 8;
    double sum = 0;
    for (std::size_t s = 0; s < kPrns.size(); ++s) {
      for (int k = 0; k + kApart < kBits; ++k)
        sum += pooled.at(kPrns[s]).products(k, kApart) * bits[s][k] * bits[s][k + kApart];
    }
    return sum / (kPrns.size() * (kBits - kApart));
  }

  std::array<std::array<float, kBlocks>, kPrns.size()> bits{};

 private:
  std::complex<float> noise() {
    return std::complex<float>(normal_(random_), normal_(random_)) * std::sqrt(0.5F);
  }

  std::mt19937_64 random_;
  std::normal_distribution<> normal_;
};

}  // namespace canopy::coherent
