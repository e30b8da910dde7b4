#include "standalone/navigation_download.h"

#include <fmt/chrono.h>

#include <set>

#include "gnss/rinex.h"
#include "os/file.h"
#include "standalone/assistant.h"
#include "standalone/http.h"
#include "standalone/worker.h"

namespace canopy::standalone {
namespace {

// A day of every system has about 15 MB before it is compressed.
constexpr std::size_t kMostBytes = 64 << 20;
constexpr double kHourS = 3600;
constexpr std::int64_t kRefreshNs = 900 * kNsPerSecond;
constexpr std::int64_t kFirstRetryNs = 10 * kNsPerSecond;

std::string address_at(const std::string& url, double unix_s) {
  const std::tm date = fmt::gmtime(static_cast<std::time_t>(unix_s));
  return fmt::format(fmt::runtime(url), fmt::arg("year", date.tm_year + 1900),
                     fmt::arg("day", fmt::format("{:03}", date.tm_yday + 1)));
}

// A warning about a satellite is news too, so its records count whatever they say.
std::size_t satellites_known(const gnss::NavigationData& data, gnss::GpsTime time) {
  std::set<gnss::SatelliteId> known;
  for (const gnss::Ephemeris& record : data.ephemerides) {
    if (std::abs(record.toe - time) <= gnss::kEphemerisValidS) known.insert(record.id());
  }
  return known.size();
}

// A file that was cut off between two records still parses, and so does a mirror's old copy. Either knows
// fewer satellites, now or soon.
void require_as_good(const gnss::NavigationData& fresh, const std::filesystem::path& file,
                     gnss::GpsTime now) {
  constexpr double kLeastShare = 0.9;  // stations come and go, and with them a few satellites
  gnss::NavigationData held;
  try {
    held = gnss::read_navigation(file);
  } catch (const InputError&) {
    return;
  }
  for (const double hours : {0, 1, 2, 3}) {
    const std::size_t before = satellites_known(held, now + hours * kHourS);
    const std::size_t after = satellites_known(fresh, now + hours * kHourS);
    if (static_cast<double>(after) < kLeastShare * static_cast<double>(before)) {
      throw InputError(fmt::format("it is old or cut off: for {}, it knows {} satellites, and the file {}",
                                   gnss::utc_text(now + hours * kHourS), after, before));
    }
  }
}

}  // namespace

void check_navigation_url(const std::string& url) {
  if (!is_safe_url(url)) {
    throw InputError(
        "--navigation-url must begin with https://, since forged orbits would move every fix. Plain http:// "
        "is "
        "only for this machine");
  }
  try {
    address_at(url, 0);
  } catch (const fmt::format_error&) {
    throw InputError("--navigation-url may hold {year} and {day}, and no other braces");
  }
}

bool NavigationDownload::take(const std::string& address, double unix_s, const std::stop_token& stop) try {
  const bool is_held = taken_.first == address && os::has_content(file_);
  const std::optional<Fetched> fetched = fetch(address, is_held ? taken_.second : -1, kMostBytes, stop);
  if (!fetched) return false;
  const std::filesystem::path draft = file_.string() + ".download";
  try {
    os::replace_file(draft, fetched->body);
    const gnss::NavigationData fresh = gnss::read_navigation(draft);
    const gnss::GpsTime now = gnss::gps_from_unix(unix_s);
    gnss::require_coverage(gnss::vetted(fresh), now, "the download", gnss::SystemSet::all());
    require_as_good(fresh, file_, now);
    if (!os::rename_durably(draft, file_)) os::fail(file_.string());
  } catch (const InputError&) {
    std::error_code is_gone;
    std::filesystem::remove(draft, is_gone);
    throw;
  }
  taken_ = {address, fetched->modified_unix_s};
  return true;
} catch (const InputError& error) {
  throw InputError(fmt::format("--navigation-url gave no new ephemerides: {}", error.what()));
}

bool NavigationDownload::refresh(double unix_s, const std::stop_token& stop) {
  const std::string today = address_at(url_, unix_s);
  // A day's file appears some time after midnight, and the last one's records last into the night.
  const std::string lately = address_at(url_, unix_s - 2 * kHourS);
  try {
    return take(today, unix_s, stop);
  } catch (const InputError&) {
    if (lately == today) throw;
    return take(lately, unix_s, stop);
  }
}

void NavigationDownload::run(const recording::Warn& warn, const std::function<void()>& on_new_file,
                             const std::stop_token& stop) {
  for (std::int64_t retry_ns = kFirstRetryNs; !stop.stop_requested();) {
    try {
      if (refresh(wall_clock_unix_s(), stop)) on_new_file();
      retry_ns = kFirstRetryNs;
      nap(kRefreshNs, stop);
    } catch (const InputError& error) {
      if (!stop.stop_requested()) warn(error.what());
      nap(std::exchange(retry_ns, std::min(2 * retry_ns, kRefreshNs)), stop);
    }
  }
}

}  // namespace canopy::standalone
