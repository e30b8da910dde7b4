#include "survey/describe.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace canopy::survey {
namespace {

bool is_stated(const Reading& reading) { return reading.level && !reading.level->is_upper_limit; }

double tenths(double value) { return std::round(value * 10) / 10; }

// North is up, the rim is the horizon, and a character is twice as high as it is wide.
class SkyPlot {
 public:
  SkyPlot() {
    for (int azimuth_deg = 0; azimuth_deg < 360; azimuth_deg += 6) put(azimuth_deg, 0, ".");
    for (int azimuth_deg = 0; azimuth_deg < 360; azimuth_deg += 15) put(azimuth_deg, 45, ".");
    for (int side = 0; side < 4; ++side) put(90 * side, 0, std::string(1, "NESW"[side]));
  }

  // A label that would cover another moves down a line.
  void put(double azimuth_deg, double elevation_deg, const std::string& label) {
    const double radius = kRadius * (1 - elevation_deg / 90);
    auto row = static_cast<std::size_t>(std::lround(kRadius - radius * std::cos(azimuth_deg * kRadPerDeg)));
    const auto column = static_cast<std::size_t>(
        std::lround(kMargin + 2 * (kRadius + radius * std::sin(azimuth_deg * kRadPerDeg))) -
        std::ssize(label) / 2);
    const auto is_taken = [&] {
      return lines_[row].substr(column - 1, label.size() + 2).find_first_of("0123456789") !=
             std::string::npos;
    };
    while (row + 1 < lines_.size() && is_taken()) ++row;
    lines_[row].replace(column, label.size(), label);
  }

  std::string text() const {
    std::string all;
    for (const std::string& line : lines_) all += line.substr(0, line.find_last_not_of(' ') + 1) + "\n";
    return all;
  }

 private:
  static constexpr int kRadius = 14;
  static constexpr int kMargin = 6;
  std::vector<std::string> lines_{2 * kRadius + 2, std::string(4 * kRadius + 2 * kMargin + 1, ' ')};
};

std::string level_text(const Reading& reading) {
  if (!reading.level) return "not measured";
  return fmt::format("{}{:.1f}", reading.level->is_upper_limit ? "under " : "", reading.level->cn0_dbhz);
}

std::string plotted(const Reading& reading) {
  const std::string id = gnss::to_string(reading.id);
  return is_stated(reading) ? fmt::format("{}:{:.0f}", id, reading.level->cn0_dbhz) : id + ":-";
}

}  // namespace

std::optional<std::array<double, 2>> scenario_range_dbhz(const Survey& survey) {
  // A scenario adds its own echoes and shadowing, which spread a standing radio's levels by this much.
  constexpr double kFadingDb = 4.5;
  constexpr double kTellingLimitDb = 6;
  // A satellite that has only a limit counts as at that limit. Leaving it out would flatter the place.
  std::vector<double> levels;
  for (const Reading& reading : survey.readings) {
    if (reading.level) levels.push_back(reading.level->cn0_dbhz);
  }
  if (levels.empty()) return std::nullopt;
  const Eigen::Map<const Eigen::ArrayXd> all(levels.data(), std::ssize(levels));
  const double mean_power_db = 10 * std::log10(Eigen::pow(10, all / 10).mean());
  const auto says_little = [&](const Reading& reading) {
    return reading.level && !is_stated(reading) && reading.level->cn0_dbhz > mean_power_db - kTellingLimitDb;
  };
  if (3 * std::ranges::count_if(survey.readings, says_little) > all.size()) return std::nullopt;
  const double reach_db =
      std::sqrt(3 * std::max((all - all.mean()).square().mean() - square(kFadingDb), 0.0));
  // The mean power of a uniform draw of decibels lies above its middle.
  const double nepers = std::max(reach_db * std::numbers::ln10 / 10, 1e-6);
  const double middle_db = mean_power_db - 10 * std::log10(std::sinh(nepers) / nepers);
  return {{tenths(middle_db - reach_db), tenths(middle_db + reach_db)}};
}

std::string describe(const Survey& survey) {
  if (survey.missed_under_dbhz) {
    return fmt::format(
        "No signal was found in {:.0f} s, so the high GPS satellites have under {:.0f} dB-Hz on average.\n"
        "A recording of 2 minutes reaches 10 dB-Hz. The limit holds only if the time, the place and the\n"
        "frequency are within theirs, and the format is right: survey once under the open sky to be sure.\n",
        survey.seconds, std::ceil(*survey.missed_under_dbhz));
  }
  SkyPlot plot;
  std::string table = "satellite  azimuth  elevation   C/N0, dB-Hz\n";
  for (const Reading& reading : survey.readings) {
    plot.put(reading.azimuth_deg, reading.elevation_deg, plotted(reading));
    table += fmt::format("{:9}  {:7.0f}  {:9.0f}  {:>12}\n", gnss::to_string(reading.id), reading.azimuth_deg,
                         reading.elevation_deg, level_text(reading));
  }
  std::string text = fmt::format(
      "{}\n{}{} of {} satellites were measured in {:.1f} s. The radio's frequency is off by {:.2f} ppm.\n",
      table, plot.text(), std::ranges::count_if(survey.readings, is_stated), survey.readings.size(),
      survey.seconds, -survey.carrier_hz / gnss::kCarrierHz * 1e6);
  if (const auto range = scenario_range_dbhz(survey)) {
    text += fmt::format(
        "For a venue in `canopy plan`, with `sky_blocked_deg` for any side that has no signal:\n\n"
        "cn0_dbhz = [{:.1f}, {:.1f}]\n",
        (*range)[0], (*range)[1]);
  }
  return text;
}

std::string to_json(const Survey& survey) {
  nlohmann::ordered_json all{{"seconds", survey.seconds}, {"found", !survey.missed_under_dbhz}};
  if (survey.missed_under_dbhz) {
    all["mean_under_dbhz"] = tenths(*survey.missed_under_dbhz);
  } else {
    all["carrier_hz"] = tenths(survey.carrier_hz);
  }
  if (const auto range = scenario_range_dbhz(survey)) all["cn0_dbhz"] = *range;
  for (const Reading& reading : survey.readings) {
    nlohmann::ordered_json satellite{{"id", gnss::to_string(reading.id)},
                                     {"azimuth_deg", tenths(reading.azimuth_deg)},
                                     {"elevation_deg", tenths(reading.elevation_deg)}};
    if (reading.level)
      satellite[is_stated(reading) ? "cn0_dbhz" : "under_dbhz"] = tenths(reading.level->cn0_dbhz);
    all["satellites"].push_back(satellite);
  }
  return all.dump() + "\n";
}

}  // namespace canopy::survey
