#include "coherent/carrier.h"

namespace canopy::coherent {
namespace {

constexpr double kOffsetStepHz = 0.5;
// An oscillator's ramp and flicker within the shared bits.
constexpr double kStandingSigmaHz = 0.6;
// A walker's direct path is off by the error of dead reckoning, and its echoes by up to twice its speed.
constexpr double kWalkingSigmaHz = 1.2;
constexpr double kEchoSigmaHz = 5;
constexpr double kEchoShare = 1.0 / 3;
constexpr std::array<float, kManners> kPrior = {0.3, 0.25, 0.45};

// The correlation that is left of a carrier whose frequency has this spread.
Lags decay(double sigma_hz) {
  const Lags lag_rad = Lags::LinSpaced(0, kBits - 1) * static_cast<float>(2 * kPi * sigma_hz * gnss::kBitS);
  return (-lag_rad.square() / 2).exp().unaryExpr([](float value) { return value < 1e-6F ? 0 : value; });
}

using Offsets = Eigen::Array<float, kOffsets, 1>;

struct Model {
  Model() {
    shapes[kStanding] = decay(kStandingSigmaHz);
    shapes[kWalking] = (1 - kEchoShare) * decay(kWalkingSigmaHz) + kEchoShare * decay(kEchoSigmaHz);
    shapes[kAdrift] = Eigen::Matrix<float, kBits, 1>::Unit(0);
    for (int f = 0; f < kOffsets; ++f) {
      const double offset_hz = (f + 0.5) * kOffsetStepHz;
      offsets_hz[f] = static_cast<float>(offset_hz);
      for (int d = 0; d < kBits; ++d) {
        cos(f, d) = static_cast<float>(std::cos(2 * kPi * offset_hz * d * gnss::kBitS));
        sin(f, d) = static_cast<float>(std::sin(2 * kPi * offset_hz * d * gnss::kBitS));
      }
    }
    cos_by_lag = cos.transpose();
    sin_by_lag = sin.transpose();
  }

  std::array<Lags, kManners> shapes;
  Offsets offsets_hz;
  Eigen::Matrix<float, kOffsets, kBits> cos;
  Eigen::Matrix<float, kOffsets, kBits> sin;
  Eigen::Matrix<float, kBits, kOffsets> cos_by_lag;
  Eigen::Matrix<float, kBits, kOffsets> sin_by_lag;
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

// Student's t with 8 degrees of freedom, since a ramp can change at any moment.
CarrierOdds::CarrierOdds(double sigma_hz) {
  const auto spread = static_cast<float>(6 * square(std::max(sigma_hz, kOffsetStepHz)));
  const Offsets logs = -4.5F * (1 + model().offsets_hz.square() / spread).log();
  for (int column = 0; column < 2 * kManners; ++column)
    logs_.col(column) = logs + std::log(kPrior[column / 2]);
}

// The likelihood is that of a Gaussian signal which fills kBits / span dimensions evenly.
CarrierOdds::CarrierOdds(const Row& row, const Bits& bits) {
  const Model& known = model();
  const Parts parts(row.prompts);
  Lags re;
  Lags im;
  for (int d = 0; d < kBits; ++d) {
    re[d] = (bits.products.col(d) * parts.real_product(d)).sum();
    im[d] = (bits.products.col(d) * parts.imag_product(d)).sum();
  }
  re[0] /= 2;  // every other lag stands for its negative too
  for (int m = 0; m < kManners; ++m) {
    const float power = row.level * bits.spans[m];
    const Lags weights = known.shapes[m] * (2 * row.level / (1 + power));
    const float volume = kBits / bits.spans[m] * std::log(1 + power);
    const Offsets even = known.cos.lazyProduct((re * weights).matrix().eval()).array() - volume;
    const Offsets odd = known.sin.lazyProduct((im * weights).matrix().eval());
    logs_.col(2 * m) = even + odd;
    logs_.col(2 * m + 1) = even - odd;
  }
}

CarrierOdds& CarrierOdds::operator+=(const CarrierOdds& other) {
  logs_ += other.logs_;
  return *this;
}

CarrierOdds CarrierOdds::operator-(const CarrierOdds& other) const {
  CarrierOdds difference = *this;
  difference.logs_ -= other.logs_;
  return difference;
}

CarrierOdds::Table CarrierOdds::probabilities() const {
  constexpr float kNegligibleLog = -30;
  const Table odds = (logs_ - logs_.maxCoeff()).max(kNegligibleLog).exp();
  return odds / odds.sum();
}

Kernel CarrierOdds::kernel() const {
  const Model& known = model();
  const Table shares = probabilities();
  Lags re = Lags::Zero();
  Lags im = Lags::Zero();
  for (const int m : {kStanding, kWalking}) {
    const Offsets even = shares.col(2 * m) + shares.col(2 * m + 1);
    const Offsets odd = shares.col(2 * m) - shares.col(2 * m + 1);
    re += known.shapes[m] * known.cos_by_lag.lazyProduct(even.matrix()).array();
    im += known.shapes[m] * known.sin_by_lag.lazyProduct(odd.matrix()).array();
  }
  re[0] = 1;
  Kernel kernel;
  kernel.real() = re;
  kernel.imag() = im;
  return kernel;
}

Offset CarrierOdds::offset() const {
  const Table shares = probabilities();
  double mean_hz = 0;
  for (int m = 0; m < kManners; ++m)
    mean_hz += ((shares.col(2 * m) - shares.col(2 * m + 1)) * model().offsets_hz).sum();
  const double square_hz2 = (shares.rowwise().sum() * model().offsets_hz.square()).sum();
  return {mean_hz, std::sqrt(square_hz2 - square(mean_hz) + square(kOffsetStepHz) / 12)};
}

Carrier align_carrier(const Sheet& sheet, const PooledBits& pooled) {
  Carrier carrier{{}, CarrierOdds(sheet.sigma_hz)};
  std::vector<std::optional<CarrierOdds>> said(sheet.rows.size());
  for (std::size_t r = 0; r < said.size(); ++r) {
    const auto bits = pooled.find(sheet.rows[r].prn);
    if (bits != pooled.end()) carrier.odds += said[r].emplace(sheet.rows[r], bits->second);
  }
  carrier.kernels.assign(said.size(), carrier.odds.kernel());
  for (std::size_t r = 0; r < said.size(); ++r) {
    if (const auto& own = said[r]) carrier.kernels[r] = (carrier.odds - *own).kernel();
  }
  return carrier;
}

}  // namespace canopy::coherent
