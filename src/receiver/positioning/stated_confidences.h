// The confidences of the last few fixes. A client sees one stream across a restart, so they outlast one.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/types.h"

namespace canopy::device {

class StatedConfidences {
 public:
  void add(Epoch epoch, int peers, double confidence);
  // A fix with at most half the peers of a recent one states less confidence than that did, even if the
  // remaining peers look better. The count is the one that a client sees, so the own grid is no part of it.
  double most(Epoch epoch, int peers) const;

  void append_to(Bytes& state) const;
  // Returns the state without this part.
  ByteView restore(ByteView state);

 private:
  static constexpr Epoch kEpochs = 5;
  struct Entry {
    Epoch epoch = 0;
    std::int32_t peers = 0;
    double confidence = 0;
  };
  std::array<Entry, kEpochs> entries_{};  // the latest first
};

}  // namespace canopy::device
