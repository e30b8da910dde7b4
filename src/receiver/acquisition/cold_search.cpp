#include "acquisition/cold_search.h"

#include <algorithm>
#include <utility>

namespace canopy::device {
namespace {

// The free fits of one guess try about as much as so many cells would.
constexpr double kFarCells = 1e9;
// A link's usual reach, and the error of a faint peer's place.
constexpr double kLikelyM = 450;
// Slower than this, one guess of the frequency shows most satellites.
constexpr double kLeastMotionMS = 8;
// Each satellite's best frequency holds more power than a common one even at rest, above all where blocks
// straddle the edges of the bits.
constexpr double kMotionLead = 1.5;

// The finer lattice loses 0.3 dB, and the coarser 0.6. Few blocks are not worth the finer one.
double lattice_step_m(int blocks) { return blocks < kWholeWindow / 2 ? 220 : 160; }

}  // namespace

SearchRound::SearchRound(const Reference& centre, Sky sky, const SearchPlan& plan, SearchLimits limits,
                         double from_s, double to_s)
    : sky_(std::move(sky)),
      limits_(std::move(limits)),
      nearby_(sky_),
      quick_(plan.quick),
      makes_shortlist_(plan.blocks == kWholeWindow && limits_.velocities_m_s.empty() &&
                       std::isinf(limits_.clock_m)),
      result_{{}, {centre, {}}} {
  if (limits_.radius_m > kNearbyM || !limits_.velocities_m_s.empty())
    wide_.emplace(sky_, limits_.radius_m, lattice_step_m(plan.blocks), limits_.clock_m);
  if (limits_.likely_m)
    likely_.emplace(sky_, kLikelyM, lattice_step_m(kWholeWindow), limits_.clock_m, *limits_.likely_m);
  const auto count = static_cast<double>(plan.guesses.size());
  const double span_s = std::min((plan.blocks + 1) * gnss::kBitS, to_s - from_s);
  double start_s = from_s;
  trials_.reserve(plan.guesses.size());
  for (const Guess& guess : plan.guesses) {
    // Combs are staggered, so that the work is spread over the second.
    if (!trials_.empty() && !is_same_comb(trials_.back().guess, guess))
      start_s = from_s + (to_s - from_s - span_s) * static_cast<double>(trials_.size()) / count;
    trials_.push_back({guess,
                       start_s + span_s / 2 - kMiddleS,
                       {corrected(centre, guess, {}), sky_, start_s, start_s + span_s},
                       {}});
  }
}

double SearchRound::cost_of_guess(int blocks, double radius_m) {
  constexpr double kPointsPerScan = 250;
  return blocks + 1 + Lattice::points_within(radius_m, lattice_step_m(blocks)) / kPointsPerScan;
}

double SearchRound::sums_of_guess(const SearchLimits& limits) {
  return Lattice::points_within(limits.radius_m, lattice_step_m(kWholeWindow)) *
         whole_vectors(Lattice::clocks_within(limits.clock_m));
}

// A comb scans one satellite at all its guesses before the next, so that the correlator can share the
// spectra.
void SearchRound::advance(hal::Correlator& correlator) {
  for (std::span<Trial> rest = trials_; !rest.empty();) {
    std::size_t teeth = 1;
    while (teeth < rest.size() && is_same_comb(rest[teeth - 1].guess, rest[teeth].guess)) ++teeth;
    const std::span<Trial> comb = rest.first(teeth);
    rest = rest.subspan(teeth);
    const std::int64_t end_sample = correlator.end_sample();
    for (std::size_t s = 0; s < sky_.size(); ++s) {
      for (Trial& trial : comb) trial.scan.advance_satellite(s, end_sample, correlator, trial.profiles);
    }
    for (Trial& trial : comb) {
      // A bank takes its scans in order, and they may not end in order.
      if (trial.scan.is_done() && limits_.velocities_m_s.empty()) judge(trial);
    }
  }
}

bool SearchRound::is_done() const {
  return std::ranges::all_of(trials_, &ProfileScan::is_done, &Trial::scan);
}

// Each reach has its own noise to beat, since the wider ones try more cells.
std::optional<Hit> SearchRound::detect(const CollectiveDetector& detector, const Guess& guess, double after_s,
                                       Detection& detection) const {
  const auto guesses = static_cast<double>(trials_.size());
  double margin = Hit::kLeastMargin;
  double cells = 0;
  const auto consider = [&](const Detection& other, double other_cells) {
    if (const double other_margin = Hit::margin_of(other, other_cells); other_margin > margin)
      std::tie(detection, margin, cells) = std::tuple(other, other_margin, other_cells);
  };
  const bool is_held = limits_.far.position_m == 0;
  if (!is_held) consider(detector.within(nearby_), nearby_.cells() * guesses);
  if (likely_) consider(detector.within(*likely_), likely_->cells() * guesses);
  if (wide_ && limits_.velocities_m_s.empty()) consider(detector.within(*wide_), wide_->cells() * guesses);
  if (const auto far = is_held
                           ? std::nullopt
                           : detector.faraway(limits_.far, margin - Hit::margin_of({}, kFarCells * guesses)))
    consider(*far, kFarCells * guesses);
  if (cells == 0) return std::nullopt;
  if (detection.time_s == 0 && detection.up_m == 0) detection = detector.refined(detection);
  Hit hit(result_.shortlist.centre, guess, detector, detection, cells);
  hit.knows_edge = is_held;
  for (std::size_t s = 0; s < sky_.size(); ++s) {
    const double advance_m = detector.advance_m(s, detection);
    const long lag = std::lround(advance_m / kLagM);
    Patch& patch = hit.patches.emplace_back(Patch::Kind::kOneScan, sky_[s],
                                            hit.base.since_middle_s(hit.seen_at) + after_s);
    copy_lags(detector.profile(s), lag, 0, patch);
    patch.centre_on(static_cast<double>(lag) * kLagM - advance_m, 0);
    patch.blocks = blocks_;
  }
  return hit;
}

void SearchRound::judge(Trial& trial) {
  std::vector<hal::LagProfile> profiles = std::exchange(trial.profiles, {});
  if (profiles.empty()) return;
  blocks_ = std::max(1.0, trial.scan.blocks());
  const CollectiveDetector detector(sky_, profiles, blocks_);
  if (quick_) peaks_.add(profiles, trial.guess.oscillator_hz);
  if (makes_shortlist_)
    result_.shortlist.lists.push_back({trial.guess, detector.candidates(Shortlist::kCandidates)});
  Detection detection;
  if (std::optional<Hit> hit = detect(detector, trial.guess, trial.after_s, detection)) {
    result_.hits.push_back(std::move(*hit));
  }
  if (!limits_.velocities_m_s.empty()) bank_.add(trial.guess, std::move(profiles));
}

void SearchRound::judge_motion() {
  const CollectiveDetector detector(sky_, peaks_.profiles(), blocks_);
  Detection detection;
  std::optional<Hit> hit = detect(detector, {0, trials_.front().guess.edge_ms}, 0, detection);
  if (!hit) return;
  const auto motion = peaks_.fit(sky_, detector, detection, blocks_);
  if (!motion || motion->velocity_m_s.norm() < kLeastMotionMS ||
      std::ranges::any_of(result_.hits, [&](const Hit& at_rest) {
        return at_rest.margin > Hit::kClearMargin / 2 && motion->power <= kMotionLead * at_rest.power;
      }))
    return;
  hit->base.clock_rate += motion->oscillator_hz / gnss::kCarrierHz;
  hit->base.velocity_m_s += motion->velocity_m_s;
  hit->belief.sigma.tail<2>().setConstant(kLeastMotionMS / 2);
  hit->power = motion->power / kMotionLead;
  result_.hits.push_back(std::move(*hit));
}

SearchResult SearchRound::finish() {
  for (Trial& trial : trials_) judge(trial);
  if (!peaks_.profiles().empty()) judge_motion();
  if (auto hit = wide_ ? bank_.best(result_.shortlist.centre, sky_, *wide_, limits_.velocities_m_s, blocks_)
                       : std::nullopt)
    result_.hits.push_back(std::move(*hit));
  for (Hit& hit : result_.hits) hit.saw_sidelobes = quick_ || !limits_.velocities_m_s.empty();
  return std::move(result_);
}

}  // namespace canopy::device
