// What the last few fixes say of the next. They can widen its bound and lower its confidence, and never move
// it.
#pragma once

#include <algorithm>
#include <deque>

#include "hal/grid_log.h"
#include "hal/output.h"
#include "integrity/place.h"

namespace canopy::device {

// The devices whose grids a fix names, its own among them.
inline std::size_t senders_of(const hal::Fix& fix) {
  return std::ranges::count(fix.grids, hal::kFirstPart, &hal::GridId::part);
}

class RecentFixes {
 public:
  void add(Epoch epoch, const hal::Fix& fix) {
    const Vec3 velocity_m_s = gnss::enu_from_ecef(fix.position).transpose() * fix.velocity_enu_m_s;
    fixes_.push_back(
        {epoch, senders_of(fix), fix.confidence, gnss::to_ecef(fix.position), velocity_m_s, fix.bound_h_m});
    if (std::ssize(fixes_) > kEpochs) fixes_.pop_front();
  }

  // A device that has just lost half its peers states less confidence than it did, even if the rest look
  // better.
  double most_confidence(Epoch epoch, std::size_t grids) const {
    constexpr double kLossFactor = 0.98;
    double most = 1;
    for (const Entry& fix : fixes_) {
      // Both counts may hold the device's own grid.
      if (epoch - fix.epoch <= kEpochs && grids < fix.grids && 2 * grids <= fix.grids + 1)
        most = std::min(most, kLossFactor * fix.confidence);
    }
    return most;
  }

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

 private:
  static constexpr Epoch kEpochs = 5;
  struct Entry {
    Epoch epoch;
    std::size_t grids;
    double confidence;
    Vec3 ecef;
    Vec3 velocity_m_s;
    double bound_m;
  };
  std::deque<Entry> fixes_;
};

}  // namespace canopy::device
