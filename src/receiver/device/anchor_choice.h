// Which anchors to ask in a round. The choice decides only how narrow a bound is, and never whether it is
// true.
//
// A device is not told how far its radio reaches, and its place may be false. So it chooses among the anchors
// that answer, and tries a silent one again after a rest that grows with its distance.
#pragma once

#include "device/anchor_search.h"

namespace canopy::device {

class AnchorChoice {
 public:
  struct Wish {
    AnchorSearch::Clues clues;
    int turns = 0;         // at most
    int search_turns = 0;  // of those, for anchors that are probably out of reach
    int sessions = 0;      // that anchors may hold, or 0 if the radio needs none
    // It takes only the anchors that would show a jump of the signal: always, or if more cannot make a good
    // fix.
    bool only_watches = false;
    bool spares_turns = false;
    int watchers = 0;  // that are asked once each, if that is more than would show a jump
  };

  // Once in each epoch.
  void tick() { ++now_s_; }
  // An anchor is named once for each exchange, and the most useful come first.
  std::vector<DeviceId> choose(const ListedAnchors& listed, const Wish& wish);
  void note_request(DeviceId anchor, bool opens_session);
  void note_answer(DeviceId anchor, double range_m);

  // With their last ranges.
  std::vector<integrity::AnchorDisc> answering(const ListedAnchors& listed) const;
  // The fewest anchors that a round must ask to count, or 1 while none answers.
  int least_round(const ListedAnchors& listed) const;
  int sessions() const;

 private:
  static constexpr int kLongAgoS = -1000;
  struct Contact {
    int asked_s = kLongAgoS;
    int answered_s = kLongAgoS;
    int patience = 0;  // further requests that it gets without an answer
    int misses = 0;    // requests since the last answer, at about this place
    double range_m = 0;
    int requests_now = 0;  // in the epoch of `asked_s`
  };
  struct Candidate {
    DeviceId id = 0;
    integrity::AnchorDisc disc;  // with the range that is expected
    Contact contact;
  };

  // The list that lacks the fewest answering anchors to outvote its wrong ones, and then the nearest.
  struct Quorum {
    int list = -1;
    int size = 1;
    int lacking = 1;
  };

  Quorum quorum(const ListedAnchors& listed) const;
  Contact contact_of(DeviceId anchor) const;
  bool is_live(const Contact& contact) const;
  bool answers(const Contact& contact) const;
  double reach_m() const;
  std::vector<Candidate> candidates(const ListedAnchors& listed, const Wish& wish) const;
  std::vector<DeviceId> search(const ListedAnchors& listed, const Wish& wish);
  void forget_misses_elsewhere(const Vec3& ecef);
  void put_first(const Quorum& quorum, std::vector<Candidate>& anchors) const;

  int now_s_ = 0;
  AnchorSearch search_;
  Vec3 missed_at_ecef_ = Vec3::Zero();  // about where the contacts' misses were counted
  bool searches_far_first_ = true;
  std::map<DeviceId, Contact> contacts_;
};

}  // namespace canopy::device
