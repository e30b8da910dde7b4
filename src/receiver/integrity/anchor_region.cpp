#include "integrity/anchor_region.h"

#include <algorithm>
#include <numeric>
#include <queue>

#include "gnss/geodesy.h"

namespace canopy::integrity {
namespace {

// The envelope's limit on the noise of one exchange.
constexpr double kSigmaM = 2;
constexpr double kSigmaPerM = 0.01;
// The search for the farthest point ends at squares whose half side is this share of its distance, or this
// long.
constexpr double kToleranceShare = 0.002;
constexpr double kToleranceM = 0.1;

// The chance that the squares of the positive ones among `count` normal errors add up to more than `sum`. Any
// number of them is positive by a binomial draw, and their sum is then a chi-square.
double chance_above(std::size_t count, double sum) {
  std::array<double, 2> tails{0, std::erfc(std::sqrt(sum / 2))};  // of the last even and odd degree
  double weight = std::pow(0.5, count);
  double chance = 0;
  for (std::size_t positive = 1; positive <= count; ++positive) {
    const double half = static_cast<double>(positive) / 2;
    if (positive > 1)
      tails[positive % 2] += std::pow(sum / 2, half - 1) * std::exp(-sum / 2) / std::tgamma(half);
    weight *= static_cast<double>(count - positive + 1) / static_cast<double>(positive);
    chance += weight * tails[positive % 2];
  }
  return chance;
}

double most_misfit(std::size_t sound_discs) {
  static const auto table = [] {
    constexpr double kStep = 0.125;
    std::array<double, AnchorRegion::kMostDiscs + 1> sums{kUnbounded};
    double sum = kStep;
    for (std::size_t count = 1; count < sums.size(); ++count) {
      while (chance_above(count, sum) > kAnchorRisk) sum += kStep;
      sums[count] = sum;
    }
    return sums;
  }();
  return table.at(sound_discs);
}

}  // namespace

AnchorRegion::AnchorRegion(const Vec3& origin_ecef, std::span<const AnchorDisc> discs) {
  const Mat3 to_enu = gnss::enu_from_ecef(gnss::to_geodetic(origin_ecef));
  for (const AnchorDisc& disc : discs.first(std::min(discs.size(), kMostDiscs))) {
    if (discs_.empty() || discs_.back().list != disc.list) list_ends_.emplace_back();
    discs_.push_back({disc, to_enu * (disc.ecef - origin_ecef)});
    // A damaged record of an audit may hold any counts.
    discs_.back().wrong = std::clamp(disc.wrong, 0, static_cast<int>(kMostDiscs));
    discs_.back().exchanges = std::max(disc.exchanges, 0);
    list_ends_.back() = discs_.size();
  }
  count_freedom();
}

void AnchorRegion::set_exchanges(std::size_t disc, int exchanges) {
  discs_.at(disc).exchanges = exchanges;
  count_freedom();
}

void AnchorRegion::count_freedom() {
  std::size_t sound = 0;
  for (std::size_t index = 0; const std::size_t end : list_ends_) {
    int spare = -discs_[index].wrong;
    for (; index < end; ++index) spare += discs_[index].exchanges > 0 ? 1 : 0;
    sound += static_cast<std::size_t>(std::max(spare, 0));
  }
  most_misfit_ = most_misfit(sound);
}

// No point within `within_m` of the centre has less, because each term grows with the distance to its anchor.
// A difference in height only adds to that distance.
double AnchorRegion::least_misfit(const Vec2& centre_m, double within_m) const {
  std::array<double, kMostDiscs> terms{};
  for (std::size_t index = 0; const Disc& disc : discs_) {
    const double distance_m = std::max((disc.centre_m.head<2>() - centre_m).norm() - within_m, 0.0);
    terms[index++] = disc.exchanges *
                     square(std::max(distance_m - disc.range_m, 0.0) / (kSigmaM + kSigmaPerM * distance_m));
  }
  for (std::size_t first = 0; const std::size_t end : list_ends_) {
    for (int left = discs_[first].wrong; left > 0; --left)
      *std::max_element(terms.begin() + first, terms.begin() + end) = 0;
    first = end;
  }
  return std::accumulate(terms.begin(), terms.begin() + discs_.size(), 0.0) / most_misfit_;
}

// The device is within a ball about each anchor whose term counts, and one of any `wrong` + 1 does.
template <typename Distance>
double AnchorRegion::ball_limit_m(const Distance& to_centre_m) const {
  double limit_m = kUnbounded;
  for (std::size_t index = 0; const std::size_t end : list_ends_) {
    const int wrong = discs_[index].wrong;
    std::vector<double> limits_m;
    for (; index < end; ++index) {
      const Disc& disc = discs_[index];
      if (disc.exchanges == 0) continue;
      const double sigmas = std::sqrt(most_misfit_ / disc.exchanges);
      limits_m.push_back(to_centre_m(disc.centre_m) +
                         std::max(disc.range_m + sigmas * kSigmaM, 0.0) / (1 - sigmas * kSigmaPerM));
    }
    std::ranges::sort(limits_m);
    if (std::ssize(limits_m) > wrong) limit_m = std::min(limit_m, limits_m[wrong]);
  }
  return limit_m;
}

double AnchorRegion::vertical_m() const {
  return ball_limit_m([](const Vec3& centre_m) { return std::abs(centre_m.z()); });
}

// Branch and bound. The queue's squares cover the region, so the best that any of them could hold is a true
// limit. That square is quartered until it is small.
std::optional<double> AnchorRegion::extreme_m(double sign) const {
  struct Square {
    double best_m;  // of `sign` times the distance from the origin
    Vec2 centre_m;
    double half_m;
    bool operator<(const Square& other) const { return best_m < other.best_m; }
  };
  std::priority_queue<Square> squares;
  const auto consider = [&](const Vec2& centre_m, double half_m) {
    const double corner_m = std::numbers::sqrt2 * half_m;
    if (least_misfit(centre_m, corner_m) <= 1)
      squares.push({sign * centre_m.norm() + corner_m, centre_m, half_m});
  };
  consider(Vec2::Zero(), ball_limit_m([](const Vec3& centre_m) { return centre_m.head<2>().norm(); }));
  while (!squares.empty()) {
    const auto [best_m, centre_m, half_m] = squares.top();
    squares.pop();
    if (!(half_m > std::max(kToleranceShare * std::abs(best_m), kToleranceM)))
      return std::max(sign * best_m, 0.0);
    for (const double east : {-0.5, 0.5}) {
      for (const double north : {-0.5, 0.5}) consider(centre_m + half_m * Vec2(east, north), half_m / 2);
    }
  }
  return std::nullopt;
}

}  // namespace canopy::integrity
