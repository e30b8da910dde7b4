#include "cluster.h"

#include "fusion/sky_position.h"
#include "world/hardware/sensors.h"

namespace canopy::limit {
namespace {

// References are off by this much, so that no estimator gains by leaning towards the middle of its slices.
constexpr double kSharedMissM = 25;
constexpr double kSharedClockSigmaM = 10;
constexpr double kOwnSigmaM = 5;
constexpr double kSharedWindowS = 0.86;

Vec3 normal_vector(world::Key key) {
  return {key.with(0).normal(), key.with(1).normal(), key.with(2).normal()};
}

Vec2 mean_velocity(const world::Device& device, double middle_s) {
  return (device.motion(middle_s + 0.4).position - device.motion(middle_s - 0.4).position).head<2>() / 0.8;
}

}  // namespace

Cluster::Cluster(const world::World& world, const Handicaps& handicaps, DeviceId observers)
    : world_(world), handicaps_(handicaps), members_(world.device_count()) {
  for (DeviceId id = 1; id <= world.device_count(); ++id) {
    members_[id - 1].correlator =
        std::make_unique<generator::SimulatedCorrelator>(world, id, handicaps.same_noise_hz);
  }
  if (handicaps.alignment) survey_.emplace(world, observers);
}

device::Reference Cluster::aim(const world::Device& truth) const {
  const double middle_s = second_ + device::kMiddleS;
  const world::Key shared = world_.key("aim").with(second_);
  const world::Key own = shared.with("own").with(truth.id());
  device::Reference reference;
  reference.epoch = world_.first_epoch() + second_;
  reference.ecef = truth.ecef(middle_s);
  reference.middle = truth.oscillator().local_ns(middle_s);
  reference.clock_rate = truth.oscillator().frequency_error(handicaps_.doppler ? middle_s - 1 : middle_s);
  reference.velocity_m_s = mean_velocity(truth, middle_s);
  if (handicaps_.doppler) {
    const hal::MotionSample motion = world::read_motion(world_, truth, middle_s - 1, own.with("motion"));
    reference.velocity_m_s = {motion.east_m_s, motion.north_m_s};
  }
  reference.advance_clock(kSharedClockSigmaM * shared.with("clock").normal() / kLightSpeed);
  const Vec3 miss_m(std::cos(shared.angle_rad()), std::sin(shared.angle_rad()), 0);
  return device::rounded(reference.moved(kSharedMissM * miss_m + kOwnSigmaM * normal_vector(own)));
}

void Cluster::correlate(DeviceId id) {
  Member& member = members_[id - 1];
  const device::Reference reference = aim(world_.device(id));
  const double to_s = handicaps_.lateness ? kSharedWindowS : 1;
  device::Window window(reference, device::sky_at(world_.flown_navigation(), reference), 0, to_s, to_s);
  for (const double until_s : {0.25, 0.5, 0.75, 1.01}) {
    member.correlator->set_now(reference.local_at(until_s));
    window.advance(*member.correlator);
  }
  device::Grid grid = device::slice_tracks(reference, window.tracks());
  grid.lock_state = device::LockState::kConfirmed;
  member.levels.apply(grid);
  if (handicaps_.quantisation)
    grid = device::decode_grid(device::encode_grid(grid), reference.epoch).value_or(device::Grid{});
  member.levels.learn(grid);
  member.named = {{id, reference.epoch}, grid, device::peak_power(grid)};
}

void Cluster::run_second(int second) {
  second_ = second;
  for (DeviceId id = 1; id <= members_.size(); ++id) correlate(id);
  if (survey_) survey_->run_second(second);
}

relative_nav::Relative Cluster::true_relative(const world::Device& own, const world::Device& peer) const {
  const LocalNs instant = members_[own.id() - 1].named.grid.reference.middle;
  const double time_s = own.oscillator().true_s(instant);
  relative_nav::Relative relative;
  relative.clock_offset_ns = peer.oscillator().local_ns(time_s) - instant;
  relative.clock_rate = peer.oscillator().frequency_error(time_s) - own.oscillator().frequency_error(time_s);
  relative.offset_m = peer.motion(time_s).position - own.motion(time_s).position;
  relative.velocity_m_s = mean_velocity(peer, time_s);
  return relative;
}

double Cluster::barometer_bias_m() const {
  double sum_m = 0;
  for (DeviceId id = 1; id <= members_.size(); ++id) {
    const world::Device& device = world_.device(id);
    sum_m +=
        world::read_barometer(world_, device, second_, world_.key("limit barometer").with(id).with(second_))
            .height_m -
        gnss::to_geodetic(device.ecef(second_)).height_m;
  }
  return sum_m / static_cast<double>(members_.size());
}

View Cluster::view(DeviceId observer, bool solo) {
  const world::Device& own = world_.device(observer);
  const device::Reference& reference = members_[observer - 1].named.grid.reference;
  const auto offset_at = [&](double time_s) {
    return Vec3(own.site().enu_from_ecef * (own.ecef(time_s) - reference.ecef));
  };
  View view;
  view.sky = device::sky_at(world_.flown_navigation(), reference);
  view.right_answer_m = offset_at(second_ + device::kMiddleS);
  view.priors.up_m = view.right_answer_m.z() + barometer_bias_m();

  std::vector<const device::NamedGrid*> heard;
  const double loss = solo ? 1 : handicaps_.lateness ? world_.scenario().link.loss : 0;
  for (const Member& member : members_) {
    const DeviceId id = member.named.id.device;
    if (id == observer || !world_.key("grid loss").with(observer).with(id).with(second_).chance(loss))
      heard.push_back(&member.named);
  }
  const relative_nav::Neighbourhood* solved = nullptr;
  if (survey_) {
    solved = &survey_->solve(observer, reference, device::sky_positions(heard, reference, view.sky));
    view.right_answer_m = offset_at(second_ + 1) - solved->own_motion().travel_m;
  }
  for (const device::NamedGrid* named : heard) {
    const DeviceId id = named->id.device;
    const std::optional<relative_nav::Relative> relative =
        solved != nullptr && id != observer ? solved->relative(id) : true_relative(own, world_.device(id));
    if (!relative) continue;
    const device::Alignment alignment =
        device::align(reference, named->grid.reference, *relative, reference.middle, Vec2::Zero());
    view.contributions.push_back(device::shift_grid(named->id, named->grid, alignment, view.sky));
    view.grids.push_back(&named->grid);
  }
  return view;
}

}  // namespace canopy::limit
