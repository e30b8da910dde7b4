// The front end as the device sees it, less the systems that are not used, with a record of what it has
// delivered.
#pragma once

#include <utility>

#include "bulletin/orbit_source.h"
#include "daemon/status.h"
#include "daemon/time_check.h"
#include "frontend/receiver.h"
#include "os/scheduling.h"
#include "standalone/systems.h"

namespace canopy::daemon {

class InputMonitor final : public hal::Hardware {
 public:
  // A front end that correlates by itself has no samples to watch. `sample_delay_s` is the user's limit.
  InputMonitor(frontend::Receiver& front_end, standalone::Systems systems, bool has_samples,
               std::optional<double> sample_delay_s = {})
      : front_end_(front_end), systems_(std::move(systems)), has_samples_(has_samples) {
    front_end.limit_sample_delay(sample_delay_s);
  }

  LocalNs now() override { return front_end_.now(); }
  std::optional<std::int64_t> host_now_ns() override { return os::monotonic_ns(); }
  std::optional<std::int64_t> computed_ns() override { return os::thread_cpu_ns(); }
  // Throws InputError if neither the driver nor the user has limited the delay of the samples.
  hal::Readings poll() override;
  void request_ranging(DeviceId peer, hal::RangingToken token) override {
    front_end_.request_ranging(peer, token);
    has_requested_ = true;
  }
  // Whether the device has asked for ranging since the last call.
  bool take_has_requested() { return std::exchange(has_requested_, false); }

  // Call these two after each step of the device.
  void follow(const bulletin::Held& held);
  void count_frames();
  // Call every second or two while the device has yet to find a signal.
  void check_time();
  // Call as often with the present GPS second, where the assistance's time is only a wall clock's.
  void note_signal_time(Epoch epoch) { signal_time_ = {epoch, 0}; }
  // With the records of a bulletin. Null until either has come.
  std::shared_ptr<const gnss::NavigationData> navigation() const { return navigation_; }
  Inputs inputs() const;
  const std::optional<hal::Assistance>& assistance() const { return assistance_; }

 private:
  frontend::Receiver& front_end_;
  standalone::Systems systems_;
  bool has_samples_;
  std::optional<std::int64_t> end_frame_;  // once one has come
  std::int64_t frame_seen_ns_ = os::monotonic_ns();
  std::int64_t counted_ns_ = frame_seen_ns_;
  std::uint64_t lost_frames_ = 0;
  std::uint64_t rangings_ = 0;
  bool has_requested_ = false;
  bool is_assistance_bad_ = false;
  std::optional<hal::Assistance> assistance_;
  std::optional<gnss::GpsTime> signal_time_;
  std::shared_ptr<const gnss::NavigationData> navigation_;
  std::shared_ptr<const gnss::NavigationData> own_navigation_;
  bulletin::OrbitSource all_systems_;
  std::optional<bulletin::Label> bulletin_;
  std::string left_out_;  // by that bulletin, as last reported
  TimeCheck time_check_;
};

// Seconds from `time` until half of the satellites that have any record have no valid one. Those that have
// set at `place` do not count, since one station's file has only their old records.
double ephemeris_left_s(const gnss::NavigationData& navigation, gnss::GpsTime time,
                        const std::optional<gnss::Geodetic>& place = {});

}  // namespace canopy::daemon
