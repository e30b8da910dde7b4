#include "positioning/own_offset.h"

#include <Eigen/LU>

#include "base/statistics.h"
#include "base/work.h"
#include "integrity/dense.h"
#include "positioning/clock_kernels.h"
#include "positioning/elementwise.h"

namespace canopy::device {
namespace {

using Profile = OwnPower::Profile;

// The places that are tried lie on these circles about the pool's position.
constexpr std::array<double, 13> kRingsM{0, 10, 20, 30, 40, 52, 66, 84, 110, 145, 190, 240, 300};
constexpr int kHeadings = 24;
// Without timestamps the own clock is not the pool's, and a repeater delays the pool's.
constexpr int kClocks = kProfileClocks;
// Beyond so many steps, a profile is empty at every clock.
constexpr int kEmptySteps = OwnPower::kReachSteps + kClocks / 2 + 1;
constexpr int kPaddedSteps = kEmptySteps + kClocks / 2;
static_assert(integrity::kSeveralSystems.wrong_satellites <= 2, "least_shortfall() leaves out no more");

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

// One satellite through a window must not speak for the rest.
std::vector<Profile> levelled(std::vector<Profile> profiles) {
  constexpr double kMostOverMedian = 3;
  constexpr double kNoiseSigmas = 4;
  if (profiles.empty()) return profiles;
  std::vector<double> levels_hz;
  levels_hz.reserve(profiles.size());
  for (const Profile& each : profiles) levels_hz.push_back(each.sums.maxCoeff() / each.per_hz);
  const double most_hz = kMostOverMedian * std::max(median(levels_hz), 0.0);
  for (Profile& each : profiles) {
    const double most = most_hz * each.per_hz + kNoiseSigmas * std::sqrt(each.variance);
    each.scale(most / std::max<double>(each.sums.maxCoeff(), most));
  }
  return profiles;
}

struct Cell {
  Vec3 place_m = Vec3::Zero();
  double sum = -integrity::kUnbounded;
  int clock = 0;
};

// One satellite's power at one cell.
struct Sample {
  const Profile* profile = nullptr;
  Vec3 direction = Vec3::Zero();  // less the rise that all satellites share, which the clock takes up
  float sum = 0;
};

// The sum over satellites at any place and clock.
class Map {
 public:
  explicit Map(std::span<const Profile> profiles)
      : profiles_(profiles),
        sums_(Eigen::ArrayXXf::Zero(2 * kPaddedSteps, std::ssize(profiles))),
        steps_per_m_(profiles.size(), 3) {
    double per_hz = 0;
    for (const Profile& each : profiles) {
      per_hz += each.per_hz;
      mean_ += each.per_hz * each.direction;
    }
    mean_ /= per_hz;
    // No sky is so narrow, and the slopes stay finite.
    Mat3 spread = 1e-4 * Mat3::Identity();
    for (Eigen::Index i = 0; const Profile& each : profiles) {
      spread += each.per_hz / per_hz * (each.direction - mean_) * (each.direction - mean_).transpose();
      sums_.col(i).segment(kPaddedSteps - OwnPower::kReachSteps, each.sums.size()) = each.sums;
      steps_per_m_.row(i++) = (each.direction - mean_.z() * Vec3::UnitZ()) / OwnPower::kStepM;
    }
    slope_ = -spread.topRightCorner<2, 1>() / spread(2, 2);
    upward_ << -spread.topLeftCorner<2, 2>().inverse() * spread.topRightCorner<2, 1>(), 1;
  }

  // The strongest first.
  std::vector<Sample> samples(const Cell& cell) const {
    const std::vector<float> sums = sums_at(cell);
    std::vector<Sample> all;
    all.reserve(sums.size());
    for (std::size_t i = 0; i < sums.size(); ++i)
      all.push_back(
          {&profiles_[i], OwnPower::kStepM * steps_per_m_.row(static_cast<Eigen::Index>(i)), sums[i]});
    std::ranges::sort(all, std::greater{}, &Sample::sum);
    return all;
  }
  std::vector<float> sums_at(const Cell& cell) const {
    std::vector<float> sums(profiles_.size());
    for (Eigen::Index i = 0; i < sums_.cols(); ++i) {
      const long steps = std::lrint(steps_per_m_.row(i).dot(cell.place_m));
      sums[i] = sums_(kEmptySteps + std::clamp<long>(steps, -kEmptySteps, kEmptySteps) + cell.clock, i);
    }
    return sums;
  }
  double clock_m(const Cell& cell) const {
    return (cell.clock - kClocks / 2.0) * OwnPower::kStepM - mean_.z() * cell.place_m.z();
  }

  // Under a lopsided sky, a wrong height makes up for a part of a wrong place. So the places of a ring lie at
  // the heights that are hardest to tell from `from_m`, and another height lies at the place that is.
  std::vector<Vec3> ring(const Vec3& from_m, double radius_m) const {
    std::vector<Vec3> places_m;
    places_m.reserve(kHeadings);
    for (const Vec2& heading : std::span(headings()).first(radius_m > 0 ? kHeadings : 1)) {
      const Vec2 place_m = radius_m * heading;
      places_m.emplace_back(place_m.x(), place_m.y(), from_m.z() + slope_.dot(place_m - from_m.head<2>()));
    }
    return places_m;
  }
  Vec3 raised(const Vec3& from_m, double up_m) const { return from_m + up_m * upward_; }

  Cell best_of(std::span<const Vec3> places_m) const {
    const HighestSum best = highest_sum(sums_, steps_at(places_m));
    return {places_m[static_cast<std::size_t>(best.place)], best.sum, best.clock};
  }

  // The least by which any of these places falls short of a cell's sums, if so many satellites are wrong.
  double shortfall(std::span<const Vec3> places_m, std::span<const float> at_cell, int wrong) const {
    return least_shortfall(sums_, steps_at(places_m), at_cell, wrong);
  }

 private:
  Eigen::MatrixXd steps_at(std::span<const Vec3> places_m) const {
    return integrity::product(steps_per_m_,
                              Eigen::Matrix3Xd::Map(places_m.front().data(), 3, std::ssize(places_m)));
  }

  std::span<const Profile> profiles_;
  Eigen::ArrayXXf sums_;
  Eigen::MatrixX3d steps_per_m_;
  Vec3 mean_ = Vec3::Zero();  // of the directions
  Vec2 slope_ = Vec2::Zero();
  Vec3 upward_ = Vec3::UnitZ();
};

using RingCells = std::array<Cell, kRingsM.size()>;

const Cell& best_of(const RingCells& cells) { return *std::ranges::max_element(cells, {}, &Cell::sum); }

// The best cell of each ring, at the height that fits best.
RingCells search(const Map& map) {
  RingCells cells;
  const auto search_through = [&](const Vec3& place_m) {
    std::ranges::transform(kRingsM, cells.begin(),
                           [&](double m) { return map.best_of(map.ring(place_m, m)); });
  };
  search_through(Vec3::Zero());
  std::vector<Vec3> column_m;
  for (const double up_m : std::span(kRingsM).subspan(1)) {
    for (const double sign : {-1, 1})
      column_m.emplace_back(best_of(cells).place_m + sign * up_m * Vec3::UnitZ());
  }
  if (const Cell other = map.best_of(column_m); other.sum > best_of(cells).sum) search_through(other.place_m);
  return cells;
}

// Where the rings' sums first rise to this.
double nearest_m(const RingCells& cells, double least_sum) {
  std::size_t in = 0;
  while (cells[in].sum < least_sum) ++in;
  if (in == 0) return 0;
  return std::lerp(kRingsM[in], kRingsM[in - 1],
                   (cells[in].sum - least_sum) / (cells[in].sum - cells[in - 1].sum));
}

// The greatest distance at which the shortfall is at most `allowed`. Infinite if the last ring's is.
double furthest_m(double allowed, const auto& shortfall_at) {
  double outer = shortfall_at(kRingsM.back());
  if (outer <= allowed) return integrity::kUnbounded;
  for (std::size_t out = kRingsM.size() - 1; out > 0; --out) {
    const double inner = shortfall_at(kRingsM[out - 1]);
    if (inner <= allowed)
      return std::lerp(kRingsM[out - 1], kRingsM[out], (allowed - inner) / (outer - inner));
    outer = inner;
  }
  return 0;
}

// Some satellites' power at one cell, without so many of the strongest.
struct Total {
  double sum = 0;
  double per_hz = 0;
  double variance = 0;
  double skew = 0;
  double variance_per_hz = 0;

  // The samples are in falling order, and only those that are wanted count.
  Total(std::span<const Sample> samples, int left_out, const auto& is_wanted) {
    for (std::size_t i = 0; i < samples.size(); ++i) {
      if (!is_wanted(i) || left_out-- > 0) continue;
      const Profile& profile = *samples[i].profile;
      sum += samples[i].sum;
      per_hz += profile.per_hz;
      variance += profile.variance;
      skew += profile.skew;
      variance_per_hz += profile.variance_per_hz;
    }
  }
  Total(std::span<const Sample> samples, int left_out)
      : Total(samples, left_out, [](std::size_t) { return true; }) {}
  double level_hz() const { return sum / per_hz; }
  bool stands_out() const {
    const double sigma = std::sqrt(variance);
    return variance > 0 && sum > kShownSigmas * sigma * tail_factor(skew / (variance * sigma));
  }
  // How far under this sum the true place's can lie. With the level unknown, a place's log-likelihood is half
  // its squared deviations.
  double allowed_shortfall() const {
    const double with_signal = variance + variance_per_hz * level_hz();
    return sum - std::sqrt(std::max(square(sum) - 2 * kImplausible * with_signal, 0.0));
  }
};

// The satellites that lie across a long move keep their peaks, and so do those of one elevation if it is up
// or down. So whatever the move, the half of the sound ones that it shifts most must show the signal.
bool shows_whatever_the_move(std::span<const Sample> samples, int wrong) {
  const double least_hz = kLeastShare * Total(samples, wrong).level_hz();
  const std::size_t count = samples.size();
  const double half_per_hz = Total(samples, 0).per_hz * (1 + wrong / static_cast<double>(count)) / 2;
  std::vector<double> shifts(count);
  std::vector<double> ahead_per_hz(count);  // of the satellites that are shifted more
  const auto shows_by = [&](const auto& shift_of) {
    // The index parts equal shifts.
    for (std::size_t i = 0; i < count; ++i)
      shifts[i] = shift_of(samples[i].direction) + 1e-14 * static_cast<double>(i);
    std::ranges::fill(ahead_per_hz, 0);
    // The compiler makes vectors of this loop, where a sort would branch for each pair.
    for (std::size_t other = 0; other < count; ++other) {
      const double shift = shifts[other];
      const double per_hz = samples[other].profile->per_hz;
      for (std::size_t i = 0; i < count; ++i) ahead_per_hz[i] += shift > shifts[i] ? per_hz : 0;
    }
    const Total half(samples, wrong, [&](std::size_t i) { return ahead_per_hz[i] < half_per_hz; });
    return half.stands_out() && half.level_hz() >= least_hz;
  };
  return shows_by([](const Vec3& to) { return to.z(); }) &&
         shows_by([](const Vec3& to) { return -to.z(); }) &&
         std::ranges::all_of(std::span(headings()).first(kHeadings / 2), [&](const Vec2& heading) {
           return shows_by([&](const Vec3& to) { return std::abs(to.head<2>().dot(heading)); });
         });
}

std::vector<Profile> profiles_of(const Contribution& own, const Sum& pool, const Sky& sky) {
  const Solution& solution = pool.solution;
  const double untied_m = are_tied(pool.grids) ? 0 : solution.clock_m;
  std::vector<Profile> profiles;
  profiles.reserve(solution.used.size());
  for (std::size_t i = 0; i < solution.used.size(); ++i) {
    const std::size_t s = solution.used[i];
    const ShiftedSlice& slice = own.slices[s];
    if (!slice.usable) continue;
    const double power_per_hz = gnss::kBitS * gnss::signal_of(sky[s].id).tracked_share();
    const double weight = slice.looks * power_per_hz;
    Profile& profile = profiles.emplace_back(Profile{sky[s].id, sky[s].direction});
    profile.variance = profile.per_hz = weight * power_per_hz;
    profile.skew = profile.variance * (slice.gain - 1) * power_per_hz;
    profile.variance_per_hz = profile.variance * slice.gain * power_per_hz;
    // The pool's own peak may be wrong, beside those that are wrong here.
    const double peak_m =
        pool.joint.images[s].advance_m - solution.residuals_m[i] - solution.clocks_m[i] - untied_m;
    for (int k = -OwnPower::kReachSteps; k <= OwnPower::kReachSteps; ++k) {
      const double advance_m = peak_m + k * OwnPower::kStepM;
      if (std::abs(advance_m) <= hal::kPromptTap * slice.shape->tap_m())
        profile.sums[k + OwnPower::kReachSteps] =
            static_cast<float>(weight) * slice.shape->value_weights(advance_m).dot(slice.taps);
    }
  }
  return profiles;
}

}  // namespace

void Profile::scale(double weight) {
  sums *= static_cast<float>(weight);
  per_hz *= weight;
  variance *= square(weight);
  skew *= weight * square(weight);
  variance_per_hz *= square(weight);
}

OwnPower::OwnPower(const Contribution& own, const Sum& pool, const Sky& sky, double height_m)
    : OwnPower(profiles_of(own, pool, sky), venue_limits(sky).wrong_satellites, height_m) {}

// Other satellites may be wrong in other epochs, so a strong one must not outlast its own in the sums.
OwnPower::OwnPower(std::vector<Profile> profiles, int wrong_satellites, double height_m)
    : profiles_(levelled(std::move(profiles))),
      wrong_satellites_(wrong_satellites),
      epochs_(1),
      height_m_(height_m) {}

void OwnPower::add(const OwnPower& later, double kept) {
  // A hundredth of what the shortest window gives. The satellite has set, or left the pool's solutions.
  constexpr double kLeastPerHz = 1e-5;
  epochs_ = kept * epochs_ + later.epochs_;
  if (later.epochs_ > 0) {
    const double share = later.epochs_ / epochs_;
    height_m2_ = (1 - share) * (height_m2_ + share * square(later.height_m_ - height_m_));
    height_m_ = std::lerp(height_m_, later.height_m_, share);
  }
  wrong_satellites_ = std::max(wrong_satellites_, later.wrong_satellites_);
  for (Profile& each : profiles_) each.scale(kept);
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
  // Fewer sound ones fit a place and a clock anywhere.
  constexpr int kLeastProfiles = 4;
  if (std::ssize(profiles_) < kLeastProfiles + wrong_satellites_) return std::nullopt;
  work::count_us(2, profiles_.size());
  const std::vector<Profile> profiles = levelled(profiles_);
  const Map map(profiles);
  const RingCells cells = search(map);
  const Cell& best = best_of(cells);
  const std::vector<Sample> samples = map.samples(best);
  const Total sound(samples, wrong_satellites_);
  if (!sound.stands_out() || !shows_whatever_the_move(samples, wrong_satellites_)) return std::nullopt;

  const std::vector<float> at_best = map.sums_at(best);
  const double allowed = sound.allowed_shortfall();
  // If the pool's height has changed, the peaks may be of any fifth of the epochs.
  const double unsteady_m = 2 * std::sqrt(height_m2_);
  const auto reach_m = [&](double sign) {
    return unsteady_m + furthest_m(allowed, [&](double up_m) {
             return map.shortfall(std::array{map.raised(best.place_m, sign * up_m)}, at_best,
                                  wrong_satellites_);
           });
  };
  const Total all(samples, 0);
  return OwnOffset{.least_m = nearest_m(cells, best.sum - all.allowed_shortfall()),
                   .likeliest_m = best.place_m.head<2>().norm(),
                   .most_m = furthest_m(allowed,
                                        [&](double ring_m) {
                                          return map.shortfall(map.ring(best.place_m, ring_m), at_best,
                                                               wrong_satellites_);
                                        }),
                   .lowest_m = height_m_ + best.place_m.z() - reach_m(-1),
                   .highest_m = height_m_ + best.place_m.z() + reach_m(1),
                   .level_hz = all.level_hz(),
                   .place_m = best.place_m,
                   .clock_m = map.clock_m(best)};
}

OwnPower::Fitter::Fitter(const OwnPower& power, const OwnOffset& known)
    : profiles_(power.profiles_), known_(known) {
  // One satellite alone swells by up to this factor from one epoch to the next.
  constexpr double kMostOverMean = 6;
  constexpr double kNoiseSigmas = 3;
  for (Fit* list : {&by_sum_hz_, &most_hz_, &weights_}) list->resize(std::ssize(profiles_));
  for (Eigen::Index i = 0; const Profile& each : profiles_) {
    by_sum_hz_[i] = 1 / each.per_hz;
    most_hz_[i] = kMostOverMean * known.level_hz + kNoiseSigmas * std::sqrt(each.variance) / each.per_hz;
    weights_[i++] = square(each.per_hz) / (each.variance + each.variance_per_hz * known.level_hz);
  }
}

void OwnPower::Fitter::move_at(const Vec2& velocity_m_s) {
  if (velocity_m_s_ == velocity_m_s) return;
  velocity_m_s_ = velocity_m_s;
  const Vec2 turn = kPi * gnss::kBitS / gnss::kWavelengthM * velocity_m_s;
  Fit turns(weights_.size());
  for (Eigen::Index i = 0; const Profile& each : profiles_)
    turns[i++] = std::max(std::abs(each.direction.head<2>().dot(turn)), 1e-9);
  kept_ = turns;
  take_sines(kept_);
  kept_ = (kept_ / turns).square();
}

OwnPower::Fit OwnPower::Fitter::operator()(const Vec2& place_m, const Vec2& velocity_m_s) {
  // All satellites fade or swell by this factor from one epoch to the next.
  constexpr double kFading = 2;
  // Of a faint signal's mean level, once its strongest satellites are left out.
  constexpr double kSoundShare = 0.5;
  move_at(velocity_m_s);
  const Vec3 there_m(place_m.x(), place_m.y(), known_.place_m.z());
  Fit seen_hz = Fit::Zero(weights_.size());
  Fit kept = seen_hz;
  for (Eigen::Index i = 0; i < seen_hz.size(); ++i) {
    const Profile& each = profiles_[static_cast<std::size_t>(i)];
    const double steps = kReachSteps + (each.direction.dot(there_m) + known_.clock_m) / kStepM;
    if (!(steps >= 0 && steps < 2 * kReachSteps)) continue;
    const auto below = static_cast<int>(steps);
    const double power = each.sums[below] + (steps - below) * (each.sums[below + 1] - each.sums[below]);
    kept[i] = kept_[i];
    seen_hz[i] = std::min(power * by_sum_hz_[i], most_hz_[i]);
  }
  const double common_hz = (kept * seen_hz * weights_).sum() / ((kept.square() * weights_).sum() + 1e-12);
  const Fit mean_hz =
      kSoundShare * kept * std::clamp(common_hz, known_.level_hz / kFading, known_.level_hz * kFading);
  // Each satellite's level scatters by as much as its mean. So one in a fade says little, and any that shows
  // where it should not says much.
  const Fit scatter = mean_hz.square() * weights_;
  Fit spread = 1 + scatter;
  take_logarithms(spread);
  return (mean_hz * (seen_hz - mean_hz / 2) + scatter * seen_hz.max(0).square() / 2) * weights_ /
             (1 + scatter) -
         spread / 2;
}

double OwnPower::log_odds(const Fit& fit, const Fit& other) const {
  Fit gains = fit - other;
  for (int k = 0; k < wrong_satellites_ && gains.size() > 0; ++k) {
    double& least = *std::ranges::min_element(gains);
    least = std::max(least, 0.0);
  }
  return gains.sum();
}

bool OwnPower::lacks(double level_hz, double within_m) const {
  constexpr double kGoneShare = 0.4;
  constexpr double kGoneSigmas = 3;
  if (profiles_.empty()) return false;
  const std::vector<Profile> profiles = levelled(profiles_);
  const Map map(profiles);
  return std::ranges::all_of(kRingsM, [&](double ring_m) {
    if (ring_m > within_m) return true;
    const Total all(map.samples(map.best_of(map.ring(Vec3::Zero(), ring_m))), 0);
    return all.level_hz() < kGoneShare * level_hz &&
           level_hz * all.per_hz - all.sum > kGoneSigmas * std::sqrt(all.variance);
  });
}

}  // namespace canopy::device
