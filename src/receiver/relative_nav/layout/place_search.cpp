#include "relative_nav/layout/place_search.h"

#include <Eigen/LU>
#include <utility>

#include "base/statistics.h"
#include "base/work.h"
#include "relative_nav/math/rotation_fit.h"

namespace canopy::relative_nav {
namespace {

// How far a wrong height moves a sky position, as a share of it, with satellites high on one side.
constexpr double kSkyShiftPerHeight = 0.5;
// A nearer minimum lies in the same valley of the loss, where the linear analysis holds.
constexpr double kOtherMinimumM = 2 * kSamePlaceM;
// A descent converges in about half as many steps. Its slack shrinks threefold in each.
constexpr int kSteps = 8;
constexpr double kSettledM = 0.3;
// A device's ranges that are too short seldom point to more different places than this.
constexpr int kDisputedStarts = 3;
constexpr double kDamping = 0.01;  // Levenberg's, as a share of the trace

}  // namespace

// The residuals of one pair at one candidate. Losses are negative log-likelihoods.
struct PairFit {
  int pair = 0;
  double mean_m = 0;
  double mean_square_m2 = 0;
  double usual_loss = 0;
  double direct_loss = 0;
  double gain_if_blocked = 0;

  void weigh(double variance_m2, double wide_variance_m2) {
    // The scatter about the mean shows motion that the candidate lacks. It and a mean that is too short keep
    // a heavy tail, since the partner may itself be misplaced.
    const double excess_m = std::max(mean_m, 0.0);
    const double rest_m = std::sqrt(std::abs(mean_square_m2 - square(excess_m)));
    usual_loss = direct_loss = RangeResidual{-rest_m, wide_variance_m2, {}, 0}.loss();
    if (excess_m == 0) return;
    usual_loss += RangeResidual{excess_m, variance_m2, {}, 0}.loss();
    const double gaussian = square(excess_m) / variance_m2 / 2;
    direct_loss += gaussian;
    if (gaussian <= excess_m / kMostExcessM) return;
    const double flatter = std::log(static_cast<float>(square(kMostExcessM) / (2 * kPi * variance_m2))) / 2;
    gain_if_blocked = std::max(0.0, gaussian - std::max(flatter, 0.0) - excess_m / kMostExcessM);
  }
  double least_loss() const { return direct_loss - gain_if_blocked; }
};

namespace {

// Removes the `count` pairs that fit worst.
void trim(std::vector<PairFit>& fits, std::ptrdiff_t count) {
  const std::size_t kept = fits.size() - std::min(count, std::ssize(fits));
  select_rank(std::span(fits), kept, &PairFit::least_loss);
  fits.resize(kept);
}

// The least loss over every set of blocked pairs, and every share p of them in the venue. With m of n pairs
// blocked, the likeliest p is m / n, which costs -m ln p - (n - m) ln(1 - p).
double envelope_loss(std::span<const PairFit> fits) {
  const auto pairs = static_cast<double>(fits.size());
  const auto cost = [&](double some) { return some > 0 ? some * std::log(pairs / some) : 0; };
  BySlot<double> room;
  std::size_t count = 0;
  double sum = 0;
  for (const PairFit& fit : fits) {
    sum += fit.direct_loss;
    room[count] = fit.gain_if_blocked;
    count += fit.gain_if_blocked > 0 ? 1 : 0;
  }
  const std::span gains = std::span(room).first(count);
  std::ranges::sort(gains, std::greater());
  double least = sum;
  double blocked = 0;
  for (const double gain : gains) {
    sum -= gain;
    ++blocked;
    least = std::min(least, sum + cost(blocked) + cost(pairs - blocked));
  }
  return least;
}

}  // namespace

PlaceSearch::PlaceSearch(int slot, const RangeGraph& graph, const Layout& layout,
                         const std::optional<SkyPlace>& sky)
    : sky_(sky) {
  BySlot<std::uint8_t> numbers{};  // of each partner, from 1
  pairs_.reserve(graph.degree(slot));
  legs_.reserve(graph.at(slot).size());
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    const Place& partner = layout.places[range.other(slot)];
    if (!partner.placed) continue;
    std::uint8_t& number = numbers[range.other(slot)];
    if (number == 0) {
      with_biased_[pairs_.size()] = partner.is_clearly_biased();
      pairs_.emplace_back();
      number = static_cast<std::uint8_t>(pairs_.size());
    }
    const double sign = range.from == slot ? 1 : -1;
    legs_.push_back({number - 1, partner.position_m + partner.drift_m_s * range.dt_s + sign * range.step_m,
                     sign * std::sqrt(layout.height_share) * range.rise_m, range.dt_s,
                     layout.distance_of(range, partner.bias_m), 1 / range.noise_m2});
    pairs_[number - 1].spread_m2 = layout.pair_spread_m2(legs_.back().length_m);
    pairs_[number - 1].weight += 1 / range.noise_m2;
    pairs_[number - 1].rangings = range.repeats;
  }
  for (Leg& leg : legs_) leg.share /= pairs_[leg.pair].weight;
  for (Pair& pair : pairs_) {
    pair.variance_m2 = 1 / pair.weight + pair.spread_m2;
    pair.wide_variance_m2 = pair.rangings / pair.weight + kRangeOverbound * pair.spread_m2;
  }
  blocks_.resize((legs_.size() + LegBlock::kLanes - 1) / LegBlock::kLanes);
  for (std::size_t i = 0; i < legs_.size(); ++i) {
    const Leg& leg = legs_[i];
    LegBlock& block = blocks_[i / LegBlock::kLanes];
    const auto put = [&](LegBlock::Lanes& lanes, double value) {
      lanes[i % LegBlock::kLanes] = static_cast<float>(value);
    };
    for (const int axis : {0, 1}) put(block.partner_m[axis], leg.partner_m[axis]);
    put(block.partner_m[2], leg.rise_m);
    put(block.dt_s, leg.dt_s);
    put(block.length_m, leg.length_m);
    put(block.variance_m2, pairs_[leg.pair].wide_variance_m2);
  }
}

void PlaceSearch::leave_out(const SlotSet& pairs) {
  if (std::exchange(left_out_, pairs) == pairs) return;
  for (std::size_t i = 0; i < legs_.size(); ++i) {
    blocks_[i / LegBlock::kLanes].share[i % LegBlock::kLanes] =
        pairs[legs_[i].pair] ? 0 : static_cast<float>(legs_[i].share);
  }
}

void PlaceSearch::add(const Place& place) { keep({place}); }

void PlaceSearch::descend(const Place& start, double slack_m) { settle({start}, slack_m); }

void PlaceSearch::descend_raised(const Vec2& start_m) {
  std::vector<double> rises_m;
  std::vector<double> lengths_m;
  rises_m.reserve(legs_.size());
  lengths_m.reserve(legs_.size());
  for (const Leg& leg : legs_) {
    rises_m.push_back(leg.rise_m);
    lengths_m.push_back(leg.length_m);
  }
  const double level_m = median(rises_m);
  const double length_m = median(lengths_m);
  // Partners that are much nearer than most may share the error, and must not hold the descent back.
  SlotSet near;
  for (const Leg& leg : legs_) near[leg.pair] = leg.length_m < length_m / 2;
  for (const double side : {-1, 1})
    settle({{.placed = true, .position_m = start_m}, level_m + side * length_m}, std::abs(length_m) / 2,
           near);
}

Ambiguity PlaceSearch::place_if_disputes_hold(const Place& place, int wrong, Radio radio) {
  // For each range that is too short, the least move that would make it fit.
  std::vector<Vec2> moves_m;
  std::vector<PairFit> undisputed = fits_at({place});
  for (const Leg& leg : legs_) {
    if (with_biased_[leg.pair] && place.is_clearly_biased()) continue;
    const Vec3 away_m = offset_m(leg, {place});
    const double residual_m = leg.length_m - away_m.norm() - place.bias_m;
    if (!RangeResidual{residual_m, pairs_[leg.pair].wide_variance_m2, {}, 0}.is_too_short()) continue;
    moves_m.emplace_back(residual_m * away_m.head<2>().normalized());
    std::erase_if(undisputed, [&](const PairFit& fit) { return fit.pair == leg.pair; });
  }
  std::ranges::sort(moves_m, std::greater(), [](const Vec2& move_m) { return move_m.squaredNorm(); });
  // The wrong partners may use up all of the trimming, and leave every blocked pair in. So another place is
  // held against the loss of as many undisputed pairs, with none trimmed.
  const double pair_loss = envelope_loss(undisputed) / std::max(1.0, static_cast<double>(undisputed.size()));
  Ambiguity result;
  for (int start = 0; start < kDisputedStarts && !moves_m.empty(); ++start) {
    const Vec2 move_m = moves_m.front();
    std::erase_if(moves_m,
                  [&](const Vec2& other_m) { return 2 * (other_m - move_m).norm() <= move_m.norm(); });
    Candidate candidate{.place = {.placed = true, .position_m = place.position_m + move_m}, .radio = radio};
    std::vector<PairFit> fits = settle_trimmed(candidate, move_m.norm() / 3, wrong);
    const double apart_m = (candidate.place.position_m - place.position_m).norm();
    // Forged ranges have also bent the partners' places, which the margin on the ranges' variance allows for.
    const double loss =
        (envelope_loss(fits) - pair_loss * static_cast<double>(fits.size())) / kRangeOverbound;
    if (apart_m >= kOtherMinimumM) result.include(apart_m, loss);
  }
  return result;
}

// Least trimmed squares: each step leaves out the `wrong` partners that fit the last place worst.
std::vector<PairFit> PlaceSearch::settle_trimmed(Candidate& candidate, double slack_m, int wrong) {
  for (bool is_settled = false;; slack_m /= 3) {
    std::vector<PairFit> fits = fits_at(candidate);
    trim(fits, wrong);
    if (is_settled) return fits;
    SlotSet trimmed = SlotSet().set();
    for (const PairFit& fit : fits) trimmed.reset(fit.pair);
    step(candidate, slack_m, trimmed);
    is_settled = !(slack_m > kSettledM);
  }
}

PlaceSearch::Choice PlaceSearch::choose(Move move) const {
  const Candidate* best = minima_.data();
  for (const Candidate& minimum : minima_) {
    if (!minimum.raised_m && minimum.loss() < best->loss()) best = &minimum;
  }
  if (move == Move::kNever || minima_.front().loss() < best->loss() + kClearLoss) best = minima_.data();
  const auto needs_fault = [&](const Candidate& minimum) {
    return minimum.raised_m || (minimum.place.biased && !best->place.biased);
  };
  double faultless_loss = best->envelope_loss;
  for (const Candidate& minimum : minima_) {
    if (!needs_fault(minimum)) faultless_loss = std::min(faultless_loss, minimum.envelope_loss);
  }
  Minima others;
  for (const Candidate& minimum : minima_) {
    const double apart_m = (minimum.place.position_m - best->place.position_m).norm();
    if (apart_m < kOtherMinimumM) continue;
    const double ranges_loss = minimum.envelope_loss - best->envelope_loss;
    // A bias that the ranges call for is more than a hypothesis. The layout has then bent to suit the wrong
    // place, which an analysis about that place does not show.
    const bool is_called_for = !minimum.raised_m && minimum.envelope_loss < faultless_loss - kFaultLoss;
    const bool is_supposed = needs_fault(minimum) && !is_called_for;
    (is_supposed ? others.biased_by_ranges : others.by_ranges).include(apart_m, ranges_loss);
    (is_supposed ? others.biased_with_sky : others.with_sky)
        .include(apart_m, ranges_loss + sky_evidence(minimum, *best));
  }
  return {best->place, others};
}

// What the device's sky place holds against `other`, if that place is right. Its error is then Gaussian. What
// it holds against `best` keeps the heavy tail, so that a wrong sky place cannot outweigh all the ranges.
double PlaceSearch::sky_evidence(const Candidate& other, const Candidate& best) const {
  if (!sky_) return 0;
  const double chi2 = sky_->chi2(other.place.position_m) - sky_->chi2(best.place.position_m);
  // A sky position is solved at the shown height, so an error in that height moves it too.
  const double raised_m2 = square(kSkyShiftPerHeight * other.raised_m.value_or(0));
  return std::max(chi2 / kSkyOverbound / 2, other.sky_loss - best.sky_loss) * sky_->variance_m2 /
         (sky_->variance_m2 + raised_m2);
}

double PlaceSearch::Candidate::loss() const {
  return usual_loss + sky_loss + kFaultLoss * ((place.biased ? 1 : 0) + (place.drifting ? 1 : 0));
}

Vec3 PlaceSearch::offset_m(const Leg& leg, const Candidate& candidate) {
  const Vec2 flat_m = candidate.place.position_m + candidate.place.drift_m_s * leg.dt_s - leg.partner_m;
  return {flat_m.x(), flat_m.y(), candidate.raised_m.value_or(0) - leg.rise_m};
}

void PlaceSearch::settle(Candidate candidate, double slack_m, const SlotSet& left_out) {
  for (int count = 0; count < kSteps; ++count, slack_m /= 3) {
    if (step(candidate, slack_m, left_out) < kSettledM && slack_m < 1) break;
  }
  keep(candidate);
}

// One Gauss-Newton step in the position, and in the bias or the height if the candidate has either.
double PlaceSearch::step(Candidate& candidate, double slack_m, const SlotSet& left_out) {
  work::count_us(0.01, legs_.size());
  Place& place = candidate.place;
  leave_out(place.is_clearly_biased() ? left_out | with_biased_ : left_out);
  const auto [normal, right] =
      leg_normals(blocks_, {{place.position_m.x(), place.position_m.y(), candidate.raised_m.value_or(0)},
                            place.drift_m_s,
                            place.bias_m,
                            square(slack_m),
                            candidate.raised_m.has_value(),
                            place.biased,
                            candidate.radio == Radio::kInQuestion});
  const Vec3 move_m = (normal + (kDamping * normal.trace() + 1e-9) * Mat3::Identity()).inverse() * right;
  place.position_m += move_m.head<2>();
  if (candidate.raised_m) *candidate.raised_m += move_m.z();
  if (place.biased) place.bias_m = std::max(0.0, place.bias_m + move_m.z());
  return move_m.norm();
}

std::vector<PairFit> PlaceSearch::fits_at(const Candidate& candidate) const {
  std::vector<PairFit> fits(pairs_.size());
  for (const Leg& leg : legs_) {
    const double residual_m = leg.length_m - offset_m(leg, candidate).norm() - candidate.place.bias_m;
    if (residual_m > 0 && candidate.radio == Radio::kInQuestion) continue;
    fits[leg.pair].mean_m += leg.share * residual_m;
    fits[leg.pair].mean_square_m2 += leg.share * square(residual_m);
  }
  for (std::size_t i = 0; i < fits.size(); ++i) {
    const Pair& pair = pairs_[i];
    fits[i].pair = static_cast<int>(i);
    if (with_biased_[i] && candidate.place.is_clearly_biased()) {
      // Two biases may or may not add up, so such a range says nothing. It must not count as a good fit.
      fits[i].usual_loss = fits[i].direct_loss = kBlockedPairLoss;
    } else {
      fits[i].weigh(pair.variance_m2, pair.wide_variance_m2);
    }
  }
  return fits;
}

void PlaceSearch::keep(Candidate candidate) {
  std::vector<PairFit> fits = fits_at(candidate);
  // The fifth of the partners that fit worst may be wrong together, and confirm each other.
  if (std::ssize(fits) > kPeersPerWrong) trim(fits, std::ssize(fits) / kPeersPerWrong);
  for (const PairFit& fit : fits) candidate.usual_loss += fit.usual_loss;
  candidate.envelope_loss = envelope_loss(fits);
  if (sky_) candidate.sky_loss = match_loss(sky_->chi2(candidate.place.position_m));
  minima_.push_back(candidate);
}

}  // namespace canopy::relative_nav
