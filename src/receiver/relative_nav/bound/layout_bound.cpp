#include "relative_nav/bound/layout_bound.h"

#include "base/work.h"
#include "relative_nav/bound/minima.h"
#include "relative_nav/bound/shape_check.h"
#include "relative_nav/bound/wrong_height.h"

namespace canopy::relative_nav {
namespace {

// A grid that is shifted wrong by more than this misses the pool's peak, so its error does not average.
constexpr double kAveragingM = 60;
// A second solution is not worth its time unless it could be this much narrower before faults are allowed
// for.
constexpr double kLeastWidening = 1.3;
// Any of many epochs may give a proof that later ones rest on, so each has a far smaller risk than a fix.
constexpr double kLastingProofLoss = 1.5 * kDecisiveLoss;

const std::array<Swing, 1> kNoSwing{};

// Where the rotation is so poorly known that grids miss each other, the peak may follow any few of them.
double unaveraged_m(const Problem& problem, const Term& rotated) {
  const double chord = std::min(2.0, rotated.level_m() / (problem.lever_m.norm() + 1e-9));
  const Vec2 middle_m =
      problem.layout().places[kSelf].position_m - problem.lever_m / problem.lever.coefficients[kSelf];
  double sum_m = 0;
  for (int slot = 1; slot < kSlots; ++slot) {
    const double wrong_m = chord * (problem.layout().places[slot].position_m - middle_m).norm();
    sum_m -= problem.lever.coefficients[slot] * std::max(0.0, wrong_m - kAveragingM);
  }
  return sum_m;
}

// How many times wider wrong peers make the deviation of the remembered rotation. They do as much to this
// epoch's.
double widening_of(std::span<const Swing> swings) {
  const Swing& worst =
      std::ranges::max(swings, {}, [](const Swing& swing) { return swing.term.variance_m2; });
  return std::max(kLeastWidening, std::sqrt(worst.term.variance_m2 / (swings.front().term.variance_m2 + 1)));
}

}  // namespace

LayoutBound::Linear LayoutBound::linear_of(std::span<const Separation::Estimate> estimates,
                                           std::span<const Swing> swings) {
  if (estimates.empty()) return {};
  std::vector<const Region*> regions;
  double frame_variance_m2 = 0;
  for (const Separation::Estimate& estimate : estimates) {
    regions.push_back(&estimate.region);
    frame_variance_m2 = std::max(frame_variance_m2, estimate.frame_variance_m2);
  }
  return {Region::cover(regions, swings), frame_variance_m2};
}

LayoutBound::LayoutBound(const Problem& whole)
    : whole_(whole), sky_(whole), remembered_(whole), raised_(own_move_if_raised(whole)) {}

// The rotation comes from this epoch's sky or from memory, whichever gives less. Each holds by itself.
LayoutBound::Linear LayoutBound::linear_of(const Assessment& assessment, std::span<const Swing> swings) {
  Linear best = std::min(linear_of(assessment.in_frame, swings), linear_of(assessment.by_sky, kNoSwing),
                         [](const Linear& a, const Linear& b) { return a.term.cost_m() < b.term.cost_m(); });
  best.term.offset_m = std::max(best.term.offset_m, assessment.if_level_m);
  // The raised place lies along the same valley as the linear solution, so only what lies beyond that counts.
  const double frame_m = best.term.offset_m + kSigmas * std::sqrt(best.frame_variance_m2);
  best.term.offset_m += std::max(0.0, assessment.if_raised_m - frame_m);
  return best;
}

// Over a fifth of the devices in the layout can be wrong only if other neighbours go unheard, as a crowd that
// has been left behind may. The proven shape covers that case. A real vehicle may have turned since the
// proof, so the present evidence must still cover a wrong fifth by itself.
std::vector<Swing> LayoutBound::best_swings(const Problem& longest) const {
  std::vector<Swing> present = remembered_.swings(longest.faults.peers);
  const auto fifth = static_cast<int>(longest.layout().count() / kPeersPerWrong);
  if (longest.faults.peers <= fifth || widest_level_m(present) < kSmallLevelM) return present;
  std::vector<Swing> with_shape = ShapeCheck(longest).swings(whole_);
  if (with_shape.empty()) return present;
  const std::vector<Swing> of_fifth = remembered_.swings(fifth);
  with_shape.insert(with_shape.begin(), of_fifth.begin(), of_fifth.end());
  return widest_level_m(with_shape) < widest_level_m(present) ? with_shape : present;
}

// Each kind of evidence holds by itself.
Mirror LayoutBound::best_evidence_of_hand(const Problem& longest) const {
  Mirror best = std::ranges::max(sky_.mirror(longest), remembered_.mirror(longest), {}, &Mirror::loss);
  // The shape may have been proven outside the envelope, so the present evidence as a whole must bear it out.
  if (best.loss < kLastingProofLoss && std::max(sky_.lead(), remembered_.lead()) > kDecisiveLoss)
    best.loss = std::max(best.loss, ShapeCheck(longest).mirror_loss());
  return best;
}

LayoutBound::Assessment LayoutBound::assess(const Problem& longest, std::span<const Swing> swings) {
  using Turned = Separation::Turned;
  work::count_us(3, longest.layout().count());
  if (!separation_) separation_.emplace(longest, sky_.places());
  const auto rest_of = [&](Turned turned, const Mat2& matrix) {
    return separation_->without_worst(longest, turned, matrix.transpose() * longest.estimate_m());
  };
  Assessment assessment;
  if (separation_->ok()) {
    assessment.in_frame = rest_of(Turned::kNo, longest.rotation.best);
    const Term least{0, separation_->least_variance_m2(longest, Turned::kBySky)};
    if (least.level_m() * widening_of(swings) < linear_of(assessment, swings).term.level_m())
      assessment.by_sky = rest_of(Turned::kBySky, sky_.matrix());
    assessment.if_level_m = std::max(separation_->move_if_level_m(longest), move_if_solid_m(longest));
  }
  assessment.if_raised_m = raised_.level_m();
  const Mirror mirror = best_evidence_of_hand(longest);
  Ambiguity mirrored;
  mirrored.include(mirror.apart_m, mirror.loss);
  assessment.mirror = Term::of(mirrored);
  const Term frame{0, linear_of(assessment, swings).frame_variance_m2};
  Ambiguity others = other_minima(longest, frame.level_m());
  others.include(sky_.own_doubt());
  assessment.minima = Term::of(others);
  assessment.proves_hand = mirror.loss > kLastingProofLoss && assessment.minima.level_m() < kSmallLevelM;
  return assessment;
}

Bound LayoutBound::bound(const Problem& longest) {
  work::count_us(2, longest.layout().count());
  const std::vector<Swing> swings = best_swings(longest);
  const bool is_small =
      assessment_ && assessment_->by_sky.empty() &&
      (linear_of(*assessment_, kNoSwing).term + assessment_->mirror + assessment_->minima).level_m() <
          kSmallLevelM;
  if (!is_small) assessment_ = assess(longest, swings);
  const Linear linear = linear_of(*assessment_, swings);
  const Term rotated{0, std::max(0.0, linear.term.variance_m2 - linear.frame_variance_m2)};
  const double contradiction_m = sky_.contradiction_m(longest);
  const std::array<std::pair<double, GeometryCause>, 5> causes{
      {{Term{0, linear.frame_variance_m2}.level_m(), GeometryCause::kRanges},
       {rotated.level_m(), GeometryCause::kRotation},
       {assessment_->mirror.level_m(), GeometryCause::kMirrorImage},
       {assessment_->minima.level_m(), GeometryCause::kOtherLayout},
       {contradiction_m, GeometryCause::kSkyDisagrees}}};
  return {linear.term + assessment_->mirror + assessment_->minima +
              Term{contradiction_m + unaveraged_m(longest, rotated), 0},
          std::ranges::max(causes).second};
}

std::optional<AngleError> LayoutBound::proven_angle(const Problem& longest) const {
  if (!assessment_ || !assessment_->proves_hand || sky_.contradiction_m(longest) > 0) return std::nullopt;
  return remembered_.angle_error(longest.faults.peers);
}

}  // namespace canopy::relative_nav
