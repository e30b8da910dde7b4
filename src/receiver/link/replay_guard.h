// Lets each of one sender's datagrams in at most once, in any order. It does not compare the sender's clock
// with this device's, since either may be wrong by any amount.
#pragma once

#include <algorithm>

#include "link/wire.h"

namespace canopy::link {

class ReplayGuard {
 public:
  enum class Verdict { kNew, kNewSession, kRepeated, kOldSession };

  // Remembers the datagram if it is new. `silent` says that the sender has not been heard lately.
  Verdict admit(const Header& header, bool silent) {
    const bool restarted = !session_ || *session_ != header.session;
    if (restarted) {
      // Sessions are random, so only the sender's clock orders them. It may have stepped back in a restart.
      if (session_ && header.second <= newest_second_ && !silent) return Verdict::kOldSession;
      if (!change_session(header)) return Verdict::kOldSession;
    }
    const auto counter = static_cast<std::int32_t>(header.counter);
    std::int32_t& lowest = *std::ranges::min_element(highest_);
    if (counter < lowest || std::ranges::find(highest_, counter) != highest_.end()) return Verdict::kRepeated;
    if (counter > std::ranges::max(highest_)) newest_second_ = header.second;
    lowest = counter;
    return restarted ? Verdict::kNewSession : Verdict::kNew;
  }

  bool has_admitted() const { return session_.has_value(); }
  std::uint32_t session() const { return session_.value_or(0); }

 private:
  struct Earlier {
    std::uint32_t session = 0;
    std::int32_t highest = -1;
  };

  // An earlier session may go on from where it was, so a replay that displaced it cannot lock it out.
  bool change_session(const Header& header) {
    const auto known = std::ranges::find(earlier_, header.session, &Earlier::session);
    const std::int32_t floor = known == earlier_.end() ? -1 : known->highest;
    if (static_cast<std::int32_t>(header.counter) <= floor) return false;
    if (session_) {
      const auto freed = std::min(known, earlier_.end() - 1);
      std::shift_right(earlier_.begin(), freed + 1, 1);
      earlier_.front() = {*session_, std::ranges::max(highest_)};
    }
    session_ = header.session;
    highest_.fill(floor);
    return true;
  }

  std::optional<std::uint32_t> session_;
  std::uint32_t newest_second_ = 0;
  std::array<std::int32_t, 8> highest_{};  // counters; anything below them all counts as repeated
  std::array<Earlier, 3> earlier_{};       // latest first
};

}  // namespace canopy::link
