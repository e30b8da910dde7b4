#include "link/bulk.h"

namespace canopy::link {
namespace {

// In a flood the oldest give way. Whoever sends bulk data repeats it anyway, since datagrams get lost.
constexpr std::size_t kMostHeld = 256;

}  // namespace

Bytes bulk_datagram(SectionType type, ByteView content) {
  Bytes datagram{first_byte(DatagramType::kBulk)};
  put_section(datagram, type, content);
  return datagram;
}

std::vector<Section> bulk_sections(ByteView datagram) {
  if (type_of(datagram) != DatagramType::kBulk) return {};
  std::vector<Section> sections;
  ByteReader in(datagram.subspan(1));
  while (in.remaining() > 0) sections.push_back(get_section(in));
  if (!in.ok()) sections.clear();
  return sections;
}

bool Bulk::hold(ByteView datagram) {
  if (bulk_sections(datagram).empty()) return false;
  if (held_.size() >= kMostHeld) held_.pop_front();
  held_.emplace_back(datagram.begin(), datagram.end());
  return true;
}

std::optional<Bytes> Bulk::take() {
  if (held_.empty()) return std::nullopt;
  Bytes datagram = std::move(held_.front());
  held_.pop_front();
  return datagram;
}

bool Bulk::send(DeviceId to, ByteView datagram, const LinkTime& now) {
  const auto bytes = static_cast<int>(datagram.size() + end_.offer.header_bytes);
  if (bytes > end_.budget.room(now.local, window_start(now))) return false;
  end_.budget.charge(now.local, bytes);
  if (to == hal::kDiscoveryGroup) {
    end_.network.send_to_group(to, datagram);
  } else {
    end_.network.send(to, datagram);
  }
  ++end_.counters.sent;
  return true;
}

}  // namespace canopy::link
