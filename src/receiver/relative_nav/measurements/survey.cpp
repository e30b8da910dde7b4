#include "relative_nav/measurements/survey.h"

#include <algorithm>
#include <map>
#include <utility>

#include "hal/network.h"

namespace canopy::relative_nav {
namespace {

// Edges are kept from this long before the solved instant. A motion sensor's heading errs in one way for
// about as long, which the bound relies on.
constexpr LocalNs kWindowNs = 50 * kNsPerSecond;
// A ranging that arrives later than this is dropped.
constexpr LocalNs kMostDelayNs = 25 * kNsPerSecond;
// Every edge is kept while it is this young, and after that while one end has fewer newer ones than
// most_rank_.
constexpr LocalNs kLeastWindowNs = 2500 * kNsPerMs;
// A device with no more partners than this is loosely held, and keeps this many edges.
constexpr std::size_t kFewPartners = 12;
constexpr int kRankWithFewPartners = 128;
// Of the older edges, each pair keeps one in each period of this length. Two in one period share their
// excess, and their devices have hardly moved.
constexpr LocalNs kPairSpacingNs = 2 * kNsPerSecond;
// From this age on, the error of a walker's steps since an edge outweighs its noise, and the periods are
// longer.
constexpr LocalNs kOldNs = 8 * kNsPerSecond;
constexpr LocalNs kOldSpacingNs = 6 * kNsPerSecond;
// Edges are kept until this long after the solved instant.
constexpr LocalNs kLeadNs = 1500 * kNsPerMs;
// From the start of the last epoch to the instant of this one.
constexpr LocalNs kTwoEpochsNs = 1500 * kNsPerMs;
constexpr LocalNs kSilenceNs = 4 * kNsPerSecond;
constexpr std::size_t kMostWaiting = 3 * kSlots * kMaxReportRangings;
constexpr std::size_t kMostEdges = 12 * kSlots * kMaxReportRangings;
// The errors of `now`, besides the delay of the samples.
constexpr LocalNs kEarliestNs = 50 * kNsPerMs;
constexpr LocalNs kMostBaseErrorNs = kNsPerMs;
// An oscillator that leaps further ahead spoils its track, and not only its clock.
constexpr LocalNs kMostLeapNs = kNsPerSecond;
// Half of the shortest time between one device's rangings. Two reports round a ranging's time differently.
constexpr LocalNs kSameRangingNs = kNsPerSecond / hal::kRangingsPerSecond / 2;
constexpr double kMotionSpanS = 0.1;

// The one base that equals `wrapped_ns` modulo 2^32 and lets the node's reports seem up to `earliest_ns`
// early.
void unwrap_base(Node& node, std::uint32_t wrapped_ns, LocalNs earliest_ns) {
  if (node.base_ns || !node.least_base_ns || node.foreign_timestamps) return;
  const std::int64_t least_ns = *node.least_base_ns - earliest_ns;
  node.base_ns = least_ns + static_cast<std::uint32_t>(wrapped_ns - static_cast<std::uint32_t>(least_ns));
}

// A delay only lowers a base, so the highest of the last few is the best.
void note_base(std::int64_t base_ns, std::span<std::int64_t> last_ns, std::optional<std::int64_t>& best_ns) {
  if (!best_ns) std::ranges::fill(last_ns, base_ns);
  std::shift_right(last_ns.begin(), last_ns.end(), 1);
  last_ns.front() = base_ns;
  best_ns = std::ranges::max(last_ns);
}

// False if an earlier report of the node has brought the same ranging.
bool remember_ranging(Node& node, const Ranging& ranging) {
  const auto is_same = [&](const std::pair<DeviceId, LocalNs>& known) {
    return known.first == ranging.peer && std::abs(known.second - ranging.at) < kSameRangingNs;
  };
  if (std::ranges::any_of(node.last_rangings, is_same)) return false;
  std::shift_right(node.last_rangings.begin(), node.last_rangings.end(), 1);
  node.last_rangings.front() = {ranging.peer, ranging.at};
  return true;
}

bool is_repeated_by(const Edge& edge, const Edge& newer, LocalNs instant) {
  const LocalNs spacing_ns = edge.at < instant - kOldNs ? kOldSpacingNs : kPairSpacingNs;
  return edge.at / spacing_ns == newer.at / spacing_ns;
}

}  // namespace

Survey::Survey(DeviceId self) {
  ids_[kSelf] = self;
  nodes_[kSelf].id = self;
  nodes_[kSelf].base_ns = nodes_[kSelf].least_base_ns = 0;
}

void Survey::add_readings(const hal::Readings& readings, LocalNs now) {
  Node& self = nodes_[kSelf];
  if (readings.neighbours) std::ranges::sort(neighbours_.emplace(*readings.neighbours));
  for (const hal::MotionSample& sample : readings.motion) {
    if (motion_gate_.trusts(sample))
      self.track.add(sample.at, {sample.east_m_s, sample.north_m_s}, kMotionSpanS);
  }
  for (const hal::AccelerationSample& sample : readings.acceleration) calm_watch_.add(sample);
  for (const hal::BarometerSample& sample : readings.barometer) {
    if (!std::isfinite(sample.height_m)) continue;
    self.reading_m = sample.height_m;
    self.reading_at = sample.at;
    self.datum = {sample.is_pressure_height, std::isfinite(sample.reference_error_m.value_or(0))
                                                 ? sample.reference_error_m
                                                 : std::nullopt};
  }
  if (readings.assistance) {
    const double delay_s = readings.assistance->sample_delay_s.value_or(hal::kMostSampleDelayS);
    sample_delay_ns_ = std::llround(std::min(delay_s, hal::kMostSampleDelayS) * 1e9);
  }
  const bool has_ended = self.reading_m && std::abs(now - self.reading_at) > hal::BarometerSample::kLifeNs;
  if (has_ended) {
    self.reading_m.reset();
    self.datum.reset();
  }
  if (has_ended || !readings.barometer.empty()) shift_heights();
  known_foreign_ = readings.foreign_timestamps;
  has_site_ = has_site_ || readings.site;
  judge_own_timestamps();
  for (const hal::RangingResult& result : readings.ranging) add_own_ranging(result, now);
}

void Survey::shift_heights() {
  std::vector<Datum> stated;
  for (const Node& peer : std::span(nodes_).subspan(1)) {
    if (peer.datum) stated.push_back(*peer.datum);
  }
  // Without a barometer, any datum serves that keeps the peers' heights.
  const bool takes_peers = !nodes_[kSelf].datum && !stated.empty();
  const Datum own =
      takes_peers ? Datum{2 * std::ranges::count(stated, true, &Datum::is_pressure) > std::ssize(stated)}
                  : own_datum();
  const DatumShifts shifts(own, stated);
  for (Node& node : nodes_) {
    // A daemon that states none is an old one, and most likely writes this device's form.
    node.shift_m = node.reading_m ? shifts.shift_m(node.datum.value_or(own)) : std::nullopt;
    node.height_m =
        node.reading_m && node.shift_m ? std::optional(*node.reading_m + *node.shift_m) : std::nullopt;
  }
  are_shifts_stale_ = false;
}

void Survey::judge_own_timestamps() {
  nodes_[kSelf].foreign_timestamps = known_foreign_ || stamp_clock_.is_foreign();
  for (int slot = 1; slot < kSlots && nodes_[kSelf].foreign_timestamps; ++slot) forget_clock(slot);
}

LocalNs Survey::earliest_ns() const { return kEarliestNs + sample_delay_ns_; }

void Survey::drop_own_ranges(double range_m) {
  std::erase_if(own_rangings_, [&](const OwnRanging& own) { return own.ranging.range_m == range_m; });
  std::erase_if(waiting_,
                [&](const Waiting& each) { return each.from == kSelf && each.ranging.range_m == range_m; });
  std::erase_if(edges_, [&](const Edge& edge) {
    return edge.from == kSelf && edge.range_m == static_cast<float>(range_m);
  });
}

void Survey::add_own_ranging(const hal::RangingResult& result, LocalNs now) {
  Node& self = nodes_[kSelf];
  std::optional<Ranging> ranging = to_ranging(result);
  if (!ranging || result.peer == self.id) return;
  if (!is_surveyed(result) && failure_value_.note(result)) drop_own_ranges(ranging->range_m);
  if (has_failed(result)) return;
  const std::optional<LocalNs> began = stamp_clock_.date(result, now, sample_delay_ns_);
  judge_own_timestamps();
  if (!began || now - *began > kMostDelayNs) {
    ++undated_rangings_;
    return;
  }
  if (!ranging->offset_ns || self.foreign_timestamps || *began != result.sent)
    *ranging = {ranging->peer, *began, {}, ranging->range_m};
  const std::optional<int> slot = slot_of(result.peer);
  if (slot && ranging->offset_ns && !self.refuted_timestamps && !nodes_[*slot].refuted_timestamps) {
    // The peer timed its turnaround on its own oscillator.
    ranging->range_m +=
        nodes_[*slot].base_rate * seconds(result.peer_replied - result.peer_received) * kLightSpeed / 2;
    ranging->range_m = std::clamp(ranging->range_m, kShortestRangeM, kLongestRangeM);
  }
  if (own_rangings_.size() == kMaxReportRangings) own_rangings_.erase(own_rangings_.begin());
  own_rangings_.push_back({*ranging, now});
  add_waiting(kSelf, *ranging);

  // This device has the whole offset, where reports carry its low bits.
  if (!slot || !ranging->offset_ns || nodes_[*slot].foreign_timestamps) return;
  Node& node = nodes_[*slot];
  const std::int64_t offset_ns = clock_offset_ns(result);
  if (std::abs(node.base_ns.value_or(offset_ns) - offset_ns) > kMostBaseErrorNs) forget_clock(*slot);
  if (!node.base_ns && offset_ns > node.least_base_ns.value_or(0) - earliest_ns()) node.base_ns = offset_ns;
  if (node.base_ns) node.ranged_at = result.sent;
}

// A sender that does not know the time is taken to have the usual link. One whose time is wrong misdates only
// its own measurements, and by no more than a slow link would.
LocalNs Survey::age_ns(std::optional<double> stated_s) {
  constexpr double kOldestS = 1.5;
  constexpr int kMemoryReports = 16;
  if (!stated_s) return usual_age_ns_;
  const LocalNs age_ns = std::llround(std::clamp(*stated_s, 0.0, kOldestS) * 1e9);
  usual_age_ns_ += (age_ns - usual_age_ns_) / kMemoryReports;
  return age_ns;
}

void Survey::add_report(DeviceId from, const Report& report, LocalNs now, std::optional<double> age_s) {
  const std::int64_t least_ns = report.at - now;
  if (const std::optional<int> known = slot_of(from)) {
    Node& node = nodes_[*known];
    node.foreign_timestamps = report.foreign_timestamps;
    if (node.foreign_timestamps) forget_clock(*known);
    const std::int64_t delay_ns = node.base_ns.value_or(node.least_base_ns.value_or(0)) - least_ns;
    if (delay_ns > kSilenceNs - sample_delay_ns_) return;
    if (delay_ns < -earliest_ns()) forget_clock(*known);
    if (delay_ns < -kMostLeapNs) forget(*known);
  }
  const int slot = claim_slot(from, now);
  Node& node = nodes_[slot];
  if (std::ranges::find(node.last_reports, report.at) != node.last_reports.end()) return;
  if (report.at < node.last_reports.back()) return;
  if (report.at > node.last_reports.front()) {
    node.track.add(report.at, report.velocity_m_s, 1);
    node.calm = report.calm;
    node.reading_at = report.at;
    const std::optional<Datum> datum = report.height_m ? report.datum : std::nullopt;
    const bool keeps_shifts = node.shift_m && report.height_m && node.datum == datum && !are_shifts_stale_;
    node.reading_m = report.height_m;
    node.datum = datum;
    if (keeps_shifts) {
      node.height_m = *report.height_m + *node.shift_m;
    } else {
      shift_heights();
    }
  }
  node.foreign_timestamps = report.foreign_timestamps;
  node.last_reports.back() = report.at;
  std::ranges::sort(node.last_reports, std::greater());
  note_base(least_ns, node.arrival_bases_ns, node.least_base_ns);
  // The highest of a few guesses is about 0.1 s too high, which would add 10 m to the reach of a ride.
  if (std::exchange(node.is_age_guessed, !age_s) && age_s) node.sent_base_ns.reset();
  note_base(least_ns + age_ns(age_s), node.sent_bases_ns, node.sent_base_ns);
  for (const Ranging& ranging : report.rangings) {
    if (remember_ranging(node, ranging)) add_waiting(slot, ranging);
  }
}

Report Survey::take_report(LocalNs now) {
  const Node& self = nodes_[kSelf];
  Report report{
      now, self.track.velocity_m_s(now - kNsPerSecond / 2, 1), self.reading_m, {}, self.foreign_timestamps};
  for (OwnRanging& own : own_rangings_) {
    if (std::exchange(own.reported, true) && std::abs(now - own.arrived_at) >= kNsPerSecond) continue;
    Ranging& ranging = report.rangings.emplace_back(own.ranging);
    const std::optional<int> slot = slot_of(ranging.peer);
    if (!slot || !ranging.offset_ns) continue;
    // A report gives times in whole milliseconds, in half of which two cheap oscillators can part by 15 m.
    const LocalNs step_ns = (ranging.at + kNsPerMs / 2) / kNsPerMs * kNsPerMs - ranging.at;
    *ranging.offset_ns +=
        static_cast<std::uint32_t>(std::llround(nodes_[*slot].base_rate * static_cast<double>(step_ns)));
  }
  return report;
}

// Where samples are dated by their arrival, a reading may be dated early by their delay.
std::optional<Calm> Survey::own_calm() const {
  std::optional<Calm> calm = calm_watch_.calm(nodes_[kSelf].track);
  if (calm) calm->from += sample_delay_ns_;
  return calm;
}

// An anchor takes no slot that a peer holds, so a forger that names many cannot displace anyone.
void Survey::hear_anchors(LocalNs instant) {
  if (anchors_.empty()) return;
  for (const Waiting& waiting : waiting_) {
    const DeviceId id = waiting.ranging.peer;
    const auto anchor = std::ranges::lower_bound(anchors_, id, {}, &Anchor::id);
    if (anchor == anchors_.end() || anchor->id != id || id == ids_[kSelf]) continue;
    if (slot_of(id) || std::ranges::count(ids_, 0) > 0) nodes_[claim_slot(id, instant)].anchor = *anchor;
  }
}

int Survey::wrong_anchors() const {
  std::map<int, int> counts;  // by list
  int wrong = 0;
  for (const Node& node : nodes_)
    wrong += node.anchor && ++counts[node.anchor->list] <= node.anchor->wrong ? 1 : 0;
  return wrong;
}

Survey::Renewed Survey::advance(LocalNs instant) {
  nodes_[kSelf].calm = own_calm();
  hear_anchors(instant);
  for (int slot = 1; slot < kSlots; ++slot) {
    if (nodes_[slot].id != 0 && std::abs(instant - nodes_[slot].heard_at) > kSilenceNs) forget(slot);
  }
  std::erase_if(
      edges_, [&](const Edge& edge) { return edge.at < instant - kWindowNs || edge.at > instant + kLeadNs; });
  for (Edge& edge : edges_) edge.fresh = false;
  stranger_ranges_.clear();
  spread_bases();
  std::vector<Check> checks;
  for (const Waiting& waiting : waiting_) admit(waiting, instant, checks);
  waiting_.clear();
  forget_leapers(checks);
  thin_edges(instant);
  rank_edges(instant);
  return std::exchange(renewed_, {});
}

double Survey::rise_m(int from, int to) const {
  const std::optional<double>& from_m = nodes_[from].height_m;
  const std::optional<double>& to_m = nodes_[to].height_m;
  return from_m && to_m ? *to_m - *from_m : 0;
}

// Where ranging is short, a device has few partners and ranges each of them several times a second. A walker
// meets others over time, and sees the same ones from other places, which ties it far better than repeats do.
void Survey::thin_edges(LocalNs instant) {
  std::vector<std::uint16_t> next_kept(kSlots * (kSlots + 1) / 2);  // each pair's next newer edge, or 0
  for (std::size_t i = edges_.size(); i-- > 0;) {
    Edge& edge = edges_[i];
    if (edge.at > instant - kLeastWindowNs) continue;
    const int low = std::min<int>(edge.from, edge.to);
    const int high = edge.from + edge.to - low;
    std::uint16_t& next = next_kept[high * (high + 1) / 2 + low];
    if (next != 0 && is_repeated_by(edge, edges_[next], instant)) {
      edge.at = kLongAgo;
    } else {
      next = static_cast<std::uint16_t>(i);
    }
  }
  std::erase_if(edges_, [](const Edge& edge) { return edge.at == kLongAgo; });
}

// Edges are admitted epoch by epoch, so their order is near enough that of time.
void Survey::rank_edges(LocalNs instant) {
  BySlot<int> newer{};
  BySlot<SlotSet> partners{};
  BySlot<std::size_t> degrees{};
  const auto rank_at = [&](int slot, int other) {
    const int rank = newer[slot]++;
    if (degrees[slot] > kFewPartners) return rank;
    degrees[slot] += partners[slot][other] ? 0 : 1;
    partners[slot][other] = true;
    const bool is_loose = degrees[slot] <= kFewPartners && rank < kRankWithFewPartners;
    return is_loose ? std::min(rank, 1) : rank;
  };
  for (auto edge = edges_.rbegin(); edge != edges_.rend(); ++edge) {
    const int rank = std::min(rank_at(edge->from, edge->to), rank_at(edge->to, edge->from));
    edge->rank = edge->at > instant - kLeastWindowNs ? 0 : std::min(rank, most_rank_);
  }
  std::erase_if(edges_, [&](const Edge& edge) { return edge.rank == most_rank_; });
}

// One failure may be a forged report. If this device has leapt, every base is wrong.
void Survey::forget_leapers(std::span<const Check> checks) {
  constexpr int kLeastFailures = 2;
  if (std::ranges::none_of(checks, &Check::failed)) return;
  for (const Change& change : find_changes(checks, kLeastFailures, 0)) {
    for (int slot = 1; slot < kSlots; ++slot) {
      if (change.slot == slot || change.slot == kSelf) forget_clock(slot);
    }
  }
}

// Each pass gives a base to the neighbours of those that have one.
void Survey::spread_bases() {
  constexpr int kMostPasses = 4;
  const auto count = [&] {
    return std::ranges::count_if(nodes_, [](const Node& n) { return n.id != 0 && !n.base_ns; });
  };
  for (std::ptrdiff_t pass = 0, before = 0; pass < kMostPasses && std::exchange(before, count()) != count();
       ++pass) {
    for (const auto& [ranging, from_slot] : waiting_) {
      const std::optional<int> slot = ranging.offset_ns ? slot_of(ranging.peer) : std::nullopt;
      if (!slot) continue;
      Node& from = nodes_[from_slot];
      Node& to = nodes_[*slot];
      if (from.foreign_timestamps || to.foreign_timestamps) continue;
      if (from.base_ns)
        unwrap_base(to, static_cast<std::uint32_t>(*from.base_ns) + *ranging.offset_ns, earliest_ns());
      if (to.base_ns)
        unwrap_base(from, static_cast<std::uint32_t>(*to.base_ns) - *ranging.offset_ns, earliest_ns());
    }
  }
}

void Survey::admit(const Waiting& waiting, LocalNs instant, std::vector<Check>& checks) {
  const Ranging& ranging = waiting.ranging;
  const std::optional<int> slot = slot_of(ranging.peer);
  if (!slot) stranger_ranges_.push_back({ranging.peer, waiting.from, ranging.range_m});
  if (!slot || *slot == waiting.from) return;
  const Node& from = nodes_[waiting.from];
  const Node& to = nodes_[*slot];
  LocalNs at = ranging.at - from.time_base_ns();
  at -= std::llround(from.base_rate * static_cast<double>(at - from.base_at));
  const auto to_slot = static_cast<std::uint8_t>(*slot);
  std::optional<std::uint32_t> offset_ns = ranging.offset_ns;
  if (!from.base_ns || !to.base_ns || from.foreign_timestamps || to.foreign_timestamps) offset_ns.reset();
  if (offset_ns) {
    const auto unexplained_ns =
        static_cast<std::int32_t>(*offset_ns - static_cast<std::uint32_t>(*to.base_ns - *from.base_ns));
    const bool leapt = std::abs(std::int64_t{unexplained_ns}) > kMostBaseErrorNs;
    checks.push_back({waiting.from, to_slot, leapt, at});
    if (leapt) return;
  }
  if (at < instant - kMostDelayNs || at > instant + kLeadNs || edges_.size() == kMostEdges) return;
  const Vec2 from_walked_m = from.walked_m(at);
  edges_.push_back({at, to.walked_m(at) - from_walked_m, from_walked_m, offset_ns,
                    static_cast<float>(ranging.range_m), static_cast<float>(rise_m(waiting.from, *slot)),
                    waiting.from, to_slot});
}

void Survey::move_base(int slot, std::int64_t by_ns, double rate, LocalNs instant) {
  Node& node = nodes_[slot];
  if (!node.base_ns) return;
  *node.base_ns += by_ns;
  node.base_rate = rate;
  node.base_at = instant;
}

void Survey::forget(int slot) {
  if (nodes_[slot].id == 0) return;
  nodes_[slot] = {};
  are_shifts_stale_ = true;
  ids_[slot] = 0;
  renewed_.devices.set(slot);
  renewed_.clocks.set(slot);
  std::erase_if(waiting_, [&](const Waiting& waiting) { return waiting.from == slot; });
  std::erase_if(edges_, [&](const Edge& edge) { return edge.from == slot || edge.to == slot; });
}

void Survey::forget_clock(int slot) {
  if (!nodes_[slot].base_ns) return;
  nodes_[slot].base_ns.reset();
  nodes_[slot].ranged_at = kLongAgo;
  nodes_[slot].base_rate = 0;
  renewed_.clocks.set(slot);
  for (Edge& edge : edges_) {
    if (edge.from == slot || edge.to == slot) edge.offset_ns.reset();
  }
}

bool Survey::may_have_left(int slot, LocalNs instant) const {
  const Node& node = nodes_[slot];
  const bool is_listed = !neighbours_ || std::ranges::binary_search(*neighbours_, node.id);
  return slot != kSelf && (!is_listed || node.heard_at < instant - kTwoEpochsNs);
}

std::optional<int> Survey::slot_of(DeviceId id) const {
  const auto found = std::ranges::find(ids_, id);
  if (id == 0 || found == ids_.end()) return std::nullopt;
  return static_cast<int>(found - ids_.begin());
}

// A free slot has never been heard from, so it goes first.
int Survey::claim_slot(DeviceId id, LocalNs now) {
  std::optional<int> slot = slot_of(id);
  if (!slot) {
    slot = std::ranges::min_element(nodes_.begin() + 1, nodes_.end(), {}, &Node::heard_at) - nodes_.begin();
    forget(*slot);
    renewed_.devices.set(*slot);
    renewed_.clocks.set(*slot);
    nodes_[*slot].id = id;
    ids_[*slot] = id;
  }
  nodes_[*slot].heard_at = std::max(nodes_[*slot].heard_at, now);
  return *slot;
}

void Survey::add_waiting(int from, const Ranging& ranging) {
  if (waiting_.size() < kMostWaiting) waiting_.push_back({ranging, static_cast<std::uint8_t>(from)});
}

}  // namespace canopy::relative_nav
