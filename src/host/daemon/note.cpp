#include "daemon/note.h"

#include <poll.h>
#include <unistd.h>

#include <climits>
#include <cstdio>

namespace canopy::daemon {

void note(const std::string& text) {
  const std::string line = ("canopyd: " + text).substr(0, PIPE_BUF - 1) + "\n";
  pollfd writable{STDERR_FILENO, POLLOUT, 0};
  if (::poll(&writable, 1, 0) > 0) std::fputs(line.c_str(), stderr);
}

}  // namespace canopy::daemon
