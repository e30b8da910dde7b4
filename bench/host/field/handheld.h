// One device as a user would set it up: canopyd at its defaults on named pipes, and gpsd beside it.
#pragma once

#include "host_network.h"
#include "operator.h"
#include "run/forger.h"
#include "run/plan.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::field {

class Handheld {
 public:
  // Its driver drops a ranging request that has waited `longest_hold_s` for a turn of the radio.
  Handheld(const realtime::Stage& stage, const Operator& provider, DeviceId id, std::uint32_t ip,
           double longest_hold_s);

  // Starts, pauses and kills the daemon, and disturbs its disk, as the scenario says.
  void follow_plan(double now_s);
  // Starts the exchanges that the daemon has asked for. `answers` says whether a peer's radio has the budget.
  void serve_ranging(double now_s, const std::function<bool(DeviceId)>& answers);
  void write_sensors(double now_s);
  // What goes on the air in place of a datagram. Empty if it is withheld.
  Bytes forge(DeviceId to, ByteView datagram, double now_s);
  void record_syncs();
  // One that passes this host's interface now. A multicast is sent to 0.
  void record_datagram(records::AuditRecord::Kind kind, DeviceId from, DeviceId to, ByteView datagram);

  DeviceId id() const { return id_; }
  std::string endpoint() const { return folder_ / "outputs"; }
  double cpu_s() const { return cpu_s_; }
  int crashes() const { return crashes_; }
  const std::vector<int>& late_radio_seconds() const { return late_radio_seconds_; }
  const std::shared_ptr<run::FileRecords>& records() const { return records_; }
  const HostNetwork& network() const { return network_; }
  world::LinkEnd& link() { return link_; }

 private:
  struct Request {
    DeviceId peer = 0;
    hal::RangingToken token = 0;
    double read_s = 0;
  };

  void launch(std::optional<realtime::Child>& child, std::vector<std::string> words, const char* output,
              std::vector<std::string> environment = {});
  void start_daemon(double now_s);
  void stop_daemon();

  const realtime::Stage& stage_;
  const Operator& provider_;
  const DeviceId id_;
  const double longest_hold_s_;
  const std::filesystem::path folder_;
  const std::vector<run::Action> plan_;
  const std::shared_ptr<run::FileRecords> records_;
  std::size_t next_action_ = 0;
  HostNetwork network_;
  world::LinkEnd link_;
  world::SensorFeed sensors_;
  run::Forger forger_;
  link::Sealer auditor_;
  std::optional<link::Sealer> later_auditor_;  // with the keys of the list that was written at `list_seen_`
  std::filesystem::file_time_type list_seen_;
  diskshim::Monitor disk_;
  os::Descriptor sensor_pipe_;
  os::Descriptor request_pipe_;
  std::string unread_requests_;
  std::deque<Request> held_requests_;
  std::optional<realtime::Child> gpsd_;
  std::optional<realtime::Child> gpspipe_;
  std::optional<SampleRadio> radio_;
  std::optional<realtime::Child> daemon_;
  // follow_plan() has a thread of its own, which tells the drivers' thread through these two.
  std::atomic<bool> is_up_ = false;
  std::atomic<bool> has_restarted_ = false;
  double cpu_s_ = 0;
  int crashes_ = 0;
  std::vector<int> late_radio_seconds_;
};

}  // namespace canopy::field
