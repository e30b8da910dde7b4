// One scan of the highest pilots over all code phases, at each of a run of whole milliseconds.
#pragma once

#include "acquisition/cold_search.h"

namespace canopy::device {

// Each lag of a pilot's profile is the mean of this many powers.
inline constexpr double kPilotLooksInBlock = 2;

// The satellites that a search of pilots scans.
Sky highest_satellites(Sky sky);

class PilotScan {
 public:
  PilotScan(std::size_t satellites, int shifts)
      : waiting_(satellites), profiles_(satellites, std::vector<hal::LagProfile>(shifts)) {}

  // Asks for so many blocks of one satellite, from `from_s` of the reference's window.
  void request(std::size_t index, const Satellite& satellite, const Reference& reference, double from_s,
               int blocks);
  // Scans each satellite's blocks once all of them have arrived. True if none is left waiting.
  bool advance(hal::Correlator& correlator);

  int shifts() const { return static_cast<int>(profiles_.front().size()); }
  // Each satellite's profile with the code advanced by so many milliseconds.
  std::vector<hal::LagProfile> at(int shift) const;
  // Each satellite's highest power at each lag, over all milliseconds, less the mean of that.
  std::vector<hal::LagProfile> highest() const;

 private:
  std::vector<std::vector<hal::Replica>> waiting_;
  std::vector<std::vector<hal::LagProfile>> profiles_;
};

}  // namespace canopy::device
