#include "relative_nav/bound/separation.h"

#include <Eigen/Eigenvalues>

#include "relative_nav/layout/consistency.h"

namespace canopy::relative_nav {
namespace {

// Pairs that may be blocked by any amount at once. With the envelope's 15 m, a fourth that also bears on the
// lever would have to be several times that too long while the other three are.
constexpr std::size_t kWorstPairs = 3;
// Only those that bear most on the lever are tried in every direction.
constexpr std::size_t kRankedPairs = 48;
constexpr int kDirections = 12;
// With this correlation, a bias accounts for half of the variance in a direction.
constexpr double kFollowsBias = 0.7;
// A device is no farther from its place than across the circle of its shortest range.
constexpr double kCircleRanges = 2;

// What one suspect's measurements do to the lever.
struct Influence {
  int index = 0;  // a slot, or a pair
  Vec2 pull_m = Vec2::Zero();
  Mat2 variance_m2 = Mat2::Zero();
  Vec2 gain = Vec2::Zero();  // of a pair: by a metre of excess
  double growth_m = 0;       // of the bound in one direction, to first order, if they are left out
};

struct Influences {
  std::vector<Influence> peers;
  std::vector<Influence> pairs;
};

// This device's own faults, and the limits that hold whatever is measured.
Hypothesis first_hypothesis(const Problem& problem, const SkyPlaces& sky, Layout& layout) {
  Hypothesis hypothesis{sky, {}};
  layout.places[kSelf].biased |= problem.faults.own_ranges;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!layout.places[slot].placed) continue;
    hypothesis.bias_sigma_m[slot] =
        kCircleRanges * problem.tracker.findings().tests[slot].shortest_m / kSigmas;
    // All may be wrong the same way, so the weights must not average these down.
    const double weight = std::max(std::abs(problem.lever.coefficients[slot]), square(1.0 / kSlots));
    hypothesis.offset_sigma_m[slot] =
        kCircleRanges * problem.tracker.quality(slot).reach_m / kSigmas / std::sqrt(weight);
  }
  return hypothesis;
}

Influences influences_of(const Problem& problem, const Adjustment& adjustment,
                         const Adjustment::Response& response, const SkyPlaces& sky) {
  const std::span<const Range> ranges = problem.graph().ranges();
  Influences result{{}, std::vector<Influence>(problem.graph().pairs())};
  BySlot<Vec2> bias_gains;
  bias_gains.fill(Vec2::Zero());
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    if (!adjustment.uses(i)) continue;
    const Vec2 gain = adjustment.gain(response, problem.graph(), i);
    Influence& pair = result.pairs[ranges[i].pair];
    pair.index = ranges[i].pair;
    pair.gain += gain;
    pair.pull_m += gain * adjustment.residual_m(i);
    pair.variance_m2 += adjustment.variance_m2(i) * gain * gain.transpose();
    bias_gains[ranges[i].from] += gain;
    bias_gains[ranges[i].to] += gain;
  }
  if (result.pairs.size() > kRankedPairs) {
    std::ranges::nth_element(result.pairs, result.pairs.begin() + kRankedPairs, std::greater(),
                             [](const Influence& pair) { return pair.variance_m2.trace(); });
    result.pairs.resize(kRankedPairs);
  }
  for (int slot = 1; slot < kSlots; ++slot) {
    const Place& place = problem.layout().places[slot];
    if (!place.placed) continue;
    const FaultTest& test = problem.tracker.findings().tests[slot];
    const Vec2& gain = bias_gains[slot];
    Influence& peer = result.peers.emplace_back(
        Influence{slot, gain * std::sqrt(test.bias_chi2 * test.bias_variance_m2),
                  kRangeOverbound * test.bias_variance_m2 * gain * gain.transpose()});
    if (const std::optional<SkyPlace>& seen = sky[slot]) {
      const Mat2 sky_gain = adjustment.sky_gain(response, slot);
      peer.pull_m += sky_gain * (seen->position_m - place.position_m);
      peer.variance_m2 += seen->variance_m2 * sky_gain * sky_gain.transpose();
    }
  }
  return result;
}

// Brings to the front the `count` whose absence would widen the bound most along `direction`. Returns by how
// much.
double rank(std::vector<Influence>& influences, std::size_t count, const Vec2& direction, double sigma_m) {
  for (Influence& influence : influences) {
    // An excess is never negative, so it can hide the truth on one side only.
    influence.growth_m = 0;
    if (direction.dot(influence.gain) > 0) continue;
    influence.growth_m = -direction.dot(influence.pull_m) +
                         kSigmas * direction.dot(influence.variance_m2 * direction) / (2 * sigma_m);
  }
  const auto worst = std::span(influences).first(std::min(count, influences.size()));
  std::partial_sort(influences.begin(), influences.begin() + std::ssize(worst), influences.end(),
                    [](const Influence& a, const Influence& b) { return a.growth_m > b.growth_m; });
  double sum_m = 0;
  for (const Influence& influence : worst) sum_m += influence.growth_m;
  return sum_m;
}

// `own_bias_m` is how far the lever moves with one deviation of this device's bias.
// Sets need no enumeration: in each direction the worst is the one whose members are worst one by one.
void leave_out_worst(const Problem& problem, const Adjustment::Response& response, const Vec2& own_bias_m,
                     Influences influences, Hypothesis& hypothesis, Layout& layout) {
  const auto peers = std::min<std::size_t>(std::max(problem.faults.peers, 0), influences.peers.size());
  const auto pairs = std::min(kWorstPairs, influences.pairs.size());
  const auto level_m = [&](int step) {
    const Vec2 direction(std::cos(2 * kPi * step / kDirections), std::sin(2 * kPi * step / kDirections));
    const double sigma_m = std::sqrt(direction.dot(response.covariance_m2 * direction) + 1e-9);
    // Nor is a bias, so the side that this device reaches by a negative one is no more open than without it.
    if (direction.dot(own_bias_m) < -kFollowsBias * sigma_m) return 0.0;
    return direction.dot(response.step_m) + kSigmas * sigma_m +
           rank(influences.peers, peers, direction, sigma_m) +
           rank(influences.pairs, pairs, direction, sigma_m);
  };
  std::array<double, kDirections> levels_m{};
  for (int step = 0; step < kDirections; ++step) levels_m[step] = level_m(step);
  level_m(static_cast<int>(std::ranges::max_element(levels_m) - levels_m.begin()));
  for (const Influence& peer : std::span(influences.peers).first(peers)) {
    layout.places[peer.index].biased = true;
    hypothesis.sky[peer.index].reset();
  }
  for (const Influence& pair : std::span(influences.pairs).first(pairs)) {
    if (pair.growth_m > 0) hypothesis.pairs_left_out.push_back(pair.index);
  }
}

// Of an error that the sky places on one side of the layout share.
double venue_variance_m2(const Problem& problem, const Adjustment& adjustment,
                         const Adjustment::Response& response, const SkyPlaces& sky) {
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(extent_m2(problem.layout(), true));
  const Vec2 middle_m = middle_of(problem.layout());
  double most = 0;
  for (const int axis : {0, 1}) {
    Mat2 gain = Mat2::Zero();
    for (int slot = 0; slot < kSlots; ++slot) {
      if (sky[slot] &&
          axes.eigenvectors().col(axis).dot(problem.layout().places[slot].position_m - middle_m) > 0) {
        gain += adjustment.sky_gain(response, slot);
      }
    }
    most = std::max(most, major_variance(gain * gain.transpose()));
  }
  return square(kVenueSkySigmaM) * most;
}

}  // namespace

Separation::Separation(const Problem& problem, const SkyPlaces& sky)
    : problem_(problem),
      anchors_(anchors_of(problem.graph(), problem.layout())),
      layout_(problem.layout()),
      hypothesis_(first_hypothesis(problem, sky, layout_)),
      whole_(problem.graph(), layout_, anchors_, &hypothesis_) {}

Adjustment::Response Separation::respond(const Adjustment& adjustment, Turned turned) const {
  return adjustment.respond(problem_.lever, turned == Turned::kBySky ? problem_.lever_m : Vec2::Zero());
}

double Separation::least_variance_m2(Turned turned) const {
  const Adjustment::Response response = respond(whole_, turned);
  return major_variance(response.covariance_m2) +
         venue_variance_m2(problem_, whole_, response, hypothesis_.sky);
}

std::optional<Separation::Estimate> Separation::without_worst(Turned turned) const {
  const Adjustment::Response first = respond(whole_, turned);
  const double bias_sigma_m =
      std::sqrt(kRangeOverbound * problem_.tracker.findings().tests[kSelf].bias_variance_m2);
  const Vec2 own_bias_m = problem_.layout().places[kSelf].biased
                              ? Vec2::Zero()
                              : Vec2(whole_.bias_covariance_m2(first, kSelf) / bias_sigma_m);
  Layout layout = layout_;
  Hypothesis hypothesis = hypothesis_;
  leave_out_worst(problem_, first, own_bias_m, influences_of(problem_, whole_, first, hypothesis.sky),
                  hypothesis, layout);
  const Adjustment rest(problem_.graph(), layout, anchors_, &hypothesis);
  if (!rest.ok()) return std::nullopt;
  const Adjustment::Response response = respond(rest, turned);
  const double variance_m2 =
      major_variance(response.covariance_m2) + venue_variance_m2(problem_, rest, response, hypothesis.sky);
  return Estimate{
      problem_.lever_m + response.step_m, variance_m2,
      turned == Turned::kNo ? variance_m2 : major_variance(respond(rest, Turned::kNo).covariance_m2)};
}

}  // namespace canopy::relative_nav
