#include "daemon/options.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "daemon/config_file.h"
#include "daemon/note.h"
#include "daemon/number_options.h"
#include "daemon/version.h"
#include "recording/options.h"
#include "standalone/navigation_download.h"
#include "standalone/sensor_line.h"

namespace canopy::daemon {
namespace {

// The options that need more than parsing, as they were typed.
struct Typed {
  std::filesystem::path samples;
  recording::FormatOptions format;
  std::string time;
  std::vector<double> position;
  std::vector<double> surveyed;
  std::vector<std::string> peers;
  standalone::Settings settings;
  std::vector<std::string> systems;
  std::filesystem::path galileo_codes;
};

template <typename T>
CLI::Option* add_path(CLI::App& app, const char* name, T& path, const char* help) {
  return app.add_option(name, path, help)->type_name(kPathType);
}

void add_number(CLI::App& app, const standalone::NumberSetting& setting, standalone::Settings& settings) {
  std::string name = fmt::format("--{}", setting.key);
  std::ranges::replace(name, '_', '-');
  app.add_option(name, settings.*setting.member, setting.help)
      ->capture_default_str()
      ->check(CLI::Range(setting.least, setting.most).description(""));
}

void add_device_options(CLI::App& app, Options& o) {
  app.option_defaults()->group("Device");
  app.add_option("--id", o.id, "This device's id, unique in its network")
      ->required()
      ->check(CLI::Range(DeviceId{1}, std::numeric_limits<DeviceId>::max()).description(""));
  add_path(app, "--data", o.data, "The folder of its log")->required();
  add_path(app, "--key", o.key, "This device's key, from `canopy keys certify`");
  add_path(app, "--members", o.members, "The operator's member list. Default: `members` beside the key");
  add_path(app, "--key-record", o.key_record,
           "The second copy of its record of revocations. Default: beside the key");
  add_path(app, "--bulletin", o.bulletins,
           "A file from `canopy bulletin`, which is watched. Peers pass them on too");
  app.add_flag("--solo", o.solo, "Use no peers. Needs no key");
  app.add_flag("--guest", o.guest,
               "Take no samples, and fix from the neighbours' signal. Needs a guest's key");
  app.add_flag("--coherent,!--no-coherent", o.coherent, "Integrate the signal past 20 ms (the default)");
  add_path(app, "--audit", o.audit, "Append each fix's alignment to this file, for `canopy replay`");
  CLI::Option* const record =
      add_path(app, "--record", o.record, "Record its live samples and readings into this folder");
  app.add_option("--record-limit-gb", o.record_limit_gb, "The recording stops once that folder holds so much")
      ->capture_default_str()
      ->check(CLI::Range(0.001, 1e6).description(""))
      ->needs(record);
  app.add_flag("--quiet", o.quiet, "Do not report changes of state");

  app.option_defaults()->group("Ports (a port on loopback, ADDRESS:PORT, a socket's path, or @name)");
  app.add_option("--udp", o.udp, "Where peers' datagrams arrive")->capture_default_str();
  app.add_option("--listen", o.listen, "Outputs as JSON Lines")
      ->type_name(kEndpointType)
      ->capture_default_str();
  app.add_option("--nmea", o.nmea, "Outputs as NMEA 0183. udp://ADDRESS:PORT sends them there, as gpsd needs")
      ->type_name(kEndpointType);
  app.add_option_function<std::string>(
         "--nmea-bound",
         [&o](const std::string& name) { o.nmea_bound = formats::parse_stated_bound(name, "--nmea-bound"); },
         "strict (the default), or sound: narrower, and true only if no one is spoofed or lies")
      ->type_name("BOUND");
  app.add_flag("--retract", o.retract,
               "Only tell --nmea's reader that there is no fix, after a daemon was killed")
      ->configurable(false);
  app.add_option_function<std::string>(
         "--readers", [&o](const std::string& group) { o.readers = Admission(group); },
         "Who may read those two, besides root and the daemon's user")
      ->type_name("GROUP");
  app.add_option("--metrics", o.metrics, "Prometheus metrics over HTTP")->type_name(kEndpointType);

  app.option_defaults()->group("The fleet's health");
  CLI::Option* const push =
      app.add_option("--push-url", o.push.url, "Push counts of good fixes and waits to this Prometheus");
  app.add_option("--push-venue", o.push.venue,
                 "Label them with this name, or `auto` for the bulletin's venue")
      ->needs(push);
  app.add_option("--push-period-s", o.push.period_s, "The mean time between pushes")
      ->capture_default_str()
      ->check(CLI::Range(1.0, 1800.0).description(""))
      ->needs(push);

  app.option_defaults()->group("The link");
  app.add_option("--multicast", o.multicast.interface, "Find peers and multicast to them on this interface");
  app.add_option("--multicast-port", o.multicast.port, "The same on all devices. The family is that of --udp")
      ->capture_default_str()
      ->check(CLI::Range(1, 65535).description(""));
  app.add_option("--air-mbit-s", o.multicast.air_mbit_s, "The rate of a channel that neighbours share")
      ->check(CLI::Range(0.001, 1e5).description(""));

  app.option_defaults()->group("The radio");
  CLI::Option* const radio =
      app.add_option("--radio", o.radio.name, "A SoapySDR device, such as rtlsdr or driver=airspy,serial=1");
  app.add_option("--radio-gain-db", o.radio.gain_db, "Default: automatic, or 60% of its range")->needs(radio);
  app.add_flag("--bias-tee", o.radio.bias_tee, "Power an active antenna through its cable")->needs(radio);
  app.add_option(
         "--sample-delay-s", o.sample_delay_s,
         "The most by which live samples lag the antenna. Required, unless --radio or a driver states it")
      ->check(CLI::Range(0.0, hal::kMostSampleDelayS).description(""));

  app.option_defaults()->group("A front end in another process");
  add_path(app, "--frontend", o.frontend, "Its shared memory");
  app.add_option("--correlator", o.correlator, "Its correlator, in place of samples")
      ->type_name(kEndpointType);
}

void add_signal_options(CLI::App& app, Typed& typed) {
  app.option_defaults()->group("Signals");
  app.add_option("--systems", typed.systems, "Any of G (GPS), E (Galileo) and C (BeiDou). Default: all")
      ->delimiter(',');
  add_path(app, "--galileo-codes", typed.galileo_codes,
           "The table of Galileo's codes. Without it, Galileo is not used");
}

void add_surveyed_options(CLI::App& app, Typed& typed, Options& o) {
  app.option_defaults()->group("A surveyed receiver under the open sky");
  CLI::Option* const place =
      app.add_option("--surveyed", typed.surveyed,
                     "Its antenna's latitude, longitude and ellipsoidal height, to 0.5 m")
          ->delimiter(',')
          ->expected(3);
  place->needs(add_path(app, "--all-clear", o.all_clear, "The file for its statements of the ionosphere")
                   ->needs(place));
}

void resolve_surveyed(Typed& typed, Options& options) {
  const std::vector<double>& p = typed.surveyed;
  if (!(std::abs(p[0]) <= 90 && std::abs(p[1]) <= 180 && std::abs(p[2]) <= 9000))
    throw InputError("--surveyed must be latitude, longitude and height, in degrees and metres");
  if (options.key.empty())
    throw InputError("--all-clear needs --key, from `canopy keys certify --role all-clear`");
  if (!options.bulletins.empty())
    throw InputError("--surveyed takes its ephemerides from --navigation, and no --bulletin");
  if (options.guest) throw InputError("a --guest has no signal, so it cannot be --surveyed");
  options.surveyed = {p[0], p[1], p[2]};
  options.solo = true;
  options.signing_key.swap(options.key);
  if (typed.position.empty()) typed.position = p;
}

// A front end that correlates by itself has its own codes, and a guest needs none.
standalone::Systems systems_of(const Typed& typed, const Options& options) {
  if (options.guest || !options.correlator.empty()) return {standalone::parse_systems(typed.systems), {}};
  return standalone::choose_systems(typed.systems, typed.galileo_codes, "--galileo-codes",
                                    [&](const std::string& text) {
                                      if (!options.quiet) note(text);
                                    });
}

constexpr const char* kStandaloneGroup = "Or a front end of files and pipes";

void refuse_standalone_options(const CLI::App& app) {
  for (const CLI::Option* option : app.get_options()) {
    if (option->get_group() == kStandaloneGroup && option->count() > 0)
      throw InputError(option->get_name() +
                       " has no effect with --frontend, whose driver supplies that. Leave it out");
  }
}

void add_standalone_options(CLI::App& app, Typed& typed) {
  standalone::Settings& s = typed.settings;
  app.option_defaults()->group(kStandaloneGroup);
  add_path(app, "--samples", typed.samples, "SigMF, a raw file, a named pipe, or - for standard input");
  add_path(app, "--navigation", s.navigation, "A RINEX navigation file. It is read again when it changes");
  app.add_option("--navigation-url", s.navigation_url,
                 "Or where to download one every 15 minutes. It may hold {year} and {day} of the year");
  app.add_option("--position", typed.position, "Rough latitude, longitude and height: 47.6,-122.3,20")
      ->delimiter(',')
      ->expected(3);
  app.add_option("--time", typed.time, "UTC of a recording's first sample. Without one, samples are live");
  for (const standalone::NumberSetting& setting : standalone::kNumberSettings) add_number(app, setting, s);
  app.add_option("--start-at", s.play_at_unix_s, "Play a recording's first sample at this Unix time");
  app.add_option("--peers", typed.peers, "Neighbours, each like 7=192.0.2.7:4710")
      ->type_name(kListType)
      ->delimiter(',');
  add_path(app, "--sensors", s.sensors, "Ranging, neighbours, motion and height: a file or a named pipe");
  add_path(app, "--ranging-requests", s.ranging_requests, "Where requests for ranging are written");
  recording::add_format_options(app, typed.format);
}

gnss::Geodetic rough_position(const Typed& typed, const recording::Description& samples) {
  const std::vector<double>& p = typed.position;
  if (p.empty() && samples.position) return *samples.position;
  if (p.empty()) throw InputError("--position is required: a rough latitude, longitude and height");
  if (!(std::abs(p[0]) <= 90 && std::abs(p[1]) <= 180 && std::abs(p[2]) <= 100'000)) {
    throw InputError("--position must be latitude, longitude and height, in degrees and metres");
  }
  return {p[0], p[1], p[2]};
}

std::vector<frontend::Neighbour> other_peers(const Typed& typed, DeviceId self) {
  if (typed.peers.size() > frontend::kMaxNeighbours) {
    throw InputError(fmt::format("--peers takes at most {}", frontend::kMaxNeighbours));
  }
  std::vector<frontend::Neighbour> peers;
  for (const std::string& text : typed.peers) {
    const frontend::Neighbour peer = standalone::parse_neighbour(text);
    if (std::ranges::count(peers, peer.id, &frontend::Neighbour::id) > 0) {
      throw InputError(fmt::format("--peers names device {} twice", peer.id));
    }
    if (peer.id != self) peers.push_back(peer);
  }
  return peers;
}

// The radio says how its samples are stored, once it is open.
void resolve_radio(const Typed& typed, standalone::RadioSettings& radio) {
  const recording::FormatOptions& format = typed.format;
  if (!format.type.empty() || format.invert_q || format.header_bytes || !typed.time.empty())
    throw InputError("--radio takes no --format, --invert-q, --header-bytes or --time");
  radio.rate_hz = format.rate_hz;
  radio.if_hz = format.if_hz.value_or(0);
}

void resolve_download(const Options& options, standalone::Settings& s) {
  standalone::check_navigation_url(s.navigation_url);
  if (!s.navigation.empty()) throw InputError("give either --navigation or --navigation-url");
  if (!s.live())
    throw InputError("--navigation-url gives today's ephemerides. A recording needs --navigation");
  s.navigation = options.data / "navigation.rnx";
}

standalone::Settings resolve(const Typed& typed, const Options& options) {
  standalone::Settings s = typed.settings;
  s.guest = options.guest;
  const bool has_radio = !options.radio.name.empty();
  if (has_radio) s.samples.data = "--radio " + options.radio.name;
  if (!s.guest && !has_radio)
    s.samples = recording::describe(s.is_pushed ? "-" : typed.samples, typed.format, note);
  if (s.is_pushed) s.samples.data = "the pushed samples";
  if (!typed.time.empty()) s.samples.start = gnss::parse_utc(typed.time);
  if (s.live() && (s.play_at_unix_s || std::filesystem::is_regular_file(s.samples.data))) {
    throw InputError("a recording needs --time: the UTC of its first sample, like 2024-03-01T08:00:00Z");
  }
  if (!s.navigation_url.empty()) resolve_download(options, s);
  if (s.navigation.empty() && options.solo && options.bulletins.empty())
    throw InputError(
        "--navigation is required with --solo: a RINEX navigation file. Or give --navigation-url or "
        "--bulletin");
  s.position = rough_position(typed, s.samples);
  if (s.live() && !has_radio && !options.sample_delay_s) {
    throw InputError(
        "live samples need --sample-delay-s (`sample_delay_s` in a config file): the most seconds by which "
        "they lag the antenna, like 0.1. No deadline is sure without it. A recording needs --time instead");
  }
  s.sample_delay_s = options.sample_delay_s.value_or(0);
  s.peers = other_peers(typed, options.id);
  s.is_only_peer = s.peers.empty() && !typed.peers.empty();
  for (const frontend::Neighbour& peer : s.peers) {
    if (!peer.address.ipv6 || options.solo || os::parse_udp_address(options.udp).ipv6) continue;
    throw InputError(
        fmt::format("device {} has an IPv6 address, so --udp needs one too, like [::]:4710", peer.id));
  }
  if (!options.solo && s.sensors.empty() && !s.is_pushed)
    note("without ranging from --sensors, no peer's signal can be pooled");
  return s;
}

void require_guest_inputs(const Typed& typed, const Options& options) {
  if (!typed.samples.empty() || !options.correlator.empty() || !options.radio.name.empty())
    throw InputError(
        "--guest takes no --samples, --radio or --correlator. A device that has them needs a receiver's key");
  if (options.solo)
    throw InputError("--guest cannot be --solo, since a guest has only its neighbours' signal");
  if (options.key.empty())
    throw InputError("--guest needs --key. `canopy keys certify FOLDER ID --role guest` makes one");
  if (options.frontend.empty() && typed.settings.sensors.empty() && !typed.settings.is_pushed)
    throw InputError(
        "--guest needs ranging, from --sensors or a --frontend, since only distances place a guest");
}

// The config file may have been spoilt since the daemon started, and a fix must be taken back all the same.
std::optional<Options> retraction_in(int argc, const char* const* argv, const InputError& error) {
  Options options;
  CLI::App app;
  app.allow_extras()->set_help_flag();
  app.add_flag("--retract", options.retract);
  app.add_option("--data", options.data);
  app.add_option("--nmea", options.nmea);
  const CLI::Option* config = app.add_option("--config");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError&) {
    return std::nullopt;
  }
  if (!options.retract || (options.data.empty() && options.nmea.empty())) return std::nullopt;
  // Without a config file, the error concerns only options that a retraction does not need.
  if (config->count() > 0) note(error.what());
  return options;
}

// The caller takes the place of these inputs and ports, some of which need signals or a second process.
void refuse_options_of_daemon(const CLI::App& app) {
  for (const char* name :
       {"--samples", "--radio", "--frontend", "--correlator", "--sensors", "--ranging-requests", "--time",
        "--start-at", "--header-bytes", "--listen", "--nmea", "--nmea-bound", "--readers", "--retract"}) {
    if (app.count(name) > 0)
      throw InputError(fmt::format(
          "{} is only for canopyd. Here the caller pushes live inputs, and takes the outputs", name));
  }
}

std::optional<Options> parse_all(int argc, const char* const* argv, bool is_pushed = false) {
  Options options;
  Typed typed;
  typed.settings.is_pushed = is_pushed;
  CLI::App app{"One Canopy device", "canopyd"};
  app.set_version_flag("--version", built_version());
  add_config_option(app);
  add_device_options(app, options);
  add_signal_options(app, typed);
  add_standalone_options(app, typed);
  add_surveyed_options(app, typed, options);
  read_numbers_as_typed(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    if (!is_pushed) app.exit(request);
    return {};
  } catch (const CLI::ParseError& error) {
    throw InputError(error.what());
  }
  if (is_pushed) refuse_options_of_daemon(app);
  if (options.retract) return options;
  check(options.push);
  if (!typed.surveyed.empty()) resolve_surveyed(typed, options);
  if (!options.solo && !options.guest && options.key.empty()) {
    throw InputError("--key is required, unless --solo. `canopy keys certify` or `canopy keygen` makes one");
  }
  if (!options.bulletins.empty() && options.key.empty())
    throw InputError("--bulletin needs --key, whose member list says who may sign one");
  if (options.solo) options.multicast.interface.clear();
  if (options.guest) {
    require_guest_inputs(typed, options);
    options.sample_delay_s = 0;
  } else if (!options.radio.name.empty()) {
    if (!typed.samples.empty() || !options.frontend.empty())
      throw InputError("--radio gives the samples, so leave out --samples and --frontend");
    resolve_radio(typed, options.radio);
  } else if (!is_pushed && typed.samples.empty() == options.frontend.empty()) {
    throw InputError(
        "give either --samples or --frontend, or --radio, or --guest for a device that has no front end");
  }
  if (options.frontend.empty()) {
    options.standalone = resolve(typed, options);
  } else {
    refuse_standalone_options(app);
  }
  options.systems = systems_of(typed, options);
  options.galileo_codes = typed.galileo_codes;
  if (!options.record.empty() &&
      (!options.correlator.empty() || (options.standalone && !options.standalone->live())))
    throw InputError("--record needs live samples or a live guest, and not a recording or a --correlator");
  if (options.standalone) options.standalone->systems = options.systems.used;
  return options;
}

}  // namespace

std::optional<Options> parse_options(int argc, const char* const* argv) {
  try {
    return parse_all(argc, argv);
  } catch (const InputError& error) {
    std::optional<Options> options = retraction_in(argc, argv, error);
    if (!options) throw;
    return options;
  }
}

Options parse_library_options(std::span<const char* const> words) {
  std::vector<const char*> argv{"libcanopy"};
  argv.insert(argv.end(), words.begin(), words.end());
  std::optional<Options> options = parse_all(static_cast<int>(argv.size()), argv.data(), true);
  if (!options) throw InputError("--help and --version are only for canopyd");
  return std::move(*options);
}

}  // namespace canopy::daemon
