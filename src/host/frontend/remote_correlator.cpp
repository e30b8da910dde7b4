#include "frontend/remote_correlator.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace canopy::frontend {
namespace {

constexpr std::uint32_t kCorrelate = 1;
constexpr std::uint32_t kScan = 2;
constexpr std::uint32_t kShifts = 3;
constexpr std::uint32_t kCapabilities = 4;
constexpr std::uint32_t kScanShifts = 5;
constexpr std::uint32_t kSleep = 6;  // its body is a plan, and it has no answer
constexpr std::size_t kMaxReplicas = 256;
constexpr std::size_t kMaxPrompts = 8192;
// Of shifts, so that the answer fits a datagram, and of replicas, so that it comes in time.
constexpr std::size_t kMaxScanned = 16;
constexpr std::int64_t kPatienceNs = 200 * kNsPerMs;
constexpr int kMaxCallsServed = 16;
constexpr std::int64_t kMostSample = std::int64_t{1} << 54;

// A call is this and its replicas. An answer is the same again, and then the grids, or lag profiles, or
// the capabilities, or all the prompts and then each fill as a real part.
struct Header {
  std::uint32_t kind = 0;
  std::uint32_t sequence = 0;
  std::uint32_t shifts = 0;
};

// Bound to an abstract name that the kernel picks.
os::Descriptor named_socket() {
  os::Descriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr address{};
  address.sa_family = AF_UNIX;
  if (!socket || ::bind(socket.get(), &address, sizeof address.sa_family) != 0) {
    os::fail("cannot open a correlator socket");
  }
  return socket;
}

// A datagram in two pieces, and its other end.
struct Datagram {
  Header header;
  sockaddr_un peer{};
  socklen_t peer_size = 0;

  bool send(const os::Descriptor& socket, std::span<const std::byte> body) {
    std::array<iovec, 2> pieces{
        {{&header, sizeof header}, {const_cast<std::byte*>(body.data()), body.size()}}};
    const msghdr message{
        peer_size > 0 ? &peer : nullptr, peer_size, pieces.data(), pieces.size(), nullptr, 0, 0};
    return ::sendmsg(socket.get(), &message, MSG_NOSIGNAL) >= 0;
  }

  // The size of the body, or negative.
  ssize_t receive(const os::Descriptor& socket, std::span<std::byte> body) {
    std::array<iovec, 2> pieces{{{&header, sizeof header}, {body.data(), body.size()}}};
    msghdr message{&peer, sizeof peer, pieces.data(), pieces.size(), nullptr, 0, 0};
    const ssize_t size = ::recvmsg(socket.get(), &message, 0);
    peer_size = message.msg_namelen;
    return size - static_cast<ssize_t>(sizeof header);
  }
};

// Any local process can call, so a replica is checked before a correlator indexes tables with it.
bool is_sound(const hal::Replica& replica, std::uint32_t kind, const hal::Capabilities& capabilities) {
  if (!hal::is_well_formed(replica) || !capabilities.systems.contains(replica.system)) return false;
  const gnss::Signal& signal = gnss::signal_of(replica.system);
  return (kind == kCorrelate || signal.has_pilot() == (kind != kScan)) && replica.first_sample >= 0 &&
         replica.first_sample < kMostSample && replica.code_phase_chips >= 0 &&
         replica.code_phase_chips <= signal.tiered_period_ms() * gnss::kChipsPerMs;
}

void pass_on_sleep(hal::Correlator& correlator, std::span<const std::byte> body) {
  hal::SleepPlan plan;
  if (body.size() != sizeof plan) return;
  std::memcpy(&plan, body.data(), sizeof plan);
  const auto fits = [](std::int64_t sample) { return sample > -kMostSample && sample < kMostSample; };
  const auto is_sane = [&](const hal::Interval& each) { return fits(each.first) && fits(each.end); };
  if (std::ranges::all_of(plan.intervals, is_sane)) correlator.allow_sleep(plan);
}

std::vector<std::complex<float>> prompts_and_fills(hal::Correlator& correlator,
                                                   std::span<const hal::Replica> pilots, int shifts) {
  std::vector<std::complex<float>> answer(pilots.size() * shifts);
  std::vector<float> fills(pilots.size());
  correlator.correlate_shifts(pilots, shifts, answer, fills);
  answer.insert(answer.end(), fills.begin(), fills.end());
  return answer;
}

}  // namespace

CorrelatorServer::CorrelatorServer() : socket_(named_socket()) {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  if (::getsockname(fd(), reinterpret_cast<sockaddr*>(&address), &size) != 0) os::fail("getsockname");
  address.sun_path[0] = '@';
  endpoint_.assign(address.sun_path, size - offsetof(sockaddr_un, sun_path));
}

void CorrelatorServer::serve(hal::Correlator& correlator) {
  std::array<hal::Replica, kMaxReplicas> buffer;
  for (int served = 0; served < kMaxCallsServed; ++served) {
    Datagram call;
    const ssize_t size = call.receive(socket_, std::as_writable_bytes(std::span(buffer)));
    if (size < 0) return;
    if (call.header.kind == kSleep) {
      pass_on_sleep(correlator, std::as_bytes(std::span(buffer)).first(size));
      continue;
    }
    const auto replicas = std::span(buffer).first(size / sizeof(hal::Replica));
    const hal::Capabilities capabilities = correlator.capabilities();
    const auto sound = [&](const hal::Replica& replica) {
      return is_sound(replica, call.header.kind, capabilities);
    };
    if (!std::ranges::all_of(replicas, sound)) continue;
    // A correlator takes in new samples only when it is asked for their end.
    correlator.end_sample();
    if (call.header.kind == kCorrelate) {
      std::vector<hal::BlockGrid> grids(replicas.size());
      correlator.correlate(replicas, grids);
      call.send(socket_, std::as_bytes(std::span(grids)));
    } else if (call.header.kind == kScan) {
      hal::LagProfile sum{};
      correlator.scan(replicas, sum);
      call.send(socket_, std::as_bytes(std::span(sum)));
    } else if (call.header.kind == kShifts &&
               std::max<std::size_t>(replicas.size(), 1) * call.header.shifts <= kMaxPrompts) {
      const auto answer = prompts_and_fills(correlator, replicas, static_cast<int>(call.header.shifts));
      call.send(socket_, std::as_bytes(std::span(answer)));
    } else if (call.header.kind == kScanShifts &&
               std::max<std::size_t>(replicas.size(), call.header.shifts) <= kMaxScanned) {
      std::vector<hal::LagProfile> sums(call.header.shifts);
      correlator.scan_shifts(replicas, sums);
      call.send(socket_, std::as_bytes(std::span(sums)));
    } else if (call.header.kind == kCapabilities) {
      call.send(socket_, std::as_bytes(std::span(&capabilities, 1)));
    }
  }
}

RemoteCorrelator::RemoteCorrelator(const os::Endpoint& server, hal::Hardware& clock)
    : socket_(named_socket()), clock_(clock) {
  if (::connect(socket_.get(), server.address(), server.size()) != 0) {
    os::fail("cannot reach the correlator " + server.text());
  }
}

hal::Capabilities RemoteCorrelator::capabilities() const {
  hal::Capabilities answer;
  if (!capabilities_ && call(kCapabilities, {}, std::as_writable_bytes(std::span(&answer, 1))))
    capabilities_ = answer;
  return capabilities_.value_or(hal::Capabilities());
}

std::int64_t RemoteCorrelator::end_sample() { return clock_.now() / kNsPerMs * hal::kSamplesPerMs; }

void RemoteCorrelator::allow_sleep(const hal::SleepPlan& samples) {
  send(kSleep, std::as_bytes(std::span(&samples, 1)));
}

void RemoteCorrelator::correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
  for (std::size_t at = 0; at < replicas.size(); at += kMaxReplicas) {
    const std::size_t count = std::min(kMaxReplicas, replicas.size() - at);
    if (!call(kCorrelate, replicas.subspan(at, count), std::as_writable_bytes(grids.subspan(at, count)))) {
      std::fill(grids.begin() + static_cast<std::ptrdiff_t>(at), grids.end(), hal::BlockGrid{});
      return;
    }
  }
}

void RemoteCorrelator::correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                                        std::span<std::complex<float>> prompts, std::span<float> fills) {
  const std::size_t most = std::min(kMaxReplicas, kMaxPrompts / std::max(shifts, 1));
  if (most == 0) return Correlator::correlate_shifts(pilots, shifts, prompts, fills);
  std::ranges::fill(prompts, 0);
  std::ranges::fill(fills, 0);
  for (std::size_t at = 0; at < pilots.size(); at += most) {
    const std::size_t count = std::min(most, pilots.size() - at);
    std::vector<std::complex<float>> answer(count * (shifts + 1));
    if (!call(kShifts, pilots.subspan(at, count), std::as_writable_bytes(std::span(answer)), shifts)) return;
    std::copy_n(answer.begin(), count * shifts, prompts.subspan(at * shifts).begin());
    for (std::size_t r = 0; r < count; ++r) fills[at + r] = answer[count * shifts + r].real();
  }
}

void RemoteCorrelator::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  for (std::size_t at = 0; at < replicas.size(); at += kMaxReplicas) {
    hal::LagProfile part;
    const std::size_t count = std::min(kMaxReplicas, replicas.size() - at);
    if (!call(kScan, replicas.subspan(at, count), std::as_writable_bytes(std::span(part)))) return;
    for (std::size_t lag = 0; lag < sum.size(); ++lag) sum[lag] += part[lag];
  }
}

void RemoteCorrelator::scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) {
  for (std::size_t first = 0; first < sums.size(); first += kMaxScanned) {
    std::vector<hal::LagProfile> parts(std::min(kMaxScanned, sums.size() - first));
    for (std::size_t at = 0; at < pilots.size(); at += kMaxScanned) {
      std::vector<hal::Replica> some;
      for (const hal::Replica& pilot : pilots.subspan(at, std::min(kMaxScanned, pilots.size() - at))) {
        some.push_back(hal::shifted(pilot, static_cast<int>(first)));
      }
      if (!call(kScanShifts, some, std::as_writable_bytes(std::span(parts)), static_cast<int>(parts.size())))
        return;
      for (std::size_t k = 0; k < parts.size(); ++k) {
        std::ranges::transform(sums[first + k], parts[k], sums[first + k].begin(), std::plus());
      }
    }
  }
}

bool RemoteCorrelator::send(std::uint32_t kind, std::span<const std::byte> body, int shifts) const {
  Datagram request{{kind, ++sequence_, static_cast<std::uint32_t>(shifts)}};
  if (request.send(socket_, body)) return true;
  is_gone_ = is_gone_ || errno == ECONNREFUSED;
  return false;
}

bool RemoteCorrelator::call(std::uint32_t kind, std::span<const hal::Replica> replicas,
                            std::span<std::byte> answer, int shifts) const {
  is_answering_ = false;
  if (!send(kind, std::as_bytes(replicas), shifts)) return false;
  const std::int64_t deadline_ns = os::monotonic_ns() + kPatienceNs;
  for (std::int64_t left_ns = kPatienceNs; left_ns > 0; left_ns = deadline_ns - os::monotonic_ns()) {
    pollfd readable{socket_.get(), POLLIN, 0};
    ::poll(&readable, 1, static_cast<int>(left_ns / kNsPerMs) + 1);
    Datagram reply;
    // An answer to a call that was given up on may come first.
    if (reply.receive(socket_, answer) == std::ssize(answer) && reply.header.sequence == sequence_)
      return is_answering_ = true;
  }
  return false;
}

}  // namespace canopy::frontend
