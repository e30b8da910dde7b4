#include "positioning/own_offset.h"

#include <numeric>

#include "base/statistics.h"
#include "base/work.h"

namespace canopy::device {
namespace {

using Profile = OwnPower::Profile;

// The places that are tried lie on these circles about the pool's position.
constexpr std::array<double, 13> kRingsM{0, 10, 20, 30, 40, 52, 66, 84, 110, 145, 190, 240, 300};
constexpr int kHeadings = 24;
// Without timestamps the own clock is not the pool's, and a repeater delays the pool's.
constexpr int kClocks = 32;
using Clocks = Eigen::Array<float, kClocks, 1>;
constexpr int kPaddedSteps = static_cast<int>(kRingsM.back() / OwnPower::kStepM) + 2 + kClocks / 2;

// The true place's log-likelihood is this far under the highest in four epochs of a thousand.
constexpr double kImplausible = 5.5;
// Noise gets a try in every epoch, at every place along a move.
constexpr double kShownSigmas = 4.5;
// A strong signal's sidelobes have far less than this share of its power.
constexpr double kLeastShare = 0.2;

const std::array<Vec2, kHeadings>& headings() {
  static const auto all = [] {
    std::array<Vec2, kHeadings> units;
    for (int k = 0; k < kHeadings; ++k)
      units[k] = {std::cos(2 * kPi * k / kHeadings), std::sin(2 * kPi * k / kHeadings)};
    return units;
  }();
  return all;
}

// A profile as it enters the sum over satellites.
struct Row {
  const Profile* profile = nullptr;
  double weight = 1;
  Eigen::Array<float, 2 * kPaddedSteps + 1, 1> sums = decltype(sums)::Zero();

  auto by_clock(const Vec2& place_m) const {
    const long steps = std::lrint(profile->direction.dot(place_m) / OwnPower::kStepM);
    return sums.segment<kClocks>(kPaddedSteps - kClocks / 2 + steps);
  }
};

// One satellite through a window must not speak for the rest.
std::vector<Row> rows_of(std::span<const Profile> profiles) {
  constexpr double kMostOverMedian = 3;
  constexpr double kNoiseSigmas = 4;
  std::vector<double> levels_hz;
  levels_hz.reserve(profiles.size());
  for (const Profile& each : profiles) levels_hz.push_back(each.sums.maxCoeff() / each.per_hz);
  const double most_hz = kMostOverMedian * std::max(median(levels_hz), 0.0);
  std::vector<Row> rows;
  rows.reserve(profiles.size());
  for (const Profile& each : profiles) {
    const double most = most_hz * each.per_hz + kNoiseSigmas * std::sqrt(each.variance);
    Row& row = rows.emplace_back(Row{&each, most / std::max<double>(each.sums.maxCoeff(), most)});
    row.sums.segment(kPaddedSteps - OwnPower::kReachSteps, each.sums.size()) =
        static_cast<float>(row.weight) * each.sums;
  }
  return rows;
}

struct Cell {
  Vec2 place_m = Vec2::Zero();
  double sum = -integrity::kUnbounded;
  int clock = 0;
};

Cell best_on_ring(std::span<const Row> rows, double radius_m) {
  Cell best;
  for (const Vec2& heading : std::span(headings()).first(radius_m > 0 ? kHeadings : 1)) {
    Clocks sums = Clocks::Zero();
    for (const Row& row : rows) sums += row.by_clock(radius_m * heading);
    if (sums.maxCoeff() <= best.sum) continue;
    best.place_m = radius_m * heading;
    best.sum = sums.maxCoeff(&best.clock);
  }
  return best;
}

// Some satellites' power at one cell.
struct Total {
  double sum = 0;
  double per_hz = 0;
  double variance = 0;
  double skew = 0;
  double variance_per_hz = 0;

  void add(const Row& row, const Cell& cell) {
    sum += row.by_clock(cell.place_m)[cell.clock];
    per_hz += row.weight * row.profile->per_hz;
    variance += square(row.weight) * row.profile->variance;
    skew += row.weight * square(row.weight) * row.profile->skew;
    variance_per_hz += square(row.weight) * row.profile->variance_per_hz;
  }
  double level_hz() const { return sum / per_hz; }
  bool stands_out() const {
    const double sigma = std::sqrt(variance);
    return sum > kShownSigmas * sigma * tail_factor(skew / (variance * sigma));
  }
};

// The satellites that lie across a long move keep their peaks. So whatever its heading, the half that lies
// most along it must show the signal.
bool shows_on_every_heading(std::span<const Row> rows, const Cell& cell, const Total& all) {
  std::vector<std::pair<double, const Row*>> by_reach(rows.size());
  for (const Vec2& heading : std::span(headings()).first(kHeadings / 2)) {
    std::ranges::transform(rows, by_reach.begin(), [&](const Row& row) {
      return std::pair(std::abs(row.profile->direction.dot(heading)), &row);
    });
    std::ranges::sort(by_reach, std::greater{});
    Total along;
    for (const auto& [reach, row] : by_reach) {
      if (2 * along.per_hz < all.per_hz) along.add(*row, cell);
    }
    if (!along.stands_out() || along.level_hz() < kLeastShare * all.level_hz()) return false;
  }
  return true;
}

}  // namespace

OwnPower::OwnPower(const Contribution& own, const Sum& pool, const Sky& sky) {
  const bool are_tied =
      std::ranges::all_of(pool.grids, [](const Contribution* grid) { return grid->alignment.clock_known; });
  profiles_.reserve(pool.solution.used.size());
  for (const std::size_t s : pool.solution.used) {
    const ShiftedSlice& slice = own.slices[s];
    if (!slice.usable) continue;
    const double power_per_hz = gnss::kBitS * gnss::signal_of(sky[s].id).tracked_share();
    const double weight = slice.looks * power_per_hz;
    Profile& profile = profiles_.emplace_back(Profile{sky[s].id, sky[s].direction.head<2>()});
    profile.variance = profile.per_hz = weight * power_per_hz;
    profile.skew = profile.variance * (slice.gain - 1) * power_per_hz;
    profile.variance_per_hz = profile.variance * slice.gain * power_per_hz;
    const double peak_m = pool.joint.images[s].advance_m - (are_tied ? 0 : pool.solution.clock_m);
    for (int k = -kReachSteps; k <= kReachSteps; ++k) {
      const double advance_m = peak_m + k * kStepM;
      if (std::abs(advance_m) <= hal::kPromptTap * slice.shape->tap_m())
        profile.sums[k + kReachSteps] =
            static_cast<float>(weight) * slice.shape->value_weights(advance_m).dot(slice.taps);
    }
  }
}

void OwnPower::add(const OwnPower& later, double kept) {
  // A hundredth of what the shortest window gives. The satellite has set, or left the pool's solutions.
  constexpr double kLeastPerHz = 1e-5;
  for (Profile& each : profiles_) {
    each.sums *= static_cast<float>(kept);
    each.per_hz *= kept;
    each.variance *= square(kept);
    each.skew *= kept * square(kept);
    each.variance_per_hz *= square(kept);
  }
  std::erase_if(profiles_, [](const Profile& each) { return each.per_hz < kLeastPerHz; });
  for (const Profile& added : later.profiles_) {
    const auto held = std::ranges::find(profiles_, added.id, &Profile::id);
    if (held == profiles_.end()) {
      profiles_.push_back(added);
      continue;
    }
    held->direction = added.direction;
    held->sums += added.sums;
    held->per_hz += added.per_hz;
    held->variance += added.variance;
    held->skew += added.skew;
    held->variance_per_hz += added.variance_per_hz;
  }
}

std::optional<OwnOffset> OwnPower::offset() const {
  // Fewer fit a place and a clock anywhere.
  constexpr std::size_t kLeastProfiles = 4;
  if (profiles_.size() < kLeastProfiles) return std::nullopt;
  work::count_us(2, profiles_.size());
  const std::vector<Row> rows = rows_of(profiles_);
  std::array<Cell, kRingsM.size()> cells;
  std::ranges::transform(kRingsM, cells.begin(), [&](double m) { return best_on_ring(rows, m); });
  const Cell& best = *std::ranges::max_element(cells, {}, &Cell::sum);
  Total all;
  for (const Row& row : rows) all.add(row, best);
  if (!all.stands_out() || !shows_on_every_heading(rows, best, all)) return std::nullopt;

  // With the level unknown, a place's log-likelihood is half its squared deviations.
  const double variance = all.variance + all.variance_per_hz * all.level_hz();
  const double least_sum = std::sqrt(std::max(square(best.sum) - 2 * kImplausible * variance, 0.0));
  // Where the sums fall to that, between a ring that is plausible and one that is not.
  const auto edge_m = [&](std::size_t in, std::size_t out) {
    return std::lerp(kRingsM[in], kRingsM[out],
                     (cells[in].sum - least_sum) / (cells[in].sum - cells[out].sum));
  };
  std::size_t first = 0;
  while (cells[first].sum < least_sum) ++first;
  std::size_t last = cells.size() - 1;
  while (cells[last].sum < least_sum) --last;
  return OwnOffset{first > 0 ? edge_m(first, first - 1) : 0,
                   best.place_m.norm(),
                   last + 1 < cells.size() ? edge_m(last, last + 1) : integrity::kUnbounded,
                   all.level_hz(),
                   best.place_m,
                   (best.clock - kClocks / 2.0) * kStepM};
}

double OwnPower::fit(const OwnOffset& known, const Vec2& place_m, const Vec2& velocity_m_s) const {
  // All satellites fade or swell by this factor from one epoch to the next, and one alone by the other.
  constexpr double kFading = 2;
  constexpr double kMostOverMean = 6;
  constexpr double kNoiseSigmas = 3;
  double sum = 0;
  double per_hz = 1e-12;
  double all_per_hz = 1e-12;
  double variance = 1e-12;
  for (const Profile& each : profiles_) {
    all_per_hz += each.per_hz;
    variance += each.variance + each.variance_per_hz * known.level_hz;
    const double steps = kReachSteps + (each.direction.dot(place_m) + known.clock_m) / kStepM;
    if (!(steps >= 0 && steps < 2 * kReachSteps)) continue;
    const auto below = static_cast<int>(steps);
    const double power = each.sums[below] + (steps - below) * (each.sums[below + 1] - each.sums[below]);
    const double turn = kPi * gnss::kBitS * each.direction.dot(velocity_m_s) / gnss::kWavelengthM;
    const double kept = std::abs(turn) > 1e-3 ? square(std::sin(turn) / turn) : 1;
    sum += kept * std::min(power, kMostOverMean * known.level_hz * each.per_hz +
                                      kNoiseSigmas * std::sqrt(each.variance));
    per_hz += square(kept) * each.per_hz;
  }
  const double level_hz = std::clamp(sum / per_hz, known.level_hz / kFading, known.level_hz * kFading);
  return level_hz * (sum - level_hz * per_hz / 2) * all_per_hz / variance;
}

bool OwnPower::lacks(double level_hz, double within_m) const {
  constexpr double kGoneShare = 0.4;
  constexpr double kGoneSigmas = 3;
  if (profiles_.empty()) return false;
  const std::vector<Row> rows = rows_of(profiles_);
  return std::ranges::all_of(kRingsM, [&](double ring_m) {
    if (ring_m > within_m) return true;
    const Cell best = best_on_ring(rows, ring_m);
    Total all;
    for (const Row& row : rows) all.add(row, best);
    return all.level_hz() < kGoneShare * level_hz &&
           level_hz * all.per_hz - all.sum > kGoneSigmas * std::sqrt(all.variance);
  });
}

}  // namespace canopy::device
