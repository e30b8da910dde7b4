#include "run/forgery.h"

#include "correlation/sky.h"
#include "relative_nav/measurements/report.h"
#include "sharing/remarks.h"

namespace canopy::run {
namespace {

using world::Forgery;

// The spread of a noisy report's values, and of a noisy grid's reference.
constexpr double kNoisySpeedMS = 30;
constexpr double kNoisyClockS = 1e-6;
// About the most that a vote can claim.
constexpr double kSureVote = 1e3;

const world::Event& event_of(const Lie& lie) { return lie.world.scenario().events[lie.event]; }
Vec3 offset_of(const Lie& lie) {
  return lie.sign * event_of(lie).offset_m * lie.world.event_direction(lie.event);
}
// All the forgers of an event agree on what they draw from this.
world::Key shared_key(const Lie& lie) { return lie.world.key("forgery").with(lie.event); }
world::Random own_random(const Lie& lie) {
  return world::Random(shared_key(lie).with(lie.forger).with(std::llround(lie.time_s)));
}

void fill_with_garbage(const Lie& lie, Bytes& bytes) {
  world::Random random = own_random(lie);
  // The first byte names the format, and is kept so that the rest is read.
  for (std::size_t k = 1; k < bytes.size(); ++k) bytes[k] = static_cast<std::uint8_t>(random.next().bits());
}

// Replaces every slice by a peak without noise, as far from the reference as `advance_m` says.
template <typename Advance>
void draw_peaks(const Lie& lie, device::Grid& grid, const Advance& advance_m) {
  const device::Sky sky =
      device::sky_at(lie.world.flown_navigation(), grid.reference, lie.world.scenario().systems);
  for (device::Slice& slice : grid.slices) {
    const auto satellite = std::ranges::find(sky, slice.id, &device::Satellite::id);
    if (satellite == sky.end()) continue;
    slice.taps = slice.level * device::shape_of(slice.id.system, grid.band).slice_of(advance_m(*satellite));
    slice.turn = slice.taps[hal::kPromptTap] / 2;
  }
}

void draw_noise(const Lie& lie, device::Grid& grid) {
  world::Random random = own_random(lie);
  const double spread_m = event_of(lie).offset_m;
  grid.reference = grid.reference.moved(spread_m * Vec3{random.normal(), random.normal(), random.normal()});
  grid.reference.advance_clock(kNoisyClockS * random.normal());
  for (device::Slice& slice : grid.slices) {
    const auto draw = [&] { return static_cast<float>(random.exponential(slice.level)); };
    for (float& tap : slice.taps) tap = draw();
    slice.turn = {draw() - slice.level, draw() - slice.level};
  }
  grid.time.proposal = {random.integer(-device::kTimeReachMs, device::kTimeReachMs), kSureVote};
}

// `shared` is one of the message's grids. Its vote on the time is forged with it.
void forge_grid(const Lie& lie, link::SharedGrid& shared, link::Message& message) {
  const world::Event& event = event_of(lie);
  std::optional<device::Grid> grid = device::decode_grid(shared.payload, shared.epoch);
  if (!grid || event.grids == Forgery::kGarbage) {
    fill_with_garbage(lie, shared.payload);
    fill_with_garbage(lie, message.time_vote);
    return;
  }
  device::take_remarks(*grid, message);
  switch (event.grids) {
    case Forgery::kShifted:
      draw_peaks(lie, *grid,
                 [&](const device::Satellite& satellite) { return satellite.direction.dot(offset_of(lie)); });
      break;
    case Forgery::kMoved:
      grid->reference = grid->reference.moved(offset_of(lie));
      break;
    case Forgery::kScattered:
      draw_peaks(lie, *grid, [&](const device::Satellite& satellite) {
        return lie.sign * shared_key(lie).with(satellite.id).uniform({-event.offset_m, event.offset_m});
      });
      break;
    case Forgery::kLate:
      grid->reference.advance_clock(lie.sign * event.time_s);
      grid->time.proposal = {0, kSureVote};
      break;
    case Forgery::kNoise:
      draw_noise(lie, *grid);
      break;
    case Forgery::kHonest:
    case Forgery::kGarbage:
      break;
  }
  const auto gain = static_cast<float>(std::pow(10, event.db / 10));
  for (device::Slice& slice : grid->slices) {
    slice.taps *= gain;
    slice.turn *= gain;
    slice.level *= gain;
    slice.looks *= static_cast<float>(event.precision);
  }
  grid->looks *= event.precision;
  grid->lock_state = device::LockState::kConfirmed;
  grid->time.status = device::TimeStatus::kConfirmed;
  shared.payload = device::encode_grid(*grid);
  message.time_vote = device::remarks_of(*grid).time_vote;
}

// How much longer a range would be if all the event's forgers stood where they claim.
double moved_excess_m(const Lie& lie, std::span<const DeviceId> neighbours, DeviceId id) {
  const auto peer = std::ranges::find(neighbours, id);
  if (peer == neighbours.end() || lie.world.device(*peer).drawn_by(lie.event)) return 0;
  const world::Device& forger = lie.world.device(lie.forger);
  const Vec3 apart =
      forger.site().enu_from_ecef * (forger.ecef(lie.time_s) - lie.world.device(*peer).ecef(lie.time_s));
  return (apart + offset_of(lie)).norm() - apart.norm();
}

void forge_ranging(const Lie& lie, std::span<const DeviceId> neighbours, world::Random& random,
                   relative_nav::Ranging& ranging) {
  const world::Event& event = event_of(lie);
  double late_s = 0;
  if (event.reports == Forgery::kShifted) {
    ranging.range_m += lie.sign * event.offset_m;
  } else if (event.reports == Forgery::kMoved) {
    ranging.range_m += moved_excess_m(lie, neighbours, ranging.peer);
  } else if (event.reports == Forgery::kScattered) {
    const world::Key key = shared_key(lie).with("report").with(ranging.peer);
    ranging.range_m += lie.sign * key.uniform({-event.offset_m, event.offset_m});
    late_s = lie.sign * key.with(0).uniform({-event.offset_m, event.offset_m}) / kLightSpeed;
  } else if (event.reports == Forgery::kLate) {
    late_s = lie.sign * event.time_s;
  } else if (event.reports == Forgery::kNoise) {
    ranging.range_m += event.offset_m * random.normal();
    late_s = kNoisyClockS * random.normal();
  }
  ranging.range_m = std::clamp(ranging.range_m, 0.0, 5e4);
  if (ranging.offset_ns) *ranging.offset_ns += static_cast<std::uint32_t>(std::llround(late_s * 1e9));
}

Bytes forge_report(const Lie& lie, Bytes bytes) {
  const world::Event& event = event_of(lie);
  std::optional<relative_nav::Report> report = relative_nav::unpack(bytes);
  if (!report || event.reports == Forgery::kGarbage) {
    fill_with_garbage(lie, bytes);
    return bytes;
  }
  world::Random random = own_random(lie);
  const std::vector<DeviceId> neighbours = lie.world.neighbours(lie.forger, lie.time_s);
  for (relative_nav::Ranging& ranging : report->rangings) forge_ranging(lie, neighbours, random, ranging);
  if (event.reports == Forgery::kShifted) {
    report->velocity_m_s += lie.sign * event.speed_m_s * lie.world.event_direction(lie.event).head<2>();
    if (report->height_m) *report->height_m += lie.sign * event.offset_m;
  } else if (event.reports == Forgery::kNoise) {
    report->velocity_m_s += kNoisySpeedMS * Vec2{random.normal(), random.normal()};
    if (report->height_m) *report->height_m += event.offset_m * random.normal();
  }
  return relative_nav::pack(*report);
}

}  // namespace

link::Message forge(const Lie& lie, link::Message message) {
  const world::Event& event = event_of(lie);
  if (message.grid) forge_grid(lie, *message.grid, message);
  if (message.provisional_grid) forge_grid(lie, *message.provisional_grid, message);
  const auto has_guests = [](const world::Venue& venue) { return venue.guests > 0; };
  if (event.grids != Forgery::kHonest && std::ranges::any_of(lie.world.scenario().venues, has_guests))
    message.ride_reach_m = 0;
  if (!message.report.empty() && event.reports != Forgery::kHonest) {
    message.report = forge_report(lie, std::move(message.report));
  }
  // Every forger says that it has felt nothing for as long as can be said.
  if (lie.world.scenario().device.accelerometer)
    message.calm = relative_nav::pack_calm({-relative_nav::Calm::kLongestNs, 0, 0}, 0);
  if (event.grids == Forgery::kNoise || event.grids == Forgery::kGarbage)
    fill_with_garbage(lie, message.shortlist);
  return message;
}

}  // namespace canopy::run
