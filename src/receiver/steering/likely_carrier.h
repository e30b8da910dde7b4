// Where the own carrier probably is, within an assistance's limit that is too wide to search for a faint
// signal. It only says where to look first.
#pragma once

#include <deque>

#include "base/flat_map.h"
#include "positioning/fuse.h"

namespace canopy::device {

// An oscillator drifts by up to 2 ppb a second.
inline constexpr double kUsualRampHzPerS = 3;

struct CarrierBand {
  double clock_rate = 0;
  double carrier_offset_hz = 0;
  double limit_hz = 0;  // either way

  void tune(Reference& reference) const {
    reference.clock_rate = clock_rate;
    reference.carrier_offset_hz = carrier_offset_hz;
  }
};

class LikelyCarrier {
 public:
  // This reference has given fixes, and holds most of its satellites.
  void note_proven(const Reference& reference) { proven_ = reference; }
  // Timestamps that lie off the samples give no clock, but they still tie the rates of two oscillators.
  void note_exchanges(std::span<const hal::RangingResult> results, LocalNs now);
  // Whether the last exchange had no timestamps at all.
  bool has_bare_distances() const { return has_bare_distances_; }
  // By the last fixes, or else by the confirmed senders of `grids`. Nothing that the assistance rules out.
  std::optional<CarrierBand> band(Epoch epoch, const hal::Assistance& assistance,
                                  std::span<const NamedGrid* const> grids) const;
  // The place, velocity and carrier of the last fix. After a restart its `middle` means nothing. A state of
  // an earlier version holds no place, and gives nothing here.
  std::optional<Reference> last_fix() const { return proven_ && is_valid(*proven_) ? proven_ : std::nullopt; }
  double tuner_hz() const { return proven_ ? proven_->carrier_offset_hz : 0; }

  // Adds what must outlast a restart to the end of a state.
  void append_to(Bytes& state) const;
  // Takes that off again, and returns the rest. A state need not have it.
  ByteView restore(ByteView state);

 private:
  struct Pair {
    LocalNs heard_at = 0;
    LocalNs at = 0;  // of the last exchange that was used, by its own stamps
    std::int64_t offset_ns = 0;
    std::deque<double> rates;  // by which the peer's stamps have lately run faster
  };

  std::optional<double> rate_by_peers(const hal::Assistance& assistance,
                                      std::span<const NamedGrid* const> grids) const;

  std::optional<Reference> proven_;
  FlatMap<DeviceId, Pair> pairs_;
  bool has_bare_distances_ = false;
};

}  // namespace canopy::device
