#include "daemon/ports/udp_network.h"

#include <bit>

namespace canopy::daemon {
namespace {

// Of empty or oversized datagrams, in one call of receive().
constexpr int kMostBatchesSkipped = 4;
constexpr std::chrono::seconds kMendPeriod{1};
// A device hears beacons more often, if only its own.
constexpr std::chrono::seconds kLongestSilence{5};
// Twice the devices that the link remembers. The addresses of those that are still there come again.
constexpr std::size_t kMostSenders = 8192;
// About what a socket's buffer holds.
constexpr std::size_t kMostHeld = 1024;
constexpr double kWatchPeriodS = 0.05;

bool can_bind(os::UdpAddress address) {
  address.port = 0;
  try {
    os::bind_udp(address);
    return true;
  } catch (const InputError&) {
    return false;
  }
}

}  // namespace

UdpNetwork::Incoming::Incoming() {
  for (std::size_t k = 0; k < kCapacity; ++k) {
    pieces[k] = {bytes[k].data(), bytes[k].size()};
    headers[k].msg_hdr.msg_iov = &pieces[k];
    headers[k].msg_hdr.msg_iovlen = 1;
    headers[k].msg_hdr.msg_name = &sources[k];
  }
}

void UdpNetwork::Incoming::read(const os::Descriptor& socket) {
  for (std::size_t k = 0; k < kCapacity; ++k) {
    headers[k].msg_hdr.msg_namelen = sizeof(sockaddr_in6);
    stamps[k].attach_to(headers[k].msg_hdr);
  }
  size = std::max(::recvmmsg(socket.get(), headers.data(), kCapacity, 0, nullptr), 0);
  if (size == 0) return;
  const Clock::time_point now = Clock::now();
  const std::int64_t stamp_ns = ArrivalStamp::now_ns();
  for (std::size_t k = 0; k < size; ++k)
    arrivals[k] = now - std::chrono::nanoseconds(ArrivalStamp::age_ns(headers[k].msg_hdr, stamp_ns));
}

UdpNetwork::UdpNetwork(const os::UdpAddress& local, Radio radio, const MulticastSettings& multicast)
    : ipv6_(local.ipv6.has_value()),
      air_mbit_s_(multicast.air_mbit_s),
      socket_(os::bind_udp(local)),
      local_(os::bound_address(socket_)),
      radio_(std::move(radio)) {
  if (multicast.interface.empty()) return;
  multicast_.emplace(multicast, ipv6_);
  is_on_link_ = was_on_link_ = is_on_link(local_, multicast.interface);
  open_spare_socket();
}

void UdpNetwork::open_spare_socket() {
  if (!multicast_ || is_on_link_ || spare_socket_) return;
  os::UdpAddress any;
  if (ipv6_) any.ipv6.emplace();
  spare_socket_ = os::bind_udp(any);
}

// An interface can go and come back under its name at any time.
void UdpNetwork::mend() {
  const Clock::time_point now = Clock::now();
  if (now - mended_at_ < kMendPeriod) return;
  mended_at_ = now;
  interfaces_.renew();
  if (const os::UdpAddress local = interfaces_.present(local_); local != local_) {
    try {
      socket_ = os::bind_udp(local);
      local_ = local;
    } catch (const InputError&) {
      ++send_errors_;  // the new interface lacks the address as yet
    }
  }
  is_on_link_ = was_on_link_ && can_bind(local_);
  try {
    open_spare_socket();
  } catch (const InputError&) {
    ++send_errors_;
  }
  const bool is_silent = now - multicast_at_ > kLongestSilence;
  if (is_silent) multicast_at_ = now;
  if (multicast_ && !multicast_->mend(is_silent)) ++send_errors_;
}

hal::LinkOffer UdpNetwork::offer() {
  hal::LinkOffer offer = radio_.link ? radio_.link().offer : hal::LinkOffer{};
  if (multicast_) offer.multicast = offer.needs_discovery = offer.groups_are_public = true;
  if (air_mbit_s_ > 0) offer.air_mbit_s = air_mbit_s_;
  if (ipv6_) offer.header_bytes = hal::kIpv6UdpHeaderBytes;
  return offer;
}

void UdpNetwork::queue(const os::UdpAddress& to, ByteView prefix, ByteView datagram) {
  if (datagram.size() > hal::kMaxDatagramBytes) return;
  out_bytes_.insert(out_bytes_.end(), prefix.begin(), prefix.end());
  out_bytes_.insert(out_bytes_.end(), datagram.begin(), datagram.end());
  out_.push_back({os::SocketAddress(interfaces_.present(to), ipv6_), out_bytes_.size()});
}

void UdpNetwork::send(DeviceId to, ByteView datagram) {
  if (const auto address = radio_.address_of ? radio_.address_of(to) : std::nullopt)
    return queue(*address, {}, datagram);
  const auto sender = senders_.find(to);
  if (sender != senders_.end() && (is_on_link_ || !multicast_)) return queue(sender->second, {}, datagram);
  const std::scoped_lock lock(mutex_);
  if (sender == senders_.end() || !multicast_ || !multicast_->send(spare_socket_, sender->second, datagram))
    ++send_errors_;
}

void UdpNetwork::probe(DeviceId to, ByteView datagram) {
  if (!probes_.admits(sending_socket(), to)) return;
  send(to, datagram);
  if (radio_.try_another) radio_.try_another(to);
}

// A socket whose address the host has lost sends nothing.
const os::Descriptor& UdpNetwork::sending_socket() const {
  return multicast_ && was_on_link_ && !is_on_link_ ? spare_socket_ : socket_;
}

void UdpNetwork::note_sender(DeviceId from) {
  if (source_ == nullptr) return;
  if (senders_.size() >= kMostSenders) senders_.clear();
  senders_[from] = os::from_sockaddr(reinterpret_cast<const sockaddr&>(*source_));
  if (radio_.note_source) radio_.note_source(from, senders_[from]);
}

void UdpNetwork::send_to_group(hal::GroupId group, ByteView datagram) {
  if (multicast_) {
    const std::scoped_lock lock(mutex_);
    // Those who find this device by its multicasts send their unicasts to where these came from.
    if (!multicast_->send(is_on_link_ ? socket_ : spare_socket_, multicast_->address_of(group), datagram))
      ++send_errors_;
  } else if (radio_.link) {
    queue(radio_.link().address, std::bit_cast<std::array<std::uint8_t, sizeof group>>(group), datagram);
  }
}

void UdpNetwork::set_groups(std::span<const hal::GroupId> groups) {
  const std::scoped_lock lock(mutex_);
  call_.set_groups(groups);
  join_groups();
}

void UdpNetwork::limit_call(const hal::CallLimit& limit) {
  const std::scoped_lock lock(mutex_);
  if (call_.limit(limit, Alarm::now_s())) join_groups();
  if (!alarm_) alarm_.emplace([this] { watch_call(); });
  alarm_->set(call_.watch_from_s());
}

std::optional<hal::CallLapse> UdpNetwork::call_lapse() {
  const std::scoped_lock lock(mutex_);
  return call_.lapse(Alarm::now_s());
}

void UdpNetwork::watch_call() {
  const std::scoped_lock lock(mutex_);
  const int socket = (multicast_ ? multicast_->descriptor() : socket_).get();
  std::array<std::uint8_t, hal::kMaxDatagramBytes> bytes;
  for (std::size_t reads = 0; reads < kMostHeld; ++reads) {
    sockaddr_in6 source{};
    iovec piece{bytes.data(), bytes.size()};
    msghdr message{&source, sizeof source, &piece, 1, nullptr, 0, 0};
    ArrivalStamp stamp;
    stamp.attach_to(message);
    const ssize_t size = ::recvmsg(socket, &message, MSG_TRUNC);
    if (size < 0) break;
    if (multicast_) multicast_at_ = Clock::now();
    if (size == 0 || size > std::ssize(bytes)) continue;
    call_.count(ByteView(bytes).first(size));
    const std::chrono::nanoseconds age(ArrivalStamp::age_ns(message, ArrivalStamp::now_ns()));
    if (held_.size() < kMostHeld)
      held_.push_back({source, Bytes(bytes.begin(), bytes.begin() + size), Clock::now() - age});
  }
  const double now_s = Alarm::now_s();
  if (call_.check(now_s)) join_groups();
  alarm_->set(std::max(call_.watch_from_s(), now_s + kWatchPeriodS));
}

void UdpNetwork::join_groups() {
  const std::span<const hal::GroupId> groups = call_.groups();
  if (multicast_) {
    if (!multicast_->set_groups(groups)) ++send_errors_;
  } else if (radio_.set_groups) {
    radio_.set_groups(groups);
  }
}

// The kernel stops at a datagram that it cannot send, which must not cost the other peers theirs.
void UdpNetwork::flush() {
  probes_.note_flush();
  if (out_.empty()) return;
  std::vector<iovec> pieces(out_.size());
  std::vector<mmsghdr> headers(out_.size());
  for (std::size_t k = 0, begin = 0; k < out_.size(); begin = out_[k++].end) {
    pieces[k] = {out_bytes_.data() + begin, out_[k].end - begin};
    headers[k].msg_hdr = {out_[k].to.get(), out_[k].to.size(), &pieces[k], 1, nullptr, 0, 0};
  }
  for (std::size_t next = 0; next < headers.size();) {
    const int sent = ::sendmmsg(sending_socket().get(), &headers[next], headers.size() - next, 0);
    if (sent <= 0) ++send_errors_;
    next += std::max(sent, 1);
  }
  out_.clear();
  out_bytes_.clear();
}

ByteView UdpNetwork::receive() {
  const std::scoped_lock lock(mutex_);
  const std::size_t sockets = spare_socket_ ? 3 : multicast_ ? 2 : 1;
  for (int reads = 0;; ++reads) {
    while (next_in_ < in_.size) {
      const std::size_t k = next_in_++;
      const mmsghdr& header = in_.headers[k];
      const bool whole = (header.msg_hdr.msg_flags & MSG_TRUNC) == 0;
      if (!whole || header.msg_len == 0) continue;
      const ByteView datagram(in_.bytes[k].data(), header.msg_len);
      call_.count(datagram);
      source_ = &in_.sources[k];
      arrived_at_ = in_.arrivals[k];
      return datagram;
    }
    if (!held_.empty()) {
      taken_ = std::move(held_.front());
      held_.pop_front();
      source_ = &taken_.source;
      arrived_at_ = taken_.arrived_at;
      return taken_.bytes;
    }
    if (drained_ == sockets || reads == kMostBatchesSkipped) break;
    const bool is_multicast = multicast_ && drained_ == 0;
    const os::Descriptor& socket = is_multicast    ? multicast_->descriptor()
                                   : drained_ == 2 ? spare_socket_
                                                   : socket_;
    in_.read(socket);
    if (in_.size > 0 && is_multicast) multicast_at_ = Clock::now();
    next_in_ = 0;
    if (in_.size < Incoming::kCapacity) ++drained_;
  }
  drained_ = 0;
  call_.note_all_read(Alarm::now_s());
  mend();
  return {};
}

}  // namespace canopy::daemon
