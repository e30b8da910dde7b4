// Assistance from the settings, the wall clock, a driver's rough position and a RINEX file, which may be
// replaced while the device runs.
#pragma once

#include <stop_token>

#include "standalone/sensor_feed.h"

namespace canopy::standalone {

class Assistant {
 public:
  // Throws InputError unless the navigation file covers the time at `first`, or the device may wait.
  Assistant(const Settings& settings, const Warn& warn, frontend::Feeder& feeder, LocalNs first);

  void run(const Oscillator& oscillator, const SensorFeed& sensors, const std::stop_token& stop);
  // For live samples, `now` must be the present.
  gnss::GpsTime time_at(LocalNs now) const;
  // Throws InputError if the file has become unreadable or stale. The records given before stay in force,
  // unless the file warns of their satellites.
  void renew_navigation(gnss::GpsTime time);
  // From any thread: read the file at the next renewal, whether or not it seems to have changed.
  void request_reload() { reload_ = true; }
  // From any thread: the present GPS second, by the device's last output. The wall clock may be hours from
  // it.
  void note_signal_time(Epoch epoch) { signal_epoch_ = epoch; }

 private:
  // A file's inode, size and times of change.
  using Version = std::array<std::int64_t, 4>;
  static Version version_of(const std::filesystem::path& file);

  const Settings& settings_;
  const Warn& warn_;
  frontend::Feeder& feeder_;
  gnss::NavigationData file_;
  gnss::NavigationData vetted_;
  gnss::NavigationData in_force_;  // of the last file that covered the time, with later warnings
  std::optional<Version> read_version_;
  std::string complaint_;  // the last one about reading the file
  std::optional<gnss::GpsTime> chosen_for_;
  bool chose_for_both_ = false;  // the signal's time too
  std::atomic<Epoch> signal_epoch_ = 0;
  std::string left_out_;  // the last warning about satellites that are not used
  std::atomic<bool> reload_ = false;
};

// For live samples, `now` must be the present. `navigation` may know of a new leap second.
hal::Assistance assistance_at(const Settings& settings, const gnss::NavigationData& navigation, LocalNs now);

double wall_clock_unix_s();

}  // namespace canopy::standalone
