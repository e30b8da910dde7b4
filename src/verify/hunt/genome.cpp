#include "hunt/genome.h"

#include <algorithm>
#include <numeric>

#include "sweep/dice.h"

namespace canopy::hunt {
namespace {

// A scenario reads about forty genes, and a handful of them matter to any one fault.
constexpr int kMostMutations = 12;
constexpr double kRedrawChance = 0.2;
constexpr double kStepSigma = 0.2;

}  // namespace

double Genome::gene(const std::string& name) {
  const auto inherited = inherited_.find(name);
  return read_[name] = inherited != inherited_.end() ? inherited->second : key_.with(name).uniform();
}

double Genome::uniform(const std::string& name, double low, double high) {
  return sweep::Dice::rounded(std::lerp(low, high, gene(name)));
}

double Genome::scale(const std::string& name, double low, double high) {
  return sweep::Dice::rounded(low * std::pow(high / low, gene(name)));
}

double Genome::signed_scale(const std::string& name, double low, double high) {
  return (chance(name + " sign", 0.5) ? 1 : -1) * scale(name, low, high);
}

int Genome::integer(const std::string& name, int low, int high) {
  return low + static_cast<int>(gene(name) * (high - low + 1));
}

int Genome::pick(const std::string& name, std::initializer_list<int> weights) {
  return sweep::Dice::holder_of(integer(name, 0, std::accumulate(weights.begin(), weights.end(), 0) - 1),
                                weights);
}

double Genome::up_to(const std::string& name, double mild, double limit) {
  return sweep::Dice::rounded(std::lerp(mild, limit, std::min(1.0, 2 * gene(name))));
}

Genome Genome::moved_by(std::map<std::string, double> steps) const {
  Genome child(key_);
  child.inherited_ = read_;
  child.inherited_.insert(inherited_.begin(), inherited_.end());
  for (const auto& [name, step] : steps) {
    child.inherited_[name] = std::clamp(child.inherited_[name] + step, 0.0, std::nextafter(1.0, 0.0));
  }
  child.steps_ = std::move(steps);
  return child;
}

Genome Genome::mutated(world::Key key) const {
  world::Random random(key);
  std::map<std::string, double> steps;
  for (int left = random.integer(1, kMostMutations); left > 0; --left) {
    const auto& [name, value] =
        *std::next(read_.begin(), random.integer(0, static_cast<int>(read_.size()) - 1));
    steps[name] = random.chance(kRedrawChance) ? random.uniform() - value : kStepSigma * random.normal();
  }
  return moved_by(std::move(steps));
}

Genome Genome::pushed_on() const { return moved_by(steps_); }

}  // namespace canopy::hunt
