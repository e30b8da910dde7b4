// The reader and the orbits against RTKLIB's, on real files.
#include <dlfcn.h>

#include "gnss/orbit.h"
#include "gnss/rinex.h"
#include "support/data.h"

namespace canopy::gnss {
namespace {

// Debian ships the library without its header, so its few functions are declared here, and its navigation
// data is held as opaque memory.
class Rtklib {
 public:
  // The library leaves three callbacks undefined, which these functions never call.
  Rtklib() : library_(dlopen("libRTKLib.so.1", RTLD_LAZY)) {}
  Rtklib(const Rtklib&) = delete;
  Rtklib& operator=(const Rtklib&) = delete;
  ~Rtklib() {
    if (library_ != nullptr) call<void>("freenav", navigation_.data(), 0xFF);
  }

  bool loaded() const { return library_ != nullptr; }
  bool read(const std::filesystem::path& file) {
    return call<int>("readrnx", file.c_str(), 0, "", nullptr, navigation_.data(), nullptr) == 1;
  }
  // From the record that RTKLIB picks for `picked_at`. Its clock has no group delay.
  std::optional<SatelliteState> state(SatelliteId id, GpsTime time, GpsTime picked_at) {
    const int number = call<int>("satid2no", to_string(id).c_str());
    Eigen::Matrix<double, 6, 1> motion;
    std::array<double, 2> clock{};
    double variance = 0;
    int health = 0;
    if (call<int>("satpos", Time(time), Time(picked_at), number, 0, navigation_.data(), motion.data(),
                  clock.data(), &variance, &health) == 0) {
      return std::nullopt;
    }
    return SatelliteState{motion.head<3>(), motion.tail<3>(), clock[0], clock[1]};
  }

 private:
  struct Time {
    explicit Time(GpsTime time) : seconds(time.seconds + kGpsOriginUnix), fraction(time.fraction) {}
    std::time_t seconds;
    double fraction;
  };

  template <typename Result, typename... Arguments>
  Result call(const char* name, Arguments... arguments) {
    return reinterpret_cast<Result (*)(Arguments...)>(dlsym(library_, name))(arguments...);
  }

  void* library_;
  std::vector<std::uint64_t> navigation_ = std::vector<std::uint64_t>(4 << 20);  // far more than its size
};

using AgainstRtklib = testing::NeedsOutsideData;

TEST_F(AgainstRtklib, EveryRecordGivesTheSamePlaceAndClock) {
  for (const char* name : {"nav/brdc1820.10n", "nav/HERT00GBR_R_20240920000_01D_GN.rnx",
                           "nav/MOJN00DNK_R_20201770000_01D_MN.rnx", "iq/snapper_w00_nav.rnx"}) {
    Rtklib rtklib;
    if (!rtklib.loaded()) GTEST_SKIP() << "no libRTKLib.so.1: install librtklib1";
    ASSERT_TRUE(rtklib.read(testing::outside_data(name))) << name;
    const NavigationData data = vetted(read_navigation(testing::outside_data(name)));
    double worst_m = 0;
    for (const Ephemeris& record : data.ephemerides) {
      // RTKLIB takes a Galileo record only after its toe.
      const GpsTime picked_at = record.toe + 1;
      if (select_ephemeris(data, record.id(), picked_at) != &record) continue;
      const GpsTime time = record.toe + 3000.25;
      const std::optional<SatelliteState> theirs = rtklib.state(record.id(), time, picked_at);
      ASSERT_TRUE(theirs) << name << ' ' << to_string(record.id());
      const SatelliteState ours = satellite_state(record, time);
      worst_m = std::max({worst_m, (ours.position - theirs->position).norm(),
                          kLightSpeed * std::abs(ours.clock_s + record.tgd - theirs->clock_s)});
      EXPECT_LT((ours.velocity - theirs->velocity).norm(), 0.001);
    }
    RecordProperty(name, std::to_string(worst_m));
    EXPECT_LT(worst_m, 0.001) << name;
  }
}

}  // namespace
}  // namespace canopy::gnss
