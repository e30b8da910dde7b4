#include "relative_nav/measurements/calm.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/work.h"

namespace canopy::relative_nav {
namespace {

using Sample = hal::AccelerationSample;

// The least full scale that a sensor may have is 2 g. A reading near it may stand for any acceleration.
constexpr double kSaturatedMS2 = 19;
constexpr LocalNs kStepNs = 90 * kNsPerMs;

// From its lowest bit, the byte has 3 bits for the reading, 3 for the span's start and 2 for its end. Both
// times count back from the report's.
constexpr int kCodes = 8;
constexpr double kFeltStepMS2 = Calm::kMostFeltMS2 / kCodes;
constexpr LocalNs kShortestNs = 1500 * kNsPerMs;
constexpr LocalNs kSpanStepNs = (Calm::kLongestNs - kShortestNs) / (kCodes - 1);
constexpr std::array kLagsNs{50 * kNsPerMs, 110 * kNsPerMs, 250 * kNsPerMs, 500 * kNsPerMs};

}  // namespace

std::optional<std::uint8_t> pack_calm(const Calm& calm, LocalNs at) {
  const auto* lag = std::ranges::lower_bound(kLagsNs, at - calm.until);
  if (lag == kLagsNs.end() || at - calm.from < kShortestNs || !(calm.felt_m_s2 <= Calm::kMostFeltMS2))
    return std::nullopt;
  const LocalNs span = std::min<LocalNs>((at - calm.from - kShortestNs) / kSpanStepNs, kCodes - 1);
  const int felt = std::max(static_cast<int>(std::ceil(calm.felt_m_s2 / kFeltStepMS2)) - 1, 0);
  return static_cast<std::uint8_t>(((lag - kLagsNs.begin()) * kCodes + span) * kCodes + felt);
}

Calm unpack_calm(std::uint8_t code, LocalNs at) {
  return {at - kShortestNs - code / kCodes % kCodes * kSpanStepNs, at - kLagsNs[code / (kCodes * kCodes)],
          (code % kCodes + 1) * kFeltStepMS2};
}

// A lost or saturated reading, or a step of the oscillator, may hide any change of velocity.
void CalmWatch::add(const Sample& sample) {
  const Vec2 reading_m_s2(sample.east_m_s2, sample.north_m_s2);
  if (!(reading_m_s2.norm() < kSaturatedMS2) || sample.span < Sample::kShortestSpanNs ||
      sample.span > Sample::kLongestSpanNs) {
    steps_.clear();
    return;
  }
  const LocalNs from = sample.at - sample.span;
  if (!steps_.empty() && std::abs(from - steps_.back().until) > hal::kReadingErrorNs) steps_.clear();
  if (steps_.empty() || steps_.back().until - steps_.back().from >= kStepNs) {
    const Vec2 start_m_s = steps_.empty() ? Vec2::Zero() : steps_.back().end_m_s;
    steps_.push_back({from, from, start_m_s, start_m_s});
  }
  steps_.back().until = sample.at;
  steps_.back().end_m_s += reading_m_s2 * seconds(sample.span);
  while (steps_.front().until < sample.at - Calm::kLongestNs) steps_.pop_front();
}

std::optional<Calm> CalmWatch::calm(const DeadReckoning& track) const {
  work::count_us(0.004, square(steps_.size()));
  std::optional<Calm> calm;
  std::vector<std::pair<LocalNs, Vec2>> later;
  later.reserve(steps_.size());
  double felt_m_s2 = 0;
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    const LocalNs middle = step->from + (step->until - step->from) / 2;
    const Vec2 ride_m_s =
        (step->start_m_s + step->end_m_s) / 2 - track.velocity_m_s(middle, seconds(step->until - step->from));
    for (const auto& [at, later_m_s] : later)
      felt_m_s2 =
          std::max(felt_m_s2, ((later_m_s - ride_m_s).norm() - Calm::kSlackMS) / seconds(at - middle));
    if (felt_m_s2 > Calm::kMostFeltMS2) break;
    later.emplace_back(middle, ride_m_s);
    calm = {step->from, steps_.back().until, felt_m_s2};
  }
  return calm;
}

}  // namespace canopy::relative_nav
