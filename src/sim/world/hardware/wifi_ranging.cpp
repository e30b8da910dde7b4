#include "world/hardware/wifi_ranging.h"

#include <algorithm>

#include "world/hardware/wifi_fit.h"
#include "world/world.h"

namespace canopy::world {
namespace {

// The fitted data hold no failed exchanges, and few short ranges. These shares were published with 499,317
// ranges on one floor (doi:10.5281/zenodo.11558192), by bands of distance. Each stands at its band's middle,
// and those of answers are set so that the bands from 10 to 40 m have the published means of 94, 54 and 13%.
constexpr double kShareBandM = 10;
constexpr std::array kAnsweredShares{1.0, 1.0, 0.54, 0.083, 0.0};
constexpr std::array kShortShares{0.0, 0.0005, 0.005, 0.014};
// Such a range is short by at least the first, and reads no less than the second.
constexpr double kLeastShortM = 12;
constexpr double kLowestReadingM = -21.7;
// Neither set shows how long a loss or a short range lasts. Losses are taken to be mostly a matter of place,
// with this share of fading that changes between exchanges. Half of the short ranges are taken to last.
constexpr double kFadingShare = 0.2;
constexpr double kFadingS = 0.1;
constexpr int kWaves = 3;

// Between `value_at` two whole indices, of which there are `count`. Beyond them it keeps the end's value.
template <typename ValueAt>
double interpolate(std::size_t count, double index, const ValueAt& value_at) {
  index = std::clamp(index, 0.0, static_cast<double>(count - 1));
  const std::size_t below = std::min(static_cast<std::size_t>(index), count - 2);
  return std::lerp(value_at(below), value_at(below + 1), index - static_cast<double>(below));
}

double share_at(std::span<const double> shares, double distance_m) {
  return interpolate(shares.size(), distance_m / kShareBandM - 0.5,
                     [&](std::size_t band) { return shares[band]; });
}

double quantile_of(double sigmas) { return std::erfc(-sigmas / std::numbers::sqrt2) / 2; }

}  // namespace

WifiPath::WifiPath(const World& world, DeviceId a, DeviceId b, double time_s)
    : pair_(world.key("wifi").with(std::min(a, b)).with(std::max(a, b))), time_s_(time_s) {
  const auto ecef = [&](DeviceId id) {
    const Anchor* anchor = world.anchors().find(id);
    return anchor != nullptr ? true_ecef(world, *anchor, time_s) : world.device(id).ecef(time_s);
  };
  // A vehicle takes its walls along, so a ride alone changes nothing between two riders.
  const auto walked_m = [&](DeviceId id) {
    return world.has_device(id) ? Vec2(world.device(id).walk(time_s).position.head<2>()) : Vec2::Zero();
  };
  distance_m_ = (ecef(a) - ecef(b)).norm();
  places_m_ << walked_m(std::min(a, b)), walked_m(std::max(a, b));
}

double WifiPath::field(std::string_view label) const {
  double sum = 0;
  for (int wave = 0; wave < kWaves; ++wave) {
    const Key key = pair_.with(label).with(wave);
    double along_m = 0;
    for (int axis = 0; axis < 4; ++axis) along_m += key.with("way").with(axis).normal() * places_m_[axis];
    sum += wander(key, along_m, wifi_fit::kPeriodM);
  }
  return sum / std::sqrt(kWaves);
}

bool WifiPath::is_open() const {
  const double share = share_at(kAnsweredShares, distance_m_);
  return share > 0 &&
         quantile_of(std::sqrt(1 - kFadingShare) * field("loss") +
                     std::sqrt(kFadingShare) * wander(pair_.with("fading"), time_s_, kFadingS)) <= share;
}

double WifiPath::error_m(Key exchange) const {
  const double half_share = share_at(kShortShares, distance_m_) / 2;
  const auto short_m = [&](Key key) {
    return -key.with("short by").uniform({kLeastShortM, distance_m_ - kLowestReadingM});
  };
  if (exchange.chance(half_share)) return short_m(exchange);
  if (quantile_of(field("short")) < half_share) return short_m(pair_);
  const double step = (field("excess") - wifi_fit::kFirstSigmas) / wifi_fit::kStepSigmas;
  return interpolate(wifi_fit::kErrorsM.size(), distance_m_ / wifi_fit::kBandM - 0.5, [&](std::size_t band) {
    const auto& errors_m = wifi_fit::kErrorsM[band];
    return interpolate(errors_m.size(), step, [&](std::size_t quantile) { return errors_m[quantile]; });
  });
}

}  // namespace canopy::world
