// The indoor channel from the world's satellites to one of its devices.
#pragma once

#include <limits>

#include "generator/channel.h"
#include "generator/lnav.h"
#include "world/world.h"

namespace canopy::generator {

inline constexpr double kShadowingDb = 2;
inline constexpr double kShadowingPeriodS = 10;
inline constexpr double kSharedExcessPeriodS = 60;
inline constexpr double kEchoDelayPeriodS = 60;
inline constexpr double kDropoutsPerSecond = 1.0 / 60;
inline constexpr world::Interval kDropoutS{0.1, 3};

// How much longer every path of a satellite is, for all the devices of a site.
double shared_excess_m(const world::World& world, const world::Device& device, gnss::SatelliteId satellite,
                       double time_s);

class WorldChannel final : public Channel {
 public:
  // The world must outlive it.
  WorldChannel(const world::World& world, DeviceId device);

  int sample_rate_hz() const override { return world_.scenario().sample_rate_hz; }
  std::vector<gnss::SatelliteId> satellites() const override { return device_.satellites(); }
  const gnss::CodeBook& codes() const override { return world_.codes(); }
  void describe(std::int64_t index, Slot& slot) override;

 private:
  static constexpr std::int64_t kNone = std::numeric_limits<std::int64_t>::min();

  // The device at the boundary between two slots.
  struct Edge {
    std::int64_t index = kNone;
    double time_s = 0;
    double clock_bias_s = 0;
    Vec3 walked = Vec3::Zero();  // since it entered
    std::vector<world::DirectPath> paths;
  };
  struct Echo {
    Vec3 direction;
    double cycles = 0;
    double drift_hz = 0;
  };
  // What changes slowly, at a whole second of true time.
  struct Slow {
    double shadowing = 1;  // of amplitude
    std::array<double, kRays> delay_chips{};
  };
  struct Satellite {
    gnss::SatelliteId id;
    world::Key key;
    world::Key data_key;  // the same for all devices
    double delay_m = 0;   // in the device's radio
    double cycles = 0;
    std::array<Echo, kRays - 1> echoes;
    double amplitude = 0;  // under the present conditions, before shadowing
    bool visible = false;  // in the present second
    std::array<Slow, 2> slow;
    std::vector<world::Interval> dropouts_s;  // those that touch the present second
    std::array<std::int64_t, 2> subframe_index{kNone, kNone};
    std::array<Subframe, 2> subframes;
  };

  void place_edge(std::int64_t index, Edge& edge) const;
  void enter_conditions(double time_s);
  void enter_second(std::int64_t second);
  Slow slow_at(const Satellite& satellite, double time_s) const;
  std::int8_t lnav_bit(Satellite& satellite, std::int64_t gps_bit) const;
  void fill_data(Satellite& satellite, Arrival& arrival) const;
  void describe_arrival(std::size_t which, double middle_s, Arrival& arrival);
  void describe_interference(Slot& slot) const;

  const world::World& world_;
  const world::Device& device_;
  Vec3 entry_position_;
  double direct_share_ = 1;  // of amplitude
  double echo_share_ = 0;
  std::vector<Satellite> satellites_;
  world::SignalConditions conditions_;
  std::int64_t second_ = kNone;
  Edge start_;
  Edge end_;
};

}  // namespace canopy::generator
