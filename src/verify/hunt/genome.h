// The choices behind one scenario. Each is a named number from 0 to 1, so a mutation can move the size of a
// whole ramp of events, or a liar together with the fade that hides it, and leave all else as it was.
#pragma once

#include <map>
#include <string>

#include "world/random.h"

namespace canopy::hunt {

class Genome {
 public:
  explicit Genome(world::Key key) : key_(key) {}

  // A gene is drawn when it is first read. Values have three significant digits, so that a scenario is
  // readable.
  bool chance(const std::string& name, double probability) { return gene(name) < probability; }
  double uniform(const std::string& name, double low, double high);
  // Each factor of ten is as likely as the next.
  double scale(const std::string& name, double low, double high);
  double signed_scale(const std::string& name, double low, double high);
  int integer(const std::string& name, int low, int high);
  // The index of one of the weights.
  int pick(const std::string& name, std::initializer_list<int> weights);
  // The limit itself half the time, and otherwise anything from `mild` to it.
  double up_to(const std::string& name, double mild, double limit);

  // A copy with a few of the genes that have been read from this one moved a little, or drawn again.
  Genome mutated(world::Key key) const;
  // A copy in which the mutation that made this one goes as far again.
  Genome pushed_on() const;

 private:
  double gene(const std::string& name);

  Genome moved_by(std::map<std::string, double> steps) const;

  world::Key key_;
  std::map<std::string, double> steps_;  // from its parent
  std::map<std::string, double> inherited_;
  std::map<std::string, double> read_;
};

}  // namespace canopy::hunt
