// Asks the neighbours that the link has no room for whether they have signal. A device whose own signal may
// be a repeater's must know whether it has ten witnesses, and deaf peers say nothing of the other neighbours.
#pragma once

#include "link/roster.h"

namespace canopy::link {

class WitnessSearch {
 public:
  // Once an epoch: whether the own grid shows signal.
  void note_signal(bool shows_signal);
  // What the device tells its neighbours. Noise passes for signal in one epoch of 40, so it takes most of the
  // last few.
  bool has_signal() const;

  // Call about once a second. `most_asks_per_second` is what the budget and the channel allow.
  void update(LocalNs now, std::span<Contact* const> listed, std::size_t places, double most_asks_per_second);
  // The asks a second for which the budget must leave room.
  double reserved_asks_per_second(LocalNs now) const;
  // The next neighbour to ask, or null. The caller sends it a challenge, and notes that in `asked_at`.
  Contact* take_target(LocalNs now, std::span<Contact* const> listed);

  // For Sample.
  double unheard_with_signal() const { return unheard_with_signal_; }
  double unasked() const { return unasked_; }

 private:
  unsigned signal_epochs_ = 0;  // a bit for each, the latest lowest
  std::optional<LocalNs> searching_since_;
  double asks_per_second_ = 0;
  TokenBucket asks_;
  double unheard_with_signal_ = 0;
  double unasked_ = 0;
};

}  // namespace canopy::link
