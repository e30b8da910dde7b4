// An operator with its signers, and a port that lets a test speak to a relay.
#pragma once

#include <utility>

#include "bulletin/relay.h"
#include "link/identity/member_list.h"

namespace canopy::testing {

// Ids 1 to 9 are receivers, 10 and 11 sign bulletins, and 20 to 25 sign all-clears.
struct Operator {
  link::NetworkKey key;
  link::Membership membership;

  explicit Operator(std::uint8_t secret = 1) : key{secret} {
    membership.generations = {{.issuer = link::issuer_of(key).public_key()}};
    for (DeviceId id = 1; id <= 25; ++id) {
      if (id <= 11 || id >= 20) membership.members.push_back(id);
      if (id == 10 || id == 11) membership.roles[id] = link::Role::kBulletin;
      if (id >= 20) membership.roles[id] = link::Role::kAllClear;
    }
  }

  void revoke(DeviceId id) {
    std::erase(membership.members, id);
    membership.roles.erase(id);
    membership.revoked.push_back(id);
    ++membership.revision;
  }
  link::MemberList list() const { return link::MemberList(link::sign_member_list(membership, {&key, 1})); }
  std::array<link::DeviceKey, 1> key_file(DeviceId id) const {
    return {{{id, link::issuer_of(key).public_key(), link::device_secret(key, id)}}};
  }
  link::Keyring keyring(DeviceId id = 1) const { return list().keyring(key_file(id)); }
  link::SigningKey signer(DeviceId id = 10) const { return list().signing_key(key_file(id)); }

  // So many venues of about 60 bytes each, whose first is named after the time of issue.
  Bytes venues(std::uint32_t issued, std::size_t count = 1, DeviceId id = 10) const {
    bulletin::Venues all(count, {std::string(40, 'v'), {47.6, -122.3, 20}, 100});
    all.front().name = std::to_string(issued);
    return sign_item(bulletin::Kind::kVenues, issued, issued + 1000, encode_venues(all), signer(id));
  }
};

struct OpenPort final : link::ParcelPort {
  std::vector<link::Parcel> arrived;
  std::vector<link::Parcel> sent;  // with each one's receiver in place of its sender
  std::vector<DeviceId> peers;
  double share = 0;

  std::vector<link::Parcel> take() override { return std::exchange(arrived, {}); }
  std::span<const DeviceId> partners() const override { return peers; }
  bool is_neighbour(DeviceId /*id*/) const override { return true; }
  double pace() const override { return 1; }
  void set_aside(double part) override { share = part; }
  int wire_bytes(std::size_t body_bytes) const override { return static_cast<int>(body_bytes); }
  int room(Account /*account*/) override { return 100'000; }
  void charge_arrival(Account /*account*/, int /*bytes*/) override {}
  void charge_missing(int /*bytes*/) override {}
  bool send(Account /*account*/, DeviceId to, ByteView body) override {
    sent.push_back({to, {body.begin(), body.end()}});
    return true;
  }
};

}  // namespace canopy::testing
