// Lets each of one sender's datagrams in at most once, in any order, and only within seconds of its sending.
//
// A datagram is recent if its stamp is recent by this device's clock. Either clock may be wrong by any
// amount, so a sender can also prove that it is there by echoing a challenge. That gives the offset of its
// clock, by which its later datagrams are dated.
#pragma once

#include "link/meters.h"
#include "link/wire.h"

namespace canopy::link {

// A stamp is rounded down to its second, and then travels.
inline constexpr double kUsualAgeS = 1.4;
inline constexpr double kOldestAgeS = 6;

class ReplayGuard {
 public:
  enum class Verdict { kNew, kNewSession, kRepeated, kUndated };

  // Ages all that it holds by what LinkTime::slept_ns has grown. Call it before admit().
  void count_sleep(LocalNs slept_ns);
  // Remembers the datagram if it is new. `is_recent` is by this device's clock.
  Verdict admit(const Header& header, bool is_recent, LocalNs now);
  // Whether the datagram is of the present session, and recent by that session's clock.
  bool is_recent_by_sender(const Header& header, LocalNs now) const;
  // Whether the datagram was sent no earlier than an echo. It then cannot have
  // reached an earlier process of this device.
  bool follows_echo(const Header& header) const {
    return echoed_ && session_ == header.session &&
           (header.counter >= echoed_->counter || header.echo == echoed_->challenge);
  }
  // The datagram, which admit() has taken, is known to be new by what it cites.
  void note_citation(const Header& header) { cited_counter_ = cited_counter_.value_or(header.counter); }
  // Whether a datagram that admit() has taken was sent no earlier than such a one.
  bool follows_citation(const Header& header) const {
    return cited_counter_ && header.counter >= *cited_counter_;
  }
  // Whether the sender's present session has echoed a challenge.
  bool has_echoed() const { return echoed_.has_value(); }
  // The challenge to send. If the last one is used up or old, it takes `unused` and advances that.
  std::uint32_t challenge(std::uint32_t& unused, LocalNs now);

 private:
  struct Echo {
    std::uint32_t counter = 0;
    std::uint32_t challenge = 0;
  };

  bool take_echo(const Header& header, LocalNs now);
  bool take_counter(std::uint32_t counter);

  std::optional<std::uint32_t> session_;
  std::array<std::int32_t, 8> highest_{};       // counters; anything below them all counts as repeated
  std::optional<Echo> echoed_;                  // the first of the session
  std::optional<std::uint32_t> cited_counter_;  // of the first after a silence to cite a new multicast
  LocalNs admitted_at_ = kLongAgo;
  LocalNs zero_at_ = 0;              // when the session's clock read zero, at the latest
  std::uint32_t newest_second_ = 0;  // of any session
  std::uint32_t challenge_ = 0;
  LocalNs challenged_at_ = kLongAgo;
  LocalNs slept_ns_ = 0;
};

}  // namespace canopy::link
