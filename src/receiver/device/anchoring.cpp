#include "device/anchoring.h"

#include <utility>

#include "hal/network.h"
#include "integrity/place.h"

namespace canopy::device {
namespace {

// Anchors seldom give a narrower bound than this. A bound that was wider in one of the last epochs may be so
// in the next.
constexpr double kWideBoundM = 65;
constexpr int kWideEpochs = 5;
// After a fix that the anchors dispute, the bound rests on them for as long as that round's ranges last.
constexpr int kDisputedEpochs = 4;
// A device with a narrow bound still asks this often, so that it always has ranges that would show a jump.
constexpr int kWatchEpochs = 3;
// A device counts as faint once its own signal has given no place for this many fixes. Single ones often lack
// it.
constexpr int kOwnPlaceFixes = 8;
// A fix says where to find anchors for this long.
constexpr int kFixLifeEpochs = 5;
// Within this many epochs after a tunnel, the anchors in reach have been tried and their sessions are open.
constexpr int kEmergingEpochs = 6;
// A narrower group can hardly show that it is under no repeater, so only anchors give it a narrow bound.
constexpr double kTightSpanM = 60;
// The turns that peers keep. A small group has few pairs to range. A crowd's layout needs more, and so does a
// search for the signal.
constexpr int kGroupTurns = 1;
constexpr int kCrowdTurns = 3;
// A device in a crowd *rests* on its anchors after so many fixes in a row that are wide without them, and for
// so many epochs. It then asks them in their own round.
constexpr int kPoorFixes = 8;
constexpr int kRestingEpochs = 5;
constexpr double kGoodBoundM = 75;
// A ride can go about this far between such a round and the fix.
constexpr double kOwnRoundRideM = 8;
// More ranges to peers do not mend a bound that is this wide.
constexpr double kHopelessM = 500;
// The most that a device with peers spends on anchors that are probably out of reach. A crowd spends one.
constexpr int kSearchTurns = 3;
// A round's ranges serve four fixes.
constexpr double kLongestSavingS = 3;

}  // namespace

bool Anchoring::set_venues(std::shared_ptr<const bulletin::Venues> venues) {
  if (venues == venues_) return false;
  venues_ = std::move(venues);
  listed_.clear();
  if (!venues_) return true;
  for (int list = 0; const bulletin::Venue& venue : *venues_) {
    const auto& [wrong, anchors] = venue.anchors;
    // A list whose anchors may all be wrong says nothing, and no round can outvote more than a second's
    // turns.
    if (std::ssize(anchors) <= wrong || wrong >= hal::kRangingsPerSecond) continue;
    for (const bulletin::Anchor& anchor : anchors)
      listed_.insert({anchor.id, {.ecef = anchor.ecef, .exchanges = 0, .list = list, .wrong = wrong}});
    ++list;
  }
  return true;
}

std::vector<relative_nav::Anchor> Anchoring::layout_points() const {
  std::vector<relative_nav::Anchor> anchors;
  anchors.reserve(listed_.size());
  for (const auto& [id, disc] : listed_) anchors.push_back({id, disc.list, disc.wrong});
  return anchors;
}

// The layout knows neither an anchor's oscillator nor its height. So it takes a range only if that is nearly
// level and its clock's allowance is small, and as a plain distance.
std::optional<hal::RangingResult> Anchoring::for_layout(const hal::RangingResult& result,
                                                        const AnchorRanges::Measured& range) const {
  constexpr double kNearRiseM = 12;
  constexpr double kMostSlope = 0.3;
  constexpr double kMostLengtheningM = 3;
  if (!has_layout_use_ || range.lengthening_m > kMostLengtheningM || !fix_ecef_) return std::nullopt;
  const double rise_m = integrity::vertical_m(*fix_ecef_, listed_.at(result.peer).ecef);
  if (rise_m > std::max(kNearRiseM, kMostSlope * range.range_m)) return std::nullopt;
  if (result.distance_m) return result;
  return hal::RangingResult{.peer = result.peer,
                            .sent = result.sent_is_local ? result.sent : 0,
                            .distance_m = range.range_m + range.lengthening_m,
                            .token = result.token};
}

void Anchoring::take_from(hal::Readings& readings, LocalNs now) {
  if (readings.assistance) {
    assistance_ = *readings.assistance;
    // A crowd's partners come and go, which leaves a place for a try.
    if (int& places = readings.assistance->ranging_partners; places > 0) {
      const int held = is_crowd_ && answering() == 0 ? 0 : choice_.sessions();
      places = std::max(places - std::max(held, keeps_sessions_free() ? places / 2 : 0), 1);
    }
  }
  std::vector<hal::RangingResult> of_layout;
  std::erase_if(readings.ranging, [&](const hal::RangingResult& result) {
    failure_value_.note(result);
    if (!listed_.contains(result.peer)) return false;
    ++results_;
    if (failure_value_.is_in(result)) return true;
    if (const auto range = ranges_.add(result, now, assistance_)) {
      choice_.note_answer(result.peer, range->range_m);
      if (const auto plain = for_layout(result, *range)) of_layout.push_back(*plain);
    } else {
      ++dropped_results_;
    }
    return true;
  });
  readings.ranging.insert(readings.ranging.end(), of_layout.begin(), of_layout.end());
}

// A session lapses only after 10 s, so those that anchors will need after a tunnel must be freed in it. A
// wider group keeps them, since it has more to lose from a loose layout, and can bound itself.
bool Anchoring::keeps_sessions_free() const {
  return !listed_.empty() && emerging_epochs_ > 0 && span_m_ < kTightSpanM;
}

// The last fix, unless it lies far from the discs of all the anchors that answer.
Vec3 Anchoring::likely_ecef() const {
  const std::vector<integrity::AnchorDisc> heard = choice_.answering(listed_);
  const auto is_near_fix = [&](const integrity::AnchorDisc& disc) {
    return (disc.ecef - *fix_ecef_).norm() < disc.range_m + kWideBoundM;
  };
  if (fix_ecef_ && epochs_since_fix_ <= kFixLifeEpochs &&
      (heard.empty() || std::ranges::any_of(heard, is_near_fix)))
    return *fix_ecef_;
  return heard.empty() ? gnss::to_ecef(assistance_.position)
                       : std::ranges::min_element(heard, {}, &integrity::AnchorDisc::range_m)->ecef;
}

AnchorSearch::Clues Anchoring::clues() const {
  return {likely_ecef(), gnss::to_ecef(assistance_.position), assistance_.position_limit_m};
}

// These ranges also keep watch for a jump. If too few of them have made one round lately, the anchors' own
// round does that.
bool Anchoring::plan_among_peers(const Radio& radio) {
  const int places = assistance_.ranging_partners;
  const int turns = std::min(radio.turns, places > 0 ? places : radio.turns) / 2;
  const int least = choice_.least_round(listed_);
  if (!has_layout_use_ || needs_every_round() || resting_epochs_ > 0 || epochs_since_round_ >= kWatchEpochs ||
      std::min(answering(), turns) < least)
    return false;
  // Sessions that anchors hold must give ranges. A radio that needs none gains more from its peers.
  if (places == 0 && epochs_since_round_ < kWatchEpochs - 1) return true;
  among_peers_ = choice_.choose(listed_, {.clues = clues(),
                                          .turns = turns,
                                          .sessions = places > 0 ? turns : 0,
                                          .only_watches = true,
                                          .watchers = turns});
  return true;
}

void Anchoring::begin(Epoch epoch, LocalNs fix_at, const Radio& radio) {
  epoch_ = epoch;
  ranges_.begin(epoch, fix_at);
  exposure_.begin(epoch, fix_at);
  choice_.tick();
  const bool had_fix = fix_ecef_ && epochs_since_fix_++ == 0;
  for (int* left : {&wide_epochs_, &disputed_epochs_, &emerging_epochs_, &resting_epochs_})
    *left = std::max(*left - 1, 0);
  if (epochs_since_fix_ > kFixLifeEpochs) emerging_epochs_ = kEmergingEpochs;
  round_.clear();
  among_peers_.clear();
  turns_ = saved_turns_ = 0;
  is_crowd_ = radio.peers >= integrity::kEnvelope.sound_neighbours;
  // A small group loses more by a wrong anchor than it gains, and a guest reports no ranges.
  has_layout_use_ = is_crowd_ && !radio.is_guests;
  const bool is_needed = needs_every_round() || wide_epochs_ > 0;
  if (listed_.empty()) return;
  ++epochs_since_round_;
  if (had_fix && (plan_among_peers(radio) || (!is_needed && epochs_since_round_ < kWatchEpochs))) return;
  epochs_since_round_ = 0;

  const int peers = static_cast<int>(radio.peers);
  const int for_peers = std::min({peers, radio.turns / 2, is_crowd_ || !had_fix ? kCrowdTurns : kGroupTurns});
  const int least = choice_.least_round(listed_);
  // On the thinnest links the radio has one turn, and the peers have it in every other second.
  const double share = peers > 0 && radio.turns < 2 ? radio.turns / 2.0 : radio.turns - for_peers;
  const bool must_save = share < least;
  // The fix may rest on ranges to peers, so they always keep some turns.
  const double most_saved = had_fix ? radio.turns - 0.5 : share;
  if (must_save && !save_turns(least, std::max(share, std::min(least / kLongestSavingS, most_saved)))) return;
  const int turns = must_save ? least : static_cast<int>(share);
  const int places = assistance_.ranging_partners;
  round_ = choice_.choose(
      listed_, {.clues = clues(),
                .turns = turns,
                .search_turns = peers == 0 ? turns
                                           : std::clamp(turns / 2, 1,
                                                        is_crowd_ && !needs_every_round() ? 1 : kSearchTurns),
                .sessions = std::max(places - std::min(peers, places / 2), std::min(least, places - 1)),
                .only_watches = had_fix ? !is_needed : is_crowd_,
                .spares_turns = is_crowd_});
  if (must_save) {
    saved_turns_ = least;
    // One request to a peer would leave the hardware too few for this round.
    if (least == hal::kRangingsPerSecond) turns_ = radio.turns;
  } else {
    turns_ = waiting();
  }
}

// Takes `share` of this second's turns from the peers. True once they make a round.
bool Anchoring::save_turns(int round, double share) {
  turns_ = static_cast<int>(savings_ + share) - static_cast<int>(savings_);
  savings_ += share;
  if (savings_ < round) return false;
  savings_ = std::fmod(savings_, 1.0);
  return true;
}

std::vector<DeviceId> Anchoring::take_round(int most) {
  round_.resize(std::clamp(most, 0, waiting()));
  for (const DeviceId anchor : round_) choice_.note_request(anchor, assistance_.ranging_partners > 0);
  return std::exchange(round_, {});
}

DeviceId Anchoring::take_among_peers() {
  if (among_peers_.empty()) return 0;
  const DeviceId anchor = among_peers_.front();
  among_peers_.erase(among_peers_.begin());
  choice_.note_request(anchor, assistance_.ranging_partners > 0);
  return anchor;
}

// A solo device knows of no neighbour, and beacons list none whose datagrams are all lost. So all whom it
// hears may be a crowd's wrong fifth. Only ten neighbours and a signal of its own make that far-fetched.
void Anchoring::prepare(const integrity::Witnesses& witnesses, bool has_own_place,
                        const integrity::FeltRide& felt, double span_m) {
  span_m_ = span_m;
  const auto crowd = static_cast<double>(integrity::kEnvelope.sound_neighbours);
  if (has_own_place) own_place_fixes_ = kOwnPlaceFixes;
  may_miss_crowd_ =
      solo_ || (witnesses.is_discovered && (witnesses.heard() < crowd || own_place_fixes_ == 0));
  speed_.feel(epoch_, felt);
}

AnchorEvidence Anchoring::evidence(LocalNs fix_at, double doubt_s) const {
  AnchorEvidence evidence = ranges_.evidence(listed_, {fix_at, doubt_s, speed_.most_m_s()});
  if (evidence.discs.empty() && !listed_.empty()) evidence = exposure_.round().value_or(evidence);
  // Beacons' plain bound allows for a crowd that goes unheard, and a solo device's does not.
  evidence.stands_alone = solo_ || is_disputed();
  return evidence;
}

void Anchoring::weigh_own_round(const AnchorFinding& finding) {
  poor_fixes_ = finding.plain_bound_m > kGoodBoundM ? poor_fixes_ + 1 : 0;
  const double level_m = finding.level_m - finding.round.ride_m + kOwnRoundRideM;
  const bool is_hopeless = finding.plain_bound_m > kHopelessM;
  const bool has_waited = poor_fixes_ >= (resting_epochs_ > 0 ? 1 : kPoorFixes);
  if (is_hopeless ? level_m < kHopelessM : has_waited && level_m <= kGoodBoundM)
    resting_epochs_ = kRestingEpochs;
}

void Anchoring::note(const hal::Fix& fix, const AnchorFinding& finding) {
  state_ = finding.state;
  fix_ecef_ = gnss::to_ecef(fix.position);
  epochs_since_fix_ = 0;
  own_place_fixes_ = std::max(own_place_fixes_ - 1, 0);
  if (finding.plain_bound_m > kWideBoundM) wide_epochs_ = kWideEpochs + 1;
  weigh_own_round(finding);
  const int watchers = std::min(2 * choice_.least_round(listed_) - 1, answering());
  if (finding.round.age_s < 1 && watchers > 0 && std::ssize(finding.round.discs) >= watchers)
    epochs_since_round_ = 0;
  if (state_ == AnchorState::kDisagree || state_ == AnchorState::kSignalMoved)
    disputed_epochs_ = kDisputedEpochs;
  if (state_ == AnchorState::kSignalMoved) exposure_.keep(finding.round);
  if (state_ == AnchorState::kAgree || state_ == AnchorState::kDisagree)
    exposure_.note_agreement(finding.round);
  if (finding.level_m < integrity::kUnbounded) speed_.place({*fix_ecef_, finding.level_m});
}

}  // namespace canopy::device
