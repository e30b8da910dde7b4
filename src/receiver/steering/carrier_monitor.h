// Watches this device's own carrier against the pooled solution. Peers give it their clock rate, but not the
// offset of its tuner, and with that wrong it fixes from their grids while its own holds nothing.
#pragma once

#include "sharing/inbox.h"

namespace canopy::device {

// Of the prompts of the grid's first system, which is GPS if it has any.
double mean_power(const Grid& grid);

class CarrierMonitor {
 public:
  // `own` is null if it had no slices. `steered` is the reference after the epoch's solution, and `grids` are
  // those behind it. `is_new` while the offset has only lately been found. Returns the hertz to add to the
  // reference's carrier offset.
  double observe(const Grid* own, const Reference& steered, std::span<const NamedGrid* const> grids,
                 bool is_new);
  // The part of observe() that needs no steered reference. True if the own signal is far fainter than the
  // pool's.
  bool compare(const Grid* own, std::span<const NamedGrid* const> grids);
  // Whether the own signal is so much weaker than the peers' that its carrier should be searched for now.
  bool wants_search() const { return wants_search_; }
  bool is_tuned() const { return is_tuned_; }
  // Whether the own signal has shown in the last few epochs.
  bool shows_signal() const;
  // Whether it has shown, and is now far fainter than the pool's.
  bool has_gone() const { return is_tuned_ && is_faint_; }
  // Whether a strong pooled signal has just fallen to the power of a Doppler sidelobe.
  bool has_dropped() const { return has_dropped_; }

 private:
  double track(const Grid& own, const Reference& steered, bool is_new);

  double own_power_ = 0;
  double pooled_power_ = 0;
  bool is_faint_ = false;
  bool has_dropped_ = false;
  unsigned faint_epochs_ = 0;
  bool wants_search_ = false;
  bool is_tuned_ = false;     // the own signal has shown
  double last_error_hz_ = 0;  // if it stood out
};

}  // namespace canopy::device
