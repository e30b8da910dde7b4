#include <malloc.h>

#include <csignal>
#include <cstdio>

#include "daemon/host.h"
#include "radio/soapy_radio.h"

int main(int argc, char** argv) {
  constexpr int kBadInput = 2;
  constexpr int kFailure = 3;
  // Each epoch frees what the next allocates again. Given back to the kernel, it would be faulted in anew.
  constexpr int kKeptBytes = 4 << 20;
  ::mallopt(M_TRIM_THRESHOLD, kKeptBytes);
  ::mallopt(M_MMAP_THRESHOLD, kKeptBytes / 4);
  std::signal(SIGPIPE, SIG_IGN);
  // A write past a limit on the size of files then fails, as on a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  try {
    std::optional<canopy::daemon::Options> options = canopy::daemon::parse_options(argc, argv);
    if (!options) return 0;
    options->open_radio = canopy::radio::open_radio;
    canopy::daemon::run_device(*options);
    return 0;
  } catch (const canopy::InputError& error) {
    std::fprintf(stderr, "canopyd: %s\n", error.what());
    return kBadInput;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "canopyd: failed: %s\n", error.what());
    return kFailure;
  }
}
