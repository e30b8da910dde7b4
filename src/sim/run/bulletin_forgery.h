// What a forger makes of the notes by which its device passes bulletins on.
#pragma once

#include "bulletin/note.h"
#include "run/bulletins.h"

namespace canopy::run {

class BulletinForgery {
 public:
  BulletinForgery(const world::World& world, DeviceId id) : world_(world), id_(id) {}

  // The note that goes out in place of `honest`. Empty if it is withheld.
  Bytes forge(world::Relaying relaying, const Bytes& honest, double time_s);

 private:
  const std::vector<bulletin::Item>& first_edition();
  bulletin::Opening counterfeit(double time_s);

  const world::World& world_;
  const DeviceId id_;
  std::vector<bulletin::Item> first_edition_;
  std::uint64_t notes_ = 0;
};

}  // namespace canopy::run
