// What canopyd is told on its command line and in its config file.
#pragma once

#include "client/client.h"
#include "daemon/fleet/settings.h"
#include "daemon/ports/admission.h"
#include "daemon/ports/multicast_socket.h"
#include "formats/stated_bound.h"
#include "standalone/settings.h"
#include "standalone/systems.h"

namespace canopy::daemon {

struct Options {
  DeviceId id = 0;
  std::filesystem::path data;
  std::filesystem::path key;
  std::filesystem::path members;
  std::filesystem::path key_record;
  // Give the device and its peers ephemerides, floors, anchors and the all-clear. There are none by default,
  // because an operator must sign and deliver them. Name them on the devices that can reach the operator. See
  // journal/system/bulletins.md.
  std::vector<std::filesystem::path> bulletins;
  // Lets `canopy replay` recompute each fix, and gains no accuracy. It is off because it writes a record
  // before each fix goes out, so a stalled disk delays fixes. Its CPU was not measured. Turn it on for trials
  // and to trace a wrong fix. See journal/testing/checking-claims.md.
  std::filesystem::path audit;
  // Records the live samples and readings into this folder, so that a field day can be played again. It is
  // off because it writes 15 to 30 GB an hour. Turn it on for a pilot, or to trace a fault. See
  // journal/system/record-and-replay.md.
  std::filesystem::path record;
  double record_limit_gb = 10;
  std::filesystem::path galileo_codes;
  std::string frontend;
  std::string correlator;
  std::optional<standalone::Settings> standalone;  // in place of `frontend`
  standalone::RadioSettings radio;                 // has a name if it gives those samples
  // Set by canopyd, so that libcanopy does without SoapySDR.
  std::function<std::unique_ptr<standalone::Radio>(const standalone::RadioSettings&, recording::Warn)>
      open_radio;
  std::optional<double> sample_delay_s;  // the most by which live samples lag the antenna
  standalone::Systems systems;
  std::string udp = "0.0.0.0:4710";
  MulticastSettings multicast;
  std::string listen = client::kDefaultEndpoint;
  std::string nmea;
  // The sound bound stays narrow where the strict one reaches kilometres, as in a small group after a tunnel:
  // five such riders had a sound rate of 82%. It is off because it fails under a repeater or beside a liar,
  // and NMEA cannot say which bound it carries. Choose it for a reader that would trust an ordinary receiver.
  // See journal/position/sound-bound.md.
  formats::StatedBound nmea_bound = formats::StatedBound::kStrict;
  Admission readers;  // of `listen` and `nmea`
  std::string metrics;
  PushSettings push;
  // Needs no key and sends nothing. It is off because pooling is the product: 60 devices need 10 to 15 dB
  // less signal than one. Turn it on for a lone receiver, or as a baseline. See
  // journal/position/fusion-limit-results.md.
  bool solo = false;
  // It has no front end, and fixes from its neighbours' grids: 160 guests in a station with multicast had 81%
  // good fixes in virtual time, and 20 had under 40% in real time. It is off because a guest adds nothing to
  // its crowd and has no fix without one. Turn it on for a phone that cannot take samples. See
  // journal/system/guests.md.
  bool guest = false;
  // With these the device is solo, and signs statements of the ionosphere that narrow the bounds of a city's
  // devices: in `concrete` the median falls from 72 to 58 m. They are off because they need a surveyed
  // antenna under the open sky. Set them on one such receiver. See journal/position/all-clear.md.
  std::optional<gnss::Geodetic> surveyed;
  std::filesystem::path all_clear;
  std::filesystem::path signing_key;  // its --key, which is then no key of the link
  bool coherent = true;
  bool quiet = false;
  bool retract = false;  // runs no device, and only `nmea` and `data` count
};

// Nothing if it printed the help or the version. Throws InputError.
std::optional<Options> parse_options(int argc, const char* const* argv);
// For a program that pushes samples and readings itself. The words do not begin with its name.
Options parse_library_options(std::span<const char* const> words);

}  // namespace canopy::daemon
