#include "survey/survey.h"

#include <fmt/core.h>

#include "survey/follower.h"

namespace canopy::survey {
namespace {

// Reads the recording once, which also gives the warnings about its format. The search takes the first
// seconds, so those that are all gap are cut off.
double usable_seconds(Site& site, const recording::Warn& warn) {
  constexpr int kLeastFrames = 100;
  recording::Description& samples = site.samples;
  const std::string name = samples.data.string();
  if (!std::filesystem::is_regular_file(samples.data))
    throw InputError(name + ": a survey reads its recording several times, so it must be a file");
  recording::Reader reader(samples, warn);
  std::array<hal::Sample, hal::kSamplesPerMs> frame{};
  std::int64_t heard = 0;
  std::int64_t silent_s = 0;
  while (reader.next_frame() < kMostSeconds * std::int64_t{1000} && reader.read_frame(frame)) {
    heard += is_gap(frame) ? 0 : 1;
    if (heard == 0) silent_s = reader.next_frame() / 1000;
  }
  if (heard < kLeastFrames)
    throw InputError(
        fmt::format("{} holds {} ms of samples, and a survey needs {}", name, heard, kLeastFrames));
  // Eight samples always make whole bytes.
  const auto skipped =
      static_cast<std::uint64_t>(static_cast<double>(silent_s) * samples.format.rate_hz / 8) *
      samples.format.type.bits_per_sample();
  samples.first_byte += skipped;
  samples.most_bytes -= skipped;
  samples.start = *samples.start + static_cast<double>(silent_s);
  return static_cast<double>(reader.next_frame()) / 1000 - static_cast<double>(silent_s);
}

Meter sum_of(std::span<const Meter> meters) {
  Meter sum;
  for (const Meter& meter : meters) sum.add(meter);
  return sum;
}

struct Shift {
  int ms = 0;
  double deflection = 0;
};

// The step of the course's whole milliseconds that gives these systems the most power. `steps_ms` must span
// under 80 ms, so that the correlator holds all their blocks.
Shift best_of(const Site& site, const Course& course, gnss::SystemSet systems, std::span<const int> steps_ms,
              int seconds) {
  Playback playback(site.samples, site.codes);
  std::vector<std::vector<Meter>> meters(steps_ms.size());
  for (int number = 0; number < std::min<int>(seconds, static_cast<int>(course.seconds.size())); ++number) {
    std::vector<Second> guesses;
    guesses.reserve(steps_ms.size());
    for (const int ms : steps_ms)
      guesses.emplace_back(site, number, course.seconds[number], course.whole_ms + ms);
    for (int piece = 0; piece < kPieces; ++piece) {
      for (std::size_t k = 0; k < guesses.size(); ++k)
        measure(playback, guesses[k], piece, systems, meters[k]);
    }
  }
  const auto best =
      std::ranges::max_element(meters, {}, [](const auto& each) { return sum_of(each).prompt(); });
  return {steps_ms[best - meters.begin()], sum_of(*best).deflection()};
}

// Enough for the satellites of this power to show together beyond doubt.
int seconds_to_show(double power) {
  constexpr int kMost = 20;
  return static_cast<int>(std::clamp(0.5 / square(power), 2.0, double{kMost}));
}

// A pilot shows only at the right millisecond of its secondary code. The bits' edges give that within a bit,
// to a millisecond either way.
std::optional<int> pilots_step_ms(const Site& site, const Course& course, gnss::SystemSet pilots,
                                  double power) {
  constexpr double kLeastSigmas = 5;
  constexpr int kBitsAtOnce = 3;
  const int most_bits = static_cast<int>(std::ceil(site.time_limit_s / gnss::kBitS)) + 1;
  Shift best;
  for (int first = -most_bits; first <= most_bits; first += kBitsAtOnce) {
    std::vector<int> steps_ms;
    for (int bit = first; bit < first + kBitsAtOnce; ++bit) {
      for (int ms = -1; ms <= 1; ++ms) steps_ms.push_back(bit * hal::kMsPerBlock + ms);
    }
    const Shift shift = best_of(site, course, pilots, steps_ms, seconds_to_show(power));
    if (shift.deflection > best.deflection) best = shift;
  }
  return best.deflection > kLeastSigmas ? std::optional(best.ms) : std::nullopt;
}

// A recording that has lost samples loses its course, and would pass for a weak signal.
void warn_of_a_loss(std::span<const Meter> seconds, const recording::Warn& warn) {
  constexpr double kLeastSigmas = 10;
  constexpr double kLostShare = 0.2;
  const std::size_t quarter = seconds.size() / 4;
  const Meter first = sum_of(seconds.first(quarter));
  if (first.deflection() > kLeastSigmas &&
      sum_of(seconds.last(quarter)).prompt() < kLostShare * first.prompt())
    warn("the signal is gone at the end, so these levels are too low: the radio lost samples, or was moved");
}

// Whether the seconds after the search bear a find out.
bool is_confirmed(const Site& site, const Find& find, int searched, int seconds) {
  constexpr double kLeastSigmas = 5;
  if (find.is_sure || seconds <= searched) return find.is_sure;
  const Followed followed = follow(site, find, std::min(seconds, 5 * searched / 2));
  return sum_of(std::span(followed.seconds).subspan(searched)).deflection() > kLeastSigmas;
}

// Longer searches are tried only if the shorter ones fail.
std::optional<Find> find_signal(const Site& site, int seconds, Survey& result) {
  constexpr int kShortest = 2;
  constexpr int kLongest = 18;
  const int most = std::clamp(seconds / 3, kShortest, kLongest);
  for (int searched = kShortest;; searched = std::min(3 * searched, most)) {
    const Finds finds = search(site, searched);
    for (const Find& find : finds.best_first) {
      if (is_confirmed(site, find, searched, seconds)) return find;
    }
    if (searched < most) continue;
    result.missed_under_dbhz = cn0_dbhz(finds.least_power, gnss::System::kGps, hal::Band::kNarrow);
    return std::nullopt;
  }
}

Followed follow_closely(const Site& site, const Find& find, int seconds) {
  constexpr std::array kEdgeStepsMs{-4, -3, -2, -1, 0, 1, 2, 3, 4};
  Course course = follow(site, find, seconds).course;
  course.whole_ms +=
      best_of(site, course, {gnss::System::kGps}, kEdgeStepsMs, 2 * seconds_to_show(find.power)).ms;
  return follow_again(site, find, follow_again(site, find, course).course);
}

void read_levels(const Site& site, const Course& course, gnss::SystemSet systems, Survey& result) {
  // Of a satellite's power, another's code picks up at most this share over many seconds.
  constexpr double kLeakShare = 0.002;
  Playback playback(site.samples, site.codes);
  std::vector<Meter> meters;
  for (int number = 0; number < std::ssize(course.seconds); ++number) {
    const Second second(site, number, course.seconds[number], course.whole_ms);
    for (int piece = 0; piece < kPieces; ++piece) measure(playback, second, piece, systems, meters);
  }
  const double floor = kLeakShare * std::ranges::max(meters, {}, &Meter::prompt).prompt();
  for (std::size_t s = 0; s < meters.size(); ++s) {
    Reading& reading = result.readings[s];
    if (meters[s].blocks() > 0)
      reading.level = meters[s].level(reading.id.system, site.samples.format.band(), floor);
  }
}

}  // namespace

Survey survey(Site site, const recording::Warn& warn) {
  Survey result{.seconds = usable_seconds(site, warn), .readings = {}, .missed_under_dbhz = {}};
  const Second first(site, 0, State::Zero(), 0);
  if (!first.sky().has(gnss::System::kGps))
    throw InputError("a survey finds the signal by GPS, and no GPS satellite of the navigation file is up");
  gnss::SystemSet pilots;
  for (const device::Satellite& satellite : first.sky()) {
    hal::SatelliteReading placed;
    device::place_reading(placed, satellite, 0);
    result.readings.push_back({satellite.id, placed.azimuth_deg, placed.elevation_deg});
    if (gnss::signal_of(satellite.id).has_pilot()) pilots.insert(satellite.id.system);
  }
  const int seconds = static_cast<int>(std::ceil(result.seconds + site.samples.start->fraction));
  const std::optional<Find> find = find_signal(site, seconds, result);
  if (!find) return result;
  Followed followed = follow_closely(site, *find, seconds);
  warn_of_a_loss(followed.seconds, warn);
  Course& course = followed.course;
  result.carrier_hz = course.seconds.back()[kCarrierHz] - site.frequency_ppm * 1e-6 * gnss::kCarrierHz;
  const std::optional<int> step_ms = pilots_step_ms(site, course, pilots, sum_of(followed.seconds).prompt());
  course.whole_ms += step_ms.value_or(0);
  read_levels(site, course, step_ms ? site.systems : gnss::SystemSet{gnss::System::kGps}, result);
  return result;
}

}  // namespace canopy::survey
