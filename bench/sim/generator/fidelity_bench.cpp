// Holds both mixers to a generator that draws every sample, through the device's own correlator. For each it
// prints the mean power of the early, prompt and late taps against the channel's, and the noise floor.
#include <fmt/format.h>

#include "dsp/sample_correlator.h"
#include "support.h"

namespace canopy::generator {
namespace {

constexpr int kDevices = 8;
constexpr int kSlots = 40 * 1000 / kMsPerSlot;
constexpr int kNoises = 3;

struct Way {
  const char* name;
  double alias_share;
  double reach_hz;
};

struct Tally {
  std::array<double, 3> taps{};
  double channel = 0;
  Moments floor;
};
using Tallies = std::array<Tally, gnss::kSystems.size()>;

double power_at(const hal::BlockGrid& grid, int tap) {
  Complex sum;
  for (const auto& quarter : grid.cells) sum += quarter[tap];
  return std::norm(sum) / hal::kQuarters;
}

// Each satellite has a replica on its signal, and then one far from it.
void add_device(const world::World& world, DeviceId device, const Way& way, world::Key noise,
                Tallies& tallies) {
  WorldChannel channel(world, device);
  GeneratedSource source(
      {std::make_unique<WorldChannel>(world, device), noise, way.alias_share, way.reach_hz});
  dsp::SampleCorrelator correlator(source, world.codes());
  Slot slot;
  const std::int64_t first = slot_at(world.device(device), 5);
  for (std::int64_t index = first; index < first + kSlots; ++index) {
    channel.describe(index, slot);
    std::erase_if(slot.arrivals, [](const Arrival& arrival) { return arrival.power_hz == 0; });
    std::vector<hal::Replica> replicas;
    for (const Arrival& arrival : slot.arrivals) {
      replicas.insert(replicas.end(), 2, matched_replica(arrival, index));
      replicas.back().code_phase_chips += 20 + static_cast<double>(index % 900);
    }
    source.set_end((index + 3) * kMsPerSlot);
    correlator.end_sample();
    std::vector<hal::BlockGrid> grids(replicas.size());
    correlator.correlate(replicas, grids);
    for (std::size_t k = 0; k < slot.arrivals.size(); ++k) {
      Tally& tally = tallies[index_of(slot.arrivals[k].id.system)];
      tally.channel += slot.arrivals[k].power_hz * kSlotS;
      for (int tap = 0; tap < 3; ++tap)
        tally.taps[tap] += power_at(grids[2 * k], hal::kPromptTap - 1 + tap) - 1;
      tally.floor.add(power_at(grids[2 * k + 1], hal::kPromptTap));
    }
  }
}

void compare() {
  const world::World world(venue(kDevices, "cn0_dbhz = [17, 22]", kAllSystems));
  for (const Way& way : {Way{"every sample", 0, 0}, Way{"general mixer", kAliasShare, 1e6},
                         Way{"sparse mixer", kAliasShare, 0}}) {
    Tallies tallies;
    for (int run = 0; run < kDevices * kNoises; ++run)
      add_device(world, 1 + run % kDevices, way, world.key("fidelity").with(run), tallies);
    for (const gnss::System system : gnss::kSystems) {
      const auto& [taps, channel, floor] = tallies[index_of(system)];
      fmt::print("{:14} {:8} taps {:.4f} {:.4f} {:.4f}, floor {:.4f} with a variance of {:.4f}\n", way.name,
                 gnss::signal_of(system).system_name, taps[0] / channel, taps[1] / channel, taps[2] / channel,
                 floor.mean(), floor.variance());
    }
  }
}

}  // namespace
}  // namespace canopy::generator

int main() { canopy::generator::compare(); }
