// How one device's carrier behaves over the shared bits: how far off its frequency is, and how long its phase
// holds. All its satellites share the oscillator and the feet, so each tells of the others.
#pragma once

#include <map>

#include "coherent/bits.h"
#include "coherent/tuner.h"

namespace canopy::coherent {

// Element d is the expected conj(signal[k]) * signal[k + d] of a carrier of power 1.
using Kernel = Eigen::Array<std::complex<float>, kBits, 1>;
using Lags = Eigen::Array<float, kBits, 1>;

// A stander, a walker, and a device for which the bits are of no use: they are wrong, or its time is.
enum Manner { kStanding, kWalking, kAdrift, kManners };

// One satellite's bits.
struct Bits {
  explicit Bits(const Pairs& expected);

  Pairs products;
  // The number of bits that add up coherently once these are wiped off.
  std::array<float, kManners> spans{};
};

// A row's real and imaginary parts, with zeros after them.
struct Parts {
  explicit Parts(const Prompts& prompts);

  // Of conj(prompt[k]) * prompt[k + d], for every k.
  auto real_product(int d) const {
    return re.head<kBits>() * re.segment<kBits>(d) + im.head<kBits>() * im.segment<kBits>(d);
  }
  auto imag_product(int d) const {
    return re.head<kBits>() * im.segment<kBits>(d) - im.head<kBits>() * re.segment<kBits>(d);
  }

  Eigen::Array<float, 2 * kBits, 1> re;
  Eigen::Array<float, 2 * kBits, 1> im;
};

// The frequency offsets that are tried: from a quarter of a hertz to 8 Hz, and the same below zero.
inline constexpr int kOffsets = 16;

// The log-probability of each manner and frequency of one device's carrier.
class CarrierOdds {
 public:
  // What is known without any row. `sigma_hz` is the doubt in the frequency.
  explicit CarrierOdds(double sigma_hz);
  // What one row adds to that.
  CarrierOdds(const Row& row, const Bits& bits);

  CarrierOdds& operator+=(const CarrierOdds& other);
  CarrierOdds operator-(const CarrierOdds& other) const;

  // Means over every manner and frequency.
  Kernel kernel() const;
  Offset offset() const;

 private:
  using Table = Eigen::Array<float, kOffsets, 2 * kManners>;  // each manner's offsets above zero, then below

  Table probabilities() const;

  Table logs_;
};

// A kernel for each row, from what the others say, so that a row's noise has no part in its own weights. A
// row whose bits are unknown says nothing.
struct Carrier {
  std::vector<Kernel> kernels;
  CarrierOdds odds;  // from all rows
};
using PooledBits = std::map<int, Bits>;  // by PRN
Carrier align_carrier(const Sheet& sheet, const PooledBits& pooled);

}  // namespace canopy::coherent
