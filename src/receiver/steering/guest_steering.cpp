// How a guest steers. It correlates nothing, so its reference only centres the sum of its peers' grids.
#include "base/statistics.h"
#include "steering/steering.h"

namespace canopy::device {
namespace {

// The median of the places at which the peers' references and offsets put this device.
std::optional<Vec3> place_among_peers(const FusionInput& input) {
  // Those that the layout holds come first. The others stand in until it holds any.
  std::array<std::array<std::vector<double>, 3>, 2> axes_m;
  for (const NamedGrid* named : input.grids) {
    const auto relative = input.neighbourhood.relative(named->id.device);
    if (!relative || named->grid.lock_state == LockState::kFollowing) continue;
    const Vec3 ecef = named->grid.reference.moved(-relative->offset_m).ecef;
    for (int axis = 0; axis < 3; ++axis) axes_m[relative->layout_m ? 0 : 1][axis].push_back(ecef[axis]);
  }
  for (auto& [x_m, y_m, z_m] : axes_m) {
    if (!x_m.empty()) return Vec3(median(x_m), median(y_m), median(z_m));
  }
  return std::nullopt;
}

}  // namespace

void Tracker::borrow_time(const std::optional<LentTime>& time, LocalNs now) {
  lag_s_ = time.value_or(LentTime{}).lag_s;
  time_ = {};
  if (time) {
    Reference clock = present_clock();
    if (!reference_) clock.epoch = time->earliest_at(now).seconds;
    clock.middle = time->local_at(clock.middle_time());
    clock.clock_rate = clock.clock_ramp = 0;
    held_ = clock;
    if (reference_) reference_ = clock;
    time_.take_from_peers(clock.epoch);
    time_shown_at_ = now;
  } else {
    reference_.reset();
  }
  brief_time_solver();
}

void Tracker::borrow_place(const Vec3& ecef) {
  if (!knows_time()) return;
  reference_ = present_clock();
  reference_->ecef = ecef;
}

void Tracker::borrow_velocity(const Solution& solution, bool confirmed) {
  ride_.correct(solution.velocity_m_s, proven_, proven_);
  lock_state_ = confirmed ? LockState::kConfirmed : LockState::kFollowing;
  proven_ = confirmed;
}

void Steering::prepare_as_guest(const FusionInput& input) {
  if (const std::optional<Vec3> place = place_among_peers(input)) tracker_.borrow_place(*place);
}

void Steering::close_as_guest(const Fusion& fusion) {
  tracker_.borrow_velocity(fusion.solution && fusion.supported ? *fusion.solution : Solution{},
                           fusion.fix && (tracker_.proven() || fusion.proves_lock));
}

}  // namespace canopy::device
