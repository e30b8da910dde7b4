// The one reader of TOML, for scenarios, trials and the daemon's settings.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <string>

namespace canopy::toml_text {

inline constexpr int kMaxKeyParts = 64;

// Throws InputError, whose message begins with what `where` says of the line at fault.
toml::table parse(std::string_view text, const std::function<std::string(std::size_t line)>& where);
// The message begins with "FILE:LINE".
toml::table parse(std::string_view text, const std::string& file);

}  // namespace canopy::toml_text
