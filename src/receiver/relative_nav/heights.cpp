#include "relative_nav/heights.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "relative_nav/layout/layout.h"

namespace canopy::relative_nav {
namespace {

// Barometers are levelled in groups, with gaps of over two floors between them.
constexpr double kLeastGapM = 12;
// A range is shorter than a true difference in height only by noise, which at 2 m and 1% stays within these.
constexpr double kRangeToleranceM = 12;
constexpr double kRangeToleranceShare = 0.06;

// A step is a change that the fastest lift cannot make between two readings, and is at least this large.
constexpr double kLeastStepM = 40;
constexpr double kFastestLiftMS = 20;

constexpr std::size_t kClimbReadings = 3;
// Four deviations of the difference of two readings, which each have 0.3 m of noise.
constexpr double kLeastClimbM = 1.7;

// An oscillator that jumps during an exchange can shorten that one range by any amount.
constexpr std::ptrdiff_t kLeastRanges = 3;

constexpr double kReferenceSigmaM = 0.6;  // of a surveyed barometer, and the air between it and the device
// The satellites' height has errors that no average removes: the ionosphere, and the excess paths of a venue.
// They are at least this large.
constexpr double kLastingSigmaM = 4;
// Weather moves a barometer by some 3 m an hour, so the mean is of the last minutes.
constexpr double kMemoryEpochs = 300;
// The standard atmosphere's height is off by 8 m for each hectopascal of weather, and by the geoid.
constexpr double kPressureSigmaM = 100;
// The share of barometers that are wrong, as when the weather has turned since they were set. Their errors
// have no typical size, and are Cauchy's with the scale of a few hours' weather.
constexpr double kWrongShare = 0.25;
constexpr double kWrongScaleM = 30;

// A range that is too short for the heights of its ends.
struct Impossible {
  double low_m;
  double high_m;
  double range_m;
  int reporter;
  int partner;

  // The gap lies just under `above_m`.
  bool crosses(double above_m) const { return low_m < above_m && high_m >= above_m; }
};

// Whether a range is too short for this rise, and was so when it was new. A lift soon outgrows a true range.
bool refutes(const Survey& survey, const Edge& edge, double rise_m) {
  const double climb_m = survey.rise_m(edge.from, edge.to) - edge.rise_m;
  return std::min(std::abs(rise_m), std::abs(rise_m - climb_m)) >
         (1 + kRangeToleranceShare) * edge.range_m + kRangeToleranceM;
}

std::vector<Impossible> impossible_ranges(const Survey& survey,
                                          const BySlot<std::optional<double>>& heights_m) {
  std::vector<Impossible> impossible;
  for (const Edge& edge : survey.edges()) {
    const std::optional<double>& from_m = heights_m[edge.from];
    const std::optional<double>& to_m = heights_m[edge.to];
    if (edge.rank > 0 || !from_m || !to_m || !refutes(survey, edge, *to_m - *from_m)) continue;
    const auto [low_m, high_m] = std::minmax(*from_m, *to_m);
    impossible.push_back({low_m, high_m, edge.range_m, edge.from, edge.to});
  }
  return impossible;
}

// Forged reports can hold ranges that are too short. So a gap is false only by this device's own ranges, or
// by those of more peers than can be wrong, or by those of every device that would be moved. Returns the
// shortest range across the gap that is borne out in one of these ways.
std::optional<double> shortest_across_m(std::span<const Impossible> impossible, double above_m,
                                        const SlotSet& moved, std::size_t most_wrong) {
  std::vector<Impossible> across;
  std::ranges::copy_if(impossible, std::back_inserter(across),
                       [&](const Impossible& range) { return range.crosses(above_m); });
  if (std::ssize(across) < kLeastRanges) return std::nullopt;
  std::ranges::sort(across, {}, &Impossible::range_m);
  SlotSet reporters;
  for (const Impossible& range : across) {
    reporters.set(range.reporter);
    if (reporters[kSelf] || reporters.count() > most_wrong || (moved & ~reporters).none())
      return range.range_m;
  }
  return std::nullopt;
}

double median_m(const BySlot<std::optional<double>>& heights_m, const SlotSet& slots) {
  std::vector<double> sorted_m;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (slots[slot]) sorted_m.push_back(heights_m[slot].value_or(0));
  }
  std::ranges::sort(sorted_m);
  return sorted_m[sorted_m.size() / 2];
}

// One way to close a gap that ranges are too short to cross.
struct Levelling {
  SlotSet moved;
  double by_m = 0;
  bool is_stray = false;
};

// As far as the shortest range asks, or to the level of the others if it leaves under half of the gap.
Levelling level_with(const SlotSet& others, const SlotSet& moved, double shortest_m,
                     const BySlot<std::optional<double>>& heights_m) {
  const double rise_m = median_m(heights_m, others) - median_m(heights_m, moved);
  const double shown_m = std::abs(rise_m);
  const double left_m = 2 * shortest_m < shown_m + kRangeToleranceM ? 0 : std::min(shortest_m, shown_m);
  return {moved, std::copysign(shown_m - left_m, rise_m)};
}

// The ranges across a gap may all end at one device of the larger side, whose barometer only happens to read
// like that side's. It is the likelier to be wrong, unless a range holds it to that side.
std::optional<Levelling> level_stray(const Survey& survey, const BySlot<std::optional<double>>& heights_m,
                                     std::span<const Impossible> impossible, double above_m,
                                     const SlotSet& smaller, std::size_t most_wrong) {
  SlotSet stray;
  for (const Impossible& range : impossible) {
    if (range.crosses(above_m)) stray.set(smaller[range.reporter] ? range.partner : range.reporter);
  }
  const std::optional<double> shortest_m = shortest_across_m(impossible, above_m, stray, most_wrong);
  if (!shortest_m || stray.count() > 1 || smaller.count() < 2) return std::nullopt;
  const double by_m = level_with(smaller, stray, *shortest_m, heights_m).by_m;
  for (const Edge& edge : survey.edges()) {
    const std::optional<double>& from_m = heights_m[edge.from];
    const std::optional<double>& to_m = heights_m[edge.to];
    if (edge.rank > 0 || !from_m || !to_m || stray[edge.from] == stray[edge.to] || smaller[edge.from] ||
        smaller[edge.to])
      continue;
    if (refutes(survey, edge, *to_m - *from_m + (stray[edge.to] ? by_m : -by_m))) return std::nullopt;
  }
  return Levelling{stray, by_m, true};
}

bool is_level_with_most(double height_m, const BySlot<std::optional<double>>& heights_m) {
  int balance = 0;
  for (const std::optional<double>& other_m : heights_m) {
    if (other_m) balance += std::abs(*other_m - height_m) < kLeastStepM / 2 ? 1 : -1;
  }
  return balance >= 0;
}

using Estimate = BarometerBias::Estimate;

Estimate combined(const Estimate& prior, const Estimate& seen) {
  const double share = prior.variance_m2 / (prior.variance_m2 + seen.variance_m2);
  return {std::lerp(prior.bias_m, seen.bias_m, share), share * seen.variance_m2};
}

// The likelier of two estimates, of which the second is the right one with this chance.
Estimate either(const Estimate& first, const Estimate& second, double chance) {
  constexpr double kTail = 0.05;
  constexpr double kTailSigmas = 1.96;
  constexpr int kHalvings = 20;
  Estimate likelier = chance < 0.5 ? first : second;
  const auto beyond = [&](const Estimate& estimate, double radius_m) {
    const double off_m = estimate.bias_m - likelier.bias_m;
    const double scale_m = std::sqrt(2 * estimate.variance_m2);
    return (std::erfc((radius_m - off_m) / scale_m) + std::erfc((radius_m + off_m) / scale_m)) / 2;
  };
  const auto reach_m = [&](const Estimate& estimate) {
    return std::abs(estimate.bias_m - likelier.bias_m) + kTailSigmas * std::sqrt(estimate.variance_m2);
  };
  double low_m = 0;
  double high_m = std::max(reach_m(first), reach_m(second));
  for (int halving = 0; halving < kHalvings; ++halving) {
    const double radius_m = std::midpoint(low_m, high_m);
    const bool is_short = std::lerp(beyond(first, radius_m), beyond(second, radius_m), chance) > kTail;
    (is_short ? low_m : high_m) = radius_m;
  }
  likelier.doubt_m2 = std::max(square(high_m / kTailSigmas) - likelier.variance_m2, 0.0);
  return likelier;
}

}  // namespace

BySlot<int> height_groups(const BySlot<std::optional<double>>& heights_m) {
  std::vector<std::pair<double, int>> sorted;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (const std::optional<double>& height_m = heights_m[slot]) sorted.emplace_back(*height_m, slot);
  }
  std::ranges::sort(sorted);
  BySlot<int> groups{};
  for (std::size_t i = 1; i < sorted.size(); ++i)
    groups[sorted[i].second] =
        groups[sorted[i - 1].second] + (sorted[i].first - sorted[i - 1].first >= kLeastGapM ? 1 : 0);
  return groups;
}

void RelativeHeights::solve(const Survey& survey, const SlotSet& renewed, const SlotSet& misplaced) {
  for (int slot = 0; slot < kSlots; ++slot) {
    const Node& node = survey.node(slot);
    if (renewed[slot]) corrections_[slot] = {};
    if (renewed[slot] || !node.height_m) readings_[slot].reset();
    if (node.height_m && node.reading_m)
      follow_reading(slot, {*node.height_m, *node.reading_m, node.reading_at}, misplaced[slot]);
  }
  end_refuted_steps(survey);
  end_unfounded_levellings(survey);
  apply_corrections(survey);
  level_one_gap(survey);
  find_own_doubt(survey);
}

// At a step the barometer has gone wrong, and the device is at the height that it had. The barometer has come
// right instead if that height did not suit the ranges, and does so when it reads as before or as the rest.
void RelativeHeights::follow_reading(int slot, const Reading& reading, bool is_misplaced) {
  const Reading last = std::exchange(readings_[slot], reading).value_or(reading);
  const double step_m = reading.height_m - last.height_m;
  Correction& correction = corrections_[slot];
  // Weather that a reference follows moves only the raw reading, and a new datum only the height.
  const double least_m = std::min(std::abs(step_m), std::abs(reading.raw_m - last.raw_m));
  if (least_m > std::max(kLeastStepM, kFastestLiftMS * std::abs(seconds(reading.at - last.at)))) {
    correction = {correction.by_m - step_m, last.height_m + correction.by_m};
    if (is_misplaced) correction = {};
  } else if (correction.levelling != 0 && std::abs(step_m) > kMostClimbM) {
    correction = {};
  }
  if (correction.stepped_from_m && (std::abs(reading.height_m - *correction.stepped_from_m) < kLeastGapM ||
                                    is_level_with_most(reading.height_m, heights_m_)))
    correction = {};
}

void RelativeHeights::observe_own_error(double error_m, double sigma_m) {
  Correction& own = corrections_[kSelf];
  constexpr double kLeastOdds = 20;
  const double log_odds = (square(error_m) - square(error_m - own.by_m)) / (2 * square(sigma_m));
  if (own.stepped_from_m && log_odds > std::log(kLeastOdds)) own = {};
}

// The rise along an edge without any levelling.
double RelativeHeights::stepped_rise_m(const Survey& survey, const Edge& edge) const {
  const auto by_m = [&](int slot) { return corrections_[slot].stepped_from_m ? corrections_[slot].by_m : 0; };
  return survey.rise_m(edge.from, edge.to) + by_m(edge.to) - by_m(edge.from);
}

// A step may be the end of an error whose start went unseen. A range then suits the readings and not their
// corrections. A peer's ranges speak only for its own height, which it could forge anyway.
void RelativeHeights::end_refuted_steps(const Survey& survey) {
  for (const Edge& edge : survey.edges()) {
    if (edge.rank > 0 || !readings_[edge.from] || !readings_[edge.to] ||
        !refutes(survey, edge, stepped_rise_m(survey, edge)) ||
        refutes(survey, edge, survey.rise_m(edge.from, edge.to)))
      continue;
    if (corrections_[edge.from].stepped_from_m) corrections_[edge.from] = {};
    if (edge.from == kSelf && corrections_[edge.to].stepped_from_m) corrections_[edge.to] = {};
  }
}

// A levelling stands while some range from its side to another is too short for the heights without it. A
// stray's also ends with a range that is too short only for the heights with it.
void RelativeHeights::end_unfounded_levellings(const Survey& survey) {
  std::set<std::uint64_t> founded{0};
  SlotSet held_back;
  for (const Edge& edge : survey.edges()) {
    const Correction& from = corrections_[edge.from];
    const Correction& to = corrections_[edge.to];
    if (from.levelling == to.levelling || !readings_[edge.from] || !readings_[edge.to]) continue;
    if (refutes(survey, edge, stepped_rise_m(survey, edge)))
      founded.insert({from.levelling, to.levelling});
    else if (edge.rank == 0 && refutes(survey, edge, survey.rise_m(edge.from, edge.to) + to.by_m - from.by_m))
      held_back.set(edge.from).set(edge.to);
  }
  for (int slot = 0; slot < kSlots; ++slot) {
    Correction& correction = corrections_[slot];
    if (!founded.contains(correction.levelling) || (correction.is_stray && held_back[slot])) correction = {};
  }
}

void RelativeHeights::apply_corrections(const Survey& survey) {
  for (int slot = 0; slot < kSlots; ++slot) {
    std::optional<double>& height_m = heights_m_[slot] = survey.node(slot).height_m;
    if (height_m) *height_m += corrections_[slot].by_m;
  }
}

// Of the gaps in the heights, takes the one that most ranges are too short to cross, and moves the smaller
// side, or else a stray on the larger.
void RelativeHeights::level_one_gap(const Survey& survey) {
  const std::vector<Impossible> impossible = impossible_ranges(survey, heights_m_);
  if (impossible.empty()) return;
  std::vector<double> sorted_m;
  SlotSet measured;
  for (int slot = 0; slot < kSlots; ++slot) {
    measured[slot] = heights_m_[slot].has_value();
    if (const std::optional<double>& height_m = heights_m_[slot]) sorted_m.push_back(*height_m);
  }
  std::ranges::sort(sorted_m);
  const auto upper_is_smaller = [&](std::size_t cut) { return 2 * cut >= sorted_m.size(); };
  const auto smaller_side = [&](std::size_t cut) {
    SlotSet side;
    for (int slot = 0; slot < kSlots; ++slot)
      side[slot] = heights_m_[slot] && (*heights_m_[slot] >= sorted_m[cut]) == upper_is_smaller(cut);
    return side;
  };
  const std::size_t most_wrong = sorted_m.size() / kPeersPerWrong;
  double most_m = 0;
  std::optional<Levelling> chosen;
  for (std::size_t i = 1; i < sorted_m.size(); ++i) {
    const double gap_m = sorted_m[i] - sorted_m[i - 1];
    if (gap_m < kLeastGapM) continue;
    const auto across = std::ranges::count_if(
        impossible, [&](const Impossible& range) { return range.crosses(sorted_m[i]); });
    if (gap_m * static_cast<double>(across) <= most_m) continue;
    const SlotSet smaller = smaller_side(i);
    std::optional<Levelling> levelling =
        level_stray(survey, heights_m_, impossible, sorted_m[i], smaller, most_wrong);
    if (const auto range_m = shortest_across_m(impossible, sorted_m[i], smaller, most_wrong);
        range_m && !levelling)
      levelling = level_with(measured & ~smaller, smaller, *range_m, heights_m_);
    if (!levelling) continue;
    most_m = gap_m * static_cast<double>(across);
    chosen = levelling;
  }
  if (!chosen) return;
  ++levellings_;
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!chosen->moved[slot]) continue;
    const double by_m = corrections_[slot].by_m + chosen->by_m;
    corrections_[slot] =
        std::abs(by_m) < kLeastGapM ? Correction() : Correction{by_m, {}, levellings_, chosen->is_stray};
  }
  apply_corrections(survey);
}

// A short range shows that the barometer at one of its ends is wrong, and not which. The devices at the ends
// that a levelling left alone may be the wrong ones, unless they are many or other ranges hold them.
double RelativeHeights::doubt_by_levelling_m(const Survey& survey, std::uint64_t levelling) const {
  constexpr std::size_t kMostLeftPerMoved = 2;
  const auto has_heights = [&](const Edge& edge) { return readings_[edge.from] && readings_[edge.to]; };
  SlotSet moved;
  SlotSet left;
  double by_m = 0;
  for (int slot = 0; slot < kSlots; ++slot) moved[slot] = corrections_[slot].levelling == levelling;
  for (const Edge& edge : survey.edges()) {
    if (!has_heights(edge) || moved[edge.from] == moved[edge.to] ||
        !refutes(survey, edge, stepped_rise_m(survey, edge)))
      continue;
    left.set(moved[edge.from] ? edge.to : edge.from);
    by_m = corrections_[moved[edge.from] ? edge.from : edge.to].by_m;
  }
  if (!(moved | left)[kSelf] || left.count() > kMostLeftPerMoved * moved.count()) return 0;
  for (const Edge& edge : survey.edges()) {
    if (edge.rank > 0 || !has_heights(edge) || moved[edge.from] || moved[edge.to] ||
        left[edge.from] == left[edge.to])
      continue;
    if (refutes(survey, edge, stepped_rise_m(survey, edge) + (left[edge.to] ? -by_m : by_m))) return 0;
  }
  return std::abs(by_m);
}

void RelativeHeights::find_own_doubt(const Survey& survey) {
  std::set<std::uint64_t> levellings;
  for (const Correction& correction : corrections_) {
    if (correction.levelling != 0) levellings.insert(correction.levelling);
  }
  own_doubt_m_ = 0;
  for (const std::uint64_t levelling : levellings)
    own_doubt_m_ = std::max(own_doubt_m_, doubt_by_levelling_m(survey, levelling));
}

void BarometerClimb::add(const hal::BarometerSample& sample) {
  // A reading that is given again says nothing, and one that is out of order or long after starts afresh.
  if (!samples_.empty() && sample.at == samples_.back().at) return;
  if (!samples_.empty() &&
      !(sample.at > samples_.back().at && sample.at - samples_.back().at <= hal::BarometerSample::kLifeNs))
    samples_.clear();
  samples_.push_back(sample);
  if (samples_.size() > kClimbReadings) samples_.pop_front();
}

double BarometerClimb::rate_m_s() const {
  if (samples_.size() < kClimbReadings) return 0;
  const auto rate_between = [&](std::size_t from, std::size_t to) {
    return (samples_[to].height_m - samples_[from].height_m) /
           (static_cast<double>(samples_[to].at - samples_[from].at) / kNsPerSecond);
  };
  const double mean_m_s = rate_between(0, 2);
  const bool is_steady = std::abs(rate_between(1, 2) - rate_between(0, 1)) < std::abs(mean_m_s);
  return is_steady && std::abs(samples_[2].height_m - samples_[0].height_m) > kLeastClimbM ? mean_m_s : 0;
}

double BarometerClimb::leap_m() const {
  if (samples_.size() < 2 || rate_m_s() != 0) return 0;
  const auto height_m = [](const hal::BarometerSample& sample) {
    return sample.height_m - sample.reference_error_m.value_or(0);
  };
  const double change_m = height_m(samples_.back()) - height_m(samples_[samples_.size() - 2]);
  return std::abs(change_m) > kMostClimbM ? change_m : 0;
}

void BarometerBias::advance(std::optional<double> barometer_m, std::optional<double> reference_error_m,
                            bool is_pressure_height) {
  const bool stepped = barometer_m && barometer_m_ && std::abs(*barometer_m - *barometer_m_) > kMostClimbM;
  weight_ *= stepped ? 0 : 1 - 1 / kMemoryEpochs;
  barometer_m_ = barometer_m;
  reference_error_m_ = reference_error_m;
  is_pressure_height_ = is_pressure_height;
}

void BarometerBias::observe(double height_m, double sigma_m, double lasting_sigma_m) {
  if (!barometer_m_ || !std::isfinite(height_m) || !(sigma_m > 0) || !std::isfinite(sigma_m)) return;
  const double weight = 1 / square(sigma_m);
  weight_ += weight;
  mean_m_ += weight / weight_ * (*barometer_m_ - height_m - mean_m_);
  lasting_m2_ += weight / weight_ * (square(std::max(lasting_sigma_m, kLastingSigmaM)) - lasting_m2_);
}

// The barometer is either sound or wrong, and its difference from the satellites gives the chance of each.
BarometerBias::Estimate BarometerBias::estimate() const {
  const double unreferenced_m = is_pressure_height_ ? kPressureSigmaM : kVenueSigmaM;
  const Estimate prior{reference_error_m_.value_or(0),
                       square(reference_error_m_ ? kReferenceSigmaM : unreferenced_m)};
  if (weight_ == 0) return prior;
  const Estimate seen{mean_m_, 1 / weight_ + lasting_m2_};
  const double apart_m2 = square(seen.bias_m - prior.bias_m);
  const double sound_m2 = prior.variance_m2 + seen.variance_m2;
  const double wrong_m2 = square(kWrongScaleM) + sound_m2;
  const double sound = (1 - kWrongShare) * std::exp(-apart_m2 / sound_m2 / 2) / std::sqrt(2 * kPi * sound_m2);
  const double wrong = kWrongShare * std::sqrt(wrong_m2) / (kPi * (wrong_m2 + apart_m2));
  // Near this difference, Cauchy's distribution is like a Gaussian of this variance.
  const Estimate if_wrong = combined({prior.bias_m, (wrong_m2 + apart_m2) / 2}, seen);
  return either(combined(prior, seen), if_wrong, wrong / (sound + wrong));
}

}  // namespace canopy::relative_nav
