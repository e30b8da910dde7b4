// Stands between a device that a `forge` event has drawn and the air. It opens what the device sends, alters
// it, and seals it again with the device's own key, so the device's code knows nothing of it.
#pragma once

#include "hal/network.h"
#include "link/identity/sealer.h"
#include "run/bulletin_forgery.h"
#include "world/world.h"

namespace canopy::run {

class Forger {
 public:
  Forger(const world::World& world, DeviceId id) : world_(world), id_(id) {}

  // What goes on the air in place of `datagram`, which is for `to`, or for a group if that is 0. Empty if it
  // is withheld.
  Bytes alter(DeviceId to, ByteView datagram, double time_s);
  // The group to which a multicast for `group` goes, or none if it is withheld.
  std::optional<hal::GroupId> divert(hal::GroupId group, double time_s) const;
  // The most by which a forgery of the present event has been longer than the honest datagram.
  std::size_t excess_bytes() const { return excess_bytes_; }

 private:
  // A message goes to many peers, and is forged once for each face.
  struct Forged {
    Bytes honest;
    Bytes forged;
  };

  Bytes alter_guest_terms(DeviceId to, link::Opened opened, const world::Event& event);
  Bytes alter_parcel(DeviceId to, ByteView sealed, world::Relaying relaying, double time_s);

  const world::World& world_;
  const DeviceId id_;
  std::optional<link::Sealer> sealer_;
  std::array<Forged, 2> latest_;
  BulletinForgery bulletins_{world_, id_};
  std::size_t excess_bytes_ = 0;
};

}  // namespace canopy::run
