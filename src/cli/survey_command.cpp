// canopy survey.
#include <fmt/core.h>

#include <thread>

#include "cli/commands.h"
#include "gnss/rinex.h"
#include "recording/options.h"
#include "standalone/systems.h"
#include "survey/describe.h"

namespace canopy::cli {
namespace {

struct Options {
  std::filesystem::path recording;
  recording::FormatOptions format;
  std::filesystem::path navigation;
  std::vector<double> position;
  std::string time;
  std::vector<std::string> systems;
  std::filesystem::path galileo_codes;
  bool json = false;
  survey::Site site;
};

void warn(const std::string& message) { fmt::print(stderr, "canopy: {}\n", message); }

survey::Site site_of(const Options& options) {
  survey::Site site = options.site;
  site.samples = recording::describe(options.recording, options.format, warn);
  if (!options.time.empty()) site.samples.start = gnss::parse_utc(options.time);
  if (!site.samples.start)
    throw InputError("the recording names no time: give --time, as in 2024-03-01T08:00:00Z");
  if (const std::vector<double>& p = options.position; !p.empty()) {
    if (!(std::abs(p[0]) <= 90 && std::abs(p[1]) <= 180 && std::abs(p[2]) <= 9000))
      throw InputError("--position must be latitude, longitude and height, in degrees and metres");
    site.samples.position = {p[0], p[1], p[2]};
  }
  if (!site.samples.position)
    throw InputError("the recording names no place: give --position LAT,LON,HEIGHT");
  const standalone::Systems systems =
      standalone::choose_systems(options.systems, options.galileo_codes, "--galileo-codes", warn);
  site.systems = systems.used;
  site.codes = systems.codes;
  site.navigation = gnss::vetted(gnss::read_navigation(options.navigation));
  site.samples.start =
      *site.samples.start + gnss::unlisted_leap_seconds(site.navigation, *site.samples.start);
  gnss::require_coverage(site.navigation, *site.samples.start, options.navigation);
  return site;
}

void run_survey(const Options& options) {
  const survey::Survey result = survey::survey(site_of(options), warn);
  fmt::print("{}", options.json ? survey::to_json(result) : survey::describe(result));
  if (result.missed_under_dbhz) throw CLI::RuntimeError(1);
}

}  // namespace

void add_survey_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("survey", "Measure how much signal a recording has, down to 10 dB-Hz");
  const auto options = std::make_shared<Options>();
  survey::Site& site = options->site;
  site.threads = static_cast<int>(std::clamp(std::thread::hardware_concurrency(), 1U, 16U));
  const auto add_number = [&](const char* name, auto& value, double least, double most, const char* help) {
    command->add_option(name, value, help)
        ->capture_default_str()
        ->check(CLI::Range(least, most).description(""));
  };
  command
      ->add_option("RECORDING", options->recording, "A SigMF, WAV or raw file, from a radio that stood still")
      ->required();
  command->add_option("--nav,--navigation", options->navigation, "A RINEX navigation file")->required();
  command->add_option("--position", options->position, "LAT,LON,HEIGHT (default: the recording's)")
      ->delimiter(',')
      ->expected(3)
      ->allow_extra_args(false);
  command->add_option("--time", options->time, "UTC at the first sample (default: the recording's)");
  add_number("--position-limit-m", site.position_limit_m, 1, 3000, "How far off the place may be");
  add_number("--time-limit-s", site.time_limit_s, 0.001, 2, "How far off the time may be");
  add_number("--frequency-ppm", site.frequency_ppm, -200, 200, "The oscillator's error, positive if fast");
  add_number("--frequency-limit-ppm", site.frequency_limit_ppm, 0.001, 50, "How far off that may be");
  add_number("--tuner-limit-hz", site.tuner_limit_hz, 0, 1200,
             "How far the tuner may be off the sample clock");
  command
      ->add_option("--systems", options->systems, "G for GPS, which is needed, E for Galileo, C for BeiDou")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_option("--galileo-codes", options->galileo_codes,
                      "The table of Galileo's codes. Without it, Galileo is not used");
  add_number("-j,--jobs", site.threads, 1, 1024, "Threads for the search");
  command->add_flag("--json", options->json, "Print one JSON object");
  recording::add_format_options(*command, options->format);
  command->callback([options] { run_survey(*options); });
}

}  // namespace canopy::cli
