#include "correlation/shape.h"

#include <Eigen/Cholesky>
#include <algorithm>

namespace canopy::device {
namespace {

constexpr int kStepsPerTap = 128;
constexpr int kReachTaps = 8;
constexpr int kReachSteps = kReachTaps * kStepsPerTap;
// Stands for the quantisation of the taps, and keeps the interpolation from amplifying it.
constexpr double kRidge = 0.004;
// Image taps for each of a pilot's slice.
constexpr int kPilotStride = 2;
// A peak within this many image taps of the end cannot be told from one beyond it.
constexpr double kGpsMarginTaps = 1.4;
constexpr double kPilotMarginTaps = 0.8;

using Spectrum = std::vector<std::pair<double, double>>;

// The code's power spectrum on one side of the carrier, cut off by the band.
Spectrum spectrum_of(gnss::Modulation modulation, hal::Band band) {
  constexpr int kPoints = 32;
  const double step = hal::width_hz(band) / 2 / gnss::kChipRateHz / kPoints;
  Spectrum spectrum;
  for (int i = 0; i < kPoints; ++i) {
    const double half_turn = kPi * (i + 0.5) * step;  // over one chip
    const double subcarrier = modulation == gnss::Modulation::kBoc11 ? std::tan(half_turn / 2) : 1;
    spectrum.emplace_back(2 * half_turn / gnss::kChipM,
                          2 * step * square(subcarrier * std::sin(half_turn) / half_turn));
  }
  return spectrum;
}

double total_power(const Spectrum& spectrum) {
  double sum = 0;
  for (const auto& [rad_per_m, share] : spectrum) sum += share;
  return sum;
}

}  // namespace

Shape::Shape(gnss::Modulation modulation, hal::Band band)
    : modulation_(modulation),
      tap_m_(has_side_peaks() ? hal::kPilotTapChips * gnss::kChipM / kPilotStride : kTapM),
      spectrum_(spectrum_of(modulation, band)) {
  const double total = total_power(spectrum_);
  for (auto& [rad_per_m, share] : spectrum_) share /= total;
  centred_slice_ = slice_of(0);
  band_share_ = total / total_power(spectrum_of(gnss::Modulation::kBpsk, hal::Band::kNarrow));
  std::vector<double> shape(kReachSteps + hal::kPromptTap * kStepsPerTap + 1);
  for (std::size_t i = 0; i < shape.size(); ++i)
    shape[i] = square(amplitude(static_cast<double>(i) * tap_m_ / kStepsPerTap));
  image_weights_ = make_weights(shape, hal::kTaps, 1);
  slice_weights_ = has_side_peaks() ? make_weights(shape, hal::kPilotTaps, kPilotStride) : image_weights_;
  for (int k = 0; k < hal::kTaps; ++k) peak_[k] = static_cast<float>(power((k - hal::kPromptTap) * tap_m_));
  const double span_m = tap_m_ / kStepsPerTap * 8;
  sharpness_ = (power(0) - power(span_m)) / square(span_m);
}

double Shape::search_reach_m() const { return (hal::kPromptTap - (has_side_peaks() ? 0 : 1)) * tap_m_; }

double Shape::readable_reach_m() const {
  return (hal::kPromptTap - (has_side_peaks() ? kPilotMarginTaps : kGpsMarginTaps)) * tap_m_;
}

double Shape::amplitude(double advance_m) const {
  double sum = 0;
  for (const auto& [rad_per_m, share] : spectrum_) sum += share * std::cos(rad_per_m * advance_m);
  return sum;
}

Taps Shape::slice_of(double advance_m) const {
  const int stride = has_side_peaks() ? kPilotStride : 1;
  Taps taps = Taps::Zero();
  for (int k = -hal::kPromptTap / stride; k <= hal::kPromptTap / stride; ++k)
    taps[hal::kPromptTap + k] = static_cast<float>(square(amplitude(k * stride * tap_m_ - advance_m)));
  return taps;
}

double Shape::power(double advance_m) const {
  if (!has_side_peaks()) return square(amplitude(advance_m));
  return at(slice_weights_, step_of(advance_m)).dot(centred_slice_);
}

// Noise power is correlated between taps by the same shape as a signal's peak has. Interpolating with that
// shape as the kernel is therefore both the best linear estimate and the matched filter. A pilot's taps are
// too far apart to hold all of its peak, so that estimate sags between them and pulls a peak by a sixth of
// its way to the nearest. Scaling it to the same noise everywhere takes the pull away.
Shape::Table Shape::make_weights(std::span<const double> shape, int count, int stride) const {
  const int apart = stride * kStepsPerTap;
  Eigen::MatrixXd kernel(count, count);
  for (int a = 0; a < count; ++a) {
    for (int b = 0; b < count; ++b) kernel(a, b) = shape[std::abs(a - b) * apart];
  }
  kernel.diagonal().array() += kRidge;
  const auto factor = kernel.llt();
  const auto column_at = [&](int step) {
    Eigen::VectorXd column(count);
    for (int k = 0; k < count; ++k) column[k] = shape[std::abs(step - (k - count / 2) * apart)];
    return column;
  };
  Table table(2 * kReachSteps + 1, Taps::Zero());
  for (int step = -kReachSteps; step <= kReachSteps; ++step) {
    // Past the last tap the estimate is left to fade.
    const Eigen::VectorXd inside = column_at(std::clamp(step, -count / 2 * apart, count / 2 * apart));
    const double scale = has_side_peaks() ? 1 / std::sqrt(inside.dot(factor.solve(inside))) : 1;
    table[step + kReachSteps].segment(hal::kPromptTap - count / 2, count) =
        (scale * factor.solve(column_at(step))).cast<float>();
  }
  return table;
}

const Taps& Shape::at(const Table& table, long step) {
  return table[std::clamp<long>(step, -kReachSteps, kReachSteps) + kReachSteps];
}

long Shape::step_of(double advance_m) const {
  return std::lrint(std::clamp(advance_m / (tap_m_ / kStepsPerTap), -1e6, 1e6));
}

Taps Shape::slope_of(const Table& table, double advance_m) const {
  constexpr long kSpan = 4;
  const long step = step_of(advance_m);
  return (at(table, step + kSpan) - at(table, step - kSpan)) /
         static_cast<float>(2 * kSpan * tap_m_ / kStepsPerTap);
}

Taps Shape::shifted(const Taps& slice, double advance_m) const {
  const long step = step_of(advance_m);
  Taps image;
  for (int k = 0; k < hal::kTaps; ++k)
    image[k] = at(slice_weights_, step + (k - hal::kPromptTap) * kStepsPerTap).dot(slice);
  return image;
}

double Shape::find_peak_m(const Taps& image, double reach_m) const {
  constexpr long kStride = kStepsPerTap / 4;
  const long reach = step_of(reach_m) / kStride * kStride;
  const auto power_at = [&](long step) { return static_cast<double>(at(image_weights_, step).dot(image)); };
  long best = 0;
  double peak = power_at(0);
  for (long step = -reach; step <= reach; step += kStride) {
    if (const double value = power_at(step); value > peak) {
      peak = value;
      best = step;
    }
  }
  const double before = power_at(best - kStride);
  const double after = power_at(best + kStride);
  const double bend = 2 * peak - before - after;
  const double between = bend > 0 ? std::clamp((after - before) / (2 * bend), -1.0, 1.0) : 0;
  return (static_cast<double>(best) + between * kStride) * tap_m_ / kStepsPerTap;
}

const Shape& gps_shape() {
  static const Shape shape(gnss::Modulation::kBpsk, hal::Band::kNarrow);
  return shape;
}

const Shape& shape_of(gnss::System system, hal::Band band) {
  if (gnss::signal_of(system).modulation == gnss::Modulation::kBpsk) return gps_shape();
  if (band == hal::Band::kWide) {
    static const Shape wide(gnss::Modulation::kBoc11, hal::Band::kWide);
    return wide;
  }
  static const Shape narrow(gnss::Modulation::kBoc11, hal::Band::kNarrow);
  return narrow;
}

}  // namespace canopy::device
