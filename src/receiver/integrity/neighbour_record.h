// What one neighbour has said and shown of its signal and its link, and so how much of a witness it may be.
#pragma once

#include <array>
#include <optional>

#include "integrity/threats.h"
#include "link/message.h"

namespace canopy::integrity {

// The inquiry starts with the first epoch, and its answer goes out at the end of the next.
inline constexpr int kFirstInquiryEpochs = kEnvelope.first_inquiry_s - 3;

class NeighbourRecord {
 public:
  void hear(const link::Received& received);
  // Its grid has this mean C/N0, in Hz, where it looked. The stamps of this epoch's messages are good if it
  // `knows_time`.
  void measure(double cn0_hz, double sigma_hz, bool knows_time);
  // This device does not know the time, so no message that it has timed so far proves anything.
  void doubt_clock();
  void end_epoch();

  bool is_heard() const { return silent_epochs_ && *silent_epochs_ < kEnvelope.later_inquiry_s; }
  bool withholds_grid() const { return withholds_grid_; }

  // The share of a witness's power that its grids show, from 0 to 1. It may have more.
  double shown() const;

  enum class Link : std::uint8_t {
    kTimely,
    kDoubtful,  // some messages seem late, or the clocks that say so may be wrong
    kLate,      // its messages take longer than a witness's may
  };
  Link link() const;
  // Whether one of its messages of the last 4 s was late, which no witness's is.
  bool is_proven_late() const;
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
    bool has_bad_stamp = false;  // on a late message
  };
  int count(int Arrivals::*kind) const;

  std::optional<int> silent_epochs_;                            // since its last message
  std::array<Arrivals, kEnvelope.later_inquiry_s> arrivals_{};  // the present epoch first
  bool withholds_grid_ = false;
  double cn0_hz_ = 0;
  double variance_hz2_ = 0;
  double grids_ = 0;
};

}  // namespace canopy::integrity
