// One venue on which the ways of sharing race. Signal, slices and solver are the device's own. Relative
// geometry is the truth plus a modelled error, and costs no scheme any bytes beyond the reports that it
// sends.
#pragma once

#include <map>

#include "device/gate.h"
#include "device/position.h"
#include "device/window.h"
#include "generator/simulated_correlator.h"
#include "link/wire.h"

namespace canopy::sharing {

inline constexpr double kFuseS = 1.18;
inline constexpr double kLastSendS = 0.88;
inline constexpr std::size_t kReportBytes = 90;

class Stage {
 public:
  struct Member {
    std::unique_ptr<generator::SimulatedCorrelator> correlator;
    device::Reference reference;
    device::Sky sky;
    std::vector<device::Track> tracks;
    std::array<device::Levels, 2> levels;
    device::Grid grid;        // of 860 ms
    device::Grid early_grid;  // of 560 ms, which leaves time for two hops
  };

  // With `deaths`, 30% of the devices die every ten seconds and come back five seconds later.
  Stage(const world::World& world, bool deaths);
  void run_second(int second);

  const world::World& world() const { return world_; }
  int second() const { return second_; }
  Epoch epoch() const { return world_.first_epoch() + second_; }
  int size() const { return static_cast<int>(members_.size()); }
  const Member& member(int index) const { return members_[index]; }
  bool alive(int index, int second) const;
  // Those that everyone takes to be alive: news of a death is two seconds late.
  const std::vector<int>& roster() const { return roster_; }
  // Only these devices' fixes are worked out.
  bool observes(int index) const { return index % std::max(size() / 20, 1) == 0 && alive(index, second_); }

  device::Alignment alignment(int own, int peer, const device::Reference& peer_reference) const;
  // Infinite without a fix.
  double error_m(int own, const device::Joint& joint) const;

 private:
  void correlate(int index);

  const world::World& world_;
  bool deaths_;
  std::vector<Member> members_;
  std::vector<int> roster_;
  int second_ = 0;
};

// The link of the world: delay, loss, and a cap on what each device sends plus receives.
class Air {
 public:
  Air(const Stage& stage, bool capped);

  void send(int from, int to, double window_s, const std::shared_ptr<const Bytes>& body);
  // For each device, what has arrived by then, with its senders.
  using Arrivals = std::vector<std::vector<std::pair<int, std::shared_ptr<const Bytes>>>>;
  Arrivals deliver(double window_s);

  double mean_kbit_s() const;
  double peak_kbit_s() const;  // over five seconds, at any device
  double dropped_share() const { return static_cast<double>(dropped_) / static_cast<double>(sent_); }

 private:
  struct Flight {
    int from;
    int to;
    std::shared_ptr<const Bytes> body;
  };
  bool pass(int device, double time_s, int bytes);

  const Stage& stage_;
  bool capped_;
  world::Random random_;
  std::vector<std::pair<double, double>> buckets_;  // bytes, and when
  std::vector<std::map<int, double>> loads_;
  std::multimap<double, Flight> flights_;
  std::int64_t sent_ = 0;
  std::int64_t dropped_ = 0;
};

// The work that one datagram costs its two ends.
void seal_and_open(const Bytes& body);

struct Tally {
  std::vector<double> errors_m;
  double pooled = 0;        // devices in each fix's sum, added up
  double observer_s = 0;    // CPU time of the observers
  double aggregator_s = 0;  // and of all that sum for others
};

double cpu_s();

class Scheme {
 public:
  virtual ~Scheme() = default;
  virtual void run_second(const Stage& stage, Air& air, Tally& tally) = 0;
};

std::unique_ptr<Scheme> make_direct();
std::unique_ptr<Scheme> make_all_to_all();
std::unique_ptr<Scheme> make_relayed(int shards, int group_size, int replicas);

}  // namespace canopy::sharing
