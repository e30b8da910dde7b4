// Which neighbours carry enough evidence to expose a device that receives another place's signals.
#pragma once

#include <functional>
#include <map>

#include "world/device.h"

namespace canopy::world {

// How many sound neighbours, and how many witnesses, the envelope asks for.
inline constexpr int kWitnessesNeeded = 10;
// A witness has been in reach for this long.
inline constexpr double kWitnessForS = 4;

// No liar, repeater or bad_ranging event is in force for it.
bool sound(const Device& device, double time_s);
// The other device runs, and datagrams can pass both ways.
bool in_reach(const World& world, const Device& device, const Device& other, double time_s);

// The sound neighbours that are witnesses. Those from 5 to 10 dB-Hz count in proportion to their power.
// If `only` is given, the count is of those for which it is true.
double count_witnesses(const World& world, const Device& device, double time_s,
                       const std::function<bool(const Device&)>& only = {});
// That count reckons a shared channel's queue by this device's neighbours, which errs towards covering a fix.
// A datagram really waits for its sender's. These are the witnesses whose delay is within the limit with that
// too.
double count_prompt_witnesses(const World& world, const Device& device, double time_s);

// Whether the other device has sent honest beacons on a witness's link for `for_s`, or since this one's
// process started. `neighbours` share the channel.
bool is_audible(const World& world, const Device& device, const Device& other, std::size_t neighbours,
                double for_s, double time_s);

// An event has an antenna at each venue and copy that it draws from.
struct Repeater {
  int event = 0;
  int site = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  auto operator<=>(const Repeater&) const = default;
};

// Whether five of the repeater's strong devices, witnesses but for it, stand 70 m from one another.
bool repeater_exposed(const World& world, const Device& device, Repeater repeater, double time_s);

// When a device had ten witnesses, for each liar or repeater event and each life of its process.
class WitnessRecord {
 public:
  WitnessRecord(const World& world, const Device& device);

  // Whether past witnesses cover it: it had ten at some time since the event began, and 4 s or more after its
  // process started. Under a repeater, a ride and a change of wrong assistance together end that.
  bool had_witnesses(int event, double time_s) const;

 private:
  const World& world_;
  const Device& device_;
  std::map<std::pair<int, double>, std::vector<double>> times_s_;  // by event and process start
};

}  // namespace canopy::world
