#include "gnss/rinex.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "gnss/rinex_lines.h"
#include "gnss/signal.h"

namespace canopy::gnss {
namespace {

// The messages that serve the signals on L1. BeiDou's D1 is sent on B1I, from the same clock and orbit.
enum class Message { kLnav, kInav, kD1, kCnv1 };

constexpr int kTaiAheadOfGpsS = 19;

// The numbers of a record after its first line.
using Rows = std::array<std::array<double, 4>, 9>;

int flags(double field) { return field >= 0 && field <= 1023 ? static_cast<int>(field) : 1023; }

// The fields that differ between messages. False if the record does not serve L1.
bool assign_status(Message message, const Rows& rows, Ephemeris& eph) {
  if (message == Message::kCnv1) {
    constexpr int kSignalOrDataFault = 0b110;  // of the integrity flags
    eph.a_dot = rows[0][0];
    eph.delta_n_dot = rows[4][1];
    eph.tgd = rows[6][2];
    eph.health = flags(rows[7][1]) | (flags(rows[7][2]) & kSignalOrDataFault);
    eph.iodc = flags(rows[7][3]);
    eph.iode = flags(rows[8][3]);
    return true;
  }
  eph.iode = flags(rows[0][0]);
  eph.accuracy_m = rows[5][0] < 0 ? kNoAccuracyPredictionM : rows[5][0];
  eph.health = flags(rows[5][1]);
  if (message != Message::kInav) {
    eph.tgd = rows[5][2];
    eph.iodc = flags(message == Message::kLnav ? rows[5][3] : rows[6][1]);
    return true;
  }
  // Before RINEX 4 only the source tells I/NAV from F/NAV, which does not give E1's health.
  constexpr int kFromFnav = 0b10;
  constexpr int kE1Health = 0b111;
  eph.health &= kE1Health;
  eph.tgd = rows[5][3];
  eph.iodc = eph.iode;
  return (flags(rows[4][1]) & kFromFnav) == 0;
}

void assign_orbit(const Rows& orbit, Ephemeris& eph) {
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
}

// Writers that do not know it put a blank, zero or 0.9999e9 there.
std::optional<GpsTime> time_sent(Message message, const Rows& rows, GpsTime toe) {
  constexpr double kLongestOnAirS = 4 * 3600;
  const double of_week_s = std::trunc(rows[message == Message::kCnv1 ? 8 : 6][0]);
  const double after_toe_s = std::remainder(of_week_s - std::trunc(rows[2][0]), kSecondsPerWeek);
  const bool is_known =
      of_week_s != 0 && std::abs(of_week_s) < 2 * kSecondsPerWeek && std::abs(after_toe_s) <= kLongestOnAirS;
  return is_known ? std::optional(toe + after_toe_s) : std::nullopt;
}

// BeiDou's geostationary satellites and its second generation send no B1C. Until April 2026 the second
// generation had the PRNs under 19, and its records have a group delay of their own for B2I, which the third
// does not send. A satellite is left out only where all of that agrees. Otherwise its signal decides.
bool sends_no_b1c(const Ephemeris& eph, Message message, const Rows& rows) {
  constexpr double kLeastInclinationDeg = 20;
  constexpr int kSecondGenerationPrns = 18;
  constexpr GpsTime kApril2026{2412 * kSecondsPerWeek, 0};
  const double b2i_delay_s = rows[5][3];
  return std::abs(eph.i0) < kLeastInclinationDeg * kRadPerDeg ||
         (message == Message::kD1 && eph.toe < kApril2026 && eph.prn <= kSecondGenerationPrns &&
          b2i_delay_s != eph.tgd);
}

bool is_one_of(std::string_view letter, std::string_view letters) {
  return letter.find_first_of(letters) == 0;
}

// After its first, in any ephemeris of the system with this letter.
std::size_t least_lines(std::string_view letter) {
  if (is_one_of(letter, "RS")) return 3;
  return is_one_of(letter, "GECJI") ? 7 : 0;
}

// What each of several joined files may state. That of the file with the latest records stands, in any order.
template <typename T>
class Stated {
 public:
  void state(const T& value) { of_file_ = value; }
  void end_file(GpsTime last_record) {
    if (of_file_ && (!latest_ || last_record >= dated_)) {
      latest_ = of_file_;
      dated_ = last_record;
    }
    of_file_.reset();
  }
  const std::optional<T>& latest() const { return latest_; }

 private:
  std::optional<T> of_file_;
  std::optional<T> latest_;
  GpsTime dated_;
};

class Parser {
 public:
  Parser(std::string_view text, std::string_view name) : lines_(text, name), name_(name) {}

  NavigationData parse() {
    if (!lines_.next()) throw InputError(fmt::format("{}: the file is empty", name_));
    read_header();
    while (lines_.next()) {
      if (lines_.label() == kRinexVersionLabel) {
        end_file();
        read_header();  // of a file that was joined to this one
      } else if (version_ == 4) {
        read_tagged_record();
      } else if (version_ == 2 && is_other_than_gps(0)) {
        lines_.skip_file();
      } else if (version_ == 2 || lines_.starts_with("G")) {
        read_ephemeris(System::kGps, Message::kLnav);
      } else if (lines_.starts_with("E")) {
        read_ephemeris(System::kGalileo, Message::kInav);
      } else if (lines_.starts_with("C")) {
        read_ephemeris(System::kBeidou, Message::kD1);
      } else {
        lines_.skip_record(least_lines(lines_.columns(0, 1)), indent());
      }
    }
    if (data_.ephemerides.empty()) {
      throw InputError(fmt::format("{}: holds no GPS ephemeris, and none of Galileo or BeiDou{}{}", name_,
                                   data_.passed_over.empty() ? "" : ". ",
                                   fmt::join(data_.passed_over, "; ")));
    }
    end_file();
    data_.ionosphere = ionosphere_.latest().value_or(data_.ionosphere);
    data_.leap_seconds = leap_seconds_.latest().value_or(leap_seconds_at(data_.ephemerides.back().toe));
    return std::move(data_);
  }

 private:
  std::size_t indent() const { return version_ == 2 ? 3 : 4; }

  std::array<double, 4> fields(std::size_t required, std::size_t skipped = 0) const {
    return lines_.fields(indent(), required, skipped);
  }

  void end_file() {
    const std::span records =
        std::span(data_.ephemerides).subspan(std::exchange(earlier_records_, data_.ephemerides.size()));
    const GpsTime last = records.empty() ? GpsTime{} : std::ranges::max(records, {}, &Ephemeris::toc).toc;
    leap_seconds_.end_file(last);
    ionosphere_.end_file(last);
  }

  // One impossible value costs only what holds it.
  void pass_over(std::string_view cause) {
    constexpr std::size_t kMostNamed = 5;
    if (data_.passed_over.size() < kMostNamed) data_.passed_over.push_back(lines_.describe(cause));
  }

  void take_ionosphere(const Klobuchar& terms) {
    if (can_be_sent(terms)) {
      ionosphere_.state(terms);
    } else {
      pass_over("the ionosphere terms up to here are larger than a satellite can send");
    }
  }

  std::array<double, 4> ionosphere_terms(std::size_t first) const {
    return {lines_.number(first, 12), lines_.number(first + 12, 12), lines_.number(first + 24, 12),
            lines_.number(first + 36, 12)};
  }

  bool is_other_than_gps(std::size_t column) const { return is_one_of(lines_.columns(column, 1), "RESJCI"); }

  // False for a file of RINEX 2 that is another system's.
  bool read_version() {
    if (lines_.starts_with("\x1F\x9D")) lines_.fail("this is a .Z file: uncompress it first, with `gzip -d`");
    if (lines_.label() != kRinexVersionLabel) {
      lines_.fail(
          "not RINEX, which is plain or gzipped ASCII text that starts with a RINEX VERSION / TYPE line");
    }
    version_ = lines_.bounded(std::floor(lines_.number(0, 9)), 2, 4, "the RINEX version");
    const std::string_view type = lines_.columns(20, 1);
    if (version_ == 2 && (is_one_of(type, "GHJLE") || (type == "N" && is_other_than_gps(40)))) return false;
    if (type != "N") lines_.fail(fmt::format("holds \"{}\", not GPS navigation data", lines_.word(20, 20)));
    return true;
  }

  // The present count, then perhaps the next one, with the week and the day at whose end it starts.
  void read_leap_seconds() {
    const auto field = [&](int index, int high, std::string_view what) {
      return lines_.bounded(lines_.number(6 * index, 6), 0, high, what);
    };
    const int count = field(0, 999'999, "the count of leap seconds");
    if (count >= kTaiAheadOfGpsS + leap_seconds_at(last_listed_leap())) {
      pass_over(fmt::format("{} leap seconds are TAI's count, not GPS's", count));
      return;
    }
    leap_seconds_.state(count);
    // Writers leave fields out, so only a step of one second on a stated day announces anything.
    const double step = lines_.number(6, 6) - count;
    if (std::abs(step) != 1 || lines_.word(18, 6).empty()) return;
    const int next = count + static_cast<int>(step);
    const GpsTime at{field(2, 9999, "the leap second's week") * kSecondsPerWeek +
                         field(3, 7, "the leap second's day") * 86400 + next,
                     0};
    if (data_.next_leap > at) return;
    data_.next_leap_seconds = next;
    data_.next_leap = at;
  }

  void read_header() {
    if (!read_version()) return lines_.skip_file();
    Klobuchar terms;
    while (lines_.next()) {
      const std::string_view label = lines_.label();
      if (label == "END OF HEADER") {
        if (terms.alpha != Klobuchar{}.alpha) take_ionosphere(terms);
        return;
      }
      if (label == "ION ALPHA") terms.alpha = ionosphere_terms(2);
      if (label == "ION BETA") terms.beta = ionosphere_terms(2);
      if (label == "IONOSPHERIC CORR" && lines_.starts_with("GPSA")) terms.alpha = ionosphere_terms(5);
      if (label == "IONOSPHERIC CORR" && lines_.starts_with("GPSB")) terms.beta = ionosphere_terms(5);
      if (label == "LEAP SECONDS" && lines_.columns(24, 3) != "BDS") read_leap_seconds();
    }
    lines_.fail("the file is cut off inside its header");
  }

  // RINEX 4 names each record on a line of its own. Other systems and messages are skipped.
  void read_tagged_record() {
    const RinexLines tag = lines_;
    const auto is = [&](std::string_view kind, std::string_view message) {
      return tag.starts_with(kind) && tag.word(10, 4) == message;
    };
    if (is("> ION G", "LNAV")) return read_ionosphere_record();
    if (tag.starts_with("> ION R")) return lines_.skip_record(1, indent());
    if (!tag.starts_with("> EPH")) return lines_.skip_record(tag.starts_with(">") ? 2 : 0, indent());
    if (!lines_.next()) lines_.fail("the file is cut off inside a record");
    if (is("> EPH G", "LNAV")) return read_ephemeris(System::kGps, Message::kLnav);
    if (is("> EPH E", "INAV")) return read_ephemeris(System::kGalileo, Message::kInav);
    if (is("> EPH C", "D1")) return read_ephemeris(System::kBeidou, Message::kD1);
    if (is("> EPH C", "CNV1")) return read_ephemeris(System::kBeidou, Message::kCnv1);
    lines_.skip_record(least_lines(tag.columns(6, 1)), indent());
  }

  void read_ionosphere_record() {
    lines_.continue_record();
    const std::array<double, 4> first = fields(4, 1);
    lines_.continue_record();
    const std::array<double, 4> second = fields(4);
    lines_.continue_record();
    take_ionosphere(
        {{first[1], first[2], first[3], second[0]}, {second[1], second[2], second[3], fields(1)[0]}});
  }

  // On the system's own time. Nothing if there is no such time.
  std::optional<GpsTime> clock_time() const {
    bool is_possible = true;
    const auto part = [&](std::size_t first, std::size_t width, int low, int high) {
      const double value = lines_.number(first, width);
      is_possible = is_possible && value >= low && value <= high;
      return is_possible ? static_cast<int>(value) : low;
    };
    const std::size_t month_column = version_ == 2 ? 5 : 8;
    int year = version_ == 2 ? part(2, 3, 0, 99) : part(3, 5, 1980, 2200);
    if (version_ == 2) year += year < 80 ? 2000 : 1900;
    const std::chrono::year_month_day date =
        std::chrono::year(year) / part(month_column, 3, 1, 12) / part(month_column + 3, 3, 1, 31);
    const int second_of_day = 3600 * part(month_column + 6, 3, 0, 23) +
                              60 * part(month_column + 9, 3, 0, 59) +
                              part(month_column + 12, version_ == 2 ? 5 : 3, 0, 60);
    if (!is_possible || !date.ok()) return std::nullopt;
    const std::int64_t midnight_s =
        std::chrono::sys_seconds(std::chrono::sys_days(date)).time_since_epoch().count();
    return GpsTime{midnight_s - kGpsOriginUnix + second_of_day, 0};
  }

  Rows read_rows(Message message) {
    // Writers leave trailing fields that they do not know blank.
    std::vector<std::size_t> required = {4, 4, 4, 4, 1, 3, 1};
    if (message == Message::kInav) required = {4, 4, 4, 4, 2, 4, 1};
    if (message == Message::kCnv1) required = {4, 4, 4, 4, 2, 0, 3, 2, 1};
    Rows rows{};
    for (std::size_t row = 0; row < required.size(); ++row) {
      // Nothing in a record's last line is needed, and some writers leave all of it blank.
      if (row + 1 == required.size() && lines_.record_ends_with_blank_line()) break;
      lines_.continue_record();
      rows[row] = fields(required[row]);
    }
    return rows;
  }

  void read_ephemeris(System system, Message message) {
    if (data_.ephemerides.size() == kMaxRinexRecords) {
      lines_.fail(fmt::format("over the limit of {} records", kMaxRinexRecords));
    }
    Ephemeris eph;
    eph.system = system;
    const std::array<double, 4> clock = fields(4, 1);
    eph.prn = flags(lines_.number(version_ == 2 ? 0 : 1, 2));
    const std::optional<GpsTime> toc = clock_time();
    if (!toc) pass_over("there is no such date or time");
    if (eph.prn == 0) pass_over("there is no PRN 0");
    eph.af0 = clock[1];
    eph.af1 = clock[2];
    eph.af2 = clock[3];
    const Rows rows = read_rows(message);
    if (!toc || eph.prn == 0) return;
    assign_orbit(rows, eph);
    eph.toe = eph.toc = *toc + signal_of(system).behind_gps_s;
    if (const double of_week_s = std::trunc(rows[2][0]); of_week_s >= 0 && of_week_s <= kSecondsPerWeek) {
      // Writers disagree on the week field, so toe goes in the week that puts it nearest to toc.
      eph.toe = eph.toc + std::remainder(of_week_s - static_cast<double>(toc->seconds), kSecondsPerWeek);
    } else {
      eph.sqrt_a = 0;  // It is no orbit, but may still warn that its satellite is unhealthy.
    }
    eph.sent = time_sent(message, rows, eph.toe);
    if (!assign_status(message, rows, eph) || eph.prn > signal_of(system).max_prn) return;
    if (system == System::kBeidou && sends_no_b1c(eph, message, rows)) eph.health = kSendsNoSignal;
    data_.ephemerides.push_back(eph);
  }

  RinexLines lines_;
  std::string_view name_;
  int version_ = 0;
  std::size_t earlier_records_ = 0;  // of the files before the one that is being read
  Stated<int> leap_seconds_;
  Stated<Klobuchar> ionosphere_;
  NavigationData data_;
};

std::ptrdiff_t count_valid(const NavigationData& data, GpsTime time, SystemSet systems) {
  return std::ranges::count_if(select_ephemerides(data, time),
                               [&](const Ephemeris* record) { return systems.contains(record->system); });
}

}  // namespace

NavigationData parse_navigation(std::string_view text, std::string_view name) {
  return Parser(text, name).parse();
}

NavigationData read_navigation(const std::filesystem::path& path) {
  return parse_navigation(read_rinex_text(path), path.string());
}

bool covers(const NavigationData& data, GpsTime time, SystemSet systems) {
  return count_valid(data, time, systems) >= kLeastValidSatellites;
}

void require_coverage(const NavigationData& data, GpsTime time, const std::filesystem::path& source,
                      SystemSet systems) {
  if (covers(data, time, systems)) return;
  if (data.ephemerides.empty())
    throw InputError(fmt::format("{}: holds no sound ephemeris", source.string()));
  const auto [first, last] = std::ranges::minmax(data.ephemerides, {}, &Ephemeris::toe);
  throw InputError(fmt::format(
      "{}: stale ephemeris: {} satellites are valid at {}, and 4 are needed. Its records are for {} to {}",
      source.string(), count_valid(data, time, systems), utc_text(time), utc_text(first.toe),
      utc_text(last.toe)));
}

}  // namespace canopy::gnss
