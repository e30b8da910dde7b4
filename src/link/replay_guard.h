// Lets each of one sender's datagrams in at most once, in any order.
#pragma once

#include <algorithm>

#include "link/wire.h"

namespace canopy::link {

class ReplayGuard {
 public:
  enum class Verdict { kNew, kNewSession, kRepeated, kOldSession };

  // Remembers the datagram if it is new.
  Verdict admit(const Envelope& envelope) {
    const bool restarted = !session_ || *session_ != envelope.session;
    if (restarted) {
      // Sessions are random, so only time can order them.
      if (session_ && envelope.second <= newest_second_) return Verdict::kOldSession;
      session_ = envelope.session;
      highest_.fill(-1);
    }
    const auto counter = static_cast<std::int32_t>(envelope.counter);
    std::int32_t& lowest = *std::ranges::min_element(highest_);
    if (counter < lowest || std::ranges::find(highest_, counter) != highest_.end()) return Verdict::kRepeated;
    lowest = counter;
    newest_second_ = std::max(newest_second_, envelope.second);
    return restarted ? Verdict::kNewSession : Verdict::kNew;
  }

  std::uint64_t session() const { return session_.value_or(0); }

 private:
  std::optional<std::uint64_t> session_;
  std::uint32_t newest_second_ = 0;
  std::array<std::int32_t, 8> highest_{};  // counters; anything below them all counts as repeated
};

}  // namespace canopy::link
