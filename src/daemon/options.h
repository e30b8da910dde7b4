// What canopyd is told on its command line and in its config file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/types.h"

namespace canopy::daemon {

struct Options {
  DeviceId id = 0;
  std::filesystem::path data;
  std::filesystem::path key;
  std::filesystem::path audit;
  std::string frontend;
  std::string correlator;
  std::string udp = "0.0.0.0:4710";
  std::string listen = "127.0.0.1:4710";
  bool solo = false;
  bool coherent = true;
  bool quiet = false;
};

// Nothing if it printed the help or the version. Throws InputError.
std::optional<Options> parse_options(int argc, const char* const* argv);

}  // namespace canopy::daemon
