// Learns how much signal the bounds need, so that a device can sleep through the start of its window.
//
// A window is as long as the neediest device that uses it asks. Each device works out what it needs of its
// own signal and of its peers', and tells them the second. A request can only lengthen a window, so a wrong
// peer can waste CPU but cannot take signal from anyone. Every device keeps every satellite, so the pool's
// contributors are the same draw as without sleep. No bound rests on any of this: each follows from the
// signal that was taken.
#pragma once

#include "device/situation.h"
#include "link/message.h"
#include "positioning/fuse.h"

namespace canopy::device {

class SignalNeeds {
 public:
  // What an epoch has shown.
  struct Outcome {
    const Fusion& fusion;
    bool has_fix = false;
    std::span<const NamedGrid* const> grids{};  // at hand, the own one too
    const Grid* own = nullptr;
    double ride_evidence = 0;  // as in integrity::OlderRide
  };
  void observe(const Outcome& outcome);
  void hear(const link::Requests& requests);

  // The blocks that this device asks to have in each peer's grid, or 0 if any number will do.
  unsigned request() const;
  bool had_fix() const { return had_fix_; }
  // With the peers' requests. A device that `waits_for_signal` has lost it together with its peers, and keeps
  // the length that was enough before. Any other without a fix needs whole windows.
  std::optional<EnoughSignal> enough(bool waits_for_signal) const {
    return had_fix_ || waits_for_signal ? std::optional(last_enough_) : std::nullopt;
  }

 private:
  static constexpr double kWhole = gnss::kBitsPerSecond;

  double need_of_pool(const Outcome& outcome);
  void note_losses(const Outcome& outcome);

  EnoughSignal needs_{kWhole, kWhole};
  EnoughSignal last_enough_{kWhole, kWhole};  // at the last fix, with the peers' requests
  // The largest request of the open epoch, and of the last two, since a message can be lost.
  std::array<unsigned, 3> asked_{};
  std::array<double, 3> bounds_m_{INFINITY, INFINITY, INFINITY};  // of the last epochs
  // A newcomer may take this long to range to its peers and find its signal. Theirs would not hasten that, so
  // it asks for nothing meanwhile.
  int joining_epochs_ = 12;
  double after_loss_ = 0;  // the blocks that it asks for because it has lost a good fix
  bool was_good_ = false;
  bool had_fix_ = false;
};

}  // namespace canopy::device
