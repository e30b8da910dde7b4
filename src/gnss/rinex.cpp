#include "gnss/rinex.h"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <chrono>
#include <cstring>
#include <memory>
#include <optional>

#include "gnss/signal.h"

namespace canopy::gnss {
namespace {

constexpr std::size_t kLabelColumn = 60;
constexpr std::size_t kFieldWidth = 19;
constexpr int kOrbitLines = 7;

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kSpace = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kSpace) + 1);
}

// zlib passes a file that is not gzipped through as it is.
std::string read_text(const std::filesystem::path& path) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(path.c_str(), "rb"), gzclose);
  if (!file) throw InputError(fmt::format("{}: {}", path.string(), std::strerror(errno)));
  const auto check_size = [&](std::uintmax_t bytes) {
    if (bytes <= kMaxRinexBytes) return;
    throw InputError(fmt::format("{}: over the limit of {} MiB", path.string(), kMaxRinexBytes >> 20));
  };
  if (std::filesystem::is_regular_file(path)) check_size(std::filesystem::file_size(path));
  std::string text;
  std::vector<char> chunk(1 << 16);
  for (int count = 0; (count = gzread(file.get(), chunk.data(), chunk.size())) > 0;) {
    text.append(chunk.data(), count);
    check_size(text.size());
  }
  int status = Z_OK;
  const char* message = gzerror(file.get(), &status);
  if (status == Z_BUF_ERROR) throw InputError(fmt::format("{}: the gzip file is cut off", path.string()));
  if (status != Z_OK) throw InputError(message);
  return text;
}

class Parser {
 public:
  Parser(std::string_view text, std::string_view name) : rest_(text), name_(name) {}

  NavigationData parse() {
    read_header();
    while (next_line()) {
      if (version_ == 4) {
        read_tagged_record();
      } else if (version_ == 2 || line_.starts_with('G')) {
        read_ephemeris();
      }
    }
    if (data_.ephemerides.empty()) throw InputError(fmt::format("{}: holds no GPS ephemeris", name_));
    data_.leap_seconds = leap_seconds_.value_or(leap_seconds_at(data_.ephemerides.back().toe));
    return std::move(data_);
  }

 private:
  [[noreturn]] void fail(std::string_view cause) const {
    throw InputError(fmt::format("{}:{}: {}", name_, line_number_, cause));
  }

  // Skips blank lines.
  bool next_line() {
    while (!rest_.empty()) {
      const auto end =
          std::ranges::find_if(rest_, [](char letter) { return letter == '\n' || letter == '\r'; });
      line_ = {rest_.begin(), end};
      line_is_whole_ = line_.size() < rest_.size();
      rest_.remove_prefix(line_.size());
      if (rest_.starts_with('\r')) rest_.remove_prefix(1);
      if (rest_.starts_with('\n')) rest_.remove_prefix(1);
      ++line_number_;

      if (!trimmed(line_).empty()) return true;
    }
    return false;
  }

  void continue_record() {
    if (!next_line()) fail("the file is cut off inside a record");
    if (!line_.starts_with("   ")) fail("the record above is cut off: it has too few lines");
  }

  std::string_view columns(std::size_t first, std::size_t width) const {
    return line_.substr(std::min(first, line_.size()), width);
  }

  // A Fortran field: blank is zero, and D is an exponent.
  double number(std::size_t first, std::size_t width) const {
    const std::string_view field = trimmed(columns(first, width));
    if (field.empty()) return 0;
    std::string text(field.substr(field.starts_with('+') ? 1 : 0));
    std::ranges::replace_if(
        text, [](char letter) { return letter == 'D' || letter == 'd'; }, 'E');
    double value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error != std::errc() || end != text.data() + text.size() || !std::isfinite(value)) {
      fail(fmt::format("expected a number in columns {} to {}, found \"{}\"", first + 1, first + width,
                       field));
    }
    return value;
  }

  int bounded(double value, int low, int high, std::string_view what) const {
    if (value < low || value > high) fail(fmt::format("{} is {}, outside {} to {}", what, value, low, high));
    return static_cast<int>(value);
  }

  // The four fields of a record's line. Numbers are right-justified, so a short line has lost digits.
  std::array<double, 4> fields(std::size_t required, std::size_t skipped = 0) const {
    const std::size_t indent = version_ == 2 ? 3 : 4;
    const bool ends_in_a_field =
        !line_is_whole_ && !line_.ends_with(' ') && (line_.size() - indent) % kFieldWidth != 0;
    if (line_.size() < indent + required * kFieldWidth || ends_in_a_field) fail("the line is cut off");
    std::array<double, 4> values{};
    for (std::size_t i = skipped; i < values.size(); ++i)
      values[i] = number(indent + i * kFieldWidth, kFieldWidth);
    return values;
  }

  std::array<double, 4> ionosphere_terms(std::size_t first) const {
    return {number(first, 12), number(first + 12, 12), number(first + 24, 12), number(first + 36, 12)};
  }

  void read_version() {
    if (rest_.starts_with("\xEF\xBB\xBF")) rest_.remove_prefix(3);
    if (!next_line()) throw InputError(fmt::format("{}: the file is empty", name_));
    if (columns(kLabelColumn, 20) != "RINEX VERSION / TYPE") {
      fail("not RINEX, which is plain or gzipped ASCII text that starts with a RINEX VERSION / TYPE line");
    }
    version_ = bounded(std::floor(number(0, 9)), 2, 4, "the RINEX version");
    if (columns(20, 1) != "N")
      fail(fmt::format("holds \"{}\", not GPS navigation data", trimmed(columns(20, 20))));
  }

  void read_header() {
    read_version();
    while (next_line()) {
      const std::string_view label = trimmed(columns(kLabelColumn, 20));
      if (label == "END OF HEADER") return;
      if (label == "ION ALPHA") data_.ionosphere.alpha = ionosphere_terms(2);
      if (label == "ION BETA") data_.ionosphere.beta = ionosphere_terms(2);
      if (label == "IONOSPHERIC CORR" && line_.starts_with("GPSA"))
        data_.ionosphere.alpha = ionosphere_terms(5);
      if (label == "IONOSPHERIC CORR" && line_.starts_with("GPSB"))
        data_.ionosphere.beta = ionosphere_terms(5);
      if (label == "LEAP SECONDS" && columns(24, 3) != "BDS") {
        leap_seconds_ = bounded(number(0, 6), 0, 127, "the count of leap seconds");
      }
    }
    fail("the file is cut off inside its header");
  }

  // RINEX 4 names each record on a line of its own. Other systems and messages are skipped line by line.
  void read_tagged_record() {
    if (columns(10, 4) != "LNAV") return;
    if (line_.starts_with("> EPH G")) {
      if (!next_line()) fail("the file is cut off inside a record");
      read_ephemeris();
    } else if (line_.starts_with("> ION G")) {
      continue_record();
      const std::array<double, 4> first = fields(4, 1);
      continue_record();
      const std::array<double, 4> second = fields(4);
      continue_record();
      data_.ionosphere = {{first[1], first[2], first[3], second[0]},
                          {second[1], second[2], second[3], fields(1)[0]}};
    }
  }

  GpsTime clock_time() const {
    const std::size_t month_column = version_ == 2 ? 5 : 8;
    int year = version_ == 2 ? bounded(number(2, 3), 0, 99, "the year")
                             : bounded(number(3, 5), 1980, 2200, "the year");
    if (version_ == 2) year += year < 80 ? 2000 : 1900;
    const std::chrono::year_month_day date = std::chrono::year(year) /
                                             bounded(number(month_column, 3), 1, 12, "the month") /
                                             bounded(number(month_column + 3, 3), 1, 31, "the day");
    if (!date.ok()) fail("there is no such date");
    const std::int64_t midnight_s =
        std::chrono::sys_seconds(std::chrono::sys_days(date)).time_since_epoch().count();
    return {midnight_s - kGpsOriginUnix + 3600 * bounded(number(month_column + 6, 3), 0, 23, "the hour") +
                60 * bounded(number(month_column + 9, 3), 0, 59, "the minute") +
                bounded(number(month_column + 12, version_ == 2 ? 5 : 3), 0, 60, "the second"),
            0};
  }

  void read_ephemeris() {
    if (data_.ephemerides.size() == kMaxRinexRecords) {
      fail(fmt::format("over the limit of {} GPS records", kMaxRinexRecords));
    }
    Ephemeris eph;
    const std::array<double, 4> clock = fields(4, 1);
    eph.prn = bounded(number(version_ == 2 ? 0 : 1, 2), 1, 99, "the PRN");
    eph.toc = clock_time();
    eph.af0 = clock[1];
    eph.af1 = clock[2];
    eph.af2 = clock[3];

    // Writers leave trailing fields that they do not know blank.
    constexpr std::array<std::size_t, kOrbitLines> kRequiredFields = {4, 4, 4, 4, 1, 3, 1};
    std::array<std::array<double, 4>, kOrbitLines> orbit{};
    for (int row = 0; row < kOrbitLines; ++row) {
      continue_record();
      orbit[row] = fields(kRequiredFields[row]);
    }
    assign_orbit(orbit, eph);
    if (eph.prn <= kMaxPrn) data_.ephemerides.push_back(eph);
  }

  void assign_orbit(const std::array<std::array<double, 4>, kOrbitLines>& orbit, Ephemeris& eph) const {
    eph.iode = bounded(orbit[0][0], 0, 1023, "the record's IODE");
    eph.crs = orbit[0][1];
    eph.delta_n = orbit[0][2];
    eph.m0 = orbit[0][3];
    eph.cuc = orbit[1][0];
    eph.e = orbit[1][1];
    eph.cus = orbit[1][2];
    eph.sqrt_a = orbit[1][3];
    eph.cic = orbit[2][1];
    eph.omega0 = orbit[2][2];
    eph.cis = orbit[2][3];
    eph.i0 = orbit[3][0];
    eph.crc = orbit[3][1];
    eph.omega = orbit[3][2];
    eph.omega_dot = orbit[3][3];
    eph.idot = orbit[4][0];
    eph.health = orbit[5][1] >= 0 && orbit[5][1] <= 63 ? static_cast<int>(orbit[5][1]) : 63;
    eph.tgd = orbit[5][2];
    eph.iodc = static_cast<int>(std::clamp(orbit[5][3], 0.0, 1023.0));
    // Writers disagree on the week field, so toe goes in the week that puts it nearest to toc.
    const int toe_of_week_s = bounded(orbit[2][0], 0, kSecondsPerWeek, "the record's toe");
    eph.toe = eph.toc + std::remainder(static_cast<double>(toe_of_week_s - eph.toc.seconds), kSecondsPerWeek);
  }

  std::string_view rest_;
  std::string_view name_;
  std::string_view line_;
  bool line_is_whole_ = false;  // a newline ends it
  int line_number_ = 0;
  int version_ = 0;
  std::optional<int> leap_seconds_;
  NavigationData data_;
};

}  // namespace

NavigationData parse_navigation(std::string_view text, std::string_view name) {
  return Parser(text, name).parse();
}

NavigationData read_navigation(const std::filesystem::path& path) {
  return parse_navigation(read_text(path), path.string());
}

void require_coverage(const NavigationData& data, GpsTime time, const std::filesystem::path& source) {
  int valid = 0;
  for (int prn = 1; prn <= kMaxPrn; ++prn) valid += select_ephemeris(data, prn, time) != nullptr ? 1 : 0;
  if (valid >= 4) return;
  if (data.ephemerides.empty())
    throw InputError(fmt::format("{}: holds no sound GPS ephemeris", source.string()));
  const auto [first, last] = std::ranges::minmax(data.ephemerides, {}, &Ephemeris::toe);
  throw InputError(fmt::format(
      "{}: stale ephemeris: {} satellites are valid at {}, and 4 are needed. Its records are for {} to {}",
      source.string(), valid, utc_text(time), utc_text(first.toe), utc_text(last.toe)));
}

}  // namespace canopy::gnss
