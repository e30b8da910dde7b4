#include "run/keys.h"

#include <set>

namespace canopy::run {

link::NetworkKey network_key(const world::World& world) {
  link::NetworkKey key{};
  world::Random random(world::Key(world.scenario().hardware_seed()).with("network key"));
  for (std::uint8_t& byte : key) byte = static_cast<std::uint8_t>(random.next().bits());
  return key;
}

link::DeviceKey device_key(const world::World& world, DeviceId id) {
  const link::NetworkKey key = network_key(world);
  return {id, link::issuer_of(key).public_key(), link::device_secret(key, id)};
}

link::SigningKey signing_key(const world::World& world, link::Role role) {
  DeviceId id = 2'000'000'000 + static_cast<DeviceId>(role);
  while (world.has_device(id)) id += link::kRoleNames.size();
  return {id, role, {{0, link::identity_of(link::device_secret(network_key(world), id), 0)}}};
}

Bytes member_list_for(const world::World& world, std::span<const DeviceId> devices) {
  const std::vector<world::Site>& sites = world.population().sites;
  std::set<int> near;
  for (const DeviceId id : devices) {
    const std::vector<int>& nearby = sites[world.member(id).site].nearby;
    near.insert(nearby.begin(), nearby.end());
  }
  const link::NetworkKey key = network_key(world);
  link::Membership membership;
  membership.generations = {{.issuer = link::issuer_of(key).public_key()}};
  for (const int site : near) {
    for (const world::Member& member : world.population().members_at(site)) {
      membership.members.push_back(member.id);
      if (member.guest) membership.roles[member.id] = link::Role::kGuest;
    }
  }
  for (const link::Role role : {link::Role::kBulletin, link::Role::kAllClear}) {
    const world::BulletinSettings& bulletin = world.scenario().bulletin;
    if (role == link::Role::kAllClear ? !bulletin.all_clear : bulletin.reach == 0) continue;
    membership.members.push_back(signing_key(world, role).id);
    membership.roles[membership.members.back()] = role;
  }
  std::ranges::sort(membership.members);
  return link::sign_member_list(membership, {&key, 1});
}

}  // namespace canopy::run
