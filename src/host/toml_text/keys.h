// Reads the keys of one TOML table. Every method throws InputError, naming the file, the line and the key.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <set>

#include "gnss/geodesy.h"
#include "gnss/time.h"

namespace canopy::toml_text {

// Each getter gives nothing, or an empty value, for a key that is absent.
class Keys {
 public:
  Keys(const toml::table& table, std::filesystem::path file) : table_(table), file_(std::move(file)) {}

  bool is_text(std::string_view key) const { return table_[key].is_string(); }
  std::optional<double> number(std::string_view key, double least, double most);
  std::optional<std::int64_t> integer(std::string_view key, std::int64_t least, std::int64_t most);
  std::optional<bool> flag(std::string_view key);
  std::string text(std::string_view key);
  std::vector<std::string> texts(std::string_view key);
  // Relative to the file.
  std::filesystem::path path(std::string_view key);
  std::optional<Vec3> offset(std::string_view key);
  std::optional<gnss::Geodetic> place(std::string_view key);
  std::optional<gnss::GpsTime> utc(std::string_view key);
  std::vector<Keys> tables(std::string_view key);

  // Refuses any key that no getter has asked for.
  void finish() const;
  [[noreturn]] void refuse(std::string_view key, std::string_view complaint) const;

 private:
  const toml::node* take(std::string_view key);
  std::optional<Vec3> triple(std::string_view key, std::string_view complaint);

  const toml::table& table_;
  std::filesystem::path file_;
  std::set<std::string, std::less<>> taken_;
};

}  // namespace canopy::toml_text
