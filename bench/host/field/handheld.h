// One device as a user would set it up: canopyd at its defaults on named pipes, and gpsd beside it.
#pragma once

#include <thread>

#include "host_network.h"
#include "realtime/child.h"
#include "realtime/rig.h"
#include "run/plan.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::field {

class Handheld {
 public:
  // The run's work folder must hold `keys`, as `canopy keys certify` writes them.
  Handheld(const realtime::Stage& stage, DeviceId id, std::uint32_t ip);
  ~Handheld() { stop_daemon(); }

  // Starts, pauses and kills the daemon as the scenario says.
  void follow_plan(double now_s);
  // Starts the exchanges that the daemon has asked for. `answers` says whether a peer's radio has the budget.
  void serve_ranging(double now_s, const std::function<bool(DeviceId)>& answers);
  void write_sensors(double now_s);

  DeviceId id() const { return id_; }
  std::string endpoint() const { return folder_ / "outputs"; }
  double cpu_s() const { return cpu_s_; }
  const HostNetwork& network() const { return network_; }
  world::LinkEnd& link() { return link_; }

 private:
  void launch(std::optional<realtime::Child>& child, std::vector<std::string> words,
              const std::filesystem::path& output);
  void start_daemon(double now_s);
  void stop_daemon();
  void play_samples(const os::Descriptor& pipe, double from_s) const;

  const realtime::Stage& stage_;
  const DeviceId id_;
  const std::filesystem::path folder_;
  const std::vector<run::Action> plan_;
  std::size_t next_action_ = 0;
  HostNetwork network_;
  world::LinkEnd link_;
  world::SensorFeed sensors_;
  os::Descriptor sensor_pipe_;
  os::Descriptor request_pipe_;
  std::string unread_requests_;
  std::optional<realtime::Child> gpsd_;
  std::optional<realtime::Child> gpspipe_;
  std::optional<realtime::Child> daemon_;
  std::thread radio_;
  std::atomic<bool> playing_ = false;
  double cpu_s_ = 0;
};

}  // namespace canopy::field
