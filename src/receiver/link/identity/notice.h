// The operator's signed word on revocations and on the end of an operator's key. Each notice is one datagram,
// which a device passes from its member list to neighbours whose own lists may be old. docs/keys.md gives the
// format.
#pragma once

#include "link/identity/keys.h"

namespace canopy::link {

inline constexpr std::size_t kMostIdsInANotice = 16;

struct Notice {
  PublicKey issuer{};
  std::uint32_t revision = 0;           // of the list that it comes from
  std::uint32_t until_second = kNever;  // when another operator's key takes the issuer's place
  std::vector<DeviceId> revoked{};      // in increasing order
};

Bytes sign_notice(const Signer& issuer, std::uint32_t revision, std::uint32_t until_second,
                  std::span<const DeviceId> revoked);
// By its form alone. No device's own datagram has that form.
bool is_notice(ByteView datagram);
// Whether a notice claims to be from this issuer, which is cheap to see.
bool names_issuer(ByteView notice, const PublicKey& issuer);
// Nothing unless the issuer has signed it.
std::optional<Notice> open_notice(ByteView notice, const PublicKey& issuer);

// Those of one member list.
class Notices {
 public:
  // Each must have the form of a notice.
  explicit Notices(std::vector<Bytes> datagrams);

  std::span<const Bytes> all() const { return datagrams_; }
  // Indices into all().
  const std::vector<std::size_t>& revoking() const { return revoking_; }
  std::vector<std::size_t> revoking(DeviceId id) const;

 private:
  std::vector<Bytes> datagrams_;
  std::vector<std::size_t> revoking_;
  std::vector<std::pair<DeviceId, std::uint32_t>> by_id_;  // in increasing order
};

}  // namespace canopy::link
