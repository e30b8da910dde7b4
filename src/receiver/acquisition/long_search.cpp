#include "acquisition/long_search.h"

namespace canopy::device {
namespace {

// A signal between two guesses of the frequency drifts along the code by up to 3.3 m/s, so longer sums gain
// little.
constexpr Epoch kSumEpochs = 40;
// A second of this search costs about six ordinary ones.
constexpr Epoch kRestEpochs = 120;
// They cover an oscillator that is known to 0.13 ppm.
constexpr std::size_t kMostGuesses = 24;
// The lattice of places covers this far.
constexpr double kMostPositionM = 300;
// Among 1e6 cells, noise passes this once in 1,000 sums.
constexpr double kFoundSigmas = 6;

}  // namespace

// Goes on with the satellites that the sums began with. False if one of them has set.
bool LongSearch::keep_satellites(Sky sky) {
  std::erase_if(sky,
                [&](const Satellite& now) { return std::ranges::count(sky_, now.id, &Satellite::id) == 0; });
  if (sky.size() != sky_.size()) return false;
  sky_ = std::move(sky);
  return true;
}

bool LongSearch::begin(const Window& window) {
  const Epoch epoch = window.centre.epoch;
  if (rested_at_ && std::abs(epoch - *rested_at_) < kRestEpochs) return false;
  const std::vector<Guess> guesses =
      SearchPlanner::every_guess(window.assistance.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz, 0);
  const Sky sky = sky_at(window.navigation, window.centre);
  if (guesses.size() > kMostGuesses || window.assistance.position_limit_m > kMostPositionM || sky.empty())
    return false;
  if (sums_.empty() || window.stepped_at != stepped_at_ || !keep_satellites(sky)) {
    sums_.clear();
    for (const Guess& guess : guesses) sums_.emplace_back().guess = guess;
    sky_ = sky;
    first_epoch_ = epoch;
    stepped_at_ = window.stepped_at;
  }
  epochs_ = epoch - first_epoch_;
  for (Sum& sum : sums_) {
    sum.reference = corrected(rounded(window.centre), sum.guess, {});
    // An oscillator that is faster than assumed makes GPS time fall behind.
    sum.reference.advance_clock(-static_cast<double>(epochs_ * sum.guess.oscillator_hz) / gnss::kCarrierHz);
    sum.scan.emplace(sum.reference, sky_, window.from_s, window.to_s);
  }
  return true;
}

void LongSearch::advance(hal::Correlator& correlator) {
  for (Sum& sum : sums_) {
    if (sum.scan) sum.scan->advance(correlator, sum.profiles);
  }
}

std::optional<Reference> LongSearch::finish() {
  std::optional<Reference> found;
  double most_sigmas = 0;
  for (Sum& sum : sums_) {
    sum.blocks += sum.scan ? sum.scan->blocks() : 0;
    sum.scan.reset();
    if (sum.blocks == 0) continue;
    const Detection detection = CollectiveDetector(sky_, sum.profiles, sum.blocks).nearby();
    if (detection.sigmas <= most_sigmas) continue;
    most_sigmas = detection.sigmas;
    if (most_sigmas > kFoundSigmas) found = corrected(sum.reference, {}, detection);
  }
  if (epochs_ + 1 >= kSumEpochs) {
    if (!found) rested_at_ = first_epoch_ + epochs_;
    sums_.clear();
  }
  return found;
}

}  // namespace canopy::device
