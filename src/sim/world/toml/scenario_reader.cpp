#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cstring>
#include <fstream>
#include <set>

#include "toml_text/parse.h"
#include "world/toml/scenario_changes.h"
#include "world/toml/scenario_keys.h"

namespace canopy::world {
namespace {

constexpr int kFirstYear = 1981;
constexpr int kLastYear = 2099;

// Reads one TOML table, and knows which of its keys nobody asked for.
class TableReader final : public Table {
 public:
  TableReader(const toml::table& table, const std::string& file, std::string name)
      : table_(table), file_(file), name_(std::move(name)) {}

  [[noreturn]] void fail(std::string_view key, std::string_view problem) const {
    const toml::node* node = table_.get(key);
    const auto line = (node != nullptr ? node->source() : table_.source()).begin.line;
    throw InputError(fmt::format("{}: {} {}", where(line), quoted(key), problem));
  }

  // An unknown key goes before a missing one, which is most often the same key misspelt.
  void finish() const {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_, key.str()) != known_.end()) continue;
      throw InputError(fmt::format("{}: unknown key {}; the keys here are {}", where(key.source().begin.line),
                                   quoted(key.str()), fmt::join(known_, ", ")));
    }
    if (!missing_.empty()) fail(missing_, "is missing");
  }

  void real(std::string_view key, double& value, Interval allowed, Need need) override {
    if (const toml::node* node = find(key, need)) value = number(key, *node, allowed, false);
  }

  void whole(std::string_view key, int& value, Interval allowed, Need need) override {
    if (const toml::node* node = find(key, need)) value = static_cast<int>(number(key, *node, allowed, true));
  }

  void flag(std::string_view key, bool& value) override {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (!node->is_boolean()) fail(key, "must be true or false");
    value = node->as_boolean()->get();
  }

  void text(std::string_view key, std::string& value) override {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (!node->is_string()) fail(key, "must be text in quotes");
    value = node->as_string()->get();
    if (value.empty()) fail(key, "must not be empty");
  }

  void choice(std::string_view key, int& index, std::span<const std::string_view> names) override {
    std::string name(names[index]);
    text(key, name);
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) {
      fail(key, fmt::format("is \"{}\", but must be one of {}", name, fmt::join(names, ", ")));
    }
    index = static_cast<int>(found - names.begin());
  }

  void draw(std::string_view key, Interval& value, Interval allowed, bool whole_numbers) override {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (node->is_number()) {
      value.low = value.high = number(key, *node, allowed, whole_numbers);
      return;
    }
    value = pair(key, *node, allowed, whole_numbers);
    if (value.low > value.high) fail(key, "must give the smaller number first");
  }

  void systems(std::string_view key, gnss::SystemSet& value) override {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    const toml::array* array = node->as_array();
    if (array == nullptr || !array->is_homogeneous<std::string>()) {
      fail(key, R"(must be a list such as ["G", "E", "C"])");
    }
    value = {};
    for (const toml::node& element : *array) {
      const auto& name = element.ref<std::string>();
      const std::optional<gnss::System> system =
          name.size() == 1 ? gnss::system_of_letter(name[0]) : std::nullopt;
      if (!system) fail(key, fmt::format(R"(names "{}", but the systems are "G", "E" and "C")", name));
      value.insert(*system);
    }
  }

  void sector(std::string_view key, Interval& value) override {
    if (const toml::node* node = find(key)) value = pair(key, *node, {-360, 720}, false);
  }

  void seed(std::string_view key, std::uint64_t& value) override {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    // TOML's integers end at 2^63 - 1, so a larger seed is written in quotes.
    if (const auto* digits = node->as_string()) {
      const char* end = digits->get().data() + digits->get().size();
      const auto [stop, error] = std::from_chars(digits->get().data(), end, value);
      if (error == std::errc() && stop == end && value > std::numeric_limits<std::int64_t>::max()) return;
    }
    if (!node->is_integer() || node->as_integer()->get() < 0) fail(key, "must be a whole number, 0 or more");
    value = static_cast<std::uint64_t>(node->as_integer()->get());
  }

  void date(std::string_view key, std::int64_t& unix_s) override {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (!node->is_date_time() && !node->is_date()) {
      fail(key, "must be a date and time without quotes, such as 2024-03-01T08:00:00Z");
    }
    toml::date_time given{toml::date{}, toml::time{}, toml::time_offset{}};
    if (node->is_date()) {
      given.date = node->as_date()->get();
    } else {
      given = node->as_date_time()->get();
    }
    if (given.time.nanosecond != 0) fail(key, "must be a whole second");
    if (given.date.year < kFirstYear || given.date.year > kLastYear) {
      fail(key, fmt::format("must be in the years {} to {}", kFirstYear, kLastYear));
    }
    const std::chrono::sys_days day = std::chrono::year(given.date.year) / given.date.month / given.date.day;
    const int minutes = given.time.hour * 60 + given.time.minute - (given.offset ? given.offset->minutes : 0);
    unix_s = std::chrono::seconds(day.time_since_epoch()).count() + minutes * 60 + given.time.second;
  }

  void table(std::string_view key, const Body& body) override {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (!node->is_table()) fail(key, fmt::format("must be a table, written [{}]", key));
    TableReader inner(*node->as_table(), file_, std::string(key));
    body(inner);
    inner.finish();
  }

  bool wants(std::string_view key, bool /*known*/) override { return find(key) != nullptr; }

  std::vector<TableReader> tables(std::string_view key, std::size_t limit) {
    const toml::node* node = find(key);
    if (node == nullptr) return {};
    const toml::array* array = node->as_array();
    if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
      fail(key, fmt::format("must be written [[{}]], with two brackets", key));
    }
    if (array->size() > limit)
      fail(key, fmt::format("appears {} times; the limit is {}", array->size(), limit));
    std::vector<TableReader> readers;
    for (const toml::node& element : *array)
      readers.emplace_back(*element.as_table(), file_, std::string(key));
    return readers;
  }

 private:
  // A value that a change has set is on no line.
  std::string where(toml::source_index line) const {
    return line == 0 ? file_ + ", as changed" : fmt::format("{}, line {}", file_, line);
  }

  std::string quoted(std::string_view key) const {
    return fmt::format("'{}{}{}'", name_, name_.empty() ? "" : ".", key);
  }

  const toml::node* find(std::string_view key, Need need = Need::kOptional) {
    if (std::ranges::find(known_, key) == known_.end()) known_.push_back(key);
    const toml::node* node = table_.get(key);
    if (node == nullptr && need == Need::kRequired) missing_ = key;
    return node;
  }

  double number(std::string_view key, const toml::node& node, Interval allowed, bool whole_number) const {
    if (!node.is_number()) fail(key, "must be a number");
    const double value =
        node.is_integer() ? static_cast<double>(node.as_integer()->get()) : node.as_floating_point()->get();
    if (!(value >= allowed.low && value <= allowed.high)) {
      fail(key, fmt::format("is {}, but must be from {} to {}", value, allowed.low, allowed.high));
    }
    if (whole_number && value != std::floor(value)) fail(key, "must be a whole number");
    return value;
  }

  Interval pair(std::string_view key, const toml::node& node, Interval allowed, bool whole_numbers) const {
    const toml::array* array = node.as_array();
    if (array == nullptr || array->size() != 2) fail(key, "must be two numbers, written [a, b]");
    return {number(key, (*array)[0], allowed, whole_numbers),
            number(key, (*array)[1], allowed, whole_numbers)};
  }

  const toml::table& table_;
  const std::string& file_;
  std::string name_;
  std::vector<std::string_view> known_;
  std::string_view missing_;
};

// Refuses a scenario as soon as a venue or a crowd takes it past a limit.
class Census {
 public:
  void add(const TableReader& source, double at_once, double over_run) {
    at_once_ += at_once;
    over_run_ += over_run;
    if (at_once_ > kMaxDevicesAtOnce) {
      source.fail("devices", fmt::format("brings the scenario to {:.0f} devices at once; the limit is {}",
                                         at_once_, kMaxDevicesAtOnce));
    }
    if (over_run_ > kMaxDevicesOverRun) {
      source.fail("churn_per_min",
                  fmt::format("brings the scenario to about {:.0f} devices over the run; the "
                              "limit is {}",
                              over_run_, kMaxDevicesOverRun));
    }
  }

 private:
  double at_once_ = 0;
  double over_run_ = 0;
};

void read_venues(std::vector<TableReader>& readers, Scenario& scenario, Census& census) {
  std::set<std::string> names;
  int copies = 0;
  for (TableReader& reader : readers) {
    Venue& venue = scenario.venues.emplace_back();
    visit_venue(reader, venue);
    reader.finish();
    copies += venue.copies;
    if (copies > kMaxVenueCopies) {
      reader.fail("copies",
                  fmt::format("brings the scenario to {} venues; the limit is {}", copies, kMaxVenueCopies));
    }
    bool unique = names.insert(venue.name).second;
    for (int copy = 0; venue.copies > 1 && copy < venue.copies; ++copy) {
      unique = unique && names.insert(fmt::format("{}.{}", venue.name, copy)).second;
    }
    if (!unique) reader.fail("name", fmt::format("is \"{}\", which another venue has too", venue.name));
    const double at_once = (venue.devices.high + venue.guests) * venue.copies;
    census.add(reader, at_once, at_once * (1 + venue.churn_per_min * scenario.duration_s / 60));
  }
}

void read_events(std::vector<TableReader>& readers, Scenario& scenario, Census& census) {
  for (TableReader& reader : readers) {
    Event& event = scenario.events.emplace_back();
    visit_event(reader, event);
    reader.finish();
    double copies = 0;
    for (const Venue& venue : scenario.venues) {
      if (event.venue.empty() || event.venue == venue.name) copies += venue.copies;
    }
    if (copies == 0) reader.fail("venue", fmt::format("is \"{}\", but no venue has that name", event.venue));
    if (event.kind == EventKind::kTransfer &&
        std::ranges::count(scenario.venues, event.to, &Venue::name) == 0) {
      reader.fail("to", event.to.empty() ? "is missing"
                                         : fmt::format("is \"{}\", but no venue has that name", event.to));
    }
    census.add(reader, event.devices * copies, event.devices * copies);
  }
}

}  // namespace

Scenario parse_scenario(std::string_view toml, const std::filesystem::path& path,
                        std::span<const Change> changes) {
  const std::string file = path.string();
  if (toml.size() > kMaxScenarioBytes) {
    throw InputError(fmt::format("{}: a scenario may have at most {} bytes", file, kMaxScenarioBytes));
  }
  toml::table root =
      toml_text::parse(toml, [&](std::size_t line) { return fmt::format("{}, line {}", file, line); });
  for (const Change& change : changes) apply_change(change, root);
  TableReader reader(root, file, "");
  Scenario scenario;
  visit_settings(reader, scenario);
  std::vector<TableReader> venues = reader.tables("venue", kMaxVenueCopies);
  std::vector<TableReader> events = reader.tables("event", kMaxEvents);
  reader.finish();
  if (scenario.sample_rate_hz % 1000 != 0) reader.fail("sample_rate_hz", "must be a multiple of 1000");
  if (venues.empty()) throw InputError(fmt::format("{}: a scenario needs at least one [[venue]]", file));

  Census census;
  read_venues(venues, scenario, census);
  read_events(events, scenario, census);
  for (std::filesystem::path* named : {&scenario.navigation, &scenario.galileo_codes}) {
    if (!named->empty()) *named = std::filesystem::absolute(path.parent_path() / *named);
  }
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& path, std::span<const Change> changes) {
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxScenarioBytes + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad()) {
    throw InputError(fmt::format("cannot read the scenario {}: {}", path.string(), std::strerror(errno)));
  }
  text.resize(static_cast<std::size_t>(file.gcount()));
  return parse_scenario(text, path, changes);
}

}  // namespace canopy::world
