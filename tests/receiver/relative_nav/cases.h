// The clusters and faults that the geometry must survive.
#pragma once

#include <fmt/format.h>

#include "trial.h"

namespace canopy::relative_nav {

struct Case {
  std::string name;
  std::string scenario;  // without its duration. Events begin at 15 s and last 12
  double sky_sigma_m = 11;
  int rangings_per_s = 8;
};

inline std::string venue(int devices, const std::string& keys = "") {
  return fmt::format("[[venue]]\ndevices = {}\n{}\n", devices, keys);
}

inline std::string event(const std::string& kind, double share, const std::string& keys = "") {
  return fmt::format("[[event]]\nat_s = 15.3\nfor_s = 12\nkind = '{}'\nshare = {}\n{}\n", kind, share, keys);
}

inline std::string line(int venues, int devices, double spacing_m, double radius_m,
                        const char* axis = "east_m", const char* keys = "") {
  std::string text;
  for (int i = 0; i < venues; ++i) {
    text += venue(devices, fmt::format("name = 'v{}'\n{} = {}\nradius_m = {}\n{}", i, axis, i * spacing_m,
                                       radius_m, keys));
  }
  return text;
}

inline std::string mall(double radius_m) {
  const std::string keys = fmt::format("radius_m = {}\nfloors = 3\n", radius_m);
  return "[link]\nrange_m = 90\n[ranging]\ntimestamps = false\nrange_m = 40\nsigma_m = 1.5\n" +
         venue(45, keys + "name = 'shoppers'\nchurn_per_min = 1") +
         venue(30, keys + "name = 'staff'\nwalking = 0.3\nchurn_per_min = 0");
}

// A train comes into reach of a platform at 20 s, when both crowds have long had partners of their own.
inline const std::string kArrival =
    "[ranging]\ntimestamps = false\nrange_m = 80\nsigma_m = 1.5\n" +
    venue(20, "name = 'platform'\nradius_m = 40\nfloors = 1") +
    venue(16, "name = 'train'\nradius_m = 20\nnorth_m = 25\nfloors = 1\nwalking = 0.1\nchurn_per_min = 0") +
    "[[event]]\nat_s = 0\nfor_s = 20\nkind = 'partition'\nvenue = 'train'\n";

inline std::vector<Case> cases() {
  const std::string harsh = "[ranging]\nsigma_m = 2\nblocked = 0.7\nblocked_excess_m = 8\n";
  return {
      {"station", venue(40)},
      {"station_3", venue(40), 7},
      {"station_20", venue(20)},
      {"station_60", venue(60)},
      {"deep", venue(60), 35},
      {"abyss", venue(60, "walking = 0.3"), 100},
      {"abyss_still", venue(60, "walking = 0"), 100},
      {"abyss_slow", venue(60, "walking = 0.3"), 100, 3},
      {"station_slow", venue(40), 11, 2},
      {"no_sky", venue(40), 0},
      {"crowd", venue(200, "floors = 3") + venue(45, "name = 'mall'\neast_m = 280")},
      {"corridor", venue(15, "name = 'a'\nradius_m = 60") +
                       venue(15, "name = 'b'\neast_m = 220\nradius_m = 70") +
                       venue(25, "name = 'c'\neast_m = 440\nradius_m = 40")},
      {"two", venue(2)},
      {"three", venue(3)},
      {"five", venue(5)},
      {"five_harsh", harsh + venue(5)},
      {"eight", venue(8)},
      {"twelve_harsh", harsh + venue(12)},
      {"harsh", harsh + venue(40)},
      {"all_blocked",
       "[ranging]\nsigma_m = 0.1\nblocked = 0.9\nblocked_excess_m = 8\n" + venue(40, "radius_m = 50")},
      {"room", venue(20, "radius_m = 8")},
      {"room_harsh", harsh + venue(20, "radius_m = 15")},
      {"tower", venue(25, "radius_m = 40\nfloors = 20")},
      {"spire", venue(20, "radius_m = 8\nfloors = 30")},
      {"line", line(6, 5, 50, 5)},
      {"platform", line(5, 8, 20, 10, "east_m", "floors = 1")},
      {"line_harsh", harsh + line(8, 4, 90, 12), 35},
      {"two_halls", line(2, 15, 200, 12)},
      {"loose_room",
       "[ranging]\nrange_m = 60\n" + venue(30, "name = 'a'\nradius_m = 30\nwalking = 0") +
           venue(1, "name = 'b'\neast_m = 75\nradius_m = 4\nwalking = 0") +
           venue(6, "name = 'c'\neast_m = 130\nradius_m = 12\nwalking = 0"),
       7},
      {"loose_room_by_a_narrow_crowd",
       "[ranging]\nrange_m = 60\n" + venue(30, "name = 'a'\nradius_m = 15\nwalking = 0") +
           venue(2, "name = 'b'\neast_m = 55\nradius_m = 4\nwalking = 0") +
           venue(6, "name = 'c'\neast_m = 105\nradius_m = 12\nwalking = 0"),
       7},
      {"far_ring", venue(9, "name = 'a'\nradius_m = 115") + venue(40, "name = 'b'\nradius_m = 4\nfloors = 1"),
       0},
      {"far_crowd",
       "[ranging]\nblocked = 0.9\nblocked_excess_m = 8\n" + line(4, 1, 125, 6) +
           "[[event]]\nat_s = 13.8\nfor_s = 4\nkind = 'crowd'\nvenue = 'v0'\ndevices = 40\n",
       25},
      {"short_range", "[link]\nrange_m = 50\n" + venue(60)},
      {"short_radio", "[link]\nrange_m = 40\n" + venue(60, "radius_m = 80"), 7},
      {"short_ranging", "[ranging]\ntimestamps = false\nrange_m = 40\n" + venue(40), 7},
      {"five_riders", venue(5, "radius_m = 50"), 7},
      {"eight_riders", venue(8, "radius_m = 60"), 7},
      {"distances", "[ranging]\ntimestamps = false\n" + venue(40)},
      {"mixed_radios",
       "[ranging]\ndistance_only = 0.3\nforeign_timestamps = 0.3\n" + venue(40, "churn_per_min = 0")},
      {"foreign_stamps", "[ranging]\nforeign_timestamps = 1\n" + venue(40)},
      {"handsets",
       "[link]\nrange_m = 100\n[ranging]\ntimestamps = false\nrange_m = 40\n" + venue(60, "radius_m = 80"),
       7},
      {"wide_mall", mall(110), 7},
      {"mall", mall(65), 7},
      {"shop",
       "[ranging]\ntimestamps = false\nrange_m = 40\nsigma_m = 1.5\n" +
           venue(30, "radius_m = 40\nchurn_per_min = 0.6"),
       7},
      {"arrival", kArrival, 7},
      {"lossy", "[link]\nloss = 0.4\ndelay_ms = [50, 1500]\n" + venue(40)},
      {"churn", venue(40, "churn_per_min = 2")},
      {"bad_ranging_5", venue(40) + event("bad_ranging", 0.18, "excess_m = 5")},
      {"bad_ranging_25", venue(40) + event("bad_ranging", 0.18, "excess_m = 25")},
      {"bad_ranging_200", venue(20) + event("bad_ranging", 0.15, "excess_m = 200")},
      {"bad_ranging_far", venue(50, "radius_m = 22") + event("bad_ranging", 0.15, "excess_m = 345"), 0},
      {"bad_barometer", venue(40) + event("bad_barometer", 0.3, "offset_m = 200")},
      {"bad_barometer_20", venue(20) + event("bad_barometer", 0.5, "offset_m = -20")},
      {"carry_train", venue(30) + event("carry", 0.3, "speed_m_s = 100")},
      {"liars_apart", venue(34, "name = 'a'\nradius_m = 6\nwalking = 0") +
                          venue(6, "name = 'b'\nradius_m = 4\nnorth_m = 200\nwalking = 0") +
                          event("liar", 1, "venue = 'b'\noffset_m = 130")},
      {"liars", venue(20) + event("liar", 0.15, "offset_m = 60")},
      {"cheap_clocks", "[clock]\noffset_ppm = [-6, 6]\nramp_ppb_s = [-8, 8]\n" + venue(40)},
      {"wide_clocks", "[clock]\noffset_ppm = [-50, 50]\n" + venue(40)},
      {"clock_small", venue(40) + event("clock_jump", 0.3, "jump_us = 0.04\njump_ppm = 0.01")},
      {"clock_jump", venue(40) + event("clock_jump", 0.15, "jump_us = 0.4\njump_ppm = 0.05")},
      {"clock_leap", venue(40) + event("clock_jump", 0.5, "jump_us = -30000\njump_ppm = 1")},
      {"carry_few", venue(40) + event("carry", 0.15, "speed_m_s = 15")},
      {"carry_half", venue(40) + event("carry", 0.5, "speed_m_s = 15")},
      {"carry_fast", venue(40) + event("carry", 0.1, "speed_m_s = 30")},
      {"carry_slow", venue(40) + event("carry", 0.4, "speed_m_s = 2")},
      {"carry_small", venue(6) + event("carry", 0.5, "speed_m_s = 15")},
      {"carry_hall", venue(15, "name = 'a'\nradius_m = 12") +
                         venue(15, "name = 'b'\nradius_m = 12\nnorth_m = 200") +
                         event("carry", 1, "venue = 'b'\nspeed_m_s = 15")},
      {"carry_tower", harsh + venue(38, "radius_m = 38\nfloors = 31") +
                          event("carry", 0.55, "speed_m_s = 25") +
                          "[[event]]\nat_s = 17\nfor_s = 10\nkind = 'isolate'\nshare = 0.7\n"},
      {"carry_crowd",
       harsh + venue(24, "radius_m = 100\nwalking = 1") +
           "[[event]]\nat_s = 15.74\nfor_s = 3\nkind = 'carry'\nshare = 0.5\nspeed_m_s = 30\n"},
      {"carry_line", line(8, 5, 40, 4, "north_m") + event("carry", 0.4, "speed_m_s = 20"), 11, 8},
      {"restart", venue(40) + event("kill", 0.4)},
      {"pause", venue(40) + event("pause", 0.4)},
      {"partition", venue(40) + event("partition", 0.5)},
      {"one_way", venue(40) + event("partition", 0.3, "one_way = true")},
  };
}

inline Trial trial_of(const Case& example, std::uint64_t seed, int duration_s) {
  return {fmt::format("duration_s = {}\n{}", duration_s, example.scenario), seed, example.sky_sigma_m,
          example.rangings_per_s};
}

}  // namespace canopy::relative_nav
