// canopyd's end of the interface to its hardware.
#pragma once

#include <functional>
#include <limits>

#include "frontend/layout.h"

namespace canopy::frontend {

class Receiver final : public hal::Hardware, public hal::SampleSource {
 public:
  using HostClock = std::function<std::int64_t()>;

  // Throws InputError unless `path` is an open feeder's, with its clock set.
  explicit Receiver(const std::string& path, HostClock host_clock = os::monotonic_ns);

  LocalNs now() override;
  hal::Readings poll() override;
  void request_ranging(DeviceId peer) override;

  int samples_per_frame() const override { return samples_per_frame_; }
  std::int64_t end_frame() override;
  std::span<const hal::Sample> frame(std::int64_t index) override;

  // Whether the feeder has written over any frame handed out since the last call. That takes a stall of this
  // process in the middle of reading, and whatever it computed from those frames must be thrown away.
  bool take_overrun();

  // The host's time when the oscillator reads `local`.
  std::int64_t host_time_ns(LocalNs local) const;
  // The same for a deadline. The device learns that its oscillator has jumped back only from its next
  // assistance, so until then its deadlines are also read on the clock from before the jump. As much of
  // the jump as the assistance's own error could hide is taken off them for some seconds more.
  std::int64_t host_deadline_ns(LocalNs due) const;
  bool has_passed(LocalNs due);
  // Of a neighbour in the last list that poll() gave.
  std::optional<os::UdpAddress> address_of(DeviceId neighbour) const;
  void announce(const os::UdpAddress& address);
  bool closed() const { return layout_.closed != 0; }

 private:
  // Readings that were pushed ahead of their time.
  template <typename T>
  struct Early {
    std::uint64_t cursor = 0;
    std::vector<T> waiting;
  };

  template <typename T, std::uint64_t N>
  std::vector<T> take_due(const Ring<T, N>& ring, Early<T>& early, LocalNs time);
  void follow(const ClockReading& clock);
  void poll_navigation(hal::Readings& readings);
  void poll_neighbours(hal::Readings& readings);

  os::Descriptor file_;
  int samples_per_frame_;
  os::SharedMapping mapping_;
  Layout& layout_;
  HostClock host_clock_;

  ClockReading clock_{};
  std::optional<ClockReading> assisted_clock_;
  double time_limit_s_ = 0;
  // From before each recent jump back, with the host's time until which it counts.
  std::vector<std::pair<ClockReading, std::int64_t>> former_clocks_;
  LocalNs latest_ = 0;
  LocalNs started_ = 0;
  std::uint64_t clock_seen_ = 0;
  std::uint64_t assistance_seen_ = 0;
  std::uint64_t neighbours_seen_ = 0;
  std::uint64_t navigation_seen_ = 0;
  Early<hal::MotionSample> motion_;
  Early<hal::BarometerSample> barometer_;
  Early<ArrivingRanging> ranging_;
  std::vector<Neighbour> neighbours_;  // sorted by id
  std::int64_t end_frame_ = 0;
  std::int64_t oldest_handed_out_ = std::numeric_limits<std::int64_t>::max();
};

}  // namespace canopy::frontend
