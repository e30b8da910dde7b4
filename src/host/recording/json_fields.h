// Reads JSON files with errors that name the field. All throw InputError, without the file's name.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <optional>

#include "base/types.h"
#include "gnss/time.h"

namespace canopy::recording {

using Json = nlohmann::json;

inline Json parse_json(std::string_view text) {
  try {
    return Json::parse(text);
  } catch (const Json::exception& error) {
    const std::string_view cause = error.what();
    throw InputError(fmt::format("not JSON, or cut off:{}", cause.substr(cause.find(']') + 1, 200)));
  }
}

// Null if `object` lacks the key, or is no object.
inline const Json& member(const Json& object, const char* key) {
  static const Json null;
  const auto found = object.find(key);
  return found == object.end() ? null : *found;
}

inline std::optional<double> number_at(const Json& object, const char* key) {
  const Json& value = member(object, key);
  if (value.is_null()) return std::nullopt;
  if (!value.is_number())
    throw InputError(fmt::format("{} must be a number, not {}", key, value.type_name()));
  return value.get<double>();
}

inline std::optional<std::string> text_at(const Json& object, const char* key) {
  const Json& value = member(object, key);
  if (value.is_null()) return std::nullopt;
  if (!value.is_string())
    throw InputError(fmt::format("{} must be a string, not {}", key, value.type_name()));
  return value.get<std::string>();
}

// These formats define their times as UTC, so one without a zone is not ambiguous.
inline std::optional<gnss::GpsTime> time_at(const Json& object, const char* key,
                                            decltype(&gnss::parse_utc) parse = gnss::parse_utc) {
  const std::optional<std::string> text = text_at(object, key);
  if (!text) return std::nullopt;
  const bool has_zone =
      text->find_first_of("Zz+-", std::string_view("2021-11-22").size()) != std::string::npos;
  return parse(has_zone ? *text : *text + "Z");
}

// Empty if `object` lacks the key.
inline std::span<const Json> list_at(const Json& object, const char* key) {
  const Json& value = member(object, key);
  if (value.is_null()) return {};
  if (!value.is_array()) throw InputError(fmt::format("{} must be an array, not {}", key, value.type_name()));
  return value.get_ref<const Json::array_t&>();
}

}  // namespace canopy::recording
