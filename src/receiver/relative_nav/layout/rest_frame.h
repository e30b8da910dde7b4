// Which group of devices a layout takes to be at rest. Ranges show only how groups move against each other,
// so any choice fits. But each device of a moving group has a free drift and few ranges that count, which
// loosens its place and its ties. So the rest is this device's own group, even beside a larger one.
#pragma once

#include "relative_nav/layout/layout.h"

namespace canopy::relative_nav {

// Whether this device is at rest among enough others to say what rest is.
bool has_own_rest(const Layout& layout);

// If this device drifts with as many others, puts them at rest and lets all the others drift instead.
void rest_own_group(Layout& layout);

}  // namespace canopy::relative_nav
