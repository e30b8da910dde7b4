// A Gibbs sampler. Most evidence links nearby bits, so the likely mistake is a slip that inverts all later
// bits, and flips of single bits alone would never undo one.
#include "coherent/bits.h"

#include <bit>
#include <random>

namespace canopy::coherent {
namespace {

using Signs = Eigen::Matrix<float, kBits, 1>;
using Couplings = Eigen::Matrix<float, kBits, kBits>;

constexpr int kUnrecordedSweeps = 3;
constexpr int kMostSweeps = 64;

// Logistic draws: a move that gains more log-likelihood than a fresh one is taken.
class Thresholds {
 public:
  float next() { return table()[at_++ % kCount]; }

 private:
  static constexpr std::size_t kCount = 1021;

  static const std::array<float, kCount>& table() {
    static const auto values = [] {
      std::array<float, kCount> draws{};
      std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same bits for the same sheets
      for (float& draw : draws) {
        const double share = static_cast<double>(random()) / std::minstd_rand::modulus;
        draw = static_cast<float>(std::log(share / (1 - share)));
      }
      return draws;
    }();
    return values;
  }

  std::size_t at_ = 0;
};

class Sampler {
 public:
  explicit Sampler(const BitEvidence& evidence) : singles_(evidence.singles) {
    for (int d = 1; d < kBits; ++d) {
      for (int k = 0; k + d < kBits; ++k) later_(k + d, k) = earlier_(k, k + d) = evidence.pairs(k, d);
    }
    for (int k = 0; k < kBits; ++k) bits_[k] = singles_[k] + earlier_.col(k).dot(bits_) < 0 ? -1 : 1;
  }

  const Signs& sweep() {
    flip_tails();
    flip_bits();
    return bits_;
  }

 private:
  void flip_bits() {
    for (int k = 0; k < kBits; ++k) {
      bits_[k] =
          2 * (singles_[k] + (earlier_.col(k) + later_.col(k)).dot(bits_)) > thresholds_.next() ? 1 : -1;
    }
  }

  void flip_tails() {
    Signs pull = singles_;  // on each later bit, from its own evidence and the bits before the cut
    Signs tail = bits_;
    for (int k = 0; k < kBits; ++k) {
      if (-2 * pull.dot(tail) > thresholds_.next()) {
        bits_ -= 2 * tail;
        tail = -tail;
      }
      pull += bits_[k] * later_.col(k);
      tail[k] = 0;
    }
  }

  Signs singles_;
  Couplings earlier_ = Couplings::Zero();  // column k links bit k to those before it
  Couplings later_ = Couplings::Zero();
  Signs bits_ = Signs::Zero();
  Thresholds thresholds_;
};

}  // namespace

BitBelief infer_bits(const BitEvidence& evidence, int sweeps) {
  sweeps = std::clamp(sweeps, 1, kMostSweeps);
  Sampler sampler(evidence);
  for (int i = 0; i < kUnrecordedSweeps; ++i) sampler.sweep();
  std::array<std::uint64_t, kBits> histories{};
  Signs sum = Signs::Zero();
  for (int i = 0; i < sweeps; ++i) {
    const Signs& bits = sampler.sweep();
    sum += bits.dot(sum) < 0 ? -bits : bits;
    for (int k = 0; k < kBits; ++k) histories[k] = histories[k] << 1U | (bits[k] < 0 ? 1U : 0U);
  }
  Pairs products = Pairs::Zero();
  const float step = 2.0F / static_cast<float>(sweeps);
  for (int d = 0; d < kBits; ++d) {
    for (int k = 0; k + d < kBits; ++k) {
      products(k, d) = 1 - step * static_cast<float>(std::popcount(histories[k] ^ histories[k + d]));
    }
  }
  const float sign = sum.dot(evidence.singles.matrix()) < 0 ? -1 : 1;
  return {sum * (sign * step / 2), products};
}

}  // namespace canopy::coherent
