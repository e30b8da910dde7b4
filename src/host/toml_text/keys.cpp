#include "toml_text/keys.h"

#include <fmt/core.h>

#include <sstream>

namespace canopy::toml_text {
namespace {

constexpr double kMostOffsetM = 20'000;

}  // namespace

const toml::node* Keys::take(std::string_view key) {
  taken_.emplace(key);
  return table_.get(key);
}

void Keys::refuse(std::string_view key, std::string_view complaint) const {
  const toml::node* node = table_.get(key);
  throw InputError(fmt::format("{}:{}: `{}` {}", file_.string(),
                               (node != nullptr ? *node : table_).source().begin.line, key, complaint));
}

void Keys::finish() const {
  for (const auto& [key, value] : table_) {
    if (!taken_.contains(key.str())) refuse(key.str(), "is an unknown key here");
  }
}

std::optional<double> Keys::number(std::string_view key, double least, double most) {
  const toml::node* node = take(key);
  if (node == nullptr) return {};
  const double value = node->is_number() ? node->value_or<double>(NAN) : NAN;
  if (!(value >= least && value <= most))
    refuse(key, fmt::format("must be a number from {} to {}", least, most));
  return value;
}

std::optional<std::int64_t> Keys::integer(std::string_view key, std::int64_t least, std::int64_t most) {
  const toml::node* node = take(key);
  if (node == nullptr) return {};
  const auto value = node->value_exact<std::int64_t>();
  if (!value || *value < least || *value > most)
    refuse(key, fmt::format("must be a whole number from {} to {}", least, most));
  return value;
}

std::optional<bool> Keys::flag(std::string_view key) {
  const toml::node* node = take(key);
  if (node != nullptr && !node->is_boolean()) refuse(key, "must be true or false");
  return node == nullptr ? std::nullopt : node->value<bool>();
}

std::string Keys::text(std::string_view key) {
  const toml::node* node = take(key);
  if (node != nullptr && !node->is_string()) refuse(key, "must be text in quotes");
  return node == nullptr ? "" : node->value_or("");
}

std::vector<std::string> Keys::texts(std::string_view key) {
  const toml::node* node = take(key);
  if (node == nullptr) return {};
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::string))
    refuse(key, "must be a list of texts in quotes");
  std::vector<std::string> values;
  for (const toml::node& element : *node->as_array()) values.emplace_back(element.value_or(""));
  return values;
}

std::filesystem::path Keys::path(std::string_view key) {
  const std::string name = text(key);
  return name.empty() ? "" : file_.parent_path() / name;
}

std::optional<Vec3> Keys::triple(std::string_view key, std::string_view complaint) {
  const toml::node* node = take(key);
  if (node == nullptr) return {};
  const toml::array* list = node->as_array();
  if (list == nullptr || list->size() != 3 ||
      !std::all_of(list->begin(), list->end(), std::mem_fn(&toml::node::is_number))) {
    refuse(key, complaint);
  }
  return Vec3((*list)[0].value_or<double>(NAN), (*list)[1].value_or<double>(NAN),
              (*list)[2].value_or<double>(NAN));
}

std::optional<Vec3> Keys::offset(std::string_view key) {
  const std::string complaint = fmt::format("must be [east, north, up] in metres, within {} m", kMostOffsetM);
  std::optional<Vec3> offset_m = triple(key, complaint);
  if (offset_m && !(offset_m->norm() <= kMostOffsetM)) refuse(key, complaint);
  return offset_m;
}

std::optional<gnss::Geodetic> Keys::place(std::string_view key) {
  constexpr std::string_view kComplaint = "must be [latitude, longitude, height], in degrees and metres";
  const std::optional<Vec3> values = triple(key, kComplaint);
  if (!values) return {};
  const gnss::Geodetic place{values->x(), values->y(), values->z()};
  if (!is_on_earth(place)) refuse(key, kComplaint);
  return place;
}

std::optional<gnss::GpsTime> Keys::utc(std::string_view key) {
  const toml::node* node = take(key);
  if (node == nullptr) return {};
  std::ostringstream written;
  if (const auto* date = node->as_date_time()) written << *date;
  try {
    return gnss::parse_utc(node->is_string() ? node->value_or("") : written.str());
  } catch (const InputError&) {
    refuse(key, "must be a time with its zone, like 2024-03-01T08:00:00.25Z");
  }
}

std::vector<Keys> Keys::tables(std::string_view key) {
  const toml::node* node = take(key);
  if (node == nullptr || (node->is_array() && node->as_array()->empty())) return {};
  if (!node->is_array_of_tables()) refuse(key, fmt::format("must be written [[{}]]", key));
  std::vector<Keys> tables;
  for (const toml::node& table : *node->as_array()) tables.emplace_back(*table.as_table(), file_);
  return tables;
}

}  // namespace canopy::toml_text
