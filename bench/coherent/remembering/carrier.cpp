#include "coherent/carrier.h"

#include "coherent/knob.h"

namespace canopy::coherent {
namespace {

constexpr double kOffsetStepHz = 0.5;
constexpr int kOffsets = 40;
// An oscillator's ramp and flicker within the shared bits.
#define kStandingSigmaHz KNOB("STAND", 0.6)
// A walker's direct path is off by the error of dead reckoning, and its echoes by up to twice its speed.
#define kWalkingSigmaHz KNOB("WALK", 1.2)
constexpr double kEchoSigmaHz = 5;
constexpr double kEchoShare = 1.0 / 3;
constexpr std::array<double, kManners> kPrior = {0.5, 0.4, 0.1};

// The correlation that is left of a carrier whose frequency has this spread.
Lags decay(double sigma_hz) {
  const Lags lag_rad = Lags::LinSpaced(0, kBits - 1) * static_cast<float>(2 * kPi * sigma_hz * gnss::kBitS);
  return (-lag_rad.square() / 2).exp().unaryExpr([](float value) { return value < 1e-6F ? 0 : value; });
}

struct Model {
  Model() {
    shapes[kStanding] = decay(kStandingSigmaHz);
    shapes[kWalking] = (1 - kEchoShare) * decay(kWalkingSigmaHz) + kEchoShare * decay(kEchoSigmaHz);
    shapes[kAdrift] = Eigen::Matrix<float, kBits, 1>::Unit(0);
    for (int f = 0; f < kOffsets; ++f) {
      const double offset_hz = (f - (kOffsets - 1) / 2.0) * kOffsetStepHz;
      offsets_hz[f] = static_cast<float>(offset_hz);
      for (int d = 0; d < kBits; ++d) {
        cos(f, d) = static_cast<float>(std::cos(2 * kPi * offset_hz * d * gnss::kBitS));
        sin(f, d) = static_cast<float>(std::sin(2 * kPi * offset_hz * d * gnss::kBitS));
      }
    }
  }

  std::array<Lags, kManners> shapes;
  Eigen::Array<float, kOffsets, 1> offsets_hz;
  Eigen::Matrix<float, kOffsets, kBits> cos;
  Eigen::Matrix<float, kOffsets, kBits> sin;
};

const Model& model() {
  static const Model instance;
  return instance;
}

}  // namespace

Bits::Bits(const Pairs& expected) : products(expected) {
  const Lags certainty = products.square().colwise().mean().transpose();
  for (int m = 0; m < kManners; ++m) spans[m] = 2 * (certainty * model().shapes[m].square()).sum() - 1;
}

Parts::Parts(const Prompts& prompts) {
  re << prompts.real(), Lags::Zero();
  im << prompts.imag(), Lags::Zero();
}

CarrierEvidence::CarrierEvidence() { lags_.setZero(); }

// The likelihood is that of a Gaussian signal which fills kBits / span dimensions evenly.
CarrierEvidence::CarrierEvidence(const Row& row, const Bits& bits) {
  const Parts parts(row.prompts);
  Kernel wiped;
  for (int d = 0; d < kBits; ++d) {
    wiped[d] = {(bits.products.col(d) * parts.real_product(d)).sum(),
                (bits.products.col(d) * parts.imag_product(d)).sum()};
  }
  wiped.tail<kBits - 1>() *= 2;
  for (int m = 0; m < kManners; ++m) {
    const float power = row.level * bits.spans[m];
    lags_.col(m) = wiped * (model().shapes[m] * (row.level / (1 + power)));
    lags_(0, m) -= kBits / bits.spans[m] * std::log1p(power);
  }
}

CarrierEvidence& CarrierEvidence::operator+=(const CarrierEvidence& other) {
  lags_ += other.lags_;
  return *this;
}

CarrierEvidence& CarrierEvidence::operator-=(const CarrierEvidence& other) {
  lags_ -= other.lags_;
  return *this;
}

CarrierEvidence::Belief CarrierEvidence::belief(double sigma_hz) const {
  constexpr float kNegligibleLog = -30;
  const Model& known = model();
  // Student's t with 8 degrees of freedom, since a ramp can change at any moment.
  const auto spread = static_cast<float>(6 * square(std::max(sigma_hz, kOffsetStepHz)));
  const Eigen::Array<float, kOffsets, 1> log_prior = -4.5F * (1 + known.offsets_hz.square() / spread).log();
  Eigen::Array<float, kOffsets, kManners> odds;
  for (int m = 0; m < kManners; ++m) {
    const Lags re = lags_.col(m).real();
    const Lags im = lags_.col(m).imag();
    odds.col(m) = (known.cos * re.matrix() + known.sin * im.matrix()).array() + log_prior +
                  static_cast<float>(std::log(kPrior[m]));
  }
  odds = (odds - odds.maxCoeff()).max(kNegligibleLog).exp();
  odds /= odds.sum();

  Belief belief{Kernel::Zero(), {}};
  for (int m = 0; m < kManners; ++m) {
    belief.kernel.real() += known.shapes[m] * (known.cos.transpose() * odds.col(m).matrix()).array();
    belief.kernel.imag() += known.shapes[m] * (known.sin.transpose() * odds.col(m).matrix()).array();
  }
  belief.offset.hz = (odds.rowwise().sum() * known.offsets_hz).sum();
  const double variance_hz2 = (odds.rowwise().sum() * (known.offsets_hz - belief.offset.hz).square()).sum();
  belief.offset.sigma_hz = std::sqrt(variance_hz2 + square(kOffsetStepHz) / 12);
  return belief;
}

}  // namespace canopy::coherent
