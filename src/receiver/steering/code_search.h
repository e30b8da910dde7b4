// Runs the rounds that look for a signal whose code phase is unknown, and pulls in what they hit.
#pragma once

#include "acquisition/pull_in.h"
#include "steering/resume_plan.h"

namespace canopy::device {

struct Find {
  Reference reference;
  double sigmas = 0;
  bool is_confirmed = false;  // by a pull-in
  double tuner_sigma_hz = 0;  // zero unless a pull-in has measured the offset
  bool is_on_trial = false;   // the tracker's reference looks at the same signal
  bool is_held = false;       // and has most of its power
};

// A hit that its pull-in will most likely confirm.
struct Hunch {
  Reference reference;
  bool may_run = false;  // the tuner's offset may take the code out of a window there
};

class CodeSearch {
 public:
  // Forgets the last epoch's rounds. No search runs until one is begun.
  void open();
  // Each takes the signal up to `to_s` of the tracker's window.
  void begin_pull_ins(const Tracker& tracker, const gnss::NavigationData& navigation, Epoch epoch,
                      double to_s);
  void begin_round(const RoundPlan& plan, const Tracker& tracker, const gnss::NavigationData& navigation,
                   Epoch epoch, double to_s);
  // A round that ends early enough for this epoch's window to be opened at what it finds.
  void begin_early_round(const RoundPlan& plan, const Tracker& tracker,
                         const gnss::NavigationData& navigation, Epoch epoch);
  std::optional<Reference> take_early_find();
  bool is_running() const { return !rounds_.empty() || pulls_in_; }
  // The time in the tracker's window before which no search takes any signal.
  double idle_until_s() const;
  void advance(const Tracker& tracker, hal::Correlator& correlator);
  void finish();

  // What this epoch has found. A signal that the tracker already has on trial keeps the tracker's time.
  // Followers would take a tuner's offset for a clock rate, so beside them a hit first has that measured.
  std::optional<Find> find(const Tracker& tracker, bool has_followers) const;
  // Whether a clear signal has shown in the last epochs, and deserves a few more before the search goes on.
  bool has_new_find() const;
  // Of this epoch's rounds.
  std::optional<Hunch> likely_hit(const std::optional<Reference>& peers_place, double least_margin) const;
  // A signal that has just been confirmed, though many satellites do not show it.
  std::optional<Reference> partial_find() const;
  // Whether a pull-in shows the own signal at a velocity that is far from this one.
  bool rules_out(const Vec2& velocity_m_s) const;
  // Whether a round that tried few frequencies gave that, so that it may be a Doppler sidelobe.
  bool may_be_sidelobe() const { return clear_hit_ && !clear_hit_->saw_sidelobes; }
  const std::optional<Shortlist>& shortlist() const { return shortlist_; }

  // Solutions steer the reference. A pull-in goes on only to measure the tuner's offset, or until there is a
  // fix.
  void yield(bool has_fixed);

 private:
  struct Round {
    RoundPlan plan;
    Sky sky;
    double from_s;
    double to_s;
    std::optional<SearchRound> search{};  // from its first scan on
    bool is_early = false;
  };

  void follow_height(double height_m);
  void add_doubts(bool knows_tuner, Hit& hit) const;
  void take(std::vector<Hit> hits);
  const PullIn* confirmed() const;

  std::vector<PullIn> pull_ins_;
  hal::Assistance assistance_;
  bool knows_time_ = false;

  // Of the open epoch.
  bool pulls_in_ = false;
  std::vector<Round> rounds_;
  // The best hit of this epoch's rounds, if it is clear and no pull-in holds as strong a signal.
  std::optional<Hit> clear_hit_;
  // A fainter one that lies among peers, as few false ones do. It is worth a trial if nothing else is.
  std::optional<Find> beside_peers_;
  std::optional<Shortlist> shortlist_;
};

}  // namespace canopy::device
