// Learns whether a radio answers surely out to its longest range.
//
// Real radios fail more and more often over the outer half of their reach. A partner who falls silent there
// shows no ride, and a request there is mostly wasted.
#pragma once

#include <array>
#include <optional>

#include "base/types.h"

namespace canopy::relative_nav {

class SureReach {
 public:
  // `share` is the peer's distance in the layout over the longest range, if it has a place.
  void note_request(std::optional<double> share);
  void note_answer(std::optional<double> share);
  // The share of the longest range that takes its place as the radio's reach.
  double share() const;

 private:
  struct Counts {
    double requests = 0;
    double answers = 0;
  };
  using Bands = std::array<Counts, 2>;  // the inner half of the reach, and the rest but for its edge

  void close_batch();

  Bands batch_{};
  Bands totals_{};
  bool fades_ = false;
};

}  // namespace canopy::relative_nav
