// A field trial: several receivers' recordings, and what is known of where they stood. docs/recordings.md
// describes the file.
#pragma once

#include <map>

#include "hal/hardware.h"
#include "standalone/live_facts.h"
#include "standalone/settings.h"
#include "standalone/systems.h"

namespace canopy::pool {

inline constexpr std::size_t kMaxReceivers = 256;

struct Receiver {
  DeviceId id = 0;
  standalone::Settings settings;  // as for a canopyd that plays the recording; it has a start time
  std::optional<Vec3> offset_m;   // surveyed: east, north and up from the trial's origin
  std::optional<double> up_m;     // of the offset, or known by itself
  bool is_start_checked = false;  // its signal has shown the time without peers
  std::optional<standalone::LiveFacts> live;  // if a live device has recorded it
  // For scoring. No device sees these.
  std::optional<gnss::Geodetic> true_place;
  std::map<Epoch, gnss::Geodetic> true_track;
  bool truth_is_surveyed = false;  // `true_place` comes from `offset_m`
  bool truth_is_void = false;      // the signal contradicts that offset

  // The settings hold the start as it was read from UTC, without these.
  int unlisted_leap_seconds = 0;

  gnss::GpsTime start() const {
    return settings.samples.start.value_or(gnss::GpsTime{}) + unlisted_leap_seconds;
  }
  void set_start(gnss::GpsTime start) { settings.samples.start = start - unlisted_leap_seconds; }
  bool has_truth() const { return true_place || !true_track.empty(); }
};

// Measured once, for the whole trial.
class Distances {
 public:
  // False if the pair has another already.
  bool add(DeviceId a, DeviceId b, double distance_m);
  void remove(DeviceId a, DeviceId b) { metres_.erase(std::minmax(a, b)); }
  void remove(DeviceId id);
  std::optional<double> between(DeviceId a, DeviceId b) const;
  bool empty() const { return metres_.empty(); }
  bool includes(DeviceId id) const;

 private:
  std::map<std::pair<DeviceId, DeviceId>, double> metres_;
};

struct Trial {
  std::string name;
  std::vector<Receiver> receivers;  // all have truth, or none has
  Distances distances;
  hal::Site site;              // the receivers that have an offset
  double origin_height_m = 0;  // rough. Every `up_m` counts from it
  standalone::Systems systems;
  gnss::NavigationData navigation;  // vetted

  // Whether live devices have recorded it all, and no survey adds to what they had.
  bool is_replay() const;
};

// Reads every file but the samples and the sensor logs. A folder stands for a trial of the recordings that
// `canopyd --record` has made in it, or in its folders. Throws InputError, naming the file and the line.
Trial read_trial(const std::filesystem::path& file, const recording::Warn& warn);

}  // namespace canopy::pool
