// The keys of a scenario file, listed once for both the reader and the writer.
#pragma once

#include <functional>

#include "world/scenario.h"

namespace canopy::world {

enum class Need { kOptional, kRequired };

// One table of the file. `allowed` includes both ends.
class Table {
 public:
  using Body = std::function<void(Table&)>;

  virtual ~Table() = default;
  virtual void real(std::string_view key, double& value, Interval allowed, Need need) = 0;
  virtual void whole(std::string_view key, int& value, Interval allowed, Need need) = 0;
  virtual void flag(std::string_view key, bool& value) = 0;
  // Empty text stands for an absent key.
  virtual void text(std::string_view key, std::string& value) = 0;
  virtual void choice(std::string_view key, int& index, std::span<const std::string_view> names) = 0;
  // [low, high], or one number for both.
  virtual void draw(std::string_view key, Interval& value, Interval allowed, bool whole_numbers) = 0;
  // A list of satellite systems, such as ["G", "E"].
  virtual void systems(std::string_view key, gnss::SystemSet& value) = 0;
  virtual void sector(std::string_view key, Interval& value) = 0;
  virtual void seed(std::string_view key, std::uint64_t& value) = 0;
  virtual void date(std::string_view key, std::int64_t& unix_s) = 0;
  virtual void table(std::string_view key, const Body& body) = 0;
  // Whether to visit a key that has no default. `known` says whether it has a value now.
  virtual bool wants(std::string_view key, bool known) = 0;
};

// Everything but the venues and events.
void visit_settings(Table& table, Scenario& scenario);
void visit_venue(Table& table, Venue& venue);
void visit_event(Table& table, Event& event);

}  // namespace canopy::world
