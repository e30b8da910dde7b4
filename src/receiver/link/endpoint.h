// What a device's unicast and multicast have in common: its keys, its session, its budget and its neighbours.
#pragma once

#include "link/budget.h"
#include "link/group_aliases.h"
#include "link/other_versions.h"
#include "link/peer_link.h"
#include "link/roll_call.h"
#include "link/roster.h"
#include "link/stamp_record.h"

namespace canopy::link {

inline std::uint32_t stamp(const LinkTime& now) { return static_cast<std::uint32_t>(now.gps.seconds); }
// How far two devices' ideas of the time may differ.
inline double doubt_s(const LinkTime& now) {
  constexpr double kMaxTimeLimitS = 600;
  return 2 * std::clamp(now.limit_s, 0.0, kMaxTimeLimitS);
}
// Back to the start of the earliest five whole seconds that the present may lie in.
inline LocalNs window_start(const LinkTime& now) {
  const double limit_s = doubt_s(now) / 2;
  const double into_second_s = (now.gps - limit_s).fraction;
  return now.local - to_ns(std::min(kWindowSeconds - 1 + into_second_s + 2 * limit_s, kWindowSeconds + 0.01));
}
// The same for a device that has the time from the signal, whatever the limit of its assistance.
inline LocalNs signal_window_start(const LinkTime& now) {
  constexpr double kSignalTimeLimitS = 0.004;
  return window_start({now.local, now.gps, kSignalTimeLimitS});
}

// A datagram that seems late excludes its sender as a witness, so one that a slow processor has held up must
// say so. Every receiver allows for the first of these waits, and for the second if the stamp `may_lag`.
// After a longer wait, the sender disowns the stamp. Late samples use up most of the second allowance.
inline constexpr LocalNs kPromptStampNs = 20 * kNsPerMs;
inline constexpr LocalNs kLaggingStampNs = 400 * kNsPerMs;

struct Endpoint {
  Endpoint(DeviceId id, const Keyring& keyring, std::uint64_t nonce_seed, hal::Network& port)
      : self(id),
        sealer(id, keyring),
        network(port, sealer),
        session(static_cast<std::uint32_t>(nonce_seed)),
        counter(static_cast<std::uint32_t>(nonce_seed >> 32) & kCounterMask / 2),
        unused_challenge(ring_position(session) ^ counter),
        roster(id),
        roll(id) {}

  bool discovers() const { return offer.multicast && offer.needs_discovery; }
  // Answers then go to where a datagram came from, and that may be an outsider.
  bool answers_anyone() const { return discovers() && offer.groups_are_public && !is_guest; }
  bool knows_few(LocalNs now) const { return discovers() && roll.knows_few(now); }
  // The time since the process first polled its link.
  double age_s(LocalNs now) const {
    return static_cast<double>(now - started_at.value_or(now)) / kNsPerSecond;
  }
  double age_s(const LinkTime& now) const { return age_s(now.local); }
  // The time that the link's work has taken since the caller read the clock.
  LocalNs spent_since(const LinkTime& now) const {
    return clock ? std::max<LocalNs>(clock() - now.local, 0) : 0;
  }

  // What a datagram of this device's costs, IP and UDP headers included.
  int wire_bytes(Cast cast, std::size_t body_bytes) const {
    return static_cast<int>(offer.header_bytes) + datagram_bytes(cast, self, body_bytes);
  }

  int pip_bytes() const { return static_cast<int>(offer.header_bytes + sizeof(Pip)); }

  Header next_header(Cast cast, Terms terms, const LinkTime& now) {
    counter = (counter + 1) & kCounterMask;
    // A new session keeps counters rising within each.
    if (counter == 0) ++session;
    terms.has_signal = has_signal;
    terms.warns = terms.warns || now.local < warns_until;
    stamps.note(now);
    network.set_time(stamp(now), now.local);
    Header header{self, session, counter, stamp(now), terms, cast, now.gps.fraction};
    const LocalNs held_ns = spent_since(now);
    const bool is_disowned = held_ns > (now.may_lag ? kLaggingStampNs / 4 : kLaggingStampNs);
    if (is_disowned) stamps.disown();
    header.is_signal_time = now.is_from_signal && !is_disowned;
    header.were_stamps_right = stamps.were_right();
    header.may_lag = now.may_lag || held_ns > kPromptStampNs;
    return header;
  }

  // Reads a datagram's preamble. Nothing if it is unreadable, which is counted, or of a type that this
  // release has no use for.
  std::optional<Sealed> unveil(ByteView datagram) {
    if (std::optional<Sealed> sealed = sealer.unveil(datagram)) return sealed;
    if (const std::optional<OtherVersions::Peer> peer = other_versions.hear(datagram, sealer)) {
      ++counters.other_version;
      counters.last_other_version_id = peer->id;
      counters.last_other_version = peer->version;
    } else if (type_of(datagram) < DatagramType::kBulk) {
      ++counters.unauthentic;
    }
    return std::nullopt;
  }

  DeviceId self;
  std::function<LocalNs()> clock;
  bool is_guest = false;
  int ranging_sessions = 0;  // that the radio holds, or 0 if it needs none
  hal::LinkOffer offer;
  Sealer sealer;
  GroupAliases network;
  OtherVersions other_versions;
  // A nonce repeats only if two starts stamp the same second and draw the same 54 bits for these.
  std::uint32_t session;
  std::uint32_t counter;
  std::uint32_t unused_challenge;
  std::optional<LocalNs> started_at;
  TokenBucket old_answers{kSenderBurst};  // see decoys.h
  // For the terms of every datagram.
  bool has_signal = false;
  LocalNs warns_until = kLongAgo;
  StampRecord stamps;
  Roster roster;
  RollCall roll;  // used while the link discovers
  Budget budget;
  LinkCounters counters;
};

}  // namespace canopy::link
