#include "link/roll_call.h"

#include <numeric>

#include "link/budget.h"
#include "link/envelope.h"
#include "link/roster.h"

namespace canopy::link {
namespace {

using hal::cell_of;
using hal::kCellLength;
using hal::kCells;

// A dozen beacons a second go to all, so a small group needs no call. They take at most a tenth of a budget.
constexpr int kToAllBytesS = 1250;
constexpr int kToAllDivisor = 10;
// At least this many bytes a second are left of a witness's 30 kbit/s.
constexpr int kWitnessCapacity = 2900;
// A device leaves the group of all while that brings more than this many times its share, after a burst of so
// many seconds. The budget's margin pays for the difference.
constexpr double kToAllSlack = 1.3;
constexpr double kToAllBurstS = 2;

// The shares of the budget that peers leave to calls: at the start, while much of a growing draw may be
// hidden, while a crowd that is worth listing whole is not, and at other times.
constexpr double kStartShare = 0.6;
constexpr double kUrgentShare = 0.35;
constexpr double kListingShare = 0.17;
constexpr double kIdleShare = 0.06;
// A call leaves room for so many unknown devices. Over the budget's five seconds that also pays for 2,000
// that come into reach at once, in the 0.8 s that it can take to notice them.
constexpr double kUnforeseen = 320;
// Calls are eager for only a few seconds, in which the crowd is being measured.
constexpr double kUnforeseenIfEager = 60;
// So many new senders within this time are more than churn brings.
constexpr int kGrowthNews = 8;
constexpr LocalNs kGrowthNs = 2 * kNsPerSecond;
// A call ends early once it has had its whole second's beacons and so many seconds of what it can afford. The
// rate is then taken from its last moments.
constexpr double kBurstS = 0.1;
constexpr LocalNs kFloodNs = 200 * kNsPerMs;
constexpr double kStillRising = 1.4;
// A device that was too busy to measure a flood takes it for that of so many devices, for as long as the
// budget must pay for it.
constexpr double kLargestCrowd = 2000;
// A whole crowd may be starting, so the first call is a quarter as wide, and the first two are short.
constexpr LocalNs kTrialNs = 400 * kNsPerMs;
constexpr LocalNs kStartNs = 2000 * kNsPerMs;
constexpr double kFirstCallDivisor = 4;

// Peers are chosen by distance in crowds of up to so many draws, which are therefore listed whole. Of a
// larger crowd, the arc that holds the second number of draws is listed.
constexpr double kWholeUpToDraws = 4.5;
constexpr double kTrackedDraws = 1.4;
constexpr double kLeastTracked = 64;
// The density is taken from the latest calls that hold so many devices.
constexpr int kDensitySample = 60;

// A neighbour is forgotten when so many of its beacons have failed to come, and so is a crowd.
constexpr double kChancesRemembered = 5;
constexpr double kUsualLoss = 0.1;
// Calls are not counted for this long, since a lossy neighbour that is forgotten comes back as news.
constexpr double kLeastRememberedS = 30;
// In so many periods of the smallest crowd, the half of it that is still unknown sends ten beacons to all.
constexpr double kFindingPeriods = 2;
// A link that takes longer is too thin for witnesses.
constexpr LocalNs kLongestFindingNs = 10 * kNsPerSecond;

// Beacons take this share of the time that messages leave on a shared channel, but no fewer than so many a
// second are sent.
constexpr double kAirShare = 0.6;
constexpr double kLeastRate = 0.125;

// Neighbours' pips do not come if they run an older release, or if the network drops them. So many other
// datagrams from one neighbour without a pip show that, and calls then do without pips for a while.
constexpr int kMostUnpipped = 4;
constexpr LocalNs kWithoutPipsNs = 30 * kNsPerSecond;
// Pips do not name a stranger, so wide calls take over for this long to find many.
constexpr LocalNs kSeekingStrangersNs = 4 * kNsPerSecond;

double real(std::size_t count) { return static_cast<double>(count); }

int to_all_of(int capacity) { return std::min(kToAllBytesS, capacity / kToAllDivisor); }

// The crowd that has `listed` in so many cells, less two deviations.
double least_crowd(double listed, std::size_t cells) {
  const double share = real(cells) / kCells;
  return cells == 0 ? 0 : (listed - 2 * std::sqrt(listed * (1 - share))) / share;
}

}  // namespace

RollCall::RollCall(DeviceId self) {
  const std::uint32_t own = ring_position(self);
  const auto distance = [&](std::uint32_t cell) {
    const std::uint32_t first = cell * kCellLength;
    return cell == cell_of(self) ? 0 : std::min(first - own, own - (first + kCellLength - 1));
  };
  std::array<std::uint32_t, kCells> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, distance);
  for (std::size_t place = 0; place < kCells; ++place) {
    places_[order[place]] = static_cast<std::uint8_t>(place);
    cells_[place].distance = distance(order[place]);
  }
}

std::size_t RollCall::place_of(DeviceId id) const { return places_[cell_of(id)]; }

std::size_t RollCall::arc_within(std::uint32_t distance) const {
  return std::ranges::upper_bound(cells_, distance, {}, &Cell::distance) - cells_.begin();
}

std::size_t RollCall::listed_in(std::size_t arc) const {
  std::size_t listed = 0;
  for (const Cell& cell : std::span(cells_).first(arc)) listed += cell.listed;
  return listed;
}

int RollCall::idle_load(int capacity) {
  return to_all_of(capacity) + static_cast<int>(kIdleShare * capacity);
}
// Cards change what beacons cost and not how many are sent, so the census holds whoever knows of riders.
int RollCall::bare_beacon_bytes() const { return link_.beacon_bytes - link_.card_bytes; }
int RollCall::load_of_all() const {
  return to_all_of(link_.capacity) * link_.beacon_bytes / bare_beacon_bytes();
}
double RollCall::crowd_to_all() const {
  return std::max(to_all_of(link_.capacity), 1) / real(bare_beacon_bytes());
}

CallRecord::Rates RollCall::rates() const { return rates_among(real(found_.size()), crowd_to_all()); }

CallRecord::Rates RollCall::rates_among(double neighbours, double crowds_to_all) const {
  const double devices = std::max(remembered_, neighbours) + 1;
  const double air_s = devices * link_.beacon_air_s;
  const double in_all =
      air_s > 0 ? std::clamp(kAirShare * (1 - devices * link_.message_air_s) / air_s, kLeastRate, 1.0) : 1;
  return {in_all, std::min(crowds_to_all / devices, in_all)};
}

int RollCall::reserve() const {
  if (std::max(likely_, real(found_.size())) < kCrowd) return 0;
  const double crowd = std::max({likely_, real(found_.size()), density_ * kCells});
  const bool is_listing = is_eager_ || (tracked_ == kCells && !knows_all_ && !seems_too_large_);
  const bool is_starting = call_.to - started_at_ < kStartNs;
  const double share = is_starting  ? kStartShare
                       : is_urgent_ ? kUrgentShare
                       : is_listing ? kListingShare
                                    : kIdleShare;
  const double whole_ring = (crowd + kUnforeseenIfEager) * link_.beacon_bytes;
  // On a thin link in a small crowd, no call would bring as much as the group of all does.
  if (kUrgentShare * link_.capacity < std::min(crowd_to_all() / crowd, 1.0) * whole_ring) return 0;
  return static_cast<int>(std::min(share * link_.capacity, whole_ring));
}

double RollCall::affordable_beacons() const {
  // After the start, the messages of the draw come before any call beyond the reserve.
  const int wanted = call_.to - started_at_ > kStartNs
                         ? link_.message_bytes * static_cast<int>(std::min(found_.size(), link_.drawn))
                         : 0;
  const int spare = link_.capacity - load_of_all() - link_.beacon_bytes - std::max(link_.peers_load, wanted);
  const int owed = account_.repayment();
  const int reserved = std::min(reserve(), link_.capacity - load_of_all() - owed);
  return std::max({spare - owed, reserved, 0}) / real(link_.beacon_bytes);
}

// That arrive in a second.
double RollCall::listed_pips() const { return real(found_.size() * pips_.groups()) * kPipsPerSecondInGroup; }

// What one group of pips may cost, with those of the unforeseen.
double RollCall::beacons_for_pips() const {
  const double senders = std::max(remembered_, real(found_.size())) + kUnforeseen;
  return senders * kPipsPerSecondInGroup * link_.pip_bytes / link_.beacon_bytes;
}

// Pips take the room of all but a few cells. A group of under ten needs its cells, since only a beacon shows
// for how long a passer-by has stayed.
std::size_t RollCall::choose_pip_groups(LocalNs now) const {
  if (!link_.wants_silence || found_.size() < kCrowd || now < pips_from_ || is_urgent_ ||
      to_s(now - flooded_at_) < kWindowSeconds || (pips_.groups() == 0 && is_finding(now)))
    return 0;
  return std::min(static_cast<std::size_t>(affordable_beacons() / beacons_for_pips()), hal::kPipGroups);
}

// The open call ends at the next step.
void RollCall::stop_pips(LocalNs until) {
  pips_from_ = std::max(pips_from_, until);
  record_.forget_pips();
  call_.pips = 0;
  pips_.note_gap(until);
}

void RollCall::note_pip(PipWatch::IsFrom is_from, LocalNs now) {
  cost_.heard_bytes += link_.pip_bytes;
  if (pips_.groups() == 0) return;
  // A flood is not worth a hash for each pip and neighbour.
  const auto sender =
      pips_.is_swamped()
          ? found_.end()
          : std::ranges::find_if(found_, [&](const auto& found) { return is_from(found.first); });
  if (sender != found_.end()) {
    sender->second.unpipped = 0;
    return;
  }
  pips_.hear_stranger(std::move(is_from), now);
  if (pips_.is_swamped()) stop_pips(now + kSeekingStrangersNs);
}

// Beacons come all through a second and messages at its end, so peers wait a second for the room that a call
// has left.
int RollCall::load() const {
  const auto calls =
      static_cast<int>(std::max(known_, last_known_) * link_.beacon_bytes + listed_pips() * link_.pip_bytes);
  const auto own = static_cast<int>((1 - rates().to_all) * link_.beacon_bytes);
  // Ten that do not hear one another each send every beacon to all, and range with this device alone. The
  // first of them may just have come, and the margin of a thin link cannot pay for them.
  const bool may_meet_ten = to_all_of(link_.capacity) < kToAllBytesS && !found_.empty() &&
                            found_.size() <= kCrowd && is_finding(call_.to);
  const int of_ten =
      std::min(static_cast<int>(kCrowd * (link_.beacon_bytes + hal::kRangingBytes)), link_.capacity / 2);
  const int to_all = std::max(load_of_all(), may_meet_ten ? of_ten : 0);
  return std::min(to_all + own + std::max(calls, reserve()) + account_.repayment(), link_.capacity);
}

bool RollCall::note_beacon(DeviceId from, LocalNs now) {
  const std::size_t place = place_of(from);
  const auto known = found_.find(from);
  cost_.heard_bytes += link_.beacon_bytes;
  if (call_.cells[place]) {
    ++cells_[place].beacons;
    --allowance_;
    arrivals_.add(now, 1);
  }
  if (!call_.cells[place] && now - cells_[place].joined_until > kTransitNs) {
    allowance_of_all_ -= found_.size() < kCrowd ? 1 : 1 / account_.delivered();
  } else if (known != found_.end()) {
    ++cost_.delivered;
  } else if (call_.cells[place]) {
    ++news_;
  }
  return place < tracked_ && (known == found_.end() || now - known->second.heard_at > kLeaseNs / 2);
}

void RollCall::hear(DeviceId from, const std::optional<Beacon>& beacon, LocalNs now) {
  const std::size_t place = place_of(from);
  const bool is_called = call_.cells[place];
  if (beacon && beacon->is_hail) ++newcomers_;
  if (found_.size() >= Roster::kMaxListed && !found_.contains(from)) return;
  const auto [entry, is_new] = found_.try_emplace(from);
  Found& found = entry->second;
  found = {now, chances_, pips_.groups() == 0 ? 0 : found.unpipped + 1};
  if (found.unpipped > kMostUnpipped) stop_pips(now + kWithoutPipsNs);
  if (!is_new) return;
  pips_.explain(from);
  ++cells_[place].listed;
  found_changed_ = true;
  hear_news(now);
  if (place < drawn_ || (is_called && knows_all_)) growth_.add(now, 1);
  const int age_s = beacon ? beacon->age_s : Beacon::kMostAgeS;
  record_.add_news(place, is_called, now - kTransitNs - age_s * kNsPerSecond, now);
  // Those that are heard first have the best links, so at the start a loss shows mostly as late news.
  // Each such sender stands for others whose beacons are still being lost.
  const std::optional<LocalNs> called_at = cells_[place].first_called_at;
  if (now - started_at_ < 3 * kStartNs && called_at && to_s(now - *called_at) > kUsualTransitS)
    cost_.due += 1 / (1 - kMostLoss);
  // In a crowd that starts at once, the first call hears many before any has hailed.
  if (age_s <= 1 && !beacon->is_hail && found_.size() > kCrowd) ++newcomers_;
}

void RollCall::keep_listed(DeviceId id) {
  if (const auto found = found_.find(id); found != found_.end()) found->second.chances = chances_;
}

void RollCall::tick(LocalNs now, const Link& link) {
  link_ = link;
  if (!ticked_at_) {
    ticked_at_ = started_at_ = now;
    hear_news(now);
    allowance_of_all_ = INFINITY;
    begin_call(now, 0);
  }
  const double step_s = to_s(now - *ticked_at_);
  // What has piled up in a pause is no flood, and what was lost in it was not listened for.
  const bool was_paused = now - *ticked_at_ > kLongestStepNs;
  const LocalNs left_at = link.lapse ? std::max(now - to_ns(link.lapse->ago_s), call_.from) : now;
  if (was_paused) {
    chances_ += step_s * rates().to_all;
    remembered_until_ += now - *ticked_at_;
    allowance_ = allowance_of_all_ = INFINITY;
    arrivals_ = {};
    if (!link.lapse) cost_ = {.from = now};
  } else {
    call_.to = left_at;
  }
  if (link.lapse) cost_.heard_bytes = std::max(cost_.heard_bytes, link.lapse->beacons * link.beacon_bytes);
  if (was_paused || link.lapse) pips_.note_gap(now);
  guard_group_of_all(now);
  ticked_at_ = now;

  const double affordable = affordable_beacons();
  allowance_ = std::min(allowance_ + step_s * tolerated_rate(), tolerated_burst());
  const bool is_whole = call_.to - call_.from >= kNsPerSecond;
  const bool has_shrunk = (call_.cells.count() > 1 && known_ > 2 * affordable) ||
                          (pips_.groups() > 0 && (now < pips_from_ || beacons_for_pips() > 2 * affordable));
  const bool ends_trial = call_.from - started_at_ < 2 * kTrialNs && now - call_.from >= kTrialNs;
  if (!is_whole && !was_paused && !link.lapse && !has_shrunk && !ends_trial && allowance_ >= 0) return;
  if (link.lapse && link.lapse->is_flood) flooded_at_ = now;
  const double unlisted =
      std::max(unlisted_rate(now), kStillRising * pips_.arrivals(now) / kCells / account_.delivered());
  end_call(now, left_at, is_whole);
  forget(now);
  size_up(now);
  choose_pace(now);
  begin_call(now, unlisted);
}

// The network counts pips and the beacons to all too, and those of the last call that are still on their way.
hal::CallLimit RollCall::limit() const {
  const double travelling = last_known_ * std::max(kUsualTransitS - to_s(call_.to - call_.from), 0.0);
  const double of_all = kToAllSlack * crowd_to_all() + listed_pips();
  return {first_byte(DatagramType::kBeacon), allowance_ + travelling + of_all, tolerated_rate() + of_all};
}

// Of the beacons that arrive in the open call.
double RollCall::tolerated_rate() const {
  return account_.least_delivered() * (std::max(affordable_beacons(), expected_) + crowd_to_all());
}

double RollCall::tolerated_burst() const {
  return account_.delivered() * (expected_ + kCrowd) + kBurstS * tolerated_rate();
}

// The beacons a second that unlisted senders may add to each cell of the next call, by those of the open one.
double RollCall::unlisted_rate(LocalNs now) const {
  if (call_.cells.none()) return 0;
  double heard_s = 0;
  for (std::size_t place = 0; place < kCells; ++place) {
    const LocalNs from = std::max(call_.from, cells_[place].joined_at + to_ns(kUsualTransitS));
    heard_s += call_.cells[place] ? to_s(std::max(now - from, kFloodNs)) : 0;
  }
  // The window of a new process has room for an error.
  const double deviations = now - started_at_ < kStartNs ? 1 : 3;
  const double news = news_ < 2 ? 0 : (news_ + deviations * std::sqrt(news_)) / heard_s;
  const double flood = allowance_ < 0 ? arrivals_.since(now - kFloodNs) / to_s(kFloodNs) : 0;
  return std::max(news, kStillRising * flood / real(call_.cells.count())) / account_.delivered();
}

// Neighbours that are cut off from their crowd, or have wider links, send more to all than this device has
// set aside.
void RollCall::guard_group_of_all(LocalNs now) {
  const double spare = std::max(link_.capacity - link_.peers_load - load(), 0) / real(link_.beacon_bytes);
  const double rate = kToAllSlack * crowd_to_all() + spare / 2;
  allowance_of_all_ = std::min(allowance_of_all_ + to_s(now - *ticked_at_) * rate, kToAllBurstS * rate + 1);
  const bool hears_all = allowance_of_all_ >= (hears_all_ ? 0 : rate);
  groups_changed_ |= std::exchange(hears_all_, hears_all) != hears_all;
  if (!hears_all) call_.rates.to_all = 0;
}

void RollCall::end_call(LocalNs now, LocalNs left_at, bool is_whole) {
  record_.add(call_);
  // Messages come at the end of a second, from the peers of that moment.
  cost_.room_bytes = to_s(now - cost_.from) * (link_.capacity - link_.peers_load);
  cost_.due *= to_s(call_.to - call_.from);
  // The senders that the first calls list have only just sent their beacons.
  if (call_.from - started_at_ < kNsPerSecond) cost_.due = cost_.delivered = 0;
  account_.add(cost_, now);
  // Urgent calls leave out the far cells.
  const double share = is_urgent_ ? 0 : real(call_.cells.count()) / real(call_.tracked);
  // On a lossy link it takes more to show that a neighbour has gone.
  const double lost = found_.size() < kCrowd ? 0 : std::min(1 - account_.delivered(), kMostLoss);
  chances_ += std::log(std::max(lost, kUsualLoss)) / std::log(kUsualLoss) * to_s(call_.to - call_.from) *
              std::lerp(call_.rates.to_all, call_.rates.in_all, share);
  for (std::size_t place = 0; place < kCells; ++place) {
    if (!call_.cells[place]) continue;
    Cell& cell = cells_[place];
    cell.joined_until = now;
    const int beacons = std::exchange(cell.beacons, 0);
    if (is_whole) cell.last_beacons = beacons;
    const LocalNs joined_ns = left_at - cell.joined_at;
    if (link_.lapse) cell.joined_at = now;
    if (joined_ns < kNsPerSecond) continue;
    cell.called_at = now;
    cell.first_called_at = cell.first_called_at.value_or(now);
  }
  call_.from = call_.to = now;
}

void RollCall::forget(LocalNs now) {
  const LocalNs kept_ns = to_ns(std::min(kChancesRemembered / rates().to_all, kLeastRememberedS));
  found_changed_ |= 0 < std::erase_if(found_, [&](const auto& entry) {
                      const auto& [id, found] = entry;
                      const bool is_gone =
                          now - found.heard_at > kept_ns && chances_ - found.chances > kChancesRemembered;
                      cells_[place_of(id)].listed -= is_gone ? 1 : 0;
                      if (is_gone) record_.add_forgotten(place_of(id), now);
                      return is_gone;
                    });
}

void RollCall::size_up(LocalNs now) {
  std::vector<const Cell*> latest;
  for (const Cell& cell : std::span(cells_).first(tracked_)) {
    if (cell.called_at != kLongAgo) latest.push_back(&cell);
  }
  std::ranges::stable_sort(latest, std::greater(), &Cell::called_at);
  double sampled = 0;
  std::size_t cells = 0;
  while (cells < latest.size() &&
         (sampled < kDensitySample || latest[cells]->called_at == latest[cells - 1]->called_at))
    sampled += latest[cells++]->listed;
  density_ = cells == 0 ? 0 : sampled / real(cells);

  // The latest calls show growth first, but their density is rough.
  const double listed = real(found_.size());
  const double rough = std::max(listed, least_crowd(sampled, cells));
  const auto arc_of = [&](double devices) {
    std::size_t arc = 0;
    for (double within = 0; arc < kCells && std::max(within, rough * real(arc) / kCells) < devices; ++arc)
      within += cells_[arc].listed;
    return std::max<std::size_t>(arc, 1);
  };
  const double draw = real(link_.drawn);
  drawn_ = arc_of(draw);
  const std::size_t arc = arc_of(std::max(kTrackedDraws * draw, kLeastTracked));
  const double by_arc =
      std::max(real(listed_in(drawn_)) / real(drawn_), real(listed_in(arc)) / real(arc)) * kCells;
  const double most_whole = std::max(kWholeUpToDraws * draw, 2 * kLeastTracked);
  likely_ = std::max(
      {listed, least_crowd(real(listed_in(drawn_)), drawn_), least_crowd(real(listed_in(arc)), arc)});
  seems_too_large_ = by_arc > most_whole;
  // The lower estimate starts the tracking of an arc and the plain one ends it, so that it does not flap.
  tracked_ = (tracked_ == kCells ? likely_ : by_arc) > most_whole ? arc : kCells;
  if (tracked_ < kCells) likely_ = std::max(likely_, real(listed_in(arc)) / real(arc) * kCells);
  knows_all_ = tracked_ == kCells &&
               listed >= (knows_all_ ? 0.7 : 0.9) * std::max(likely_, knows_all_ ? 0 : density_ * kCells);

  // Devices that are each cut off from a crowd would flood its group of all. Those with wide calls find their
  // next neighbours without it.
  const bool may_be_cut_off = found_.empty() && remembered_ >= kCrowd && call_.cells.count() >= kCells / 10;
  if (may_be_cut_off) remembered_until_ = std::max(remembered_until_, now + kLongestFindingNs);
  if (likely_ >= remembered_ || now >= remembered_until_) {
    remembered_ = likely_;
    remembered_until_ = now + to_ns(kChancesRemembered / rates().to_all);
  }
  std::size_t called = 0;
  while (called < drawn_ && cells_[called].joined_until != kLongAgo) ++called;
  has_called_draw_ = has_called_draw_ || (called == drawn_ && now - started_at_ >= 2 * kTrialNs);
}

// The margin alone hides about ten devices for some seconds after any news, which no haste would change.
void RollCall::choose_pace(LocalNs now) {
  call_.rates = rates();
  const double hidden = real(record_.worth_seeking(drawn_, call_));
  const double listed = real(listed_in(drawn_));
  knows_few_ = !found_.empty() && hidden > listed;
  const int news = growth_.since(now - kGrowthNs);
  if (!is_eager_) eager_since_ = now;
  const bool is_unfinished = is_eager_ && reserve() > 0 &&
                             std::ranges::any_of(std::span(cells_).first(drawn_), [&](const Cell& cell) {
                               return cell.called_at <= eager_since_;
                             });
  is_eager_ =
      likely_ >= kCrowd && (is_unfinished || news >= kGrowthNews || hidden > 0.2 * listed + kCrowd / 2.0);
  // Urgent calls cost a third of the peers, which is worse than a draw that may hide as many as it lists. In
  // a crowd that is too large to list, an idle call is so narrow that churn alone often makes the count that
  // large. There they begin only if the crowd is new or grows.
  const bool may_be_urgent = is_urgent_ || tracked_ == kCells || !has_called_draw_ || news >= kGrowthNews;
  is_urgent_ = is_eager_ && may_be_urgent && hidden + news > (is_urgent_ ? 0.3 : 0.6) * listed + kCrowd;
}

// Cells take turns. Eager calls go to the draw, and start again from its nearest cell. Any other call of
// several cells has one of the draw, and so has every second call of one cell. Its growth then always shows,
// and one newcomer does not stand for a hundred.
std::vector<std::size_t> RollCall::order_of_cells() const {
  std::vector<std::size_t> order(tracked_);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t place) {
    const LocalNs called_at = cells_[place].called_at;
    return is_eager_ ? std::pair(place >= drawn_, std::max(called_at, eager_since_))
                     : std::pair(false, called_at);
  });
  if (call_.cells.count() > 1 || (call_.cells >> drawn_).any()) {
    const auto drawn = std::ranges::find_if(order, [&](std::size_t place) { return place < drawn_; });
    std::rotate(order.begin(), drawn, drawn + 1);
  }
  return order;
}

void RollCall::begin_call(LocalNs now, double unlisted) {
  const std::vector<std::size_t> order = order_of_cells();
  const CallRecord::Rates sent = rates();
  const double to_cell = sent.in_all - sent.to_all;
  const double each = std::max(density_, remembered_ / kCells) * to_cell;
  const double unforeseen =
      (is_eager_ ? kUnforeseenIfEager : kUnforeseen) * (now == started_at_ ? kFirstCallDivisor : 1) / kCells;
  const std::size_t pip_groups = choose_pip_groups(now);
  groups_changed_ |= pip_groups != pips_.groups();
  pips_.listen(pip_groups, now);
  pips_.forget(pips_.is_swamped() ? now + 1 : now - CallRecord::kMostWindows * kNsPerSecond);
  const double affordable = affordable_beacons() - real(pip_groups) * beacons_for_pips();
  const double feared = to_s(now - flooded_at_) < kWindowSeconds ? kLargestCrowd / kCells : 0;
  CallRecord::Cells cells;
  double listed = 0;
  double heard = 0;
  double unheard = 0;
  news_ = 0;
  cost_ = {.from = now};
  last_known_ = std::exchange(known_, 0);
  expected_ = 0;
  for (const std::size_t place : order) {
    const double count = real(cells.count() + 1);
    listed += cells_[place].listed;
    heard += cells_[place].last_beacons;
    // A cell that has just been called hides only those whose beacons were lost.
    const Cell& cell = cells_[place];
    unheard += now - cell.called_at < kLeaseNs      ? unlisted * (1 - account_.delivered())
               : now - cell.joined_until < kLeaseNs ? std::max(unlisted - cell.listed, 0.0)
                                                    : unlisted;
    const double known = std::max({listed * to_cell, heard - listed * sent.to_all, count * each});
    const double expected = std::max({known, listed * to_cell + unheard, count * feared});
    // A crowd is worth one cell as long as that takes no more than urgent calls may.
    const bool is_least = count == 1 && reserve() > 0 && affordable > 0 &&
                          known * link_.beacon_bytes <= kUrgentShare * link_.capacity;
    if (expected + count * unforeseen > affordable && !is_least) break;
    cells.set(place);
    if (!call_.cells[place]) cells_[place].joined_at = now;
    expected_ = expected;
    known_ = known;
    cost_.due = listed * sent.in_all;
  }
  groups_changed_ |= cells != call_.cells;
  call_ = {now, now, cells, tracked_, sent, real(pip_groups) * kPipsPerSecondInGroup};
  allowance_ = tolerated_burst();
  arrivals_ = {};
}

std::vector<hal::GroupId> RollCall::groups() const {
  std::vector<hal::GroupId> groups;
  if (hears_all_) groups.push_back(hal::kDiscoveryGroup);
  for (std::size_t group = 0; group < pips_.groups(); ++group) groups.push_back(hal::pip_group(group));
  for (std::size_t cell = 0; cell < kCells; ++cell) {
    if (call_.cells[places_[cell]]) groups.push_back(hal::cell_group(cell));
  }
  return groups;
}

std::vector<DeviceId> RollCall::found() const {
  std::vector<DeviceId> ids;
  ids.reserve(found_.size());
  for (const auto& [id, found] : found_) ids.push_back(id);
  return ids;
}

bool RollCall::is_finding(LocalNs now) const {
  const double period_s = std::max((kCrowd + 1) / crowd_to_all(), 1.0);
  return !news_at_ ||
         now - *news_at_ < std::min(to_ns(kFindingPeriods * period_s) + kTransitNs, kLongestFindingNs);
}

// An arc's own count also bounds any arc within it. Beyond it, points on the ring fall at random, so its
// density bounds the rest.
RollCall::Count RollCall::count_among(double neighbours, std::uint32_t draw,
                                      std::span<const std::uint32_t> others) const {
  CallRecord::Call open = call_;
  open.strangers = pips_.strangers();
  const CallRecord::Rates fewest = rates_among(
      neighbours, std::min(crowd_to_all(), to_all_of(kWitnessCapacity) / real(bare_beacon_bytes())));
  open.rates = {std::min(open.rates.in_all, fewest.in_all), std::min(open.rates.to_all, fewest.to_all)};
  std::vector arcs{std::min(arc_within(draw), tracked_), tracked_};
  // A draw that has widened has a poor count of its own until its new cells have been called.
  if (const std::size_t known = record_.always_tracked(open); known < arcs[0]) arcs.push_back(known);
  const double tail = CallRecord::kTail * (2 / real(arcs.size()));
  std::vector<CallRecord::Hidden> counted;
  counted.reserve(arcs.size());
  for (const std::size_t arc : arcs)
    counted.push_back(!counted.empty() && arc == arcs[0] ? counted[0] : record_.hidden(arc, open, tail));
  const auto hidden_in = [&](std::size_t arc) {
    std::size_t least = CallRecord::kAnyNumber;
    for (std::size_t i = 0; i < arcs.size(); ++i) {
      std::size_t hidden = counted[i].most;
      if (arc > arcs[i]) {
        const std::size_t beyond =
            most_failures(listed_in(arcs[i]) + hidden + 1, real(arc - arcs[i]) / real(arcs[i]), tail);
        hidden += beyond - std::min(listed_in(arc) - listed_in(arcs[i]), beyond);
      }
      least = std::min(least, hidden);
    }
    return least;
  };
  Count count{hidden_in(arc_within(draw)),
              {},
              hidden_in(kCells),
              std::ranges::max(counted, {}, &CallRecord::Hidden::for_s).for_s};
  for (const std::uint32_t distance : others) count.in_others.push_back(hidden_in(arc_within(distance)));
  return count;
}

// The larger a crowd, the fewer beacons each member sends to all. So a crowd is excluded only at its own
// rates. Each count bounds the crowd, and so the rates of the next.
RollCall::Count RollCall::count_hidden(std::uint32_t draw, std::span<const std::uint32_t> others) const {
  constexpr double kSettledShare = 0.9;
  for (double most = real(found_.size() + CallRecord::kAnyNumber);;) {
    Count count = count_among(most, draw, others);
    const double before = std::exchange(most, real(found_.size() + count.in_all));
    if (most >= kSettledShare * before) return count;
  }
}

}  // namespace canopy::link
