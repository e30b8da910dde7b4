#include "positioning/blend.h"

namespace canopy::device {
namespace {

// The ionosphere and a venue's excess paths are in both positions, and the own grid is in the pool. Their
// covariance is taken as this share of the smaller variance.
constexpr double kCommonShare = 0.8;
// The share of fixes whose geometry errs like the Gaussian that its protection level stands for, as when most
// ranges are blocked, and the share that err by the whole of that level's bias, as in a mirrored layout.
constexpr double kLooseShare = 0.1;
constexpr double kMisledShare = 0.03;
// The share of fixes whose own grid errs by three times its deviation, as on a few side peaks.
constexpr double kStrayShare = 0.03;
constexpr double kStrayVariance = 9;
// The same for an own signal that is another place's, while that is not excluded. It may lie any distance
// beyond this one away.
constexpr double kMovedShare = 1e-3;
constexpr double kMovedM = 100;
// Nearer than this to 0 or 1, the weight gains under 1% of the error, and one position is taken whole.
constexpr double kLeastWeight = 0.1;
// A geometry without a bound is taken to be no further off than this.
constexpr double kWorstGeometryM = 1000;

double horizontal_m2(const ErrorModel& model) { return model.signal_m2.topLeftCorner<2, 2>().trace(); }

struct GeometryCase {
  double chance;
  double variance_m2;  // horizontal
};

std::array<GeometryCase, 3> geometry_cases(const Rivals& rivals) {
  const integrity::Allowance& bound = rivals.geometry;
  const double usual_m2 = rivals.pool->geometry_m2.trace();
  const auto limited = [&](double m2) { return std::fmax(std::fmin(m2, square(kWorstGeometryM)), usual_m2); };
  const double loose_m2 = square(integrity::horizontal_level_m(bound)) / -std::log(integrity::kLastingRisk);
  return {{{1 - kLooseShare - kMisledShare, usual_m2},
           {kLooseShare, limited(loose_m2)},
           {kMisledShare, limited(bound.plane_m2.trace() + square(bound.plane_m))}}};
}

Mat2 widened_to(const Mat2& covariance_m2, double trace_m2) {
  return covariance_m2 + (trace_m2 - covariance_m2.trace()) / 2 * Mat2::Identity();
}

// One explanation of the difference between the two positions. The variances are horizontal ones, of the
// errors that the other position does not share.
struct Cause {
  double chance;
  double own_m2;
  double pool_m2;
  double geometry_m2;

  double difference_m2() const { return own_m2 + pool_m2 + geometry_m2; }
  // The own grid is expected to hold its variance's share of the difference.
  double best_weight() const { return own_m2 / difference_m2(); }
};

double common_m2(const Rivals& rivals) {
  return kCommonShare * std::min(horizontal_m2(*rivals.own), horizontal_m2(*rivals.pool));
}

// Either position is sometimes far worse than usual, and the size of their difference shows when. Returns the
// causes with their chances after that evidence, by Bayes's rule.
std::vector<Cause> causes_of(const Rivals& rivals) {
  const double own_m2 = horizontal_m2(*rivals.own) - common_m2(rivals);
  const double pool_m2 = horizontal_m2(*rivals.pool) - common_m2(rivals);
  const double usual_m2 = rivals.pool->geometry_m2.trace();
  std::vector<Cause> causes{
      {kStrayShare, own_m2 + (kStrayVariance - 1) * horizontal_m2(*rivals.own), pool_m2, usual_m2}};
  for (const auto& [chance, geometry_m2] : geometry_cases(rivals))
    causes.push_back({chance, own_m2, pool_m2, geometry_m2});
  if (rivals.own_signal_is_doubted)
    causes.push_back(
        {kMovedShare, own_m2 + std::max(square(kMovedM), rivals.apart_m.squaredNorm()), pool_m2, usual_m2});
  double total = 0;
  for (Cause& cause : causes) {
    const double both_m2 = cause.difference_m2();
    // The floor leaves the widest cause to explain a difference that none of them does.
    cause.chance *= std::exp(-rivals.apart_m.squaredNorm() / both_m2) / both_m2 + 1e-30 * both_m2;
    total += cause.chance;
  }
  for (Cause& cause : causes) cause.chance /= total;
  return causes;
}

}  // namespace

double best_pool_weight(const Rivals& rivals) {
  if (!rivals.own || !rivals.pool) return rivals.pool ? 1 : 0;
  double weight = 0;
  for (const Cause& cause : causes_of(rivals)) weight += cause.chance * cause.best_weight();
  // A geometry whose covariance is not a number leaves none here, and the own grid is taken.
  if (!(weight >= kLeastWeight)) return 0;
  return weight > 1 - kLeastWeight ? 1 : weight;
}

std::vector<Outcome> blend_outcomes(const Rivals& rivals, double pool_weight) {
  if (!rivals.pool) return {{1, *rivals.own}};
  std::vector<Outcome> outcomes;
  if (!rivals.own) {
    for (const auto& [chance, geometry_m2] : geometry_cases(rivals)) {
      outcomes.push_back({chance, *rivals.pool});
      outcomes.back().model.geometry_m2 = widened_to(rivals.pool->geometry_m2, geometry_m2);
    }
    return outcomes;
  }
  for (const Cause& cause : causes_of(rivals)) {
    // Under this cause the truth lies about the position that has the cause's own best weight.
    const double best = cause.best_weight();
    const double signal_m2 =
        common_m2(rivals) + square(1 - best) * cause.own_m2 + square(best) * cause.pool_m2;
    const Vec2 off_m = (best - pool_weight) * rivals.apart_m;
    ErrorModel model = pool_weight < 0.5 ? *rivals.own : *rivals.pool;
    model.signal_m2.topLeftCorner<2, 2>() *= signal_m2 / horizontal_m2(model);
    model.geometry_m2 = square(best) * widened_to(rivals.pool->geometry_m2, cause.geometry_m2) +
                        (1 - square(best)) * rivals.own->geometry_m2 + off_m * off_m.transpose();
    outcomes.push_back({cause.chance, model});
  }
  return outcomes;
}

}  // namespace canopy::device
