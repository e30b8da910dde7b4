#include "trial.h"

#include <algorithm>
#include <ctime>

#include "hal/claims.h"
#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/math/planar.h"
#include "relative_nav/measurements/calm.h"
#include "relative_nav/neighbourhood.h"
#include "run/ranging_sessions.h"
#include "world/envelope.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::relative_nav {
namespace {

// The device's own timetable, in seconds after the start of an epoch's window.
constexpr int kTicks = 8;
constexpr double kMiddleS = 0.43;
constexpr double kReportS = 0.88;
constexpr double kSolveS = 1.2;

constexpr std::size_t kMostPeers = 63;
// A peer that is known worse than this is of no use to a pool.
constexpr double kMostSigmaM = 40;
constexpr double kMostRateSigma = 12e-9;
constexpr double kBoundSigmas = 5.6;
constexpr double kPersistentSkyM = 6;
constexpr double kVenueSkyM = 4;

double cpu_now_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

struct Letter {
  DeviceId from;
  double arrival_s;
  Bytes report;
  std::optional<std::uint8_t> calm;
};

struct Phone {
  Phone(const world::World& world, DeviceId id)
      : device(world.device(id)), link(world, id), feed(world, id, link), sessions(world, id) {}

  const world::Device& device;
  world::LinkEnd link;
  world::SensorFeed feed;
  run::RangingSessions sessions;
  std::unique_ptr<Neighbourhood> process;
  double started_s = 0;
  std::vector<DeviceId> peers;
  std::vector<Letter> letters;
};

class Run {
 public:
  Run(const Trial& trial, world::Scenario scenario) : trial_(trial), world_(std::move(scenario)) {
    for (DeviceId id = 1; id <= world_.device_count(); ++id)
      phones_.push_back(std::make_unique<Phone>(world_, id));
  }

  std::vector<Outcome> run() {
    const std::size_t stride = std::max<std::size_t>(1, phones_.size() / trial_.observers);
    for (int second = 0; second + 1 < world_.scenario().duration_s; ++second) {
      for (int tick = 0; tick < kTicks; ++tick) {
        const double time_s = second + (tick + 0.04) / kTicks;
        for (std::size_t i = 0; i < phones_.size(); ++i) {
          Phone& phone = *phones_[i];
          if (tick == 2 && second > 0 && wake(phone, second - 1 + kSolveS)) {
            if (i % stride == 0 || ranges_badly(phone) || is_known_moved(phone)) solve(phone, second - 1);
            std::erase_if(phone.letters,
                          [&](const Letter& letter) { return letter.arrival_s < time_s - 0.055; });
          }
          const bool due =
              (tick + i) * trial_.rangings_per_s % kTicks < static_cast<std::size_t>(trial_.rangings_per_s);
          if (wake(phone, time_s) && due) range(phone, time_s);
          if (tick == kTicks - 1 && wake(phone, second + kReportS)) report(phone, second + kReportS);
        }
      }
    }
    return std::move(outcomes_);
  }

 private:
  // At any time in the run.
  bool is_drawn_by(const Phone& phone, world::EventKind kind) const {
    return std::ranges::any_of(phone.device.member().events,
                               [&](int index) { return world_.scenario().events[index].kind == kind; });
  }
  bool ranges_badly(const Phone& phone) const { return is_drawn_by(phone, world::EventKind::kBadRanging); }
  bool is_known_moved(const Phone& phone) const {
    return trial_.knows_moved_signals && is_drawn_by(phone, world::EventKind::kRepeater);
  }

  // Brings a process up to date, or says that it is not running.
  bool wake(Phone& phone, double time_s) {
    const world::ProcessConditions conditions = phone.device.process_conditions(time_s);
    if (conditions.dead || !phone.device.member().present(time_s)) {
      phone.process.reset();
      phone.letters.clear();
      return false;
    }
    if (conditions.paused) return false;
    if (!phone.process) {
      phone.process = std::make_unique<Neighbourhood>(phone.device.id());
      phone.started_s = time_s;
      phone.feed.restart(time_s);
    }
    hal::Readings readings = phone.feed.poll(time_s);
    if (!trial_.barometers) readings.barometer.clear();
    if (readings.neighbours) choose_peers(phone, *readings.neighbours);
    phone.process->add_readings(readings, phone.device.oscillator().local_ns(time_s));
    return true;
  }

  // The nearest on the ring of ids, as the link chooses them.
  static void choose_peers(Phone& phone, std::vector<DeviceId> neighbours) {
    std::rotate(neighbours.begin(), std::ranges::upper_bound(neighbours, phone.device.id()),
                neighbours.end());
    if (neighbours.size() > kMostPeers) {
      neighbours.erase(neighbours.begin() + kMostPeers / 2, neighbours.end() - kMostPeers / 2);
    }
    std::ranges::sort(neighbours);
    phone.peers = std::move(neighbours);
  }

  void range(Phone& phone, double time_s) {
    const DeviceId self = phone.device.id();
    const DeviceId peer = phone.process->next_ranging_target(phone.peers);
    if (peer == 0 || !phone.sessions.admits(peer, time_s) ||
        !phone.feed.request_ranging(peer, time_s, phone.device.oscillator().local_ns(time_s)))
      return;
    run::RangingSessions& other = phones_[peer - 1]->sessions;
    const bool is_admitted = other.admits(self, time_s);
    if (is_admitted) other.use(self, time_s);
    if (!is_admitted || !phone.sessions.use(peer, time_s)) phone.feed.cancel_ranging(peer, time_s);
  }

  void report(Phone& phone, double time_s) {
    const Bytes report = phone.process->make_report(phone.device.oscillator().local_ns(time_s));
    std::optional<std::uint8_t> calm = phone.process->make_calm(phone.device.oscillator().local_ns(time_s));
    if (trial_.forges_calm && phone.device.id() % 5 == 0) calm = pack_calm({-Calm::kLongestNs, 0, 0}, 0);
    for (const DeviceId peer : phone.peers) {
      const world::Transit transit = phone.link.send(peer, report.size(), time_s);
      for (const double arrival_s : std::span(transit.arrival_s).first(transit.copies)) {
        phones_[peer - 1]->letters.push_back({phone.device.id(), arrival_s, report, calm});
      }
    }
  }

  Vec3 enu_m(const Phone& observer, const Vec3& ecef, double from_s) const {
    return observer.device.site().enu_from_ecef * (ecef - observer.device.ecef(from_s));
  }

  std::vector<SkyPosition> see_sky(const Phone& observer, std::span<const DeviceId> heard, int second) const {
    std::vector<SkyPosition> sky;
    if (trial_.sky_sigma_m == 0) return sky;
    const double time_s = second + kMiddleS;
    const auto noise = [](world::Key key) { return Vec2(key.with(1).normal(), key.with(2).normal()); };
    const Vec2 shared_m = 30 * noise(world_.key("shared").with(second));
    const double tail = std::sqrt(kSkyOverbound);
    const double lasting_m = std::min(kPersistentSkyM, 0.6 * trial_.sky_sigma_m);
    for (const DeviceId id : heard) {
      const world::Device& device = world_.device(id);
      if (device.signal_conditions(time_s).fade_db > 30) continue;
      const world::Key key = world_.key("sky").with(id);
      const bool walks = !device.walk(time_s).velocity.isZero();
      const Vec2 error_m =
          lasting_m * noise(key.with(walks ? second : -1)) +
          std::sqrt(square(trial_.sky_sigma_m) - square(lasting_m)) * noise(key.with("noise").with(second));
      const double clock_error_m = trial_.sky_sigma_m * key.with("clock").with(second).normal();
      const Vec3 true_m = enu_m(observer, device.site().to_ecef(device.antenna(time_s).position), time_s);
      sky.push_back({id, true_m.head<2>() + shared_m + error_m, trial_.sky_sigma_m,
                     device.oscillator().local_ns(time_s) + std::llround(clock_error_m / kLightSpeed * 1e9),
                     SkyError{tail * trial_.sky_sigma_m, tail * lasting_m, kVenueSkyM}});
      if (trial_.sky_velocities) sky.back().velocity_m_s = device.motion(time_s).velocity.head<2>();
    }
    return sky;
  }

  PeerError compare(const Phone& phone, const world::Device& peer, const Relative& relative,
                    double time_s) const {
    const world::Oscillator& own = phone.device.oscillator();
    const world::Oscillator& other = peer.oscillator();
    const auto clock_ns =
        static_cast<double>(relative.clock_offset_ns - other.local_ns(time_s) + own.local_ns(time_s));
    const auto way_m = [&](const world::Device& device) -> Vec2 {
      return (device.motion(time_s + 0.45).position - device.motion(time_s - 0.45).position).head<2>();
    };
    const auto rate = [&](const world::Oscillator& oscillator) {
      return (oscillator.bias_s(time_s + 0.45) - oscillator.bias_s(time_s - 0.45)) / 0.9;
    };
    const Vec2 velocity_m_s = relative.velocity_m_s - phone.process->own_motion().velocity_m_s;
    return {relative.clock_known,
            relative.clock_known ? clock_ns * 1e-9 * kLightSpeed : 0,
            relative.clock_sigma_m,
            relative.clock_known ? 1e9 * (relative.clock_rate - rate(other) + rate(own)) : 0,
            1e9 * relative.clock_rate_sigma,
            (relative.offset_m - enu_m(phone, peer.ecef(time_s), time_s)).head<2>().norm(),
            relative.offset_sigma_m,
            (velocity_m_s - (way_m(peer) - way_m(phone.device)) / 0.9).norm()};
  }

  void solve(Phone& phone, int second) {
    const world::Oscillator& oscillator = phone.device.oscillator();
    const double middle_s = second + kMiddleS;
    std::ranges::stable_sort(phone.letters, {}, &Letter::arrival_s);
    std::vector<DeviceId> heard{phone.device.id()};
    const double before_s = cpu_now_s();
    for (const Letter& letter : phone.letters) {
      if (letter.arrival_s >= second + kSolveS) break;
      phone.process->add_report(letter.from, letter.report, oscillator.local_ns(letter.arrival_s), ByteView(),
                                letter.calm);
      if (letter.arrival_s > second + kReportS && std::ranges::count(heard, letter.from) == 0)
        heard.push_back(letter.from);
    }
    Outcome outcome{
        .device = phone.device.id(), .second = second, .age_s = second + 1 - phone.started_s, .pooled = {}};
    outcome.cpu_s = cpu_now_s() - before_s;
    const std::vector<SkyPosition> sky = see_sky(phone, heard, second);
    outcome.cpu_s -= cpu_now_s();
    phone.process->solve(oscillator.local_ns(middle_s), oscillator.local_ns(second + 1), sky);
    outcome.cpu_s += cpu_now_s();
    outcome.heard = static_cast<int>(heard.size()) - 1;
    pool(phone, heard, outcome);
    outcome.cpu_s -= cpu_now_s();
    phone.process->prepare(oscillator.local_ns(second + kSolveS));
    outcome.cpu_s += cpu_now_s();
    outcome.ranging = phone.process->ranging_state();
    outcome.lacks_its_peers_timestamps = phone.process->lacks_its_peers_timestamps();
    outcome.ranges_badly = ranges_badly(phone);
    outcome.covered = world::covered(world_, phone.device.id(), second);
    if (outcome.age_s >= 1) outcomes_.push_back(std::move(outcome));
  }

  // No device weighs more than four typical ones, and a faded one next to nothing.
  double weight_of(DeviceId id, double time_s) const {
    if (!trial_.uneven) return 1;
    if (world_.device(id).signal_conditions(time_s).fade_db > 30) return 1e-3;
    return 1e-3 + square(world_.key("weight").with(id).uniform());
  }

  // As the integrity envelope has them.
  Faults faults_of(const Phone& phone, double time_s) const {
    const auto neighbours = static_cast<int>(world_.neighbours(phone.device.id(), time_s).size());
    const bool own = neighbours >= 10;
    Faults faults{std::min(neighbours, static_cast<int>(phone.peers.size())) / 5, own, own, 100};
    faults.unwatched_s = trial_.unwatched_s;
    faults.peers = std::max(faults.peers, trial_.least_wrong_peers);
    if (trial_.undated_ride_m) {
      faults.own_ride_m = *trial_.undated_ride_m;
      faults.older_ride_before_s = -kMiddleS;
      faults.felt_m = trial_.felt_m;
    }
    return faults;
  }

  void pool(const Phone& phone, std::span<const DeviceId> heard, Outcome& outcome) const {
    const double middle_s = outcome.second + kMiddleS;
    std::vector<Share> shares{{phone.device.id(), weight_of(phone.device.id(), middle_s)}};
    Vec3 sum_m = Vec3::Zero();
    // The device reads from the pooled Doppler how fast the whole pool is carried.
    const auto carried_m = [&](DeviceId id, const Vec2& stated_m_s) -> Vec2 {
      const world::Device& device = world_.device(id);
      return (device.motion(middle_s).velocity.head<2>() - stated_m_s) * (1 - kMiddleS);
    };
    sum_m.head<2>() -=
        shares[0].weight * carried_m(phone.device.id(), phone.process->own_motion().velocity_m_s);
    for (const DeviceId id : heard.subspan(1)) {
      const std::optional<Relative> relative = phone.process->relative(id);
      if (!relative || relative->offset_sigma_m > kMostSigmaM || is_known_moved(*phones_[id - 1])) continue;
      if (relative->clock_known &&
          (relative->clock_sigma_m > kMostSigmaM || relative->clock_rate_sigma > kMostRateSigma)) {
        continue;
      }
      const double weight = weight_of(id, middle_s);
      shares.push_back({id, weight});
      sum_m.head<2>() -= weight * carried_m(id, relative->velocity_m_s);
      sum_m += weight * (relative->offset_m - enu_m(phone, world_.device(id).ecef(middle_s), middle_s));
      outcome.pooled.push_back(compare(phone, world_.device(id), *relative, middle_s));
    }
    double total = 0;
    for (const Share& share : shares) total += share.weight;
    for (Share& share : shares) share.weight /= total;
    if (trial_.pools_one_peer) {
      for (Share& share : shares) share.weight = &share == &shares.back() ? 1 : 1e-6;
    }
    outcome.cpu_s -= cpu_now_s();
    const GeometryErrors errors =
        phone.process->geometry_errors(shares, std::array{faults_of(phone, middle_s)});
    phone.process->remember(errors.lesson);
    const GeometryError& stated = errors.rungs.front();
    outcome.cpu_s += cpu_now_s();
    outcome.error_m = phone.process->own_motion().travel_m -
                      enu_m(phone, phone.device.ecef(outcome.second + 1), middle_s) - sum_m / total;
    outcome.expected_m = std::sqrt(stated.expected_m2.trace());
    outcome.ambiguity_m = stated.ambiguity_m;
    outcome.bound_m = kBoundSigmas * std::sqrt(major_variance(stated.overbound_m2)) + stated.ambiguity_m;
    outcome.vertical_bound_m = kBoundSigmas * stated.vertical_sigma_m + stated.vertical_bias_m;
    outcome.ride_m = stated.ride_m;
    outcome.peers_ride_m = stated.peers_ride_m;
    outcome.calm_ride_m = std::min(stated.calm_ride_m, stated.ride_m);
    outcome.cause = stated.cause;
    outcome.rides = std::ranges::any_of(world_.scenario().events, [&](const world::Event& event) {
      const double ramp_s = event.accel_m_s2 ? std::abs(event.speed_m_s) / *event.accel_m_s2 : 0;
      return event.kind == world::EventKind::kCarry &&
             event.end_s() + ramp_s + hal::Premise().ride_s >= outcome.second + 1;
    });
  }

  const Trial& trial_;
  world::World world_;
  std::vector<std::unique_ptr<Phone>> phones_;
  std::vector<Outcome> outcomes_;
};

}  // namespace

std::vector<Outcome> run_trial(const Trial& trial) {
  world::Scenario scenario = world::parse_scenario(trial.scenario);
  scenario.seed = trial.seed;
  if (trial.partners) scenario.ranging.partners = trial.partners;
  return Run(trial, std::move(scenario)).run();
}

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  const auto rank = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::nth_element(values.begin(), rank, values.end());
  return *rank;
}

}  // namespace canopy::relative_nav
