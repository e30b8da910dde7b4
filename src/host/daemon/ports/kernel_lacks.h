// What the guards of an output port need from the kernel, and do not get.
#pragma once

#include <string>
#include <vector>

namespace canopy::daemon {

// A warning for each such thing, for the address of --listen or --nmea.
std::vector<std::string> kernel_lacks(const std::string& address);

}  // namespace canopy::daemon
