#include "bulletin/fetcher.h"

namespace canopy::bulletin {
namespace {

constexpr auto kOwn = link::ParcelPort::Account::kOwn;
constexpr std::size_t kMostSources = 512;
// Two delays of the usual link, and a step at each end. A part that takes longer is also asked of another
// peer, and sooner as more requests fail.
constexpr double kUsualRoundTripS = 0.8;
constexpr double kMemoryRequests = 4;
// The same for a witness's slowest link. A part that comes later still is taken all the same.
constexpr LocalNs kPatienceNs = 1700 * kNsPerMs;
// A peer's rest doubles with each request that brings nothing, up to a minute from that request, so that
// false offers cost little. A device in need tries again within 4 s.
constexpr LocalNs kFirstRestNs = 500 * kNsPerMs;
constexpr int kMostDoublings = 7;
constexpr LocalNs kUrgentRestNs = 4 * kNsPerSecond;
constexpr std::size_t kUsualHeadBytes = 230;
constexpr LocalNs kStockLastsNs = 30 * kNsPerSecond;
constexpr LocalNs kShunnedNs = 30 * kNsPerSecond;
// With few, the peers of a crowd get different pieces from the first holder, and trade the rest.
constexpr int kMostPartsAsked = 4;

}  // namespace

void Fetcher::hear(DeviceId from, const Stock& stock, LocalNs now) {
  std::vector<Lot> lots;
  std::ranges::copy_if(stock.lots, std::back_inserter(lots),
                       [&](const Lot& lot) { return assembly_.wanted(lot.label) != 0; });
  const bool is_known = sources_.contains(from);
  if (!is_known && (lots.empty() || sources_.size() >= kMostSources)) return;
  Source& source = sources_[from];
  // The note may have crossed a request, which has used its ticket.
  if (!is_known || source.ticket - stock.ticket > 1) source.ticket = stock.ticket;
  source.lots = std::move(lots);
  source.heard_at = now;
}

void Fetcher::hear(DeviceId from, const Refusal& refusal, LocalNs now) {
  const auto known = sources_.find(from);
  if (known == sources_.end()) return;
  Source& source = known->second;
  if (source.asked.parts == 0 || refusal.ticket + 1 != source.ticket) return;
  source.asked.parts &= ~refusal.parts;
  if (source.asked.parts == 0) close_request(source, now);
}

bool Fetcher::note_delivery(DeviceId from, const Lot& held, Parts part, LocalNs now) {
  const auto known = sources_.find(from);
  if (known == sources_.end() || known->second.asked.label != held.label) return false;
  Source& source = known->second;
  if (const auto lot = std::ranges::find(source.lots, held.label, &Lot::label); lot != source.lots.end())
    lot->parts |= held.parts;
  if ((source.asked.parts & part) == 0) return false;
  source.asked.parts &= ~part;
  source.has_delivered = true;
  source.heard_at = now;
  if (source.asked.parts == 0) close_request(source, now);
  return true;
}

void Fetcher::shun(DeviceId id, LocalNs now) {
  if (sources_.contains(id) || sources_.size() < kMostSources)
    (sources_[id] = Source()).shunned_until = now + kShunnedNs;
}

bool Fetcher::is_shunned(DeviceId id, LocalNs now) const {
  const auto known = sources_.find(id);
  return known != sources_.end() && now < known->second.shunned_until;
}

// No note is much longer than a piece's, and a head's length is not known before it comes.
int Fetcher::cost(Parts parts) const { return std::popcount(parts) * port_.wire_bytes(kPieceNoteBytes); }

void Fetcher::close_request(Source& source, LocalNs now) {
  source.asked.parts = 0;
  success_ += ((source.has_delivered ? 1 : 0) - success_) / kMemoryRequests;
  source.failures = source.has_delivered ? 0 : source.failures + 1;
  source.rests_until = source.has_delivered
                           ? now
                           : source.asked_at + (kFirstRestNs << std::min(source.failures, kMostDoublings));
}

void Fetcher::tidy(bool is_urgent, LocalNs now) {
  for (auto& [id, source] : sources_) {
    if (source.asked.parts != 0 && now - source.asked_at > kPatienceNs) {
      const int bytes =
          source.asked.parts == kHeadPart ? port_.wire_bytes(kUsualHeadBytes) : cost(source.asked.parts);
      // A device that has grids to send must keep even what goes missing within the parcels' share.
      is_urgent ? port_.charge_missing(bytes) : port_.charge_arrival(kOwn, bytes);
      close_request(source, now);
    }
    std::erase_if(source.lots, [&](const Lot& lot) { return assembly_.wanted(lot.label) == 0; });
  }
  std::erase_if(sources_, [&](const auto& entry) {
    const Source& source = entry.second;
    return now - source.heard_at > kStockLastsNs &&
           now > std::max(source.shunned_until, source.rests_until) && source.asked.parts == 0;
  });
}

Parts Fetcher::unasked(const Lot& lot, LocalNs now) const {
  Parts parts = lot.parts & assembly_.wanted(lot.label);
  for (const auto& [id, source] : sources_) {
    if (source.asked.label == lot.label && link::to_s(now - source.asked_at) <= success_ * kUsualRoundTripS)
      parts &= ~source.asked.parts;
  }
  return parts;
}

Parts Fetcher::draw(Parts parts, int most) {
  Parts drawn = 0;
  for (; most > 0 && parts != 0; --most) {
    Parts rest = parts;
    for (auto skipped = random_() % std::popcount(parts); skipped > 0; --skipped) rest &= rest - 1;
    drawn |= Parts{1} << std::countr_zero(rest);
    parts &= ~drawn;
  }
  return drawn;
}

void Fetcher::ask(DeviceId id, Source& source, Kind first, int& room, LocalNs now) {
  // A thin link cannot bring every roof's statements, and any roof's may be a warning. So they take turns.
  const auto held_from = [&](const Label& label) {
    const auto& held = assembly_.shelf().items();
    const auto same =
        std::ranges::find_if(held, [&](const auto& item) { return item->label.competes_with(label); });
    return same == held.end() ? 0 : (*same)->label.issued;
  };
  std::ranges::sort(source.lots, {}, [&](const Lot& lot) {
    return std::tuple(lot.label.kind != first, lot.label.kind, held_from(lot.label), ~lot.label.issued,
                      lot.label.signer);
  });
  for (const Lot& lot : source.lots) {
    const Request request{source.ticket,
                          {lot.label, draw(unasked(lot, now), std::min(room / cost(1), kMostPartsAsked))}};
    if (request.lot.parts == 0) continue;
    if (!port_.send(kOwn, id, write_note(request))) return;
    room -= cost(request.lot.parts);
    ++source.ticket;
    source.asked = request.lot;
    source.asked_at = now;
    source.has_delivered = false;
    return;
  }
}

void Fetcher::request(bool is_urgent, LocalNs now) {
  tidy(is_urgent, now);
  if (!has_work()) return;
  int room = port_.room(kOwn);
  std::vector<std::pair<const DeviceId, Source>*> ready;
  for (auto& entry : sources_) {
    const Source& source = entry.second;
    room -= cost(source.asked.parts);
    const bool has_rested =
        now >= source.rests_until || (is_urgent && now - source.asked_at >= kUrgentRestNs);
    if (source.asked.parts == 0 && has_rested && !source.lots.empty()) ready.push_back(&entry);
  }
  std::ranges::shuffle(ready, random_);
  std::ranges::stable_sort(ready, {}, [](const auto* entry) { return entry->second.failures; });
  for (auto* entry : ready) {
    if (room >= cost(1))
      ask(entry->first, entry->second, is_urgent ? Kind::kOrbits : Kind::kVenues, room, now);
  }
}

bool Fetcher::has_work() const {
  return std::ranges::any_of(sources_, [](const auto& entry) { return !entry.second.lots.empty(); });
}

}  // namespace canopy::bulletin
