#include "positioning/stated_bounds.h"

#include <algorithm>

namespace canopy::device {
namespace {

integrity::ProtectionLevel level_of(double metres, std::string_view hypothesis) {
  using integrity::kThreats;
  const auto* const row = std::ranges::find(kThreats, hypothesis, &integrity::ThreatRow::name);
  return {metres, static_cast<integrity::Threat>(row == kThreats.end() ? 0 : row - kThreats.begin())};
}

}  // namespace

void state_bounds(const integrity::RegionTable& regions, hal::Fix& fix) {
  const integrity::ProtectionLevels strict = regions.strict();
  const integrity::ProtectionLevels sound = regions.sound();
  fix.bound_h_m = strict.horizontal.metres;
  fix.bound_v_m = strict.vertical.metres;
  fix.sound_bound_h_m = sound.horizontal.metres;
  fix.sound_bound_v_m = sound.vertical.metres;
  fix.bound_h_hypothesis = integrity::row_of(strict.horizontal.set_by).name;
  fix.bound_v_hypothesis = integrity::row_of(strict.vertical.set_by).name;
  fix.sound_bound_h_hypothesis = integrity::row_of(sound.horizontal.set_by).name;
}

integrity::RegionTable regions_of(const hal::Fix& fix) {
  integrity::RegionTable regions;
  regions.add(integrity::Basis::kPool, {level_of(fix.bound_h_m, fix.bound_h_hypothesis),
                                        level_of(fix.bound_v_m, fix.bound_v_hypothesis)});
  regions.add(integrity::Basis::kWholePool,
              {level_of(fix.sound_bound_h_m, fix.sound_bound_h_hypothesis), {fix.sound_bound_v_m}});
  return regions;
}

}  // namespace canopy::device
