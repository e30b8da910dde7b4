#include "report/report.h"

#include <fmt/format.h>

#include "check/verdict.h"
#include "report/images.h"
#include "report/series.h"
#include "report/tracks.h"

namespace canopy::report {
namespace {

using nlohmann::json;

constexpr std::string_view kPage{
#include "report/page_text.inc"
};
constexpr std::string_view kDataMark = "RUN_DATA";

// Past this many device-seconds, the map skips seconds. The figures and plots still count them all.
constexpr double kMaxMapPoints = 250'000;

int map_stride_s(std::span<const check::RunFolder> folders) {
  double points = 0;
  for (const check::RunFolder& folder : folders) {
    points += static_cast<double>(folder.devices().size()) * folder.run().duration_s;
  }
  return static_cast<int>(std::max(1.0, std::ceil(points / kMaxMapPoints)));
}

json error_against_bound(const check::Tally& tally) {
  json cells = json::array();
  for (const auto& [cell, count] : tally.plot) cells.push_back({cell.first, cell.second, count});
  return {{"per_decade", check::kPlotCellsPerDecade}, {"cells", cells}};
}

// JSON can only hold "<" inside a string, where the escape means the same. So no text can end the element.
std::string script_text(const json& data) {
  std::string text;
  for (const char c : data.dump(-1, ' ', false, json::error_handler_t::replace)) {
    if (c == '<') {
      text += "\\u003c";
    } else {
      text += c;
    }
  }
  return text;
}

}  // namespace

std::string make_page(std::span<const std::filesystem::path> folders, std::optional<DeviceId> device) {
  const std::vector<check::RunFolder> machines(folders.begin(), folders.end());
  if (machines.empty()) throw InputError("there is no run to report");
  const Epoch start = machines.front().run().start_epoch;
  Tracks tracks(start, map_stride_s(machines));
  Series series(machines.front().run());
  std::vector<check::Summary> summaries;
  summaries.reserve(machines.size());
  for (const check::RunFolder& machine : machines) {
    summaries.push_back(
        check::check_folder(machine, check::kWarmUpS, [&](const check::DeviceRecords& records) {
          tracks.add(records);
          series.add(records);
        }));
  }
  if (device && !tracks.has(*device)) throw InputError(fmt::format("the run has no device {}", *device));

  const check::Verdict verdict = check::conclude(summaries);
  const json data = {{"figures", check::figures(verdict)},
                     {"text", check::describe(verdict)},
                     {"start_epoch", start},
                     {"map", tracks.take_json(verdict)},
                     {"series", series.to_json(verdict.timeline)},
                     {"plot", error_against_bound(verdict.tally)},
                     {"images", correlation_images(machines, device.value_or(tracks.most_fixed()))}};
  const std::size_t mark = kPage.find(kDataMark);
  return fmt::format("{}{}{}", kPage.substr(0, mark), script_text(data),
                     kPage.substr(mark + kDataMark.size()));
}

}  // namespace canopy::report
