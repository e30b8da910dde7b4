#include "standalone/assistant.h"

#include <sys/stat.h>

#include "frontend/sample_delay.h"
#include "gnss/left_out.h"
#include "gnss/rinex.h"
#include "os/file.h"
#include "standalone/worker.h"

namespace canopy::standalone {
namespace {

constexpr LocalNs kFileCheckNs = 10 * kNsPerSecond;
// Until a radio's first burst of buffered samples is through, their count outruns the wall clock.
constexpr LocalNs kBacklogDrainsNs = 300 * kNsPerMs;
constexpr double kChoiceLastsS = 600;

// Either may be the wrong one: the signal's time is counted on by a clock that a paused virtual machine
// stops.
gnss::NavigationData records_near_both(gnss::NavigationData data, gnss::GpsTime one, gnss::GpsTime other) {
  const auto is_of_one = [&](const gnss::Ephemeris& record) {
    return std::abs(record.toe - one) < std::abs(record.toe - other);
  };
  gnss::NavigationData rest = data;
  std::erase_if(rest.ephemerides, is_of_one);
  std::erase_if(data.ephemerides, std::not_fn(is_of_one));
  data = gnss::records_near(data, one, frontend::kMaxEphemerides / 2);
  std::ranges::copy(gnss::records_near(rest, other, frontend::kMaxEphemerides / 2).ephemerides,
                    std::back_inserter(data.ephemerides));
  return data;
}

}  // namespace

hal::Assistance assistance_at(const Settings& s, const gnss::NavigationData& navigation, LocalNs now) {
  const double elapsed_s = static_cast<double>(now) / kNsPerSecond;
  const gnss::GpsTime by_table = s.samples.start ? *s.samples.start + elapsed_s / (1 + s.frequency_ppm * 1e-6)
                                                 : gnss::gps_from_unix(wall_clock_unix_s());
  // A recording's time is counted from its first sample, so the oscillator's error adds up in it.
  const double drift_s = s.live() ? 0 : elapsed_s * s.frequency_limit_ppm * 1e-6;
  // A recording's count runs on through a leap second.
  const int leap_s = gnss::unlisted_leap_seconds(navigation, s.samples.start.value_or(by_table));
  const hal::Assistance assistance{.at = now,
                                   .time = by_table + leap_s,
                                   .time_limit_s = s.time_limit_s + drift_s,
                                   .position = s.position,
                                   .position_limit_m = s.position_limit_m,
                                   .frequency_ppm = s.frequency_ppm,
                                   .frequency_limit_ppm = s.frequency_limit_ppm,
                                   .link_kbit_s = s.link_kbit_s,
                                   .sample_delay_s = s.live() ? std::nullopt : std::optional(0.0),
                                   .link_range_m = s.link_range_m,
                                   .tuner_limit_hz = s.tuner_limit_hz,
                                   .time_covers_present = s.live(),
                                   .ranging_partners = static_cast<int>(s.ranging_partners)};
  return s.live() ? frontend::with_sample_delay(assistance, s.sample_delay_s) : assistance;
}

double wall_clock_unix_s() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

Assistant::Assistant(const Settings& settings, const Warn& warn, frontend::Feeder& feeder, LocalNs first)
    : settings_(settings), warn_(warn), feeder_(feeder) {
  try {
    renew_navigation(time_at(first));
  } catch (const InputError& error) {
    if (!settings.waits_for_ephemerides) throw;
    warn(std::string(error.what()) + ". This device has no fix until it gets a new file or a bulletin");
  }
}

gnss::GpsTime Assistant::time_at(LocalNs now) const { return assistance_at(settings_, file_, now).time; }

Assistant::Version Assistant::version_of(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0) return {};
  return {static_cast<std::int64_t>(status.st_ino), status.st_size,
          status.st_mtim.tv_sec * kNsPerSecond + status.st_mtim.tv_nsec,
          status.st_ctim.tv_sec * kNsPerSecond + status.st_ctim.tv_nsec};
}

void Assistant::renew_navigation(gnss::GpsTime time) {
  const bool awaits_download = !settings_.navigation_url.empty() && !os::has_content(settings_.navigation);
  if (settings_.navigation.empty() || awaits_download) return;
  if (reload_.exchange(false)) {
    read_version_.reset();
    complaint_.clear();
  }
  if (const Version version = version_of(settings_.navigation); read_version_ != version) {
    // A file that could not be read is tried again each time, since the cause may pass.
    try {
      file_ = gnss::read_navigation(settings_.navigation);
      vetted_ = gnss::vetted(file_);
      read_version_ = version;
      chosen_for_.reset();
      complaint_.clear();
    } catch (const InputError& error) {
      if (std::exchange(complaint_, error.what()) != error.what()) throw;
      if (file_.ephemerides.empty()) return;
    }
  }
  const gnss::GpsTime given = time;
  const gnss::GpsTime shown{signal_epoch_, 0};
  const bool for_both = shown.seconds != 0 && std::abs(shown - given) > kChoiceLastsS;
  if (chosen_for_ && std::abs(given - *chosen_for_) < kChoiceLastsS && chose_for_both_ == for_both) return;
  chosen_for_ = given;
  chose_for_both_ = for_both;
  if (for_both && gnss::covers(vetted_, shown, settings_.systems)) time = shown;
  const std::string left_out = gnss::describe_left_out(file_, time);
  if (std::exchange(left_out_, left_out) != left_out && !left_out.empty()) warn_(left_out);
  // A file that does not cover the time replaces no record, but its warnings count.
  if (gnss::covers(vetted_, time, settings_.systems)) {
    in_force_ = vetted_;
  } else {
    std::ranges::remove_copy_if(gnss::records_near(vetted_, time, frontend::kMaxEphemerides).ephemerides,
                                std::back_inserter(in_force_.ephemerides), gnss::usable);
  }
  feeder_.set_navigation(for_both ? records_near_both(in_force_, given, shown)
                                  : gnss::records_near(in_force_, time, frontend::kMaxEphemerides));
  gnss::require_coverage(vetted_, time, settings_.navigation, settings_.systems);
}

void Assistant::run(const Oscillator& oscillator, const SensorFeed& sensors, const std::stop_token& stop) {
  while (!stop.stop_requested() && !oscillator.now()) nap(20 * kNsPerMs, stop);
  if (settings_.live()) nap(kBacklogDrainsNs, stop);
  LocalNs file_checked = 0;
  while (!stop.stop_requested()) {
    const LocalNs now = oscillator.now().value_or(0);
    const hal::Assistance assistance =
        with_position(assistance_at(settings_, file_, now), sensors.position());
    feeder_.set_assistance(assistance);
    try {
      const bool is_outdated = chosen_for_ && std::abs(assistance.time - *chosen_for_) >= kChoiceLastsS;
      if (reload_ || is_outdated || now - file_checked >= kFileCheckNs) {
        file_checked = now;
        renew_navigation(assistance.time);
      }
    } catch (const InputError& error) {
      warn_(error.what());
    }
    nap(kNsPerSecond, stop);
  }
}

}  // namespace canopy::standalone
