// Decides when this device sends a beacon, and to which group. It sends one a second. As many go to the group
// of all as keep that group's load the same in any crowd (as in RFC 3550, section 6.3), and the others go to
// the group of its cell.
#pragma once

#include <random>

#include "link/call_record.h"

namespace canopy::link {

struct Beacon {
  static constexpr int kMostAgeS = 255;

  bool is_to_all = false;
  // A newcomer's one beacon out of turn, by which all learn of it at once.
  bool is_hail = false;
  int age_s = 0;  // of its sender's first beacon
};

class Announcer {
 public:
  explicit Announcer(std::uint64_t seed) : random_(static_cast<std::uint32_t>(seed >> 16)) {}

  struct Setting {
    CallRecord::Rates rates;
    double crowd_to_all = 0;  // the beacons a second that a whole crowd sends to all
    double newcomers = 0;     // that have started since this device did
    bool is_air_free = true;  // a beacon would now delay no message
  };
  // Call at every step.
  std::optional<Beacon> tick(LocalNs now, const Setting& setting);
  bool has_spoken_to_all() const { return has_spoken_to_all_; }

 private:
  double draw() { return std::uniform_real_distribution<double>()(random_); }
  bool is_hail_due(LocalNs now, const Setting& setting) const;

  std::minstd_rand random_;
  std::optional<LocalNs> started_at_;
  std::optional<LocalNs> first_sent_at_;
  LocalNs ticked_at_ = 0;
  LocalNs woke_at_ = kLongAgo;  // when the last long step ended
  LocalNs due_at_ = 0;
  double hail_wait_s_ = 0;
  // A beacon is sent, or sent to all, whenever its credit reaches 1.
  double credit_ = 0;
  double credit_to_all_ = 0;
  bool has_spoken_to_all_ = false;
};

}  // namespace canopy::link
