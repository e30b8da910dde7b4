#include "link/identity/notice.h"

#include "base/bytes.h"

namespace canopy::link {
namespace {

// Any other datagram starts with its sender's id, which is never zero.
constexpr std::array<std::uint8_t, 4> kMagic = {0, 'N', 'T', 'C'};
constexpr std::size_t kIssuerBytes = 4;
constexpr std::size_t kHeadBytes = kMagic.size() + kIssuerBytes + 2 * sizeof(std::uint32_t);
constexpr std::size_t kLeastBytes = kHeadBytes + sizeof(Signature);

Notice read(ByteView datagram) {
  ByteReader in(datagram.subspan(kMagic.size() + kIssuerBytes));
  Notice notice{{}, in.get<std::uint32_t>(), in.get<std::uint32_t>()};
  while (in.remaining() > sizeof(Signature)) notice.revoked.push_back(in.get<DeviceId>());
  std::ranges::sort(notice.revoked);
  return notice;
}

}  // namespace

Bytes sign_notice(const Signer& issuer, std::uint32_t revision, std::uint32_t until_second,
                  std::span<const DeviceId> revoked) {
  Bytes datagram(kMagic.begin(), kMagic.end());
  ByteWriter out(datagram);
  out.put_bytes(ByteView(issuer.public_key()).first(kIssuerBytes));
  out.put(revision);
  out.put(until_second);
  for (const DeviceId id : revoked) out.put(id);
  out.put_bytes(issuer.sign(datagram));
  return datagram;
}

bool is_notice(ByteView datagram) {
  return datagram.size() >= kLeastBytes && std::ranges::equal(datagram.first(kMagic.size()), kMagic) &&
         datagram.size() <= kLeastBytes + kMostIdsInANotice * sizeof(DeviceId) &&
         (datagram.size() - kLeastBytes) % sizeof(DeviceId) == 0;
}

bool names_issuer(ByteView notice, const PublicKey& issuer) {
  return std::ranges::equal(notice.subspan(kMagic.size(), kIssuerBytes),
                            ByteView(issuer).first(kIssuerBytes));
}

std::optional<Notice> open_notice(ByteView notice, const PublicKey& issuer) {
  if (!is_notice(notice) ||
      !is_signed(issuer, notice.first(notice.size() - sizeof(Signature)), notice.last(sizeof(Signature))))
    return std::nullopt;
  Notice opened = read(notice);
  opened.issuer = issuer;
  return opened;
}

Notices::Notices(std::vector<Bytes> datagrams) : datagrams_(std::move(datagrams)) {
  for (std::uint32_t k = 0; k < datagrams_.size(); ++k) {
    const std::vector<DeviceId> revoked = read(datagrams_[k]).revoked;
    if (!revoked.empty()) revoking_.push_back(k);
    for (const DeviceId id : revoked) by_id_.emplace_back(id, k);
  }
  std::ranges::sort(by_id_);
}

std::vector<std::size_t> Notices::revoking(DeviceId id) const {
  std::vector<std::size_t> indices;
  for (auto entry = std::ranges::lower_bound(by_id_, std::pair(id, 0U));
       entry != by_id_.end() && entry->first == id; ++entry)
    indices.push_back(entry->second);
  return indices;
}

}  // namespace canopy::link
