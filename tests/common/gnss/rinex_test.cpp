#include "gnss/rinex.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <zlib.h>

#include <regex>

#include "gnss/left_out.h"
#include "support/data.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::gnss {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using testing::refusal;

constexpr GpsTime kToe{2303 * kSecondsPerWeek + 460800, 0};

// One made-up record, the same in each version.
std::string sample(int version) {
  return testing::read_text(CANOPY_SOURCE_DIR "/tests/fuzz/seeds/rinex/v" + std::to_string(version) + ".txt");
}

std::string replaced(const std::string& text, const char* pattern, const char* by) {
  return std::regex_replace(text, std::regex(pattern), by);
}

std::string parse_error(const std::string& text) {
  return refusal([&] { parse_navigation(text, "nav"); });
}

void write_gzip(const std::filesystem::path& path, const std::string& text, int copies = 1) {
  gzFile file = gzopen(path.c_str(), "wb1");
  for (int i = 0; i < copies; ++i) gzwrite(file, text.data(), text.size());
  gzclose(file);
}

void expect_the_sample(const NavigationData& data) {
  ASSERT_EQ(data.ephemerides.size(), 1);
  const Ephemeris& eph = data.ephemerides[0];
  EXPECT_THAT((std::array{eph.prn, eph.iode, eph.iodc, eph.health}), ElementsAre(7, 42, 298, 0));
  EXPECT_EQ(eph.toe, kToe);
  EXPECT_EQ(eph.toc, kToe);
  EXPECT_THAT((std::array{eph.af0, eph.af1, eph.af2, eph.tgd}), ElementsAre(1.25e-4, -2.5e-12, 0, -1.125e-8));
  EXPECT_THAT((std::array{eph.sqrt_a, eph.e, eph.i0, eph.omega0, eph.omega, eph.m0}),
              ElementsAre(5153.625, 0.0125, 0.96875, -2.25, 0.75, 1.5));
  EXPECT_THAT((std::array{eph.delta_n, eph.omega_dot, eph.idot}), ElementsAre(4.5e-9, -8.25e-9, 1.25e-10));
  EXPECT_THAT((std::array{eph.cuc, eph.cus, eph.crc, eph.crs, eph.cic, eph.cis}),
              ElementsAre(-1.5e-6, 7.5e-6, 225.5, -12.5, 2.5e-8, -3.5e-8));
  EXPECT_THAT(data.ionosphere.alpha, ElementsAre(1.25e-8, 1.5e-8, -6e-8, -1.25e-7));
  EXPECT_THAT(data.ionosphere.beta, ElementsAre(9e4, 1.6e4, -2e5, -6.5e4));
  EXPECT_EQ(data.leap_seconds, 18);
}

class RinexVersion : public ::testing::TestWithParam<int> {
 protected:
  std::string text = sample(GetParam());
};

TEST_P(RinexVersion, ReadsEveryField) { expect_the_sample(parse_navigation(text, "nav")); }

TEST_P(RinexVersion, ReadsFilesAsPeopleSaveThem) {
  for (const std::string& variant :
       {replaced(text, "\n", "\r\n"), replaced(text, "\n", "\r"), "\xEF\xBB\xBF" + text, text + "\n\n",
        text.substr(0, text.size() - 1), replaced(text, "\n", "  \n"),
        replaced(text, R"((\d)[DE]([-+]\d))", "$1d$2"),
        replaced(text, R"( 4\.200000000000[DE]\+01)", "                 42")}) {
    expect_the_sample(parse_navigation(variant, "nav"));
  }
}

TEST_P(RinexVersion, ACutAnywhereGivesAnErrorOrTheRightRecord) {
  int refused = 0;
  for (std::size_t size = 0; size < text.size(); ++size) {
    try {
      expect_the_sample(parse_navigation(text.substr(0, size), "nav"));
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), ::testing::ContainsRegex("cut off|empty|not RINEX|no GPS ephemeris")) << size;
      ++refused;
    }
  }
  EXPECT_GE(refused, text.size() - 25);
}

TEST_P(RinexVersion, ARecordsLastLineMayBeBlank) {
  for (const char* blank : {"\n", "\n                       "}) {
    const std::string variant = replaced(text, "\n +4\\.536.*", blank);
    ASSERT_NE(variant, text);
    expect_the_sample(parse_navigation(variant, "nav"));
    EXPECT_EQ(parse_navigation(variant + variant, "nav").ephemerides.size(), 2);
  }
}

INSTANTIATE_TEST_SUITE_P(All, RinexVersion, ::testing::Values(2, 3, 4));

TEST(Rinex, NamesTheLineAndTheCause) {
  EXPECT_THAT(parse_error(replaced(sample(2), "5.153625", "5,153625")),
              AllOf(HasSubstr("nav:8:"), HasSubstr("columns 61 to 79"), HasSubstr("5,153625")));
  EXPECT_THAT(parse_error(replaced(sample(3), "G07 2024 03 01", "G07 2024 02 30")),
              HasSubstr("no such date"));
  EXPECT_THAT(parse_error(replaced(sample(3), "N: GNSS NAV DATA", "OBSERVATION DATA")),
              HasSubstr("OBSERVATION"));
  EXPECT_THAT(parse_error(replaced(sample(3), "3\\.04", "5.00")), HasSubstr("version is 5"));
  EXPECT_THAT(parse_error("<html>Please log in</html>"), HasSubstr("not RINEX"));
}

TEST_P(RinexVersion, ReadsFilesThatWereJoined) {
  EXPECT_EQ(parse_navigation(text + sample(3) + text, "nav").ephemerides.size(), 3);
}

TEST_P(RinexVersion, JoinedFilesMayHaveBomsAndLackTheirLastLineEnds) {
  const std::string bom = "\xEF\xBB\xBF";
  const std::string unended = text.substr(0, text.size() - 1);
  const std::array files{text + bom + text, unended + text, bom + unended + bom + unended};
  for (const std::string& joined : files) EXPECT_EQ(parse_navigation(joined, "nav").ephemerides.size(), 2);
  EXPECT_THAT(parse_error(text.substr(0, text.size() - 60) + text), HasSubstr("cut off"));
}

TEST(Rinex, SkipsAJoinedFileOfAnotherSystem) {
  const std::string glonass =
      replaced(sample(2), "N: GPS NAV DATA    |NAVIGATION DATA    ", "G: GLONASS NAV DATA");
  ASSERT_NE(glonass, sample(2));
  expect_the_sample(parse_navigation(glonass + sample(3), "nav"));
  expect_the_sample(parse_navigation(sample(3) + glonass, "nav"));
  EXPECT_THAT(parse_error(glonass), HasSubstr("no GPS ephemeris"));
}

// RINEX 2 was extended to other systems in several ways, of which some leave the type at GPS's N.
TEST(Rinex, SkipsAJoinedFileOfAnotherSystemHoweverItIsMarked) {
  const std::string body = sample(2).substr(sample(2).find('\n'));
  const std::string lettered =
      replaced(replaced(body, "\n 7 24", "\nJ 7 24"), "\n   ([ -]\\d\\.\\d{12})", "\n    $1");
  ASSERT_NE(lettered, body);
  for (const auto& [type, system, rest] : {std::tuple("N", "J", lettered),
                                           {"N", "E: GALILEO", body},
                                           {"N", "C", body},
                                           {"L: GALILEO NAV DATA", "", body},
                                           {"E: GALILEO NAV DATA", "", body},
                                           {"N: GNSS NAV DATA", "", lettered}}) {
    const std::string other =
        fmt::format("{:20}{:20}{:20}RINEX VERSION / TYPE{}", "     2.12", type, system, rest);
    expect_the_sample(parse_navigation(other + sample(3), "nav"));
    expect_the_sample(parse_navigation(sample(3) + other, "nav"));
  }
}

TEST(Rinex, AFileMayEndWithTheOneLineOfGlonassIonosphereTerms) {
  const std::string line =
      "    2024 03 01 07 58 30 2.500000000000E-01 5.000000000000E-01 7.500000000000E-01\n";
  expect_the_sample(parse_navigation(sample(4) + "> ION R07 LXOC\n" + line, "nav"));
  EXPECT_THAT(parse_error(sample(4) + "> ION R07 LXOC\n"), HasSubstr("cut off"));
  EXPECT_THAT(parse_error(sample(4) + "> ION E07 IFNV\n" + line), HasSubstr("cut off"));
}

TEST(Rinex, ACutInsideARecordThatIsSkippedIsNamed) {
  const std::string record = replaced(sample(3).substr(sample(3).find("G07")), "G07", "J07");
  for (const auto& [text, skipped] :
       {std::pair(sample(3), record), {sample(4), "> EPH J07 LNAV\n" + record}}) {
    expect_the_sample(parse_navigation(text + skipped, "nav"));
    // Only a cut between the last line's fields looks like a line that leaves the rest blank.
    for (std::size_t size = 1; size < skipped.rfind("\n    "); ++size)
      EXPECT_THAT(parse_error(text + skipped.substr(0, size)), HasSubstr("cut off")) << size;
    EXPECT_THAT(parse_error(text + skipped.substr(0, skipped.size() - 5)), HasSubstr("cut off"));
    EXPECT_THAT(parse_error(std::string(text).append(4096, '\0').append(skipped)), HasSubstr("zero bytes"));
  }
}

TEST(Rinex, AGarbledRecordCostsOnlyItself) {
  const std::string record = replaced(sample(3).substr(sample(3).find("G07")), "G07", "G08");
  for (const auto& [pattern, by, said] :
       {std::tuple("4\\.608", "8.782", "G08 (a record that is impossible"),
        std::tuple("2024 03 01", "2024 13 01", "no such date"), std::tuple("G08", "G00", "no PRN 0")}) {
    const NavigationData data = parse_navigation(sample(3) + replaced(record, pattern, by), "nav");
    expect_the_sample(vetted(data));
    EXPECT_THAT(describe_left_out(data, kToe), HasSubstr(said));
  }
}

TEST_P(RinexVersion, IonosphereTermsThatCannotBeSentAreNotUsed) {
  const std::string wrong = replaced(text, R"((1\.250*[DE])-08)", "$1-06");
  NavigationData data = parse_navigation(wrong, "nav");
  EXPECT_THAT(data.ionosphere.alpha, ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(describe_left_out(data, kToe), HasSubstr("ionosphere terms"));
  EXPECT_EQ(parse_navigation(text + wrong, "nav").ionosphere.alpha[0], 1.25e-8);
  data.ionosphere.alpha[0] = 1.25e-6;  // as a driver might give them
  EXPECT_EQ(vetted(data).ionosphere.alpha[0], 0);
}

TEST(Rinex, NoNumberOfOtherRecordsHidesAWarning) {
  NavigationData data = parse_navigation(sample(3), "nav");
  const Ephemeris sound = data.ephemerides[0];
  for (int upload = 0; upload < 40; ++upload) data.ephemerides.emplace_back(sound).iode = upload % 10;
  Ephemeris& warning = data.ephemerides.emplace_back(sound);
  warning.health = 1;
  warning.toe = warning.toc = kToe + 7200;
  warning.sent = kToe;
  EXPECT_EQ(vetted(data).ephemerides.size(), 12);
  EXPECT_EQ(select_ephemeris(records_near(vetted(data), kToe + 600, 100), 7, kToe + 600), nullptr);
}

TEST(Rinex, ReadsExponentsOfThreeDigits) {
  const std::string text = replaced(sample(3), "-2.500000000000E-12 0.000000000000E\\+00",
                                    "-0.250000000000-011 0.499063314480-369");
  ASSERT_NE(text, sample(3));
  expect_the_sample(parse_navigation(text, "nav"));
}

TEST(Rinex, SaysToUncompressAZFile) {
  EXPECT_THAT(parse_error("\x1F\x9D\x90 "), HasSubstr("uncompress it first"));
}

TEST(Rinex, ReadsTheAccuracy) {
  const auto with_accuracy = [](const char* field) {
    return parse_navigation(replaced(sample(3), " 2.000000000000E\\+00 0.0", field), "nav").ephemerides.at(0);
  };
  EXPECT_EQ(with_accuracy(" 1.130000000000E+01 0.0").accuracy_m, 11.3);
  EXPECT_FALSE(usable(with_accuracy(" 8.192000000000E+03 0.0")));
  EXPECT_FALSE(usable(with_accuracy("-1.000000000000E+00 0.0")));
}

NavigationData with_leap_line(std::string fields) {
  fields.resize(60, ' ');
  return parse_navigation(replaced(replaced(sample(3), ".*LEAP SECONDS *\n", ""), " {60}END OF HEADER",
                                   (fields + "LEAP SECONDS\n$&").c_str()),
                          "nav");
}

TEST(Rinex, TheHeaderCanTellOfALeapSecondThatTheTableLacks) {
  const auto unlisted = [](const char* fields, GpsTime time) {
    return unlisted_leap_seconds(with_leap_line(fields), time);
  };
  const GpsTime midnight = parse_utc("2026-07-01T00:00:00Z");  // at the end of day 3 of week 2425
  const GpsTime later = midnight + 3600;
  EXPECT_EQ(unlisted("    18", later), 0);
  EXPECT_EQ(unlisted("    19", later), 1);
  EXPECT_EQ(unlisted("    17", later), 0);
  EXPECT_EQ(unlisted("    37", later), 0);  // TAI's count
  EXPECT_EQ(unlisted("  9999", later), 0);
  EXPECT_EQ(unlisted("    17    18  1929     7", later), 0);
  EXPECT_EQ(unlisted("    19  2425     3", later), 1);
  EXPECT_EQ(unlisted("    18    19  2425", later), 0);
  EXPECT_EQ(unlisted("    18    19  2425     3", midnight - 1), 0);
  EXPECT_EQ(unlisted("    18    19  2425     3", midnight + 1), 1);
  EXPECT_EQ(unlisted("    18    17  2425     3", midnight - 1), -1);
  EXPECT_THAT(describe_left_out(with_leap_line("    19"), later), HasSubstr("UTC follows"));
}

TEST(Rinex, MoreLeapSecondsThanThereCanHaveBeenAreNamedAndNotUsed) {
  for (const auto& [fields, utc] : {std::pair("    19", "2024-03-01T08:00:00Z"),
                                    {"    20", "2024-03-01T08:00:00Z"},
                                    {"    18    19  2303     1", "2024-03-01T08:00:00Z"},
                                    {"    18    17  2303     1", "2024-03-01T08:00:00Z"},
                                    {"    19", "2026-06-29T08:00:00Z"},
                                    {"    20", "2026-12-30T08:00:00Z"}}) {
    EXPECT_EQ(unlisted_leap_seconds(with_leap_line(fields), parse_utc(utc)), 0) << fields;
    EXPECT_THAT(describe_left_out(with_leap_line(fields), parse_utc(utc)),
                HasSubstr("leap seconds is impossible"));
  }
  EXPECT_EQ(unlisted_leap_seconds(with_leap_line("    20"), parse_utc("2027-01-01T08:00:00Z")), 2);
}

TEST(Rinex, BeidouIsChosenByItsRecordsAndNotByItsNumbers) {
  const auto left_out = [](const char* satellite_and_date, const char* second_delay,
                           const char* inclination) {
    std::string text =
        replaced(replaced(sample(3), "G07 2024 03 01", satellite_and_date), "5.153625", "5.282625");
    text = replaced(replaced(text, " 2.980000000000E\\+02", second_delay), "9.6875", inclination);
    const NavigationData data = parse_navigation(text, "nav");
    const GpsTime toe = data.ephemerides.at(0).toe;
    std::string said = describe_left_out(data, toe);
    EXPECT_EQ(select_ephemerides(vetted(data), toe).empty(), !said.empty());
    return said;
  };
  const char* const same = "-1.125000000000E-08";
  const char* const other = " 2.000000000000E-09";
  EXPECT_EQ(left_out("C07 2026 05 01", same, "9.6875"), "");
  EXPECT_EQ(left_out("C07 2026 05 01", other, "9.6875"), "");
  EXPECT_EQ(left_out("C07 2024 03 01", same, "9.6875"), "");
  EXPECT_EQ(left_out("C60 2024 03 01", other, "9.6875"), "");
  EXPECT_EQ(left_out("C07 2024 03 01", other, "9.6875"), "satellites left out: C07 (no signal on L1)");
  EXPECT_EQ(left_out("C01 2026 05 01", same, "0.6875"), "satellites left out: C01 (no signal on L1)");
}

TEST(Rinex, SaysWhyASatelliteIsLeftOut) {
  const auto said = [](const char* pattern, const char* by) {
    return describe_left_out(parse_navigation(replaced(sample(3), pattern, by), "nav"), kToe);
  };
  EXPECT_THAT(said(" 0.000000000000E\\+00-1.125", " 1.000000000000E+00-1.125"), HasSubstr("G07 (unhealthy)"));
  EXPECT_THAT(said("5.153625", "4.153625"), HasSubstr("G07 (a record that is impossible"));
}

TEST(Rinex, AToeJustAcrossTheWeekStaysBesideItsToc) {
  const std::string text =
      replaced(replaced(sample(3), "G07 2024 03 01 08 00 00", "G07 2024 03 02 23 59 44"), "4\\.608", "0.000");
  const Ephemeris eph = parse_navigation(text, "nav").ephemerides.at(0);
  EXPECT_EQ(eph.toe - eph.toc, 16);
}

TEST(Rinex, ReadsGzipAndNamesACutOffOne) {
  const testing::Scratch scratch;
  write_gzip(scratch / "nav.gz", sample(3));
  expect_the_sample(read_navigation(scratch / "nav.gz"));
  std::filesystem::resize_file(scratch / "nav.gz", std::filesystem::file_size(scratch / "nav.gz") - 20);
  EXPECT_THAT(refusal([&] { read_navigation(scratch / "nav.gz"); }),
              HasSubstr("nav.gz: the gzip file is cut off"));
  EXPECT_THAT(refusal([&] { read_navigation(scratch / "none"); }), HasSubstr("none: No such file"));
  EXPECT_THAT(refusal([&] { read_navigation(scratch.path()); }), HasSubstr("Is a directory"));
}

TEST(Rinex, ReadsPlainAndGzippedFilesJoinedInAnyOrder) {
  const testing::Scratch scratch;
  write_gzip(scratch / "nav.gz", sample(3));
  const std::string packed = testing::read_text(scratch / "nav.gz");
  const std::array parts{sample(3), packed, packed + std::string(9, '\0')};
  const std::size_t each = parse_navigation(sample(3), "nav").ephemerides.size();
  for (const std::string& first : parts) {
    for (const std::string& second : parts)
      EXPECT_EQ(read_navigation(scratch.write("joined", first + second)).ephemerides.size(), 2 * each);
  }
}

TEST(Rinex, TheLeapSecondsOfJoinedFilesAreThoseOfTheLatestInAnyOrder) {
  const auto day = [](const char* date, int count) {
    std::string text = replaced(sample(3), "2024 03 01", date);
    return text.insert(text.rfind('\n', text.find("END OF HEADER")) + 1,
                       fmt::format("{:6}{:54}LEAP SECONDS\n", count, ""));
  };
  const std::string yesterday = day("2026 12 31", 18);
  const std::string today = day("2027 01 01", 19);
  EXPECT_EQ(parse_navigation(today + yesterday, "nav").leap_seconds, 19);
  EXPECT_EQ(parse_navigation(yesterday + today, "nav").leap_seconds, 19);
}

TEST(Rinex, RefusesFilesPastItsLimits) {
  const testing::Scratch scratch;
  std::filesystem::resize_file(scratch.write("big", sample(3)), kMaxRinexBytes + 1);
  EXPECT_THAT(refusal([&] { read_navigation(scratch / "big"); }), HasSubstr("limit of 256 MiB"));

  std::string text = sample(3);
  const std::string record = text.substr(text.find("G07"));
  for (std::size_t i = 0; i < kMaxRinexRecords; ++i) text += record;
  EXPECT_THAT(parse_error(text), HasSubstr("limit of 100000 records"));
}

using RealRinex = testing::NeedsOutsideData;

TEST_F(RealRinex, ReadsEveryGpsRecordOfEachVersion) {
  for (const auto& [name, records, leap_seconds] :
       {std::tuple("nav/brdc1820.10n", 421, 15),
        std::tuple("nav/HERT00GBR_R_20240920000_01D_GN.rnx", 231, 18),
        std::tuple("nav/KMS300DNK_R_20221591000_01H_MN.rnx", 30, 18),
        std::tuple("iq/snapper_w00_nav.rnx", 10, 18)}) {
    const NavigationData data = read_navigation(testing::outside_data(name));
    EXPECT_EQ(std::ranges::count(data.ephemerides, System::kGps, &Ephemeris::system), records) << name;
    EXPECT_EQ(data.leap_seconds, leap_seconds) << name;
    EXPECT_GE(std::ranges::count(vetted(data).ephemerides, System::kGps, &Ephemeris::system), records - 1)
        << name;
  }
}

TEST_F(RealRinex, ReadsTheMessagesThatServeL1) {
  for (const auto& [name, galileo, beidou] :
       {std::tuple("nav/MOJN00DNK_R_20201770000_01D_MN.rnx", 821, 344),
        std::tuple("nav/KMS300DNK_R_20221591000_01H_MN.rnx", 55, 33), std::tuple("nav/NAV223.23p", 127, 70),
        std::tuple("iq/snapper_w00_nav.rnx", 14, 8)}) {
    const NavigationData data = read_navigation(testing::outside_data(name));
    EXPECT_EQ(std::ranges::count(data.ephemerides, System::kGalileo, &Ephemeris::system), galileo) << name;
    EXPECT_EQ(std::ranges::count(data.ephemerides, System::kBeidou, &Ephemeris::system), beidou) << name;
  }
}

TEST_F(RealRinex, AStaleFileNamesTheTimesThatItCovers) {
  const NavigationData data = vetted(read_navigation(testing::outside_data("nav/brdc1820.10n")));
  EXPECT_NO_THROW(require_coverage(data, parse_utc("2010-07-01T12:00:00Z"), "brdc"));
  EXPECT_THAT(refusal([&] { require_coverage(data, parse_utc("2010-07-02T12:00:00Z"), "brdc"); }),
              AllOf(HasSubstr("brdc: stale ephemeris"), HasSubstr("2010-07-02T12:00"),
                    HasSubstr("2010-07-01T23:59")));
}

}  // namespace
}  // namespace canopy::gnss
