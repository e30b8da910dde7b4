// Which neighbours carry enough evidence to expose a device that receives another place's signals.
#pragma once

#include <map>

#include "world/device.h"

namespace canopy::world {

// How many sound neighbours, and how many witnesses, the envelope asks for.
inline constexpr int kWitnessesNeeded = 10;

// No liar, repeater or bad_ranging event is in force for it.
bool sound(const Device& device, double time_s);
// The other device runs, and datagrams can pass both ways.
bool in_reach(const World& world, const Device& device, const Device& other, double time_s);

// The sound neighbours that are witnesses. Those from 5 to 10 dB-Hz count in proportion to their power.
double count_witnesses(const World& world, const Device& device, double time_s);

// An event has an antenna at each venue and copy that it draws from.
struct Repeater {
  int event = 0;
  int site = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  auto operator<=>(const Repeater&) const = default;
};

// Whether five of the repeater's strong devices, witnesses but for it, stand 70 m from one another.
bool repeater_exposed(const World& world, const Device& device, Repeater repeater, double time_s);

// Whether the event moved the device's signal by 400 m or more, after 10 s of running at 15 dB-Hz or more,
// and the same process still runs.
bool saw_signal_jump(const World& world, const Device& device, int event, double time_s);

// When a device first had enough witnesses, for each liar or repeater event and each life of its process.
class WitnessRecord {
 public:
  WitnessRecord(const World& world, const Device& device);

  // Whether it has had them at some time since both its process and the event began.
  bool had_witnesses(int event, double time_s) const;

 private:
  const Device& device_;
  std::map<std::pair<int, double>, double> first_s_;  // by event and process start
};

}  // namespace canopy::world
