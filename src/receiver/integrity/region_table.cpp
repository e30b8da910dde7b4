#include "integrity/region_table.h"

#include <optional>

namespace canopy::integrity {
namespace {

// If no row has a level, the first still names the threat that leaves none.
template <typename Counts>
ProtectionLevels smallest(const std::vector<RegionTable::Row>& rows, const Counts& counts) {
  std::optional<ProtectionLevels> least;
  for (const RegionTable::Row& row : rows) {
    if (!counts(row)) continue;
    if (!least) least = row.levels;
    least->narrow(row.levels);
  }
  return least.value_or(ProtectionLevels::unbounded(Threat::kPeers));
}

}  // namespace

ProtectionLevels RegionTable::levels_by(Basis basis) const {
  return smallest(rows_, [&](const Row& row) { return row.basis == basis; });
}

ProtectionLevels RegionTable::levels_in(Case each) const {
  return smallest(rows_, [&](const Row& row) { return row.holds_in.contains(each); });
}

ProtectionLevels RegionTable::widest_of(std::initializer_list<Case> cases) const {
  ProtectionLevels widest;
  for (const Case each : cases) {
    if (open_.contains(each)) widest.cover(levels_in(each));
  }
  return widest;
}

// The case of wrong peers includes that of none.
ProtectionLevels RegionTable::strict() const {
  using enum Case;
  return widest_of({kWrongPeers, kOwnMoved, kDisputed, kUnheardCrowd, kJustMoved, kUnchecked, kExposed});
}

ProtectionLevels RegionTable::sound() const {
  ProtectionLevels levels = strict();
  levels.narrow(widest_of({Case::kAllSound, Case::kDisputed, Case::kExposed}));
  return levels;
}

}  // namespace canopy::integrity
