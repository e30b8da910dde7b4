// Everything that decides where a device looks: it searches, chooses between its own reference and its
// peers', and steers by each epoch's solution.
#pragma once

#include "sharing/record_book.h"
#include "steering/search_scheduler.h"

namespace canopy::device {

// This device's own signal of an epoch. Either may be null.
struct OwnCorrelations {
  const Window* window = nullptr;
  const NamedGrid* grid = nullptr;
};

class Steering {
 public:
  explicit Steering(std::uint64_t entropy, unsigned search_effort) : searches_(entropy, search_effort) {}

  void set_navigation(const gnss::NavigationData& navigation) { records_.receive(navigation); }
  RecordBook& records() { return records_; }
  void assist(const hal::Assistance& assistance) { tracker_.assist(assistance); }
  void add_readings(const hal::Readings& readings, LocalNs now) {
    tracker_.add_readings(readings, now);
    searches_.likely_carrier().note_exchanges(readings.ranging, now);
  }
  // As in LikelyCarrier.
  void append_to(Bytes& state) const { searches_.likely_carrier().append_to(state); }
  ByteView restore(ByteView state) {
    const ByteView rest = searches_.likely_carrier().restore(state);
    tracker_.expect_tuner(searches_.likely_carrier().tuner_hz());
    return rest;
  }
  // Most peers ride at this velocity. They may be on a passing train.
  void carry(const Vec2& velocity_m_s) {
    if (!searches_.rules_out(velocity_m_s)) tracker_.carry(velocity_m_s);
  }
  // Makes the device a guest, as in Tracker.
  void borrow_time(const std::optional<LentTime>& time, LocalNs now) { tracker_.borrow_time(time, now); }
  // As in Tracker.
  void catch_up(bool lacks_orbits) { tracker_.catch_up(lacks_orbits); }
  const Tracker& tracker() const { return tracker_; }
  // Lasts until the next call.
  const Sky& sky(const Reference& reference) const;

  // Moves the reference on to an epoch, and starts the searches that it needs.
  void begin(const SearchContext& context, const Vec2& walking_m_s);
  bool is_searching() const { return searches_.is_searching(); }
  bool is_waiting() const { return searches_.is_waiting(); }
  double idle_until_s() const { return searches_.idle_until_s(); }
  // Whether the reference has lost a signal that a Glance would show, and is waiting for it to come back.
  bool can_glance() const {
    return is_waiting() && !searches_.is_faint() && tracker_.proven() && !tracker_.is_following() &&
           context_.systems.contains(gnss::System::kGps);
  }
  bool has_new_find() const { return searches_.has_new_find(); }
  void advance(hal::Correlator& correlator);
  // After that. True if a search has just given a reference to an epoch that began without one.
  bool take_early_find(const Vec2& walking_m_s);
  // Ends the searches, and returns the shortlist for peers, or nothing.
  Bytes finish_searches();
  // Gives the own grid its lock state, its vote on the time and its basis, and drops the pilots that do not
  // show. The time solver takes in the tracks once in an epoch, at the call that `is_last`.
  void annotate(std::span<const BlockSeries> tracks, Grid& grid, bool is_last);
  void observe_data(const DataEvidence& data, const Grid& grid) { tracker_.observe_data(data, grid); }

  // Settles the time, and works out where the peers would have the device look.
  void prepare(const FusionInput& input, const Inbox& inbox);
  struct View {
    Fusion fusion;
    const Tracker* tracker = nullptr;  // at whose reference it was made. It lasts until the next prepare()
  };
  // Fuses at the own reference or at the peers', whichever serves better.
  View fuse(const FusionInput& input) const;
  // Makes the view's reference and time the device's own.
  void adopt(const View& view);
  // Steers by that fusion, or else coasts and takes up what the searches found. True if the own grid was
  // centred on a signal.
  bool close(const FusionInput& input, const Inbox& inbox, Fusion fusion, const OwnCorrelations& own);

 private:
  void prepare_as_guest(const FusionInput& input);
  void close_as_guest(const Fusion& fusion);
  void settle_time(Tracker& tracker, FusionInput input, const Inbox& inbox) const;
  Fusion fuse_at(const Tracker& tracker, FusionInput input) const;
  bool prefers_peers(const Tracker& follower, const Fusion& own, const Fusion& followed) const;

  RecordBook records_;
  gnss::NavigationData navigation_;  // the book's present file
  gnss::SystemSet sought_;           // of which `context_` keeps those that have valid records
  mutable std::optional<std::pair<Reference, Sky>> sky_;  // the last that was asked for
  Tracker tracker_;
  // The tracker as it would be if it followed confirmed peers, in an epoch in which they look elsewhere.
  std::optional<Tracker> follower_;
  bool aids_other_window_ = false;  // their reference is of another stretch of time than the own
  SearchScheduler searches_;
  std::optional<Window> count_;  // of the subframe that began in this epoch or the last
  SearchContext context_;
  bool has_finished_ = false;         // this epoch's searches
  std::optional<bool> keeps_pilots_;  // in all parts of this epoch, or they could not be summed
  bool has_own_signal_ = false;       // in this epoch, or in the last if this one has no own slices
  bool showed_own_signal_ = false;    // in the last epoch
  Aid aid_ = Aid::kNone;
};

}  // namespace canopy::device
