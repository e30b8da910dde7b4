#include "toml_text/parse.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace canopy::toml_text {
namespace {

// The place just after the string that opens at `at`.
std::size_t end_of_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string triple(3, quote);
  const std::string_view ending = text.substr(at, text.substr(at).starts_with(triple) ? 3 : 1);
  for (at += ending.size(); at < text.size() && !text.substr(at).starts_with(ending); ++at) {
    if (quote == '"' && text[at] == '\\') ++at;
  }
  // A string of several lines may end in quotes of its own.
  return ending.size() == 1 ? at + 1 : text.find_first_not_of(quote, at);
}

// The library limits the nesting of values, but recurses over the parts of a dotted key until the stack
// overflows. Outside strings and comments, only a key has more than one dot between two separators.
std::optional<std::size_t> find_long_key(std::string_view text) {
  int parts = 1;
  for (std::size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if (letter == '.' && ++parts > kMaxKeyParts) return at;
    if (letter == '=' || letter == ',' || letter == '\n') parts = 1;
    if (letter == '"' || letter == '\'') {
      at = end_of_string(text, at);
    } else {
      at = letter == '#' ? text.find('\n', at) : at + 1;
    }
  }
  return std::nullopt;
}

}  // namespace

toml::table parse(std::string_view text, const std::function<std::string(std::size_t)>& where) {
  if (const std::optional<std::size_t> at = find_long_key(text)) {
    throw InputError(fmt::format("{}: a key may have at most {} dotted parts",
                                 where(1 + std::ranges::count(text.substr(0, *at), '\n')), kMaxKeyParts));
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}: {}", where(error.source().begin.line), error.description()));
  }
}

toml::table parse(std::string_view text, const std::string& file) {
  return parse(text, [&](std::size_t line) { return fmt::format("{}:{}", file, line); });
}

}  // namespace canopy::toml_text
