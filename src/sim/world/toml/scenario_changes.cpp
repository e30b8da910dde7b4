#include "world/toml/scenario_changes.h"

#include <fmt/format.h>

#include <sstream>

namespace canopy::world {
namespace {

toml::array parse_values(std::string_view key, std::string_view values) {
  try {
    const toml::table table = toml::parse(fmt::format("values = [{}]", values));
    return *table["values"].as_array();
  } catch (const toml::parse_error& error) {
    throw InputError(
        fmt::format("the values of {} must be written as in a scenario file, with text in quotes: {}", key,
                    error.description()));
  }
}

// The venues or events that `label` names, or all of them if it is empty.
std::vector<toml::table*> labelled(toml::array& tables, std::string_view list, std::string_view label) {
  const bool venues = list == "venue";
  const std::string usual = venues ? Venue{}.name : std::string(name_of(Event{}.kind));
  std::vector<toml::table*> found;
  for (toml::node& node : tables) {
    toml::table* table = node.as_table();
    if (table != nullptr && (label.empty() || (*table)[venues ? "name" : "kind"].value_or(usual) == label))
      found.push_back(table);
  }
  return found;
}

std::vector<toml::table*> tables_at(std::string_view path, toml::table& root) {
  if (path.empty()) return {&root};
  const std::string_view first = path.substr(0, path.find('.'));
  const std::string_view label = path.substr(std::min(path.size(), first.size() + 1));
  if (first == "venue" || first == "event") {
    toml::array* tables = root[first].as_array();
    return tables != nullptr ? labelled(*tables, first, label) : std::vector<toml::table*>{};
  }
  toml::table* table = root.emplace<toml::table>(first).first->second.as_table();
  if (table == nullptr || !label.empty()) return {};
  return {table};
}

}  // namespace

std::vector<Change> parse_changes(std::string_view text) {
  const std::size_t equals = text.find('=');
  const std::string key(text.substr(0, equals));
  std::vector<Change> changes;
  if (equals != std::string_view::npos) {
    for (const toml::node& node : parse_values(key, text.substr(equals + 1))) {
      std::ostringstream value;
      value << toml::toml_formatter(node, toml::format_flags::relaxed_float_precision);
      changes.push_back({key, value.str()});
    }
  }
  if (key.empty() || changes.empty())
    throw InputError(
        fmt::format("\"{}\" is not of the form KEY=VALUE,..., as in venue.devices=5,10,20", text));
  return changes;
}

void apply_change(const Change& change, toml::table& root) {
  const std::size_t dot = change.key.rfind('.');
  const std::string path = dot == std::string::npos ? "" : change.key.substr(0, dot);
  const std::vector<toml::table*> tables = tables_at(path, root);
  if (tables.empty())
    throw InputError(fmt::format("cannot set {}: the scenario has no {}", change.key, path));
  const toml::array values = parse_values(change.key, change.value);
  for (toml::table* table : tables) table->insert_or_assign(change.key.substr(dot + 1), values.at(0));
}

}  // namespace canopy::world
