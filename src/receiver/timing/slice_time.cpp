#include "timing/slice_time.h"

namespace canopy::device {
namespace {

// Noise passes this many deviations with a chance of 1e-9.
constexpr double kSureSigmas = 6;
// Echoes and the error of the place move a peak by less, and so do the steps between the trials.
constexpr double kMostBiasM = 75;
constexpr int kMostSteps = 40;
constexpr double kStepS = 0.05;
constexpr int kFastestMS = 900;
constexpr int kStepMS = 20;
// A satellite's rate changes by under 10 m/s in this time.
constexpr Epoch kSumEpochs = 60;

// Of the middle tap less the one so many away, in one look of noise.
double variance_of_lead(int taps) {
  static const Taps variances = 2 * (Taps::Ones() - gps_shape().peak());
  return variances[hal::kPromptTap + taps];
}

}  // namespace

void SliceTime::observe(const Grid& own, const Sky& sky) {
  if (sums_.empty() || own.reference.epoch - from_ >= kSumEpochs) {
    sums_.clear();
    from_ = own.reference.epoch;
  }
  for (const Slice& slice : own.slices) {
    const auto satellite = std::ranges::find(sky, slice.id, &Satellite::id);
    if (slice.id.system != gnss::System::kGps || satellite == sky.end()) continue;
    Sum& sum = sums_[slice.id.prn];
    // Beside a peak, integrated blocks are little quieter than plain ones.
    const float looks = std::min(slice.looks, static_cast<float>(own.looks));
    sum.taps += looks * slice.taps;
    sum.looks += looks;
    sum.rate_m_s = satellite->rate_m_s;
  }
  // An error that is larger parts the satellites further, so it is ruled out too.
  const auto least_ruled_out_s = [&](double sign) {
    double error_s = INFINITY;
    for (int steps = kMostSteps; rules_out(sign * steps * kStepS); --steps) error_s = steps * kStepS;
    return error_s;
  };
  const TimeRange shown{-least_ruled_out_s(-1), least_ruled_out_s(1)};
  if (!limit_ && !std::isfinite(shown.limit_s())) return;
  if (!limit_) limit_ = {shown, from_};
  limit_->range = {std::max(limit_->range.least_s, shown.least_s),
                   std::min(limit_->range.most_s, shown.most_s)};
}

void SliceTime::shift(double seconds) {
  sums_.clear();
  if (!limit_) return;
  limit_ = {limit_->range.shifted(seconds), renamed(limit_->from, seconds)};
}

// The error need not be of whole milliseconds, so satellites of any rate may be those that it leaves in
// place.
bool SliceTime::rules_out(double error_s) const {
  for (int still_m_s = -kFastestMS; still_m_s <= kFastestMS; still_m_s += kStepMS) {
    if (!rules_out(error_s, still_m_s)) return false;
  }
  return true;
}

// A peak that had moved over half way to another tap would give that tap more power than the middle one,
// however strong or faint it is.
bool SliceTime::rules_out(double error_s, double still_m_s) const {
  double lead = 0;
  double variance = 0;
  for (const auto& [prn, sum] : sums_) {
    const double moved_m = (still_m_s - sum.rate_m_s) * error_s;
    const int taps =
        std::min<int>(static_cast<int>(2 * (std::abs(moved_m) - kMostBiasM) / kTapM), hal::kPromptTap);
    if (taps <= 0) continue;
    lead += sum.taps[hal::kPromptTap] - sum.taps[hal::kPromptTap + (moved_m > 0 ? taps : -taps)];
    variance += variance_of_lead(taps) * sum.looks;
  }
  return lead > kSureSigmas * std::sqrt(variance);
}

}  // namespace canopy::device
