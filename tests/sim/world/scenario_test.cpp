#include <nlohmann/json.hpp>

#include "support.h"

namespace canopy::world {
namespace {

using testing::AllOf;
using testing::HasSubstr;

std::string error_of(const std::string& text) {
  try {
    parse_scenario(text, "s.toml");
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

TEST(Scenario, DefaultsAreTheDocumentedOnes) {
  const nlohmann::json expected = nlohmann::json::parse(R"({
    "seed": 1, "systems": ["G", "E", "C"], "duration_s": 120, "start": "2024-03-01T08:00:00Z", "elevation_mask_deg": 7,
    "origin": {"lat_deg": 47.60, "lon_deg": -122.34, "height_m": 20}, "sample_rate_hz": 4096000,
    "link": {"kbit_s": 300, "range_m": 300, "delay_ms": [50, 300], "loss": 0.02, "duplicate": 0.005,
             "multicast": false, "listed": true, "fixed_list": false},
    "clock": {"offset_ppm": [-2, 2], "ramp_ppb_s": [-2, 2], "carrier_offset_hz": [0, 0]},
    "ranging": {"errors": "model", "sigma_m": 1, "blocked": 0.3, "blocked_excess_m": 4, "timestamps": true,
                "distance_only": 0, "foreign_timestamps": 0},
    "ionosphere": {"extra_m": 0, "east_m_deg": 0, "north_m_deg": 0},
    "device": {"used": 0, "accelerometer": false, "ephemerides": 1},
    "bulletin": {"reach": 0, "all_clear": false, "every_s": 1800, "life_s": 7200, "until_s": 86400},
    "assist": {"position_m": 300, "time_ms": 20, "frequency_ppm": 0.1, "follows": true}, "sparse_ids": false,
    "venue": [{"name": "central", "east_m": 0, "north_m": 0, "radius_m": 120, "floors": 2, "devices": [40, 40],
               "height_m": 0, "reference_pressure": false,
               "navigation": {"sigma_m": 0, "wrong_m": 0, "ionosphere": true, "from_s": 0},
               "copies": 1, "spacing_m": 1000, "cn0_dbhz": [15, 20], "rician_k_db": 3, "echo_delay_m": 15,
               "shared_excess_m": 3, "sky_blocked_deg": [0, 0], "walking": 0.6, "churn_per_min": 0.1, "barometers": 1, "guests": 0,
               "anchors": 0, "anchor_layout": "rim", "anchors_wrong": 1}],
    "event": [{"at_s": 60, "for_s": 10, "kind": "kill", "share": 1, "disk": "keep", "clock_step_s": 0, "among": "all"}]})");
  EXPECT_EQ(to_json(parse_scenario("[[venue]]\n[[event]]")), expected);
}

TEST(Scenario, ShippedFilesLoadAndSurviveARoundTrip) {
  int files = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(CANOPY_SOURCE_DIR "/scenarios")) {
    if (entry.is_directory()) continue;
    const Scenario scenario = load_scenario(entry.path());
    EXPECT_EQ(to_json(parse_scenario(to_toml(scenario))), to_json(scenario)) << entry.path();
    ++files;
  }
  EXPECT_GE(files, 9);
}

TEST(Scenario, ReadsTheKeysOfEveryEvent) {
  const Scenario scenario =
      steady(3, event("kill", "disk = 'old'\nclock_step_s = -15") + event("partition", "one_way = true") +
                    event("link", "loss = 0.25\ndelay_ms = [1, 2]") + event("disk", "sync_ms = 400") +
                    event("jammer", "jn_db = 6\noffset_hz = -1e3") + event("carry", "speed_m_s = 15"));
  const Scenario again = parse_scenario(to_toml(scenario));
  EXPECT_EQ(again.events[0].disk, DiskDamage::kOld);
  EXPECT_EQ(again.events[0].clock_step_s, -15);
  EXPECT_TRUE(again.events[1].one_way);
  EXPECT_EQ(again.events[2].link.loss, 0.25);
  EXPECT_EQ(again.events[2].link.delay_ms.value_or(Interval{}).high, 2);
  EXPECT_FALSE(again.events[2].link.kbit_s.has_value());
  EXPECT_EQ(again.events[3].sync_ms, 400);
  EXPECT_EQ(again.events[4].offset_hz, -1000);
  EXPECT_EQ(again.events[5].speed_m_s, 15);
}

TEST(Scenario, WritesAVenuesOwnNavigation) {
  const Scenario scenario = parse_scenario("[[venue]]\nnavigation = {sigma_m = 30, ionosphere = false}");
  const Scenario again = parse_scenario(to_toml(scenario));
  EXPECT_EQ(again.venues[0].navigation.sigma_m, 30);
  EXPECT_EQ(to_json(again), to_json(scenario));
}

TEST(Scenario, ReadsSystemsAndRadios) {
  const Scenario scenario = parse_scenario(to_toml(parse_scenario(
      "systems = ['C', 'G']\ngalileo_codes = 'e1.txt'\n[link]\nmulticast = true\nair_mbit_s = 6\n[ranging]\n"
      "timestamps = false\nrange_m = 40\n[[venue]]\nheight_m = -15\n",
      "/data/s.toml")));
  EXPECT_EQ(scenario.systems, (gnss::SystemSet{gnss::System::kGps, gnss::System::kBeidou}));
  EXPECT_EQ(scenario.sample_rate_hz, 4096000);
  EXPECT_EQ(scenario.galileo_codes, "/data/e1.txt");
  EXPECT_TRUE(scenario.link.multicast);
  EXPECT_EQ(scenario.link.air_mbit_s, 6);
  EXPECT_FALSE(scenario.ranging.timestamps);
  EXPECT_EQ(scenario.ranging.range_m, 40);
  EXPECT_EQ(populate(scenario).sites[0].centre.height_m, 5);
  EXPECT_EQ(parse_scenario("systems = ['G']\n[[venue]]").sample_rate_hz, 2048000);
  EXPECT_THAT(error_of("systems = ['R']\n[[venue]]"), HasSubstr("names \"R\""));
  EXPECT_THAT(error_of("systems = []\n[[venue]]"), HasSubstr("must be a list"));
}

TEST(Scenario, AcceptsFilesAsPeopleSaveThem) {
  const Scenario scenario = parse_scenario(
      "\xEF\xBB\xBF"
      "duration_s = 30\r\nsample_rate_hz = 4.092e6\r\nstart = 2024-03-01T10:00:00+02:00\r\n"
      "navigation = 'a.rnx'\r\n[[venue]]\r\nname = \"Zürich \\\"HB\\\"\"\r\ncn0_dbhz = 45\r\ndevices = "
      "5.0\r\n",
      "/data/s.toml");
  EXPECT_EQ(scenario.duration_s, 30);
  EXPECT_EQ(scenario.sample_rate_hz, 4092000);
  EXPECT_EQ(scenario.start_unix_s, Scenario{}.start_unix_s);
  EXPECT_EQ(scenario.navigation, "/data/a.rnx");
  EXPECT_EQ(scenario.venues[0].cn0_dbhz.low, 45);
  EXPECT_EQ(parse_scenario(to_toml(scenario)).venues[0].name, "Zürich \"HB\"");
}

TEST(Scenario, ErrorsNameTheKeyAndTheLine) {
  const auto names = [](const std::string& key, int line) {
    return AllOf(HasSubstr("s.toml, line " + std::to_string(line) + ":"), HasSubstr(key));
  };
  EXPECT_THAT(error_of("[[venue]]\nradius = 3"), names("unknown key 'venue.radius'", 2));
  EXPECT_THAT(error_of("sede = 3\n[[venue]]"), names("unknown key 'sede'", 1));
  EXPECT_THAT(error_of("origin = { lat = 3 }\n[[venue]]"), names("unknown key 'origin.lat'", 1));
  EXPECT_THAT(error_of("[[venue]]\n[link]\nloss = 2"), names("'link.loss'", 3));
  EXPECT_THAT(error_of("[[venue]]\nwalking = nan"), names("'venue.walking'", 2));
  EXPECT_THAT(error_of("[[venue]]\nfloors = 1.5"), names("whole number", 2));
  EXPECT_THAT(error_of("[[venue]]\ndevices = [60, 20]"), names("smaller number first", 2));
  EXPECT_THAT(error_of("[[venue]]\ndevices = '40'"), names("'venue.devices'", 2));
  EXPECT_THAT(error_of("[[venue]]\n[[venue]]\nname = 'central'"), names("'venue.name'", 3));
  EXPECT_THAT(error_of("[venue]"), names("[[venue]]", 1));
  EXPECT_THAT(error_of("[[venue]]\n[[event]]\nkind = 'boom'"), names("must be one of kill, pause", 3));
  EXPECT_THAT(error_of("[[venue]]\n[[event]]\nkind = 'fade'"), names("'event.db' is missing", 2));
  EXPECT_THAT(error_of("[[venue]]\n[[event]]\nkind = 'fade'\ndB = 3"), names("unknown key 'event.dB'", 4));
  EXPECT_THAT(error_of("[[venue]]\n[[event]]\nkind = 'pause'\ndb = 3"), names("unknown key 'event.db'", 4));
  EXPECT_THAT(error_of("[[venue]]\n[[event]]\nvenue = 'mall'"), names("no venue has that name", 3));
  EXPECT_THAT(error_of("start = '2024'\n[[venue]]"), names("'start'", 1));
  EXPECT_THAT(error_of("[[venue]]\nradius_m = "), names("", 2));
  EXPECT_THAT(error_of(""), HasSubstr("at least one [[venue]]"));
}

TEST(Scenario, RefusesWhatIsPastALimit) {
  EXPECT_THAT(error_of("duration_s = 1e9\n[[venue]]"), HasSubstr("86400"));
  EXPECT_THAT(error_of("[[venue]]\ndevices = 2001"), HasSubstr("2000"));
  EXPECT_THAT(error_of("[[venue]]\ndevices = 2000\ncopies = 101"), HasSubstr("limit is 200000"));
  EXPECT_THAT(error_of("duration_s = 86400\n[[venue]]\nchurn_per_min = 60"), HasSubstr("limit is 1000000"));
  EXPECT_THAT(error_of(std::string(kMaxScenarioBytes + 1, '#')), HasSubstr("at most 1048576 bytes"));
}

TEST(Scenario, SaysWhyAFileCannotBeRead) {
  const auto says = [](const char* text) { return testing::ThrowsMessage<InputError>(HasSubstr(text)); };
  EXPECT_THAT([] { load_scenario(CANOPY_SOURCE_DIR "/scenarios/absent.toml"); }, says("No such file"));
  EXPECT_THAT([] { load_scenario(CANOPY_SOURCE_DIR "/scenarios"); }, says("Is a directory"));
}

}  // namespace
}  // namespace canopy::world
