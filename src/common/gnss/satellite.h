// Names for satellite systems and their satellites, and sets of each.
#pragma once

#include <array>
#include <bitset>
#include <compare>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace canopy::gnss {

enum class System : std::uint8_t { kGps, kGalileo, kBeidou };
inline constexpr std::array kSystems = {System::kGps, System::kGalileo, System::kBeidou};

constexpr std::size_t index_of(System system) { return static_cast<std::size_t>(system); }

class SystemSet {
 public:
  constexpr SystemSet() = default;
  constexpr SystemSet(std::initializer_list<System> systems) {
    for (const System system : systems) insert(system);
  }
  static constexpr SystemSet all() {
    SystemSet set;
    for (const System system : kSystems) set.insert(system);
    return set;
  }

  constexpr void insert(System system) { members_[index_of(system)] = true; }
  constexpr void erase(System system) { members_[index_of(system)] = false; }
  constexpr bool contains(System system) const { return members_[index_of(system)]; }
  constexpr int size() const {
    int count = 0;
    for (const bool member : members_) count += member ? 1 : 0;
    return count;
  }
  friend constexpr SystemSet operator&(SystemSet a, SystemSet b) {
    for (const System system : kSystems) {
      if (!b.contains(system)) a.erase(system);
    }
    return a;
  }
  friend constexpr bool operator==(const SystemSet&, const SystemSet&) = default;

 private:
  std::array<bool, kSystems.size()> members_{};
};

// No system numbers its satellites higher. Signal::max_prn has each one's own limit.
inline constexpr int kPrnsPerSystem = 64;
// The size of a table that is indexed by SatelliteId::index().
inline constexpr std::size_t kSatelliteIndices = kSystems.size() * kPrnsPerSystem;

// Ids sort by system, then by PRN.
struct SatelliteId {
  System system = System::kGps;
  int prn = 0;  // from 1; zero is no satellite

  constexpr std::size_t index() const { return index_of(system) * kPrnsPerSystem + prn - 1; }
  static constexpr SatelliteId from_index(std::size_t index) {
    return {kSystems[index / kPrnsPerSystem], static_cast<int>(index % kPrnsPerSystem) + 1};
  }
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  friend constexpr auto operator<=>(const SatelliteId&, const SatelliteId&) = default;
};

class SatelliteSet {
 public:
  SatelliteSet() = default;
  SatelliteSet(std::initializer_list<SatelliteId> satellites) {
    for (const SatelliteId satellite : satellites) insert(satellite);
  }

  void insert(SatelliteId satellite) { members_.set(satellite.index()); }
  bool contains(SatelliteId satellite) const { return members_.test(satellite.index()); }
  bool intersects(const SatelliteSet& other) const { return (members_ & other.members_).any(); }
  bool empty() const { return members_.none(); }
  std::size_t size() const { return members_.count(); }
  // In order.
  std::vector<SatelliteId> ids() const;

  // One system's satellites as stored formats hold them: bit `prn - 1`.
  std::uint64_t mask(System system) const;
  void insert_mask(System system, std::uint64_t mask);
  static SatelliteSet of_mask(System system, std::uint64_t mask) {
    SatelliteSet set;
    set.insert_mask(system, mask);
    return set;
  }

  friend bool operator==(const SatelliteSet&, const SatelliteSet&) = default;

 private:
  std::bitset<kSatelliteIndices> members_;
};

// Every satellite that these systems can have, in order.
std::vector<SatelliteId> satellites_of(SystemSet systems);

// As in RINEX: "G07", "E11", "C23".
std::string to_string(SatelliteId satellite);
std::optional<SatelliteId> parse_satellite(std::string_view text);
std::optional<System> system_of_letter(char letter);

}  // namespace canopy::gnss
