#include "link/identity/herald.h"

namespace canopy::link {
namespace {

// Of the link's capacity: for the notices that it sends in turn, and for those that it owes.
constexpr double kTurnShare = 0.005;
// The same for what a newcomer is sent at once, over the budget's window.
constexpr double kBurstShare = 0.02;
constexpr double kShortestPeriodS = 2;
// A process that has just started may have an old disk. Each device tells its nearest on the ring at once, so
// that about as many tell each.
constexpr int kMostTellers = 5;
// A newcomer is told under this many of the newest operator's keys. Older ones come in turn.
constexpr std::size_t kMostIssuersAtOnce = 2;
// So that it can ask about a new neighbour at once, a device holds back the questions that this many notices
// allow.
constexpr std::size_t kQuestionsInHand = 3;
constexpr LocalNs kQuestionPeriodNs = 700 * kNsPerMs;
constexpr std::size_t kMostRemembered = 4096;
// Of notices that the host has not taken, and of those that are owed. What is dropped comes again in turn.
constexpr std::size_t kMostWaiting = 32;

}  // namespace

void Herald::set_keyring(const Keyring& keyring) {
  const std::uint32_t revision = keyring.empty() ? 0 : keyring.back().revision;
  is_list_behind_ = is_list_behind_ && revision == revision_;
  if (std::exchange(revision_, revision) != revision) questions_.clear();
  signers_.clear();
  if (!keyring.empty() && keyring.back().roles) {
    for (const auto& [id, role] : *keyring.back().roles) {
      if (role == Role::kBulletin || role == Role::kAllClear) signers_.push_back(id);
    }
  }
  const std::shared_ptr<const Notices> notices = keyring.empty() ? nullptr : keyring.back().notices;
  if (notices == notices_) return;
  notices_ = notices;
  notice_bytes_ = notices ? notices->most_bytes() : 0;
  senders_.clear();
  owed_.clear();
  began_.reset();
}

// The most that one window holds: a burst, the turns and the group's. About as much arrives as leaves.
int Herald::load() const {
  if (notice_bytes_ == 0) return 0;
  const int turns = static_cast<int>(std::ceil(kWindowSeconds / period_s()));
  const int to_guests = guests_.guests().empty() ? 0 : turns;
  return 2 * (tellers() + 2 * turns + to_guests) * notice_bytes() / kWindowSeconds;
}

// Nothing vouches for a header, a question or a teller's id: a device with an old list may have no keys in
// common with this one. A forgery only changes which notice goes where first.
void Herald::hear_bulk(ByteView datagram, const LinkTime& now) {
  if (const std::optional<Telling> telling = read_telling(datagram)) {
    hear_notice(*telling, datagram.size(), now);
  } else if (const std::optional<Question> question = read_question(datagram)) {
    if (notices_) charge_arrival(datagram.size(), now);
    hear_question(end_.sealer.veil_ends(*question));
  }
}

// Anyone can repeat these datagrams. Beyond what sound neighbours send, they are noise like any forgery, and
// must not take the room of this device's own grids. False for such a one.
bool Herald::charge_arrival(std::size_t datagram_bytes, const LinkTime& now) {
  if (arrivals_.since(now.local - kWindowSeconds * kNsPerSecond) > load() * kWindowSeconds) return false;
  const auto bytes = static_cast<int>(datagram_bytes + end_.offer.header_bytes);
  arrivals_.add(now.local, bytes);
  end_.budget.charge(now.local, bytes);
  return true;
}

// One question comes back for each notice that is sent, so the teller's budget holds however many lists are
// old.
void Herald::hear_notice(Telling telling, std::size_t datagram_bytes, const LinkTime& now) {
  std::optional<Notice> notice = end_.sealer.open_notice(telling.notice);
  if (!notice) return;
  is_list_behind_ = is_list_behind_ || (notice->revision > revision_ && !notice->revoked.empty());
  telling.teller = veil_id(telling.teller, notice->issuer, telling.salt);
  notice_bytes_ = std::max(notice_bytes_, telling.notice.size());
  const bool is_its_turn = charge_arrival(datagram_bytes, now) &&
                           (!telling.to_group || random_() % (end_.roster.listed().size() + 1) == 0);
  if (telling.teller != 0 && is_its_turn && notice->revision > revision_ && !notice->revoked.empty()) {
    if (std::exchange(asked_revision_, std::max(asked_revision_, notice->revision)) < notice->revision)
      asked_.clear();
    questions_.emplace_back(Question{end_.self, telling.teller, tag_of(notice->issuer)}, notice->revision);
    if (questions_.size() > kQuestionsInHand) ask(now);
  }
  // A roll that has not started may yet be postponed.
  if (notice->until_second > stamp(now)) notice->until_second = kNever;
  if (heard_.size() < kMostWaiting && std::ranges::count(heard_, *notice) == 0)
    heard_.push_back(std::move(*notice));
}

// Those that are known to be revoked are no members, and are not asked about. The rest are, in turn, since a
// question or its answer may be lost.
void Herald::ask(const LinkTime& now) {
  const auto [question, revision] = questions_.front();
  questions_.pop_front();
  std::vector<DeviceId> ids;
  const auto add = [&](DeviceId id) {
    if (ids.size() < kMostIdsInAQuestion && std::ranges::count(ids, id) == 0 &&
        end_.sealer.is_member_of_any(id))
      ids.push_back(id);
  };
  for (std::size_t k = 0; k < std::min(signers_.size(), kMostIdsInAQuestion / 4); ++k)
    add(signers_[next_signer_++ % signers_.size()]);
  for (const DeviceId id : unasked()) add(id);
  std::vector<DeviceId> others(guests_.guests().begin(), guests_.guests().end());
  for (const Contact* contact : end_.roster.listed()) others.push_back(contact->id);
  for (std::size_t k = 0; k < others.size() && ids.size() < kMostIdsInAQuestion; ++k)
    add(others[next_asked_++ % others.size()]);
  const std::optional<DeviceId> to = way_to(question.teller);
  const Bytes datagram = to && !ids.empty() ? end_.sealer.seal_question(question, ids, stamp(now)) : Bytes();
  if (!to || datagram.empty() || !bulk_.send(*to, datagram, now)) return;
  if (revision < asked_revision_) return;  // that teller may not know
  if (asked_.size() >= kMostRemembered) asked_.clear();
  asked_.insert(ids.begin(), ids.end());
}

// The signers first, since every device depends on them, and then its peers and its guests.
std::vector<DeviceId> Herald::unasked() {
  std::vector<DeviceId> ids;
  const auto add = [&](DeviceId id) {
    if (!asked_.contains(id) && end_.sealer.is_member_of_any(id)) ids.push_back(id);
  };
  std::ranges::for_each(signers_, add);
  const std::span<Contact* const> joined = end_.roster.subscriptions();
  for (const std::span<Contact* const> contacts : {joined, end_.roster.chosen(), end_.roster.listed()}) {
    for (const Contact* contact : contacts) add(contact->id);
  }
  std::ranges::for_each(guests_.guests(), add);
  return ids;
}

void Herald::hear_question(const Question& question) {
  const std::optional<DeviceId> to = way_to(question.from);
  if (!notices_ || !to || question.teller != end_.self) return;
  // The asker's peers come first, and must end up at the front.
  std::vector<DeviceId> ids = end_.sealer.open_question(question);
  std::ranges::reverse(ids);
  for (const DeviceId id : ids) {
    const std::optional<std::size_t> notice = notices_->revoking(id, question.issuer);
    if (!notice || std::ranges::count(owed_, Owed{*to, *notice, true}) > 0) continue;
    if (owed_.size() >= kMostWaiting) owed_.pop_back();
    owed_.push_front({*to, *notice, true});
  }
}

bool Herald::is_heard(DeviceId id, const LinkTime& now) const {
  const auto sender = senders_.find(id);
  return sender != senders_.end() && now.local - sender->second.heard_at < kWindowSeconds * kNsPerSecond;
}

// Most of a list may be switched off, so only those that are heard take places on the ring. Who is heard is
// known after a period. Until then, every device would take the first speakers for its nearest.
void Herald::note_sender(ByteView datagram, const LinkTime& now) {
  const std::optional<Sealed> sealed = notices_ ? end_.sealer.unveil(datagram) : std::nullopt;
  if (!sealed) return;
  const Header& header = sealed->header;
  const Contact* contact = end_.roster.find(header.from);
  if (contact == nullptr || !contact->listed || !end_.sealer.is_member_of_any(header.from)) return;
  if (senders_.size() >= kMostRemembered) senders_.clear();
  Sender& sender = senders_[header.from];
  sender.is_new = std::exchange(sender.session, header.session) != header.session || sender.is_new;
  sender.heard_at = now.local;
  const bool knows_crowd = began_ && now.local - *began_ >= to_ns(period_s());
  if (!sender.is_new || (!knows_crowd && contact->ring_rank >= tellers())) return;
  sender.is_new = false;
  const auto is_nearer = [&](const Contact* other) {
    return other->ring_rank < contact->ring_rank && is_heard(other->id, now);
  };
  if (std::ranges::count_if(end_.roster.listed(), is_nearer) >= tellers()) return;
  for (std::size_t issuer = 0; issuer < std::min(notices_->by_issuer().size(), kMostIssuersAtOnce);
       ++issuer) {
    if (owed_.size() < kMostWaiting) owed_.push_back({header.from, draw(issuer)});
  }
}

std::optional<DeviceId> Herald::way_to(DeviceId id) {
  if (const Contact* contact = end_.roster.find(id); contact != nullptr && contact->listed) return id;
  if (guests_.has(id)) return id;
  return end_.discovers() ? std::optional(hal::kDiscoveryGroup) : std::nullopt;
}

std::size_t Herald::draw(std::size_t issuer) {
  const std::vector<std::size_t>& notices = notices_->by_issuer()[issuer % notices_->by_issuer().size()];
  return notices[random_() % notices.size()];
}

int Herald::notice_bytes() const { return static_cast<int>(notice_bytes_ + end_.offer.header_bytes); }

double Herald::period_s() const {
  return std::max(notice_bytes() / std::max(kTurnShare * end_.budget.capacity(), 1.0), kShortestPeriodS);
}

int Herald::tellers() const {
  const double burst_bytes = kBurstShare * end_.budget.capacity() * kWindowSeconds;
  return std::clamp(static_cast<int>(burst_bytes / notice_bytes()), 1, kMostTellers);
}

// A notice of an operator's key that is no longer in use draws no question, so it names no teller. The salt
// is not from random_, whose sequence an outsider could learn and follow.
bool Herald::send(const Owed& owed, const LinkTime& now) {
  const std::optional<PublicKey> issuer = notices_->issuer_in_use(owed.notice);
  const auto salt = ByteReader(random_secret()).get<std::uint32_t>();
  const DeviceId teller = issuer ? veil_id(owed.is_answer ? 0 : end_.self, *issuer, salt) : 0;
  const Telling telling{teller, owed.to == hal::kDiscoveryGroup, notices_->all()[owed.notice], salt};
  return bulk_.send(owed.to, write_telling(telling), now);
}

// Every other turn goes to a neighbour that is heard. The rest reach one that this device does not listen to.
void Herald::tell_in_turn(const LinkTime& now) {
  const std::span<Contact* const> listed = end_.roster.listed();
  if (listed.empty() || (turn_began_ && now.local - *turn_began_ < to_ns(period_s()))) return;
  if (!turn_began_) {
    turn_ = random_();
    heard_turn_ = random_();
  } else {
    std::vector<Contact*> heard;
    if (turn_ % 2 == 0)
      std::ranges::copy_if(listed, std::back_inserter(heard),
                           [&](const Contact* c) { return is_heard(c->id, now); });
    const Contact* to = heard.empty() ? listed[turn_ / 2 % listed.size()] : heard[heard_turn_ % heard.size()];
    if (!send({to->id, draw(random_())}, now)) return;
    ++turn_;
    heard_turn_ += heard.empty() ? 0 : 1;
  }
  turn_began_ = now.local;
}

// Where beacons make the list, it lacks a device whose keys have ended. One multicast reaches that too, and
// everyone else, so the whole crowd sends as seldom as one device would.
void Herald::tell_group(const LinkTime& now) {
  const double wait_s = period_s() * static_cast<double>(end_.roster.listed().size() + 1) * group_wait_share_;
  if (group_turn_began_ &&
      (now.local - *group_turn_began_ < to_ns(wait_s) || !send({hal::kDiscoveryGroup, draw(random_())}, now)))
    return;
  group_turn_began_ = now.local;
  // Senders that start together must spread out from the first turn on.
  group_wait_share_ = -std::log(std::ldexp(static_cast<double>(random_()) + 1, -32));
}

void Herald::tell_guest(const LinkTime& now) {
  if (guests_.guests().empty() || now.local - guest_turn_began_ < to_ns(period_s())) return;
  guest_turn_began_ = now.local;
  const auto others =
      std::ranges::count_if(end_.roster.listed(), [&](const Contact* c) { return is_heard(c->id, now); });
  if (const std::optional<DeviceId> guest = guests_.next(others + 1)) send({*guest, draw(random_())}, now);
}

void Herald::tell(const LinkTime& now) {
  if (!questions_.empty() && now.local - looked_at_ >= kQuestionPeriodNs) {
    looked_at_ = now.local;
    if (!unasked().empty()) ask(now);
  }
  if (!notices_ || end_.is_guest) return;
  // In a crowd that starts at once, each would take it for the few whose beacons came first.
  if (end_.discovers() && end_.age_s(now) < period_s()) {
    senders_.clear();
    owed_.clear();
    return;
  }
  if (!began_) {
    began_ = now.local;
    owed_turns_.set(tellers() + 1);
  }
  owed_turns_.refill(now.local, 1 / period_s(), tellers() + 1);
  if (!owed_.empty() && owed_turns_.available() > 0 && send(owed_.front(), now)) {
    owed_turns_.take();
    owed_.pop_front();
  }
  tell_in_turn(now);
  tell_guest(now);
  if (end_.discovers()) tell_group(now);
}

}  // namespace canopy::link
