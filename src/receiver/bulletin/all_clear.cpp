#include "bulletin/all_clear.h"

namespace canopy::bulletin {
namespace {

constexpr double kMostRadiusM = 200'000;
constexpr double kMostHeightM = 10'000;
// Of any part of a plane or of its error. No image reaches so far.
constexpr double kMostDelayM = 10'000;
constexpr double kLeastSigma = 1e-4;

bool lies_within(const Vec3& parts, double least, double most) {
  return (parts.array() >= least).all() && (parts.array() <= most).all();
}

bool is_credible(const AllClear& statement) {
  const gnss::Geodetic& place = statement.place;
  return std::abs(place.lat_deg) <= 90 && std::abs(place.lon_deg) <= 360 &&
         std::abs(place.height_m) <= kMostHeightM && statement.radius_m >= 0 &&
         statement.radius_m <= kMostRadiusM && lies_within(statement.plane, -kMostDelayM, kMostDelayM) &&
         lies_within(statement.sigma, kLeastSigma, kMostDelayM) &&
         lies_within(statement.bias, 0, kMostDelayM) && statement.bend_m_deg >= 0 &&
         statement.bend_m_deg <= kMostDelayM;
}

}  // namespace

Bytes encode(const AllClear& statement) {
  Bytes content;
  ByteWriter out(content);
  out.put(static_cast<std::uint8_t>(statement.is_clear));
  for (const double number : {statement.place.lat_deg, statement.place.lon_deg, statement.place.height_m,
                              statement.radius_m, statement.bend_m_deg})
    out.put(static_cast<float>(number));
  for (const Vec3* parts : {&statement.plane, &statement.sigma, &statement.bias}) {
    for (const double part : *parts) out.put(static_cast<float>(part));
  }
  return content;
}

std::optional<AllClear> decode_all_clear(ByteView content) {
  ByteReader in(content);
  AllClear statement;
  statement.is_clear = in.get<std::uint8_t>() == 1;
  for (double* number : {&statement.place.lat_deg, &statement.place.lon_deg, &statement.place.height_m,
                         &statement.radius_m, &statement.bend_m_deg})
    *number = in.get<float>();
  for (Vec3* parts : {&statement.plane, &statement.sigma, &statement.bias}) {
    for (double& part : *parts) part = in.get<float>();
  }
  if (!in.ok() || !is_credible(statement)) return std::nullopt;
  return statement;
}

}  // namespace canopy::bulletin
