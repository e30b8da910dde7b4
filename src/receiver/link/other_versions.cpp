#include "link/other_versions.h"

#include <utility>

namespace canopy::link {
namespace {

constexpr std::size_t kMostSessions = 4096;
// A sender numbers its datagrams to all its peers together, and this is a minute of them.
constexpr std::uint32_t kMostBetween = 8192;

}  // namespace

std::optional<OtherVersions::Peer> OtherVersions::hear(ByteView datagram, const Sealer& sealer) {
  if (const std::optional<Header> header = sealer.sender_of_other_version(datagram))
    return follows_another(*header) ? std::optional(Peer{header->from, version_of(datagram)}) : std::nullopt;
  ByteReader in(datagram);
  const Header header = get_sender(in);
  if (!in.ok() || header.from == 0 || !follows_another(header)) return std::nullopt;
  return Peer{header.from, kLastUnstatedVersion};
}

bool OtherVersions::follows_another(const Header& header) {
  if (counters_.size() >= kMostSessions) counters_.clear();
  const std::uint32_t counter = header.counter & kCounterMask;
  const auto latest =
      counters_.try_emplace(std::uint64_t{header.from} << 32U | header.session, counter).first;
  const std::uint32_t step = counter - std::exchange(latest->second, counter);
  return step > 0 && step <= kMostBetween;
}

}  // namespace canopy::link
