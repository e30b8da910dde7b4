#include "relative_nav/measurements/stamp_clock.h"

namespace canopy::relative_nav {
namespace {

// A distance's own time, and the oscillator's reading after a step, are good to this.
constexpr LocalNs kCoarseNs = 50 * kNsPerMs;
// A stamp that is further after its request may be that of a count which has leapt ahead, as well as that of
// a busy radio. It leaves room for the pipes to a driver.
constexpr LocalNs kLatestStartNs = 100 * kNsPerMs;
// A distance that echoes its request and takes longer may have waited at either end of its exchange.
constexpr LocalNs kLongestUnstatedNs = kNsPerSecond;
// Stamps that are said to be the oscillator's, and are older than this on arrival, are not believed.
constexpr LocalNs kOldestStatedNs = 6 * kNsPerSecond;
// A second's worth. The results that are under way during a step of the oscillator are fewer.
constexpr int kTurningResults = 8;

std::optional<LocalNs> date_distance(const hal::RangingResult& result, LocalNs now, LocalNs latest) {
  if (result.sent != 0) return result.sent <= latest ? std::optional(result.sent) : std::nullopt;
  return result.token && now - *result.token <= kLongestUnstatedNs ? result.token : std::nullopt;
}

}  // namespace

std::optional<LocalNs> StampClock::date(const hal::RangingResult& result, LocalNs now, LocalNs delay_ns) {
  const LocalNs latest = now + delay_ns + kCoarseNs;
  if (result.distance_m) return date_distance(result, now, latest);
  if (!result.token) {
    const bool fits = result.sent_is_local && result.sent <= latest && now - result.sent < kOldestStatedNs;
    judge(fits);
    return fits ? std::optional(result.sent) : std::nullopt;
  }

  bracket_.add(result, now, static_cast<double>(delay_ns) * 1e-9);
  const LocalNs asked = *result.token;
  const LocalNs earliest = bracket_.earliest_of_last();
  const auto is_possible = [&](LocalNs at) {
    return at >= asked - hal::kReadingErrorNs && at <= std::min(latest, asked + delay_ns + kLatestStartNs);
  };
  const bool fits = is_possible(result.sent);
  judge(fits);
  if (fits && !is_foreign()) return result.sent;
  // The oscillator has stepped back since the request.
  if (asked > latest) return std::nullopt;
  return is_possible(earliest) ? earliest : asked;
}

void StampClock::judge(bool fits_oscillator) {
  dissents_ = is_foreign_ == fits_oscillator ? dissents_ + 1 : 0;
  if (is_foreign_ && dissents_ < kTurningResults) return;
  is_foreign_ = !fits_oscillator;
  dissents_ = 0;
}

}  // namespace canopy::relative_nav
