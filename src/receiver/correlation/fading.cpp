#include "correlation/fading.h"

namespace canopy::device {
namespace {

// Dropouts and shadowing spread this much of any carrier over all frequencies.
constexpr float kWhiteShare = 0.03F;

// A line and a broad base, each with the deviation of its frequency.
Row spread(float line_hz, float base_hz, float base_share) {
  const Row half_rad2 =
      (Row::LinSpaced(0, kLags - 1) * static_cast<float>(2 * kPi * gnss::kBitS)).square() / 2;
  const auto gauss = [&](float hz) -> Row { return (-hz * hz * half_rad2).max(-30.0F).exp(); };
  Row correlation = (1 - kWhiteShare) * ((1 - base_share) * gauss(line_hz) + base_share * gauss(base_hz));
  correlation[0] = 1;
  return correlation;
}

}  // namespace

const Row& correlation_of(Fading fading) {
  static const std::array<Row, kFadings> all = {
      // A TCXO's flicker leaves about a tenth of the power outside any path of one frequency and one ramp.
      spread(0.15F, 2, 0.12F),
      // A walker's direct path is off by the error of dead reckoning, and its echoes by up to twice its
      // speed.
      spread(1, 5.5F, 1.0F / 3), spread(4, 4, 0)};
  return all[fading];
}

// Levinson's recursion gives the determinant and the predictor, and Musicus's formula gives the sums of the
// inverse's diagonals from that predictor.
Filter::Filter(Fading fading, float level, int blocks) {
  const int n = std::clamp(blocks, 1, kLags);
  Row covariance = level * correlation_of(fading);
  covariance[0] += 1;
  Row predictor = Row::Zero();
  predictor[0] = 1;
  float error = covariance[0];
  double volume = error;
  for (int order = 1; order < n; ++order) {
    Row mirrored;
    mirrored.head(order) = predictor.head(order).reverse();
    const float reflection = -(mirrored.head(order) * covariance.segment(1, order)).sum() / error;
    predictor.segment(1, order) += reflection * mirrored.head(order);
    error *= 1 - reflection * reflection;
    volume *= error;
  }
  log_volume = static_cast<float>(std::log(volume) / n);
  const Row rising = 2 * Row::LinSpaced(0, kLags - 1) * predictor;
  for (int lag = 0; lag < n; ++lag) {
    const int count = n - lag;
    const auto weights = rising.head(count) / static_cast<float>(count) - predictor.head(count);
    lags[lag] = (weights * predictor.segment(lag, count)).sum() / error;
  }
  lags[0] += 1;
}

}  // namespace canopy::device
