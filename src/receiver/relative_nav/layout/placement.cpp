#include "relative_nav/layout/placement.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>
#include <algorithm>
#include <numeric>

#include "relative_nav/layout/fault_tests.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// A device with ranges to fewer others than this may well have another place that fits.
constexpr int kLeastTies = 5;
// A nearer one lies in the same valley of the loss, where the linear analysis holds.
constexpr double kOtherMinimumM = 2 * kSamePlaceM;
// Two circles meet twice, and this many starts around one of them reach both points.
constexpr int kStarts = 5;
// A descent converges in about half as many. Its slack shrinks threefold a step, from this at least.
constexpr int kSteps = 8;
constexpr double kSlackM = 10;
constexpr double kSettledM = 0.3;
constexpr double kDamping = 0.01;  // Levenberg's, as a share of the trace
// With this many neighbours, spread kSigmas deviations off their line, a mirror image cannot fit.
constexpr int kSafeDegree = 8;
// Noise alone spreads a line of neighbours by up to this many deviations.
constexpr double kLineSigmas = 2.5;

struct Minimum {
  Place place;
  double ranges_loss;
  double sky_loss;

  double loss() const {
    return ranges_loss + sky_loss + kFaultLoss * ((place.biased ? 1 : 0) + (place.drifting ? 1 : 0));
  }
};

// The peers at the other ends of a device's ranges.
struct Surroundings {
  Vec2 middle_m = Vec2::Zero();  // from the device
  Mat2 scatter_m2 = Mat2::Zero();
  double variance_m2 = 0;  // of a range
};

Surroundings surroundings_of(int slot, const RangeGraph& graph, const Layout& layout) {
  Surroundings around;
  const auto count =
      std::ranges::count_if(graph.at(slot), [&](int i) { return layout.holds(graph.ranges()[i]); });
  const double share = 1.0 / static_cast<double>(std::max<std::ptrdiff_t>(count, 1));
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.holds(range)) continue;
    const Vec2 offset_m = layout.places[range.other(slot)].position_m - layout.places[slot].position_m;
    around.middle_m += share * offset_m;
    around.scatter_m2 += share * offset_m * offset_m.transpose();
    around.variance_m2 += share * (range.noise_m2 + layout.spread_m2);
  }
  around.scatter_m2 -= around.middle_m * around.middle_m.transpose();
  return around;
}

Vec2 median_of_peers_m(int slot, const RangeGraph& graph, const Layout& layout) {
  MatchGroup peers;
  for (const int i : graph.at(slot)) {
    const Place& peer = layout.places[graph.ranges()[i].other(slot)];
    if (peer.placed) peers.push_back({Vec2::Zero(), peer.position_m, 0});
  }
  return median_shift_m(peers, Mat2::Zero());
}

// Searches the minima of one device's ranges, with the others held still.
class Search {
 public:
  Search(int slot, const RangeGraph& graph, Layout& layout, const std::optional<SkyPlace>& sky)
      : slot_(slot), graph_(graph), layout_(layout), place_(layout.places[slot]), sky_(sky) {}

  void keep_present() {
    minima_.push_back({place_, ranges_loss(), sky_ ? match_loss(sky_->chi2(place_.position_m)) : 0});
  }

  // With slack, the first steps are nearly least squares, which reach further.
  void descend(const Place& start, double slack_m) {
    place_ = start;
    for (int count = 0; count < kSteps; ++count, slack_m /= 3) {
      if (step(slack_m) < kSettledM && slack_m < 1) break;
    }
    keep_present();
  }

  // The first is kept unless another is clearly better, so that a device does not hop between equals.
  Minima choose() {
    const Minimum* best = &*std::ranges::min_element(minima_, {}, &Minimum::loss);
    if (minima_[0].loss() < best->loss() + kClearLoss) best = minima_.data();
    place_ = best->place;
    Minima others;
    for (const Minimum& minimum : minima_) {
      const double apart_m = (minimum.place.position_m - place_.position_m).norm();
      if (apart_m < kOtherMinimumM) continue;
      const double ranges_loss = (minimum.ranges_loss - best->ranges_loss) / kRangeOverbound;
      const bool biased = minimum.place.biased && !place_.biased;
      (biased ? others.biased_by_ranges : others.by_ranges).include(apart_m, ranges_loss);
      (biased ? others.biased_with_sky : others.with_sky)
          .include(apart_m, ranges_loss + minimum.sky_loss - best->sky_loss);
    }
    return others;
  }

 private:
  // Without the ranges that fit worst, whose other ends may be wrong together and confirm each other.
  double ranges_loss() const {
    std::vector<double> losses;
    losses.reserve(graph_.at(slot_).size());
    for (const int i : graph_.at(slot_)) {
      const Range& range = graph_.ranges()[i];
      // A range that a bias has put out of use must not count as a good fit.
      losses.push_back(layout_.holds(range) ? layout_.misfit(range).loss() : kBlockedPairLoss);
    }
    const auto kept =
        losses.end() - (graph_.degree(slot_) > kPeersPerWrong ? std::ssize(losses) / kPeersPerWrong : 0);
    std::nth_element(losses.begin(), kept, losses.end());
    return std::reduce(losses.begin(), kept);
  }

  double step(double slack_m) {
    Mat3 normal = Mat3::Zero();
    Vec3 right = Vec3::Zero();
    for (const int i : graph_.at(slot_)) {
      const Range& range = graph_.ranges()[i];
      if (!layout_.holds(range)) continue;
      RangeResidual misfit = layout_.misfit(range);
      misfit.variance_m2 += square(slack_m);
      Vec3 gradient(0, 0, place_.biased ? 1 : 0);
      gradient.head<2>() = slot_ == range.to ? misfit.gradient : Vec2(-misfit.gradient);
      const Vec3 weighted = misfit.weight() * gradient;
      normal += weighted * gradient.transpose();
      right += weighted * misfit.residual_m;
    }
    const Vec3 move_m = (normal + (kDamping * normal.trace() + 1e-9) * Mat3::Identity()).inverse() * right;
    place_.position_m += move_m.head<2>();
    place_.bias_m = std::max(0.0, place_.bias_m + move_m.z());
    return move_m.norm();
  }

  int slot_;
  const RangeGraph& graph_;
  Layout& layout_;
  Place& place_;
  std::optional<SkyPlace> sky_;
  std::vector<Minimum> minima_;
};

}  // namespace

Minima locate(int slot, const RangeGraph& graph, Layout& layout, const std::optional<SkyPlace>& sky) {
  const Range* nearest = nullptr;
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    if (!layout.places[range.other(slot)].placed) continue;
    if (nearest == nullptr || range.range_m < nearest->range_m) nearest = &range;
  }
  if (nearest == nullptr) return {};

  Search search(slot, graph, layout, sky);
  Place& place = layout.places[slot];
  if (place.placed) search.keep_present();
  const Vec2 centre_m = layout.places[nearest->other(slot)].position_m;
  const double radius_m = nearest->flat_m();
  for (int start = 0; start < kStarts; ++start) {
    const double angle = 2 * kPi * start / kStarts + slot;
    search.descend(
        {.placed = true, .position_m = centre_m + radius_m * Vec2(std::cos(angle), std::sin(angle))},
        kSlackM + radius_m / 2);
  }
  if (graph.degree(slot) > kPeersPerWrong) {
    // It may be among its peers, with ranges that are all too long.
    place = {.placed = true, .biased = true, .position_m = median_of_peers_m(slot, graph, layout)};
    place.bias_m = std::max(0.0, median_residual_m(slot, graph, layout));
    search.descend(Place(place), kSlackM);
  }
  if (sky) {
    search.descend({.placed = true, .position_m = sky->position_m}, std::sqrt(sky->variance_m2));
    // Its ranges may be too long for where the sky puts it.
    place = {.placed = true, .biased = true, .position_m = sky->position_m};
    place.bias_m = median_residual_m(slot, graph, layout);
    if (square(std::max(place.bias_m, 0.0)) > 4 * sky->variance_m2)
      search.descend(Place(place), std::sqrt(sky->variance_m2));
  }
  return search.choose();
}

Minima try_flip(int slot, const RangeGraph& graph, Layout& layout, const std::optional<SkyPlace>& sky) {
  const Vec2 here_m = layout.places[slot].position_m;
  const auto [mean_m, scatter_m2, variance_m2] = surroundings_of(slot, graph, layout);
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(scatter_m2);
  if (graph.degree(slot) >= kSafeDegree && axes.eigenvalues()[0] > square(kSigmas) * variance_m2) return {};

  const Vec2 across = axes.eigenvectors().col(0);
  Place image = layout.places[slot];
  image.position_m += 2 * across.dot(mean_m) * across;
  image.drift_m_s -= 2 * across.dot(image.drift_m_s) * across;
  Search search(slot, graph, layout, sky);
  search.keep_present();
  search.descend(image, 0);
  Minima minima = search.choose();
  // Neighbours that lie in a line, within their noise, bend it to suit whichever side a device is put on.
  if (axes.eigenvalues()[0] < square(kLineSigmas) * variance_m2) {
    const double apart_m = (image.position_m - here_m).norm();
    minima.by_ranges.include(apart_m, 0);
    minima.with_sky.include(apart_m, sky ? (sky->chi2(image.position_m) - sky->chi2(here_m)) / 4 : 0);
  }
  return minima;
}

void place_newcomers(const RangeGraph& graph, Layout& layout, bool choosy) {
  const auto ties = [&](int slot) {
    SlotSet others;
    for (const int i : graph.at(slot)) {
      const int other = graph.ranges()[i].other(slot);
      others[other] = layout.places[other].placed;
    }
    return static_cast<int>(others.count());
  };
  SlotSet refused;
  for (int round = 0; round < kSlots; ++round) {
    int best = kSelf;
    int most_ties = 0;
    for (int slot = 0; slot < kSlots; ++slot) {
      if (!graph.connected()[slot] || layout.places[slot].placed || refused[slot]) continue;
      if (const int count = ties(slot); count > most_ties) std::tie(best, most_ties) = std::pair(slot, count);
    }
    if (most_ties < (choosy ? kLeastTies : 1)) return;
    const Ambiguity others = locate(best, graph, layout).by_ranges;
    // One that has two places to choose from would lead others astray, and waits for more ranges.
    refused[best] = choosy && others.distance_m + others.variance_m2 > 0 && most_ties < 2 * kLeastTies;
    if (refused[best]) layout.places[best] = {};
  }
}

}  // namespace canopy::relative_nav
