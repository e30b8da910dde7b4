#include "standalone/assistant.h"

#include <map>

#include "gnss/left_out.h"
#include "gnss/rinex.h"
#include "standalone/worker.h"

namespace canopy::standalone {
namespace {

constexpr LocalNs kFileCheckNs = 10 * kNsPerSecond;
// Until a radio's first burst of buffered samples is through, their count outruns the wall clock.
constexpr LocalNs kBacklogDrainsNs = 300 * kNsPerMs;
constexpr double kChoiceLastsS = 600;
// Each side of the present. It takes in the neighbouring records, by which the device vets each one.
constexpr double kRecordSpanS = 6 * 3600;
// Galileo has a record every ten minutes, which must not crowd out the other systems.
constexpr std::size_t kMostRecordsOfSatellite = 7;

}  // namespace

gnss::NavigationData records_near(const gnss::NavigationData& data, gnss::GpsTime time) {
  gnss::NavigationData near = data;
  const auto distance_s = [&](const gnss::Ephemeris& record) { return std::abs(record.toe - time); };
  std::erase_if(near.ephemerides, [&](const auto& record) { return distance_s(record) > kRecordSpanS; });
  std::ranges::stable_sort(near.ephemerides, {}, distance_s);
  std::map<gnss::SatelliteId, std::size_t> kept;
  std::erase_if(near.ephemerides,
                [&](const auto& record) { return ++kept[record.id()] > kMostRecordsOfSatellite; });
  near.ephemerides.resize(std::min(near.ephemerides.size(), frontend::kMaxEphemerides));
  return near;
}

hal::Assistance assistance_at(const Settings& s, const gnss::NavigationData& navigation, LocalNs now) {
  const double elapsed_s = static_cast<double>(now) / kNsPerSecond;
  const gnss::GpsTime by_table = s.samples.start ? *s.samples.start + elapsed_s / (1 + s.frequency_ppm * 1e-6)
                                                 : gnss::gps_from_unix(wall_clock_unix_s());
  // A recording's time is counted from its first sample, so the oscillator's error adds up in it.
  const double drift_s = s.live() ? 0 : elapsed_s * s.frequency_limit_ppm * 1e-6;
  return {now,
          by_table + gnss::unlisted_leap_seconds(navigation, by_table),
          s.time_limit_s + drift_s,
          s.position,
          s.position_limit_m,
          s.frequency_ppm,
          s.frequency_limit_ppm,
          s.link_kbit_s,
          s.live() ? s.sample_delay_s : 0,
          s.link_range_m,
          s.tuner_limit_hz};
}

double wall_clock_unix_s() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

Assistant::Assistant(const Settings& settings, const Warn& warn, frontend::Feeder& feeder, LocalNs first)
    : settings_(settings), warn_(warn), feeder_(feeder) {
  renew_navigation(time_at(first));
}

gnss::GpsTime Assistant::time_at(LocalNs now) const { return assistance_at(settings_, file_, now).time; }

void Assistant::renew_navigation(gnss::GpsTime time) {
  std::error_code shown_by_the_read;
  const auto file_time = std::filesystem::last_write_time(settings_.navigation, shown_by_the_read);
  if (reload_.exchange(false)) file_time_.reset();
  if (std::exchange(file_time_, file_time) != file_time) {
    file_ = gnss::read_navigation(settings_.navigation);
    chosen_for_.reset();
  }
  if (chosen_for_ && std::abs(time - *chosen_for_) < kChoiceLastsS) return;
  chosen_for_ = time;
  gnss::require_coverage(file_, time, settings_.navigation, settings_.systems);
  const std::string left_out = gnss::describe_left_out(file_, time);
  if (std::exchange(left_out_, left_out) != left_out && !left_out.empty()) warn_(left_out);
  feeder_.set_navigation(records_near(file_, time));
}

void Assistant::run(const Oscillator& oscillator, const std::stop_token& stop) {
  while (!stop.stop_requested() && !oscillator.now()) nap(20 * kNsPerMs);
  if (settings_.live()) nap(kBacklogDrainsNs);
  LocalNs file_checked = 0;
  while (!stop.stop_requested()) {
    const LocalNs now = oscillator.now().value_or(0);
    const hal::Assistance assistance = assistance_at(settings_, file_, now);
    feeder_.set_assistance(assistance);
    try {
      if (reload_ || now - file_checked >= kFileCheckNs) {
        file_checked = now;
        renew_navigation(assistance.time);
      }
    } catch (const InputError& error) {
      warn_(error.what());
    }
    nap(kNsPerSecond);
  }
}

}  // namespace canopy::standalone
