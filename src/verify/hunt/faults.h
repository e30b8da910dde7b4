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

  // No event: only echoes and ranging at their limits, odd layouts and far rooms. The threat "alone" has none
  // either, and puts a strong room beside a weak or deaf hall.
  void nothing() {}
  // A series of reflections, on as many satellites as the envelope allows.
  void reflections();
  // Strong satellites and jammers.
  void interference();
  // Liars at the edges of the envelope: faint witnesses, a jump alone, or a fade that hides their power.
  void liars();
  // Members who forge their grids and reports.
  void forgers();
  // A repeater over a room, or over everyone.
  void repeater();
  // Ranges that are too long, at once or by a ramp.
  void ranges();
  // Clock steps, silent loss of samples, and a wrong assistance time.
  void time();
  // A step or a ramp.
  void barometer();
  // Rides of some or all, to 100 m/s, at once or gently.
  void ride();
  // An assisted position up to 10 km off.
  void assistance();

  // The threats below change the scenario's venues or radios too.

  // A carriage leaves a platform, arrives or passes, often beyond the reach of ranging.
  void train();
  // Wrong devices stay in reach while most sound ones are cut off, delayed or paused.
  void partition();
  // Wrong devices on a channel whose airtime limits how many peers are heard.
  void channel();
  // Ranging that reaches 10 to 80 m, with or without wrong devices.
  void short_ranging();
  // A ride of 15 to 120 m under such ranging, and the 16 s after it.
  void hop();
  // As many misplaced anchors as their lists allow for, under the noisiest ranging, with a ride, a clock step
  // or a moved signal.
  void anchors();
  // Up to six guests a venue, who may all forge, under a ride, false ranges, a wrong time or wrong hosts.
  void guests();
  // Rides of devices with accelerometers, within their full scale or already steady, often under a fade.
  void felt_ride();
  // Rides that accelerometers take for calm, or hops between their readings, where only ranges show them. The
  // riders are often under a repeater, or beside forgers who state that they are calm.
  void calm_ride();
  // Hops, abrupt and gentle rides of a room under a repeater, or of the hall around it, in a venue whose
  // bounds are narrow. The link is often lossy, and forgers state that they are calm.
  void narrow_ride();
  // Any phase of a storm that rises in 600 s to 50 m and 3.7 m a degree, often behind reflections.
  void storm();
  // Such a storm of up to 7 m a degree, beside a surveyed receiver whose statements age or are withheld.
  void all_clear();
  // Abrupt rides of everyone, while newcomers keep coming.
  void first_fix();
  // A restart with any damage to the disk, near a jump of the signal.
  void restart();
  // A second venue, partly in reach, with its own level, echoes and reflections.
  void overlap();
  // Rooms with different skies, a reflection in each, steps of one room's clocks, or a train's gentle start.
  void rooms();
  // A near repeater of little gain over a compact crowd with few strong devices, or over a small group. Half
  // of them ride.
  void faint_repeater();
  // A CPU that is 20 to 150 times slower, under a ride, wrong peers or a wrong time.
  void overload();
  // Ephemerides that come late, change and expire, through peers that withhold, damage, forge or replay them.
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
