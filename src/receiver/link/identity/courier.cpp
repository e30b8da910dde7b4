#include "link/identity/courier.h"

namespace canopy::link {
namespace {

enum NoteType : std::uint8_t { kReport, kRequest, kPiece };

constexpr std::size_t kPieceBytes = 640;  // of entries
// Of the link's capacity: what reports take, what is set aside, and the most that all notes take.
constexpr double kReportsShare = 0.005;
constexpr double kReservedShare = 0.01;
constexpr double kMostShare = 0.15;
constexpr int kReportBytes = 76;
// A thin link may pass its share by this, or it could never take a piece.
constexpr int kExchangeBytes = 1200;
// Many guests ask each host.
constexpr double kGuestsPatience = 4;
constexpr int kToldOfNews = 4;
// A request or its answer is taken for lost after the first time, and the neighbour given up after the
// second.
constexpr LocalNs kRetryNs = 700 * kNsPerMs;
constexpr LocalNs kStalledNs = 3 * kNsPerSecond;
// An old piece that an outsider repeats can make a sound neighbour seem a liar.
constexpr LocalNs kForgivingNs = 600 * kNsPerSecond;
constexpr std::size_t kMostRemembered = 64;

template <typename T>
void remember(std::set<T>& set, const T& value) {
  if (set.size() >= kMostRemembered) set.clear();
  set.insert(value);
}

}  // namespace

void Courier::set_keyring(const Keyring& keyring) {
  std::vector<PublicKey> issuers;
  std::ranges::transform(keyring, std::back_inserter(issuers), &Credentials::issuer);
  if (std::exchange(issuers_, issuers) != issuers) seen_.clear();
  const HeldLedger held =
      !keyring.empty() && keyring.back().riders ? keyring.back().riders->held : HeldLedger{};
  const HeldLedger before = std::exchange(own_, held);
  if (!held.ledger) return;
  seen_.erase(held.ledger->seal().mark());
  if (!before.ledger || before.ledger->seal().mark() == held.ledger->seal().mark()) return;
  draft_ = {};
  news_turns_ = kToldOfNews;
  news_offset_ = held.ledger->starts_with(before.ledger->seal().mark()) ? before.ledger->entries().size() : 0;
}

int Courier::load() const {
  return own_.ledger ? static_cast<int>(kReservedShare * end_.budget.capacity()) : 0;
}

ByteView Courier::own_entries() const { return own_.ledger ? own_.ledger->entries() : ByteView(); }
bool Courier::is_drafting(LocalNs now) const { return now - draft_.grown_at < kStalledNs; }

// One that has gone another way may have revocations to teach, even if it is shorter.
bool Courier::wants(const LedgerMark& mark) const {
  return !seen_.contains(mark) && !(own_.ledger && own_.ledger->starts_with(mark));
}

// A parcel has no date, and anyone can repeat it. So only a neighbour that is here is heard, and beyond their
// share the notes are noise like any forgery.
void Courier::hear_bulk(ByteView datagram, const LinkTime& now) {
  const Section section = bulk_sections(datagram).at(0);
  if (section.type != SectionType::kLedgerNote) return;
  const std::optional<Parcel> note =
      end_.sealer.open_parcel(section.content, stamp(now), 0, ParcelKind::kLedger);
  if (!note) return;
  const Contact* sender = end_.roster.find(note->from);
  if (!desk_.has_heard(note->from) &&
      (sender == nullptr || (!sender->listed && sender->heard_at == kLongAgo)))
    return;
  ByteReader in(note->body);
  const auto type = in.get<std::uint8_t>();
  const double most_bytes = kMostShare * end_.budget.capacity() * kWindowSeconds + kExchangeBytes;
  const bool is_noise = used_.since(now.local - kWindowSeconds * kNsPerSecond) > most_bytes;
  if (!is_noise) {
    const auto bytes = static_cast<int>(datagram.size() + end_.offer.header_bytes);
    used_.add(now.local, bytes);
    end_.budget.charge(now.local, bytes);
  }
  // No flood may keep a revocation out.
  if (type == kPiece && !end_.sealer.has_other_role(note->from)) hear_piece(note->from, in, now);
  if (type < kPiece && !is_noise) hear_mark(note->from, type == kRequest, in, now);
}

void Courier::hear_mark(DeviceId from, bool is_request, ByteReader& in, const LinkTime& now) {
  const LedgerMark mark = get_mark(in);
  const bool has_key = in.get<std::uint8_t>() != 0;
  if (!in.ok()) return;
  if (own_.ledger && own_.ledger->starts_with(mark)) {
    if (mark.length < own_entries().size() || (own_.key && !has_key)) send_piece(from, mark.length, now);
  } else if (is_request) {
    if (own_.ledger) send_piece(from, 0, now);
  } else if (wants(mark) && !is_drafting(now.local) && !liars_.contains(from) &&
             now.local - asked_at_ >= kRetryNs) {
    request(from, own_entries(), now);
  }
}

void Courier::hear_piece(DeviceId from, ByteReader& in, const LinkTime& now) {
  std::optional<Seal> seal = get_seal(in);
  const Secret key = get_fixed<sizeof(Secret)>(in);
  const std::size_t offset = in.get<std::uint32_t>();
  const ByteView bytes = in.get_bytes(in.remaining());
  if (!seal || !in.ok() || offset + bytes.size() > seal->length || liars_.contains(from)) return;
  if (own_.ledger && seal->digest == own_.ledger->seal().digest) {
    if (!own_.key && heard_.empty() && own_.ledger->is_key(key)) heard_.push_back({own_.ledger, key});
    return;
  }
  const bool is_last = offset + bytes.size() == seal->length;
  if (!wants(seal->mark()) || (!is_last && bytes.size() < kPieceBytes) ||
      std::ranges::none_of(issuers_, [&](const PublicKey& issuer) { return seal->names(issuer); }))
    return;
  const bool is_next = from == draft_.from && offset == draft_.entries.size();
  if (!is_next && is_drafting(now.local) && (!is_last || offset > own_entries().size())) return;
  if (!is_next && offset > own_entries().size()) {
    if (now.local - asked_at_ >= kRetryNs) request(from, own_entries(), now);
    return;
  }
  end_.sealer.count_verifications(seal->signers.size());
  if (!seal->is_genuine()) return remember(liars_, from);
  Draft draft = is_next ? std::exchange(draft_, {}) : Draft{from, {}, is_last && offset > 0};
  if (!is_next) ByteWriter(draft.entries).put_bytes(own_entries().first(offset));
  ByteWriter(draft.entries).put_bytes(bytes);
  if (is_last) return finish(std::move(draft), std::move(*seal), key, now);
  draft.grown_at = now.local;
  draft_ = std::move(draft);
  request(from, draft_.entries, now);
}

void Courier::finish(Draft draft, Seal seal, const Secret& key, const LinkTime& now) {
  if (mark_of(draft.entries) != seal.mark()) {
    if (!draft.may_be_unasked) return remember(liars_, draft.from);
    if (!is_drafting(now.local)) request(draft.from, {}, now);
    return;
  }
  remember(seen_, seal.mark());
  try {
    const auto ledger = std::make_shared<const Ledger>(std::move(seal), std::move(draft.entries));
    heard_.push_back({ledger, ledger->is_key(key) ? std::optional(key) : std::nullopt});
  } catch (const InputError&) {
    remember(liars_, draft.from);
  }
}

void Courier::request(DeviceId from, ByteView entries, const LinkTime& now) {
  Bytes note{kRequest};
  ByteWriter out(note);
  put_mark(out, mark_of(entries));
  out.put(std::uint8_t{1});
  asked_at_ = now.local;
  if (end_.budget.room(now.local, window_start(now)) >= kExchangeBytes) send(from, note, now);
}

bool Courier::send_piece(DeviceId to, std::size_t offset, const LinkTime& now) {
  // No device may depend on a guest.
  if (end_.is_guest) return false;
  const ByteView rest = own_entries().subspan(offset);
  Bytes note{kPiece};
  ByteWriter out(note);
  out.put_bytes(own_.ledger->seal().bytes);
  out.put_bytes(own_.key.value_or(Secret{}));
  out.put(static_cast<std::uint32_t>(offset));
  out.put_bytes(rest.first(std::min(rest.size(), kPieceBytes)));
  return send(to, note, now);
}

bool Courier::send_report(DeviceId to, const LinkTime& now) {
  Bytes note{kReport};
  ByteWriter out(note);
  put_mark(out, own_.ledger->seal().mark());
  out.put(static_cast<std::uint8_t>(own_.key.has_value()));
  return send(to, note, now);
}

bool Courier::send(DeviceId to, ByteView note, const LinkTime& now) {
  const Bytes sealed = end_.sealer.seal_parcel(to, note, stamp(now), ParcelKind::kLedger);
  if (sealed.empty()) return false;
  const Bytes datagram = bulk_datagram(SectionType::kLedgerNote, sealed);
  if (!bulk_.send(to, datagram, now)) return false;
  used_.add(now.local, static_cast<int>(datagram.size() + end_.offer.header_bytes));
  return true;
}

// A neighbour whose messages are under another key is not heard, and is the one that matters most. So any
// will do whose key is known, unless it may be switched off.
std::vector<DeviceId> Courier::partners(std::span<const DeviceId> hosts, LocalNs now) const {
  if (end_.is_guest && !hosts.empty()) return {hosts.begin(), hosts.end()};
  std::vector<DeviceId> ids;
  for (const Contact* contact : end_.roster.listed()) {
    const LocalNs last = std::max(contact->heard_at, contact->unreadable_at);
    if (now - last < kUnheardNs) ids.push_back(contact->id);
  }
  return ids;
}

void Courier::tell(std::span<const DeviceId> hosts, const LinkTime& now) {
  if (now.local - forgiven_at_ >= kForgivingNs) {
    forgiven_at_ = now.local;
    liars_.clear();
  }
  if (is_drafting(now.local) && now.local - asked_at_ >= kRetryNs) request(draft_.from, draft_.entries, now);
  const double period_s =
      std::max(2 * kReportBytes / std::max(kReportsShare * end_.budget.capacity(), 1.0), 1.0) *
      (end_.is_guest ? kGuestsPatience : 1);
  if (end_.is_guest) news_turns_ = 0;
  if (!own_.ledger || (news_turns_ == 0 && now.local - told_at_ < to_ns(period_s))) return;
  const std::vector<DeviceId> ids = partners(hosts, now.local);
  if (ids.empty()) return;
  const bool fits = own_entries().size() - std::min(news_offset_, own_entries().size()) <= kPieceBytes;
  std::vector<DeviceId> chosen;
  std::ranges::sample(ids, std::back_inserter(chosen), std::max(news_turns_, 1), random_);
  for (const DeviceId to : chosen)
    news_turns_ > 0 && fits ? send_piece(to, news_offset_, now) : send_report(to, now);
  news_turns_ = 0;
  told_at_ = now.local;
}

}  // namespace canopy::link
