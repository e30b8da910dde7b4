// The pooled cold start. No device's best cells mean anything alone, but the right cell is among them a
// little more often than any other, and a cluster's shortlists show which that is.
#pragma once

#include <deque>

#include "acquisition/cold_search.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

Bytes encode_shortlist(const Shortlist& shortlist);
std::optional<Shortlist> decode_shortlist(ByteView payload);

class CooperativeSearch {
 public:
  // Starts the next epoch. `free` is this device's assisted place, on a clock that has run on without a step
  // since the last call.
  void begin(const Reference& free);
  // `relative` is the sender's, solved for the local time `instant`.
  void add(const Shortlist& shortlist, const relative_nav::Relative& relative, LocalNs instant);
  // The reference that more votes agree on than chance allows. Those votes are spent.
  std::optional<Reference> winner();
  void clear() { votes_.clear(); }

 private:
  // A correction to the free reference, carried forward to the present epoch.
  struct Vote {
    Epoch cast;
    float east_m;
    float north_m;
    float clock_m;
    float oscillator_hz;
    float edge_rad;
  };
  struct Tally;

  Tally tally_around(const Vote& centre) const;
  std::vector<Vote> crowded_cells() const;

  Reference free_;
  std::deque<Vote> votes_;  // oldest first
};

}  // namespace canopy::device
