#include "daemon/options.h"

#include <random>

#include "daemon/keys/key_file.h"
#include "support.h"
#include "support/refusal.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using testing::refusal;

Options parse(const Words& words) {
  std::vector<const char*> argv{"canopyd"};
  for (const std::string& word : words) argv.push_back(word.c_str());
  const std::optional<Options> options = parse_options(static_cast<int>(argv.size()), argv.data());
  return options ? *options : throw std::logic_error("no options");
}

standalone::Settings standalone_of(const Options& options) {
  return options.standalone ? *options.standalone : throw std::logic_error("not standalone");
}

TEST(Options, ClientPortsAreOnLoopbackUnlessAsked) {
  const Options options = parse({"--id", "1", "--data", "d", "--solo", "--frontend", "f"});
  EXPECT_EQ(os::parse_udp_address(options.listen).ip, INADDR_LOOPBACK);
  EXPECT_EQ(os::parse_udp_address("9471").ip, INADDR_LOOPBACK);
  EXPECT_EQ(options.nmea + options.metrics, "");
}

TEST(Options, ConfigFileAsAnEditorSavedItYieldsToTheCommandLine) {
  const testing::Scratch dir;
  const auto config =
      dir.write("a b.toml",
                "\xEF\xBB\xBFid = 3\r\ndata = 'my log'\r\nkey = '/etc/k'\r\nsamples = '-'\r\n"
                "format = 'cu8'\r\nrate = 2.4e6\r\nnavigation = 'n.rnx'\r\ncoherent = false\r\n"
                "position = [-33.123456789, 151, 20]\r\ntime = 2024-03-01T08:00:00.25Z\r\n"
                "time-limit-s = 1\r\nlisten = 5000\r\npeers = ['3=4713', '4=192.0.2.4:4710']\r\n");
  const Options options = parse({"--config", config, "--listen", "6000"});
  const standalone::Settings settings = standalone_of(options);
  EXPECT_EQ(options.data, dir / "my log");
  EXPECT_EQ(options.key, "/etc/k");
  EXPECT_EQ(options.listen, "6000");
  EXPECT_FALSE(options.coherent);
  EXPECT_EQ(settings.samples.data, "-");
  EXPECT_EQ(settings.samples.format.rate_hz, 2.4e6);
  EXPECT_EQ(settings.samples.start, (gnss::GpsTime{1393315218, 0.25}));
  EXPECT_EQ(settings.position.lat_deg, -33.123456789);
  EXPECT_EQ(settings.time_limit_s, 1);
  ASSERT_EQ(settings.peers.size(), 1);
  EXPECT_EQ(settings.peers[0].id, 4);
}

TEST(Options, SocketInTheConfigFileIsBesideTheFile) {
  const testing::Scratch dir;
  const auto parse_with = [&](const std::string& ports) {
    return parse(
        {"--config", dir.write("c.toml", "id = 1\ndata = 'd'\nsolo = true\nfrontend = 'f'\n" + ports)});
  };
  const Options paths = parse_with("listen = './l'\nnmea = 'run/n'\nmetrics = '/m'\ncorrelator = './c'");
  EXPECT_EQ(paths.listen, dir / "./l");
  EXPECT_EQ(paths.nmea, dir / "run/n");
  EXPECT_EQ(paths.metrics, "/m");
  EXPECT_EQ(paths.correlator, dir / "./c");
  const Options others =
      parse_with("listen = '@a/b'\nnmea = 'udp://127.0.0.1:10110'\nmetrics = 9471\nreaders = 777");
  EXPECT_EQ(others.listen + " " + others.nmea + " " + others.metrics, "@a/b udp://127.0.0.1:10110 9471");
  EXPECT_TRUE(others.readers.admits({54321, {777}}));
}

TEST(Options, ConfigFileTakesNoPeersAndNamesAValueOfTheWrongKind) {
  const testing::Scratch dir;
  const auto parse_with = [&](const std::string& lines) {
    return parse(
        {"--config", dir.write("c.toml", "id = 1\ndata = 'd'\nsolo = true\nfrontend = 'f'\n" + lines)});
  };
  EXPECT_EQ(parse_with("peers = []").id, 1);
  EXPECT_EQ(parse_with("").nmea_bound, formats::StatedBound::kStrict);
  EXPECT_EQ(parse_with("nmea_bound = 'sound'").nmea_bound, formats::StatedBound::kSound);
  for (const auto& [lines, message] :
       {std::pair{"audit = false", "c.toml:5: `audit` takes a value"},
        {"nmea = true", "c.toml:5: `nmea` takes a value"},
        {"nmea_bound = 'tight'", "--nmea-bound is `strict` or `sound`, and not `tight`"},
        {"quiet = ''", "c.toml:5: `quiet` is empty"},
        {"quiet = '{}'", "c.toml:5: `quiet` is empty"},
        {"audit = ['a']", "c.toml:5: `audit` takes no list"},
        {"systems = []", "c.toml:5: `systems` is empty"},
        {"time-limit-s = 1\ntime_limit_s = 2", "c.toml:6: `time_limit_s` is given twice"}}) {
    const std::string text = lines;
    EXPECT_THAT(refusal([&] { parse_with(text); }), HasSubstr(message));
  }
}

TEST(Options, NumbersAreDecimalWhateverTheirLeadingZeros) {
  const auto id_of = [](const char* text) {
    return parse({"--id", text, "--data", "d", "--solo", "--frontend", "f"}).id;
  };
  EXPECT_EQ(id_of("010"), 10);
  EXPECT_EQ(id_of("008"), 8);
  EXPECT_THAT(refusal([&] { id_of("-1"); }), HasSubstr("--id: '-1' is not a whole number"));
  EXPECT_THAT(refusal([&] { id_of("99999999999999999999"); }), HasSubstr("out of range"));
}

TEST(Programs, ReadSeedsAsDecimalAndShareOneVersion) {
  const auto drawn = [](const char* seed) { return testing::run_canopy({"sweep", "--print", seed}).out; };
  EXPECT_EQ(drawn("010"), drawn("10"));
  EXPECT_NE(drawn("010"), drawn("8"));
  EXPECT_THAT(testing::run_canopy({"generate", "s", "--out", "o", "--seconds", "nan"}).err,
              HasSubstr("not a number"));
  const std::string version = testing::run_canopy({"--version"}).out;
  EXPECT_THAT(version,
              ::testing::MatchesRegex("[0-9]+\\.[0-9]+\\.[0-9]+\\+([0-9a-f]{12,}(-dirty)?|unknown)\n"));
  EXPECT_EQ(testing::run_program({CANOPY_BIN_DIR "/canopyd", "--version"}).out, version);
}

TEST(Options, GalileoIsUsedOnlyWithItsCodes) {
  using gnss::System;
  const Words words{"--id", "1", "--data", "d", "--solo", "--frontend", "f"};
  ::testing::internal::CaptureStderr();
  EXPECT_EQ(parse(words).systems.used, (gnss::SystemSet{System::kGps, System::kBeidou}));
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), HasSubstr("using GPS and BeiDou"));
  EXPECT_EQ(parse(words + Words{"--systems", "G"}).systems.used, gnss::SystemSet{System::kGps});
  EXPECT_THAT(refusal([&] { parse(words + Words{"--systems", "G,E"}); }), HasSubstr("--galileo-codes"));

  const gnss::Signal& e1 = gnss::signal_of(System::kGalileo);
  std::mt19937 random(1);
  gnss::GalileoTable table;
  for (int prn = 1; prn <= e1.max_prn; ++prn) {
    for (auto* codes : {&table.data, &table.pilot})
      codes->emplace_back(e1.code_chips, [&](int) { return random() % 2; });
  }
  const testing::Scratch dir;
  const Options options =
      parse(words + Words{"--galileo-codes", dir.write("codes.txt", gnss::to_text(table))});
  EXPECT_EQ(options.systems.used, gnss::SystemSet::all());
  EXPECT_EQ(options.systems.codes.systems(), gnss::SystemSet::all());
}

TEST(Options, ShippedConfigFileIsValid) {
  const std::string shipped = CANOPY_SOURCE_DIR "/packaging/canopyd.toml";
  EXPECT_THAT(refusal([&] {
                parse({"--config", shipped, "--data", "d", "--key", "k", "--samples", "-"});
              }),
              HasSubstr("need --sample-delay-s"));
  const Options options =
      parse({"--config", shipped, "--data", "d", "--key", "k", "--samples", "-", "--sample-delay-s", "0.1"});
  EXPECT_TRUE(standalone_of(options).live());
  EXPECT_EQ(options.multicast.interface, "wlan0");
}

TEST(Options, ConfigFaultsNameTheirLine) {
  const testing::Scratch dir;
  const auto fault = [&](const char* text) {
    return refusal([&] { parse({"--config", dir.write("c.toml", text)}); });
  };
  EXPECT_THAT(fault("id = 1\nsampels = 'x'\n"), HasSubstr("c.toml:2: unknown key `sampels`"));
  EXPECT_THAT(fault("id = 1\n\ndata = \n"), HasSubstr("c.toml:3:"));
  EXPECT_THAT(fault("id = 0\ndata = 'd'\n"), HasSubstr("--id"));
  EXPECT_THAT(refusal([&] { parse({"--config", dir / "absent.toml"}); }), HasSubstr("absent.toml"));
}

TEST_F(Daemons, BadInputIsRefusedWithItsCause) {
  generate(1, 0.05);
  const Words raw{"--samples", dir_.write("raw.bin", std::string(4096, 'x')), "--format", "ci8", "--rate",
                  "2e6"};
  const Words time{"--time", "2024-03-01T08:00:00Z"};
  const Words place{"--position", "47.6,-122.3,20"};
  const std::pair<Words, const char*> cases[] = {
      {bare(1), "either --samples or --frontend"},
      {bare(1) + raw + place, "needs --time"},
      {bare(1) + Words{"--samples", "-", "--format", "ci8", "--rate", "2e6"} + place,
       "need --sample-delay-s"},
      {playing(1) + Words{"--sample-delay-s", "0.6"}, "--sample-delay-s"},
      {bare(1) + raw + time, "--position is required"},
      {bare(1) + raw + time + Words{"--position", "147.6,-122.3,20"}, "latitude, longitude and height"},
      {behind_driver(1, file(1, ".sigmf-data")), "use --samples"},
      {bare(1) + Words{"--frontend", "f"}, "--navigation has no effect with --frontend"},
      {bare(1) + Words{"--samples", dir_.write("empty.bin", ""), "--format", "ci8", "--rate", "2e6"} + time +
           place,
       "holds no samples"},
      {playing(1) + Words{"--time", "2024-03-09T08:00:00Z"}, "1.rnx"},
      {playing(1) + Words{"--time-limit-s", "nan"}, "--time-limit-s"},
      {playing(1) + Words{"--systems", "G,R"}, "'R' is not a system"},
      {playing(1) + Words{"--start-at", "5"}, "Unix seconds"},
      {playing(1) + Words{"--key", dir_.write("short.key", "abcd\n")}, "64 hexadecimal digits"},
      {playing(1) + Words{"--peers", "2=4712,2=4713"}, "device 2 twice"},
      {playing(1) + Words{"--sensors", dir_ / "absent"}, "absent: No such file"},
      {playing(1) + Words{"--nmea", file(1, ".socket")}, "cannot listen on"},
      {Words{kCanopyd, "--id", "1", "--data", "d", "--frontend", "f"}, "canopy keygen"}};
  for (const auto& [words, cause] : cases) {
    const testing::Outcome outcome = testing::run_program(words);
    EXPECT_EQ(outcome.status, 2) << cause;
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }
}

TEST(Keygen, MakesAPrivateKeyAndNeverReplacesOne) {
  using std::filesystem::perms;
  const testing::Scratch dir;
  ASSERT_EQ(testing::run_canopy({"keygen", dir / "a"}).status, 0);
  ASSERT_EQ(testing::run_canopy({"keygen", dir / "b"}).status, 0);
  const link::NetworkKey key = std::get<link::NetworkKey>(read_key_file(dir / "a"));
  EXPECT_NE(key, std::get<link::NetworkKey>(read_key_file(dir / "b")));
  EXPECT_EQ(std::filesystem::status(dir / "a").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(testing::run_canopy({"keygen", dir / "a"}).status, 2);
  EXPECT_EQ(std::get<link::NetworkKey>(
                read_key_file(dir.write("edited", "\xEF\xBB\xBF" + testing::read_text(dir / "a") + "\r\n"))),
            key);
}

}  // namespace
}  // namespace canopy::daemon
