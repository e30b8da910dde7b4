#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gnss/geodesy.h"
#include "real_signals.h"
#include "support/program.h"

namespace canopy::snapshot {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;

using RealSignals = testing::NeedsOutsideData;

// A leak from a strong satellite follows that one's code, so its own Doppler would not predict it later on.
void expect_listed_and_no_absent(const RealRecording& real, int later_ms, double within_m) {
  recording::Reader reader = real.open();
  Snapshot early(reader, 40);
  reader.skip_to(later_ms);
  Snapshot late(reader, 100);
  const std::vector<Measurement> found = acquire(early, 0);
  for (const Listed& listed : real.listed) {
    const auto match =
        std::ranges::find(found, listed.prn, [](const Measurement& m) { return m.signal.prn; });
    ASSERT_NE(match, found.end()) << listed.prn;
    EXPECT_NEAR(listed.error_m(match->signal.code_phase_chips), 0, kListedWithinM) << listed.prn;
    EXPECT_NEAR(match->signal.doppler_hz, listed.doppler_hz, 50) << listed.prn;
  }
  for (const Measurement& first : found) {
    const Measurement again =
        search(late, first.signal.prn, first.signal.doppler_hz, 50, 1e-3).value_or(Measurement{});
    const double chips =
        again.signal.code_phase_chips - first.signal.code_phase_at(later_ms * hal::kSamplesPerMs);
    EXPECT_NEAR(std::remainder(chips, gnss::kCodeChips) * gnss::kChipM, 0, within_m) << first.signal.prn;
  }
}

TEST_F(RealSignals, AcquiresTheIqRecording) { expect_listed_and_no_absent(long_recording(), 400, 45); }
TEST_F(RealSignals, AcquiresTheRealIfRecording) { expect_listed_and_no_absent(real_if_recording(), 40, 60); }

testing::Outcome solve_walk(std::vector<std::string> options) {
  options.insert(options.begin(), {"solve", testing::outside_data("iq/snapper_w00_snapshots.json"), "--nav",
                                   testing::outside_data("iq/snapper_w00_nav.rnx"), "--json"});
  return testing::run_canopy(options);
}

TEST_F(RealSignals, SolvesTheOxfordWalkFromEightKilometresOff) {
  const json track = json::parse(testing::read_text(testing::outside_data("iq/snapper_w00_truth.json")));
  std::istringstream lines(solve_walk({"--near", "51.7,-1.2"}).out);
  std::vector<double> errors_m;
  for (std::string line; std::getline(lines, line);) {
    const json fix = json::parse(line);
    const json& point = track.at(errors_m.size());
    ASSERT_THAT(fix["time"].get<std::string>(), HasSubstr(point["time"].get<std::string>()));
    errors_m.push_back(INFINITY);
    if (fix["status"] != "fix") continue;
    const gnss::Geodetic truth{point["latitude"], point["longitude"], 112};
    const Vec3 error =
        gnss::enu_from_ecef(truth) *
        (gnss::to_ecef({fix["lat_deg"], fix["lon_deg"], fix["height_m"]}) - gnss::to_ecef(truth));
    errors_m.back() = error.head<2>().norm();
    EXPECT_LE(errors_m.back(), fix["bound_h_m"].get<double>());
    EXPECT_LE(std::abs(error.z()), fix["bound_v_m"].get<double>());
  }
  ASSERT_EQ(errors_m.size(), 301);
  std::ranges::sort(errors_m);
  RecordProperty("median_m", std::to_string(errors_m[150]));
  EXPECT_LE(errors_m[150], 15);
  EXPECT_TRUE(std::isfinite(errors_m[286]));
}

TEST_F(RealSignals, GivesNoFixFromAssistanceThatIsFarOff) {
  for (const auto& [near, time] :
       {std::pair("55.9,-3.2", "2021-11-22T12:40:00Z"), std::pair("51.7,-1.2", "2021-11-22T12:50:00Z")}) {
    const testing::Outcome outcome =
        solve_walk({"--near", near, "--time", time, "--skip", "292", "--ppm", "1"});
    EXPECT_EQ(outcome.status, 1);
    EXPECT_THAT(outcome.err, HasSubstr("0 of 9 snapshots fixed"));
  }
  EXPECT_THAT(solve_walk({"--near", "51.7,-1.2", "--time", "2021-11-23T12:40:00Z"}).err,
              HasSubstr("stale ephemeris"));
  EXPECT_THAT(solve_walk({}).err, HasSubstr("give --near"));
}

}  // namespace
}  // namespace canopy::snapshot
