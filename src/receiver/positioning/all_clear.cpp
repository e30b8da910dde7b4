#include "positioning/all_clear.h"

#include "bulletin/all_clear.h"
#include "gnss/atmosphere.h"

namespace canopy::device {
namespace {

using integrity::MeasuredIonosphere;

// Either window's signal may lie at either of its ends.
constexpr double kWindowS = 1;

// A false signal can put the reference anywhere, so the region must hold all that the assistance allows.
double farthest_m(const gnss::Geodetic& place, const Reference& reference,
                  const hal::Assistance& assistance) {
  const Vec3 ecef = gnss::to_ecef(place);
  return std::max((gnss::to_ecef(assistance.position) - ecef).norm() + assistance.position_limit_m +
                      integrity::kEnvelope.assistance_m,
                  (reference.ecef - ecef).norm());
}

// It may have expired.
std::optional<MeasuredIonosphere> read(const bulletin::Item& item, const Reference& reference,
                                       const hal::Assistance& assistance, const gnss::Klobuchar& model) {
  const Epoch age_s = reference.epoch + 1 - item.label.issued;
  if (age_s < 0 || static_cast<double>(age_s) > integrity::kEnvelope.storm_rise_s) return std::nullopt;
  const std::optional<bulletin::AllClear> stated = bulletin::decode_all_clear(item.content);
  if (!stated) return std::nullopt;
  const double distance_m = farthest_m(stated->place, reference, assistance);
  if (!(distance_m <= stated->radius_m)) return std::nullopt;
  const Vec3 modelled = gnss::model_plane(model, stated->place, {item.label.issued, 0});
  const MeasuredIonosphere then{stated->plane - modelled, stated->sigma, stated->bias, stated->bend_m_deg,
                                stated->is_clear};
  return then.after(static_cast<double>(age_s) + kWindowS, distance_m);
}

}  // namespace

std::optional<MeasuredIonosphere> ionosphere_by(
    std::span<const std::shared_ptr<const bulletin::Item>> statements, const Reference& reference,
    const hal::Assistance& assistance, const gnss::Klobuchar& model) {
  std::vector<MeasuredIonosphere> held;
  // A roof whose last word was a warning may still be giving it, over a link that has not brought it.
  bool is_warned = false;
  for (const auto& item : statements) {
    const std::optional<MeasuredIonosphere> measured = read(*item, reference, assistance, model);
    is_warned = is_warned || (measured && !measured->is_clear);
    if (measured && item->label.holds_in(reference.epoch)) held.push_back(*measured);
  }
  if (held.empty()) return std::nullopt;
  const MeasuredIonosphere first = std::ranges::min(held, {}, [](const MeasuredIonosphere& measured) {
    return std::pair(measured.is_clear, measured.vagueness());
  });
  return !first.is_clear || (!is_warned && first.vagueness() <= 1) ? std::optional(first) : std::nullopt;
}

IonosphereCorrection correction_of(const Solution& solution,
                                   const std::optional<MeasuredIonosphere>& measured) {
  constexpr double kLeastSigmas = 2;
  if (!measured) return {};
  const Eigen::Array3d sigmas =
      measured->plane.cwiseQuotient(measured->sigma).cwiseAbs().cwiseMax(kLeastSigmas);
  const Vec3 sure = measured->plane.array() * (1 - (kLeastSigmas / sigmas).square());
  if (sure.isZero(0)) return {};
  // The stated deviation and the bend cover the tails, and the likely errors are about half of them.
  const double bend_m_deg = measured->bend_m_deg / 2;
  const Vec3 errors =
      (measured->plane - sure).cwiseAbs() + measured->sigma / 2 + Vec3(0, bend_m_deg, bend_m_deg);
  std::vector<integrity::Pseudorange> delays = solution.ranges;
  for (integrity::Pseudorange& delay : delays) {
    const Vec3 gradient = gnss::plane_gradient(delay.direction);
    delay.advance_m = gradient.dot(sure);
    delay.ionosphere_errors_m = gradient.cwiseProduct(errors);
  }
  const integrity::BestFit fit = integrity::best_fit(delays, solution.time_limit_s, solution.factors);
  return {fit.state.head<2>(), fit.ionosphere.topLeftCorner<2, 2>()};
}

void claim_ionosphere(const MeasuredIonosphere& measured, const gnss::Klobuchar& model,
                      const Reference& reference, const Sky& sky, hal::Claims& claims) {
  const gnss::Geodetic place = gnss::to_geodetic(reference.ecef);
  const auto height = [](const Satellite& satellite) { return satellite.direction.z(); };
  const auto delay_m = [&](const Satellite& satellite) {
    return gnss::ionosphere_delay_m(model, place, satellite.direction, reference.middle_time()) +
           gnss::plane_gradient(satellite.direction).dot(measured.plane);
  };
  std::array<const Satellite*, 4> lowest{};
  for (const Satellite& satellite : sky) {
    const Satellite*& low =
        lowest[(satellite.direction.x() > 0 ? 1 : 0) + (satellite.direction.y() > 0 ? 2 : 0)];
    if (low == nullptr || height(satellite) < height(*low)) low = &satellite;
  }
  for (const Satellite* low : lowest) {
    if (low == nullptr) continue;
    const Satellite& high = *std::ranges::max_element(sky, {}, height);
    hal::Limit& limit = claims.limit("ionosphere", hal::Quantity::kIonosphereErrorM,
                                     measured.most_error_m(low->direction, high.direction));
    limit.satellites = {low->id.index(), high.id.index()};
    limit.delay_m = delay_m(*low) - delay_m(high);
  }
}

}  // namespace canopy::device
