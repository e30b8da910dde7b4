#include "integrity/repeater.h"

#include "base/invariant.h"
#include "base/safeguard.h"
#include "base/statistics.h"
#include "integrity/on_layout.h"
#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

using Reason = RepeaterVerdict::Reason;

constexpr std::size_t kFive = kEnvelope.repeater_devices;

bool has_firm_places(const Observed& device) { return device.signal && is_firm(device.ranged); }

// A vaguer place cannot tell two of the five from each other.
bool is_sharp(const Observed& device) {
  return has_firm_places(device) && device.signal->sigma_m < kEnvelope.repeater_baseline_m / 2;
}

bool may_share_signal(const Observed& a, const Observed& b) {
  const auto is_placed = [](const Observed& device) { return device.can_clear() && device.by_gps; };
  const bool are_two_signals = is_placed(a) && is_placed(b) && !agree(*a.by_gps, *b.by_gps) &&
                               (a.signal->position_m - b.signal->position_m).norm() >
                                   Vec2(a.signal->level_m, b.signal->level_m).norm();
  return !are_two_signals;
}

// Two of the five stand apart and have one signal. Rides may have taken each party anywhere.
bool may_both_expose(const Observed& a, const Observed& b) {
  return may_share_signal(a, b) && (a.ranged.party != b.ranged.party || may_stand_apart(a.ranged, b.ranged));
}

// One ride may also have left ranges that fit by chance, and taken some of the five any distance from the
// rest.
bool may_hold_five(const Group& devices, std::size_t unlisted) {
  const Group exposing = those_of(devices, [](const Observed& device) { return device.may_expose; });
  return has_divided_clique(exposing, kFive - std::min(unlisted, kFive), may_both_expose, may_share_signal);
}

// The log odds against all the unlisted neighbours that any five would need. Losses of datagrams have nothing
// to do with echoes, so these odds add to any that the signals give.
double odds_by_silence(const Group& devices, std::size_t unlisted, double silence) {
  std::size_t needed = 0;
  while (silence > 0 && needed < unlisted && !may_hold_five(devices, needed)) ++needed;
  return silence * static_cast<double>(needed);
}

// The place on which strong signals agree, although the ranges keep their devices apart. A young layout can
// spread four devices that stand together, so there must be room for a fifth.
std::optional<SignalPlace> find_antenna(const Group& all) {
  const Group strong =
      those_of(all, [](const Observed& device) { return device.is_strong && has_firm_places(device); });
  const Group unknown = those_of(all, std::not_fn(has_firm_places));
  Group shown;
  for (const Observed* centre : strong) {
    Group group = agreeing_with(strong, *centre->signal);
    // In a large crowd some always agree by chance. The odds are of horizontal places, and a tower's
    // horizontal layout is mostly noise.
    if (group.size() > std::max({shown.size(), fifth_of(strong.size()), kLeastCompared}) &&
        log_odds_of_sound(group) < -kLikelyOdds && has_clique(group, kFive - 1, by_ranges<are_spread>) &&
        has_clique(joined(group, unknown), kFive, by_ranges<may_stand_apart>))
      shown = std::move(group);
  }
  if (shown.empty()) return std::nullopt;
  std::array<std::vector<double>, 2> axes_m;
  for (const Observed* device : shown) {
    for (int axis = 0; axis < 2; ++axis) axes_m[axis].push_back(device->signal->position_m[axis]);
  }
  return SignalPlace{{median(axes_m[0]), median(axes_m[1])}};
}

// A wrong height can scatter one antenna's strong places, even into the shape of the layout. So only a faint
// signal that is twice its tolerance away is surely another.
bool may_be_from(const SignalPlace& antenna, const Observed& device) {
  return device.is_strong ||
         (device.signal->position_m - antenna.position_m).norm() < 2 * tolerance_m(device.signal->sigma_m);
}

// How many peers whose signals agree on one place count as wrong on top of the fifth, unless they follow
// their own ranges. A majority draws the fit of the layout to itself, and may then be wrong by any amount.
// A minority is wrong by no more than its tolerance. Its faint members weigh little and share the fifth, but
// its strong ones can outweigh the rest of the pool.
std::size_t count_unproven(const Group& near, std::size_t on_layout, const Observed& self,
                           double by_silence) {
  if (near.size() < 2 || weighted_log_odds(near) + by_silence >= kLikelyOdds) return 0;
  const Group peers = without(near, {&self});
  const std::size_t faint = those_of(peers, [](const Observed& peer) { return !peer.is_strong; }).size();
  return peers.size() - (2 * near.size() > on_layout ? 0 : std::min(faint, fifth_of(on_layout)));
}

// A device that has just come under a repeater searches about its old place, and can lock falsely there. Its
// grid then seems to lie on the layout, far from the antenna, until the next window fails to confirm it.
std::size_t count_fresh_finds(const Group& peers) {
  return those_of(peers, [](const Observed& peer) { return peer.is_strong && peer.is_fresh_find; }).size();
}

// The most such peers for an antenna at any of the `sharp` places. Its five are near it, or are among the
// devices that are not on the layout. None if no antenna can have five.
std::optional<std::size_t> most_near_an_antenna(const Group& all, const Group& sharp, const Group& on_layout,
                                                std::size_t unlisted, double silence) {
  const Group others = without(all, on_layout);
  const bool others_suffice = may_hold_five(others, unlisted);
  std::optional<std::size_t> most;
  for (const Observed* centre : sharp) {
    const Group near = agreeing_with(on_layout, *centre->signal);
    std::size_t count = count_unproven(near, on_layout.size(), *all.front(), 0);
    if (count > 0 && silence > 0) {
      const double by_silence = odds_by_silence(joined(near, others), unlisted, silence);
      count = count_unproven(near, on_layout.size(), *all.front(), by_silence);
    }
    if (count > 0) count += count_fresh_finds(without(on_layout, joined(near, {all.front()})));
    if ((!most || count > *most) && (others_suffice || may_hold_five(joined(near, others), unlisted)))
      most = count;
  }
  return most;
}

// One sound device that stands far from an antenna makes all the vague places seem to follow the layout. So
// strong signals that agree on one place are not cleared with them, if they are more than `fifth`.
Group without_knots(const Group& vague, std::size_t fifth) {
  const Group strong = those_of(vague, [](const Observed& device) { return device.is_strong; });
  return those_of(vague, [&](const Observed& device) {
    return !device.is_strong ||
           agreeing_with(strong, *device.signal).size() <= std::max(fifth, kLeastCompared);
  });
}

}  // namespace

std::string_view name_of(const RepeaterVerdict& verdict) {
  constexpr std::array kNames{"no_five_apart", "signals_apart", "on_layout", "few_places", "off_layout"};
  return verdict.is_shown ? "shown" : kNames.at(static_cast<std::size_t>(verdict.reason));
}

RepeaterVerdict test_for_repeater(std::span<const Observed> devices, std::size_t unlisted, double silence) {
  CANOPY_INVARIANT(!devices.empty() && !devices.front().may_expose);
  const Observed& self = devices.front();
  Group all;
  for (const Observed& device : devices) all.push_back(&device);

  const std::optional<SignalPlace> antenna = find_antenna(all);
  if (!antenna && !CANOPY_SAFEGUARD(allow_for_wide_repeater, may_hold_five(all, unlisted))) return {};
  RepeaterVerdict verdict{.is_shown = antenna.has_value(),
                          .is_own_shown = antenna && (!self.signal || agree(*antenna, *self.signal))};

  const Group placed =
      those_of(all, [](const Observed& device) { return device.can_clear() && device.ranged.layout_m; });
  const Group compared =
      those_of(placed, [&](const Observed& device) { return !antenna || !may_be_from(*antenna, device); });
  const Group sharp = those_of(compared, is_sharp);
  if (antenna) silence = 0;
  const std::optional<LayoutFit> fit = prove_layout(sharp, odds_by_silence(all, unlisted, silence));
  if (!fit) {
    verdict.reason = sharp.size() < kLeastCompared ? Reason::kFewPlaces : Reason::kOffLayout;
    return verdict;
  }

  // One signal that is off the layout may be noise. Two that agree with a third may show an antenna beside
  // it.
  const Group off_layout = without(sharp, those_on(*fit, sharp));
  const auto clear = [&](const Group& group) {
    return those_of(those_on(*fit, group), [&](const Observed& device) {
      return agreeing_with(off_layout, *device.signal).size() < 2;
    });
  };
  Group cleared = clear(sharp);
  const std::optional<std::size_t> near = most_near_an_antenna(all, sharp, cleared, unlisted, silence);
  if (!near && !antenna) return {.reason = Reason::kSignalsApart};

  // A few vague places are too few to be tested. They weigh little, so they share the fifth as a minority
  // near an antenna does, unless something else already points to one.
  const Group vague = without(compared, sharp);
  const bool are_few = vague.size() <= fifth_of(compared.size()) && !antenna && off_layout.empty();
  const bool has_vague = (are_few && near == 0U) || follow_together(*fit, vague);
  if (has_vague) cleared = joined(cleared, clear(without_knots(vague, fifth_of(compared.size()))));
  verdict.reason = Reason::kOnLayout;
  verdict.near_antenna = near.value_or(0);
  // A slow disk makes a sound peer's place vague for as long as it lasts, and must not cost the pool that
  // peer. Where the fifth has no room for it, it counts as wrong on top.
  if (are_few && !has_vague) {
    const Group cut_short = clear(those_of(vague, [](const Observed& device) { return device.is_short; }));
    verdict.near_antenna += without(cut_short, {&self}).size();
    cleared = joined(cleared, cut_short);
  }
  // Vague places that merely go untested have little weight in the layout's turn.
  verdict.strays = without(placed, joined(joined(cleared, {&self}), has_vague ? Group() : vague)).size();
  for (const Observed* device : cleared) verdict.cleared.push_back(device->ranged.device);
  std::ranges::sort(verdict.cleared);
  CANOPY_INVARIANT(verdict.near_antenna <= verdict.cleared.size());
  return verdict;
}

}  // namespace canopy::integrity
