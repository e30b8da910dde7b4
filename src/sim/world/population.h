// Who is where, and when. Times are true seconds since the start of the run.
#pragma once

#include <algorithm>

#include "world/trajectory.h"

namespace canopy::world {

inline constexpr double kFloorM = 5;

// One copy of a venue. Places in it are east, north and up from the centre of its lowest floor.
struct Site {
  int index = 0;
  int venue = 0;               // in Scenario::venues
  std::string name;            // "central", or "central.3" if the venue has copies
  Vec2 plan_m = Vec2::Zero();  // east and north of the origin
  gnss::Geodetic centre;
  Vec3 centre_ecef = Vec3::Zero();
  Mat3 enu_from_ecef = Mat3::Identity();
  std::size_t first_member = 0;  // its devices, over the whole run, are these of Population::members
  std::size_t end_member = 0;
  std::vector<int> nearby;  // the sites whose devices can ever be in link range of its own, itself included
  std::vector<Interval> meetings;  // for each of those, the times outside which they cannot
  int group = 0;                   // in Population::groups

  Vec3 to_ecef(const Vec3& enu) const { return centre_ecef + enu_from_ecef.transpose() * enu; }
  Vec3 centre_of(const Site& other) const { return enu_from_ecef * (other.centre_ecef - centre_ecef); }
};

struct Member {
  DeviceId id = 0;
  int site = 0;        // where it enters. Its places are given in this site for the whole run
  double enter_s = 0;  // 0 for those present at the start
  double leave_s = 0;  // infinite for those who stay to the end
  // The events that drew it, as indices in Scenario::events, by start time and then by index.
  std::vector<std::uint16_t> events;
  std::vector<Move> moves{};    // in order
  bool used = false;            // it enters with the data folder of an earlier day
  bool has_ephemerides = true;  // otherwise it has yesterday's
  bool gets_bulletins = false;  // from the operator, and not only from peers
  bool guest = false;           // it has no front end, and is nobody's neighbour

  bool present(double time_s) const { return time_s >= enter_s && time_s < leave_s; }
  // The site whose conditions it has.
  int site_at(double time_s) const;
};

struct Population {
  std::vector<Site> sites;
  std::vector<Member> members;  // by rising id
  DeviceId id_step = 1;         // member k has an id over k times this, and at most k + 1 times. 0: any ids
  // Sets of sites such that no device ever hears a device of another set.
  std::vector<std::vector<int>> groups;
  // For each event, the devices that it drew, in order. For a crowd, those that it brings.
  std::vector<std::vector<DeviceId>> drawn;

  std::size_t index_of(DeviceId id) const {
    if (id_step > 0) return (id - 1) / id_step;
    return std::ranges::lower_bound(members, id, {}, &Member::id) - members.begin();
  }
  bool has(DeviceId id) const { return index_of(id) < members.size() && members[index_of(id)].id == id; }
  const Member& member(DeviceId id) const { return members.at(index_of(id)); }
  std::span<const Member> members_at(int site) const {
    return std::span(members).first(sites[site].end_member).subspan(sites[site].first_member);
  }
};

Population populate(const Scenario& scenario);

// The most of these devices that are ever present together.
int most_at_once(const Population& population, std::span<const DeviceId> devices);

}  // namespace canopy::world
