// What one neighbour has said and shown of its signal and its link, and so how much of a witness it may be.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "integrity/threats.h"
#include "link/message.h"

namespace canopy::integrity {

// The inquiry starts with the first epoch, and its answer goes out at the end of the next.
inline constexpr int kFirstInquiryEpochs = kEnvelope.first_inquiry_s - 3;

// What this device has in one epoch, to judge its neighbours by.
struct OwnState {
  bool knows_time = false;
  bool has_signal = false;           // its grid shows a signal at a reference that neighbours can follow
  Vec2 velocity_m_s = Vec2::Zero();  // of that reference
};

class NeighbourRecord {
 public:
  void hear(const link::Received& received);
  // Its grid has this mean C/N0, in Hz, where it looked. The stamps of this epoch's messages are good if it
  // `knows_time`.
  void measure(double cn0_hz, double sigma_hz, bool knows_time);
  // This device does not know the time, so no message that it has timed so far proves anything.
  void doubt_clock();
  // Ends an epoch. `is_guided` if this device has shown its neighbours where to look for long enough that a
  // witness would have followed.
  void end_epoch(bool is_guided);

  // Epochs since its last message, if there was one.
  std::optional<int> silent_epochs() const { return silent_epochs_; }
  bool is_heard() const { return silent_epochs_ && *silent_epochs_ < kEnvelope.later_inquiry_s; }
  bool withholds_grid() const { return withholds_grid_; }

  // The share of a witness's power that its grids show, from 0 to 1.
  double shown() const;
  // The share that it has lately shown. A neighbour that has lost its signal may find it again.
  double held() const { return std::max(shown(), held_); }
  // The share that it may have though its grids do not show it. One with clocks from ranging may have all of
  // it until it has had the time and the guidance to find its signal. One without states its own limit.
  double unseen() const { return signal_limit_ > 0 ? signal_limit_ : is_tested_ ? 0 : 1; }

  enum class Link : std::uint8_t {
    kTimely,
    kDoubtful,  // some messages seem late, or the clocks that say so may be wrong
    kLate,      // its messages take longer than a witness's may
  };
  Link link() const;
  // Whether the last message that came from it was proven late.
  bool was_late() const { return was_late_; }
  // Whether any of its latest messages seemed late.
  bool seems_late() const;
  // How many of them came in time.
  int timely_messages() const;

 private:
  // The messages that arrived in one epoch.
  struct Arrivals {
    int timely = 0;
    int late = 0;                // by the sender's stamp and this device's clock
    double least_transit_s = 0;  // of the quickest of the late
    bool is_dated = false;       // both clocks knew the time
  };
  int count(int Arrivals::*kind) const;

  std::optional<int> silent_epochs_;
  std::array<Arrivals, kEnvelope.later_inquiry_s> arrivals_{};  // the present epoch first
  std::uint32_t session_ = 0;
  int heard_epochs_ = 0;
  bool was_late_ = false;
  bool is_tested_ = false;
  bool withholds_grid_ = false;
  double signal_limit_ = 0;
  double cn0_hz_ = 0;
  double variance_hz2_ = 0;
  double grids_ = 0;
  double held_ = 0;
  int held_epochs_ = 0;
};

}  // namespace canopy::integrity
