#include "pool/survey.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "os/file.h"

namespace canopy::pool {
namespace {

constexpr std::size_t kMaxFileBytes = 256 << 20;
constexpr double kMostDistanceM = 50'000;

std::string_view trimmed(std::string_view text, std::string_view padding) {
  text.remove_prefix(std::min(text.find_first_not_of(padding), text.size()));
  return text.substr(0, text.find_last_not_of(padding) + 1);
}

// Passes over lines that hold nothing but `blank`.
void for_each_line(const std::filesystem::path& file, std::string_view blank,
                   const std::function<void(const std::string&)>& visit) {
  std::string text(os::without_byte_order_mark(os::read_file(file, kMaxFileBytes)));
  // A spreadsheet's "CSV (Macintosh)".
  if (text.find('\n') == std::string::npos) std::ranges::replace(text, '\r', '\n');
  std::istringstream lines(text);
  std::size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    try {
      if (!trimmed(line, blank).empty()) visit(line);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", file.string(), number, error.what()));
    }
  }
}

// A separator between quotes belongs to its cell. A quote inside a cell is dropped, since no number has one.
std::vector<std::string> cells_of(std::string_view line, char separator) {
  std::vector<std::string> cells(1);
  bool has_quotes = false;
  bool is_quoted = false;
  for (const char letter : line) {
    if (letter == '"') {
      // Only a cell that begins with a quote is quoted. Any other may hold a mark for inches.
      has_quotes = has_quotes || trimmed(cells.back(), " ").empty();
      is_quoted = has_quotes && !is_quoted;
    } else if (letter == separator && !is_quoted) {
      cells.emplace_back();
      has_quotes = false;
    } else {
      cells.back() += letter;
    }
  }
  for (std::string& cell : cells) cell = trimmed(cell, " \t\r");
  return cells;
}

// In the order of Columns::kNames.
using Row = std::array<std::string, 3>;

class Columns {
 public:
  // Nothing if the line is no header. Spreadsheets choose the separator by their locale.
  static std::optional<Columns> of(std::string header) {
    std::ranges::transform(header, header.begin(), [](unsigned char c) { return std::tolower(c); });
    for (const char separator : {',', ';', '\t', '|'}) {
      Columns columns(separator, cells_of(header, separator));
      if (std::ranges::all_of(
              kNames, [&](const char* name) { return std::ranges::count(columns.names_, name) == 1; }))
        return columns;
    }
    return std::nullopt;
  }

  char separator() const { return separator_; }
  Row read(const std::string& line) const {
    const std::vector<std::string> cells = cells_of(line, separator_);
    if (cells.size() != names_.size()) {
      throw InputError(fmt::format("the row has {} cells and the header {}. Write a distance like 1012.5",
                                   cells.size(), names_.size()));
    }
    Row row;
    for (std::size_t k = 0; k < row.size(); ++k)
      row[k] = cells[std::ranges::find(names_, kNames[k]) - names_.begin()];
    return row;
  }

 private:
  static constexpr std::array kNames = {"from", "to", "distance_m"};

  Columns(char separator, std::vector<std::string> names) : separator_(separator), names_(std::move(names)) {}

  char separator_;
  std::vector<std::string> names_;
};

// What comes before the header is passed over, such as a title or a spreadsheet's `sep=` line. Returns the
// separator.
char for_each_row(const std::filesystem::path& file, const std::function<void(const Row&)>& visit) {
  std::optional<Columns> columns;
  for_each_line(file, " \t\r,;|\"", [&](const std::string& line) {
    if (columns) return visit(columns->read(line));
    columns = Columns::of(line);
  });
  if (!columns)
    throw InputError(file.string() + ": no line names the columns `from`, `to` and `distance_m`, each once");
  return columns->separator();
}

// Reads numbers with a decimal point or a decimal comma. In 1,234 or 1.234 the mark may also group thousands,
// so there the rest of the table must show that it does not.
class Numbers {
 public:
  explicit Numbers(const std::filesystem::path& table) {
    bool has_whole_distance = false;
    const char separator = for_each_row(table, [&](const Row& row) {
      for (const std::string& cell : row) {
        if (const char mark = mark_of(cell)) (may_be_grouped(cell) ? doubtful_ : decimal_).insert(mark);
      }
      has_whole_distance = has_whole_distance || mark_of(row.back()) == 0;
    });
    if (!decimal_.empty() || doubtful_.size() != 1) return;
    // Spreadsheets separate with semicolons where the comma is the decimal mark. And a table that groups
    // thousands has whole numbers for its distances under a kilometre.
    if (doubtful_.contains(',') ? separator == ';' : separator == ',' || !has_whole_distance)
      decimal_ = doubtful_;
  }

  double read(const std::string& cell, std::string_view what) const {
    if (may_be_grouped(cell) && decimal_ != std::set{mark_of(cell)}) {
      throw InputError(fmt::format(
          "in '{}' the mark may be decimal, or may group thousands. Write every number like 1012.5", cell));
    }
    std::string text = cell.substr(cell.starts_with('+') ? 1 : 0);
    std::ranges::replace(text, ',', '.');
    double value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (error != std::errc() || end != text.data() + text.size())
      throw InputError(fmt::format("'{}' is not {}", cell, what));
    return value;
  }

 private:
  // Zero if it has none.
  static char mark_of(const std::string& cell) {
    return cell[std::min(cell.find_first_of(".,"), cell.size())];
  }
  static bool may_be_grouped(std::string_view cell) {
    const std::size_t mark = cell.find_first_of(".,");
    return mark <= 4 && mark + 4 == cell.size() && !cell.starts_with('0');
  }

  std::set<char> decimal_;   // the marks that the table shows to be decimal
  std::set<char> doubtful_;  // those of its numbers like 1,234
};

DeviceId receiver_numbered(double id, std::span<const Receiver> receivers) {
  const auto found = std::ranges::find(receivers, id, &Receiver::id);
  if (found == receivers.end()) throw InputError(fmt::format("the trial has no receiver {}", id));
  return found->id;
}

}  // namespace

bool Distances::add(DeviceId a, DeviceId b, double distance_m) {
  return metres_.emplace(std::minmax(a, b), distance_m).first->second == distance_m;
}

void Distances::remove(DeviceId id) {
  std::erase_if(metres_,
                [&](const auto& entry) { return entry.first.first == id || entry.first.second == id; });
}

std::optional<double> Distances::between(DeviceId a, DeviceId b) const {
  const auto found = metres_.find(std::minmax(a, b));
  return found == metres_.end() ? std::nullopt : std::optional(found->second);
}

bool Distances::includes(DeviceId id) const {
  return std::ranges::any_of(
      metres_, [&](const auto& entry) { return entry.first.first == id || entry.first.second == id; });
}

Distances read_distances(const std::filesystem::path& file, std::span<const Receiver> receivers) {
  Distances distances;
  const Numbers numbers(file);
  for_each_row(file, [&](const Row& cells) {
    const DeviceId from = receiver_numbered(numbers.read(cells[0], "a receiver's id"), receivers);
    const DeviceId to = receiver_numbered(numbers.read(cells[1], "a receiver's id"), receivers);
    const double distance_m = numbers.read(cells[2], "a number of metres, like 12.5");
    if (!(distance_m >= 0 && distance_m <= kMostDistanceM) || (from == to && distance_m != 0)) {
      throw InputError(fmt::format("{} m cannot be the distance from {} to {}", cells[2], from, to));
    }
    if (from != to && !distances.add(from, to, distance_m)) {
      throw InputError(fmt::format("receivers {} and {} have another distance on an earlier line", from, to));
    }
  });
  if (distances.empty()) throw InputError(file.string() + " holds no distances");
  return distances;
}

std::map<Epoch, gnss::Geodetic> read_track(const std::filesystem::path& file) {
  std::map<Epoch, gnss::Geodetic> track;
  for_each_line(file, " \t\r", [&](const std::string& line) {
    const auto object = nlohmann::json::parse(line, nullptr, false);
    const auto number = [&](const char* name) {
      if (!object.contains(name) || !object[name].is_number()) {
        throw InputError(fmt::format("not a JSON object with the number `{}`", name));
      }
      return object[name];
    };
    const gnss::Geodetic place{number("lat_deg"), number("lon_deg"), number("height_m")};
    if (!is_on_earth(place)) throw InputError("the place is not on the Earth");
    if (!number("epoch").is_number_integer() || !track.emplace(number("epoch"), place).second) {
      throw InputError("`epoch` must be a whole GPS second that no other line has");
    }
  });
  if (track.empty()) throw InputError(file.string() + " is empty");
  return track;
}

}  // namespace canopy::pool
