#include "hostile.h"

#include <Eigen/Geometry>

#include "receiver/relative_nav/cases.h"
#include "sweep/dice.h"

namespace canopy::relative_nav {
namespace {

using sweep::Dice;

constexpr int kDurationS = 26;

struct Cluster {
  std::string venues;
  double span_m;           // over which its devices must hear each other to hold together
  double first_share = 1;  // of its devices, in the first venue
};

Cluster draw_row(Dice& dice, int count, int devices, const std::string& keys) {
  const double step_m = dice.scale(10, 130);
  const double radius_m = dice.scale(1, 15);
  std::string venues;
  for (int i = 0; i < count; ++i) {
    venues += venue(std::max(1, devices / count),
                    fmt::format("name = 'v{}'\neast_m = {}\nradius_m = {}\nfloors = 1\n{}", i,
                                std::round(i * step_m), radius_m, keys));
  }
  return {venues, 2 * step_m, 1.0 / count};
}

// A few devices in a room beside a hall, or scattered around it.
Cluster draw_annex(Dice& dice, int devices, const std::string& keys) {
  const int few = dice.integer(1, std::max(1, devices / 5));
  const double hall_m = dice.scale(2, 50);
  const bool scattered = dice.chance(0.5);
  const double away_m = std::round(hall_m + dice.scale(5, 250));
  const double room_m = scattered ? away_m : dice.scale(1, 20);
  const double east_m = scattered ? 0 : away_m;
  return {venue(few, fmt::format("name = 'v0'\neast_m = {}\nradius_m = {}\n{}", east_m, room_m, keys)) +
              venue(devices - few, fmt::format("name = 'v1'\nradius_m = {}\n{}", hall_m, keys)),
          2 * away_m, static_cast<double>(few) / devices};
}

Cluster draw_cluster(Dice& dice, int least_devices) {
  const int devices = dice.integer(least_devices, 64);
  const double walking = dice.chance(0.3) ? 0 : dice.uniform(0, 1);
  const std::string keys =
      fmt::format("walking = {}\nchurn_per_min = {}", walking, dice.chance(0.3) ? 1 : 0.1);
  const auto round = [&](double radius_m, int least_floors, int most_floors) {
    const int floors = dice.integer(least_floors, most_floors);
    return Cluster{
        venue(devices, fmt::format("name = 'v0'\nradius_m = {}\nfloors = {}\n{}", radius_m, floors, keys)),
        std::max(radius_m, 2.0 * floors)};
  };
  switch (dice.pick({4, 1, 2, 2, 4, 3})) {
    case 0:
      return draw_row(dice, dice.integer(3, 12), devices, keys);
    case 1:
      return draw_row(dice, 2, devices, keys);
    case 2:
      return round(dice.scale(1, 15), 1, 1);
    case 3:
      return round(dice.scale(3, 40), 8, 60);
    case 4:
      return draw_annex(dice, devices, keys);
    default:
      return round(dice.scale(20, 200), 1, 4);
  }
}

std::string draw_hardware(Dice& dice, double span_m) {
  const double sigma_m = dice.up_to_limit(1, 0.1, 2);
  const double excess_m = dice.up_to_limit(4, 0, 8);
  const double blocked = dice.uniform(0, dice.chance(0.3) ? 0.3 : 1);
  const double range_m = dice.chance(0.5) ? 300 : std::max(25.0, std::round(span_m * dice.scale(0.6, 2)));
  const double loss = dice.chance(0.25) ? dice.uniform(0, 0.3) : 0.02;
  return fmt::format(
      "[ranging]\nsigma_m = {}\nblocked_excess_m = {}\nblocked = {}\n[link]\nrange_m = {}\nloss = {}\n",
      sigma_m, excess_m, blocked, range_m, loss);
}

std::string draw_event(Dice& dice, const std::string& kind, double share, const std::string& keys) {
  const double at_s = dice.chance(0.25) ? 0 : dice.uniform(0, 15);
  const double for_s = dice.scale(kind == "bad_ranging" ? 4 : 1, 20);
  return fmt::format("[[event]]\nat_s = {}\nfor_s = {}\nkind = '{}'\nshare = {}\n{}\n", at_s, for_s, kind,
                     share, keys);
}

// One fault or two, among all devices or packed into one venue.
std::string draw_bad_ranging(Dice& dice, const Cluster& cluster) {
  const int count = dice.chance(0.3) ? 2 : 1;
  std::string text;
  for (int i = 0; i < count; ++i) {
    const double share = dice.uniform(0.05, 0.17) / count;
    const std::string keys = fmt::format("excess_m = {}", dice.scale(5, dice.chance(0.6) ? 60 : 500));
    text += dice.chance(0.5) ? draw_event(dice, "bad_ranging", share, keys)
                             : draw_event(dice, "bad_ranging", std::min(1.0, share / cluster.first_share),
                                          keys + "\nvenue = 'v0'");
  }
  return text;
}

std::string draw_upset(Dice& dice) {
  const double share = dice.chance(0.25) ? 1 : dice.uniform(0.03, 0.95);
  switch (dice.integer(0, 9)) {
    case 0:
      return draw_event(dice, "isolate", share, "");
    case 1:
      return draw_event(dice, "partition", std::min(share, 0.9), dice.chance(0.4) ? "one_way = true" : "");
    case 2:
      return draw_event(dice, "kill", share, "");
    case 3:
      return draw_event(dice, "pause", share, "");
    case 4:
      return draw_event(dice, "link", share, fmt::format("loss = {}", dice.uniform(0.3, 0.9)));
    case 5:
      return draw_event(dice, "link", share, fmt::format("delay_ms = [0, {}]", dice.scale(500, 5000)));
    case 6:
      return draw_event(dice, "crowd", 1, fmt::format("venue = 'v0'\ndevices = {}", dice.integer(1, 50)));
    case 7:
      return draw_event(dice, "clock_jump", share, fmt::format("jump_us = {}", dice.signed_scale(0.02, 2e6)));
    case 8:
      return draw_event(dice, "fade", share, "db = 99");
    default:
      return draw_event(dice, "link", share, fmt::format("range_m = {}", dice.scale(10, 600)));
  }
}

}  // namespace

Trial hostile_trial(std::uint64_t seed, bool biased) {
  Dice dice(world::Key(seed).with("hostile"));
  const Cluster cluster = draw_cluster(dice, biased ? 14 : 4);
  std::string text = fmt::format("seed = {}\nduration_s = {}\n", seed, kDurationS);
  text += draw_hardware(dice, cluster.span_m) + cluster.venues;
  if (biased) text += draw_bad_ranging(dice, cluster);
  for (int count = dice.integer(biased ? 0 : 1, 3); count > 0; --count) text += draw_upset(dice);
  const double sky_sigma_m = dice.chance(0.15) ? 0 : dice.scale(8, 100);
  return {
      .scenario = text, .seed = seed, .sky_sigma_m = sky_sigma_m, .observers = 4, .uneven = dice.chance(0.5)};
}

Trial hop_trial(std::uint64_t seed, bool is_late) {
  Dice dice(world::Key(seed).with("hop"));
  const int devices = dice.integer(12, 40);
  const double range_m = dice.uniform(25, 70);
  const double partners = dice.uniform(4, 9);
  std::string text =
      fmt::format("seed = {}\nduration_s = {}\n[ranging]\ntimestamps = false\n", seed, is_late ? 75 : 36);
  text += fmt::format("range_m = {}\nsigma_m = {}\n", range_m, dice.up_to_limit(1, 0.1, 2));
  text += fmt::format("blocked_excess_m = {}\n", dice.uniform(2, 15));
  const double radius_m = range_m * std::sqrt(devices / partners);
  text += venue(devices, fmt::format("radius_m = {}\nwalking = {}", radius_m, dice.uniform(0, 1)));
  const double way_m = is_late ? dice.scale(10, 60) : dice.scale(15, 120);
  const double speed_m_s = dice.scale(is_late ? 0.5 : 10, 100);
  const double for_s = std::min(way_m / speed_m_s, is_late ? 40.0 : 3.0);
  text += fmt::format("[[event]]\nat_s = {}\nfor_s = {}\nkind = 'carry'\nshare = {}\nspeed_m_s = {}\n",
                      is_late ? 50 - for_s : 18, for_s, dice.uniform(0.05, 0.5), speed_m_s);
  return {.scenario = text, .seed = seed, .sky_sigma_m = dice.chance(0.6) ? 8 : dice.scale(8, 50)};
}

Trial hidden_hop_trial(std::uint64_t seed) {
  Dice dice(world::Key(seed).with("hidden_hop"));
  const int crowd = dice.integer(15, 40);
  const double range_m = dice.uniform(25, 70);
  const double radius_m = range_m * std::sqrt(crowd / dice.uniform(4, 12));
  std::string text =
      fmt::format("seed = {}\nduration_s = 50\n[ranging]\ntimestamps = false\nrange_m = {}\n", seed, range_m);
  if (dice.chance(0.3)) {
    text += fmt::format("sigma_m = {}\n", dice.uniform(0.1, 2));
    text += fmt::format("blocked_excess_m = {}\n", dice.uniform(2, 15));
  }
  const int riders = dice.integer(1, crowd / 5);
  const double east_m = dice.uniform(-0.5, 0.7) * radius_m;
  const double walking = dice.chance(0.7) ? 0 : 1;
  text += venue(riders,
                fmt::format("name = 'riders'\neast_m = {}\nradius_m = {}\nwalking = {}\nchurn_per_min = 0",
                            east_m, dice.uniform(3, 20), walking));
  text +=
      venue(crowd, fmt::format("name = 'crowd'\nradius_m = {}\nwalking = {}", radius_m, dice.uniform(0, 1)));
  text += fmt::format("[[event]]\nat_s = 5\nfor_s = 50\nkind = 'repeater'\nvenue = 'riders'\noffset_m = {}\n",
                      dice.uniform(1, 10));
  const double way_m = dice.uniform(25, 100);
  const double speed_m_s = dice.scale(10, 100);
  text += fmt::format("[[event]]\nat_s = {}\nfor_s = {}\nkind = 'carry'\nvenue = 'riders'\nspeed_m_s = {}\n",
                      25 - way_m / speed_m_s, way_m / speed_m_s, speed_m_s);
  return {.scenario = text, .seed = seed, .sky_sigma_m = 7, .observers = 4, .knows_moved_signals = true};
}

Trial reshaped_trial(std::uint64_t seed) {
  Dice dice(world::Key(seed).with("reshaped"));
  const int crowd = dice.integer(15, 30);
  const int rooms = dice.integer(1, 3);
  const int devices = dice.integer(15, 24) / rooms;
  const double span_m = dice.scale(15, 80);
  std::string text = fmt::format("seed = {}\nduration_s = 42\n[ranging]\ntimestamps = false\nsigma_m = {}\n",
                                 seed, dice.up_to_limit(1, 0.1, 2));
  text += venue(crowd, "name = 'crowd'\nradius_m = 70\nfloors = 1\nchurn_per_min = 0");
  std::string events =
      "[[event]]\nat_s = 14\nfor_s = 40\nkind = 'pause'\nvenue = 'crowd'\n"
      "[[event]]\nat_s = 14\nfor_s = 19\nkind = 'fade'\ndb = 99\n";
  for (int room = 0; room < rooms; ++room) {
    const double east_m = dice.uniform(-span_m, span_m);
    const double north_m = dice.uniform(-span_m, span_m);
    const double radius_m = dice.scale(4, 40);
    text += venue(devices, fmt::format("name = 'v{}'\neast_m = {}\nnorth_m = {}\nradius_m = {}\nwalking = "
                                       "{}\nfloors = 1\nchurn_per_min = 0",
                                       room, east_m, north_m, radius_m, dice.uniform(0, 0.3)));
    // By the seed, the rooms' middles are mirrored, are turned, or a part of each goes anywhere.
    const Vec2 from_m(east_m, north_m);
    const double turn_rad = 0.1 * static_cast<double>(seed % 20);
    const std::array<Vec2, 3> ways_m{Vec2(-2 * east_m, 0), Eigen::Rotation2Dd(turn_rad) * from_m - from_m,
                                     dice.uniform(-1, 1) * from_m};
    const Vec2& way_m = ways_m[seed % 3];
    events += fmt::format(
        "[[event]]\nat_s = 19\nfor_s = 3\nkind = 'carry'\nvenue = 'v{}'\nshare = {}\nspeed_m_s = "
        "{}\nheading_deg = {}\n",
        room, seed % 3 == 2 ? dice.uniform(0.1, 0.6) : 1, way_m.norm() / 3,
        180 + std::atan2(-way_m.x(), -way_m.y()) / kRadPerDeg);
  }
  if (dice.chance(0.5))
    events += fmt::format(
        "[[event]]\nat_s = 30\nfor_s = 20\nkind = 'liar'\nvenue = 'v0'\nshare = {}\noffset_m = {}\n",
        0.15 * rooms, dice.scale(20, 120));
  return {.scenario = text + events,
          .seed = seed,
          .sky_sigma_m = dice.scale(7, 25),
          .observers = 6,
          .least_wrong_peers = (crowd + rooms * devices) / 5};
}

}  // namespace canopy::relative_nav
