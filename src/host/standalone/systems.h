// Which satellite systems a device uses, from what its user asks for and the codes that it has.
#pragma once

#include "gnss/codes.h"
#include "gnss/navigation.h"
#include "recording/description.h"

namespace canopy::standalone {

struct Systems {
  gnss::SystemSet used = gnss::SystemSet::all();
  gnss::CodeBook codes;

  // A device looks only for satellites that it has an ephemeris of.
  gnss::NavigationData keep_used(gnss::NavigationData navigation) const;
};

// From letters like "G". None stands for every system. Throws InputError.
gnss::SystemSet parse_systems(std::span<const std::string> letters);

// `galileo_codes` may be empty. Galileo is then left out with a warning, or refused if `letters` names it.
// `setting` is what the user calls that path. Throws InputError.
Systems choose_systems(std::span<const std::string> letters, const std::filesystem::path& galileo_codes,
                       std::string_view setting, const recording::Warn& warn);

}  // namespace canopy::standalone
