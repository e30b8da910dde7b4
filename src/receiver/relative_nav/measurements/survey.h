// The raw evidence of the last few seconds: who is there, and every ranging among them, on one time scale.
#pragma once

#include "relative_nav/measurements/anchor.h"
#include "relative_nav/measurements/changes.h"
#include "relative_nav/measurements/dead_reckoning.h"
#include "relative_nav/measurements/failure_value.h"
#include "relative_nav/measurements/motion_gate.h"
#include "relative_nav/measurements/report.h"
#include "relative_nav/measurements/stamp_clock.h"

namespace canopy::relative_nav {

// Four seconds of the rangings that one device makes and answers.
inline constexpr int kUsualRank = 64;

struct Node {
  DeviceId id = 0;  // 0 if the slot is free
  LocalNs heard_at = kLongAgo;
  // Its oscillator's reading minus this device's, to well under a millisecond, if timestamps give it.
  std::optional<std::int64_t> base_ns;
  LocalNs ranged_at = kLongAgo;  // when an exchange of this device's own last showed that
  double base_rate = 0;          // by which that has grown since `base_at`, once the clocks have been solved
  LocalNs base_at = 0;
  // The same from the arrival of its last reports: too low by the least of their delays.
  std::optional<std::int64_t> least_base_ns;
  std::array<LocalNs, 4> last_reports{};           // the newest first
  std::array<std::int64_t, 4> arrival_bases_ns{};  // of the last to arrive
  // The same from the times at which those were sent. By its arrival a range would seem newer than it is, and
  // would seem to exclude a ride that began after it.
  std::optional<std::int64_t> sent_base_ns;
  std::array<std::int64_t, 4> sent_bases_ns{};
  bool is_age_guessed = false;  // of its last report
  // The peer and the time of the rangings in its last reports, which may overlap.
  std::array<std::pair<DeviceId, LocalNs>, 2 * kMaxReportRangings> last_rangings{};
  std::optional<Anchor> anchor;     // if it is one
  bool foreign_timestamps = false;  // by its own report
  bool refuted_timestamps = false;  // by the satellite signal
  DeadReckoning track;              // on its own oscillator
  std::optional<Calm> calm;         // likewise, and by its own word
  std::optional<double> reading_m;  // of its barometer
  LocalNs reading_at = 0;           // on its own oscillator
  std::optional<Datum> datum;
  std::optional<double> shift_m;   // from its datum to this device's
  std::optional<double> height_m;  // that reading on this device's datum

  // The best of the bases.
  std::int64_t time_base_ns() const { return base_ns.value_or(sent_base_ns.value_or(0)); }
  Vec2 walked_m(LocalNs own_time) const { return track.position_m(own_time + time_base_ns()); }
};

struct Edge {
  LocalNs at = 0;  // on this device's oscillator
  Vec2 walked_m;   // by `to`, less that by `from`, each from its track's origin
  Vec2 from_walked_m;
  std::optional<std::uint32_t> offset_ns;
  float range_m = 0;
  float rise_m = 0;  // of `to` above `from` by their barometers, when it was admitted
  std::uint8_t from = 0;
  std::uint8_t to = 0;
  // 0 if it is recent. Otherwise the number of newer edges at the end that has fewer, but at most 1 for an
  // end with few partners.
  std::uint8_t rank = 0;
  bool fresh = true;  // admitted by the last advance()
};

// A ranging with a neighbour whose reports this device does not get.
struct StrangerRange {
  DeviceId stranger = 0;
  int from = 0;
  double range_m = 0;
};

class Survey {
 public:
  explicit Survey(DeviceId self);

  void add_readings(const hal::Readings& readings, LocalNs now);
  // Whether a result has the distance that this device's driver gives for a failed exchange.
  bool has_failed(const hal::RangingResult& result) const {
    return !is_surveyed(result) && failure_value_.is_in(result);
  }
  // The results so far that were not used, because nothing showed when their exchanges took place.
  std::uint64_t undated_rangings() const { return undated_rangings_; }
  void add_report(DeviceId from, const Report& report, LocalNs now, std::optional<double> age_s = {});
  // Sorted by id. Each has a slot while ranges to it come, from this device or in a peer's report.
  void set_anchors(std::vector<Anchor> anchors) { anchors_ = std::move(anchors); }
  const std::vector<Anchor>& anchors() const { return anchors_; }
  bool is_anchor(DeviceId id) const { return std::ranges::binary_search(anchors_, id, {}, &Anchor::id); }
  // How many of those that have a slot may be wrong.
  int wrong_anchors() const;
  // This device's measurements of the last second, and any older ones that no report has carried yet.
  Report take_report(LocalNs now);

  // Up to the accelerometer's newest reading.
  std::optional<Calm> own_calm() const;

  // Since the last advance().
  struct Renewed {
    SlotSet devices;  // the slots whose holders have changed
    SlotSet clocks;   // those, and the ones whose oscillators have leapt
  };
  // Drops what is too old for `instant` and admits what has arrived.
  Renewed advance(LocalNs instant);
  // From the next advance() on, keeps at least this many of each device's newest rangings. Under 256.
  void keep_at_least(int rangings) { most_rank_ = std::max(rangings, kUsualRank); }
  void refute_timestamps(int slot, bool refuted) { nodes_[slot].refuted_timestamps = refuted; }
  // Follows a peer's oscillator as it drifts.
  void move_base(int slot, std::int64_t by_ns, double rate, LocalNs instant);
  // Frees a peer's slot. It takes a new one when it is next heard.
  void forget(int slot);

  std::optional<int> slot_of(DeviceId id) const;
  // Whether a peer is off the list of neighbours, or has been silent in this epoch and the one before.
  bool may_have_left(int slot, LocalNs instant) const;
  const Node& node(int slot) const { return nodes_[slot]; }
  // By the reference barometer of this device's venue.
  std::optional<double> reference_error_m() const { return own_datum().error_m; }
  // Of `to` above `from`, by their barometers' last readings.
  double rise_m(int from, int to) const;
  std::span<const Edge> edges() const { return edges_; }
  // Those that arrived before the last advance() and after the one before it.
  std::span<const StrangerRange> stranger_ranges() const { return stranger_ranges_; }

 private:
  struct Waiting {
    Ranging ranging;
    std::uint8_t from = 0;
  };

  struct OwnRanging {
    Ranging ranging;
    LocalNs arrived_at = 0;
    bool reported = false;
  };

  Datum own_datum() const { return nodes_[kSelf].datum.value_or(Datum()); }
  void shift_heights();
  // At a site, a request is answered from the survey, whose distances are constants.
  bool is_surveyed(const hal::RangingResult& result) const { return has_site_ && result.token; }
  int claim_slot(DeviceId id, LocalNs now);
  void hear_anchors(LocalNs instant);
  void judge_own_timestamps();
  void drop_own_ranges(double range_m);
  void add_own_ranging(const hal::RangingResult& result, LocalNs now);
  // How long before it was made a report can seem to arrive.
  LocalNs earliest_ns() const;
  LocalNs age_ns(std::optional<double> stated_s);
  void forget_clock(int slot);
  void spread_bases();
  void add_waiting(int from, const Ranging& ranging);
  void admit(const Waiting& waiting, LocalNs instant, std::vector<Check>& checks);
  void thin_edges(LocalNs instant);
  void rank_edges(LocalNs instant);
  void forget_leapers(std::span<const Check> checks);

  BySlot<Node> nodes_;
  BySlot<DeviceId> ids_{};  // the nodes', side by side for a quick search
  Renewed renewed_;
  int most_rank_ = kUsualRank;
  std::optional<std::vector<DeviceId>> neighbours_;  // sorted
  std::vector<Anchor> anchors_;
  FailureValue failure_value_;
  bool has_site_ = false;
  bool are_shifts_stale_ = false;  // a peer whose datum went into them has gone
  StampClock stamp_clock_;
  std::uint64_t undated_rangings_ = 0;
  LocalNs sample_delay_ns_ = 0;  // by which `now` may lag the oscillator
  LocalNs usual_age_ns_ = 0;     // of a report that has just been read
  bool known_foreign_ = false;   // as the last readings said of this device's timestamps
  MotionGate motion_gate_;
  CalmWatch calm_watch_;
  std::vector<Waiting> waiting_;
  std::vector<Edge> edges_;
  std::vector<StrangerRange> stranger_ranges_;
  std::vector<OwnRanging> own_rangings_;  // the last few, oldest first
};

}  // namespace canopy::relative_nav
