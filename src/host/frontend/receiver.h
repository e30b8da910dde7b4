// canopyd's end of the interface to its hardware.
#pragma once

#include <functional>
#include <limits>

#include "frontend/address_book.h"
#include "frontend/earliest_reading.h"
#include "frontend/layout.h"
#include "frontend/slew_filter.h"

namespace canopy::frontend {

class Receiver final : public hal::Hardware, public hal::SampleSource {
 public:
  using HostNow = std::function<std::int64_t()>;

  // Throws InputError unless `path` is an open feeder's, with its clock set.
  explicit Receiver(const std::string& path, HostNow host_now = os::monotonic_ns,
                    HostNow suspended = os::suspended_ns, HostNow slewed = os::slewed_ns);

  LocalNs now() override;
  hal::Readings poll() override;
  void request_ranging(DeviceId peer, hal::RangingToken token) override;

  int samples_per_frame() const override { return samples_per_frame_; }
  std::int64_t end_frame() override;
  std::span<const hal::Sample> frame(std::int64_t index) override;
  void allow_sleep(const hal::SleepPlan& frames) override;
  // Whether a frame is neither there nor left out with this side's leave.
  bool is_lost(std::int64_t index) const;

  // Whether the feeder has written over any frame handed out since the last call. That takes a stall of this
  // process in the middle of reading, and whatever it computed from those frames must be thrown away.
  bool take_overrun();

  // As TimeKeeper gives them.
  std::int64_t host_time_ns(LocalNs local) const { return keeper_.monotonic_ns_at(local); }
  Deadline deadline(const hal::Output& output, LocalNs due);
  std::optional<TimeKeeper::Held> held_deadline() const { return keeper_.held(); }
  void recall_deadline(const TimeKeeper::Held& held) { keeper_.recall(held); }
  // The user's limit on the delay of the samples. Call it before poll().
  void limit_sample_delay(std::optional<double> delay_s) { sample_delay_s_ = delay_s; }
  // The driver may set its clock by any buffer's arrival, if it has a delay at all.
  void expect_jitter() { earliest_.emplace(); }
  // As TimeKeeper takes it, but that the assistance's limit on its time is added.
  void note_synchronised(std::optional<TimeKeeper::Interval> gps_zero_ns, bool is_sure = true);
  // Of the last list that poll() gave, for the announced socket.
  AddressBook& addresses() { return addresses_; }
  std::optional<os::UdpAddress> address_of(DeviceId neighbour) const {
    return addresses_.address_of(neighbour);
  }
  void announce(const os::UdpAddress& address);
  // What the feeder last said of its radio. It offers nothing until then.
  const RadioLink& link();
  void set_groups(std::span<const hal::GroupId> groups);
  bool closed() const { return layout_.closed != 0; }
  // Whether the path now names another feeder's block. A driver that has crashed never closes its own.
  bool is_replaced() const;

 private:
  // Readings that were pushed ahead of their time.
  template <typename T>
  struct Early {
    std::uint64_t cursor = 0;
    std::vector<T> waiting;
  };

  template <typename T, std::uint64_t N>
  std::vector<T> take_due(const Ring<T, N>& ring, Early<T>& early, LocalNs time);
  void watch_host();
  void allow_for_grown_delay(hal::Assistance& assistance);
  void poll_breaks(hal::Readings& readings);
  void poll_navigation(hal::Readings& readings);
  void poll_neighbours(hal::Readings& readings);

  std::string path_;
  os::Descriptor file_;
  int samples_per_frame_;
  os::SharedMapping mapping_;
  Layout& layout_;
  HostNow host_now_;
  HostNow suspended_;
  HostNow slewed_;

  TimeKeeper keeper_{{host_now_(), suspended_(), slewed_()}};
  std::optional<double> sample_delay_s_;
  std::optional<EarliestReading> earliest_;
  std::int64_t most_delay_ns_ = 0;
  std::int64_t time_limit_ns_ = kMostBacklogNs;
  SlewFilter slew_filter_;
  LocalNs started_ = 0;
  std::int64_t skipped_seen_ = layout_.skipped_frames;
  std::int64_t suspended_told_ns_ = keeper_.suspended_ns();
  std::uint64_t clock_seen_ = 0;
  std::uint64_t assistance_seen_ = 0;
  std::uint64_t neighbours_seen_ = 0;
  std::uint64_t navigation_seen_ = 0;
  std::uint64_t link_seen_ = 0;
  RadioLink link_;
  Early<hal::MotionSample> motion_;
  Early<hal::AccelerationSample> acceleration_;
  Early<hal::BarometerSample> barometer_;
  Early<ArrivingRanging> ranging_;
  AddressBook addresses_;
  std::int64_t end_frame_ = 0;
  std::int64_t oldest_handed_out_ = std::numeric_limits<std::int64_t>::max();
};

}  // namespace canopy::frontend
