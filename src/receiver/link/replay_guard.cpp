#include "link/replay_guard.h"

#include <utility>

namespace canopy::link {
namespace {

// A challenge is sent for this long, and its echo may take a round trip more.
constexpr LocalNs kChallengeNs = 4 * kNsPerSecond;
constexpr LocalNs kEchoNs = 6 * kNsPerSecond;

LocalNs zero_of(const Header& header, LocalNs now) { return now - LocalNs{header.second} * kNsPerSecond; }

}  // namespace

bool ReplayGuard::is_recent_by_sender(const Header& header, LocalNs now) const {
  return session_ == header.session &&
         static_cast<double>(zero_of(header, now) - zero_at_) < kOldestAgeS * kNsPerSecond;
}

void ReplayGuard::count_sleep(LocalNs slept_ns) {
  const LocalNs more_ns = slept_ns - std::exchange(slept_ns_, slept_ns);
  for (LocalNs* at : {&zero_at_, &admitted_at_, &challenged_at_}) *at -= more_ns;
}

ReplayGuard::Verdict ReplayGuard::admit(const Header& header, bool is_recent, LocalNs now) {
  const bool echoes = take_echo(header, now);
  const LocalNs zero_at = zero_of(header, now);
  const bool is_new_session = session_ != header.session;
  if (is_new_session) {
    // Sessions are random, so only their stamps order them.
    if (!echoes && !(is_recent && header.second > newest_second_)) return Verdict::kUndated;
    // An echo from the session before must not bring that one back.
    if (session_) challenged_at_ = kLongAgo;
    session_ = header.session;
    highest_.fill(-1);
    echoed_.reset();
    zero_at_ = zero_at;
  }
  const bool keeps_time = is_recent_by_sender(header, now);
  if (!echoes && !is_recent && !keeps_time) return Verdict::kUndated;
  if (!take_counter(header.counter)) return Verdict::kRepeated;
  // What ends a long silence may have been held back, and be stamped by a clock that has since run ahead.
  if (is_new_session || static_cast<double>(now - admitted_at_) > kOldestAgeS * kNsPerSecond)
    cited_counter_.reset();
  // So may one that is old by the sender's clock, unless that clock has stepped back. Only a new echo tells.
  if (!keeps_time) {
    echoed_.reset();
    cited_counter_.reset();
  }
  admitted_at_ = now;
  if (echoes && !echoed_) echoed_ = {header.counter, challenge_};
  // A datagram that is recent, but not by the sender's clock, shows that clock to have stepped back.
  zero_at_ = keeps_time ? std::min(zero_at_, zero_at) : zero_at;
  newest_second_ = std::max(newest_second_, header.second);
  return is_new_session ? Verdict::kNewSession : Verdict::kNew;
}

std::uint32_t ReplayGuard::challenge(std::uint32_t& unused, LocalNs now) {
  if (now - challenged_at_ > kChallengeNs) {
    challenge_ = unused++ & kChallengeMask;
    challenged_at_ = now;
  }
  return challenge_;
}

// A challenge is good for one echo.
bool ReplayGuard::take_echo(const Header& header, LocalNs now) {
  if (header.echo != challenge_ || now - challenged_at_ > kEchoNs) return false;
  challenged_at_ = kLongAgo;
  return true;
}

bool ReplayGuard::take_counter(std::uint32_t counter) {
  const auto value = static_cast<std::int32_t>(counter);
  std::int32_t& lowest = *std::ranges::min_element(highest_);
  if (value < lowest || std::ranges::find(highest_, value) != highest_.end()) return false;
  lowest = value;
  return true;
}

}  // namespace canopy::link
