#include "daemon/number_options.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>

namespace canopy::daemon {
namespace {

// A CLI11 validator returns its complaint, and may rewrite the text.
template <typename Integer>
std::string rewrite_integer(std::string& text) {
  std::string_view digits = text;
  if (digits.starts_with('+')) digits.remove_prefix(1);
  const bool is_hex = digits.starts_with("0x");
  if (is_hex) digits.remove_prefix(2);
  Integer value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value, is_hex ? 16 : 10);
  if (error == std::errc::result_out_of_range) return text + " is out of range";
  if (error != std::errc() || end != digits.end()) {
    return fmt::format("'{}' is not a whole number{}", text, std::is_signed_v<Integer> ? "" : " from 0 up");
  }
  text = std::to_string(value);
  return "";
}

std::string check_real(const std::string& text) {
  char* end = nullptr;
  const double value = std::strtod(text.c_str(), &end);
  if (!text.empty() && *end == '\0' && std::isfinite(value)) return "";
  return fmt::format("'{}' is not a number like 2.5 or 4e6", text);
}

}  // namespace

void read_numbers_as_typed(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    if (option->get_expected_max() == 0) continue;  // a flag
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT")) option->transform(CLI::Validator(rewrite_integer<std::uint64_t>, ""));
    if (type.starts_with("INT")) option->transform(CLI::Validator(rewrite_integer<std::int64_t>, ""));
    if (type.starts_with("FLOAT")) option->transform(CLI::Validator(check_real, ""));
  }
  for (CLI::App* command : app.get_subcommands([](CLI::App*) { return true; }))
    read_numbers_as_typed(*command);
}

}  // namespace canopy::daemon
