// Which anchors to ask in a round. The choice decides only how narrow a bound is, and never whether it is
// true.
//
// A device is not told how far its radio reaches, and its place may be false. So it chooses among the anchors
// that answer, and tries a silent one again after a rest that grows with its distance.
#pragma once

#include "device/anchor_ranges.h"

namespace canopy::device {

class AnchorChoice {
 public:
  struct Wish {
    Vec3 ecef = Vec3::Zero();  // where the device probably is
    int turns = 0;             // at most
    int sessions = 0;          // that anchors may hold, or 0 if the radio needs none
    // It takes only the anchors that would show a jump of the signal: always, or if more cannot make a good
    // fix.
    bool only_watches = false;
    bool spares_turns = false;
  };

  // Once in each epoch.
  void tick() { ++now_s_; }
  // An anchor is named once for each exchange, and the most useful come first.
  std::vector<DeviceId> choose(const ListedAnchors& listed, const Wish& wish) const;
  void note_request(DeviceId anchor, bool opens_session);
  void note_answer(DeviceId anchor, double range_m);

  // With their last ranges.
  std::vector<integrity::AnchorDisc> answering(const ListedAnchors& listed) const;
  int sessions() const;

 private:
  static constexpr int kLongAgoS = -1000;
  struct Contact {
    int asked_s = kLongAgoS;
    int answered_s = kLongAgoS;
    int patience = 0;  // further requests that it gets without an answer
    int misses = 0;    // requests since the last answer
    double range_m = 0;
  };
  struct Candidate {
    DeviceId id = 0;
    integrity::AnchorDisc disc;  // with the range that is expected
    Contact contact;
  };

  bool is_live(const Contact& contact) const;
  bool answers(const Contact& contact) const;
  double reach_m() const;
  std::vector<Candidate> candidates(const ListedAnchors& listed, const Wish& wish) const;

  int now_s_ = 0;
  std::map<DeviceId, Contact> contacts_;
};

}  // namespace canopy::device
