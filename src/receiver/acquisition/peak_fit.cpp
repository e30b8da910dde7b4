#include "acquisition/peak_fit.h"

#include <Eigen/Cholesky>
#include <functional>

#include "acquisition/search_plan.h"
#include "correlation/shape.h"

namespace canopy::device {
namespace {

constexpr double kQuarterS = hal::kMsPerQuarter * 1e-3;
constexpr double kTapBinHz = 1 / kQuarterS / Patch::kBins;
// The deviation of the Gaussian that is as sharp as a block's response to frequency.
constexpr double kLobeSigmaHz = 19.5;

// Reads a peak's power between the samples of one axis. The noise of two samples is correlated as the peak's
// shape is, so the best weights are C⁻¹t, where t is the shape about the wanted point. Scaled to unit
// variance, they peak at the true point even where the samples are too far apart to interpolate.
template <int Count>
class Axis {
 public:
  using Weights = Eigen::Matrix<float, Count, 1>;

  Axis(double step, const std::function<double(double)>& shape) : step_(step) {
    const auto about = [&](double place) {
      Eigen::VectorXd values(Count);
      for (int k = 0; k < Count; ++k) values[k] = shape((k - place) * step);
      return values;
    };
    Eigen::MatrixXd covariance = 0.01 * Eigen::MatrixXd::Identity(Count, Count);
    for (int k = 0; k < Count; ++k) covariance.col(k) += about(k);
    const Eigen::LLT<Eigen::MatrixXd> solver(covariance);
    for (int entry = -kReach; entry <= kReach; ++entry) {
      const Eigen::VectorXd wanted = about((Count - 1) / 2.0 + static_cast<double>(entry) / kEntriesPerStep);
      const Eigen::VectorXd weights = solver.solve(wanted);
      // Past the last sample the weights fade.
      table_.emplace_back((weights / std::sqrt(std::max(weights.dot(wanted), 0.5))).cast<float>());
    }
  }

  const Weights& at(double offset) const {
    const double entry = std::clamp<double>(offset / step_ * kEntriesPerStep, -kReach, kReach);
    return table_[std::isnan(entry) ? 0 : std::lrint(entry) + kReach];
  }

 private:
  static constexpr int kEntriesPerStep = 64;
  static constexpr int kReach = (Count + 3) * kEntriesPerStep / 2;

  double step_;
  std::vector<Weights> table_;
};

double code_shape(double advance_m) {
  return std::abs(advance_m) < 1.5 * gnss::kChipM ? square(gps_shape().amplitude(advance_m)) : 0;
}

double sinc(double cycles) { return std::abs(cycles) < 1e-9 ? 1 : std::sin(kPi * cycles) / (kPi * cycles); }
double block_shape(double hz) { return square(sinc(hz * gnss::kBitS)); }

// Four quarters cannot tell frequencies 200 Hz apart.
double quarters_shape(double hz) {
  const double near_hz = std::remainder(hz, 1 / kQuarterS);
  return block_shape(near_hz) / square(sinc(near_hz * kQuarterS));
}

}  // namespace

Reference with_correction(const Reference& base, const Correction& correction, Epoch passed) {
  const auto seconds = static_cast<double>(passed);
  const Vec2 velocity_m_s = base.velocity_m_s + correction.segment<2>(term::kEastMS);
  const Vec2 travel_m = correction.head<2>() + velocity_m_s * seconds;
  const double code_m_s = correction[term::kCarrierHz] * gnss::kWavelengthM + correction[term::kRunMS];
  Reference result =
      base.for_epoch(base.epoch + passed).moved({travel_m.x(), travel_m.y(), correction[term::kUpM]});
  result.velocity_m_s = velocity_m_s;
  result.clock_rate -= code_m_s / kLightSpeed;
  result.carrier_offset_hz -= correction[term::kRunMS] / gnss::kWavelengthM;
  result.advance_clock(std::round(correction[term::kTimeS] / gnss::kBitS) * gnss::kBitS +
                       (correction[term::kClockM] + code_m_s * seconds) / kLightSpeed);
  return result;
}

double Patch::tap_bin_hz(int bin) { return (bin - (kBins - 1) / 2.0) * kTapBinHz; }

Patch::Patch(Kind kind, const Satellite& satellite, double after_s) : kind_(kind), id_(satellite.id) {
  const Vec2 level = satellite.direction.head<2>();
  code_ << satellite.direction, 1, -satellite.rate_m_s, gnss::kWavelengthM * after_s, after_s,
      level * after_s;
  carrier_ << Vec3::Zero(), 0, 0, 1, 0, level / gnss::kWavelengthM;
}

void Patch::centre_on(double advance_m, double hz) {
  middle_m_ = advance_m;
  middle_hz_ = hz;
}

double Patch::read(const Correction& correction, double more_m, double more_hz) const {
  static const Axis<hal::kTaps> taps(kTapM, code_shape);
  static const Axis<hal::kTaps> lags(2 * kTapM, code_shape);
  static const Axis<kBins> quarters(kTapBinHz, quarters_shape);
  static const Axis<kBins> guesses(kGuessStepHz, block_shape);
  const auto& rows = (kind_ == Kind::kTaps ? taps : lags).at(code_.dot(correction) + more_m - middle_m_);
  if (kind_ == Kind::kOneScan) return rows.dot(power.col(0));
  // Quarters would take a frequency that is further off for one that is near.
  if (std::abs(carrier_.dot(correction) - middle_hz_) > kBins * kGuessStepHz / 2.0) return 0;
  const auto& columns =
      (kind_ == Kind::kTaps ? quarters : guesses).at(carrier_.dot(correction) + more_hz - middle_hz_);
  return rows.dot(power.lazyProduct(columns));
}

// A signal with ρ times a block's noise has the weight ρ / (1 + ρ), which is a quarter where that matters.
// Echoes leave any peak's place in doubt by about 10 m, so a strong one counts for no more than that allows.
double Patch::weight() const {
  constexpr double kWeakWeight = 0.25;
  constexpr double kMostLogLikelihood = 100;
  return kMostLogLikelihood / std::max<double>(power.maxCoeff(), kMostLogLikelihood / kWeakWeight);
}

void Patch::add_slopes(const Correction& correction, Correction& gradient, Curvature& curvature) const {
  constexpr double kStepM = 25;
  constexpr double kStepHz = 5;
  const double scale = weight();
  // A peak is taken to be at least as high as the noise, which keeps the steps short where there is none.
  const double height = scale * std::max(at(correction), std::sqrt(blocks));
  gradient += scale * (read(correction, kStepM, 0) - read(correction, -kStepM, 0)) / (2 * kStepM) * code_;
  curvature += (height * 2 * gps_shape().sharpness() * code_).lazyProduct(code_.transpose());
  if (kind_ == Kind::kOneScan) return;
  gradient +=
      scale * (read(correction, 0, kStepHz) - read(correction, 0, -kStepHz)) / (2 * kStepHz) * carrier_;
  curvature += (height / square(kLobeSigmaHz) * carrier_).lazyProduct(carrier_.transpose());
}

// Fisher scoring, in units of the prior's deviations.
PeakFit fit_peaks(std::span<const Patch* const> patches, const Belief& prior, const Correction& start) {
  constexpr int kPasses = 6;
  const auto scale = prior.sigma.asDiagonal();
  Correction deviations =
      (prior.sigma.array() > 0).select((start - prior.mean).cwiseQuotient(prior.sigma), 0);
  Eigen::LLT<Curvature> solver;
  for (int pass = 0; pass < kPasses; ++pass) {
    const Correction now = prior.mean + scale * deviations;
    Correction gradient = Correction::Zero();
    Curvature curvature = Curvature::Zero();
    for (const Patch* patch : patches) patch->add_slopes(now, gradient, curvature);
    solver.compute(scale * curvature * scale + Curvature::Identity());
    deviations += solver.solve(scale * gradient - deviations);
  }
  PeakFit fit{
      {prior.mean + scale * deviations, scale * solver.solve(Curvature::Identity()).diagonal().cwiseSqrt()},
      -deviations.squaredNorm() / 2};
  for (const Patch* patch : patches) fit.log_likelihood += patch->log_likelihood(fit.mean);
  return fit;
}

}  // namespace canopy::device
