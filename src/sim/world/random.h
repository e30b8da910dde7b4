// Counter-based randomness: every draw is a function of a key, so any part of the world can be computed
// alone, in any order, on any machine.
#pragma once

#include <cmath>
#include <concepts>
#include <cstdint>
#include <string_view>

#include "base/types.h"
#include "gnss/satellite.h"

namespace canopy::world {

// A uniform draw between two values.
struct Interval {
  double low = 0;
  double high = 0;
};

// A path from the seed to one use of randomness: Key(seed).with("dropout").with(device).with(satellite).
class Key {
 public:
  constexpr explicit Key(std::uint64_t seed = 0) : bits_(mix(seed + kGolden)) {}

  template <std::integral T>
  constexpr Key with(T index) const {
    return Key(bits_ + static_cast<std::uint64_t>(index) * kGolden);
  }
  constexpr Key with(gnss::SatelliteId satellite) const { return with(satellite.index() + 1); }
  constexpr Key with(std::string_view label) const {
    std::uint64_t hash = 0xcbf29ce484222325;  // FNV-1a
    for (const char letter : label) hash = (hash ^ static_cast<std::uint8_t>(letter)) * 0x100000001b3;
    return Key(bits_ ^ hash);
  }

  constexpr std::uint64_t bits() const { return bits_; }
  // In [0, 1).
  constexpr double uniform() const { return static_cast<double>(bits_ >> 11) * 0x1p-53; }
  constexpr double uniform(Interval range) const { return range.low + uniform() * (range.high - range.low); }
  constexpr bool chance(double probability) const { return uniform() < probability; }
  double exponential(double mean) const { return -mean * std::log(1 - uniform()); }
  double angle_rad() const { return 2 * kPi * uniform(); }
  double normal() const { return std::sqrt(exponential(2)) * std::cos(with(0).angle_rad()); }

 private:
  static constexpr std::uint64_t kGolden = 0x9e3779b97f4a7c15;
  // The finaliser of SplitMix64.
  static constexpr std::uint64_t mix(std::uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
  }

  std::uint64_t bits_;
};

// The draws of one key, in order.
class Random {
 public:
  explicit Random(Key key) : key_(key) {}

  Key next() { return key_.with(count_++); }
  double uniform() { return next().uniform(); }
  double uniform(double low, double high) { return next().uniform({low, high}); }
  // Both ends included.
  int integer(int low, int high) { return low + static_cast<int>(uniform() * (high - low + 1)); }
  bool chance(double probability) { return next().chance(probability); }
  double exponential(double mean) { return next().exponential(mean); }
  double angle_rad() { return next().angle_rad(); }
  double normal() { return next().normal(); }

 private:
  Key key_;
  std::uint64_t count_ = 0;
};

// A smooth Gaussian process of unit variance at every instant, whose correlation falls to about 0.3 after
// `period_s` and to zero after twice that.
inline double wander(Key key, double time_s, double period_s) {
  const double position = time_s / period_s + key.uniform();
  const double whole = std::floor(position);
  const double angle = (position - whole) * kPi / 2;
  const auto knot = static_cast<std::int64_t>(whole);
  return std::cos(angle) * key.with(knot).normal() + std::sin(angle) * key.with(knot + 1).normal();
}

}  // namespace canopy::world
