#include <csignal>
#include <cstdio>

#include "daemon/host.h"

int main(int argc, char** argv) {
  constexpr int kBadInput = 2;
  constexpr int kFailure = 3;
  std::signal(SIGPIPE, SIG_IGN);
  try {
    if (const auto options = canopy::daemon::parse_options(argc, argv)) canopy::daemon::run_device(*options);
    return 0;
  } catch (const canopy::InputError& error) {
    std::fprintf(stderr, "canopyd: %s\n", error.what());
    return kBadInput;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "canopyd: failed: %s\n", error.what());
    return kFailure;
  }
}
