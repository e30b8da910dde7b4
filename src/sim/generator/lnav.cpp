#include "generator/lnav.h"

#include "gnss/orbit.h"

namespace canopy::generator {
namespace {

using gnss::LnavData;

constexpr int kPages = 25;
constexpr std::int64_t kSecondsPerFrame = std::int64_t{gnss::kSubframesPerFrame} * gnss::kSecondsPerSubframe;
// Page ids (IS-GPS-200, table 20-V). Those up to 32 are the almanacs of those satellites.
constexpr std::array<int, kPages> kIdsOfSubframe4{57, 25, 26, 27, 28, 57, 29, 30, 31, 32, 57, 62, 52,
                                                  53, 54, 57, 55, 56, 58, 59, 57, 60, 61, 62, 63};
constexpr int kLastAlmanacId = 32;
constexpr int kHealthId = 51;
constexpr int kIonosphereId = 56;
// Real satellites are uploaded one by one, so those in view send about three editions of each page.
constexpr std::uint64_t kEditions = 3;
// Real telemetry words and pages last for a day or more. Here they change with the ephemeris.
constexpr std::int64_t kEditionS = 7200;

void put_page_id(LnavData& data, int id) { data.put(id, 6); }

void put_ionosphere_and_utc(LnavData& data, const gnss::NavigationData& navigation, gnss::GpsTime time) {
  constexpr std::array kAlphaExponents{-30, -27, -24, -24};
  constexpr std::array kBetaExponents{11, 14, 16, 16};
  const std::int64_t week = time.seconds / gnss::kSecondsPerWeek;
  for (int k = 0; k < 4; ++k) data.scaled(navigation.ionosphere.alpha.at(k), 8, kAlphaExponents.at(k));
  for (int k = 0; k < 4; ++k) data.scaled(navigation.ionosphere.beta.at(k), 8, kBetaExponents.at(k));
  data.put(0, 24 + 32);  // UTC has no fractional offset or drift
  data.skip(8);
  data.put(week, 8);
  data.put(navigation.leap_seconds, 8);
  data.put(week - 1, 8);  // the last leap second is past
  data.put(7, 8);
  data.put(navigation.leap_seconds, 8);
}

// An almanac is a fit of its own to several days of the orbit, so the ephemeris does not give its low bits.
void put_almanac(LnavData& data, const gnss::Ephemeris& record) {
  const auto rough = [&](double value, int bits, int exponent) {
    const int low = bits / 3;
    data.scaled(value, bits - low, exponent + low);
    data.skip(low);
  };
  const double toe_s = gnss::second_of_week(record.system, record.toe);
  const double toa_s = std::floor(toe_s / 4096) * 4096;
  const double mean_motion =
      std::sqrt(gnss::earth_model(record.system).gravity_m3_s2) / std::pow(record.sqrt_a, 3) + record.delta_n;
  rough(record.e, 16, -21);
  data.scaled(toa_s, 8, 12);
  rough(record.i0 / kPi - 0.3, 16, -19);
  rough(record.omega_dot / kPi, 16, -38);
  data.put(record.health, 8);
  rough(record.sqrt_a, 24, -11);
  rough((record.omega0 + record.omega_dot * (toa_s - toe_s)) / kPi, 24, -23);
  rough(record.omega / kPi, 24, -23);
  rough((record.m0 + mean_motion * (toa_s - toe_s)) / kPi, 24, -23);
  data.scaled(record.af0, 8, -17);
  data.scaled(record.af1, 11, -38);
}

// The page of a satellite that does not exist.
void put_dummy(LnavData& data) {
  put_page_id(data, 0);
  for (int bit = 2 * gnss::kLnavDataBits + 8; bit < LnavData::kBits; bit += 2) data.put(0b10, 2);
}

// Reserved pages, and those of health and corrections, get only their ids.
void put_page(LnavData& data, const gnss::NavigationData& navigation, int id, gnss::GpsTime time) {
  const gnss::Ephemeris* record =
      id <= kLastAlmanacId ? gnss::select_ephemeris(navigation, id, time) : nullptr;
  if (id <= kLastAlmanacId && record == nullptr) return put_dummy(data);
  put_page_id(data, id);
  if (record != nullptr) put_almanac(data, *record);
  if (id == kIonosphereId) put_ionosphere_and_utc(data, navigation, time);
}

void draw_unknown(LnavData& data, gnss::LnavField field, world::Key key) {
  for (int bit = field.first; bit < field.first + field.bits; ++bit) {
    if (!data.knows(bit)) data.set(bit, key.with(bit).chance(0.5));
  }
}

}  // namespace

Subframe lnav_subframe(const world::World& world, int prn, std::int64_t index) {
  const gnss::NavigationData& navigation = world.flown_navigation();
  const gnss::GpsTime time = gnss::frame_start(index);
  const gnss::Ephemeris* record = gnss::record_on_air(navigation, prn, index);
  // A file may end before the record that is on the air.
  if (record == nullptr) record = gnss::select_ephemeris(navigation, prn, time);

  LnavData data = gnss::lnav_data(record, index);
  const world::Key key = world.key("navigation message").with(time.seconds / kEditionS);
  draw_unknown(data, gnss::kLnavTelemetry, key.with("telemetry"));
  const int id = gnss::subframe_id(index);
  world::Key rest = key.with("satellite").with(prn);
  if (id > 3) {
    const auto page = static_cast<int>(time.seconds % gnss::kSecondsPerWeek / kSecondsPerFrame % kPages);
    put_page(data, navigation,
             id == 4             ? kIdsOfSubframe4.at(page)
             : page + 1 < kPages ? page + 1
                                 : kHealthId,
             time);
    rest = key.with("edition").with(rest.bits() % kEditions).with(page);
  }
  draw_unknown(data, {0, LnavData::kBits}, rest.with(id));

  const gnss::LnavBits sent = data.encoded();
  Subframe bits;
  for (std::size_t bit = 0; bit < sent.size(); ++bit) bits[bit] = sent[bit].value;
  return bits;
}

}  // namespace canopy::generator
