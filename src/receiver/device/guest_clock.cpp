#include "device/guest_clock.h"

#include <algorithm>
#include <map>
#include <utility>

namespace canopy::device {
namespace {

// Twice the worst oscillator. A bound loosens at this rate.
constexpr double kMostDrift = 2e-4;
// The envelope limits only how many neighbours are wrong at one time, so a pass is not kept for long.
constexpr LocalNs kKeptNs = 60 * kNsPerSecond;
// The oscillator may step by this much between two updates, and every bound allows for that.
constexpr double kMostSlipS = 0.003;
constexpr LocalNs kHoldsNs = 2 * kNsPerSecond;
// A guest must answer early by the whole width of its interval. Past this, no grid has come by then.
constexpr LocalNs kWidestNs = 500 * kNsPerMs;

}  // namespace

void GuestClock::watch(const hal::Readings& readings, LocalNs now) {
  // A receiver never updates.
  if (!sure_ && now - slip_began_at_ > kHoldsNs) {
    behind_s_ += std::exchange(slipped_s_, 0);
    slip_began_at_ = now;
  }
  slipped_s_ += readings.fell_behind_s;
  if (std::abs(slipped_s_) > kMostSlipS || readings.slept_s != 0 || readings.skipped_s != 0) forget(now);
}

void GuestClock::add(const link::HostTime& time) {
  if (time.asked_at >= forgot_at_.value_or(time.asked_at)) times_.emplace_back(time, behind_s_);
}

void GuestClock::forget(LocalNs now) {
  *this = {};
  slip_began_at_ = now;
  forgot_at_ = now + 1;
}

bool GuestClock::is_steady(LocalNs now) const { return !forgot_at_ || now - *forgot_at_ > kHoldsNs; }

void GuestClock::update(LocalNs now, const WrongAmong& wrong_among) {
  while (!times_.empty() && now - times_.front().first.asked_at > kKeptNs) times_.pop_front();
  std::map<DeviceId, std::pair<LocalNs, LocalNs>> best;
  behind_s_ += std::exchange(slipped_s_, 0);
  slip_began_at_ = now;
  for (const auto& [time, behind_s] : times_) {
    const LocalNs slack_ns = std::llround(1e9 * (kMostSlipS + std::abs(behind_s_ - behind_s)) +
                                          kMostDrift * static_cast<double>(now + kHoldsNs - time.asked_at));
    const std::pair bounds{time.least_ns - slack_ns, time.most_ns + slack_ns};
    auto& [least_ns, most_ns] = best.try_emplace(time.from, bounds).first->second;
    least_ns = std::max(least_ns, bounds.first);
    most_ns = std::min(most_ns, bounds.second);
  }
  sure_.reset();
  if (best.empty()) return;
  std::vector<DeviceId> hosts;
  std::vector<LocalNs> least_ns;
  std::vector<LocalNs> most_ns;
  for (const auto& [host, bounds] : best) {
    hosts.push_back(host);
    least_ns.push_back(bounds.first);
    most_ns.push_back(bounds.second);
  }
  std::ranges::sort(least_ns, std::greater());
  std::ranges::sort(most_ns);
  likely_ = {least_ns[hosts.size() / 2], 0};
  const std::size_t wrong = wrong_among(hosts);
  if (wrong >= hosts.size()) return;
  const LocalNs width_ns = most_ns[wrong] - least_ns[wrong];
  // More hosts have been wrong than can be, or the oscillator has stepped unseen.
  if (width_ns < 0) return forget(now);
  if (width_ns <= kWidestNs) likely_ = sure_ = {least_ns[wrong], static_cast<double>(width_ns) * 1e-9};
}

std::optional<gnss::GpsTime> GuestClock::likely_at(LocalNs now) const {
  return likely_ ? std::optional(likely_->earliest_at(now)) : std::nullopt;
}

}  // namespace canopy::device
