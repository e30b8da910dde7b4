#include <fmt/chrono.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "gnss/signal.h"
#include "world/toml/scenario_keys.h"

namespace canopy::world {
namespace {

using Json = nlohmann::ordered_json;

class TableWriter final : public Table {
 public:
  explicit TableWriter(Json& json) : json_(json) {}

  void real(std::string_view key, double& value, Interval /*allowed*/, Need /*need*/) override {
    json_[key] = value;
  }
  void whole(std::string_view key, int& value, Interval /*allowed*/, Need /*need*/) override {
    json_[key] = value;
  }
  void flag(std::string_view key, bool& value) override { json_[key] = value; }
  void text(std::string_view key, std::string& value) override {
    if (!value.empty()) json_[key] = value;
  }
  void choice(std::string_view key, int& index, std::span<const std::string_view> names) override {
    json_[key] = names[index];
  }
  void draw(std::string_view key, Interval& value, Interval /*allowed*/, bool whole_numbers) override {
    if (whole_numbers) {
      json_[key] = {std::lround(value.low), std::lround(value.high)};
    } else {
      json_[key] = {value.low, value.high};
    }
  }
  void systems(std::string_view key, gnss::SystemSet& value) override {
    for (const gnss::System system : gnss::kSystems) {
      if (value.contains(system)) json_[key].push_back(std::string(1, gnss::signal_of(system).letter));
    }
  }
  void sector(std::string_view key, Interval& value) override { json_[key] = {value.low, value.high}; }
  void seed(std::string_view key, std::uint64_t& value) override { json_[key] = value; }
  void date(std::string_view key, std::int64_t& unix_s) override {
    json_[key] = fmt::format("{:%Y-%m-%dT%H:%M:%S}Z", fmt::gmtime(static_cast<std::time_t>(unix_s)));
  }
  void table(std::string_view key, const Body& body) override {
    TableWriter inner(json_[key]);
    body(inner);
  }
  bool wants(std::string_view /*key*/, bool known) override { return known; }

 private:
  Json& json_;
};

// Takes a copy because the list of keys visits values that it may change.
Json describe(Scenario scenario) {
  Json root;
  TableWriter settings(root);
  visit_settings(settings, scenario);
  root["venue"] = Json::array();
  root["event"] = Json::array();
  for (Venue& venue : scenario.venues) {
    TableWriter writer(root["venue"].emplace_back());
    visit_venue(writer, venue);
  }
  for (Event& event : scenario.events) {
    TableWriter writer(root["event"].emplace_back());
    visit_event(writer, event);
  }
  return root;
}

// JSON spells numbers, strings and their lists as TOML does, but for the largest integers and one character.
std::string spelling(const std::string& key, const Json& value) {
  if (key == "start") return value;
  if (value.is_object()) {
    std::vector<std::string> pairs;
    for (const auto& [name, inner] : value.items()) pairs.push_back(name + " = " + spelling(name, inner));
    return fmt::format("{{{}}}", fmt::join(pairs, ", "));
  }
  if (value.is_number_unsigned() && value.get<std::uint64_t>() > std::numeric_limits<std::int64_t>::max())
    return '"' + value.dump() + '"';
  try {
    std::string text;
    for (const char letter : value.dump()) text += letter == '\x7f' ? "\\u007f" : std::string(1, letter);
    return text;
  } catch (const Json::type_error&) {
    throw InputError(fmt::format("'{}' is not UTF-8, so the scenario cannot be recorded", key));
  }
}

void write_values(const Json& table, std::string& out) {
  for (const auto& [key, value] : table.items()) out += fmt::format("{} = {}\n", key, spelling(key, value));
}

}  // namespace

nlohmann::json to_json(const Scenario& scenario) { return describe(scenario); }

std::string to_toml(const Scenario& scenario) {
  const Json root = describe(scenario);
  std::string out;
  for (const auto& [key, value] : root.items()) {
    if (!value.is_object() && key != "venue" && key != "event") write_values({{key, value}}, out);
  }
  for (const auto& [key, value] : root.items()) {
    if (!value.is_object()) continue;
    out += fmt::format("\n[{}]\n", key);
    write_values(value, out);
  }
  for (const char* key : {"venue", "event"}) {
    for (const Json& table : root[key]) {
      out += fmt::format("\n[[{}]]\n", key);
      write_values(table, out);
    }
  }
  return out;
}

}  // namespace canopy::world
