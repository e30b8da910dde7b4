// Measures the ionosphere from one fix of a receiver whose place is known. With the place given, each range's
// excess is the ionosphere's delay plus the receiver's clock, and the obliquity tells the two apart.
#pragma once

#include "bulletin/all_clear.h"
#include "gnss/navigation.h"
#include "hal/output.h"

namespace canopy::surveyed {

// By how much one satellite's range is longer than the broadcast models say.
struct Excess {
  gnss::System system = gnss::System::kGps;
  Vec3 direction = Vec3::UnitZ();  // east, north, up
  double metres = 0;
  double cn0_dbhz = 45;
  double rate_m_s = 0;
  double record_sigma_m = 0;  // as gnss::excess_sigma_m() gives it
};

// A statement without a region, whose plane is the broadcast model's error. Unless it `has_all`, the receiver
// has left out a satellite. Nothing if too few remain to fit a plane without any that may be wrong.
std::optional<bulletin::AllClear> fit_ionosphere(std::span<const Excess> excesses, bool has_all);

// An all-clear of fit_ionosphere(), made to hold even if the place is surveyed wrongly. It becomes a warning
// if its level is far beyond `usual_level_m`, the model's deviation. No bound rests on a warning alone.
bulletin::AllClear for_any_survey(bulletin::AllClear statement, std::span<const Excess> excesses,
                                  double usual_level_m);

// False for an all-clear that every device ignores, since it leaves more open than a storm does.
bool is_of_use(const bulletin::AllClear& statement);

// Nothing unless the output is a fix from the receiver's own signal, with enough strong satellites.
std::optional<bulletin::AllClear> measure_ionosphere(const hal::Output& output, const gnss::Geodetic& place,
                                                     const gnss::NavigationData& navigation);

}  // namespace canopy::surveyed
