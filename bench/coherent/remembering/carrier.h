// How one device's carrier behaves over the shared bits: how far off its frequency is, and how long its phase
// holds. All its satellites share the oscillator and the feet, so each tells of the others.
#pragma once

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

// What rows say of their device's carrier. It adds up over rows.
class CarrierEvidence {
 public:
  CarrierEvidence();
  CarrierEvidence(const Row& row, const Bits& bits);

  CarrierEvidence& operator+=(const CarrierEvidence& other);
  CarrierEvidence& operator-=(const CarrierEvidence& other);

  struct Belief {
    Kernel kernel;  // the mean over every manner and frequency, by their probability
    Offset offset;
  };
  // `sigma_hz` is the doubt in the frequency without these rows.
  Belief belief(double sigma_hz) const;

 private:
  // The log-likelihood of a manner and a frequency is the real part of the column's Fourier transform.
  Eigen::Array<std::complex<float>, kBits, kManners> lags_;
};

}  // namespace canopy::coherent
