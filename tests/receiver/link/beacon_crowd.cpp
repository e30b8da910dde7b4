#include "beacon_crowd.h"

#include "hal/ring.h"
#include "link/envelope.h"

namespace canopy::link::testing {
namespace {

constexpr int kMessageBytes = 296;
constexpr std::array kBeacon{first_byte(DatagramType::kBeacon)};

}  // namespace

void BeaconCrowd::add(int count, int place) {
  for (int i = 0; i < count; ++i) devices.emplace_back(devices.size() + 1, random_()).place = place;
}

// A paused process's guard stands still too.
void BeaconCrowd::watch(Device& device) const {
  if (device.is_paused) return;
  const auto [first, last] = device.arriving.equal_range(tick_);
  for (auto each = first; each != last; ++each) device.network.count(kBeacon);
  if (device.is_full) device.arriving.erase(first, last);
  device.network.check(static_cast<double>(tick_) / ticks_per_second_);
}

std::optional<Beacon> BeaconCrowd::step(Device& device) {
  const LocalNs now = tick_ * kNsPerSecond / ticks_per_second_;
  RollCall& roll = device.roll;
  while (!device.arriving.empty() && device.arriving.begin()->first <= tick_) {
    const auto [from, beacon] = device.arriving.extract(device.arriving.begin()).mapped();
    if (roll.note_beacon(from, now)) roll.hear(from, beacon, now);
  }
  device.network.note_all_read(to_s(now));
  const auto peers_load = [&] {
    // As in Multicast::plan, a new process fills its places no faster than its list.
    const double filled = std::clamp(static_cast<double>(device.ticks) / ticks_per_second_ - 0.3, 0.0, 1.0);
    return std::min(static_cast<int>(device.found + 1) * kMessageBytes,
                    static_cast<int>(filled * (capacity - roll.load())));
  };
  roll.tick(now, {.capacity = capacity,
                  .peers_load = peers_load(),
                  .beacon_bytes = kBeaconBytes,
                  .message_bytes = kMessageBytes,
                  .drawn = draw,
                  .lapse = device.network.lapse(to_s(now))});
  ++device.ticks;
  if (roll.take_found_changed()) device.found = roll.found().size();
  if (roll.take_groups_changed()) device.network.set_groups(roll.groups());
  device.network.limit(roll.limit(), to_s(now));
  if ((tick_ + 1) % ticks_per_second_ == 0) device.bytes[second()] += peers_load();
  std::optional<Beacon> beacon = device.announcer.tick(now, roll.announcing());
  if (beacon) device.bytes[second()] += kBeaconBytes;
  return beacon && device.is_fast ? Beacon{.is_to_all = true, .is_hail = true} : beacon;
}

void BeaconCrowd::send(const Device& from, const Beacon& beacon, std::span<Device* const> members) {
  for (Device* to : members) {
    if (to == &from || to->place != from.place) continue;
    to->bytes[second()] += kBeaconBytes;
    if (to->is_paused || to->side != from.side ||
        (!from.is_fast && std::bernoulli_distribution(loss)(random_)))
      continue;
    const int delay = std::uniform_int_distribution(least_delay_ticks, most_delay_ticks)(random_);
    to->arriving.emplace(tick_ + delay, std::pair(from.id, beacon));
  }
}

void BeaconCrowd::run(double seconds) {
  for (const auto end = tick_ + std::lround(seconds * ticks_per_second_); tick_ < end; ++tick_) {
    std::vector<std::pair<const Device*, Beacon>> sent;
    std::array<std::vector<Device*>, hal::kCells + 1> members;  // of each cell, and of the group of all
    for (Device& device : devices) {
      watch(device);
      if (const auto beacon = device.is_paused || device.is_busy ? std::nullopt : step(device))
        sent.emplace_back(&device, *beacon);
      for (const hal::GroupId group : device.network.groups())
        members[group - hal::cell_group(0)].push_back(&device);
    }
    for (const auto& [from, beacon] : sent) {
      sent_to_all[second()] += beacon.is_to_all ? 1 : 0;
      send(*from, beacon, members[beacon.is_to_all ? hal::kCells : hal::cell_of(from->id)]);
    }
  }
}

BeaconCrowd::Counts BeaconCrowd::counts(const Device& device) const {
  const auto distance = [&](DeviceId id) { return hal::ring_distance(device.id, id); };
  const std::vector<DeviceId> found = device.roll.found();
  std::vector<DeviceId> drawn = found;
  std::ranges::sort(drawn, {}, distance);
  const std::uint32_t edge = drawn.size() > draw ? distance(drawn[draw]) - 1 : ~0U;
  drawn.resize(std::min(drawn.size(), draw));
  Counts counts{.most = device.roll.count_hidden(edge, {}), .drawn = drawn};
  for (const Device& other : devices) {
    if (&other == &device || other.place != device.place || std::ranges::binary_search(found, other.id))
      continue;
    ++counts.hidden_in_all;
    counts.hidden_in_draw += distance(other.id) <= edge ? 1 : 0;
  }
  return counts;
}

double BeaconCrowd::peak_load() const {
  int most = 0;
  for (const Device& device : devices) {
    for (auto first = device.bytes.begin(); first != device.bytes.end(); ++first) {
      int sum = 0;
      for (auto each = first; each != device.bytes.end() && each->first < first->first + 5; ++each)
        sum += each->second;
      most = std::max(most, sum);
    }
  }
  return most / 5.0 / (capacity + kMargin);
}

}  // namespace canopy::link::testing
