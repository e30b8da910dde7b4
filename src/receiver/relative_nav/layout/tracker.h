// Keeps the layout fitted to the last few seconds of ranges, in a frame that holds still between epochs.
#pragma once

#include "relative_nav/clocks/clocks.h"
#include "relative_nav/layout/consistency.h"
#include "relative_nav/layout/hidden_ride.h"
#include "relative_nav/layout/review.h"
#include "relative_nav/layout/sky_drifts.h"
#include "relative_nav/layout/solid.h"
#include "relative_nav/measurements/silences.h"

namespace canopy::relative_nav {

// A device that lies further from where it was expected has moved to another minimum.
inline constexpr double kJumpM = 8;

// How well one device is placed.
struct PlaceQuality {
  double variance_m2 = 0;  // sums over both axes
  double drift_m2_s2 = 0;
  double reach_m = 0;          // from this device, at most; infinite if no ranges join them
  bool continuous = false;     // it lies where the last epoch's place and its steps put it
  bool has_changed = false;    // its ranges have lately stopped fitting, and the older ones have been dropped
  Vec2 jump_m = Vec2::Zero();  // from where it was expected, if it has moved to another minimum
};

class LayoutTracker {
 public:
  // What the ranges need besides the survey.
  struct Inputs {
    const SlotSet& renewed;
    const Clocks& clocks;
    const BySlot<std::optional<double>>& heights_m;
    // Turns a step east and north into the frame, and shrinks it as far as that rotation is unknown.
    Mat2 to_frame;
    const SkyPlaces& sky;  // east and north
    Desertion desertion = Desertion::kNone;
    bool has_few_sessions = false;
  };

  LayoutTracker() { walked_m_.fill(Vec2::Zero()); }
  // Also tells the survey how many rangings to keep.
  void solve(Survey& survey, const Inputs& inputs, LocalNs instant);
  // Now and then builds a layout from nothing, and takes it if it fits the same ranges clearly better.
  void rebuild_if_due();

  const Layout& layout() const { return layout_; }
  const RangeGraph& graph() const { return graph_; }
  const RangingNoise& noise() const { return noise_; }
  const SkyPlaces& sky() const { return sky_; }
  const PlaceQuality& quality(int slot) const { return qualities_[slot]; }
  const Findings& findings() const { return findings_; }
  // One for each kind of start from which the layout has lately been rebuilt.
  std::span<const std::optional<Alternative>> alternatives() const { return alternatives_; }
  // Those that are open only if this device's signal is a repeater's.
  std::span<const Alternative> hidden_rides() const { return hidden_rides_.alternatives(); }
  // Empty unless the ranges show that the barometers' heights are wrong.
  std::span<const SolidLayout> solids() const { return solid_.tilts(); }
  // Its drift, or zero as far as noise could have made that.
  Vec2 plain_drift_m_s(int slot) const;
  // As the last solve took it.
  const Mat2& to_frame() const { return to_frame_; }
  // Null if this device is alone.
  const Adjustment* adjustment() const { return adjustment_ ? &*adjustment_ : nullptr; }
  // False if the ranges themselves show that the layout is wrong.
  bool fits() const { return fits_; }
  // Whether partners that should be within reach have stopped answering this device.
  bool is_deserted() const { return desertion_ != Desertion::kNone; }
  bool has_lost_partners() const { return desertion_ == Desertion::kLasting; }
  // Whether ranging has lately spoken against a device's sky position.
  bool is_disputed(int slot) const;
  // As in paths.h.
  const BySlot<double>& bottlenecks_m() const { return bottlenecks_m_; }
  // The devices whose ranges fit no place, or are all too long.
  SlotSet misplaced() const;
  // The longest distance over which a pair has lately been ranged.
  double longest_range_m() const { return residuals_.longest_m; }
  const Residuals& residuals() const { return residuals_; }

 private:
  enum Start : std::uint8_t { kAnyStart, kWithoutOwnAntenna, kStarts };

  void free_every_drift();
  void drop_stale_ranges();
  void predict(const Survey& survey, const SlotSet& renewed, LocalNs instant);
  RangeGraph make_graph(const Survey& survey, const Inputs& inputs) const;
  std::vector<Check> check_new_ranges() const;
  void start_afresh(const Survey& survey, const Inputs& inputs);
  void note_disputes(const Inputs& inputs, std::span<const Check> checks);
  SkyPlaces undisputed(SkyPlaces sky) const;
  double guide_factor() const;
  SkyPlaces as_guides(SkyPlaces sky) const;
  void frame_sky();
  bool is_loose() const;
  void test_and_mend();
  bool try_rebuild();
  bool try_without_own_antenna();
  bool take_if_better(const Layout& other, const SkyPlaces& sky, Start start);
  void read_residuals();
  void assess();

  LocalNs instant_ = kLongAgo;
  Mat2 to_frame_ = Mat2::Zero();
  Layout layout_;
  RangeGraph graph_;
  RangingNoise noise_;
  std::optional<Adjustment> adjustment_;
  Findings findings_;
  BySlot<PlaceQuality> qualities_;
  BySlot<double> bottlenecks_m_{};
  SlotSet joined_ = SlotSet().set(kSelf);  // to this device, by recent ranges that fit
  BySlot<Place> expected_;                 // the last solve's places, moved on by their steps
  SkyPlaces sky_;                          // east and north
  SkyPlaces framed_sky_;
  SkyPlaces guides_;  // the undisputed ones among those
  SkyDrifts sky_drifts_;
  BySlot<Vec2> walked_m_;  // along each track, at the instant
  BySlot<LocalNs> steady_since_{};
  BySlot<LocalNs> confirmed_at_{};  // when it last showed that it has made no unseen ride
  BySlot<LocalNs> disputed_at_{};
  BySlot<int> drifting_epochs_{};  // in a row
  int most_rank_ = 0;              // of the edges in the graph
  Desertion desertion_ = Desertion::kNone;
  bool new_misfit_ = false;
  bool fits_ = false;
  bool is_guided_ = false;  // sky places count as measurements in this epoch
  Residuals residuals_;

  int agreeing_rebuilds_ = 0;  // in a row
  int epochs_to_rebuild_ = 0;
  std::uint64_t rebuilds_ = 0;
  std::array<std::optional<Alternative>, kStarts> alternatives_;
  HiddenRides hidden_rides_;
  SolidTracker solid_;
};

}  // namespace canopy::relative_nav
