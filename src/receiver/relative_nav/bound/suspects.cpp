#include "relative_nav/bound/suspects.h"

#include <numeric>

#include "base/statistics.h"

namespace canopy::relative_nav {
namespace {

// Pairs that may be blocked by any amount at once. With the envelope's 15 m, a fourth that also bears on the
// lever would have to be several times that too long while the other three are.
constexpr std::size_t kWorstPairs = 3;
// Only those that bear most on the lever are tried in every direction.
constexpr std::size_t kRankedPairs = 48;
// Reports are left out where they pull the lever by this many deviations of their own noise. A forgery that
// pulls less stays within what the bound allows for noise and for the same peers' biases.
constexpr double kForgedPullSigmas = 3;
// More of the variance than a fifth of equal peers would carry.
constexpr double kFirstOrderShare = 0.25;
// An even hall keeps over half of its leverage without the fifth at one end.
constexpr double kLeastLeverageShare = 0.4;
constexpr int kDirections = 12;
// With this correlation, a bias accounts for half of the variance in a direction.
constexpr double kFollowsBias = 0.7;

// What one suspect's measurements do to the lever.
struct Influence {
  int index = 0;  // a slot, or a pair
  Vec2 pull_m = Vec2::Zero();
  Mat2 variance_m2 = Mat2::Zero();
  Vec2 gain = Vec2::Zero();  // of a pair: by a metre of excess
  double growth_m = 0;       // of the bound in one direction, to first order, if they are left out

  void add(const Vec2& more_m, const Mat2& more_m2) {
    pull_m += more_m;
    variance_m2 += more_m2;
  }
};

struct Influences {
  std::vector<Influence> peers;    // of a bias in all of a peer's ranges, and of its sky position
  std::vector<Influence> forgers;  // of the ranges that a peer reports, and of its sky position
  std::vector<Influence> pairs;
};

Influences influences_of(const Problem& problem, const Adjustment& adjustment,
                         const Adjustment::Response& response, const SkyPlaces& sky) {
  const std::span<const Range> ranges = problem.graph().ranges();
  const std::vector<Vec2> gains = adjustment.gains(response, problem.graph());
  Influences result;
  result.peers.reserve(problem.layout().count());
  result.forgers.reserve(problem.layout().count());
  BySlot<Vec2> bias_gains;
  bias_gains.fill(Vec2::Zero());
  BySlot<Influence> reports;
  const auto add_range = [&](Influence& influence, std::size_t i) {
    influence.add(gains[i] * adjustment.residual_m(i),
                  adjustment.variance_m2(i) * gains[i] * gains[i].transpose());
  };
  std::vector<double> carried_m2(problem.graph().pairs());  // the trace of each pair's variance
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    if (!adjustment.uses(i)) continue;
    carried_m2[ranges[i].pair] += adjustment.variance_m2(i) * gains[i].squaredNorm();
    add_range(reports[ranges[i].from], i);
    bias_gains[ranges[i].from] += gains[i];
    bias_gains[ranges[i].to] += gains[i];
  }
  const double least_m2 = carried_m2.size() > kRankedPairs
                              ? ranked(std::vector(carried_m2), carried_m2.size() - kRankedPairs)
                              : 0;
  result.pairs.reserve(kRankedPairs);
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    if (carried_m2[ranges[i].pair] < least_m2 || !adjustment.uses(i)) continue;
    const auto found = std::ranges::find(result.pairs, ranges[i].pair, &Influence::index);
    Influence& pair =
        found != result.pairs.end() ? *found : result.pairs.emplace_back(Influence{ranges[i].pair});
    pair.gain += gains[i];
    add_range(pair, i);
  }
  for (int slot = 1; slot < kSlots; ++slot) {
    const Place& place = problem.layout().places[slot];
    if (!place.placed) continue;
    const FaultTest& test = problem.tracker.findings().tests[slot];
    const Vec2& gain = bias_gains[slot];
    Influence& peer = result.peers.emplace_back(
        Influence{slot, gain * std::sqrt(test.bias_chi2 * test.bias_variance_m2),
                  kRangeOverbound * test.bias_variance_m2 * gain * gain.transpose()});
    Influence& forger = result.forgers.emplace_back(reports[slot]);
    forger.index = slot;
    if (const std::optional<SkyPlace>& seen = sky[slot]; seen && !problem.sound_sky[slot]) {
      const Mat2 sky_gain = adjustment.sky_gain(response, slot);
      const Vec2 pull_m = sky_gain * (seen->position_m - place.position_m);
      const Mat2 variance_m2 = seen->variance_m2 * sky_gain * sky_gain.transpose();
      peer.add(pull_m, variance_m2);
      forger.add(pull_m, variance_m2);
    }
  }
  return result;
}

// Notes by how much each one's absence would widen the bound along `direction`. Returns the sum for the worst
// `count`.
double weigh_along(std::vector<Influence>& influences, std::size_t count, const Vec2& direction,
                   double sigma_m) {
  std::vector<double> growths_m(influences.size());
  for (std::size_t i = 0; Influence & influence : influences) {
    const double growth_m = -direction.dot(influence.pull_m) +
                            kSigmas / (2 * sigma_m) * direction.dot(influence.variance_m2 * direction);
    // An excess is never negative, so it can hide the truth on one side only.
    growths_m[i++] = influence.growth_m = growth_m * static_cast<double>(direction.dot(influence.gain) <= 0);
  }
  const std::span worst_m = std::span(growths_m).last(std::min(count, growths_m.size()));
  select_rank(std::span(growths_m), growths_m.size() - worst_m.size());
  return std::reduce(worst_m.begin(), worst_m.end());
}

void bring_worst_to_front(std::vector<Influence>& influences, std::size_t count) {
  const auto end = influences.begin() + static_cast<std::ptrdiff_t>(std::min(count, influences.size()));
  std::ranges::partial_sort(influences, end, std::greater(), &Influence::growth_m);
}

Suspects worst_of(std::span<const Influence> peers, std::span<const Influence> ranked_pairs) {
  Suspects suspects;
  for (const Influence& peer : peers) suspects.peers.push_back(peer.index);
  for (const Influence& pair : ranked_pairs.first(std::min(kWorstPairs, ranked_pairs.size()))) {
    if (pair.growth_m > 0) suspects.pairs.push_back(pair.index);
  }
  std::ranges::sort(suspects.peers);
  std::ranges::sort(suspects.pairs);
  return suspects;
}

// Whether these measurements move the lever further than their noise explains.
bool pull_together(std::span<const Influence> influences) {
  Influence sum;
  for (const Influence& influence : influences) sum.add(influence.pull_m, influence.variance_m2);
  const Vec2 direction = sum.pull_m.normalized();
  return sum.pull_m.squaredNorm() > square(kForgedPullSigmas) * direction.dot(sum.variance_m2 * direction);
}

// Sets need no enumeration: in each direction, the worst to first order is the one whose members are worst
// one by one. `own_bias_m` is how far the lever moves with one deviation of this device's bias.
std::vector<Suspects> worst_sets(const Problem& problem, const Adjustment::Response& response,
                                 const Vec2& own_bias_m, Influences influences) {
  const auto peers = std::min<std::size_t>(std::max(problem.faults.peers, 0), influences.peers.size());
  const auto direction_of = [](int step) {
    return Vec2(std::cos(2 * kPi * step / kDirections), std::sin(2 * kPi * step / kDirections));
  };
  const auto sigma_m = [&](const Vec2& direction) {
    return std::sqrt(direction.dot(response.covariance_m2 * direction) + 1e-9);
  };
  const auto level_m = [&](std::vector<Influence>& of, const Vec2& direction) {
    const double along_m = sigma_m(direction);
    // A bias is never negative either, so the side that a negative one would open stays as it is without.
    if (direction.dot(own_bias_m) < -kFollowsBias * along_m) return 0.0;
    return direction.dot(response.step_m) + kSigmas * along_m + weigh_along(of, peers, direction, along_m) +
           weigh_along(influences.pairs, kWorstPairs, direction, along_m);
  };
  // Ranks the pairs too.
  const auto rank_for_worst_direction = [&](std::vector<Influence>& of) {
    std::array<double, kDirections> levels_m{};
    for (int step = 0; step < kDirections; ++step) levels_m[step] = level_m(of, direction_of(step));
    level_m(of, direction_of(static_cast<int>(std::ranges::max_element(levels_m) - levels_m.begin())));
    bring_worst_to_front(of, peers);
    bring_worst_to_front(influences.pairs, kWorstPairs);
  };
  rank_for_worst_direction(influences.peers);
  std::vector<Suspects> sets{worst_of(std::span(influences.peers).first(peers), influences.pairs)};

  // Where a few peers carry much of the variance, as in a room apart, to lose them all costs far more than
  // the first order says.
  std::ranges::sort(influences.peers, std::greater(),
                    [](const Influence& peer) { return peer.variance_m2.trace(); });
  double carried_m2 = 0;
  for (const Influence& peer : std::span(influences.peers).first(peers))
    carried_m2 += peer.variance_m2.trace();
  Suspects carriers = worst_of(std::span(influences.peers).first(peers), influences.pairs);
  if (carried_m2 > kFirstOrderShare * response.covariance_m2.trace() && carriers != sets.front())
    sets.push_back(std::move(carriers));

  rank_for_worst_direction(influences.forgers);
  if (const auto forgers = std::span(influences.forgers).first(peers); pull_together(forgers))
    sets.emplace_back(worst_of(forgers, influences.pairs)).forge = true;
  return sets;
}

// The same for the rotation: an end of the layout without which the sky has little leverage on it.
void add_ends(const Problem& problem, const SkyPlaces& sky, std::vector<Suspects>& sets) {
  const auto leverage_without = [&](const SlotSet& end) {
    MatchMoments sums;
    for (const Match& match : matches_of(sky, problem.layout())) {
      if (!end[match.slot] || problem.sound_sky[match.slot]) sums.add(match, 1 / match.variance_m2);
    }
    return sums.leverage();
  };
  for (const SlotSet& end : problem.ends(matches_of(sky, problem.layout()))) {
    if (leverage_without(end) >= kLeastLeverageShare * leverage_without({})) continue;
    Suspects suspects{{}, sets.front().pairs};
    for (int slot = 1; slot < kSlots; ++slot) {
      if (end[slot]) suspects.peers.push_back(slot);
    }
    sets.push_back(std::move(suspects));
  }
}

// Devices whose ranges are all too long are placed outside the rest, and confirm each other's places there.
void add_outsiders(const Problem& problem, const SlotSet& outside, std::vector<Suspects>& sets) {
  const BySlot<FaultTest>& tests = problem.tracker.findings().tests;
  if (!problem.faults.own_ranges || !outside[kSelf]) return;
  std::vector<int> slots;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (outside[slot]) slots.push_back(slot);
  }
  std::ranges::sort(slots, std::greater(), [&](int slot) { return tests[slot].shortest_m; });
  slots.resize(std::min<std::size_t>(slots.size(), std::max(problem.faults.peers, 0)));
  if (!slots.empty()) sets.push_back({slots, sets.front().pairs});
}

// Forgers can move a device by making its true ranges seem to have changed. The ranges that would dispute its
// new place are then gone, and its nearest partners hold it there.
void add_nearest_forgers(const Problem& problem, std::vector<Suspects>& sets) {
  if (!problem.tracker.quality(kSelf).has_changed || problem.faults.peers <= 0) return;
  const BySlot<Place>& places = problem.layout().places;
  std::vector<int> slots;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (places[slot].placed) slots.push_back(slot);
  }
  std::ranges::sort(slots, {}, [&](int slot) {
    return (places[slot].position_m - places[kSelf].position_m).squaredNorm();
  });
  slots.resize(std::min<std::size_t>(slots.size(), problem.faults.peers));
  sets.push_back({slots, sets.front().pairs, true});
}

}  // namespace

std::vector<Suspects> suspects_of(const Problem& problem, const Hypothesis& hypothesis,
                                  const Adjustment& whole, const Adjustment::Response& response,
                                  bool is_turned) {
  const double bias_sigma_m =
      std::sqrt(kRangeOverbound * problem.tracker.findings().tests[kSelf].bias_variance_m2);
  const Vec2 own_bias_m = problem.layout().places[kSelf].biased
                              ? Vec2::Zero()
                              : Vec2(whole.bias_covariance_m2(response, kSelf) / bias_sigma_m);
  std::vector<Suspects> sets =
      worst_sets(problem, response, own_bias_m, influences_of(problem, whole, response, hypothesis.sky));
  if (is_turned) add_ends(problem, hypothesis.sky, sets);
  add_outsiders(problem, hypothesis.outside, sets);
  add_nearest_forgers(problem, sets);
  return sets;
}

}  // namespace canopy::relative_nav
