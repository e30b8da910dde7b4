#include "simulation/simulate.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "simulation/handset.h"
#include "simulation/memory.h"
#include "simulation/roof_receiver.h"
#include "simulation/used_disks.h"
#include "simulation/workers.h"

namespace canopy::simulation {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
constexpr double kShortestRoundS = 0.001;
constexpr double kLongestRoundS = 0.1;

std::vector<DeviceId> all_devices(const world::World& world) {
  std::vector<DeviceId> ids(world.device_count());
  std::ranges::transform(world.population().members, ids.rbegin(), &world::Member::id);
  return ids;
}

// By the devices that are there at the start.
std::size_t machines_for(const world::World& world, const run::Options& options) {
  if (options.devices_per_core <= 0) return 0;
  const auto devices = static_cast<double>(std::ranges::count_if(
      world.population().members, [](const world::Member& member) { return member.enter_s <= 0; }));
  return std::max(std::lround(devices / (options.devices_per_core * SharedMachine::kCores)), 1L);
}

// Time moves in rounds no longer than the least link delay. Nothing sent in a round can arrive in it, so its
// devices are independent, and their datagrams change hands between rounds, in a fixed order.
class Simulation {
 public:
  Simulation(const world::World& world, const run::Options& options, int threads, KeeperFactory make_keeper)
      : world_(world),
        options_(options),
        make_keeper_(std::move(make_keeper)),
        round_s_(std::clamp(run::least_delay_s(world.scenario()), kShortestRoundS, kLongestRoundS)),
        waiting_(all_devices(world)),
        members_(run::member_list_for(world, waiting_)),
        used_disks_(used_disks(world, waiting_, threads)),
        machines_(machines_for(world, options)),
        handsets_(world.device_count()),
        workers_(threads) {
    std::ranges::stable_sort(waiting_, std::greater(), [&](DeviceId id) { return world.member(id).enter_s; });
  }

  double now_s() const { return now_s_; }
  std::size_t devices() const { return present_.size(); }

  // False when there is nothing left to do.
  bool run_round() {
    double start_s = waiting_.empty() ? kNever : world_.member(waiting_.back()).enter_s;
    for (const Handset* handset : present_) start_s = std::min(start_s, handset->next_s());
    if (start_s == kNever) return false;
    now_s_ = start_s + round_s_;
    admit_newcomers();

    busy_.clear();
    std::ranges::copy_if(present_, std::back_inserter(busy_), [&](auto* h) { return h->next_s() < now_s_; });
    if (machines_.empty()) {
      workers_.for_each(busy_.size(), [&](std::size_t k) { busy_[k]->advance(now_s_); });
    } else {
      workers_.for_each(machines_.size(), [&](std::size_t k) { machines_[k].advance(now_s_); });
    }
    for (Handset* handset : busy_) route(handset->outbox());
    for (Handset* handset : present_) handset->watch_call(now_s_);

    std::erase_if(present_, [&](const Handset* handset) {
      if (handset->next_s() != kNever) return false;
      if (handset->machine() != nullptr) handset->machine()->remove(*handset);
      handset_of(handset->id()).reset();
      return true;
    });
    return true;
  }

  void stop() {
    for (Handset* handset : present_) handset->close();
  }

 private:
  std::unique_ptr<Handset>& handset_of(DeviceId id) { return handsets_[world_.population().index_of(id)]; }

  void admit_newcomers() {
    for (; !waiting_.empty() && world_.member(waiting_.back()).enter_s < now_s_; waiting_.pop_back()) {
      const DeviceId id = waiting_.back();
      handset_of(id) = std::make_unique<Handset>(world_, id, options_, members_, make_keeper_(id));
      if (const auto used = used_disks_.extract(id)) handset_of(id)->start_from(used.mapped());
      if (bulletins_.reach(id)) handset_of(id)->subscribe(bulletins_);
      if (!machines_.empty()) place(*handset_of(id));
      present_.push_back(handset_of(id).get());
    }
  }

  // Neighbours enter one after another, so they go to different machines.
  void place(Handset& handset) {
    SharedMachine& machine = *std::ranges::min_element(machines_, {}, &SharedMachine::size);
    machine.add(handset);
    handset.run_on(machine);
  }

  void route(std::vector<run::Transmission>& outbox) {
    for (run::Transmission& transmission : outbox) {
      const DeviceId to = transmission.to;
      if (transmission.multicast) {
        spread(transmission);
      } else if (world_.has_device(to) && handset_of(to)) {
        if (auto refusal = handset_of(to)->accept(std::move(transmission)))
          handset_of(refusal->to)->accept(*refusal);
      }
    }
    outbox.clear();
  }

  void spread(const run::Transmission& transmission) {
    const std::vector<world::Site>& sites = world_.population().sites;
    for (const int site : sites[world_.member(transmission.from).site].nearby) {
      for (const world::Member& member : world_.population().members_at(site)) {
        if (const auto& handset = handset_of(member.id)) handset->overhear(transmission);
      }
    }
  }

  const world::World& world_;
  const run::Options options_;
  const KeeperFactory make_keeper_;
  const double round_s_;
  double now_s_ = 0;
  std::vector<DeviceId> waiting_;  // the next to enter is last
  const link::MemberList members_;
  const run::Bulletins bulletins_{world_, roof_statements(world_)};
  Disks used_disks_;                                // of those who have yet to enter
  std::vector<SharedMachine> machines_;             // none if computing takes no time
  std::vector<std::unique_ptr<Handset>> handsets_;  // as the members
  std::vector<Handset*> present_;
  std::vector<Handset*> busy_;
  Workers workers_;
};

}  // namespace

bool simulate(const world::World& world, const run::Options& options, int threads, const run::Folder& folder,
              run::Progress& progress) try {
  Simulation simulation(world, options, threads,
                        [&](DeviceId id) { return keep_in_folder(folder, id, progress); });
  while (simulation.run_round()) {
    if (simulation.devices() > 0) progress.show(simulation.now_s(), simulation.devices());
    if (run::stop_requested()) {
      simulation.stop();
      return false;
    }
  }
  return true;
} catch (const std::bad_alloc&) {
  refuse_for_memory(world);
}

void simulate(const world::World& world, const run::Options& options, const KeeperFactory& make_keeper) try {
  require_memory(world, options);
  Simulation simulation(world, options, 1, make_keeper);
  while (simulation.run_round()) {
  }
} catch (const std::bad_alloc&) {
  refuse_for_memory(world);
}

}  // namespace canopy::simulation
