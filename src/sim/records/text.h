// Strict reading of numbers and separated fields.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <string_view>

namespace canopy::records {

// Nothing unless all of the text is the number. `base` is for integers.
template <typename T, typename... Base>
std::optional<T> parse_number(std::string_view text, Base... base) {
  T value{};
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value, base...);
  if (result.ec != std::errc() || result.ptr != end) return std::nullopt;
  return value;
}

// Nothing unless there are exactly N fields.
template <std::size_t N>
std::optional<std::array<std::string_view, N>> split(std::string_view text, char separator) {
  if (std::ranges::count(text, separator) != N - 1) return std::nullopt;
  std::array<std::string_view, N> fields;
  for (std::string_view& field : fields) {
    field = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(text.size(), field.size() + 1));
  }
  return fields;
}

}  // namespace canopy::records
