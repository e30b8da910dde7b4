// The events that put each threat to work, and those that help to hide it.
#pragma once

#include "hunt/genome.h"
#include "world/scenario.h"

namespace canopy::hunt {

// Adds one fault's events to a scenario, within `span_s`.
class Faults {
 public:
  Faults(Genome& genome, world::Scenario& scenario, world::Interval span_s)
      : genome_(genome), scenario_(scenario), span_s_(span_s) {}

  void nothing() {}
  void reflections();
  void interference();
  void liars();
  void forgers();
  void repeater();
  void ranges();
  void time();
  void barometer();
  void ride();
  void assistance();
  // These change the scenario's venues or radios too.
  void train();
  void partition();
  void channel();
  void short_ranging();
  void hop();
  void anchors();
  void guests();
  void felt_ride();
  void storm();
  void all_clear();
  void first_fix();
  void restart();
  void overlap();
  void faint_repeater();
  void overload();
  void bulletins();
  // Something that takes evidence away, near the fault's start: a cut link, a full disk, a fade or a restart.
  void cover(const std::string& name);

 private:
  // The room, the hall, everyone, or a share of everyone, with these weights.
  world::Event event(world::EventKind kind, const std::string& name, std::initializer_list<int> whom);
  world::Event for_a_fifth(world::EventKind kind, const std::string& name);
  // Liars, forgers, wrong ranges or a repeater, whose weights add up to 10, or none of them.
  void wrong_fifth(const std::string& name, int weight_of_none);
  void wrong_relays();
  void storm_from(double share, double most_m_deg);
  void add(world::Event event);
  // All at once, or as a ramp of small steps that add up.
  void add_step_or_ramp(world::Event event, double world::Event::*size, const std::string& name);
  void add_quiet(const world::Event& loud, double gain_db, const std::string& name);

  Genome& genome_;
  world::Scenario& scenario_;
  world::Interval span_s_;
};

}  // namespace canopy::hunt
