#include "report/report.h"

#include <fmt/format.h>

#include <fstream>

#include "check/promises.h"
#include "check/verdict.h"
#include "report/bound_plot.h"
#include "report/images.h"
#include "report/tracks.h"
#include "report/venues.h"

namespace canopy::report {
namespace {

using nlohmann::json;

constexpr std::string_view kPage{
#include "report/page_text.inc"
};
constexpr std::string_view kDataMark = "RUN_DATA";

// Past so many device-seconds, the map and the images skip seconds. The figures and plots count them all.
constexpr double kMaxMapPoints = 200'000;
constexpr double kMaxRegularImages = 5000;
constexpr double kMaxFeaturedImages = 1000;

// Where devices come and go, this is far less than their number times the run's length.
double count_truth_lines(std::span<const check::RunFolder> machines) {
  double lines = 0;
  for (const check::RunFolder& machine : machines) {
    for (const DeviceId device : machine.devices()) {
      std::ifstream in(machine.path() / "truth" / fmt::format("{}.jsonl", device));
      while (in.ignore(std::numeric_limits<std::streamsize>::max(), '\n').good()) ++lines;
    }
  }
  return lines;
}

// The least multiple of `unit_s` that leaves at most `most` of `seconds`.
int stride_s(double seconds, double most, int unit_s) {
  return unit_s * static_cast<int>(std::max(1.0, std::ceil(seconds / most / unit_s)));
}

// Of the devices offered, the one with the worst wrong fix, or else the most fixes.
class Featured {
 public:
  explicit Featured(std::optional<DeviceId> chosen) : chosen_(chosen) {}

  void offer(const check::RunFolder& folder, DeviceId id, std::span<const Outcome> outcomes) {
    const Outcome* worst = worst_fix(outcomes, folder.run());
    const Rank rank{
        std::ranges::count(outcomes, Grade::kViolation, &Outcome::grade) > 0,
        worst != nullptr && worst->is_wrong() ? worst->error_over_bound() : 0,
        std::ranges::count_if(outcomes, [](const Outcome& fix) { return fix.error.has_value(); })};
    if (chosen_ ? id == *chosen_ : home == nullptr || rank > rank_)
      std::tie(home, device, rank_) = std::tuple(&folder, id, rank);
  }

  const check::RunFolder* home = nullptr;
  DeviceId device = 0;

 private:
  using Rank = std::tuple<bool, double, std::ptrdiff_t>;
  std::optional<DeviceId> chosen_;
  Rank rank_;
};

json page_data(std::span<const check::RunFolder> machines, std::optional<DeviceId> device) {
  const check::RunInfo& run = machines.front().run();
  const double device_seconds = count_truth_lines(machines);
  const int map_stride_s = stride_s(device_seconds, kMaxMapPoints, 1);
  const int image_stride_s = stride_s(device_seconds, kMaxRegularImages, map_stride_s);

  Tracks tracks(run, map_stride_s);
  Venues venues(run);
  BoundPlot plot;
  Images images(machines);
  Featured featured(device);
  std::vector<check::Summary> summaries;
  summaries.reserve(machines.size());
  for (const check::RunFolder& machine : machines) {
    const auto add_records = [&](const check::DeviceRecords& records) {
      if (records.truth.empty()) return;
      const check::TruthLine& first = records.truth.front();
      const std::vector<Outcome> outcomes = outcomes_of(records, run);
      tracks.add(first.device, outcomes);
      venues.add(records, outcomes);
      plot.add(outcomes);
      images.request(machine, first.device, thin(outcomes, run, map_stride_s), image_stride_s, false);
      featured.offer(machine, first.device, outcomes);
    };
    const auto add_seconds = [&](DeviceId id, const check::Seconds& seconds) {
      tracks.add(id, seconds);
      venues.add(seconds);
    };
    summaries.push_back(check::check_folder(machine, {}, add_records, add_seconds));
  }
  const check::Verdict verdict = check::conclude(summaries);

  if (const check::RunFolder* home = featured.home) {
    const check::DeviceRecords records{{}, home->truth(featured.device), home->outputs(featured.device), {}};
    images.request(*home, featured.device, thin(outcomes_of(records, run), run, map_stride_s),
                   stride_s(run.duration_s, kMaxFeaturedImages, map_stride_s), true);
  } else if (device) {
    throw InputError(fmt::format("the run has no device {}", *device));
  }
  return {{"figures", check::figures(verdict)},
          {"text", check::describe(verdict)},
          {"start_epoch", run.start_epoch},
          {"limits",
           {{"deadline_ms", check::kDeadlineMs},
            {"good_error_m", check::kGoodErrorM},
            {"good_bound_m", check::kGoodBoundM}}},
          {"featured", featured.device},
          {"map", tracks.take_json()},
          {"venues", venues.to_json()},
          {"plot", plot.to_json()},
          {"images", images.to_json()}};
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
  const std::size_t mark = kPage.find(kDataMark);
  return fmt::format("{}{}{}", kPage.substr(0, mark), script_text(page_data(machines, device)),
                     kPage.substr(mark + kDataMark.size()));
}

}  // namespace canopy::report
