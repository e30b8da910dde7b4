// The radios and sensors of some of this machine's devices. A daemon sends its datagrams to loopback
// addresses that stand for its neighbours, and the relay passes them through the world's link.
#pragma once

#include <cmath>
#include <unordered_map>

#include "realtime/network/router.h"
#include "realtime/rig.h"
#include "world/truth.h"

namespace canopy::realtime {

class Relay {
 public:
  Relay(const Stage& stage, Router& router, int lane);

  // For any thread.
  void add(std::shared_ptr<Rig> rig) { newcomers_.post(std::move(rig)); }
  // For any thread: the time of the last whole turn.
  double reached_s() const { return reached_s_; }
  bool turn();
  // Writes the truth that is still owed, after the last turn.
  void finish();
  // The spans in which this relay stood still, since the last call. For any thread.
  std::vector<records::Silence> take_stalls() { return stalls_.take(); }

 private:
  struct Station {
    Station(const Stage& stage, std::shared_ptr<Rig> shared);

    std::shared_ptr<Rig> rig;
    run::Radio radio;
    link::Sealer auditor;
    os::Descriptor socket;
    std::uint32_t port;
    world::SecondSpan truth_due;
    std::uint32_t joined_ip = 0;  // of the daemon whose groups the radio has
    double sent_s = 0;            // of the latest datagram
  };

  void admit(const std::shared_ptr<Rig>& rig);
  void collect_sent();
  void collect_sent(Station& station);
  void hand_over(run::Transmission transmission);
  void deliver(Station& station, double now_s);
  void attend(double now_s);
  void serve_sensors(Station& station, double now_s);
  void serve_link(Station& station, double now_s);
  void write_truth(Station& station, double until_s);
  void audit_syncs(Station& station);
  void audit(Station& station, records::AuditRecord::Kind kind, DeviceId peer, ByteView datagram,
             double time_s);

  const Stage& stage_;
  Router& router_;
  const double longest_turn_s_;
  Mailbox<run::Transmission>& inbox_;
  Mailbox<std::shared_ptr<Rig>> newcomers_;
  std::unordered_map<DeviceId, Station> stations_;
  os::Descriptor epoll_;
  os::Descriptor sender_;
  Receiver receiver_;
  WallStamps stamps_;
  std::vector<Outgoing> arrived_;
  double sensors_due_s_ = -INFINITY;
  double ranging_until_s_ = -INFINITY;
  std::atomic<double> reached_s_ = 0;
  Mailbox<records::Silence> stalls_;
};

}  // namespace canopy::realtime
