#include "link/admission.h"

#include <string_view>

#include "base/safeguard.h"
#include "hal/hardware.h"

namespace canopy::link {
namespace {

constexpr double kSenderDatagramsPerSecond = 6;
// A stamp is trusted only if the two clocks differ by less than this, however wide their stated limits are.
constexpr double kMostDoubtS = 1;
// A datagram that seems to have travelled longer than this may come from a clock that is behind.
constexpr double kLongestTransitS = 1;
// Two devices that know the time agree within this, but for a step of an oscillator that is too small a share
// of the assistance's limit to show.
constexpr double kKnownTimeS = 0.025;
constexpr double kHiddenStepShare = 0.15;
// An unlisted device that has been silent for this long may have left and come back.
constexpr LocalNs kComebackNs = 60 * kNsPerSecond;
// A neighbour that has left the list sends for some seconds more. One that goes on has been left out by
// mistake.
constexpr LocalNs kLeftOutNs = 10 * kNsPerSecond;
// One peer's warnings count this seldom, so that a forger cannot keep a small group in doubt.
constexpr LocalNs kWarningPeriodNs = 20 * kNsPerSecond;
// A sender whose multicasts have cited nothing new for this long may not hear this device's neighbours, and
// is challenged by unicast.
constexpr LocalNs kCitationPatienceNs = 2500 * kNsPerMs;
// A sender that is there echoes a challenge within this time, even on a witness's lossiest link.
constexpr LocalNs kLongestProofNs = 60 * kNsPerSecond;
// Of the neighbours that rank this far beyond the places, one beacon in so long a time is checked. A forged
// one can keep a neighbour that has left on the list for no longer, which only adds to the count of the
// wrong.
constexpr std::size_t kPlacesInWaiting = 16;
constexpr LocalNs kUncheckedNs = 12 * kNsPerSecond;
// Between two samples. Replays can fill only half.
constexpr std::size_t kMostVoices = 2048;
// What arrives unasked counts extra, for its like that was lost on the way.
constexpr double kUnaskedWeight = 1.5;

// Tells a message from its copy that came the other way, while a link changes between unicast and multicast.
std::size_t hash_of(const Message& message, std::uint32_t second) {
  const ByteView content = message.report.empty() && message.grid ? message.grid->payload : message.report;
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(content.data()), content.size()}) +
         second;
}

// A unicast is admitted by its second alone.
double age_s(const Header& header, const LinkTime& now) {
  return now.gps - gnss::GpsTime{header.second, header.cast == Cast::kMulticast ? header.fraction : 0};
}

bool is_dated(const Header& header, const LinkTime& now) {
  return header.is_signal_time && now.is_from_signal;
}

double exact_age_s(const Header& header, const LinkTime& now) {
  return now.gps - gnss::GpsTime{header.second, header.fraction};
}

// If both devices' times are right. Any datagram may have waited since the last poll.
double least_transit_s(const Header& header, double waited_s, const LinkTime& now) {
  const double clocks_s =
      kKnownTimeS + kHiddenStepShare * doubt_s(now) + (is_dated(header, now) ? 0 : 2 * kRightStampS);
  return exact_age_s(header, now) - kFractionStepS - waited_s - clocks_s -
         (header.may_lag ? hal::kMostSampleDelayS : 0);
}

double trusted_doubt_s(const LinkTime& now) { return std::min(doubt_s(now), kMostDoubtS); }

bool is_recent(const Header& header, const LinkTime& now) {
  const double age = age_s(header, now);
  return !now.may_lack_sleep && age > -trusted_doubt_s(now) && age < kOldestAgeS;
}

}  // namespace

// A signature is dear to check. A host also hands over its own multicasts, and those of other programs'
// groups.
bool Admission::is_of_interest(const Sealed& sealed, LocalNs now) {
  const Header& header = sealed.header;
  if (header.cast == Cast::kUnicast) return true;
  if (header.from == end_.self) return false;
  const bool is_news = end_.discovers() && sealed.is_beacon() && end_.roll.note_beacon(header.from, now);
  Contact* contact = end_.roster.find(header.from);
  if (contact == nullptr) return is_news;
  if (CANOPY_SAFEGUARD(refuse_repeats, !sealed.is_beacon() && Copies::is_copy(contact->group, header))) {
    ++end_.counters.repeated;
    return false;
  }
  if (contact->group.joined)
    return !sealed.is_beacon() || !end_.discovers() || !contact->group.is_heard(now) || is_news;
  // A neighbour that is far from getting a place matters only as one more of the crowd.
  const bool is_far_back = std::cmp_greater(contact->rank, multicast_.places() + kPlacesInWaiting);
  if (is_news && contact->listed && is_far_back && now - contact->heard_at < kUncheckedNs) {
    end_.roll.keep_listed(header.from);
    return false;
  }
  return is_news;
}

// The sender of an authentic datagram, or null if the datagram is refused.
Contact* Admission::admit(const Header& header, double waited_s, const LinkTime& now) {
  const auto refuse = [](std::uint64_t& count) {
    ++count;
    return nullptr;
  };
  LinkCounters& counters = end_.counters;
  if (end_.sealer.is_retired(header.second, stamp(now))) return refuse(counters.stale);
  Contact* contact = end_.roster.find_or_add(header.from);
  if (contact == nullptr) return refuse(counters.over_limit);

  // An earlier process of this device may have taken a multicast that is stamped before this one started.
  const double before_start_s = age_s(header, now) + trusted_doubt_s(now) - end_.age_s(now);
  if (header.cast == Cast::kMulticast && before_start_s > 0 && !contact->guard.follows_echo(header)) {
    if (before_start_s > kLongestTransitS) greeter_.hear_undated(*contact, header, now.local);
    note_undated(*contact, header, waited_s, now);
    return refuse(counters.stale);
  }
  contact->guard.count_sleep(now.slept_ns);
  const ReplayGuard::Verdict verdict = contact->guard.admit(header, is_recent(header, now), now.local);
  if (CANOPY_SAFEGUARD(refuse_repeats, verdict == ReplayGuard::Verdict::kRepeated))
    return refuse(counters.repeated);
  if (verdict == ReplayGuard::Verdict::kUndated) {
    greeter_.hear_undated(*contact, header, now.local);
    note_undated(*contact, header, waited_s, now);
    return refuse(counters.stale);
  }
  if (verdict == ReplayGuard::Verdict::kNewSession) {
    contact->terms_counter = 0;
    contact->unanswered = 0;
    contact->terms = {};
    contact->told = {};
    contact->deaf_since.reset();
  }
  note_heard(*contact, header, now.local);
  contact->allowance.refill(now.local, kSenderDatagramsPerSecond, kSenderBurst);
  if (!contact->allowance.take()) return refuse(counters.over_limit);
  note_voice(header, waited_s, now, true);
  return contact;
}

void Admission::note_voice(const Header& header, double waited_s, const LinkTime& now, bool is_fresh) {
  if (voices_.size() >= (is_fresh ? kMostVoices : kMostVoices / 2)) return;
  voices_.push_back({header.from, header.session, header.counter, end_.age_s(now), exact_age_s(header, now),
                     least_transit_s(header, waited_s, now), is_dated(header, now),
                     header.were_stamps_right && end_.stamps.were_right(), is_fresh});
}

// The datagram is a replay, or its sender is there and one of the two clocks is wrong. Until a challenge
// shows which, the sender may be the first of a crowd.
void Admission::note_undated(Contact& contact, const Header& header, double waited_s, const LinkTime& now) {
  note_voice(header, waited_s, now, false);
  if (now.local - std::exchange(contact.undated_at, now.local) > kComebackNs)
    contact.undated_since = now.local;
  if (end_.discovers() && !contact.listed && !is_dated(header, now) &&
      now.local - contact.undated_since < kLongestProofNs)
    end_.roll.hear_news(now.local);
}

void Admission::note_heard(Contact& contact, const Header& header, LocalNs now) {
  const Terms& terms = header.terms;
  if (end_.discovers()) end_.roll.hear(contact.id, Multicast::beacon_in(header), now);
  // A list may name a neighbour at several addresses.
  if (end_.discovers() || (contact.listed && header.cast == Cast::kUnicast))
    end_.network.note_sender(contact.id);
  if (now - contact.heard_at > kComebackNs) contact.unlisted_since.reset();
  contact.heard_at = now;
  contact.has_signal = terms.has_signal;
  contact.has_had_signal = contact.has_had_signal || terms.has_signal;
  const bool is_peers = terms.hearing || header.cast == Cast::kMulticast;
  if (terms.warns && is_peers && now - contact.warned_at > kWarningPeriodNs)
    warned_at_ = contact.warned_at = now;
  if (contact.listed) return;
  // A list that goes on lacking a device is not late: it leaves that one out.
  contact.unlisted_since = contact.unlisted_since.value_or(now);
  if (now - *contact.unlisted_since > kLeftOutNs && terms.wanted && !end_.discovers()) {
    ++end_.counters.unlisted;
    end_.counters.last_unlisted = contact.id;
  }
  if (now - *contact.unlisted_since > kOldestListNs) return;
  if (strangers_[0].first != contact.id) strangers_[1] = strangers_[0];
  strangers_[0] = {contact.id, now};
  // One that says it is in a crowd stands for several.
  if (terms.warns) strangers_[1] = strangers_[0];
}

// Whether the message may be handed on. One that this device did not ask for would let a member choose to be
// heard.
bool Admission::is_usable(Contact& contact, const Opened& opened, LocalNs now) {
  const auto refuse = [](std::uint64_t& count) {
    ++count;
    return false;
  };
  if (opened.header.cast == Cast::kUnicast && contact.held_grant(now) == 0 &&
      !guest_.expects_messages(contact.id))
    return refuse(end_.counters.over_limit);
  // A message may come both ways, and its group may be joined or left in between.
  if (!contact.group.first_joined_at || !opened.message) return true;
  const std::size_t hash = hash_of(*opened.message, opened.header.second);
  return std::exchange(contact.message_hash, hash) != hash || refuse(end_.counters.repeated);
}

std::optional<Received> Admission::accept(ByteView datagram, double waited_s, const LinkTime& now) {
  const std::optional<Sealed> sealed = end_.unveil(datagram);
  if (!sealed) return std::nullopt;
  const std::uint64_t sent_before = end_.counters.sent;
  std::optional<Received> received = take(*sealed, datagram.size(), waited_s, now);
  if (!received && end_.answers_anyone() && end_.counters.sent == sent_before &&
      !is_recent(sealed->header, now))
    greeter_.answer_alike(*sealed, now);
  return received;
}

std::optional<Received> Admission::take(const Sealed& sealed, std::size_t datagram_bytes, double waited_s,
                                        const LinkTime& now) {
  // Both ends of a pass read the clock again, since the datagram may have arrived after `now`.
  const Role role = end_.sealer.role_of(sealed.header.from);
  if (role == Role::kGuest && !end_.is_guest)
    desk_.hear(sealed, datagram_bytes, now.after(end_.spent_since(now)));
  if (role != Role::kReceiver || !is_of_interest(sealed, now.local)) return std::nullopt;
  std::optional<Opened> opened = end_.sealer.open(sealed);
  if (!opened) {
    const bool outsider = !end_.sealer.is_member(sealed.header.from, stamp(now));
    ++(outsider ? end_.counters.uncertified : end_.counters.unauthentic);
    if (!outsider && sealed.header.cast == Cast::kMulticast)
      multicast_.note_unreadable(sealed.header.from, now.local);
    return std::nullopt;
  }
  if (end_.is_guest) guest_.hear(*opened, now.local + end_.spent_since(now));
  Header& header = opened->header;
  const auto bytes = static_cast<int>(datagram_bytes + end_.offer.header_bytes - header.handshake_bytes());
  // A sender that understates its messages is given the room that they take.
  if (opened->message) header.terms.demand = std::max(header.terms.demand, bytes - kGrowthBytes);
  Contact* contact = admit(header, waited_s, now);
  if (contact == nullptr) return std::nullopt;
  end_.network.note_clock(header, now.local);
  contact->is_early = end_.sealer.is_early(sealed, stamp(now));

  bool is_new = contact->guard.follows_echo(header);
  if (header.cast == Cast::kMulticast) {
    is_new = multicast_.prove_new(*contact, header, is_recent(header, now), now);
    if (is_new) {
      contact->challenge_at.reset();
    } else if (opened->message && now.local - *contact->group.unproven_since > kCitationPatienceNs &&
               !end_.knows_few(now.local)) {
      greeter_.challenge(*contact, header, now.local);
    }
    if (contact->group.joined && opened->message) multicast_.note_message(*contact, header, now.local);
    if (contact->group.joined && header.terms.demand > 0) multicast_.take_terms(*contact, header, now.local);
  } else if (end_.is_guest) {
    is_new = is_recent(header, now) && is_dated(header, now);
  } else {
    const int granted = contact->held_grant(now.local);
    if (granted == 0 || bytes > granted + kGrowthBytes)
      end_.budget.charge(now.local, static_cast<int>(kUnaskedWeight * (bytes - granted)));
    // Datagrams wait while the process is paused. Otherwise an old stamp only shows that a clock is wrong.
    const double overdue_s =
        std::max(std::min(age_s(header, now) - doubt_s(now), waited_s) - kUsualAgeS, 0.0);
    greeter_.hear(*contact, header, now.local);
    unicast_.take_terms(*contact, header, overdue_s, now.local);
    if (opened->message && opened->message->rangings)
      contact->ranging_limit.hear(*opened->message->rangings, now.local);
  }
  if (opened->message && !is_new) ++end_.counters.stale;
  if (!opened->message || !is_new || !is_usable(*contact, *opened, now.local)) return std::nullopt;
  contact->message_at = now.local;
  ++end_.counters.accepted;
  return Received{header.from, std::move(*opened->message), least_transit_s(header, waited_s, now),
                  header.is_signal_time,
                  is_dated(header, now) ? std::optional(exact_age_s(header, now)) : std::nullopt};
}

std::size_t Admission::strangers(LocalNs now) const {
  return std::ranges::count_if(strangers_, [&](const auto& stranger) {
    const Contact* contact =
        now - stranger.second < kOldestListNs ? end_.roster.find(stranger.first) : nullptr;
    return contact != nullptr && !contact->listed;
  });
}

}  // namespace canopy::link
