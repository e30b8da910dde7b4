#include "stage.h"

#include <ctime>

#include "hal/network.h"

namespace canopy::sharing {
namespace {

constexpr double kBytesPerSecond = 37500;
constexpr double kRangingBytesPerSecond = 1600;
constexpr double kEarlyWindowS = 0.56;
// Of each device's place and clock as all others have them, and of what one observer adds to that.
constexpr double kSharedErrorM = 1.2;
constexpr double kPairErrorM = 0.7;

Vec3 normal_vector(world::Key key) {
  return {key.with(0).normal(), key.with(1).normal(), key.with(2).normal()};
}

Vec2 mean_velocity(const world::Device& device, double middle_s) {
  return (device.motion(middle_s + 0.4).position - device.motion(middle_s - 0.4).position).head<2>() / 0.8;
}

device::Grid sliced(const Stage::Member& member, double to_s, device::Levels& levels) {
  std::vector<device::Track> tracks = member.tracks;
  for (device::Track& track : tracks) {
    track.blocks.resize(std::min<std::size_t>(track.blocks.size(), std::lround(to_s / gnss::kBitS) - 1));
  }
  device::Grid grid = device::slice_tracks(member.reference, tracks);
  levels.apply(grid);
  levels.learn(grid);
  return grid;
}

}  // namespace

Stage::Stage(const world::World& world, bool deaths)
    : world_(world), deaths_(deaths), members_(world.device_count()) {
  for (int i = 0; i < size(); ++i)
    members_[i].correlator = std::make_unique<generator::SimulatedCorrelator>(world, i + 1);
}

bool Stage::alive(int index, int second) const {
  return !deaths_ || second < 10 || second % 10 >= 5 ||
         !world_.key("death").with(second / 10).with(index).chance(0.3);
}

void Stage::correlate(int index) {
  Member& member = members_[index];
  const world::Device& truth = world_.device(index + 1);
  const double middle_s = second_ + device::kMiddleS;
  const world::Key key = world_.key("aim").with(second_);
  device::Reference reference;
  reference.epoch = epoch();
  reference.ecef = truth.ecef(middle_s);
  reference.middle = truth.oscillator().local_ns(middle_s);
  reference.clock_rate = truth.oscillator().frequency_error(middle_s - 1);
  reference.velocity_m_s = mean_velocity(truth, middle_s);
  member.reference = device::rounded(
      reference.moved(10 * normal_vector(key) + 5 * normal_vector(key.with("own").with(index))));
  member.sky = device::sky_at(world_.flown_navigation(), member.reference);
  device::Window window(member.reference, member.sky, 0.86);
  for (const double until_s : {0.25, 0.5, 0.75, 0.9}) {
    member.correlator->set_now(member.reference.local_at(until_s));
    window.advance(*member.correlator);
  }
  member.tracks = window.tracks();
  member.grid = sliced(member, 0.86, member.levels[0]);
  member.early_grid = sliced(member, kEarlyWindowS, member.levels[1]);
}

void Stage::run_second(int second) {
  second_ = second;
  roster_.clear();
  for (int i = 0; i < size(); ++i) {
    correlate(i);
    if (alive(i, second - 2)) roster_.push_back(i);
  }
}

device::Alignment Stage::alignment(int own, int peer, const device::Reference& peer_reference) const {
  const device::Reference& reference = members_[own].reference;
  const world::Device& a = world_.device(own + 1);
  const world::Device& b = world_.device(peer + 1);
  const double time_s = second_ + device::kMiddleS;
  const world::Key key = world_.key("geometry").with(second_);
  neighbourhood::Relative relative;
  relative.clock_offset_ns = b.oscillator().local_ns(time_s) - a.oscillator().local_ns(time_s);
  relative.clock_rate = b.oscillator().frequency_error(time_s) - a.oscillator().frequency_error(time_s);
  relative.offset_m = b.motion(time_s).position - a.motion(time_s).position;
  relative.velocity_m_s = mean_velocity(b, time_s);
  if (own != peer) {
    const world::Key pair = key.with("pair").with(own).with(peer);
    relative.offset_m += kSharedErrorM * (normal_vector(key.with(peer)) - normal_vector(key.with(own))) +
                         kPairErrorM * normal_vector(pair);
    relative.clock_offset_ns +=
        std::llround(kSharedErrorM * pair.with("clock").normal() / device::kMetresPerNs);
  }
  return device::align(reference, peer_reference, relative, reference.middle, Vec2::Zero());
}

double Stage::error_m(int own, const device::Joint& joint) const {
  const Member& member = members_[own];
  const world::Device& truth = world_.device(own + 1);
  const Vec3 right_m =
      truth.site().enu_from_ecef * (truth.ecef(second_ + device::kMiddleS) - member.reference.ecef);
  device::Priors priors;
  priors.up_m = right_m.z() + 8 * world_.key("barometer").normal();
  const auto solution = device::solve_position(member.sky, joint.images, priors);
  return solution ? (solution->position_m - right_m).head<2>().norm() : INFINITY;
}

Air::Air(const Stage& stage, bool capped)
    : stage_(stage),
      capped_(capped),
      random_(stage.world().key("air")),
      buckets_(stage.size(), {kBytesPerSecond, 0}),
      loads_(stage.size()) {}

bool Air::pass(int device, double time_s, int bytes) {
  auto& [tokens, at_s] = buckets_[device];
  tokens = std::min(kBytesPerSecond,
                    tokens + std::max(time_s - at_s, 0.0) * (kBytesPerSecond - kRangingBytesPerSecond));
  at_s = std::max(at_s, time_s);
  if (capped_ && tokens < bytes) {
    ++dropped_;
    return false;
  }
  tokens -= bytes;
  return true;
}

void Air::send(int from, int to, double window_s, const std::shared_ptr<const Bytes>& body) {
  const double time_s = stage_.second() + window_s;
  if (from == to) {
    flights_.emplace(time_s, Flight{from, to, body});
    return;
  }
  const int bytes = link::wire_bytes(from + 1, body->size());
  for (const int end : {from, to}) loads_[end][stage_.second()] += bytes;
  ++sent_;
  const world::LinkSettings& link = stage_.world().scenario().link;
  if (!pass(from, time_s, bytes) || random_.chance(link.loss) || !stage_.alive(to, stage_.second())) return;
  if (!capped_ && !stage_.observes(to)) return;
  flights_.emplace(time_s + random_.next().uniform(link.delay_ms) * 1e-3, Flight{from, to, body});
}

Air::Arrivals Air::deliver(double window_s) {
  Arrivals arrivals(stage_.size());
  while (!flights_.empty() && flights_.begin()->first <= stage_.second() + window_s + 1e-9) {
    const auto node = flights_.extract(flights_.begin());
    const Flight& flight = node.mapped();
    if (flight.from == flight.to ||
        pass(flight.to, node.key(), link::wire_bytes(flight.from + 1, flight.body->size()))) {
      arrivals[flight.to].emplace_back(flight.from, flight.body);
    }
  }
  return arrivals;
}

double Air::mean_kbit_s() const {
  double sum = 0;
  double count = 0;
  for (const auto& load : loads_) {
    for (const auto& [second, bytes] : load) {
      sum += bytes;
      ++count;
    }
  }
  return (sum / count + kRangingBytesPerSecond) / 125;
}

double Air::peak_kbit_s() const {
  double peak = 0;
  for (const auto& load : loads_) {
    for (const auto& [first, unused] : load) {
      double sum = 0;
      for (auto it = load.find(first); it != load.lower_bound(first + 5); ++it) sum += it->second;
      peak = std::max(peak, sum / 5);
    }
  }
  return (peak + kRangingBytesPerSecond) / 125;
}

void seal_and_open(const Bytes& body) {
  link::Envelope envelope;
  envelope.from = 1;
  link::unseal({}, 2, link::seal({}, 2, envelope, body));
}

double cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

}  // namespace canopy::sharing
