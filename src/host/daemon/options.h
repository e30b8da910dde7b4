// What canopyd is told on its command line and in its config file.
#pragma once

#include "client/client.h"
#include "daemon/ports/admission.h"
#include "daemon/ports/multicast_socket.h"
#include "standalone/settings.h"
#include "standalone/systems.h"

namespace canopy::daemon {

struct Options {
  DeviceId id = 0;
  std::filesystem::path data;
  std::filesystem::path key;
  std::filesystem::path members;
  std::filesystem::path key_record;
  std::filesystem::path audit;
  std::string frontend;
  std::string correlator;
  std::optional<standalone::Settings> standalone;  // in place of `frontend`
  standalone::Systems systems;
  std::string udp = "0.0.0.0:4710";
  MulticastSettings multicast;
  std::string listen = client::kDefaultEndpoint;
  std::string nmea;
  Admission readers;  // of `listen` and `nmea`
  std::string metrics;
  bool solo = false;
  bool coherent = true;
  bool quiet = false;
};

// Nothing if it printed the help or the version. Throws InputError.
std::optional<Options> parse_options(int argc, const char* const* argv);

}  // namespace canopy::daemon
