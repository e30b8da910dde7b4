#include "realtime/network/mesh.h"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "records/records.h"

namespace canopy::realtime {
namespace {

// A message waits for a turn at each end, well within its least delay. Those of one turn share a packet.
constexpr double kTurnsInLeastDelay = 3;
constexpr double kShortestTurnS = 0.004;
constexpr double kLongestTurnS = 0.016;
// Signs of life also open the routes of an overlay network before the run needs them.
constexpr double kGreetingS = 0.5;
constexpr double kGreetFromS = -60;
constexpr double kSilenceS = records::Silence::kLeastS;
constexpr double kReportS = 5;
constexpr double kSkewWarningS = 0.25;
constexpr int kBufferBytes = 16 << 20;
constexpr int kMaxBatchesInATurn = 256;

std::uint16_t port_of(const std::string& host) {
  const std::size_t colon = host.find(':');
  if (colon == std::string::npos) return kDefaultPort;
  std::uint16_t port = 0;
  const char* end = host.data() + host.size();
  if (std::from_chars(host.data() + colon + 1, end, port).ptr != end || port == 0) {
    throw InputError(fmt::format("--hosts: '{}' is not NAME or NAME:PORT", host));
  }
  return port;
}

os::UdpAddress resolve(const std::string& host) {
  const std::uint16_t port = port_of(host);
  const std::string name = host.substr(0, host.find(':'));
  addrinfo wanted{};
  wanted.ai_family = AF_INET;
  wanted.ai_socktype = SOCK_DGRAM;
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.c_str(), nullptr, &wanted, &found); error != 0) {
    throw InputError(fmt::format("--hosts: no IPv4 address for '{}': {}", name, gai_strerror(error)));
  }
  sockaddr_in address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  freeaddrinfo(found);
  return {ntohl(address.sin_addr.s_addr), port};
}

bool is_loopback(const os::UdpAddress& address) { return address.ip >> 24 == IN_LOOPBACKNET; }

}  // namespace

Mesh::Mesh(const MeshSettings& settings, const Clock& clock, run::Progress& progress, Deliver deliver)
    : clock_(clock),
      progress_(progress),
      deliver_(std::move(deliver)),
      lag_s_(settings.lag_s),
      run_(settings.run),
      self_(settings.self),
      least_delay_s_(settings.least_delay_s),
      turn_s_(std::clamp(settings.least_delay_s / kTurnsInLeastDelay, kShortestTurnS, kLongestTurnS)),
      from_s_(settings.from_s),
      report_s_(std::max(0.0, clock.now_s() + 2 * kSilenceS)) {
  bool all_here = true;
  for (const int machine : settings.partners) {
    const os::UdpAddress address = resolve(settings.hosts[machine]);
    all_here = all_here && is_loopback(address);
    partners_[machine].name = settings.hosts[machine];
    partners_[machine].address = os::to_sockaddr(address);
  }
  // A machine's own name often resolves to loopback, or to an address in front of it.
  const std::string& own = settings.hosts[settings.self];
  const bool stay_here = all_here && is_loopback(resolve(own));
  socket_ = open_udp(stay_here ? resolve(own) : os::UdpAddress{INADDR_ANY, port_of(own)}, kBufferBytes);
}

bool Mesh::hears(int machine, double now_s) const {
  const auto partner = partners_.find(machine);
  return partner != partners_.end() && now_s - partner->second.heard_s < kSilenceS;
}

std::optional<double> Mesh::silent_since_s(int machine, double now_s) const {
  if (now_s <= from_s_ || hears(machine, now_s)) return {};
  return std::max(partners_.at(machine).heard_s.load(), from_s_);
}

std::vector<MachineSilence> Mesh::silences(double end_s) const {
  const std::lock_guard lock(silences_mutex_);
  std::vector<MachineSilence> all = ended_silences_;
  for (const auto& [machine, partner] : partners_) {
    if (const auto since_s = silent_since_s(machine, last_turn_s_)) all.push_back({machine, *since_s, end_s});
  }
  return all;
}

bool Mesh::turn() {
  const double now_s = last_turn_s_ = clock_.now_s();
  for (const auto& [machine, transmission] : outbox_.take()) {
    const auto partner = partners_.find(machine);
    if (partner != partners_.end()) pack(partner->second, transmission, now_s);
  }
  for (auto& [machine, partner] : partners_) {
    if (!partner.open && now_s >= std::max(partner.greet_s, kGreetFromS)) {
      partner.open.emplace(PacketHeader{run_, self_, now_s});
    }
    close(partner, now_s);
  }
  send_all(socket_, ready_);
  receive();
  if (now_s >= report_s_) report_silence(now_s);
  clock_.sleep_until(now_s + turn_s_);
  return true;
}

void Mesh::pack(Partner& partner, const run::Transmission& transmission, double now_s) {
  if (partner.open && partner.open->add(transmission)) return;
  close(partner, now_s);
  partner.open.emplace(PacketHeader{run_, self_, now_s}).add(transmission);
}

void Mesh::close(Partner& partner, double now_s) {
  if (!partner.open) return;
  ++counts_.packets_sent;
  counts_.bytes_sent += partner.open->bytes().size();
  ready_.push_back({partner.address, partner.open->bytes()});
  partner.open.reset();
  partner.greet_s = now_s + kGreetingS;
}

void Mesh::receive() {
  for (int batch = 0; batch < kMaxBatchesInATurn; ++batch) {
    const std::span<const Incoming> packets = receiver_.receive(socket_);
    const double now_s = clock_.now_s();
    for (const Incoming& incoming : packets) {
      if (std::optional<Packet> packet = parse_packet(incoming.bytes)) accept(std::move(*packet), now_s);
    }
    if (packets.size() < Receiver::kBatch) return;
  }
}

void Mesh::accept(Packet packet, double now_s) {
  const auto found = partners_.find(static_cast<int>(packet.header.machine));
  if (found == partners_.end()) return;
  Partner& partner = found->second;
  const auto warn = [&](const std::string& text) {
    if (!std::exchange(partner.warned, true)) progress_.say(partner.name + text);
  };
  if (packet.header.run != run_) {
    warn(" is ignored: it runs another scenario, or has other options, hosts or --start-at");
    return;
  }
  if (const double ahead_s = packet.header.time_s - now_s; ahead_s > kSkewWarningS) {
    warn(
        fmt::format(" has a clock {:.2f} s ahead of this machine's: grids from here reach it late", ahead_s));
  }
  {
    const std::lock_guard lock(silences_mutex_);
    if (const auto since_s = silent_since_s(found->first, now_s))
      ended_silences_.push_back({found->first, *since_s, now_s});
    partner.heard_s = now_s;
  }
  for (run::Transmission& transmission : packet.transmissions) {
    if (transmission.transit.copies > 0) {
      ++counts_.datagrams_received;
      // A multicast's delay is drawn by each of its receivers, so only the least is known here.
      const double due_s = transmission.transit.arrival_s[0] + (transmission.multicast ? least_delay_s_ : 0);
      if (due_s + lag_s_(transmission.from) < now_s) ++counts_.datagrams_late;
    }
    deliver_(std::move(transmission));
  }
}

void Mesh::report_silence(double now_s) {
  constexpr std::size_t kMaxNames = 5;
  report_s_ = now_s + kReportS;
  std::vector<std::string_view> names;
  for (const auto& [machine, partner] : partners_) {
    if (!hears(machine, now_s)) names.push_back(partner.name);
  }
  if (std::exchange(silent_, names.size()) == names.size()) return;
  if (names.size() > kMaxNames) {
    names.resize(kMaxNames);
    names.emplace_back("...");
  }
  progress_.say(fmt::format("{:4.0f} s  {} of {} partner machines are silent{}{}", now_s, silent_,
                            partners_.size(), names.empty() ? "" : ": ", fmt::join(names, ", ")));
}

}  // namespace canopy::realtime
