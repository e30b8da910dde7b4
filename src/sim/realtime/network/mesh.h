// Carries transmissions between this machine and its partners, over one UDP socket.
#pragma once

#include <map>

#include "realtime/clock.h"
#include "realtime/crew.h"
#include "realtime/network/packet.h"
#include "realtime/network/udp.h"
#include "run/progress.h"

namespace canopy::realtime {

inline constexpr int kDefaultPort = 4720;

struct MeshSettings {
  std::vector<std::string> hosts;  // NAME or NAME:PORT
  int self = 0;
  std::vector<int> partners;
  std::uint64_t run = 0;
  double least_delay_s = 0;  // of the scenario's links
  double from_s = 0;         // when this machine begins to serve
  // How far a device's time, in which its transmissions are dated, is behind the run's.
  std::function<double(DeviceId)> lag_s;
};

struct MeshCounts {
  std::uint64_t packets_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t datagrams_received = 0;
  std::uint64_t datagrams_late = 0;  // the real network took longer than the delay that the world drew
};

// A span in which nothing came from a partner.
struct MachineSilence {
  int machine = 0;
  double from_s = 0;
  double to_s = 0;
};

class Mesh {
 public:
  using Deliver = std::function<void(run::Transmission)>;

  // Throws InputError if a name does not resolve, or the port is taken.
  Mesh(const MeshSettings& settings, const Clock& clock, run::Progress& progress, Deliver deliver);

  // These three are for any thread.
  void post(int machine, run::Transmission transmission) { outbox_.post({machine, std::move(transmission)}); }
  bool hears(int machine) const { return hears(machine, clock_.now_s()); }
  // Those since `from_s`. One that has not ended is given as lasting until `end_s`.
  std::vector<MachineSilence> silences(double end_s) const;

  bool turn();
  const MeshCounts& counts() const { return counts_; }

 private:
  struct Partner {
    std::string name;
    sockaddr_in address{};
    std::optional<PacketWriter> open;
    double greet_s = -1e9;
    std::atomic<double> heard_s = -1e9;
    bool warned = false;
  };

  bool hears(int machine, double now_s) const;
  void receive();
  void accept(Packet packet, double now_s);
  void pack(Partner& partner, const run::Transmission& transmission, double now_s);
  void close(Partner& partner, double now_s);
  std::optional<double> silent_since_s(int machine, double now_s) const;
  void report_silence(double now_s);

  const Clock& clock_;
  run::Progress& progress_;
  const Deliver deliver_;
  const std::function<double(DeviceId)> lag_s_;
  const std::uint64_t run_;
  const std::uint32_t self_;
  const double least_delay_s_;
  const double turn_s_;
  const double from_s_;
  std::map<int, Partner> partners_;
  os::Descriptor socket_;
  Mailbox<std::pair<int, run::Transmission>> outbox_;
  Receiver receiver_;
  std::vector<Outgoing> ready_;
  MeshCounts counts_;
  mutable std::mutex silences_mutex_;  // held to end one
  std::vector<MachineSilence> ended_silences_;
  std::size_t silent_ = 0;
  double report_s_;
  std::atomic<double> last_turn_s_ = 0;
};

}  // namespace canopy::realtime
