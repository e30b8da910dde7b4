// What the last few fixes say of the next. They can widen its bound and lower its confidence, and never move
// it.
#pragma once

#include <algorithm>
#include <deque>

#include "hal/output.h"
#include "integrity/place.h"
#include "positioning/stated_confidences.h"

namespace canopy::device {

class RecentFixes {
 public:
  // `plain_bound_m` is the bound that the fix had before anchors, which may have widened it.
  void add(Epoch epoch, const hal::Fix& fix, double plain_bound_m = integrity::kUnbounded) {
    const Vec3 velocity_m_s = gnss::enu_from_ecef(fix.position).transpose() * fix.velocity_enu_m_s;
    confidences_.add(epoch, fix.peers, fix.confidence);
    fixes_.push_back({epoch, gnss::to_ecef(fix.position), velocity_m_s,
                      std::min(fix.bound_h_m, plain_bound_m), fix.velocity_enu_m_s.head<2>()});
    if (std::ssize(fixes_) > kEpochs) fixes_.pop_front();
  }

  // As in StatedConfidences.
  double most_confidence(Epoch epoch, int peers) const { return confidences_.most(epoch, peers); }
  bool is_unforeseen(Epoch epoch) const { return confidences_.is_unforeseen(epoch); }
  void append_to(Bytes& state) const { confidences_.append_to(state); }
  ByteView restore(ByteView state) { return confidences_.restore(state); }

  // Where the fixes of the two epochs before put the device now. A repeater that starts or stops mixes two
  // signals in one window, and one that does both spoils two.
  std::vector<integrity::Place> places(Epoch epoch) const {
    std::vector<integrity::Place> places;
    for (const Entry& fix : fixes_) {
      const Epoch age = epoch - fix.epoch;
      if (age == 1 || age == 2)
        places.push_back({fix.ecef + static_cast<double>(age) * fix.velocity_m_s, fix.bound_m});
    }
    return places;
  }

  // The last fix's velocity came from a layout that may have missed a ride, so it confirms no later one.
  void forget_velocity() {
    if (!fixes_.empty()) fixes_.back().level_m_s = Vec2::Constant(NAN);
  }

  // East and north, of the last three fixes however old. Ranges take three epochs to show who has a new
  // velocity.
  std::vector<Vec2> velocities_m_s() const {
    std::vector<Vec2> velocities;
    for (auto fix = fixes_.rbegin(); fix != fixes_.rend() && velocities.size() < 3; ++fix)
      velocities.push_back(fix->level_m_s);
    // Before the first fix it is unknown, since either the device or the pool that it joins may be on a
    // train.
    velocities.resize(3, Vec2::Constant(NAN));
    return velocities;
  }

 private:
  static constexpr Epoch kEpochs = 5;
  struct Entry {
    Epoch epoch;
    Vec3 ecef;
    Vec3 velocity_m_s;
    double bound_m;
    Vec2 level_m_s;
  };
  std::deque<Entry> fixes_;
  StatedConfidences confidences_;
};

}  // namespace canopy::device
