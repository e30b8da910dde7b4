#include "generator/world_channel.h"

#include <algorithm>

namespace canopy::generator {
namespace {

// Walls and floors are the reflectors, so echoes come from near the horizon.
constexpr world::Interval kEchoElevationRad{-kPi / 4, kPi / 4};
// The satellite's own motion turns an echo that is tens of metres late about this fast.
constexpr world::Interval kEchoDriftHz{-0.01, 0.01};
// A slot whose clocks differ by more than this holds a step of the oscillator or of the antenna.
constexpr double kMaxRateError = 1e-3;

// Exponentially distributed at every instant, with a mean of 1.
double wander_exponential(world::Key key, double time_s, double period_s) {
  return (square(wander(key.with(0), time_s, period_s)) + square(wander(key.with(1), time_s, period_s))) / 2;
}

Vec3 echo_direction(world::Key key) {
  const double azimuth = key.with("azimuth").angle_rad();
  const double elevation = key.with("elevation").uniform(kEchoElevationRad);
  return {std::sin(azimuth) * std::cos(elevation), std::cos(azimuth) * std::cos(elevation),
          std::sin(elevation)};
}

double amplitude_of_db(double db) { return std::pow(10, db / 20); }

Wave wave_between(double amplitude, double start_cycles, double end_cycles) {
  return {amplitude, start_cycles - static_cast<double>(static_cast<std::int64_t>(start_cycles)),
          (end_cycles - start_cycles) * (1 / kSlotS)};
}

void find_dropouts(world::Key key, std::int64_t second, std::vector<world::Interval>& dropouts_s) {
  dropouts_s.clear();
  for (auto start = second - static_cast<std::int64_t>(kDropoutS.high); start <= second; ++start) {
    const world::Key draw = key.with(start);
    if (!draw.chance(kDropoutsPerSecond)) continue;
    const double from_s = static_cast<double>(start) + draw.with(0).uniform();
    dropouts_s.push_back({from_s, from_s + draw.with(1).uniform(kDropoutS)});
  }
}

}  // namespace

double shared_excess_m(const world::World& world, const world::Device& device, gnss::SatelliteId satellite,
                       double time_s) {
  const world::Key key = world.key("shared excess").with(device.site_at(time_s).index).with(satellite);
  return device.venue_at(time_s).shared_excess_m *
         std::min(5.0, wander_exponential(key, time_s, kSharedExcessPeriodS));
}

WorldChannel::WorldChannel(const world::World& world, DeviceId device)
    : world_(world),
      device_(world.device(device)),
      entry_position_(device_.walk(device_.member().enter_s).position) {
  for (const gnss::SatelliteId id : device_.satellites()) {
    Satellite& satellite = satellites_.emplace_back();
    satellite.id = id;
    satellite.data_key = world.key("data symbols").with(id);
    satellite.delay_m = device_.signal_delay_m(id.system);
    satellite.key = world.key("channel").with(device).with(id);
    satellite.cycles = satellite.key.with("phase").uniform();
    for (std::size_t k = 0; k < satellite.echoes.size(); ++k) {
      const world::Key key = satellite.key.with("echo").with(k);
      satellite.echoes[k] = {echo_direction(key), key.with("phase").uniform(),
                             key.with("drift").uniform(kEchoDriftHz)};
    }
  }
}

void WorldChannel::place_edge(std::int64_t index, Edge& edge) const {
  edge.index = index;
  edge.time_s = device_.oscillator().true_s(index * kMsPerSlot * kNsPerMs);
  // As the mixer has it: it shapes carriers alone.
  edge.clock_bias_s = device_.oscillator().bias_s(edge.time_s) -
                      device_.oscillator().carrier_offset_hz() * edge.time_s / gnss::kCarrierHz;
  // A train carries its reflectors along, so only walking turns the echoes.
  edge.walked = device_.walk(edge.time_s).position - entry_position_;
  const world::Antenna antenna = device_.antenna(edge.time_s);
  const world::Sky& sky = device_.sky();
  edge.paths.resize(satellites_.size());
  for (std::size_t k = 0; k < satellites_.size(); ++k) {
    edge.paths[k] = sky.path(satellites_[k].id, edge.time_s, antenna);
    edge.paths[k].pseudorange_m += antenna.relay_m + satellites_[k].delay_m;
  }
}

void WorldChannel::enter_conditions(double time_s) {
  conditions_ = device_.signal_conditions(time_s);
  const double echo_power = 1 / (1 + std::pow(10, device_.venue_at(time_s).rician_k_db / 10));
  direct_share_ = std::sqrt(1 - echo_power);
  echo_share_ = std::sqrt(echo_power / (kRays - 1));
  for (Satellite& satellite : satellites_) {
    satellite.amplitude = amplitude_of_db(conditions_.cn0_dbhz.at(satellite.id.index()));
  }
}

WorldChannel::Slow WorldChannel::slow_at(const Satellite& satellite, double time_s) const {
  Slow slow;
  slow.shadowing =
      amplitude_of_db(kShadowingDb * wander(satellite.key.with("shadowing"), time_s, kShadowingPeriodS));
  slow.delay_chips.fill(shared_excess_m(world_, device_, satellite.id, time_s) / gnss::kChipM);
  for (int ray = 1; ray < kRays; ++ray) {
    slow.delay_chips[ray] +=
        device_.venue_at(time_s).echo_delay_m / gnss::kChipM *
        wander_exponential(satellite.key.with("delay").with(ray), time_s, kEchoDelayPeriodS);
  }
  return slow;
}

void WorldChannel::enter_second(std::int64_t second) {
  const auto time_s = static_cast<double>(second);
  for (Satellite& satellite : satellites_) {
    satellite.visible = device_.sees(satellite.id, time_s + 0.5);
    satellite.slow[0] = second - 1 == second_ ? satellite.slow[1] : slow_at(satellite, time_s);
    satellite.slow[1] = slow_at(satellite, time_s + 1);
    find_dropouts(satellite.key.with("dropout"), second, satellite.dropouts_s);
  }
  second_ = second;
}

std::int8_t WorldChannel::lnav_bit(Satellite& satellite, std::int64_t gps_bit) const {
  const std::int64_t index = gps_bit / gnss::kBitsPerSubframe;
  const auto held = static_cast<std::size_t>(index & 1);
  if (satellite.subframe_index[held] != index) {
    satellite.subframes[held] = lnav_subframe(world_, satellite.id.prn, index);
    satellite.subframe_index[held] = index;
  }
  return satellite.subframes[held][gps_bit % gnss::kBitsPerSubframe] ? -1 : 1;
}

// GPS sends its real message, which devices may predict. The others' symbols are random, but for those that
// start Galileo's pages.
void WorldChannel::fill_data(Satellite& satellite, Arrival& arrival) const {
  const std::int64_t first = arrival.symbol - 1;
  if (satellite.id.system == gnss::System::kGps) {
    constexpr int kBitsNearSlot = 4;
    for (int k = 0; k < kBitsNearSlot; ++k) arrival.data[k] = lnav_bit(satellite, first + k);
    return;
  }
  const auto word = [&](std::int64_t index) { return satellite.data_key.with(index).bits() >> 32; };
  const std::uint64_t bits = (word(first / 32) | word(first / 32 + 1) << 32) >> first % 32;
  constexpr int kSymbolsPerPage = 1000 / gnss::signal_of(gnss::System::kGalileo).symbol_ms;
  for (int k = 0; k < kSymbolsPerSlot; ++k) {
    const auto in_page = static_cast<int>((first + k) % kSymbolsPerPage);
    const bool is_sync = satellite.id.system == gnss::System::kGalileo && in_page < gnss::kPageSyncSymbols;
    arrival.data[k] = (is_sync ? gnss::page_sync_bit(in_page) : (bits >> k & 1) != 0) ? -1 : 1;
  }
}

void WorldChannel::describe_arrival(std::size_t which, double middle_s, Arrival& arrival) {
  Satellite& satellite = satellites_[which];
  const world::DirectPath& from = start_.paths[which];
  const world::DirectPath& to = end_.paths[which];
  // On the satellite's clock, since the start of the run.
  const double sent_s = start_.time_s - from.pseudorange_m * (1 / kLightSpeed);
  const double rate = (end_.time_s - to.pseudorange_m * (1 / kLightSpeed) - sent_s) * (1 / kSlotS);
  const bool dropped = std::ranges::any_of(satellite.dropouts_s, [&](world::Interval dropout) {
    return middle_s >= dropout.low && middle_s < dropout.high;
  });
  if (!satellite.visible || dropped || !(std::abs(rate - 1) < kMaxRateError)) {
    arrival = {.id = satellite.id};
    return;
  }

  const gnss::Signal& signal = gnss::signal_of(satellite.id);
  const int symbols_per_second = 1000 / signal.symbol_ms;
  const double sent_symbols = sent_s * symbols_per_second;
  const auto symbol = static_cast<std::int64_t>(std::floor(sent_symbols));
  arrival.id = satellite.id;
  arrival.symbol = (world_.first_epoch() - signal.behind_gps_s) * symbols_per_second + symbol;
  arrival.code_chips = (sent_symbols - static_cast<double>(symbol)) * chips_per_symbol(satellite.id.system);
  arrival.chip_rate_hz = gnss::kChipRateHz * rate;
  fill_data(satellite, arrival);

  const auto carrier_cycles = [&](const Edge& edge, const world::DirectPath& path) {
    return satellite.cycles - edge.clock_bias_s * gnss::kCarrierHz -
           (path.pseudorange_m - 2 * path.ionosphere_m) * (1 / gnss::kWavelengthM);
  };
  const double within = middle_s - static_cast<double>(second_);
  const auto blend = [&](double early, double late) { return early + within * (late - early); };
  const auto& [early, late] = satellite.slow;
  const double amplitude = satellite.amplitude * blend(early.shadowing, late.shadowing);
  const Wave direct =
      wave_between(amplitude * direct_share_, carrier_cycles(start_, from), carrier_cycles(end_, to));
  arrival.power_hz = square(amplitude);
  arrival.rays[0].carrier = direct;
  for (int ray = 1; ray < kRays; ++ray) {
    const Echo& echo = satellite.echoes[ray - 1];
    const auto turned = [&](const Edge& edge, const world::DirectPath& path) {
      return direct.cycles + echo.cycles + echo.drift_hz * edge.time_s +
             (echo.direction - path.direction).dot(edge.walked) * (1 / gnss::kWavelengthM);
    };
    arrival.rays[ray].carrier = wave_between(amplitude * echo_share_, turned(start_, from), turned(end_, to));
    arrival.rays[ray].carrier.frequency_hz += direct.frequency_hz;
  }
  const double reflection_chips = conditions_.reflection_m[satellite.id.index()] * (1 / gnss::kChipM);
  for (int ray = 0; ray < kRays; ++ray) {
    arrival.rays[ray].delay_chips = reflection_chips + blend(early.delay_chips[ray], late.delay_chips[ray]);
  }
}

void WorldChannel::describe_interference(Slot& slot) const {
  slot.jammers.clear();
  for (const world::Jammer& jammer : conditions_.jammers) {
    const double own_cycles = world_.key("jammer").with(jammer.event).with(device_.id()).uniform();
    const auto cycles = [&](const Edge& edge) {
      return own_cycles + jammer.offset_hz * edge.time_s - edge.clock_bias_s * gnss::kCarrierHz;
    };
    const Wave wave = wave_between(amplitude_of_db(jammer.jn_db) * std::sqrt(sample_rate_hz()),
                                   cycles(start_), cycles(end_));
    if (std::abs(wave.frequency_hz) < sample_rate_hz() / 2.0) slot.jammers.push_back(wave);
  }
  slot.dropped_ms = 0;
  if (!conditions_.sample_gaps) return;
  for (int ms = 0; ms < kMsPerSlot; ++ms) {
    if (device_.sample_dropped(start_.time_s + (ms + 0.5) * 1e-3)) slot.dropped_ms |= 1U << ms;
  }
}

void WorldChannel::describe(std::int64_t index, Slot& slot) {
  if (end_.index == index) {
    std::swap(start_, end_);
  } else {
    place_edge(index, start_);
  }
  place_edge(index + 1, end_);

  const double middle_s = (start_.time_s + end_.time_s) / 2;
  if (start_.time_s < conditions_.from_s || end_.time_s >= conditions_.until_s) {
    // A slot has the conditions of its middle, but no signal may reach into a tunnel.
    const auto is_dark = [&](const Edge& edge) { return device_.signal_conditions(edge.time_s).is_tunnel(); };
    enter_conditions(is_dark(start_) ? start_.time_s : is_dark(end_) ? end_.time_s : middle_s);
  }
  const auto second = static_cast<std::int64_t>(std::floor(middle_s));
  if (second != second_) enter_second(second);

  slot.arrivals.resize(satellites_.size());
  for (std::size_t k = 0; k < satellites_.size(); ++k) describe_arrival(k, middle_s, slot.arrivals[k]);
  describe_interference(slot);
}

}  // namespace canopy::generator
