#include "relative_nav/layout/sky_drifts.h"

#include "base/statistics.h"

namespace canopy::relative_nav {
namespace {

// A grid's velocity is its sender's of a second before, so a walker who turns back differs by up to this.
constexpr double kLeastRideMS = 3;
// A ride that has been noticed counts until it is slower than this.
constexpr double kEndedRideMS = 2;
// Ranges from a time when the drift differed by more than this miss a constant drift by more than their
// noise.
constexpr double kMostChangeMS = 3.5;
// A drift stands in for so long while its device has no sky place. No ranges are kept for longer than the
// next.
constexpr LocalNs kMostAgeNs = 2500 * kNsPerMs;
constexpr LocalNs kKeptNs = 12 * kNsPerSecond;
// With less of a vector's squared length left in the frame, the frame's rotation is unknown.
constexpr double kLeastKnownShare = 0.9;

// Each device's velocity that its sensors do not explain, in the frame and against the layout's own rest.
BySlot<std::optional<Vec2>> unsensed_m_s(const SkyPlaces& sky, const Survey& survey, const Mat2& to_frame,
                                         LocalNs instant, const Layout& layout) {
  BySlot<std::optional<Vec2>> velocities_m_s;
  if (to_frame.squaredNorm() < 2 * kLeastKnownShare) return velocities_m_s;
  std::array<std::vector<double>, 2> rest_m_s;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& seen = sky[slot];
    if (!seen || seen->has_lost_signal || !layout.places[slot].placed) continue;
    const Node& node = survey.node(slot);
    const Vec2 walked_m = node.walked_m(instant) - node.walked_m(instant - kNsPerSecond);
    const Vec2& velocity_m_s = velocities_m_s[slot].emplace(to_frame * (seen->velocity_m_s - walked_m));
    for (const int axis : {0, 1})
      rest_m_s[axis].push_back(velocity_m_s[axis] - layout.places[slot].drift_m_s[axis]);
  }
  const Vec2 shared_m_s(median(rest_m_s[0]), median(rest_m_s[1]));
  for (std::optional<Vec2>& velocity_m_s : velocities_m_s) {
    if (velocity_m_s) *velocity_m_s -= shared_m_s;
  }
  return velocities_m_s;
}

}  // namespace

void SkyDrifts::guide(const SkyPlaces& sky, const Survey& survey, const Mat2& to_frame, LocalNs instant,
                      Layout& layout) {
  const BySlot<std::optional<Vec2>> seen_m_s = unsensed_m_s(sky, survey, to_frame, instant, layout);
  for (int slot = 0; slot < kSlots; ++slot) {
    std::vector<Sample>& samples = samples_[slot];
    std::erase_if(samples, [&](const Sample& sample) {
      return !layout.places[slot].placed || sample.at >= instant || sample.at < instant - kKeptNs;
    });
    const bool was_riding = !samples.empty() && !samples.back().drift_m_s.isZero();
    if (const std::optional<Vec2>& drift_m_s = seen_m_s[slot]) {
      const bool is_riding = drift_m_s->norm() > (was_riding ? kEndedRideMS : kLeastRideMS);
      samples.push_back({instant, is_riding ? *drift_m_s : Vec2::Zero()});
    }
    layout.sky_drifts_m_s[slot].reset();
    if (!samples.empty() && !samples.back().drift_m_s.isZero() && samples.back().at > instant - kMostAgeNs)
      layout.sky_drifts_m_s[slot] = samples.back().drift_m_s;
  }
  layout.start_from_sky_drifts();
}

LocalNs SkyDrifts::steady_since(int slot) const {
  LocalNs since = kLongAgo;
  for (const Sample& sample : samples_[slot]) {
    if ((sample.drift_m_s - samples_[slot].back().drift_m_s).norm() > kMostChangeMS) since = sample.at;
  }
  return since;
}

}  // namespace canopy::relative_nav
