// The simulated world: a pure function of scenario, seed, device and time.
// Every time here is in true seconds since the start of the run.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "gnss/codes.h"
#include "gnss/navigation.h"
#include "world/anchors.h"
#include "world/device.h"
#include "world/scenario.h"
#include "world/witnesses.h"

namespace canopy::world {

// What befell one real machine of a run, outside the scenario. Only the envelope takes notice of it.
struct Mishaps {
  // Nothing reached the machine from these devices, which are in order.
  struct Silence {
    double from_s = 0;
    double to_s = 0;
    std::vector<DeviceId> devices;
  };
  std::vector<Silence> silences;
  // All its devices may have been dead from one time, and started at the other on the disks that they had.
  struct Outage {
    double from_s = 0;
    double restart_s = 0;
  };
  std::vector<Outage> outages;

  bool empty() const { return silences.empty() && outages.empty(); }
};

// Any thread may call any method. Only the roster is built at once; a device or a sky is built when it is
// first asked for, and lasts as long as the world.
class World {
 public:
  // Throws InputError if a file of orbits or codes is unreadable, or the orbits do not cover the run.
  explicit World(Scenario scenario, Mishaps mishaps = {});
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  const Scenario& scenario() const { return scenario_; }
  const Mishaps& mishaps() const { return mishaps_; }
  // The root of the randomness for one purpose.
  Key key(std::string_view purpose) const { return Key(scenario_.seed).with(purpose); }

  // The epoch whose window starts at true time 0.
  Epoch first_epoch() const { return first_epoch_; }
  gnss::GpsTime gps_time(double time_s) const { return gnss::GpsTime{first_epoch_, 0} + time_s; }
  // The codes that the satellites send. Devices are handed the same.
  const gnss::CodeBook& codes() const { return codes_; }
  // The orbits that the satellites fly and transmit.
  const gnss::NavigationData& flown_navigation() const { return flown_; }
  // What devices are handed: the same, with any wrong records still in.
  const std::shared_ptr<const gnss::NavigationData>& broadcast_navigation() const { return broadcast_; }

  const Population& population() const { return population_; }
  // Ids run from 1 to this, unless the scenario has sparse ones.
  DeviceId device_count() const { return static_cast<DeviceId>(population_.members.size()); }
  bool has_device(DeviceId id) const { return population_.has(id); }
  const Member& member(DeviceId id) const { return population_.member(id); }
  const Device& device(DeviceId id) const;
  const Anchors& anchors() const { return anchors_; }
  const Sky& sky(int site) const;
  const WitnessRecord& witness_record(DeviceId id) const;

  // The satellites that a strong_satellite or reflection event picks at a site, from all systems.
  gnss::SatelliteSet event_satellites(int event, int site) const;
  // The horizontal unit vector along which a liar or bad_assist event moves all its devices. It is drawn
  // unless the event has a heading.
  Vec3 event_direction(int event) const;

  // The link between two devices, with the `link` events of both. With a == b, that device's own values.
  LinkSettings link_settings(DeviceId a, DeviceId b, double time_s) const;
  // The other receivers that are present and within link range, in order, whether or not they run or can be
  // reached.
  std::vector<DeviceId> neighbours(DeviceId id, double time_s) const;
  bool in_range(DeviceId a, DeviceId b, double time_s) const {
    return in_range(device(a), device(a).ecef(time_s), b, time_s);
  }
  // Whether both are present and in range, and no partition or isolation stops what `from` sends.
  bool reaches(DeviceId from, DeviceId to, double time_s) const;
  // Whether a ranging request of `a` can reach the radio of `b`, a device or an anchor, and its answer come
  // back.
  bool can_range(DeviceId a, DeviceId b, double time_s) const;

 private:
  template <typename T>
  class Lazy {
   public:
    template <typename Make>
    const T& get(const Make& make) {
      // The flag spares the usual case call_once's own cost, which is most of a lookup.
      if (!ready_.load(std::memory_order_acquire)) {
        std::call_once(once_, [&] { value_ = make(); });
        ready_.store(true, std::memory_order_release);
      }
      return *value_;
    }

   private:
    std::atomic<bool> ready_ = false;
    std::once_flag once_;
    std::unique_ptr<const T> value_;
  };

  bool in_range(const Device& a, const Vec3& a_ecef, DeviceId b, double time_s) const;

  Scenario scenario_;
  Mishaps mishaps_;
  Epoch first_epoch_ = 0;
  std::shared_ptr<const gnss::NavigationData> broadcast_;
  gnss::NavigationData flown_;
  gnss::CodeBook codes_;
  Population population_;
  Anchors anchors_;
  bool link_events_ = false;
  mutable std::vector<Lazy<Device>> devices_;
  mutable std::vector<Lazy<Sky>> skies_;
  mutable std::vector<Lazy<WitnessRecord>> witness_records_;
};

}  // namespace canopy::world
