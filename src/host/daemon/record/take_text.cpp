#include "daemon/record/take_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "daemon/version.h"
#include "gnss/signal.h"

namespace canopy::daemon {
namespace {

std::string start_text(const standalone::Settings& settings) {
  return gnss::utc_text(settings.samples.start.value_or(gnss::GpsTime{}));
}

}  // namespace

standalone::Settings playing_settings(const Options& options, const hal::Assistance& assistance,
                                      LocalNs origin, int samples_per_frame) {
  standalone::Settings s;
  s.guest = options.guest;
  s.samples.format.rate_hz = 1000.0 * samples_per_frame;
  s.samples.start = assistance.time - static_cast<double>(assistance.at - origin) * 1e-9;
  // The assistance may have a driver's passing position, in place of the one that holds wherever the device
  // goes.
  s.position = options.standalone ? options.standalone->position : assistance.position;
  s.position_limit_m =
      options.standalone ? options.standalone->position_limit_m : assistance.position_limit_m;
  // The text of the time is rounded to a millisecond.
  s.time_limit_s = assistance.time_limit_s + 0.001;
  s.frequency_ppm = assistance.frequency_ppm;
  s.frequency_limit_ppm = assistance.frequency_limit_ppm;
  s.tuner_limit_hz = assistance.tuner_limit_hz;
  s.link_kbit_s = assistance.link_kbit_s;
  s.link_range_m = assistance.link_range_m;
  s.ranging_partners = assistance.ranging_partners;
  return s;
}

std::string take_stem(DeviceId id, const standalone::Settings& settings) {
  std::string time = start_text(settings);
  std::erase_if(time, [](char letter) { return letter == '-' || letter == ':'; });
  return fmt::format("{}-{}", id, time);
}

std::string take_metadata(const standalone::Settings& settings, const standalone::LiveFacts& facts) {
  using nlohmann::json;
  const gnss::Geodetic& place = settings.position;
  const json global{
      {"core:version", "1.0.0"},
      {"core:datatype", "ci8"},
      {"core:sample_rate", settings.samples.format.rate_hz},
      {"core:recorder", fmt::format("canopyd {}", built_version())},
      {"core:geolocation",
       {{"type", "Point"}, {"coordinates", {place.lon_deg, place.lat_deg, place.height_m}}}},
      {"core:extensions", json::array({{{"name", "canopy"}, {"version", "1.0.0"}, {"optional", true}}})},
      {standalone::LiveFacts::kKey, standalone::json_of(facts)}};
  const json capture{{"core:sample_start", 0},
                     {"core:frequency", gnss::kCarrierHz},
                     {"core:datetime", start_text(settings)}};
  return json{{"global", global}, {"captures", json::array({capture})}, {"annotations", json::array()}}.dump(
             2) +
         "\n";
}

std::string take_config(const Options& options, const standalone::Settings& settings,
                        const std::string& navigation, const std::string& galileo_codes) {
  const std::string stem = take_stem(options.id, settings);
  std::string text = fmt::format("# canopyd --config {}.toml --data NEW_FOLDER {}\nid = {}\n", stem,
                                 options.guest ? "--key KEY --peers LIST" : "--solo", options.id);
  text += options.guest ? "guest = true\n" : fmt::format("samples = \"{}.sigmf-meta\"\n", stem);
  text += fmt::format("sensors = \"{}.sensors.jsonl\"\n", stem);
  if (!navigation.empty()) text += fmt::format("navigation = \"{}{}\"\n", stem, navigation);
  if (!galileo_codes.empty()) text += fmt::format("galileo_codes = \"{}{}\"\n", stem, galileo_codes);
  std::vector<char> letters;
  for (const gnss::System system : gnss::kSystems) {
    if (options.systems.used.contains(system)) letters.push_back(gnss::signal_of(system).letter);
  }
  text += fmt::format("systems = [\"{}\"]\ntime = \"{}\"\nposition = [{}, {}, {}]\n",
                      fmt::join(letters, "\", \""), start_text(settings), settings.position.lat_deg,
                      settings.position.lon_deg, settings.position.height_m);
  for (const standalone::NumberSetting& setting : standalone::kNumberSettings)
    text += fmt::format("{} = {:.6g}\n", setting.key,
                        std::clamp(settings.*setting.member, setting.least, setting.most));
  return text;
}

}  // namespace canopy::daemon
