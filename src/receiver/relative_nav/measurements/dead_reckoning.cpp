#include "relative_nav/measurements/dead_reckoning.h"

#include <algorithm>

namespace canopy::relative_nav {
namespace {

// Longer than a ranging can wait for its report.
constexpr LocalNs kKeptNs = 13 * kNsPerSecond;
constexpr std::size_t kMostSamples = 160;
constexpr double kMostExtrapolationS = 3;

}  // namespace

void DeadReckoning::add(LocalNs at, const Vec2& velocity_m_s, double span_s) {
  if (!velocity_m_s.allFinite()) return;
  // The oscillator has stepped back, or there is nothing recent to join this sample to.
  if (!samples_.empty() && std::abs(at - samples_.back().at) > kKeptNs) samples_.clear();
  if (samples_.empty()) {
    samples_.push_back({at, Vec2::Zero(), velocity_m_s});
    return;
  }
  const Sample last = samples_.back();
  if (at <= last.at) return;
  const double gap_s = seconds(at - last.at);
  const double lost_s = std::max(0.0, gap_s - span_s);
  const Vec2 step_m = velocity_m_s * gap_s + (last.velocity_m_s - velocity_m_s) * lost_s / 2;
  samples_.push_back({at, last.position_m + step_m, step_m / gap_s});
  if (samples_.size() > kMostSamples || at - samples_.front().at > kKeptNs) samples_.erase(samples_.begin());
}

Vec2 DeadReckoning::position_m(LocalNs at) const {
  if (samples_.empty()) return Vec2::Zero();
  const Sample& next = *std::ranges::lower_bound(samples_.begin(), samples_.end() - 1, at, {}, &Sample::at);
  return next.position_m + next.velocity_m_s * std::min(seconds(at - next.at), kMostExtrapolationS);
}

Vec2 DeadReckoning::velocity_m_s(LocalNs at, double span_s) const {
  const auto half = static_cast<LocalNs>(span_s * 0.5e9);
  return (position_m(at + half) - position_m(at - half)) / span_s;
}

}  // namespace canopy::relative_nav
