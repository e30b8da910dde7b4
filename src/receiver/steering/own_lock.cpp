#include "steering/own_lock.h"

#include "timing/bit_changes.h"
#include "timing/timestamp_check.h"

namespace canopy::device {
namespace {

constexpr double kLikelySigmas = 2.5;
constexpr double kClearSigmas = 6;
// A Doppler sidelobe has a twentieth of the main lobe's power.
constexpr double kLeastShare = 0.3;
constexpr double kFading = 0.9;
constexpr double kMainLobeHz = 20;
constexpr int kLatelyEpochs = 3;

// The best of all clocks has 1.2 deviations in noise, and about 3.2 in the faintest signal that gives a time.
// Each epoch adds the log-likelihood ratio of the two.
constexpr double kBetweenSigmas = 2.2;
constexpr double kEvidencePerSigma = 2.5;
// Noise reaches this in one trial of 1,000.
constexpr double kHeldEvidence = 4;
// So a signal that has gone is missed within two epochs.
constexpr double kMostEvidence = 8;

constexpr int kMostPatienceEpochs = 3600;

}  // namespace

bool OwnLock::shows(const Grid& grid) { return prompt_sigmas(grid) > kClearSigmas; }

void OwnLock::restart() {
  carrier_ = Carrier::kUnseen;
  clear_for_epochs_ = 0;
  evidence_ = 0;
  timeless_epochs_ = 0;
}

void OwnLock::observe(std::span<const BlockSeries> tracks, const Grid& grid) {
  const double sigmas = prompt_sigmas(grid);
  recent_sigmas_ = std::max(sigmas, kFading * recent_sigmas_);
  const bool is_seen = sigmas > std::max(kLikelySigmas, kLeastShare * recent_sigmas_) &&
                       std::abs(common_offset_hz(gps_tracks(tracks)).value_or(0)) < kMainLobeHz;
  carrier_ = !is_seen ? Carrier::kUnseen : sigmas > kClearSigmas ? Carrier::kClear : Carrier::kLikely;
  clear_for_epochs_ = carrier_ == Carrier::kClear ? kLatelyEpochs : std::max(clear_for_epochs_ - 1, 0);
}

bool OwnLock::holds_clock(const Solution& solution) {
  if (!solution.own_signal_sigmas) {
    evidence_ = std::max(evidence_, kHeldEvidence);
    return true;
  }
  const double added = kEvidencePerSigma * (*solution.own_signal_sigmas - kBetweenSigmas);
  evidence_ = std::clamp(evidence_ + added, 0.0, kMostEvidence);
  return evidence_ >= kHeldEvidence;
}

// Each new try waits twice as long, so that a signal which needs minutes still gets them.
bool OwnLock::has_waited_in_vain(const Solution& solution, bool knows_time) {
  if (knows_time) patience_epochs_ = kFirstPatienceEpochs;
  timeless_epochs_ = knows_time ? 0 : timeless_epochs_ + (solution.own_signal_sigmas ? 1 : 0);
  if (timeless_epochs_ < patience_epochs_) return false;
  patience_epochs_ = std::min(2 * patience_epochs_, kMostPatienceEpochs);
  return true;
}

}  // namespace canopy::device
