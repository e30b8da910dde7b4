#include "neighbourhood/neighbourhood.h"

#include "neighbourhood/error_budget.h"
#include "neighbourhood/schedule.h"

namespace canopy::neighbourhood {
namespace {

// The shared signal spans this long, around the solved instant.
constexpr double kSignalS = 0.92;
// Each second that an oscillator goes unmeasured, past the first, a jump of about this much may hide in it.
constexpr double kUnseenJumpM = 60;
constexpr double kFarM = 1000;

}  // namespace

struct Neighbourhood::State {
  explicit State(DeviceId self) : survey(self) {}

  std::optional<Relative> describe(int slot, LocalNs instant) const;
  Vec2 velocity_m_s(int slot, LocalNs instant) const;

  Survey survey;
  Clocks clocks;
  Shape shape;
  Orientation orientation;
  std::uint64_t rangings = 0;

  // As of the last solve, since slots can change hands after it.
  BySlot<DeviceId> ids{};
  BySlot<std::optional<Relative>> relatives;
  OwnMotion motion;
  double travel_s = 0;
};

Vec2 Neighbourhood::State::velocity_m_s(int slot, LocalNs instant) const {
  const Node& node = survey.node(slot);
  return node.track.velocity_m_s(instant + node.base_ns.value_or(0), kSignalS) +
         orientation.bearing().mean * shape.plain_drift_m_s(slot);
}

std::optional<Relative> Neighbourhood::State::describe(int slot, LocalNs instant) const {
  const Node& node = survey.node(slot);
  const Clock& clock = clocks.of(slot);
  if (!node.base_ns || !clock.known) return std::nullopt;
  Relative relative;
  relative.clock_offset_ns = *node.base_ns;
  relative.clock_rate = clock.rate_m_s / kLightSpeed;
  const double unseen_s = std::max(0.0, seconds(instant - clock.measured_at) - kSignalS / 2);
  relative.clock_sigma_m = std::sqrt(clock.phase_m2 + square(kUnseenJumpM * unseen_s));
  relative.clock_rate_sigma = std::sqrt(clock.rate_m2_s2) / kLightSpeed;
  relative.velocity_m_s = velocity_m_s(slot, instant);

  const std::optional<double>& own_height_m = survey.node(kSelf).height_m;
  if (node.height_m && own_height_m) relative.offset_m.z() = *node.height_m - *own_height_m;
  const Standing& standing = shape.standing(slot);
  relative.offset_sigma_m = std::min(standing.reach_m, kFarM);
  if (!shape.layout().places[slot].placed || shape.adjustment() == nullptr) return relative;

  const Standing& own = shape.standing(kSelf);
  const Vec2 offset_m = shape.layout().places[slot].position_m - shape.layout().places[kSelf].position_m;
  relative.offset_m.head<2>() = orientation.bearing().mean * offset_m;
  const double variance_m2 = standing.variance_m2 + own.variance_m2 +
                             square(standing.rival_m + own.rival_m) / 8 +
                             orientation.bearing().covariance_m2(offset_m).trace();
  relative.offset_sigma_m = std::min(relative.offset_sigma_m, std::sqrt(variance_m2 / 2));
  return relative;
}

Neighbourhood::Neighbourhood(DeviceId self) : state_(std::make_unique<State>(self)) {}
Neighbourhood::~Neighbourhood() = default;

void Neighbourhood::add_readings(const hal::Readings& readings) { state_->survey.add_readings(readings); }

DeviceId Neighbourhood::next_ranging_target(std::span<const DeviceId> peers, LocalNs /*now*/) {
  return ranging_target(state_->survey.node(kSelf).id, peers, state_->rangings++);
}

Bytes Neighbourhood::make_report(LocalNs now) { return pack(state_->survey.take_report(now)); }

bool Neighbourhood::add_report(DeviceId from, ByteView report, LocalNs now) {
  const std::optional<Report> unpacked = unpack(report);
  if (!unpacked || from == 0 || from == state_->survey.node(kSelf).id) return false;
  state_->survey.add_report(from, *unpacked, now);
  return true;
}

void Neighbourhood::prepare(LocalNs /*now*/) { state_->shape.challenge(); }

void Neighbourhood::solve(LocalNs instant, LocalNs fix_instant, std::span<const SkyPosition> sky,
                          const Witnesses& witnesses) {
  State& state = *state_;
  const SlotSet renewed = state.survey.advance(instant);
  state.clocks.solve(state.survey, renewed, instant);
  const Hints hints = by_slot(sky, state.survey);
  state.shape.solve(state.survey, renewed, state.clocks.noise(), state.orientation.bearing().mean.transpose(),
                    hints, instant);
  state.orientation.solve(state.survey, state.shape, hints, instant, witnesses);

  for (int slot = 0; slot < kSlots; ++slot) {
    state.ids[slot] = state.survey.node(slot).id;
    if (slot != kSelf) state.relatives[slot] = state.describe(slot, instant);
  }
  const Node& self = state.survey.node(kSelf);
  const Vec2 drift_m_s = state.orientation.bearing().mean * state.shape.plain_drift_m_s(kSelf);
  state.travel_s = seconds(fix_instant - instant);
  state.motion.velocity_m_s = state.velocity_m_s(kSelf, instant);
  state.motion.travel_m.head<2>() =
      self.walked_m(fix_instant) - self.walked_m(instant) + drift_m_s * state.travel_s;
  state.motion.height_m = self.height_m;
}

std::optional<Relative> Neighbourhood::relative(DeviceId peer) const {
  const auto found = std::ranges::find(state_->ids, peer);
  if (peer == 0 || found == state_->ids.end()) return std::nullopt;
  return state_->relatives[found - state_->ids.begin()];
}

OwnMotion Neighbourhood::own_motion() const { return state_->motion; }

GeometryError Neighbourhood::geometry_error(std::span<const Share> shares) const {
  Pool pool;
  for (const Share& share : shares) {
    const auto found = std::ranges::find(state_->ids, share.device);
    const bool known = share.device != 0 && found != state_->ids.end();
    if (share.device == state_->survey.node(kSelf).id) continue;
    (known ? pool.weights[found - state_->ids.begin()] : pool.stranger_weight) += share.weight;
  }
  pool.travel_s = state_->travel_s;
  pool.walked_m = state_->motion.travel_m.norm();
  return budget_error(pool, state_->shape, state_->orientation.bearing());
}

}  // namespace canopy::neighbourhood
