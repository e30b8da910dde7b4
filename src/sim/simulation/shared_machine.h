// A machine of two cores that many simulated devices share, as real daemons do in a run over many machines.
//
// Steps get a core in the order in which they wanted one, and keep it to their end. The runner's own work,
// which Linux lets in at any time, slows every step evenly. journal/system/levelling-off.md compares this
// model with real machines.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

namespace canopy::simulation {

class Handset;

class SharedMachine {
 public:
  static constexpr int kCores = 2;
  // Against real daemons, the counts overstate the correlator and leave out a datagram's signature.
  static constexpr double kSignalWeight = 0.55;
  static constexpr double kSignatureUs = 20;

  void add(Handset& handset) { handsets_.push_back(&handset); }
  void remove(const Handset& handset) { std::erase(handsets_, &handset); }
  std::size_t size() const { return handsets_.size(); }
  // As Handset::advance(), for all its handsets in the order of time.
  void advance(double until_s);

  // When a core is next free.
  double free_s() const { return std::ranges::min(free_s_); }
  // A step has taken that core until then.
  void occupy(double until_s) { *std::ranges::min_element(free_s_) = until_s; }
  // The time that a step takes among so many devices, over that which its work counts.
  static double slowdown(std::size_t devices);

 private:
  std::vector<Handset*> handsets_;
  std::array<double, kCores> free_s_{};
};

}  // namespace canopy::simulation
