#include "bulletin/relay.h"

#include "bulletin/all_clear.h"

namespace canopy::bulletin {
namespace {

using Account = link::ParcelPort::Account;

// Of the link's budget. Each 2% costs a crowd that fills its link one or two peers.
constexpr double kUsualShare = 0.02;
constexpr double kAllClearShare = 0.02;  // more, since a new one comes every few seconds
// While a device has no venues, and those on their way are more than a few pieces.
constexpr double kFirstVenuesShare = 0.25;
constexpr std::size_t kFewPieces = 8;
constexpr double kMostShare = 0.45;
// A lone newcomer is served from many peers' usual shares. Each further neighbour that waits for ephemerides
// adds the share of this many places, since it has no grid to send until it has them.
constexpr double kPlacesPerWaiting = 1.5;

// Between queries, on a full link. A device that has just started or has had news asks more often for a
// while, since its peers may lack what it has, or have more.
constexpr double kUrgentPeriodS = 0.25;
constexpr double kNewsPeriodS = 1;
constexpr double kQuietPeriodS = 4;
constexpr LocalNs kNewsLastsNs = 8 * kNsPerSecond;
// An answer has room for the ephemerides, the venues and an all-clear.
constexpr std::size_t kLeastPlaces = 3;
// Three pushes from each device reach 94% of a crowd, and queries bring the rest.
constexpr int kPushes = 3;

bool is_warning(const Item& item) {
  const std::optional<AllClear> statement =
      item.label.kind == Kind::kAllClear ? decode_all_clear(item.content) : std::nullopt;
  return statement && !statement->is_clear;
}

}  // namespace

Relay::Relay(Shelf& shelf, link::ParcelPort& port, std::uint64_t entropy)
    : shelf_(shelf),
      port_(port),
      random_(entropy),
      assembly_(shelf),
      server_(assembly_, port, random_()),
      fetcher_(assembly_, port, random_()) {}

void Relay::step(LocalNs now, Epoch epoch, bool lacks_ephemerides) {
  const std::vector<link::Parcel> parcels = port_.take();
  if (!shelf_.has_signers()) return port_.set_aside(0);
  news_at_ = news_at_.value_or(now);
  assembly_.set_epoch(epoch);
  port_.set_aside(share(now, lacks_ephemerides));
  for (const link::Parcel& parcel : parcels) hear(parcel, now);
  pass_on_news(now);
  const double period_s =
      now - *news_at_ < kNewsLastsNs || assembly_.is_busy() ? kNewsPeriodS : kQuietPeriodS;
  query(now, lacks_ephemerides ? kUrgentPeriodS : period_s);
  fetcher_.request(lacks_ephemerides, now);
}

double Relay::share(LocalNs now, bool lacks_ephemerides) const {
  if (lacks_ephemerides) return kMostShare;
  const std::vector<Lot> stock = assembly_.stock();
  if (stock.empty()) return fetcher_.has_work() ? kUsualShare : 0;
  const double places = kPlacesPerWaiting * std::max(server_.waiting(now) - 1, 0);
  const double usual = kUsualShare + (stock.front().label.kind == Kind::kAllClear ? kAllClearShare : 0);
  const bool awaits_venues =
      fetcher_.has_work() && !shelf_.held().venues.content && std::ranges::any_of(stock, [&](const Lot& lot) {
        const Item* const item = assembly_.find(lot.label);
        return lot.label.kind == Kind::kVenues && item != nullptr && item->head.pieces() > kFewPieces;
      });
  return std::min(
      (awaits_venues ? kFirstVenuesShare : usual) + places / static_cast<double>(port_.partners().size() + 1),
      kMostShare);
}

void Relay::hear(const link::Parcel& parcel, LocalNs now) {
  const DeviceId from = parcel.from;
  const std::optional<Note> note = fetcher_.is_shunned(from, now) ? std::nullopt : read_note(parcel.body);
  const Note* const known = note ? &*note : nullptr;
  bool was_asked = false;
  if (const auto* stock = std::get_if<Stock>(known)) {
    fetcher_.hear(from, *stock, now);
    if (stock->is_query) server_.answer(from, *stock, now);
  } else if (const auto* request = std::get_if<Request>(known)) {
    server_.serve(from, *request, now);
  } else if (const auto* refusal = std::get_if<Refusal>(known)) {
    fetcher_.hear(from, *refusal, now);
  } else if (const auto* opening = std::get_if<Opening>(known)) {
    was_asked = fetcher_.note_delivery(from, {opening->head.label()}, kHeadPart, now);
    note_result(from, assembly_.add(*opening), now);
  } else if (const auto* piece = std::get_if<Piece>(known)) {
    was_asked = fetcher_.note_delivery(from, piece->held, Parts{1} << piece->index % kMostPieces, now);
    note_result(from, assembly_.add(*piece), now);
  }
  port_.charge_arrival(was_asked ? Account::kOwn : Account::kService, port_.wire_bytes(parcel.body.size()));
}

// The seal shows that the sender itself made the part false, so no outsider can get a member shunned.
void Relay::note_result(DeviceId from, Assembly::Result result, LocalNs now) {
  if (result == Assembly::Result::kFalse) ++false_parts_;
  if (result == Assembly::Result::kFalse || result == Assembly::Result::kEnded) fetcher_.shun(from, now);
}

// Each partner has one turn in a round, in a random order.
DeviceId Relay::next_partner() {
  const std::span<const DeviceId> partners = port_.partners();
  while (!round_.empty() && !std::ranges::binary_search(partners, round_.back())) round_.pop_back();
  if (round_.empty()) {
    round_.assign(partners.begin(), partners.end());
    std::ranges::shuffle(round_, random_);
  }
  const DeviceId partner = round_.back();
  round_.pop_back();
  return partner;
}

void Relay::pass_on_news(LocalNs now) {
  const auto label_of = [](const std::shared_ptr<const Item>& item) { return item->label; };
  if (std::ranges::equal(known_, shelf_.items(), {}, {}, label_of)) return;
  news_at_ = now;
  const auto pushes = std::min<std::size_t>(std::lround(kPushes * port_.pace()), port_.partners().size());
  // The budget may not last for all.
  std::vector<std::shared_ptr<const Item>> items(shelf_.items().begin(), shelf_.items().end());
  std::stable_partition(items.begin(), items.end(), [](const auto& item) { return is_warning(*item); });
  for (const std::shared_ptr<const Item>& item : items) {
    const Parts parts = assembly_.parts_of(item->head.label());
    if (item->label.kind != Kind::kAllClear || parts == 0 || std::ranges::count(known_, item->label) > 0)
      continue;
    const Bytes note = write_note(opening_of(*item, parts));
    for (std::size_t k = 0; k < pushes; ++k) port_.send(Account::kService, next_partner(), note);
  }
  known_.clear();
  std::ranges::transform(shelf_.items(), std::back_inserter(known_), label_of);
}

void Relay::query(LocalNs now, double period_s) {
  const auto partners = static_cast<double>(port_.partners().size());
  // No partner is asked twice in a second.
  if (link::to_s(now - queried_at_) * std::min(port_.pace() / period_s, partners) < 1) return;
  queried_at_ = now;
  const DeviceId partner = next_partner();
  port_.send(Account::kOwn, partner,
             write_note(Stock{true, server_.ticket_for(partner), assembly_.stock(), kLeastPlaces}));
}

}  // namespace canopy::bulletin
