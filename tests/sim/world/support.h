// Shared by the world's tests.
#pragma once

#include <gmock/gmock.h>

#include "world/world.h"

namespace canopy::world {

// One venue whose people stay, followed by `rest`: more of its keys, then other tables.
inline Scenario steady(int devices, const std::string& rest = "") {
  return parse_scenario("[[venue]]\nchurn_per_min = 0\ndevices = " + std::to_string(devices) + "\n" + rest);
}

inline std::string event(const std::string& kind, const std::string& keys = "") {
  return "\n[[event]]\nkind = '" + kind + "'\n" + keys + "\n";
}

inline DeviceId first_not_drawn(const World& world, int event_index) {
  DeviceId id = 1;
  while (world.device(id).drawn_by(event_index)) ++id;
  return id;
}

class Moments {
 public:
  void add(double value) {
    ++count_;
    sum_ += value;
    squares_ += value * value;
  }
  double mean() const { return sum_ / count_; }
  double rms() const { return std::sqrt(squares_ / count_); }
  double sigma() const { return std::sqrt(squares_ / count_ - square(mean())); }

 private:
  double count_ = 0;
  double sum_ = 0;
  double squares_ = 0;
};

}  // namespace canopy::world
