#include "world/toml/scenario_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "toml_text/parse.h"

namespace canopy::world {
namespace {

toml::array parse_values(std::string_view key, std::string_view values) {
  const toml::table table = toml_text::parse(fmt::format("values = [{}]", values), [&](std::size_t) {
    return fmt::format("the values of {} must be written as in a scenario file, with text in quotes", key);
  });
  return *table["values"].as_array();
}

// A real number has the fewest digits that give it back exactly.
std::string spelling(const toml::node& node) {
  if (const auto* real = node.as_floating_point()) {
    const std::string digits = fmt::format("{}", real->get());
    return digits.find_first_not_of("-0123456789") == std::string::npos ? digits + ".0" : digits;
  }
  if (const toml::array* array = node.as_array()) {
    std::vector<std::string> elements;
    for (const toml::node& element : *array) elements.push_back(spelling(element));
    return fmt::format("[ {} ]", fmt::join(elements, ", "));
  }
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::none);
  return text.str();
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
    if (tables == nullptr) return {};
    std::vector<toml::table*> found = labelled(*tables, first, label);
    constexpr std::string_view kInner = ".navigation";
    if (!found.empty() || first != "venue" || !path.ends_with(kInner)) return found;
    for (toml::table* venue : tables_at(path.substr(0, path.size() - kInner.size()), root))
      std::ranges::copy(tables_at(kInner.substr(1), *venue), std::back_inserter(found));
    return found;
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
    for (const toml::node& node : parse_values(key, text.substr(equals + 1)))
      changes.push_back({key, spelling(node)});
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
