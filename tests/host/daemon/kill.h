// Kills work at one of its writes, as a power cut or SIGKILL would: no destructor runs.
#pragma once

#include <functional>

namespace canopy::daemon {

// Runs `work` in a child process, which dies just before its `step`th sync or rename. False if it had fewer.
bool is_killed_at(int step, const std::function<void()>& work);

}  // namespace canopy::daemon
