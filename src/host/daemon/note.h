// Messages for whoever runs the daemon.
#pragma once

#include <string>

namespace canopy::daemon {

// One line on standard error, from any thread. It is dropped if nobody is reading and the pipe is full.
void note(const std::string& text);

}  // namespace canopy::daemon
