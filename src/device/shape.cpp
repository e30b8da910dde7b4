#include "device/shape.h"

#include <Eigen/Cholesky>
#include <algorithm>

namespace canopy::device {
namespace {

constexpr int kStepsPerTap = 128;
constexpr int kReachTaps = 8;
constexpr int kReachSteps = kReachTaps * kStepsPerTap;
constexpr double kStepM = kTapM / kStepsPerTap;
// Stands for the quantisation of the taps, and keeps the interpolation from amplifying it.
constexpr double kRidge = 0.004;

// Noise power is correlated between taps by the same shape as a signal's peak has. Interpolating with that
// shape as the kernel is therefore both the best linear estimate and the matched filter.
std::vector<Taps> make_weights() {
  std::vector<double> shape(kReachSteps + hal::kPromptTap * kStepsPerTap + 1);
  for (std::size_t i = 0; i < shape.size(); ++i) shape[i] = power_shape(static_cast<double>(i) * kStepM);
  Eigen::Matrix<double, hal::kTaps, hal::kTaps> kernel;
  for (int a = 0; a < hal::kTaps; ++a) {
    for (int b = 0; b < hal::kTaps; ++b) kernel(a, b) = shape[std::abs(a - b) * kStepsPerTap];
  }
  kernel.diagonal().array() += kRidge;
  const auto factor = kernel.llt();
  std::vector<Taps> weights;
  for (int step = -kReachSteps; step <= kReachSteps; ++step) {
    Eigen::Matrix<double, hal::kTaps, 1> column;
    for (int k = 0; k < hal::kTaps; ++k)
      column[k] = shape[std::abs(step - (k - hal::kPromptTap) * kStepsPerTap)];
    weights.emplace_back(factor.solve(column).cast<float>());
  }
  return weights;
}

const Taps& weights_at(long step) {
  static const std::vector<Taps> weights = make_weights();
  return weights[std::clamp<long>(step, -kReachSteps, kReachSteps) + kReachSteps];
}

long step_of(double advance_m) { return std::lrint(std::clamp(advance_m / kStepM, -1e6, 1e6)); }

}  // namespace

// The code's spectrum, cut off at the sample rate, turned back into a correlation.
double amplitude_shape(double advance_m) {
  constexpr int kPoints = 32;
  double sum = 0;
  double norm = 0;
  for (int i = 0; i < kPoints; ++i) {
    const double cycles_per_chip = (i + 0.5) / kPoints * hal::kSampleRateHz / 2 / gnss::kChipRateHz;
    const double density = square(std::sin(kPi * cycles_per_chip) / (kPi * cycles_per_chip));
    sum += density * std::cos(2 * kPi * cycles_per_chip * advance_m / gnss::kChipM);
    norm += density;
  }
  return sum / norm;
}

double power_shape(double advance_m) { return square(amplitude_shape(advance_m)); }

double sharpness() {
  static const double value = 1 - power_shape(1);
  return value;
}

const Taps& value_weights(double advance_m) { return weights_at(step_of(advance_m)); }

Taps slope_weights(double advance_m) {
  constexpr long kSpan = 4;
  const long step = step_of(advance_m);
  return (weights_at(step + kSpan) - weights_at(step - kSpan)) / static_cast<float>(2 * kSpan * kStepM);
}

Taps shifted(const Taps& taps, double advance_m) {
  const long step = step_of(advance_m);
  Taps result;
  for (int k = 0; k < hal::kTaps; ++k) {
    result[k] = weights_at(step + (k - hal::kPromptTap) * kStepsPerTap).dot(taps);
  }
  return result;
}

double find_peak_m(const Taps& taps, double reach_m) {
  constexpr long kStride = kStepsPerTap / 4;
  const long reach = step_of(reach_m) / kStride * kStride;
  const auto power = [&](long step) { return static_cast<double>(weights_at(step).dot(taps)); };
  long best = 0;
  double peak = power(0);
  for (long step = -reach; step <= reach; step += kStride) {
    if (const double value = power(step); value > peak) {
      peak = value;
      best = step;
    }
  }
  const double before = power(best - kStride);
  const double after = power(best + kStride);
  const double bend = 2 * peak - before - after;
  const double between = bend > 0 ? std::clamp((after - before) / (2 * bend), -1.0, 1.0) : 0;
  return (static_cast<double>(best) + between * kStride) * kStepM;
}

}  // namespace canopy::device
