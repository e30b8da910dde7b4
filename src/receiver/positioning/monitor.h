// Feeds the integrity module's memory from epoch to epoch: the census of witnesses, the own signal's track
// and the usual power.
#pragma once

#include "correlation/window.h"
#include "integrity/own_signal.h"
#include "integrity/repeater.h"
#include "integrity/split_crowd.h"
#include "integrity/venue_noise.h"
#include "integrity/vouched_pool.h"
#include "positioning/anchored_fix.h"
#include "positioning/bound_cause.h"
#include "positioning/fix.h"
#include "positioning/pool_check.h"
#include "positioning/recent_fixes.h"
#include "sharing/inbox.h"

namespace canopy::device {

class Monitor {
 public:
  explicit Monitor(DeviceId self) : self_(self) {}

  // `is_exact` if the list is never out of date.
  void list(std::span<const DeviceId> neighbours, bool is_exact = false) {
    census_.list(neighbours);
    list_is_exact_ = is_exact;
  }
  // Of a device without a link: whether ten neighbours may be in reach all the same.
  void allow_for_unheard_crowd(bool may_be_there) { may_be_in_unheard_crowd_ = may_be_there; }
  // As it comes, without the barometer's height.
  void assist(const hal::Assistance& assistance);
  void hear(const link::Received& received);
  // The oscillator has stood still, so nothing shows that the pool has stayed with the device.
  void note_suspend();

  // The device's own grid, and what it takes to read it on its own axes.
  struct Own {
    const NamedGrid& grid;
    Sky sky;  // of the grid's reference
    double time_limit_s = 0;
    bool knows_time = false;
  };
  // What the device holds when an epoch's fusion starts.
  struct Observation {
    const Reference& reference;
    const Sky& sky;
    std::span<const NamedGrid* const> peers;            // the latest grid of each
    std::span<const relative_nav::SkyPosition> places;  // of the grids that are fused, each by itself
    const std::optional<Own>& own;                      // the parts that are durable
    const relative_nav::Neighbourhood& neighbourhood;
    Vec2 carried_m_s = Vec2::Zero();  // the ride that the last solutions have shown
    link::Sample sample;
  };
  // Before update(), with what holds in that epoch.
  void tell(const std::optional<integrity::MeasuredIonosphere>& measured) { storm_.tell(measured); }
  // Called once in each epoch, before the fusion.
  void update(const Observation& observation);

  // Whether a grid holds enough signal for its sender to count as a witness.
  static bool is_witness(const Grid& grid);

  // Fills in what a fix takes from memory. With `trusts_no_peer`, the sums may hold peers that are set aside.
  void brief(Setting& setting, const Sums& sums, bool trusts_no_peer = false) const;
  // Whether strong peers are in doubt only because a wide repeater cannot be excluded.
  bool only_doubts_finders() const {
    return repeater_.is_possible() && !repeater_.is_shown && !strong_peers_.empty() &&
           !hypothesis(own_).is_refused;
  }
  // The check of a pool that beacons list, as this epoch would leave it.
  PoolCheck pool_check_after(const PoolCheck::Sighting& sighting) const;
  integrity::VouchedPool::Sighting sighting_of(const Setting& setting, const Solution& pool) const;
  bool is_pool_unchecked() const {
    return witnesses_.is_discovered && pool_check_.has_begun() && !pool_check_.is_settled();
  }
  // Changes a briefed setting to allow for all peers being wrong, as far as the check leaves that open.
  void doubt_pool(Setting& setting, const Solution& pool, const PoolCheck& check) const;
  // Changes a briefed setting to allow for the own signal and all `peers` being wrong.
  void rest_on_assistance(Setting& setting, std::size_t peers) const;
  // Adds what it takes to be true in this epoch to the claims of an audit. Unless `counts_peers`, the bound
  // allows for all peers being wrong.
  void claim(hal::Claims& claims, bool counts_peers) const;
  // By beacons, the bound of a sound signal rests on its own check of the pool, and on no count of wrong
  // peers.
  hal::Premise premise_of_count() const {
    using Signal = hal::Premise::OwnSignal;
    return {.own_signal = witnesses_.is_discovered ? Signal::kMoved : Signal::kAny};
  }
  // Whether a peer's grid must stay out of a pool that the bound rests on.
  bool sets_aside(DeviceId peer) const { return peer != self_ && repeater_.leaves_out(peer); }
  const integrity::RepeaterVerdict& repeater() const { return repeater_; }
  std::size_t most_wrong_among(std::span<const DeviceId> peers) const {
    return census_.wrong_among(peers).most();
  }
  double witness(DeviceId peer) const { return census_.witness(peer); }
  const integrity::Witnesses& witnesses() const { return witnesses_; }
  // Whether the own signal is sound, as far as the envelope lets it be otherwise.
  bool trusts_own_signal() const { return !hypothesis(own_).is_open; }
  // Whether it is, but for a jump that its places are too vague to exclude.
  bool has_nothing_against_own_signal() const {
    const integrity::OwnSignal::Hypothesis moved = hypothesis(own_);
    return !moved.is_open || (own_ && moved.before_jump && !may_be_repeated());
  }
  // Whether the own signal should say where to look, even in an epoch that cannot exclude a jump. A device
  // with under three witnesses owes the fixes that it would have alone.
  bool steers_as_alone() const {
    return has_nothing_against_own_signal() ||
           (witnesses_.known < 3 && !may_be_repeated() && !hypothesis(own_).is_displaced);
  }
  // About the longest distance between two of the devices that ranges place.
  double span_m() const { return span_m_; }
  bool has_own_place() const { return own_.has_value(); }
  double most_confidence(Epoch epoch, int peers) const { return recent_.most_confidence(epoch, peers); }

  // What an epoch's fusion found.
  struct Findings {
    std::optional<integrity::Place> by_peers;
    std::vector<integrity::Power> powers;  // of the pool
    std::vector<integrity::Pseudorange> ranges;
    double time_limit_s = 0;
    double storm = integrity::kNoStorm;  // by the misfit
    bool is_loose = false;               // ranges do not tie the device to its pool
    std::optional<PoolCheck> pool_check{};
    std::optional<integrity::VouchedPool::Sighting> pool{};  // if beacons list it
    std::optional<Vec3> pool_ecef{};                         // if the pool proves a lock
    bool is_vouched = false;                                 // `by_peers` rests on a crowd that has gone
  };
  // After the fix, if no own part was durable: keeps the signal's track going for later epochs.
  void follow_unlogged(const Own& own);
  // Ends the epoch.
  void learn(const Findings& findings);
  void note(const hal::Fix& fix, const AnchorFinding& anchors = {});
  // Of the last fix that was noted.
  BoundCause bound_cause() const { return bound_cause_; }

  // What must outlast a restart.
  Bytes state() const {
    Bytes state = own_signal_.state();
    recent_.append_to(state);
    return state;
  }
  // Whether a restart before the next grid's sync would miss some of it.
  bool is_state_urgent() const { return recent_.is_unforeseen(epoch_); }
  void restore(ByteView state) { own_signal_.restore(recent_.restore(state)); }

 private:
  void count_witnesses(const Observation& observation);
  void test_for_repeater(const Observation& observation);
  void test_for_split(const Observation& observation);
  void follow_shown_repeater();
  bool repeater_costs_peers() const;
  void rest_on_former_crowd(Setting& setting, const Solution& pool) const;
  void follow_pool(const Findings& findings);
  bool may_be_repeated() const { return repeater_.is_possible() || repeated_epochs_ > 0; }
  std::optional<integrity::OwnSighting> sight(const Own& own);
  integrity::Place place_of(const Solution& own, const Reference& reference) const;
  integrity::OwnSignal::Hypothesis hypothesis(const std::optional<integrity::Place>& own) const;
  integrity::OwnSignal::Hypothesis hypothesis_for_bound(const std::optional<integrity::Place>& own) const;
  bool may_have_jumped_unheard(const std::optional<integrity::Place>& own) const {
    return may_be_in_unheard_crowd_ && own && own_signal_.may_follow_jump(*own);
  }
  integrity::WrongPeers wrong_peers() const;
  integrity::Place assisted_place() const;
  // A place that holds the device even if its own signal has been moved, and that needs no pool.
  struct Fallback {
    const char* kind;  // of its claim
    integrity::Place place;
  };
  std::vector<Fallback> fallbacks(const integrity::OwnSignal::Hypothesis& moved,
                                  const std::optional<integrity::Place>& own) const;

  DeviceId self_;
  integrity::Census census_;
  integrity::OwnSignal own_signal_;
  integrity::SplitCrowd split_;
  PoolCheck pool_check_;
  integrity::VouchedPool vouched_;
  integrity::PowerMonitor power_;
  integrity::VenueNoise venue_noise_;
  integrity::VenueNoise own_harshness_;
  integrity::StormMemory storm_;
  RecentFixes recent_;
  BoundCause bound_cause_ = BoundCause::kNarrow;
  int repeated_epochs_ = 0;  // in a row that have shown a wide repeater at the own signal's place
  int unshown_epochs_ = 0;   // since the last of those
  double moved_by_anchors_s_ = -integrity::kUnbounded;  // the `age_s_` at which they last showed a move
  hal::Assistance assistance_;
  bool list_is_exact_ = false;
  bool may_be_in_unheard_crowd_ = false;
  std::optional<double> last_s_;  // the last epoch, on the oscillator
  double age_s_ = 0;              // since the first one
  std::optional<integrity::Place> last_lock_;
  double last_lock_s_ = 0;            // its `age_s_`
  std::optional<Reference> untimed_;  // of the last own place, if the time was not known then

  // Of the open epoch.
  Epoch epoch_ = 0;
  integrity::Witnesses witnesses_;
  std::optional<integrity::Place> own_;
  std::optional<Vec2> sighted_m_s_;
  integrity::RepeaterVerdict repeater_;
  std::vector<DeviceId> strong_peers_;
  double span_m_ = 0;
  std::optional<integrity::Place> in_reach_;
  std::vector<integrity::Pseudorange> own_ranges_;
};

}  // namespace canopy::device
