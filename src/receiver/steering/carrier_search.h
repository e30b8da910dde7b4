// Looks for this device's carrier at a reference whose code phase is right. Peers with timestamps give a
// device its place, its clock and that clock's rate, but not the offset of its tuner.
#pragma once

#include "acquisition/carrier_scan.h"
#include "steering/carrier_monitor.h"
#include "steering/tracker.h"

namespace canopy::device {

// What peers whose clocks are tied to this device's say of the signal at its reference.
enum class Lead : std::uint8_t {
  kNone,
  kOnTrial,  // one of them has a find there
  kShown,    // their grids show the signal
};

class CarrierSearch {
 public:
  // At the end of each epoch, decides whether the next needs a search. `is_awaited` if the bound is wide
  // until the own signal shows.
  void plan(const Tracker& tracker, const CarrierMonitor& monitor, Lead lead, bool is_awaited);
  // Asks for one search in the next epoch, because the reference may be on a Doppler sidelobe.
  void request();
  bool is_due() const { return state_ != State::kIdle; }
  // Whether the search rests on peers who may be wrong, so that it does not replace the device's other ones.
  bool follows_peers() const { return state_ == State::kSumming; }

  // Forgets the last epoch's search.
  void clear();
  void begin(const Tracker& tracker, const Reference& reference, const Sky& sky, double to_s);
  bool is_running() const { return scan_.has_value(); }
  void advance(hal::Correlator& correlator);
  void finish();
  // The offset that puts a reference on the carrier that this epoch's search has found. Its clock's rate may
  // have changed since the search began.
  std::optional<double> found_hz(const Reference& reference) const;
  // Whether that is so far from the reference's own offset that it should be taken.
  bool corrects(const Reference& reference) const;

 private:
  enum class State : std::uint8_t {
    kIdle,
    kChecking,  // half a window, around the present offset
    kSumming,   // whole windows over the tuner's range, added up until the own signal shows
  };

  void carry_sum_to(const Reference& reference);

  State state_ = State::kIdle;
  int shown_searches_ = 0;  // summed while peers showed the signal
  int rested_epochs_ = 0;   // since the last of those
  std::optional<CarrierSpectrum> sum_;
  double corrected_hz_ = 0;  // the corrections of the rate since that began
  Reference scanned_;        // last, without those corrections
  std::optional<CarrierScan> scan_;
  std::optional<double> found_hz_;
};

}  // namespace canopy::device
