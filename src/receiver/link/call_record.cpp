#include "link/call_record.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace canopy::link {
namespace {

// Two beacons of each neighbour, and their transit.
constexpr LocalNs kShortestWindowNs = 2 * kNsPerSecond + kTransitNs;
constexpr LocalNs kMemoryNs = CallRecord::kMostWindows * kNsPerSecond;
// Of a count that is no claim.
constexpr double kRoughTail = 2.5e-4;

// The chance that so many beacons are all lost. A part of a beacon is the chance that one more was sent.
double all_lost(double beacons) {
  static constexpr auto kPowers = [] {
    std::array<double, 2 * kMemoryNs / kNsPerSecond> powers{1};
    for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * kMostLoss;
    return powers;
  }();
  const auto whole = static_cast<std::size_t>(beacons);
  return kPowers.at(whole) * (1 - (1 - kMostLoss) * (beacons - static_cast<double>(whole)));
}

double odds_of(double part, double whole) { return part < whole ? part / (whole - part) : INFINITY; }

}  // namespace

std::size_t most_failures(std::size_t successes, double odds, double tail) {
  if (successes == 0) return 0;
  const auto shape = static_cast<double>(successes);
  if (!(shape * odds < CallRecord::kAnyNumber)) return CallRecord::kAnyNumber;
  // The chance of no failure can be too small for a double. Start at the mode, and scale by the sum.
  const double failure = odds / (1 + odds);
  const auto step = [&](std::size_t from) {
    return failure * (static_cast<double>(from) + shape) / static_cast<double>(from + 1);
  };
  const auto mode = static_cast<std::size_t>((shape - 1) * odds);
  const double negligible = tail / 1000;
  double sum = 1;
  double chance = 1;
  for (std::size_t count = mode; count > 0 && chance > negligible; --count) sum += chance /= step(count - 1);
  std::size_t count = mode;
  for (chance = 1; chance * step(count) > negligible; ++count) {
    if (count > 2 * CallRecord::kAnyNumber) return CallRecord::kAnyNumber;
    sum += chance *= step(count);
  }
  for (double beyond = 0; count > 0 && beyond + chance <= tail * sum; chance /= step(--count))
    beyond += chance;
  return std::min(count, CallRecord::kAnyNumber);
}

// What a time that ends at the present says of the neighbours that were unknown at its start.
struct CallRecord::Window {
  LocalNs length = 0;
  std::size_t news = 0;       // those of them that have been heard
  double odds = 0;            // that one of them has not, if they are spread evenly over the cells
  double worst_odds = 0;      // wherever they may be
  bool is_whole = false;      // each cell of the arc was listened to for a beacon's time
  double missed_young = 0;    // the expected number that began within the window, in cells that were not
  std::size_t forgotten = 0;  // within it. These were known at its start, and are hidden too
};

void CallRecord::add(const Call& call) {
  first_call_at_ = first_call_at_.value_or(call.from);
  calls_.push_back(call);
  while (call.to - calls_.front().to > kMemoryNs) calls_.pop_front();
}

void CallRecord::add_news(std::size_t cell, bool is_called, LocalNs began_at, LocalNs now) {
  news_.push_back({cell, is_called, began_at, now});
  while (now - news_.front().at > kMemoryNs) news_.pop_front();
}

void CallRecord::add_forgotten(std::size_t cell, LocalNs now) {
  forgotten_.push_back({cell, now});
  while (now - forgotten_.front().at > kMemoryNs) forgotten_.pop_front();
}

void CallRecord::forget_pips() {
  for (Call& call : calls_) call.pips = 0;
}

// Each is a second longer than the one before.
std::vector<CallRecord::Window> CallRecord::windows(std::size_t arc, const Call& open) const {
  const LocalNs now = open.to;
  const LocalNs first_call_at = first_call_at_.value_or(open.from);
  std::array<double, hal::kCells> beacons{};  // that a neighbour in each cell has sent to this device
  double pips = 0;                            // that any neighbour has
  bool has_widened = false;                   // some cells were not tracked all through the window
  const auto listen = [&](const Call& call, LocalNs from, LocalNs to) {
    const double seconds = to_s(std::min(call.to, to) - std::max(call.from, from));
    if (seconds <= 0) return;
    has_widened = has_widened || call.tracked < arc;
    // A crowd that was unknown then sent at its own rates, which are the present ones.
    const double called = seconds * std::min(call.rates.in_all, open.rates.in_all);
    const double others = seconds * std::min(call.rates.to_all, open.rates.to_all);
    for (std::size_t cell = 0; cell < std::min(arc, call.tracked); ++cell)
      beacons[cell] += call.cells[cell] ? called : others;
    pips += seconds * call.pips;
  };
  std::vector<Window> all;
  std::vector<const News*> counted;
  auto call = calls_.rbegin();
  auto news = news_.rbegin();
  auto gone = forgotten_.rbegin();
  std::size_t forgotten = 0;
  LocalNs to = now - kTransitNs;
  for (LocalNs from = now - kShortestWindowNs; now - from <= kMemoryNs; to = from, from -= kNsPerSecond) {
    listen(open, from, to);
    for (; call != calls_.rend(); ++call) {
      listen(*call, from, to);
      if (call->from < from) break;
    }
    for (; news != news_.rend() && news->at > from; ++news) {
      if (news->cell < arc) counted.push_back(&*news);
    }
    for (; gone != forgotten_.rend() && gone->at > from; ++gone) forgotten += gone->cell < arc ? 1 : 0;
    // Those that started with this device may have sent their first beacons a second later.
    const bool is_start = from <= first_call_at + kNsPerSecond;
    const std::size_t old =
        std::ranges::count_if(counted, [&](const News* each) { return is_start || each->began_at < from; });
    const std::size_t young = std::ranges::count_if(
        counted, [&](const News* each) { return each->is_called && each->began_at >= from; });
    // Each pip of a stranger may be that of another neighbour, who has been heard and is still hidden.
    const std::size_t strangers =
        std::ranges::count_if(open.strangers, [&](LocalNs at) { return at > from; });
    const double pips_lost = pips < 1 ? 1 : std::pow(kMostPipLoss, std::floor(pips));
    double lost = 0;
    double unlistened = 0;
    for (const double count : std::span(beacons).first(arc)) {
      lost += all_lost(count) * pips_lost;
      unlistened += std::max(1 - count - std::floor(pips), 0.0);
    }
    const auto cells = static_cast<double>(arc);
    const double odds = odds_of(lost, cells);
    // Where an arc has widened, the unknown are not spread evenly, but gather in its new cells.
    const double worst_odds =
        has_widened && !is_start
            ? odds_of(all_lost(std::ranges::min(std::span(beacons).first(arc))) * pips_lost, 1)
            : odds;
    all.push_back({now - from, old + strangers, odds, worst_odds, unlistened == 0,
                   is_start || young == 0 ? 0 : static_cast<double>(young) * odds_of(unlistened, cells),
                   forgotten + strangers});
    if (from <= first_call_at) break;
  }
  return all;
}

// Every whole window bounds those that were in reach before it, so the least of those bounds holds for the
// longest. Later arrivals show only as news in the shorter windows. A whole margin on those would allow for a
// crowd at all times, so each new sender halves the tail until it is kRoughTail.
CallRecord::Hidden CallRecord::least_of(std::span<const Window> all, double tail) {
  const auto whole = std::ranges::find_if(all.begin(), all.end() - 1, &Window::is_whole);
  std::size_t arrivals = 0;
  for (const Window& window : std::span(all.begin(), whole + 1)) {
    const double by_news = std::max(std::exp2(-static_cast<double>(window.news)), kRoughTail);
    const auto young = static_cast<std::size_t>(std::min<double>(window.missed_young, kAnyNumber));
    arrivals = std::max(arrivals, most_failures(window.news, window.odds, by_news) + young);
  }
  Hidden least;
  for (const Window& window : std::span(whole, all.end())) {
    const std::size_t most =
        std::max(most_failures(window.news + 1, window.worst_odds, tail) + window.forgotten, arrivals);
    // A neighbour's first beacon leaves within a second of its start.
    if (most < least.most) least = {most, to_s(window.length) + 1};
    if (most == arrivals) break;
  }
  return least;
}

std::size_t CallRecord::always_tracked(const Call& open) const {
  return calls_.empty()
             ? open.tracked
             : std::min(open.tracked, std::ranges::min_element(calls_, {}, &Call::tracked)->tracked);
}

CallRecord::Hidden CallRecord::hidden(std::size_t arc, const Call& open, double tail) const {
  return least_of(windows(arc, open), tail);
}

std::size_t CallRecord::worth_seeking(std::size_t arc, const Call& open) const {
  std::vector<Window> all = windows(arc, open);
  for (Window& window : all) {
    window.forgotten = 0;
    window.worst_odds = window.odds;
  }
  return least_of(all, kRoughTail).most;
}

}  // namespace canopy::link
