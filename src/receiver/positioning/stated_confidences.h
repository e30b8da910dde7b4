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

  // Whether this epoch's fix limits later ones more than restore() allows for, by the state before it. Its
  // own state must then not wait for the next grid's sync.
  bool is_unforeseen(Epoch epoch) const;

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
  // The most peers and the least confidence that the next fix usually has.
  static Entry foreseen_after(const Entry& last);

  std::array<Entry, kEpochs> entries_{};  // the latest first
};

}  // namespace canopy::device
