// The table of regions, from which both bounds of a fix follow.
//
// The envelope leaves a few cases, of which one is true. Each source of evidence adds a row: a region about
// the fix, and the cases in which it holds. A case's level is that of the smallest region that holds in it,
// and a bound is the widest level of any open case. A further row can therefore only narrow a bound.
#pragma once

#include <initializer_list>
#include <vector>

#include "integrity/protection_level.h"

namespace canopy::integrity {

// Where two cases have the same level, the earlier one names the bound.
enum class Case : std::uint8_t {
  kAllSound,      // the own signal and every pooled grid
  kWrongPeers,    // the own signal is sound, and no more peers are wrong than were counted
  kOwnMoved,      // the own signal is a liar's or a repeater's
  kDisputed,      // the fix lies outside the own grid's region, so the geometry may be false
  kUnheardCrowd,  // all the peers that beacons list are the wrong fifth of a crowd
  kJustMoved,     // the fix lies outside a recent one's region, so a repeater may have begun in its window
  kUnchecked,     // the device is wrong about its signal or its peers, in a way that only anchors can show
  kExposed,       // anchors have shown that the sound bound is false
};

class Cases {
 public:
  constexpr Cases(std::initializer_list<Case> cases) {
    for (const Case each : cases) insert(each);
  }
  static constexpr Cases all() {
    Cases cases{};
    cases.bits_ = ~0U;
    return cases;
  }
  constexpr void insert(Case each) { bits_ |= 1U << static_cast<unsigned>(each); }
  constexpr bool contains(Case each) const { return ((bits_ >> static_cast<unsigned>(each)) & 1U) != 0; }

 private:
  unsigned bits_ = 0;
};

// What a region rests on.
enum class Basis : std::uint8_t {
  kOwnGrid,
  kWholePool,
  kSoundGeometry,
  kPool,
  kBesideAllPeers,
  kBesideSoundPeers,
  kByPeers,
  kRemembered,
  kOwnPlace,
  kWithoutPeers,
  kLately,
  kAnchors,
};

struct BasisRow {
  Cases holds_in;
  // The kind of the claim that an audit makes of the region about the fix. It is empty if the claim of a
  // bound, or that of the region about its own centre, implies it.
  std::string_view claim{};
  bool counts_peers = false;  // the region rests on the count of wrong peers
};

// In the order of Basis.
inline constexpr std::array<BasisRow, 12> kBases = {{
    // The own grid alone, which needs no peer and no geometry.
    {{Case::kAllSound, Case::kWrongPeers}, "own_grid"},
    // All grids, by the strict geometry and by the one that trusts them.
    {{Case::kAllSound}},
    {{Case::kAllSound}},
    // The pool without its worst peers.
    {{Case::kWrongPeers}, "pool", true},
    // The own grid beside the storm that all peers leave open, and that which the sound ones do.
    {{Case::kAllSound}, "pooled_storm", true},
    {{Case::kWrongPeers}, "pooled_storm", true},
    // The pool without its worst peers and the own grid.
    {{Case::kOwnMoved}, "by_peers"},
    // Places that rest neither on the own signal nor on the pool.
    {{Case::kOwnMoved}, "remembered_place"},
    // The own grid's place, if the fix lies outside it.
    {{Case::kDisputed}},
    // The own place, and what the own signal has confirmed of a pool that beacons list.
    {{Case::kUnheardCrowd}},
    // The recent places outside which the fix lies.
    {{Case::kJustMoved}},
    // Ranges to anchors.
    {Cases::all(), "anchors"},
}};
static_assert(kBases.size() == static_cast<std::size_t>(Basis::kAnchors) + 1);

constexpr const BasisRow& row_of(Basis basis) { return kBases[static_cast<std::size_t>(basis)]; }

class RegionTable {
 public:
  struct Row {
    Basis basis;
    ProtectionLevels levels;  // about the fix
    Cases holds_in;
  };

  // The evidence has not excluded this case. The first two are always open.
  void open(Case each) { open_.insert(each); }
  void add(Basis basis, const ProtectionLevels& levels) { add(basis, levels, row_of(basis).holds_in); }
  // For a region that is known to hold in other cases than its basis usually does.
  void add(Basis basis, const ProtectionLevels& levels, Cases holds_in) {
    rows_.push_back({basis, levels, holds_in});
  }

  const std::vector<Row>& rows() const { return rows_; }
  // Each is the smallest of some rows, and unbounded if there is none.
  ProtectionLevels levels_by(Basis basis) const;
  ProtectionLevels levels_in(Case each) const;

  // The levels that hold throughout the envelope.
  ProtectionLevels strict() const;
  // The levels that hold while the own signal and every pooled grid are sound. They are never wider.
  ProtectionLevels sound() const;

 private:
  ProtectionLevels widest_of(std::initializer_list<Case> cases) const;

  std::vector<Row> rows_;
  Cases open_{Case::kAllSound, Case::kWrongPeers};
};

}  // namespace canopy::integrity
