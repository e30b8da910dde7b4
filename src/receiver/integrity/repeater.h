// A repeater gives all who are under it the signal of one antenna. However many they are, it shows as devices
// whose signals agree on a place while their ranges keep them apart. This keeps that hypothesis open until
// the neighbours' signals exclude it.
#pragma once

#include <map>
#include <optional>

#include "base/types.h"
#include "integrity/coincidence.h"

namespace canopy::integrity {

// What one grid says of its sender's signal.
struct Sighting {
  DeviceId device = 0;
  int age = 0;                // in epochs
  double cn0_hz = 0;          // of a typical satellite, where the sender looked
  bool is_confirmed = false;  // the sender knows that it looked where the signal is
  std::optional<SignalPlace> place;
};

enum class Repeater : std::uint8_t {
  kExcluded,
  kPossible,  // enough devices may be strong and apart, and their signals have not been seen to differ
  kSeen,
};

class RepeaterWatch {
 public:
  explicit RepeaterWatch(DeviceId self) : self_(self) {}

  // Whether a signal is strong enough for the envelope to let it expose a repeater.
  static bool is_strong(double cn0_hz);

  // Ends an epoch. `devices` are this one and its neighbours.
  void observe(std::span<const Sighting> sightings, std::span<const RangedPlace> devices);

  // A link that is too thin for witnesses leaves only the repeater that has been seen.
  void set_link(double kbit_s) { link_kbit_s_ = kbit_s; }

  Repeater state() const;
  // False once the repeater is excluded, or has been seen and the signal is well away from it.
  bool may_be_under(const Sighting& sighting) const;

 private:
  struct Record {
    int epoch = 0;  // of the latest grid
    double cn0_hz = 0;
    bool was_strong = false;  // and has not been faint for a whole inquiry since
    int faint_grids = 0;      // in a row since the last change
    std::optional<SignalPlace> place = std::nullopt;
    int placed_epoch = 0;
  };

  bool shows_change(std::span<const Sighting> sightings) const;
  bool may_be_mixed(std::span<const Sighting> sightings) const;
  void record(const Sighting& sighting);
  std::vector<StrongDevice> candidates(std::span<const RangedPlace> devices) const;
  void review(std::span<const StrongDevice> receivers);
  void search(std::span<const StrongDevice> receivers, std::size_t devices, bool is_mixed);
  void compare_pairs(std::span<const RangedPlace> devices);

  DeviceId self_;
  double link_kbit_s_ = std::numeric_limits<double>::infinity();
  int epoch_ = 0;
  int changed_epoch_ = std::numeric_limits<int>::min() / 2;  // in which a repeater may last have begun
  std::map<DeviceId, Record> records_;
  Repeater state_ = Repeater::kExcluded;
  std::vector<DeviceId> under_;            // those who were seen to share one signal
  std::map<DeviceId, double> agreeing_m_;  // how far from the own signal, of those that last agreed with it
  bool is_shared_unheard_ = false;
};

}  // namespace canopy::integrity
