// A device's lasting state is a row of parts, each followed by its tag, and is read from the end.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace canopy {

// Takes a part off the end of a state, if the state ends in its tag.
inline std::optional<ByteReader> take_last(ByteView& state, std::size_t bytes, std::uint32_t tag) {
  if (state.size() < bytes + sizeof tag || ByteReader(state.last(sizeof tag)).get<std::uint32_t>() != tag)
    return std::nullopt;
  const ByteView part = state.last(bytes + sizeof tag);
  state = state.first(state.size() - part.size());
  return ByteReader(part);
}

}  // namespace canopy
