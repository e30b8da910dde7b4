// canopy acquire and canopy solve.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "client/calendar.h"
#include "client/json.h"
#include "gnss/left_out.h"
#include "gnss/rinex.h"
#include "recording/options.h"
#include "snapshot/search.h"
#include "snapshot/series.h"
#include "snapshot/slip.h"
#include "snapshot/solver.h"
#include "snapshot/twins.h"
#include "standalone/systems.h"

namespace canopy::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kMostSeconds = 1e8;

struct Options {
  snapshot::SeriesOptions series;
  snapshot::Assistance assistance;
  bool json = false;
  std::filesystem::path navigation;
  std::vector<double> near;
  std::string time;
  std::vector<std::string> systems;
  std::filesystem::path galileo_codes;
};

void warn(const std::string& message) { fmt::print(stderr, "canopy: {}\n", message); }

// Unlike CLI::Range, it refuses not-a-number.
CLI::Validator within(double least, double most) {
  const auto check = [=](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= least && value <= most ? "" : fmt::format("{} is outside {} to {}", text, least, most);
  };
  return {check, ""};
}

double rounded(double value, int decimals) {
  return std::round(value * std::pow(10, decimals)) / std::pow(10, decimals);
}

double code_start_ms(gnss::SatelliteId id, double code_phase_chips) {
  return (gnss::signal_of(id).code_chips - code_phase_chips) / gnss::kChipsPerMs;
}

standalone::Systems systems_of(const Options& options) {
  return standalone::choose_systems(options.systems, options.galileo_codes, "--galileo-codes", warn);
}

Json satellite_json(gnss::SatelliteId id, double code_phase_chips, double doppler_hz, double cn0_dbhz) {
  return {{"id", gnss::to_string(id)},
          {"code_phase_chips", rounded(code_phase_chips, 4)},
          {"code_start_ms", rounded(code_start_ms(id, code_phase_chips), 7)},
          {"doppler_hz", rounded(doppler_hz, 1)},
          {"cn0_dbhz", rounded(cn0_dbhz, 1)}};
}

void add_shared_options(CLI::App& command, Options& options) {
  command
      .add_option("RECORDING", options.series.path,
                  "A SigMF, WAV, raw or SnapperGPS file, a pipe, or - for standard input")
      ->required();
  command
      .add_option("--ms", options.series.ms, "Milliseconds of signal to use: more finds weaker satellites")
      ->check(CLI::Range(snapshot::kLeastMs, snapshot::kMostMs))
      ->capture_default_str();
  command.add_option("--skip", options.series.skip_s, "Seconds to pass over first")
      ->check(within(0, kMostSeconds));
  command.add_option("--ppm", options.assistance.frequency_limit_ppm, "How far the oscillator may be off")
      ->check(within(0, 100))
      ->capture_default_str();
  command
      .add_option("--systems", options.systems,
                  "G for GPS, E for Galileo, C for BeiDou (default: all that have codes)")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--galileo-codes", options.galileo_codes,
                     "The table of Galileo's codes. Without it, Galileo is not used");
  command.add_flag("--json", options.json, "Print JSON Lines");
  recording::add_format_options(command, options.series.format);
}

void acquire(const Options& options) {
  snapshot::Series series(options.series, warn);
  const std::unique_ptr<snapshot::Snapshot> signal = series.next().snapshot;
  const std::string name = series.description().data.string();
  if (signal->is_silent())
    throw InputError(name + ": the front end is silent: every sample has the same value");
  const standalone::Systems systems = systems_of(options);
  snapshot::Searcher searcher(systems.codes);
  searcher.open(*signal);
  const std::vector<snapshot::Measurement> found =
      searcher.acquire(systems.used, options.assistance.frequency_limit_ppm);
  if (found.empty()) {
    warn(fmt::format(
        "{}: no satellite in {} ms. Indoors that is usual: `canopy survey` measures such weak signal. "
        "Under the open sky, check --format (real or IQ?), --rate, --if and --invert-q, "
        "or raise --ppm or --ms",
        name, signal->ms()));
    throw CLI::RuntimeError(1);
  }
  if (snapshot::have_twins(found, searcher)) {
    const std::optional<double> slip_m = snapshot::find_slip_m(*signal, found, searcher);
    warn(fmt::format("{}: {}", name,
                     slip_m ? snapshot::describe_slip(*slip_m) : std::string(snapshot::kTwinsHint)));
    throw CLI::RuntimeError(1);
  }
  const bool mirrored = series.description().format.is_mirrored();
  if (mirrored)
    warn("these samples are real, with L1 on its own image, so Doppler is given without its sign");
  if (!options.json) fmt::print("satellite  code phase, chips  code starts, ms  Doppler, Hz  C/N0, dB-Hz\n");
  for (const snapshot::Measurement& measurement : found) {
    const auto [id, chips, signed_hz] = measurement.signal;
    const double doppler_hz = mirrored ? std::abs(signed_hz) : signed_hz;
    if (options.json) {
      fmt::print("{}\n", satellite_json(id, chips, doppler_hz, measurement.cn0_dbhz).dump());
    } else {
      fmt::print("{:9}  {:17.3f}  {:15.6f}  {:11.0f}  {:11.1f}\n", gnss::to_string(id), chips,
                 code_start_ms(id, chips), doppler_hz, measurement.cn0_dbhz);
    }
  }
}

// An output line, which `canopy export` reads, with the snapshot's own time stamp, position and satellites.
std::string result_json(const std::string& time, const snapshot::Result& result) {
  Json extra = {{"time", time}};
  if (result.recorded) {
    const hal::Fix& fix = *result.recorded;
    Json satellites = Json::array();
    for (const hal::SatelliteReading& s : fix.satellites)
      satellites.push_back(satellite_json(s.id(), s.code_phase_chips, s.doppler_hz, s.cn0_dbhz));
    extra["snapshot"] = {
        {"lat_deg", rounded(fix.position.lat_deg, 7)},   {"lon_deg", rounded(fix.position.lon_deg, 7)},
        {"height_m", rounded(fix.position.height_m, 2)}, {"bound_h_m", std::ceil(fix.bound_h_m)},
        {"bound_v_m", std::ceil(fix.bound_v_m)},         {"satellites", satellites}};
  }
  std::string text;
  client::append_json(text, result.line);
  Json line = Json::parse(text);
  line.update(extra);
  return line.dump();
}

std::string result_row(const std::string& time, const snapshot::Result& result) {
  if (!result.recorded) return fmt::format("{}  no fix: {}", time, result.line.reason);
  const hal::Fix& fix = *result.recorded;
  return fmt::format("{}  {:10.6f}  {:11.6f}  {:9.1f}  {:10.0f}  {:10.0f}  {:10}", time, fix.position.lat_deg,
                     fix.position.lon_deg, fix.position.height_m, std::ceil(fix.bound_h_m),
                     std::ceil(fix.bound_v_m), fix.satellites.size());
}

gnss::Geodetic rough_position(const Options& options, const recording::Description& description) {
  if (options.near.empty()) {
    if (!description.position)
      throw InputError("the recording names no position: give --near LAT,LON, within 50 km");
    return *description.position;
  }
  if (!(std::abs(options.near[0]) <= 90 && std::abs(options.near[1]) <= 360)) {
    throw InputError("--near takes a latitude and a longitude in degrees, in that order");
  }
  return {options.near[0], options.near[1], options.assistance.height_m.value_or(0)};
}

void solve(Options options) {
  if (!options.time.empty()) options.series.start = gnss::parse_utc(options.time);
  snapshot::Series series(options.series, warn);
  const recording::Description& description = series.description();
  if (!description.start)
    throw InputError("the recording names no time: give --time, as in 2021-11-22T12:40:00Z");
  options.assistance.position = rough_position(options, description);
  const standalone::Systems systems = systems_of(options);
  options.assistance.codes = systems.codes;
  const gnss::NavigationData navigation = systems.keep_used(gnss::read_navigation(options.navigation));
  if (const std::string left_out = gnss::describe_left_out(navigation, *description.start); !left_out.empty())
    warn(left_out);
  options.assistance.navigation = gnss::vetted(navigation);
  snapshot::Solver solver(options.assistance);

  int count = 0;
  int fixes = 0;
  std::optional<gnss::GpsTime> uncovered;
  for (snapshot::Series::Item item = series.next(); item.snapshot; item = series.next()) {
    const gnss::GpsTime stamp = *description.start + item.offset_s;
    // A stream's samples run on through a leap second.
    const gnss::GpsTime start =
        stamp + gnss::unlisted_leap_seconds(options.assistance.navigation,
                                            series.is_stream() ? *description.start : stamp);
    // A listed snapshot has a stamp of its own, so later ones may be covered again.
    if (!gnss::covers(options.assistance.navigation, start, systems.used)) {
      uncovered = uncovered.value_or(start);
      if (series.is_stream()) break;
      continue;
    }
    snapshot::Result result = solver.solve(*item.snapshot, start);
    client::set_leap_seconds(result.line, options.assistance.navigation);
    if (count++ == 0 && !options.json) {
      fmt::print("{:24}    latitude    longitude  height, m  bound h, m  bound v, m  satellites\n", "time");
    }
    const std::string time = gnss::utc_text(stamp);
    fmt::print("{}\n", options.json ? result_json(time, result) : result_row(time, result));
    std::fflush(stdout);
    fixes += result.recorded ? 1 : 0;
  }
  if (uncovered)
    gnss::require_coverage(options.assistance.navigation, *uncovered, options.navigation, systems.used);
  warn(fmt::format("{} of {} snapshots fixed", fixes, count));
  if (fixes == 0) throw CLI::RuntimeError(1);
}

}  // namespace

void add_acquire_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("acquire", "List the satellites in a recording");
  const auto options = std::make_shared<Options>();
  add_shared_options(*command, *options);
  command->callback([options] { acquire(*options); });
}

void add_solve_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("solve", "Give a position for each snapshot of a recording");
  const auto options = std::make_shared<Options>();
  command->add_option("--nav", options->navigation, "A RINEX navigation file")->required();
  command->add_option("--near", options->near, "LAT,LON within 50 km (default: the recording's)")
      ->delimiter(',')
      ->expected(2)
      ->allow_extra_args(false);
  command->add_option("--time", options->time, "UTC at the first sample (default: the recording's)");
  command->add_option("--time-limit", options->assistance.time_limit_s, "Seconds that the time may be off")
      ->check(within(1e-3, snapshot::kMostTimeErrorS))
      ->capture_default_str();
  command
      ->add_option("--height", options->assistance.height_m,
                   "Metres above the ellipsoid, if known to about 8 m")
      ->check(within(-1e3, 5e4));
  command->add_option("--every", options->series.every_s, "Seconds between snapshots cut from a stream")
      ->check(within(1e-3, kMostSeconds))
      ->capture_default_str();
  add_shared_options(*command, *options);
  command->callback([options] { solve(*options); });
}

}  // namespace canopy::cli
