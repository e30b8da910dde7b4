// An anchor as a point of the layout. It answers requests, sends no reports and has a session with everyone,
// so it ties a crowd together where radios hold few sessions. Its place is fitted like a peer's. Its signed
// place is not used, so one that has been moved misleads nobody.
#pragma once

#include "base/types.h"

namespace canopy::relative_nav {

struct Anchor {
  DeviceId id = 0;
  int list = 0;
  int wrong = 0;  // that its list allows for
};

}  // namespace canopy::relative_nav
