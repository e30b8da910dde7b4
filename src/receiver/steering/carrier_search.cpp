#include "steering/carrier_search.h"

namespace canopy::device {
namespace {

// One window finds about 13 dB-Hz. This many find a witness's 10 dB-Hz, or limit the signal to a third of
// that.
constexpr int kMostShownSearches = 20;
// The signal may come later, so a device whose bound waits for it begins again after this long.
constexpr int kRestEpochs = 30;
// A peer that has found the signal by itself may have taken this much of its tuner's offset for its clock's
// rate.
constexpr double kPeersRateHz = 300;
// A sum belongs to one reference. Steering moves that by less than this in an epoch.
constexpr double kSameReferenceM = 160;
// An oscillator's rate changes by less in an epoch. A larger change corrects an error, and leaves the own
// carrier.
constexpr double kMostDriftHz = 8;

}  // namespace

void CarrierSearch::plan(const Tracker& tracker, const CarrierMonitor& monitor, Lead lead, bool is_awaited) {
  // Peers can correct the clock's rate after a find, which takes a faint signal off its carrier again. So a
  // bound that waits for the signal needs it to show now.
  const bool is_tuned = is_awaited ? monitor.shows_signal() : monitor.is_tuned();
  if (is_tuned) sum_.reset();
  // The window after a find shows whether that was right, at a sixth of the cost.
  const bool is_missing = tracker.assistance().tuner_limit_hz > 0 && !is_tuned && !found_hz_;
  state_ = State::kIdle;
  if (is_awaited && shown_searches_ >= kMostShownSearches && ++rested_epochs_ > kRestEpochs) {
    shown_searches_ = rested_epochs_ = 0;
    sum_.reset();
  }
  if (!is_missing || lead == Lead::kNone || shown_searches_ >= kMostShownSearches) return;
  state_ = State::kSumming;
  if (lead == Lead::kShown) ++shown_searches_;
}

void CarrierSearch::request() {
  if (state_ == State::kIdle) state_ = State::kChecking;
}

void CarrierSearch::clear() {
  scan_.reset();
  found_hz_.reset();
}

void CarrierSearch::begin(const Tracker& tracker, const Reference& reference, const Sky& sky, double to_s) {
  if (state_ == State::kChecking) {
    const double hz = reference.carrier_offset_hz;
    const OffsetRange range{hz - hal::kMostCarrierOffsetHz, hz + hal::kMostCarrierOffsetHz};
    sum_.reset();
    scanned_ = reference;
    scan_.emplace(scanned_, sky, range, to_s / 4, 3 * to_s / 4);
  } else if (state_ == State::kSumming) {
    carry_sum_to(reference);
    const double reach_hz =
        std::min(tracker.assistance().tuner_limit_hz, hal::kMostCarrierOffsetHz) + kPeersRateHz;
    scan_.emplace(scanned_, sky, OffsetRange{-reach_hz, reach_hz}, 0, to_s);
  }
}

void CarrierSearch::carry_sum_to(const Reference& reference) {
  Reference next = reference;
  next.clock_rate -= corrected_hz_ / gnss::kCarrierHz;
  if (const double hz = (next.clock_rate - scanned_.clock_rate) * gnss::kCarrierHz;
      std::abs(hz) > kMostDriftHz) {
    corrected_hz_ += hz;
    next.clock_rate = scanned_.clock_rate;
  }
  if (!sum_ || std::abs(corrected_hz_) > kPeersRateHz || distance_m(scanned_, next) > kSameReferenceM) {
    sum_.reset();
    corrected_hz_ = 0;
    next = reference;
  }
  scanned_ = next;
}

void CarrierSearch::advance(hal::Correlator& correlator) {
  if (scan_) scan_->advance(correlator);
}

void CarrierSearch::finish() {
  if (!scan_) return;
  CarrierSpectrum spectrum = scan_->spectrum();
  // A signal that has only just come would be diluted in the sum.
  found_hz_ = spectrum.peak_hz();
  if (state_ != State::kSumming) return;
  if (sum_) {
    spectrum.add(*sum_);
    if (const std::optional<double> hz = spectrum.peak_hz()) found_hz_ = hz;
  }
  sum_ = std::move(spectrum);
}

std::optional<double> CarrierSearch::found_hz(const Reference& reference) const {
  if (!found_hz_) return std::nullopt;
  return *found_hz_ + (reference.clock_rate - scanned_.clock_rate) * gnss::kCarrierHz;
}

bool CarrierSearch::corrects(const Reference& reference) const {
  // Steering pulls in an oscillator's carrier from 35 Hz, but nothing pulls in a faint follower's tuner.
  const double least_hz = state_ == State::kSumming ? 10 : 35;
  const std::optional<double> hz = found_hz(reference);
  return hz && std::abs(*hz - reference.carrier_offset_hz) > least_hz;
}

}  // namespace canopy::device
